package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Keeps to one endpoint, drawn at random, and moves to the next when that fails. */
final class Transport {
  static final Duration ANSWER_WITHIN = Duration.ofSeconds(4);
  static final int MAX_OPEN_CALLS = 64;
  private static final Duration FIRST_PAUSE = Duration.ofMillis(5);
  private static final Duration MAX_PAUSE = Duration.ofMillis(500);
  private static final Pattern URL = Pattern.compile("(https?://[^/?#@]+)/?(#.*)?");

  /** One try at a call, which is repeated if it throws. */
  interface Attempt<T> {
    T run(Endpoint endpoint) throws IOException;
  }

  private final HttpClient http;
  private final List<URI> urls = new ArrayList<>();
  private final String token;
  private final Duration tryFor;
  private final AtomicInteger current = new AtomicInteger();
  // A call keeps its place while it pauses, so that refusals slow the client down.
  private final Semaphore places = new Semaphore(MAX_OPEN_CALLS, true);
  private final RetryBudget sharedRetries = new RetryBudget();
  // Calls that wait for a freeze or a thaw give up their places, and retry at this budget's cost.
  private final RetryBudget parkedRetries = new RetryBudget();

  Transport(Config config, List<String> endpoints, Duration tryFor) {
    for (String endpoint : endpoints) {
      Matcher url = URL.matcher(endpoint);
      if (!url.matches() || URI.create(endpoint).getHost() == null) {
        throw new IllegalArgumentException(endpoint + " is not like https://host:port");
      }
      urls.add(URI.create(url.group(1)));
    }
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("there is no URL to connect to");
    }
    Collections.shuffle(urls);
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(config.tls())
            .connectTimeout(ANSWER_WITHIN)
            .build();
    token = config.token();
    this.tryFor = tryFor;
  }

  <T> T get(Deadline deadline, String path, Function<JsonNode, T> read) {
    return persist(deadline, at -> read.apply(at.send("GET", path, null)));
  }

  /** Repeats the attempt until it succeeds, is refused for good, or runs out of time. */
  <T> T persist(Deadline deadline, Attempt<T> attempt) {
    if (!deadline.acquires(places)) {
      throw new TollgateException("the call ended while it waited behind others");
    }
    Place place = new Place();
    try {
      return repeat(deadline, attempt, place);
    } finally {
      place.leave();
    }
  }

  /** One call's hold on a place. */
  private final class Place {
    private boolean isHeld = true;

    void leave() {
      places.release(isHeld ? 1 : 0);
      isHeld = false;
    }

    RetryBudget retries() {
      return isHeld ? sharedRetries : parkedRetries;
    }
  }

  private <T> T repeat(Deadline deadline, Attempt<T> attempt, Place place) {
    Set<URI> untrusted = new HashSet<>();
    Exception failure = null;
    for (Duration pause = FIRST_PAUSE;
        ;
        pause = Collections.min(List.of(pause.multipliedBy(2), MAX_PAUSE))) {
      boolean isRetry = !pause.equals(FIRST_PAUSE);
      int turn = current.get();
      URI url = urls.get(turn);
      Duration wait = pause;
      boolean movesOn = true;
      try {
        T answer = attempt.run(new Endpoint(url, deadline));
        place.retries().noteAnswer(isRetry);
        return answer;
      } catch (ApiException refusal) {
        if (!refusal.isTemporary) {
          place.retries().noteAnswer(isRetry);
          throw refusal;
        }
        if (refusal.awaitsAnOrder()) {
          place.leave();
        }
        failure = refusal;
        movesOn = refusal.movesOn;
        if (!movesOn || isRetry || urls.size() == 1) {
          wait = Collections.max(List.of(pause, refusal.retryAfter));
        }
      } catch (IOException | IllegalArgumentException e) {
        // A try that the deadline has cut short says less than the answer before it.
        if (failure == null || !deadline.hasPassed()) {
          failure = e;
        }
        if (Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
            .anyMatch(CertificateException.class::isInstance)) {
          untrusted.add(url);
        }
        if (untrusted.containsAll(urls)) {
          throw new TollgateException("no endpoint has a certificate that is trusted", e);
        }
      }
      if (movesOn) {
        current.compareAndSet(turn, (turn + 1) % urls.size());
      }
      if (!deadline.outlasts(
              wait.plusNanos(ThreadLocalRandom.current().nextLong(wait.toNanos() / 2)))
          || !place.retries().takeBy(deadline)) {
        throw new TollgateException(
            "the call ended with no final answer, after: " + failure, failure);
      }
    }
  }

  /** Where one attempt sends its requests. */
  final class Endpoint {
    private final URI url;
    private final Deadline deadline;

    private Endpoint(URI url, Deadline deadline) {
      this.url = url;
      this.deadline = deadline;
    }

    /** Gives the body of a reply of status 200, or for DELETE of status 204. */
    JsonNode send(String method, String path, Object body) throws IOException {
      HttpRequest.Builder request = HttpRequest.newBuilder(url.resolve(path));
      if (body == null) {
        request.method(method, HttpRequest.BodyPublishers.noBody());
      } else {
        request
            .method(
                method, HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)))
            .header("Content-Type", "application/json");
      }
      if (!token.isEmpty()) {
        request.header("Authorization", "Bearer " + token);
      }
      HttpResponse<byte[]> response = exchange(request.build());
      JsonNode reply = Json.MAPPER.readTree(response.body());
      if (response.statusCode() == (method.equals("DELETE") ? 204 : 200)) {
        return reply;
      }
      // Only an error in the cluster's own form is final. Any other may come from a proxy.
      if (!reply.path("code").isTextual()) {
        throw new IOException(url + " answers " + response.statusCode());
      }
      throw new ApiException(reply, response.statusCode() != 429);
    }

    // A request's own timeout would not cover a reply whose body stalls.
    private HttpResponse<byte[]> exchange(HttpRequest request) throws IOException {
      Future<HttpResponse<byte[]>> response =
          http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
      try {
        return response.get(Math.min(tryFor.toNanos(), deadline.nanosLeft()), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        throw new HttpTimeoutException(url + " is silent");
      } catch (ExecutionException e) {
        throw new IOException(url + ": " + e.getCause(), e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("the thread was interrupted", e);
      } finally {
        response.cancel(true);
      }
    }
  }
}
