package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What one must know of a ledger to sign for it. After a rotation, ask for it again.
 *
 * @param id 32 hexadecimal digits; a signature is valid on only one ledger
 * @param issuer the founding one
 */
public record Ledger(String id, Owner issuer, Map<Asset, Registration> assets) {
  /**
   * An asset that the ledger knows.
   *
   * @param decimals only for display, since amounts are whole minor units
   * @param authority who may freeze its owners
   */
  public record Registration(
      int decimals, Owner issuer, Owner redeemer, Optional<Owner> authority) {}

  public Ledger {
    id = Bytes.checkedHex(id, 16, "a ledger's ID");
    assets = Map.copyOf(assets);
  }

  static Ledger of(JsonNode reply) {
    Owner issuer = Json.owner(reply, "issuer");
    Owner current =
        reply.hasNonNull("current_issuer") ? Json.owner(reply, "current_issuer") : issuer;
    Map<Asset, Registration> assets = new HashMap<>();
    assets.put(Asset.FOUNDING, new Registration(0, current, current, Optional.empty()));
    for (JsonNode it : reply.path("assets")) {
      assets.put(
          new Asset(it.path("code").asText()),
          new Registration(
              it.path("decimals").asInt(),
              Json.owner(it, "issuer"),
              Json.owner(it, "redeemer"),
              Optional.ofNullable(it.path("authority").textValue()).map(Owner::new)));
    }
    return new Ledger(Json.text(reply, "id"), issuer, assets);
  }

  /** Says who signs for a payment that is not a transfer. */
  Owner officer(Asset asset, Draft.Kind kind) {
    return Optional.ofNullable(assets.get(asset))
        .flatMap(
            it ->
                switch (kind) {
                  case MINT -> Optional.of(it.issuer);
                  case REDEEM -> Optional.of(it.redeemer);
                  case SEIZE -> it.authority;
                  case TRANSFER -> Optional.<Owner>empty();
                })
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the ledger had no such asset, or no authority for it, when it was asked"));
  }
}
