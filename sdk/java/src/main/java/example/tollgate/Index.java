package example.tollgate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Asks {@code tollgate index} about owners' money. It retries as {@link Client} does, and is safe
 * for concurrent use. Each answer counts every payment that was accepted before the call. The token
 * needs the scope {@code feed}.
 */
public final class Index {
  // The index holds a request for up to 10 s.
  static final Duration ANSWER_WITHIN = Transport.ANSWER_WITHIN.plusSeconds(10);
  private static final Duration ASK_AGAIN_AFTER = Duration.ofSeconds(2);

  /** Part of a history. The index has every payment from {@code start} to {@code completeUntil}. */
  private record Page(
      String query, List<Entry> entries, String nextCursor, Instant start, Instant completeUntil) {}

  // Waits for invoices never hold up questions.
  private final Transport questions;
  private final Transport waits;
  // A wait for which there is no place asks now and then instead.
  private final Semaphore placesToWait = new Semaphore(Transport.MAX_OPEN_CALLS);
  private final Duration patience;

  public Index(Config config) {
    questions = new Transport(config, config.indexUrls(), ANSWER_WITHIN);
    waits = new Transport(config, config.indexUrls(), ANSWER_WITHIN);
    patience = config.deadline();
  }

  /** Sums the owner's unspent coins of one asset. */
  public BigInteger balance(Owner owner, Asset asset) {
    return ask(
        questions,
        Deadline.after(patience),
        owner,
        asset,
        "balance?wait_for=now",
        reply -> Json.amount(reply, "balance"));
  }

  /** Gives the balance in each asset that the owner has ever held. */
  public Map<Asset, BigInteger> balances(Owner owner) {
    return questions.get(
        Deadline.after(patience),
        path(owner, "balances?wait_for=now"),
        reply ->
            Json.list(reply, "balances", it -> it).stream()
                .collect(
                    Collectors.toUnmodifiableMap(Json::asset, it -> Json.amount(it, "balance"))));
  }

  /**
   * Gives few unspent coins that cover what is wanted of an owner, or nothing if it has too little.
   * Asking reserves nothing.
   */
  public Optional<List<Coin>> coinsFor(Output wanted) {
    return ask(
        questions,
        Deadline.after(patience),
        wanted.owner(),
        wanted.asset(),
        "coins?wait_for=now&amount=" + wanted.amount(),
        reply -> {
          Json.expect(reply.path("is_enough").isBoolean());
          List<Coin> coins =
              Json.list(
                  reply,
                  "coins",
                  it ->
                      new Coin(
                          CoinId.parse(Json.text(it, "coin")),
                          new Output(wanted.owner(), Json.amount(it, "amount"), wanted.asset())));
          return reply.get("is_enough").asBoolean() ? Optional.of(coins) : Optional.empty();
        });
  }

  /**
   * Gives the owner's payments at or after a time, oldest first, and fetches them as they are
   * needed. An index that began from an export refuses an earlier time with "before_start".
   */
  public Stream<Entry> history(Owner owner, Asset asset, Instant since) {
    Page first =
        page(
            questions,
            Deadline.after(patience),
            owner,
            asset,
            "&from=" + micros(since),
            "&wait_for=now");
    return Stream.iterate(first, Objects::nonNull, it -> next(it, owner, asset))
        .flatMap(it -> it.entries.stream());
  }

  /**
   * Gives the first payment that settles the request. It gives the same one every time, so record
   * that you have delivered.
   *
   * @return nothing if the index has shown that none was accepted in time
   * @throws MaybePaidEarlierException in place of that, if the index began from an export
   */
  public Optional<Entry> waitForInvoice(PaymentRequest request, Duration timeout) {
    Deadline end = Deadline.after(timeout);
    if (!ledgerId(Deadline.after(patience)).equals(request.ledger())) {
      throw new IllegalArgumentException("the request is for another ledger, " + request.ledger());
    }
    String reference = "&reference=" + URLEncoder.encode(request.reference(), UTF_8);
    String query = reference;
    while (true) {
      // Only a question that is asked after the end can show that nothing came before it.
      boolean isLast = end.hasPassed();
      boolean waitsThere = end.nanosLeft() > ANSWER_WITHIN.toNanos() && placesToWait.tryAcquire();
      Page page;
      try {
        page =
            page(
                waitsThere ? waits : questions,
                Deadline.after(patience),
                request.payee(),
                request.asset(),
                query,
                waitsThere ? "&wait_for_match=true" : "&wait_for=now");
      } finally {
        placesToWait.release(waitsThere ? 1 : 0);
      }
      for (Page more = page; more != null; more = next(more, request.payee(), request.asset())) {
        page = more;
        Optional<Entry> paid = page.entries.stream().filter(it -> it.settles(request)).findFirst();
        if (paid.isPresent()) {
          return paid;
        }
      }
      if (isLast && page.start.isAfter(Instant.EPOCH)) {
        throw new MaybePaidEarlierException(page.start);
      }
      if (isLast) {
        return Optional.empty();
      }
      // A payment that falls short would match again at once.
      query = reference + "&from=" + (micros(page.completeUntil) + 1);
      if (!waitsThere) {
        end.outlasts(
            placesToWait.availablePermits() > 0 ? ASK_AGAIN_AFTER.dividedBy(10) : ASK_AGAIN_AFTER);
      }
    }
  }

  /** Gives the owner's webhooks. They need a token that was issued for the owner, or an admin's. */
  public Webhooks webhooks(Owner owner) {
    return new Webhooks(questions, patience, path(owner, "webhooks"));
  }

  String ledgerId(Deadline deadline) {
    return questions.get(
        deadline, "/v1/index?any_database=true", reply -> Json.text(reply, "ledger"));
  }

  private Page next(Page page, Owner owner, Asset asset) {
    return page.nextCursor.isEmpty()
        ? null
        : page(
            questions,
            Deadline.after(patience),
            owner,
            asset,
            page.query,
            "&cursor=" + URLEncoder.encode(page.nextCursor, UTF_8));
  }

  private static Page page(
      Transport transport, Deadline deadline, Owner owner, Asset asset, String query, String once) {
    return ask(
        transport,
        deadline,
        owner,
        asset,
        "payments?order=oldest&limit=1000" + query + once,
        reply ->
            new Page(
                query,
                Json.list(reply, "payments", it -> Entry.of(it, asset)),
                reply.path("next_cursor").asText(""),
                reply.hasNonNull("start_us") ? Json.time(reply, "start_us") : Instant.EPOCH,
                Json.time(reply, "complete_until_us")));
  }

  private static <T> T ask(
      Transport transport,
      Deadline deadline,
      Owner owner,
      Asset asset,
      String route,
      Function<JsonNode, T> read) {
    return transport.get(
        deadline,
        path(owner, route + asset.parameter()),
        reply -> {
          // An index that knows no assets would answer for the founding one.
          Json.expect(Json.asset(reply).equals(asset));
          return read.apply(reply);
        });
  }

  private static long micros(Instant time) {
    return time.isAfter(Instant.EPOCH)
        ? TimeUnit.SECONDS.toMicros(time.getEpochSecond()) + time.getNano() / 1000
        : 0;
  }

  private static String path(Owner owner, String route) {
    return "/v1/owners/" + owner.address() + "/" + route;
  }
}
