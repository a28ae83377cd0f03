package example.tollgate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The scripted answers that all SDKs are given. */
final class TransferScriptsTest {
  private static final JsonNode FILE = Vectors.read("../transfer-scripts.json");

  /** It is both the index and the nodes. */
  private record Mock(JsonNode script, List<JsonNode> asked, Map<String, Integer> sent) {
    String answer(String body) throws IOException {
      JsonNode request = Json.MAPPER.readTree(body);
      if (request.has("transfers")) {
        asked.add(request.get("transfers").get(0));
        return "200{\"results\": [" + turn(script.get("index"), asked.size()) + "]}";
      }
      return request.has("payments")
          ? MockServer.outcomes(
              Json.list(request, "payments", this::outcome).toArray(String[]::new))
          : MockServer.ledger(Instant.now().getEpochSecond());
    }

    private String outcome(JsonNode submission) {
      SignedPayment payment = SignedPayment.decode(Vectors.bytes(submission, "encoded"));
      JsonNode answers = script.get("nodes").path(payment.id().hex());
      int count = sent.merge(payment.id().hex(), 1, Integer::sum);
      String[] words = (turn(answers, count).asText("accepted") + " ").split(" ", -1);
      return MockServer.outcome(payment, words[0], words[1]);
    }

    private static JsonNode turn(JsonNode answers, int count) {
      return answers.path(Math.min(count, answers.size()) - 1);
    }
  }

  @TestFactory
  Stream<DynamicTest> aCallEndsAsItsScriptSays() throws IOException {
    String text = FILE.get("scripts").toString();
    for (var name : FILE.get("names").properties()) {
      text = text.replace("\"" + name.getKey() + "\"", name.getValue().toString());
    }
    return Json.MAPPER
        .readTree(text)
        .valueStream()
        .map(it -> dynamicTest(Json.text(it, "name"), () -> play(it)));
  }

  private static void play(JsonNode script) throws Exception {
    List<String> expected = Json.list(script, "outcome", JsonNode::asText);
    List<Output> payees =
        Json.list(
            FILE,
            "payees",
            it -> new Output(Owner.parse(Json.text(it, "address")), it.get("amount").asLong()));
    Mock mock = new Mock(script, new CopyOnWriteArrayList<>(), new ConcurrentHashMap<>());
    try (var server = new MockServer((path, body) -> mock.answer(body))) {
      // A call has twice this time.
      Duration deadline = Duration.ofSeconds(expected.contains("in_doubt") ? 3 : 30);
      Transfers transfers = new Transfers(server.config().withDeadline(deadline));
      try {
        List<PaymentId> ids = transfers.payout(Account.of(Vectors.key(1)), payees, "june", "");
        assertEquals(
            expected, Stream.concat(Stream.of("paid"), ids.stream().map(PaymentId::hex)).toList());
      } catch (TollgateException e) {
        assertEquals(expected, outcomeOf(e), e.getMessage());
        assertTrue(e.getMessage().contains(script.path("says").asText()), e.getMessage());
      }
    }
    assertEquals(Set.copyOf(Json.list(script, "sent", JsonNode::asText)), mock.sent.keySet());
    assertEquals(script.get("after"), mock.asked.get(mock.asked.size() - 1).get("after"));
  }

  private static List<String> outcomeOf(TollgateException failure) {
    if (failure instanceof RefusedException refusal) {
      return List.of("refused", refusal.code(), Integer.toString(refusal.payeesPaid()));
    }
    if (failure instanceof InDoubtException) {
      return List.of(failure.getMessage().contains("not signed") ? "wrong_body" : "in_doubt");
    }
    return List.of(failure instanceof RejectedException ? "rejected" : "other");
  }
}
