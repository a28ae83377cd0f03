package example.tollgate;

/** The index will not make a transfer. That does not use up the key. */
public final class RefusedException extends TollgateException {
  private static final long serialVersionUID = 1;
  private final String code;
  private final int payeesPaid;

  RefusedException(String code, String message, int payeesPaid) {
    super(message + " (" + code + ")");
    this.code = code;
    this.payeesPaid = payeesPaid;
  }

  /** Gives a code of docs/transfers.md, such as "insufficient_funds". */
  public String code() {
    return code;
  }

  /**
   * Counts the first payees, which have their money. Nobody else has. Fund such a payout, and
   * repeat the call.
   */
  public int payeesPaid() {
    return payeesPaid;
  }
}
