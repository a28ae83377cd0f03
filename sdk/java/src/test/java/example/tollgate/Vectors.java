package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The examples that all SDKs share. */
final class Vectors {
  static final JsonNode ALL = read("../../docs/vectors.json");
  static final Owner ISSUER = Json.owner(ALL.get("ledger"), "issuer");
  static final Ledger LEDGER = ledgerOf(ISSUER);

  private Vectors() {}

  static JsonNode read(String path) {
    try {
      return Json.MAPPER.readTree(Path.of(path).toFile());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  static List<JsonNode> section(String... names) {
    return Stream.of(names).flatMap(name -> Json.list(ALL, name, it -> it).stream()).toList();
  }

  /** Makes the vectors' ledger, with this owner in every office. */
  static Ledger ledgerOf(Owner officer) {
    var all = new Ledger.Registration(2, officer, officer, Optional.of(officer));
    return new Ledger(
        Json.text(ALL.get("ledger"), "id"),
        ISSUER,
        Map.of(Asset.FOUNDING, all, new Asset("EUR"), all, new Asset("USD"), all));
  }

  static SecretKey key(int n) {
    return SecretKey.fromSeed(Bytes.unhex("%02x".formatted(n).repeat(32)));
  }

  static byte[] bytes(JsonNode vector, String field) {
    return Bytes.unhex(Json.text(vector, field));
  }

  static SignedPayment mint(Instant expiry) {
    return Draft.mint(List.of(new Output(key(1).owner(), 1)), expiry).sign(LEDGER, key(0));
  }
}
