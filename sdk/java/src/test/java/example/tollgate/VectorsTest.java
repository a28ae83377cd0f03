package example.tollgate;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class VectorsTest {
  private static Output output(JsonNode it) {
    return new Output(Json.owner(it, "owner"), Json.amount(it, "amount"), Json.asset(it));
  }

  private static String upper(JsonNode it, String field) {
    return Json.text(it, field).toUpperCase(Locale.ROOT);
  }

  @Test
  void validPaymentsAreBuiltByteForByte() {
    for (JsonNode v : Vectors.section("valid", "valid_v2", "seizures")) {
      JsonNode f = v.get("fields");
      Draft draft =
          new Draft(
              Draft.Kind.valueOf(upper(f, "kind")),
              Draft.Placement.valueOf(upper(f, "placement")),
              Long.parseUnsignedLong(Json.text(f, "nonce")),
              Instant.ofEpochSecond(f.get("expiry").asLong()),
              Json.list(
                  f, "inputs", it -> new Coin(CoinId.parse(Json.text(it, "coin")), output(it))),
              Json.list(f, "outputs", VectorsTest::output),
              Json.text(f, "reference"),
              f.path("key").asText(Draft.NO_KEY));
      SignedPayment signed =
          draft.sign(Vectors.LEDGER, Vectors.key(2), Vectors.key(1), Vectors.key(0));
      assertEquals(Json.text(v, "id"), signed.id().hex());
      assertEquals(
          Json.list(v, "signers", it -> new Owner(it.asText())),
          signed.payment().signers(Vectors.LEDGER));
      assertArrayEquals(
          Vectors.bytes(v, "signed_message"), signed.payment().message(Vectors.LEDGER));
      assertArrayEquals(Vectors.bytes(v, "encoded"), signed.bytes());
      assertEquals(draft, SignedPayment.decode(signed.bytes()).payment().fields());
    }
  }

  @Test
  void invalidBodiesAreRejectedWithTheLedgersCode() {
    for (JsonNode v : Vectors.section("invalid", "invalid_v2", "invalid_seizures")) {
      String name = Json.text(v, "name");
      byte[] encoded = Vectors.bytes(v, "encoded");
      if (Set.of("bad_signature", "signature_count").contains(Json.text(v, "code"))) {
        assertArrayEquals(
            encoded, SignedPayment.decode(encoded).bytes(), "only the ledger checks signatures");
        continue;
      }
      RejectedException rejection =
          assertThrows(RejectedException.class, () -> SignedPayment.decode(encoded), name);
      assertEquals(Json.text(v, "code"), rejection.code(), name);
      assertEquals(v.path("input").asInt(-1), rejection.input(), name);
    }
  }

  @Test
  void aFewTransfersScatter() {
    Coin coin = new Coin(CoinId.parse("ab".repeat(32) + ":0"), new Output(Vectors.ISSUER, 1));
    long scattered =
        Stream.generate(() -> Draft.transfer(List.of(coin), List.of(coin.output()), Instant.EPOCH))
            .limit(16_000)
            .filter(it -> it.placement() == Draft.Placement.SCATTER)
            .count();
    assertEquals(1000, (double) scattered, 400);
  }

  @Test
  void keysAndAddresses() {
    for (JsonNode v : Vectors.section("keys")) {
      assertEquals(
          Json.text(v, "address"), SecretKey.fromSeed(Vectors.bytes(v, "seed")).owner().address());
      assertEquals(Json.owner(v, "public"), Owner.parse(upper(v, "address")));
    }
    for (JsonNode v : Vectors.section("invoice_keys")) {
      assertEquals(
          Json.owner(v, "public"),
          SecretKey.fromSeed(Vectors.bytes(v, "seed")).forInvoice(Json.text(v, "invoice")).owner());
    }
    for (JsonNode v : Vectors.section("invalid_addresses")) {
      assertThrows(
          IllegalArgumentException.class,
          () -> Owner.parse(v.get("address").asText()),
          v.toString());
    }
    Vectors.section("weak_keys").forEach(it -> assertTrue(new Owner(it.asText()).isWeak()));
  }

  @Test
  void requests() {
    for (JsonNode v : Vectors.section("requests", "requests_v2")) {
      var request =
          new PaymentRequest(
              Json.text(v, "ledger"),
              Owner.parse(Json.text(v, "address")),
              Optional.ofNullable(v.path("amount").textValue()).map(BigInteger::new),
              Json.asset(v),
              Json.text(v, "reference"));
      assertEquals(request, PaymentRequest.parse(Json.text(v, "request")));
      assertEquals(Json.text(v, "request"), request.toString());
    }
    for (JsonNode v : Vectors.section("invalid_requests", "invalid_requests_v2")) {
      assertThrows(
          IllegalArgumentException.class,
          () -> PaymentRequest.parse(v.get("request").asText()),
          v.toString());
    }
  }

  @Test
  void policies() {
    for (JsonNode v : Vectors.section("policies")) {
      Policy policy = Policy.parse(Json.text(v, "text"));
      assertEquals(Json.text(v, "text"), policy.toString());
      assertArrayEquals(Vectors.bytes(v, "encoded"), policy.encoded());
      assertEquals(Json.owner(v, "owner"), policy.owner());
    }
    for (JsonNode v : Vectors.section("invalid_policies")) {
      assertThrows(
          IllegalArgumentException.class, () -> Policy.parse(v.get("text").asText()), v.toString());
    }
  }

  @Test
  void proofsAreAssembled() {
    for (JsonNode v : Vectors.section("proofs")) {
      Map<String, byte[]> signatures = new HashMap<>();
      v.get("signatures")
          .forEachEntry((name, it) -> signatures.put(name, Bytes.unhex(it.asText())));
      Ledger ledger =
          Vectors.ledgerOf(v.hasNonNull("issuer") ? Json.owner(v, "issuer") : Vectors.ISSUER);
      SignedPayment signed =
          Encoding.decode(Vectors.bytes(v, "body"))
              .withSignatures(
                  ledger, Json.list(v, "policies", it -> Policy.parse(it.asText())), signatures);
      assertArrayEquals(Vectors.bytes(v, "encoded"), signed.bytes(), Json.text(v, "name"));
    }
  }

  @Test
  void aPolicyThatIsNotMetIsRefusedBeforeAnybodySigns() {
    Policy hold =
        Policy.parse(
            "any(all(%s, before(100)), all(%s, after(100)))"
                .formatted(Vectors.key(1).owner(), Vectors.key(2).owner()));
    Coin coin = new Coin(CoinId.parse("ab".repeat(32) + ":0"), new Output(hold.owner(), 1));
    for (int late = 0; late < 2; late++) {
      Payment payment =
          Draft.transfer(List.of(coin), List.of(coin.output()), Instant.ofEpochSecond(99L + late))
              .seal();
      assertEquals(
          payment.id(),
          payment.sign(Vectors.LEDGER, List.of(hold), List.of(Vectors.key(1 + late))).id());
      Signer other =
          Signer.of(
              Vectors.key(2 - late).keyName(),
              message -> {
                throw new AssertionError();
              });
      assertEquals(
          "policy_unmet",
          assertThrows(
                  RejectedException.class,
                  () -> payment.sign(Vectors.LEDGER, List.of(hold), List.of(other)))
              .code());
    }
  }

  @Test
  void onlyTheBodyThatWasAskedForIsSigned() {
    for (JsonNode v : Vectors.read("../transfer-vectors.json")) {
      Order order = orderOf(v.get("item"));
      Order.Offer offer = Order.Offer.of(v.get("offer"));
      boolean isRight = v.get("is_right").asBoolean();
      assertEquals(v.get("item"), order.item);
      assertEquals(isRight, passes(order, List.of(offer)), Json.text(v, "name"));
      assertEquals(
          isRight && offer.count() == 0,
          passes(order, List.of(offer, offer)),
          Json.text(v, "name"));
    }
  }

  private static Order orderOf(JsonNode item) {
    Owner payer = Owner.parse(Json.text(item, "from"));
    if (!item.has("refund")) {
      return Order.payout(
          payer,
          Json.list(
              item,
              "to",
              it ->
                  new Output(
                      Owner.parse(Json.text(it, "address")),
                      Json.amount(it, "amount"),
                      Json.asset(item))),
          Json.text(item, "key"),
          Bytes.unhex(item.path("reference_hex").asText("")));
    }
    JsonNode terms = item.get("refund");
    Refund refund = Refund.of(new PaymentId(Json.text(terms, "payment")), Json.asset(item));
    refund = terms.has("amount") ? refund.withAmount(terms.get("amount").asLong()) : refund;
    refund =
        terms.has("address") ? refund.withPayee(Owner.parse(Json.text(terms, "address"))) : refund;
    return Order.refund(payer, refund, Json.text(item, "key"));
  }

  private static boolean passes(Order order, List<Order.Offer> offers) {
    try {
      return order.check(offers).size() == offers.size();
    } catch (TollgateException e) {
      return false;
    }
  }

  @Test
  void negativeAmountsAndKeysThatAreNotTextAreRefused() {
    Owner owner = Vectors.key(1).owner();
    assertThrows(IllegalArgumentException.class, () -> new Output(owner, -1));
    assertThrows(
        IllegalArgumentException.class,
        () -> Refund.of(new PaymentId(owner.hex()), Asset.FOUNDING).withAmount(0));
    for (String key : List.of("", "half \uD83D", "é".repeat(128))) {
      assertThrows(
          IllegalArgumentException.class,
          () -> Order.payout(owner, List.of(new Output(owner, 1)), key, new byte[0]));
    }
  }

  @Test
  void filesMayComeFromAnEditorAndSecretsAreNotPrinted(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("key"), "\uFEFF" + "AB".repeat(32) + "\r\n");
    SecretKey key = SecretKey.load(file);
    Config config = Config.of(Map.of("TOLLGATE_TOKEN_FILE", file.toString()));
    assertEquals(Vectors.key(0xab).owner(), key.owner());
    assertEquals("AB".repeat(32), config.token());
    assertFalse((Account.of(key) + " " + config).toLowerCase(Locale.ROOT).contains("abab"));
  }
}
