package example.tollgate;

/** The payment breaks a rule, so these bytes will never be accepted. */
public final class RejectedException extends TollgateException {
  private static final long serialVersionUID = 1;
  private final String code;
  private final int input;

  RejectedException(String code, String message, int input) {
    super(message + " (" + code + ")");
    this.code = code;
    this.input = input;
  }

  /**
   * Names the rule, as in docs/protocol.md. Sign the payment again only after "expired" or
   * "maybe_lost".
   */
  public String code() {
    return code;
  }

  /** Gives the position of the input at fault, or -1. */
  public int input() {
    return input;
  }
}
