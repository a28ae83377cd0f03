package example.tollgate;

/** Names an output of a payment. */
public record CoinId(PaymentId parent, int index) {
  public CoinId {
    if (index < 0 || index > 0xffff) {
      throw new IllegalArgumentException("a coin's index is from 0 to 65,535");
    }
  }

  /** Reads what {@link #toString} writes: the parent's ID, a colon and the index. */
  public static CoinId parse(String text) {
    int colon = text.indexOf(':');
    return new CoinId(
        new PaymentId(text.substring(0, Math.max(colon, 0))),
        Integer.parseInt(text.substring(colon + 1)));
  }

  @Override
  public String toString() {
    return parent + ":" + index;
  }
}
