package example.tollgate;

/** Names a payment. It does not depend on the signatures. */
public record PaymentId(String hex) {
  public PaymentId {
    hex = Bytes.checkedHex(hex, 32, "a payment's ID");
  }

  @Override
  public String toString() {
    return hex;
  }
}
