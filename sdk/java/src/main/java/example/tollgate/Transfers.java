package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Moves money between owners. Any number of threads and servers may repeat a call with its key, for
 * 30 days, and it pays once. A key is text of up to 255 bytes, and belongs to the payer. The token
 * needs the scopes {@code pay} and {@code feed}.
 *
 * <p>A call returns once the payment is final. A {@link RefusedException} says why nothing was
 * paid. After any other exception, or a crash, repeat the call with the same key. It throws {@link
 * InDoubtException} at an interrupt, or after twice {@link Config#deadline} without progress.
 */
public final class Transfers {
  private static final Duration AFTER_A_RACE = Duration.ofMillis(250);
  // After these, the index makes another body, once it has heard of them too.
  private static final Set<String> LOST_RACES = Set.of("spent_or_missing", "expired", "maybe_lost");

  private final Client client;
  private final Index index;
  private final Transport orders;
  // By default it outlasts the wait of an index that has lost its database.
  private final Duration patience;
  private volatile Ledger knownLedger;

  public Transfers(Config config) {
    client = new Client(config);
    index = new Index(config);
    orders = new Transport(config, config.indexUrls(), Index.ANSWER_WITHIN);
    patience = Duration.ofNanos(TimeUnit.NANOSECONDS.convert(config.deadline())).multipliedBy(2);
  }

  /**
   * Pays one owner.
   *
   * @param reference what it is for, in up to 64 bytes, or empty; it is no secret
   */
  public PaymentId transfer(Account from, Output to, String key, String reference) {
    return payout(from, List.of(to), key, reference).get(0);
  }

  /** Pays up to 100,000 payees in one asset. It gives one ID for each 1,000, in order. */
  public List<PaymentId> payout(Account from, List<Output> payees, String key, String reference) {
    return carryOut(from, Order.payout(from.owner(), payees, key, Bytes.utf8(reference)));
  }

  /** Pays back a sale. Its refunds never exceed it. */
  public PaymentId refund(Account from, Refund refund, String key) {
    return carryOut(from, Order.refund(from.owner(), refund, key)).get(0);
  }

  /** The index's answer. At most one of {@code paid} and {@code offers} is not empty. */
  private record Step(
      List<PaymentId> paid, List<Order.Offer> offers, Duration pause, String reason) {}

  /**
   * Keeps no state that matters: the index fixes one body for each key, and two copies of a body
   * are one payment.
   */
  private List<PaymentId> carryOut(Account from, Order order) {
    Set<PaymentId> accepted = new HashSet<>();
    Deadline deadline = Deadline.after(patience);
    try {
      Ledger ledger = checkedLedger(deadline);
      while (true) {
        Step step = ask(deadline, order);
        if (!step.paid.isEmpty()) {
          return step.paid;
        }
        List<SignedPayment> signed =
            order.check(step.offers).stream()
                .map(it -> it.sign(ledger, List.of(from.policy()), from.signers()))
                .toList();
        List<Optional<TollgateException>> failures = client.submitAll(signed);
        boolean hasAdvanced = false;
        for (int i = 0; i < signed.size(); i++) {
          TollgateException failure = failures.get(i).orElse(null);
          if (failure == null && order.isWholly(step.offers.get(i))) {
            return List.of(signed.get(i).id());
          }
          if (failure == null) {
            hasAdvanced |= accepted.add(signed.get(i).id());
          } else if (!(failure instanceof RejectedException rejection
              && LOST_RACES.contains(rejection.code()))) {
            throw failure;
          }
        }
        if (hasAdvanced) {
          deadline = Deadline.after(patience);
        } else if (!deadline.outlasts(step.pause)) {
          throw new TollgateException(step.reason);
        }
      }
    } catch (RefusedException | RejectedException | InDoubtException | ApiException e) {
      throw e;
    } catch (TollgateException e) {
      throw new InDoubtException(e);
    }
  }

  private Step ask(Deadline deadline, Order order) {
    return orders.persist(
        deadline,
        at -> {
          List<JsonNode> results =
              Json.list(
                  at.send("POST", "/v1/transfers", Map.of("transfers", List.of(order.item))),
                  "results",
                  it -> it);
          Json.expect(results.size() == 1);
          JsonNode result = results.get(0);
          if (result.hasNonNull("after")) {
            order.item.set("after", result.get("after"));
          }
          Step step =
              switch (Json.text(result, "state")) {
                case "paid" ->
                    new Step(
                        Json.list(result, "payments", it -> new PaymentId(it.asText())),
                        List.of(),
                        Duration.ZERO,
                        "");
                case "sign" ->
                    new Step(
                        List.of(),
                        Json.list(result, "bodies", Order.Offer::of),
                        AFTER_A_RACE,
                        "the index has yet to hear how a payment ended");
                case "wait" ->
                    new Step(
                        List.of(),
                        List.of(),
                        Duration.ofMillis(result.path("retry_after_ms").asInt()),
                        result.path("reason").asText());
                case "refused" ->
                    throw new RefusedException(
                        Json.text(result.path("error"), "code"),
                        result.path("error").path("message").asText(),
                        result.path("payees_paid").asInt());
                default -> throw new IOException("the index gave an unknown state");
              };
          Json.expect(
              !step.paid.isEmpty()
                  || !step.offers.isEmpty()
                  || Json.text(result, "state").equals("wait"));
          return step;
        });
  }

  private Ledger checkedLedger(Deadline deadline) {
    if (knownLedger == null) {
      Ledger ledger = client.ledger();
      String indexed = index.ledgerId(deadline);
      if (!indexed.equals(ledger.id())) {
        throw new IllegalStateException("the index is of another ledger, " + indexed);
      }
      knownLedger = ledger;
    }
    return knownLedger;
  }
}
