package example.tollgate;

/** A payment that is ready to be submitted. */
public final class SignedPayment {
  private final Payment payment;
  private final byte[] encoded;

  SignedPayment(Payment payment, byte[] encoded) {
    this.payment = payment;
    this.encoded = encoded;
  }

  /**
   * Reads what {@link #bytes} gives. It keeps the signatures or proofs, and does not check them.
   */
  public static SignedPayment decode(byte[] encoded) {
    return new SignedPayment(Encoding.decode(encoded), encoded.clone());
  }

  public Payment payment() {
    return payment;
  }

  public PaymentId id() {
    return payment.id();
  }

  /** Gives what to save before the payment is first sent. */
  public byte[] bytes() {
    return encoded.clone();
  }

  int size() {
    return encoded.length;
  }
}
