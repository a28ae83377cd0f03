package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;

/** A node or the index refused a request. It does not say what became of a payment. */
public final class ApiException extends TollgateException {
  private static final long serialVersionUID = 1;
  private final String code;
  final boolean isTemporary;
  final boolean movesOn;
  final Duration retryAfter;

  ApiException(JsonNode error, boolean movesOnByDefault) {
    super(error.path("message").asText() + " (" + Json.text(error, "code") + ")");
    code = Json.text(error, "code");
    isTemporary = error.path("retry").asBoolean(true);
    movesOn = error.path("retry_elsewhere").asBoolean(movesOnByDefault);
    retryAfter = Duration.ofMillis(error.path("retry_after_ms").asInt());
  }

  /** Gives a code of docs/protocol.md, such as "overloaded". */
  public String code() {
    return code;
  }

  /** Says whether only a freeze authority can end it, so that it says nothing of the load. */
  boolean awaitsAnOrder() {
    return code.equals("frozen") || code.equals("not_frozen");
  }
}
