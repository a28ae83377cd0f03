package example.tollgate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** A node or an index that answers as a test tells it to. */
final class MockServer implements AutoCloseable {
  /** Gives a status of three digits, and then a body. */
  interface Script {
    String answer(String path, String body) throws Exception;
  }

  final List<String> bodies = new CopyOnWriteArrayList<>();
  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  MockServer(Script script) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            bodies.add(body);
            String answer = script.answer(exchange.getRequestURI().toString(), body);
            exchange.sendResponseHeaders(Integer.parseInt(answer.substring(0, 3)), 0);
            exchange.getResponseBody().write(Bytes.utf8(answer.substring(3)));
          } catch (Exception e) {
            throw new IOException(e);
          }
        });
    server.start();
  }

  /** Sends these answers in turn, and then repeats the last. */
  static MockServer saying(String... answers) throws IOException {
    AtomicInteger asked = new AtomicInteger();
    return new MockServer(
        (path, body) -> answers[Math.min(asked.getAndIncrement(), answers.length - 1)]);
  }

  static String outcome(SignedPayment payment, String status, String code) {
    return "{\"id\": \"%s\", \"status\": \"%s\", \"error\": {\"code\": \"%s\", \"retry_after_ms\": 50}}"
        .formatted(payment.id(), status, code);
  }

  static String outcomes(String... each) {
    return "200{\"outcomes\": [" + String.join(",", each) + "]}";
  }

  static String ledger(long timeS) {
    return "200{\"id\": \"%s\", \"ledger\": \"%1$s\", \"issuer\": \"%s\", \"time\": %d}"
        .formatted(Vectors.LEDGER.id(), Vectors.ISSUER.hex(), timeS);
  }

  Config config() throws Exception {
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    return Config.of(Map.of("TOLLGATE_ENDPOINTS", url, "TOLLGATE_INDEX", url))
        .withDeadline(Duration.ofMinutes(2));
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
