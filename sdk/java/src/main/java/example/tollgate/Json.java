package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Function;

/**
 * Reads replies strictly. A field that is missing or malformed gives an {@link
 * IllegalArgumentException}.
 */
final class Json {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private Json() {}

  static void expect(boolean holds) {
    if (!holds) {
      throw new IllegalArgumentException("the reply does not fit the request");
    }
  }

  static String text(JsonNode object, String field) {
    expect(object.path(field).isTextual());
    return object.get(field).textValue();
  }

  static <T> List<T> list(JsonNode object, String field, Function<JsonNode, T> read) {
    expect(object.path(field).isArray());
    return object.get(field).valueStream().map(read).toList();
  }

  static Owner owner(JsonNode object, String field) {
    return new Owner(text(object, field));
  }

  static BigInteger amount(JsonNode object, String field) {
    return new BigInteger(text(object, field));
  }

  static Instant time(JsonNode object, String field) {
    return Instant.EPOCH.plus(Long.parseLong(text(object, field)), ChronoUnit.MICROS);
  }

  static Asset asset(JsonNode object) {
    return new Asset(object.path("asset").asText(""));
  }
}
