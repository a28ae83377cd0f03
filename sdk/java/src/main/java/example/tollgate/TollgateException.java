package example.tollgate;

/** A call that failed. By itself it says nothing of what became of a payment. */
public class TollgateException extends RuntimeException {
  private static final long serialVersionUID = 1;

  TollgateException(String message, Throwable cause) {
    super(message, cause);
  }

  TollgateException(String message) {
    super(message);
  }
}
