package example.tollgate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClientTest {
  private final SignedPayment payment = Vectors.mint(Instant.now());

  private static List<SignedPayment> paymentsIn(String body) throws IOException {
    return Json.list(
        Json.MAPPER.readTree(body),
        "payments",
        it -> SignedPayment.decode(Vectors.bytes(it, "encoded")));
  }

  @Test
  void onlyOpenPaymentsAreSentAgainAndUnchanged() throws Exception {
    SignedPayment b = Vectors.mint(Instant.now());
    SignedPayment c = Vectors.mint(Instant.now());
    try (var node =
        MockServer.saying(
            "502 a proxy's page",
            MockServer.outcomes(
                MockServer.outcome(payment, "accepted", ""),
                MockServer.outcome(b, "retry", "overloaded"),
                MockServer.outcome(c, "rejected", "why")),
            MockServer.outcomes(MockServer.outcome(b, "accepted", "")))) {
      var failures = new Client(node.config()).submitAll(List.of(payment, b, c));
      assertEquals(
          List.of("", "", "why"),
          failures.stream()
              .map(it -> it.map(e -> ((RejectedException) e).code()).orElse(""))
              .toList());
      assertEquals(node.bodies.get(0), node.bodies.get(1));
      assertEquals(
          "{\"payments\":[{\"encoded\":\"" + Bytes.hex(b.bytes()) + "\"}]}",
          node.bodies.get(node.bodies.size() - 1));
    }
  }

  @Test
  void anyOtherAnswerLeavesAPaymentInDoubt() throws Exception {
    SignedPayment other = Vectors.mint(Instant.now());
    for (String answer :
        List.of(
            "200{}",
            "200<html>",
            "200{\"outcomes\": [{\"status\": \"accepted\"}]}",
            MockServer.outcomes(MockServer.outcome(other, "accepted", "")),
            MockServer.outcomes(MockServer.outcome(other, "rejected", "why")),
            MockServer.outcomes(MockServer.outcome(payment, "accepted", ""))
                .replaceFirst("200", "202"))) {
      // The second answer ends the call, and shows that the first did not.
      try (var node =
          MockServer.saying(answer, "401{\"code\": \"credential_revoked\", \"retry\": false}")) {
        Client client = new Client(node.config());
        assertInstanceOf(
            ApiException.class,
            assertThrows(InDoubtException.class, () -> client.submit(payment), answer).getCause());
      }
    }
  }

  @Test
  void aStatusMustBeOfThePaymentThatWasAskedFor() throws Exception {
    try (var node =
        MockServer.saying(
            "200" + MockServer.outcome(Vectors.mint(Instant.now()), "accepted", ""),
            "200{\"id\": \"%s\", \"status\": \"maybe_lost\", \"for_good\": true}"
                .formatted(payment.id()))) {
      assertEquals(Status.LOST_FOR_GOOD, new Client(node.config()).status(payment.id()));
    }
  }

  @Test
  void aLongListStopsAtAnOutageAndAtAnInterrupt() throws Exception {
    List<SignedPayment> list = Collections.nCopies(10_000, payment);
    try (var node = MockServer.saying("401{\"code\": \"credential_revoked\", \"retry\": false}")) {
      Client client = new Client(node.config());
      client
          .submitAll(list)
          .forEach(it -> assertInstanceOf(InDoubtException.class, it.orElseThrow()));
      assertTrue(node.bodies.size() <= 8, "only the batches that were under way are sent");
      Thread.currentThread().interrupt();
      client
          .submitAll(list)
          .forEach(it -> assertInstanceOf(InDoubtException.class, it.orElseThrow()));
      assertTrue(Thread.interrupted());
    }
  }

  @Test
  void requestsShrinkUntilTheyPassANarrowLink() throws Exception {
    try (var node =
        new MockServer(
            (path, body) -> {
              Thread.sleep(body.length() > 40_000 ? 600_000 : 0);
              return MockServer.outcomes(
                  paymentsIn(body).stream()
                      .map(it -> MockServer.outcome(it, "accepted", ""))
                      .toArray(String[]::new));
            })) {
      assertEquals(
          Collections.nCopies(200, Optional.empty()),
          new Client(node.config()).submitAll(Collections.nCopies(200, payment)));
    }
  }

  @Test
  void frozenPaymentsHoldUpNoOther() throws Exception {
    int calls = Transport.MAX_OPEN_CALLS + 1;
    Set<PaymentId> seen = ConcurrentHashMap.newKeySet();
    CountDownLatch sent = new CountDownLatch(calls);
    ExecutorService threads = Executors.newCachedThreadPool();
    try (var node =
        new MockServer(
            (path, body) -> {
              SignedPayment asked = paymentsIn(body).get(0);
              if (asked.id().equals(payment.id())) {
                return MockServer.outcomes(MockServer.outcome(asked, "accepted", ""));
              }
              if (seen.add(asked.id())) {
                sent.countDown();
              }
              return MockServer.outcomes(MockServer.outcome(asked, "retry", "frozen"));
            })) {
      Client client = new Client(node.config());
      List<Future<?>> frozen =
          IntStream.range(0, calls)
              .<Future<?>>mapToObj(
                  i -> threads.submit(() -> client.submit(Vectors.mint(Instant.now()))))
              .toList();
      assertTrue(sent.await(100, TimeUnit.SECONDS));
      client.submit(payment);
      assertTrue(frozen.stream().noneMatch(Future::isDone));
    } finally {
      threads.shutdownNow();
    }
  }

  @Test
  void aTryThatIsCutShortDoesNotHideTheLastAnswer() throws Exception {
    var refusal = new ApiException(Json.MAPPER.readTree("{\"code\": \"frozen\"}"), false);
    AtomicBoolean hasAnswered = new AtomicBoolean();
    Config config = Config.of(Map.of());
    Transport transport = new Transport(config, config.endpoints(), Transport.ANSWER_WITHIN);
    Transport.Attempt<Void> attempt =
        at -> {
          if (!hasAnswered.getAndSet(true)) {
            throw refusal;
          }
          Thread.currentThread().interrupt();
          throw new IOException("cut short");
        };
    var failure =
        assertThrows(
            TollgateException.class,
            () -> transport.persist(Deadline.after(Duration.ofMinutes(2)), attempt));
    assertTrue(Thread.interrupted());
    assertEquals(refusal, failure.getCause());
  }

  @Test
  void anEndpointMayNameItsZoneAndADeadlineMayBeForEver() throws Exception {
    try (var node = MockServer.saying(MockServer.ledger(Instant.now().getEpochSecond()))) {
      Config config =
          Config.of(Map.of("TOLLGATE_ENDPOINTS", node.config().endpoints().get(0) + "#east"));
      assertEquals(
          Vectors.LEDGER.id(),
          new Client(config.withDeadline(ChronoUnit.FOREVER.getDuration())).ledger().id());
    }
  }

  @Test
  void retriesStayWithinTheirBudget() {
    RetryBudget budget = new RetryBudget();
    long now = System.nanoTime();
    assertEquals(64, IntStream.range(0, 100).filter(i -> budget.take(now)).count());
    assertEquals(20, IntStream.range(0, 100).filter(i -> budget.take(now + 1_000_000_000)).count());
  }

  @Test
  void theLedgerDecidesBetweenTwoClocks() throws Exception {
    // The node is slow or fast, and then this machine is.
    for (long[] ahead : new long[][] {{-6000, 0}, {6000, 0}, {6000, 6000}, {-6000, -6000}}) {
      long now = Instant.now().getEpochSecond();
      try (var node =
          new MockServer(
              (path, body) -> {
                String id = path.substring(path.lastIndexOf('/') + 1);
                return id.equals("ledger")
                    ? MockServer.ledger(now + ahead[0])
                    : "200{\"id\": \"%s\", \"status\": \"%s\"}"
                        .formatted(
                            id, Long.parseLong(id, 16) < now + ahead[1] ? "expired" : "not_found");
              })) {
        Client client = new Client(node.config());
        client.ledger();
        assertEquals(
            (double) (now + ahead[1]), (double) client.expiry(Duration.ZERO).getEpochSecond(), 600);
      }
    }
  }

  @Test
  void aSlowClockCostsOnePayment() throws Exception {
    long now = Instant.now().getEpochSecond();
    SignedPayment early = Vectors.mint(Instant.ofEpochSecond(now - 5700));
    try (var node =
        new MockServer(
            (path, body) ->
                path.endsWith("ledger")
                    ? MockServer.ledger(now - 6000)
                    : body.isEmpty()
                        ? "401{\"code\": \"no\", \"retry\": false}"
                        : MockServer.outcomes(MockServer.outcome(early, "rejected", "expired")))) {
      Client client = new Client(node.config());
      client.ledger();
      assertTrue(client.expiry(Duration.ZERO).getEpochSecond() < now - 5000);
      assertThrows(RejectedException.class, () -> client.submit(early));
      assertTrue(client.expiry(Duration.ZERO).getEpochSecond() >= now);
    }
  }

  @Test
  void aBodyForAStrangerIsNeitherSignedNorSent() throws Exception {
    JsonNode wrong =
        Vectors.read("../transfer-vectors.json")
            .valueStream()
            .filter(it -> !it.get("is_right").asBoolean())
            .findFirst()
            .orElseThrow();
    try (var both =
        new MockServer(
            (path, body) ->
                body.isEmpty()
                    ? MockServer.ledger(Instant.now().getEpochSecond())
                    : "200{\"results\": [{\"state\": \"sign\", \"bodies\": ["
                        + wrong.get("offer")
                        + "]}]}")) {
      Account payer =
          Account.of(
              Signer.of(
                  Vectors.key(1).keyName(),
                  message -> {
                    throw new AssertionError();
                  }));
      Transfers transfers = new Transfers(both.config());
      var failure =
          assertThrows(
              InDoubtException.class,
              () -> transfers.transfer(payer, new Output(Vectors.ISSUER, 1), "key", ""));
      assertTrue(failure.getMessage().contains("not the one asked for"));
    }
  }

  @Test
  void anInvoiceIsUnpaidOnlyIfTheIndexHasShownIt() throws Exception {
    PaymentRequest invoice =
        new PaymentRequest(Vectors.LEDGER, new Output(Vectors.ISSUER, 5), "order");
    String none = "200{\"payments\": [], \"start_us\": \"%d\", \"complete_until_us\": \"9\"}";
    try (var index =
        MockServer.saying(
            MockServer.ledger(1),
            none.formatted(0),
            MockServer.ledger(1),
            none.formatted(7),
            MockServer.ledger(1),
            "403{\"code\": \"no\", \"retry\": false}")) {
      Index asker = new Index(index.config());
      assertEquals(Optional.empty(), asker.waitForInvoice(invoice, Duration.ZERO));
      assertThrows(
          MaybePaidEarlierException.class, () -> asker.waitForInvoice(invoice, Duration.ZERO));
      assertThrows(ApiException.class, () -> asker.waitForInvoice(invoice, Duration.ZERO));
    }
  }
}
