package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Talks to the nodes. Make one, and share it among threads. Each call blocks, and retries and fails
 * over until {@link Config#deadline} or an interrupt. It connects only when it is first used, and
 * needs no closing.
 */
public final class Client {
  /** An accepted payment, with the time that the ledger gave it. */
  public record Accepted(SignedPayment payment, Instant time) {}

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          work -> {
            Thread thread = new Thread(work, "tollgate");
            thread.setDaemon(true);
            return thread;
          });

  // Look-ups never wait behind payments.
  private final Transport payments;
  private final Transport lookUps;
  private final Duration patience;
  private final ExpiryClock clock =
      new ExpiryClock(() -> CompletableFuture.runAsync(this::ledger, THREADS).isDone());

  public Client(Config config) {
    payments = new Transport(config, config.endpoints(), Transport.ANSWER_WITHIN);
    lookUps = new Transport(config, config.endpoints(), Transport.ANSWER_WITHIN);
    patience = config.deadline();
  }

  /** Asks which ledger the cluster keeps, and notes the node's clock for {@link #expiry}. */
  public Ledger ledger() {
    Map.Entry<Ledger, Long> heard =
        lookUps.get(
            Deadline.after(patience),
            "/v1/ledger",
            reply -> {
              Json.expect(reply.path("time").asLong() > 0);
              return Map.entry(Ledger.of(reply), reply.get("time").asLong());
            });
    clock.heardNode(heard.getValue()).ifPresent(this::askWhetherPassed);
    return heard.getKey();
  }

  /**
   * Adds a lifetime to this machine's clock or the node's, whichever is earlier. Five minutes suit
   * most payments.
   */
  public Instant expiry(Duration lifetime) {
    return Instant.ofEpochSecond(clock.nowS()).plus(lifetime);
  }

  /**
   * Returns once the payment is accepted.
   *
   * @throws RejectedException if it never will be
   * @throws InDoubtException after any other failure
   */
  public void submit(SignedPayment payment) {
    Optional<TollgateException> failure = submitAll(List.of(payment)).get(0);
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  /**
   * Sends the payments in batches, each with its own deadline. They succeed or fail one by one. Put
   * parents before their children.
   *
   * @return for each, in order, nothing if it is accepted, or else what {@link #submit} would throw
   */
  public List<Optional<TollgateException>> submitAll(List<SignedPayment> list) {
    return submitAll(list, () -> Deadline.after(patience), refusal -> {});
  }

  /**
   * Each batch asks for its deadline. The listener hears every reason to retry that a node gives.
   */
  List<Optional<TollgateException>> submitAll(
      List<SignedPayment> list, Supplier<Deadline> deadlines, Consumer<ApiException> listener) {
    List<Optional<TollgateException>> failures =
        new Submission(payments, deadlines, listener, list).run(THREADS);
    long lostS = 0;
    for (int i = 0; i < failures.size(); i++) {
      if (failures.get(i).orElse(null) instanceof RejectedException rejection) {
        long expiryS = list.get(i).payment().fields().expiry().getEpochSecond();
        if (rejection.code().equals("expired")) {
          clock.heardExpired(expiryS);
        } else if (rejection.code().equals("maybe_lost")) {
          lostS = Math.max(lostS, expiryS);
        }
      }
    }
    // A covered parent is lost for good before its expiry, so the rejection alone does not show the
    // time.
    if (lostS > clock.nowS()) {
      askWhetherPassed(lostS);
    }
    return failures;
  }

  public Status status(PaymentId id) {
    return status(Deadline.after(patience), id);
  }

  private Status status(Deadline deadline, PaymentId id) {
    return lookUps.get(
        deadline,
        "/v1/payments/" + id,
        reply -> statusIn(reply, id, Status.ACCEPTED, Status.EXPIRED));
  }

  /** Says whether there is an unspent coin with this ID, owner, amount and asset. */
  public Status coinStatus(Coin coin) {
    Output output = coin.output();
    String path =
        "/v1/coins/"
            + coin.id()
            + "?owner="
            + output.owner().hex()
            + "&amount="
            + output.amount()
            + output.asset().parameter();
    return lookUps.get(
        Deadline.after(patience),
        path,
        reply -> statusIn(reply, coin.id(), Status.UNSPENT, Status.SPENT_OR_MISSING));
  }

  /**
   * Reads a payment back if it is accepted, however old it is. That costs a node far more than
   * {@link #status}, which says why there is none.
   */
  public Optional<Accepted> read(PaymentId id) {
    return lookUps.get(
        Deadline.after(patience),
        "/v1/payments/" + id + "/record",
        reply -> {
          if (statusIn(reply, id, Status.ACCEPTED, Status.EXPIRED) != Status.ACCEPTED) {
            return Optional.empty();
          }
          SignedPayment payment = SignedPayment.decode(Bytes.unhex(Json.text(reply, "encoded")));
          Json.expect(payment.id().equals(id));
          return Optional.of(new Accepted(payment, Json.time(reply, "timestamp_us")));
        });
  }

  private static Status statusIn(JsonNode reply, Object id, Status yes, Status no) {
    Status status = Status.valueOf(Json.text(reply, "status").toUpperCase(Locale.ROOT));
    Json.expect(
        Json.text(reply, "id").equals(id.toString())
            && Set.of(yes, no, Status.NOT_FOUND, Status.MAYBE_LOST).contains(status));
    return status == Status.MAYBE_LOST && reply.path("for_good").asBoolean()
        ? Status.LOST_FOR_GOOD
        : status;
  }

  /** Asks about a made-up ID with this expiry. */
  private void askWhetherPassed(long expiryS) {
    try {
      Status status =
          status(
              Deadline.after(Transport.ANSWER_WITHIN.multipliedBy(2)),
              new PaymentId("%064x".formatted(expiryS)));
      if (status == Status.EXPIRED || status == Status.LOST_FOR_GOOD) {
        clock.heardExpired(expiryS);
      }
    } catch (TollgateException e) {
      // Without an answer, the first payment will show it.
    }
  }
}
