package example.tollgate;

/**
 * There was no final answer. The payment may have been accepted, or may still be. Submit the same
 * bytes again, or repeat the transfer with the same key, and do not pay in another way meanwhile.
 */
public final class InDoubtException extends TollgateException {
  private static final long serialVersionUID = 1;

  InDoubtException(TollgateException cause) {
    this(cause, "");
  }

  InDoubtException(TollgateException cause, String history) {
    super("the payment is in doubt: " + cause.getMessage() + history, cause);
  }
}
