package example.tollgate;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The URLs that are told of one owner's payments. Check their deliveries with any Standard Webhooks
 * library.
 */
public final class Webhooks {
  /**
   * One of them.
   *
   * @param secret signs the deliveries; only {@link #set} gives it
   * @param trouble why the latest deliveries have failed, or empty
   */
  public record Webhook(String id, String url, String secret, String trouble) {
    private static Webhook of(JsonNode it) {
      return new Webhook(
          Json.text(it, "id"),
          Json.text(it, "url"),
          it.path("secret").asText(""),
          it.path("trouble").asText(""));
    }

    @Override
    public String toString() {
      return "webhook " + id;
    }
  }

  private final Transport transport;
  private final Duration patience;
  private final String path;

  Webhooks(Transport transport, Duration patience, String path) {
    this.transport = transport;
    this.patience = patience;
    this.path = path;
  }

  /** Has the owner's later payments sent to the URL. If the secret is empty, a new one is made. */
  public Webhook set(String url, String secret) {
    return change(
        "POST",
        "",
        secret.isEmpty() ? Map.of("url", url) : Map.of("url", url, "secret", secret),
        reply -> {
          Json.expect(reply.hasNonNull("secret"));
          return Webhook.of(reply);
        });
  }

  public List<Webhook> list() {
    return transport.get(
        Deadline.after(patience), path, reply -> Json.list(reply, "webhooks", Webhook::of));
  }

  /**
   * Removes a webhook, with all that it has yet to be sent. It succeeds if the webhook is gone
   * already.
   */
  public void delete(String id) {
    try {
      change("DELETE", "/" + Bytes.checkedHex(id, 16, "a webhook's ID"), null, reply -> reply);
    } catch (ApiException e) {
      if (!e.code().equals("no_such_webhook")) {
        throw e;
      }
    }
  }

  /**
   * Names the revision that the request follows, so a copy of it that comes late undoes nothing.
   */
  private <T> T change(String method, String rest, Object body, Function<JsonNode, T> read) {
    return transport.persist(
        Deadline.after(patience),
        at -> {
          long revision = at.send("GET", path, null).path("revision").asLong();
          return read.apply(at.send(method, path + rest + "?revision=" + revision, body));
        });
  }
}
