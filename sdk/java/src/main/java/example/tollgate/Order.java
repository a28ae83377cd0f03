package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What the index is asked to pay. Its check keeps the money safe from the index, which holds no
 * key.
 */
final class Order {
  private static final int MAX_KEY_BYTES = 255;

  /** A body that pays {@code count} payees, or that only merges the payer's coins. */
  record Offer(String bodyHex, int first, int count) {
    static Offer of(JsonNode it) {
      return new Offer(Json.text(it, "body"), it.path("first").asInt(), it.path("count").asInt());
    }

    int end() {
      return first + count;
    }
  }

  /** The item for the index's POST /v1/transfers. */
  final ObjectNode item = Json.MAPPER.createObjectNode();

  private final Owner payer;
  private final byte[] key;
  private final Asset asset;
  private final String referenceHex;
  // Each says whether an output pays that payee.
  private final List<Predicate<Output>> payees = new ArrayList<>();

  private Order(Owner payer, String key, Asset asset, String referenceHex) {
    this.payer = payer;
    this.key = Bytes.utf8(key);
    this.asset = asset;
    this.referenceHex = referenceHex;
    if (key.isEmpty() || this.key.length > MAX_KEY_BYTES) {
      throw new IllegalArgumentException("a transfer's key is 1 to 255 bytes of UTF-8");
    }
    item.put("from", payer.address()).put("key", key);
    if (!asset.equals(Asset.FOUNDING)) {
      item.put("asset", asset.code());
    }
  }

  static Order payout(Owner payer, List<Output> payees, String key, byte[] reference) {
    if (payees.isEmpty()
        || payees.stream()
            .anyMatch(
                it -> it.amount().signum() == 0 || !it.asset().equals(payees.get(0).asset()))) {
      throw new IllegalArgumentException(
          "a transfer needs payees, each with an amount, and all in one asset");
    }
    Order order = new Order(payer, key, payees.get(0).asset(), Bytes.hex(reference));
    for (Output payee : payees) {
      order
          .item
          .withArray("to")
          .addObject()
          .put("address", payee.owner().address())
          .put("amount", payee.amount().toString());
      order.payees.add(payee::equals);
    }
    if (reference.length > 0) {
      order.item.put("reference_hex", order.referenceHex);
    }
    return order;
  }

  static Order refund(Owner payer, Refund refund, String key) {
    // A whole ID would not fit.
    Order order =
        new Order(
            payer,
            key,
            refund.asset(),
            Bytes.hex(Bytes.utf8("refund:" + refund.sale().hex().substring(0, 56))));
    ObjectNode terms = order.item.putObject("refund").put("payment", refund.sale().hex());
    refund.amount().ifPresent(it -> terms.put("amount", Long.toString(it)));
    refund.to().ifPresent(it -> terms.put("address", it.address()));
    order.payees.add(
        paid ->
            refund.to().stream().allMatch(paid.owner()::equals)
                && refund.amount().stream()
                    .mapToObj(BigInteger::valueOf)
                    .allMatch(paid.amount()::equals));
    return order;
  }

  boolean isWholly(Offer offer) {
    return offer.count == payees.size();
  }

  /** Takes the bodies of one answer, no two of which may pay the same payee. */
  List<Payment> check(List<Offer> offers) {
    BitSet paid = new BitSet();
    List<Payment> payments = new ArrayList<>();
    for (Offer offer : offers) {
      Payment payment;
      try {
        payment = Encoding.decode(Bytes.unhex(offer.bodyHex));
      } catch (RejectedException | IllegalArgumentException e) {
        throw wrongBody(e);
      }
      if (!isRight(offer, payment.fields()) || !paid.get(offer.first, offer.end()).isEmpty()) {
        throw wrongBody(null);
      }
      paid.set(offer.first, offer.end());
      payments.add(payment);
    }
    return payments;
  }

  private boolean isRight(Offer offer, Draft body) {
    if (offer.first < 0
        || offer.count < 0
        || offer.count > Math.min(payees.size() - offer.first, body.outputs().size())) {
      return false;
    }
    String keyHash =
        Bytes.hex(Bytes.sha256(Bytes.utf8("tollgate/transfer/v1"), Bytes.u32(offer.first), key));
    return body.kind() == Draft.Kind.TRANSFER
        && body.spent().stream()
            .allMatch(it -> it.owner().equals(payer) && it.asset().equals(asset))
        && IntStream.range(0, offer.count)
            .allMatch(i -> payees.get(offer.first + i).test(body.outputs().get(i)))
        && body.outputs().stream()
            .skip(offer.count)
            .allMatch(change -> change.owner().equals(payer))
        && (offer.count == 0
            ? body.outputs().size() < body.spent().size()
            : keyHash.startsWith(body.keyHex()) && body.referenceHex().equals(referenceHex));
  }

  private static TollgateException wrongBody(Exception cause) {
    return new TollgateException(
        "the index gave a payment that is not the one asked for, so it was not signed", cause);
  }
}
