package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/**
 * What an accepted payment means to one owner, in one asset. At most one of received and sent is
 * above zero.
 *
 * @param change the owner's own money that came back
 * @param counterparties the addresses of the first four payers or payees
 * @param isExchange whether the owner also paid in another asset
 */
public record Entry(
    PaymentId id,
    Draft.Kind kind,
    Instant time,
    Asset asset,
    BigInteger received,
    BigInteger sent,
    BigInteger change,
    String referenceHex,
    List<String> counterparties,
    boolean isExchange) {
  static Entry of(JsonNode it, Asset asset) {
    return new Entry(
        new PaymentId(Json.text(it, "id")),
        Draft.Kind.valueOf(Json.text(it, "kind").toUpperCase(Locale.ROOT)),
        Json.time(it, "timestamp_us"),
        asset,
        Json.amount(it, "received"),
        Json.amount(it, "sent"),
        Json.amount(it, "change"),
        it.path("reference_hex").asText(""),
        Json.list(it, "counterparties", JsonNode::asText),
        it.path("is_exchange").asBoolean());
  }

  boolean settles(PaymentRequest request) {
    return referenceHex.equals(Bytes.hex(Bytes.utf8(request.reference())))
        && change.signum() == 0
        && !isExchange
        && received.compareTo(request.amount().orElse(BigInteger.ONE)) >= 0;
  }
}
