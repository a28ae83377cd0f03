package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One list of payments on its way to the ledger, in batches. */
final class Submission {
  private static final int MAX_BATCH_PAYMENTS = 256;
  // Hexadecimal doubles this, and a body may have 4 MiB.
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int BATCHES_AT_ONCE = 8;
  // Smaller pieces would cost too many round trips after an outage.
  private static final int MIN_PIECE_BYTES = 8 << 10;

  private final Transport transport;
  private final Supplier<Deadline> deadlines;
  private final Consumer<ApiException> listener;
  private final List<SignedPayment> payments;
  // Null until a payment has its final answer, or its batch gives up.
  private final AtomicReferenceArray<Optional<TollgateException>> outcomes;
  private int batched;
  private volatile int pieceBytes = MAX_BATCH_BYTES;
  // Once a whole batch has gone unanswered, no further one is begun.
  private volatile TollgateException outage;

  Submission(
      Transport transport,
      Supplier<Deadline> deadlines,
      Consumer<ApiException> listener,
      List<SignedPayment> payments) {
    this.transport = transport;
    this.deadlines = deadlines;
    this.listener = listener;
    this.payments = List.copyOf(payments);
    outcomes = new AtomicReferenceArray<>(payments.size());
  }

  List<Optional<TollgateException>> run(ExecutorService threads) {
    int workers = Math.min(BATCHES_AT_ONCE, 1 + (payments.size() - 1) / MAX_BATCH_PAYMENTS);
    try {
      if (workers <= 1) {
        work();
      } else {
        for (Future<Object> worker :
            threads.invokeAll(Collections.nCopies(workers, Executors.callable(this::work)))) {
          worker.get();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      outage = new TollgateException("the thread was interrupted", e);
    } catch (ExecutionException e) {
      outage = new TollgateException("a batch failed", e);
    }
    return IntStream.range(0, payments.size())
        .mapToObj(i -> Objects.requireNonNullElseGet(outcomes.get(i), () -> inDoubt(outage)))
        .toList();
  }

  private static Optional<TollgateException> inDoubt(TollgateException cause) {
    return Optional.of(new InDoubtException(cause));
  }

  private synchronized List<Integer> nextBatch() {
    List<Integer> batch = new ArrayList<>();
    for (int size = 0;
        outage == null
            && batched < payments.size()
            && batch.size() < MAX_BATCH_PAYMENTS
            && size < MAX_BATCH_BYTES;
        batched++) {
      size += payments.get(batched).size();
      batch.add(batched);
    }
    return batch;
  }

  private List<Integer> open(List<Integer> batch) {
    return batch.stream().filter(i -> outcomes.get(i) == null).toList();
  }

  private void work() {
    while (true) {
      List<Integer> batch = nextBatch();
      if (batch.isEmpty()) {
        return;
      }
      try {
        transport.persist(
            deadlines.get(),
            at -> {
              sendInPieces(at, open(batch));
              return null;
            });
      } catch (TollgateException e) {
        List<Integer> left = open(batch);
        left.forEach(i -> outcomes.set(i, inDoubt(e)));
        if (left.size() == batch.size()) {
          outage = e;
        }
      }
    }
  }

  /**
   * A narrow link looks like a silent node, so the pieces shrink when a request runs out of time.
   * They grow again with prompt answers.
   */
  private void sendInPieces(Transport.Endpoint at, List<Integer> batch) throws IOException {
    List<ApiException> refusals = new ArrayList<>();
    for (int end = 0; end < batch.size(); ) {
      int first = end;
      int size = 0;
      while (end < batch.size() && size < pieceBytes) {
        size += payments.get(batch.get(end++)).size();
      }
      Deadline prompt = Deadline.after(Transport.ANSWER_WITHIN.dividedBy(4));
      try {
        refusals.addAll(send(at, batch.subList(first, end)));
      } catch (HttpTimeoutException e) {
        pieceBytes = Math.max(MIN_PIECE_BYTES, size / 4);
        throw e;
      }
      if (!prompt.hasPassed() && 2 * size > pieceBytes) {
        pieceBytes = 2 * size;
      }
    }
    refusals.forEach(listener);
    if (!refusals.isEmpty()) {
      throw refusals.get(refusals.size() - 1);
    }
  }

  /** Notes the final answers, and gives the others. */
  private List<ApiException> send(Transport.Endpoint at, List<Integer> piece) throws IOException {
    var body =
        piece.stream().map(i -> Map.of("encoded", Bytes.hex(payments.get(i).bytes()))).toList();
    Iterator<JsonNode> answers =
        Json.list(at.send("POST", "/v1/batches", Map.of("payments", body)), "outcomes", it -> it)
            .iterator();
    List<ApiException> refusals = new ArrayList<>();
    for (int i : piece) {
      Json.expect(answers.hasNext());
      JsonNode answer = answers.next();
      JsonNode error = answer.path("error");
      boolean fits = payments.get(i).id().hex().equals(answer.path("id").textValue());
      switch (Json.text(answer, "status")) {
        case "accepted" -> {
          Json.expect(fits);
          outcomes.set(i, Optional.empty());
        }
        case "rejected" -> {
          // A payment that the node cannot decode has no ID.
          Json.expect(fits || !answer.hasNonNull("id"));
          outcomes.set(
              i,
              Optional.of(
                  new RejectedException(
                      Json.text(error, "code"),
                      error.path("message").asText(),
                      error.path("input").asInt(-1))));
        }
        default -> refusals.add(new ApiException(error, false));
      }
    }
    return refusals;
  }
}
