package example.tollgate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads one policy's text. */
final class PolicyParser {
  private static final int MAX_KEYS = 16;
  private static final int MAX_PARTS = 32;
  private static final int MAX_DEPTH = 4;
  private static final Pattern WORD = Pattern.compile("[(),]|[^\\s(),]+");
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,10}");
  private static final String SYNTAX =
      "a policy is an address, p256:KEY, before(TIME), after(TIME), all(...), any(...) or at_least(N, ...)";
  private static final String TOO_LARGE = "a policy has at most 16 keys and 32 parts";

  private final ArrayDeque<String> words = new ArrayDeque<>();
  private int partsRead;

  PolicyParser(String text) {
    WORD.matcher(text).results().forEach(it -> words.add(it.group()));
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }

  Policy whole() {
    Policy policy = condition(0);
    require(words.isEmpty(), SYNTAX);
    require(policy.keys().size() <= MAX_KEYS, TOO_LARGE);
    require(
        !policy.needsNoKey(),
        "anybody could meet that policy, since it has a way that needs no key");
    return policy;
  }

  private String next() {
    require(!words.isEmpty(), SYNTAX);
    return words.remove();
  }

  private boolean skips(String mark) {
    return mark.equals(words.peek()) && words.remove(mark);
  }

  private long number(String end) {
    String digits = next();
    require(
        NUMBER.matcher(digits).matches() && Long.parseLong(digits) >>> 32 == 0 && skips(end),
        SYNTAX);
    return Long.parseLong(digits);
  }

  private Policy condition(int depth) {
    require(++partsRead <= MAX_PARTS, TOO_LARGE);
    String word = next();
    if (!skips("(")) {
      return key(word);
    }
    return switch (word) {
      case "before" -> time(Policy.BEFORE, word);
      case "after" -> time(Policy.AFTER, word);
      case "all", "any", "at_least" -> threshold(word, depth);
      default -> throw new IllegalArgumentException(SYNTAX);
    };
  }

  private Policy time(byte tag, String word) {
    long second = number(")");
    return new Policy(
        Bytes.join(new byte[] {tag}, Bytes.u32(second)), word + "(" + second + ")", List.of());
  }

  private Policy threshold(String word, int depth) {
    require(depth < MAX_DEPTH, "a policy's thresholds are at most 4 deep");
    long stated = word.equals("at_least") ? number(",") : 1;
    List<Policy> parts = new ArrayList<>();
    do {
      parts.add(condition(depth + 1));
    } while (skips(","));
    require(skips(")"), SYNTAX);
    List<String> texts = parts.stream().map(Policy::toString).toList();
    require(
        Set.copyOf(texts).size() == parts.size(),
        "a threshold names a part twice, which would count twice");
    long needed = word.equals("all") ? parts.size() : stated;
    require(
        needed >= 1 && needed <= parts.size(), "a threshold is from 1 to the number of its parts");
    String opening =
        needed == 1 ? "any(" : needed == parts.size() ? "all(" : "at_least(" + needed + ", ";
    byte[] head = {Policy.AT_LEAST, (byte) needed, (byte) parts.size()};
    return new Policy(
        Bytes.join(head, Bytes.join(parts.stream().map(Policy::encoded).toArray(byte[][]::new))),
        opening + String.join(", ", texts) + ")",
        parts);
  }

  private static Policy key(String word) {
    if (!word.startsWith(Policy.P256_PREFIX)) {
      Owner owner = Owner.parse(word);
      return new Policy(
          Bytes.join(new byte[] {Policy.ED25519_KEY}, owner.bytes()), owner.address(), List.of());
    }
    String digits =
        Bytes.checkedHex(word.substring(Policy.P256_PREFIX.length()), 65, "a P-256 key");
    byte[] point = Bytes.unhex(digits);
    require(
        point[0] == 4 && Policy.P256.getCurve().decodePoint(point).isValid(),
        "a P-256 key is an uncompressed point on the curve");
    point[0] = Policy.P256_KEY;
    return new Policy(point, Policy.P256_PREFIX + digits, List.of());
  }
}
