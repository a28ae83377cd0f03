package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Moves money between owners. Any number of threads and servers may repeat a call with its key, and
 * it pays once. A key is text of up to 255 bytes, and belongs to the payer. The token needs the
 * scopes {@code pay} and {@code feed}.
 *
 * <p>A call returns once the payment is final. A {@link RefusedException} says who was paid, if
 * anybody. After any other exception, or a crash, repeat the call with the same key. It throws
 * {@link InDoubtException} at an interrupt, or after twice {@link Config#deadline} without
 * progress.
 */
public final class Transfers {
  private static final Duration AFTER_A_RACE = Duration.ofMillis(250);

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

  /** The index's answer. */
  private sealed interface Step {}

  private record Paid(List<PaymentId> payments) implements Step {}

  private record Sign(List<Order.Offer> offers) implements Step {}

  private record Wait(Duration pause, String reason) implements Step {}

  private record Refusal(RefusedException why) implements Step {}

  /**
   * Keeps no state between calls: the index fixes one body for each key, and two copies of a body
   * are one payment.
   */
  private List<PaymentId> carryOut(Account from, Order order) {
    Call call = new Call(from, order);
    Deadline deadline = Deadline.after(patience);
    try {
      Ledger ledger = checkedLedger(deadline);
      while (true) {
        Step step = ask(deadline, order);
        Duration pause = AFTER_A_RACE;
        List<Call.Body> bodies = List.of();
        if (step instanceof Paid paid) {
          return paid.payments;
        } else if (step instanceof Wait wait) {
          pause = wait.pause;
          call.waitsFor(wait.reason);
        } else if (step instanceof Sign sign) {
          bodies = call.toSubmit(ledger, sign.offers);
        } else if (step instanceof Refusal refusal) {
          bodies = call.deniedBy(refusal.why);
        }
        Deadline until = deadline;
        List<Optional<TollgateException>> failures =
            client.submitAll(
                bodies.stream().map(Call.Body::signed).toList(), () -> until, call::defer);
        boolean hasAdvanced = false;
        for (int i = 0; i < bodies.size(); i++) {
          if (failures.get(i).isEmpty() && order.isWholly(bodies.get(i).offer())) {
            return List.of(bodies.get(i).signed().id());
          }
          hasAdvanced |= call.note(bodies.get(i), failures.get(i));
        }
        if (hasAdvanced) {
          deadline = Deadline.after(patience);
        } else if (!deadline.outlasts(pause)) {
          throw new TollgateException("time ran out");
        }
      }
    } catch (RefusedException | RejectedException | InDoubtException | ApiException e) {
      throw e;
    } catch (TollgateException e) {
      throw call.inDoubt(e);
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
          return switch (Json.text(result, "state")) {
            case "paid" ->
                new Paid(filled(Json.list(result, "payments", it -> new PaymentId(it.asText()))));
            case "sign" -> new Sign(filled(Json.list(result, "bodies", Order.Offer::of)));
            case "wait" ->
                new Wait(
                    Duration.ofMillis(result.path("retry_after_ms").asInt()),
                    result.path("reason").asText());
            case "refused" ->
                new Refusal(
                    new RefusedException(
                        Json.text(result.path("error"), "code"),
                        result.path("error").path("message").asText(),
                        result.path("payees_paid").asInt()));
            default -> throw new IOException("the index gave an unknown state");
          };
        });
  }

  private static <T> List<T> filled(List<T> list) {
    Json.expect(!list.isEmpty());
    return list;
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
