package example.tollgate;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.util.Pack;

/**
 * Who may spend a coin, and when, as docs/policies.md describes. Keep its text: without it, its
 * coins cannot be spent.
 */
public final class Policy {
  static final long NEVER = Long.MAX_VALUE;
  static final String P256_PREFIX = "p256:";
  static final X9ECParameters P256 = CustomNamedCurves.getByName("P-256");
  static final byte ED25519_KEY = 1;
  static final byte P256_KEY = 2;
  static final byte BEFORE = 3;
  static final byte AFTER = 4;
  static final byte AT_LEAST = 5;

  // It begins with the tag, and includes the parts.
  private final byte[] encoded;
  private final String text;
  private final List<Policy> parts;

  Policy(byte[] encoded, String text, List<Policy> parts) {
    this.encoded = encoded;
    this.text = text;
    this.parts = parts;
  }

  /** Reads text such as {@code at_least(2, ADDRESS, ADDRESS, p256:KEY)}. Times are Unix seconds. */
  public static Policy parse(String text) {
    return new PolicyParser(text).whole();
  }

  /** Gives what outputs name. A lone Ed25519 key is its own owner. */
  public Owner owner() {
    return new Owner(
        Bytes.hex(
            isBareKey()
                ? Arrays.copyOfRange(encoded, 1, encoded.length)
                : Bytes.sha256(Bytes.utf8("tollgate/policy/v1"), encoded)));
  }

  @Override
  public String toString() {
    return text;
  }

  byte[] encoded() {
    return encoded;
  }

  boolean isBareKey() {
    return encoded[0] == ED25519_KEY;
  }

  /** Names its distinct keys, in the order in which each first appears. */
  List<String> keys() {
    return encoded[0] <= P256_KEY
        ? List.of(text)
        : parts.stream().flatMap(it -> it.keys().stream()).distinct().toList();
  }

  boolean needsNoKey() {
    return encoded[0] == AT_LEAST
        ? parts.stream().filter(Policy::needsNoKey).count() >= encoded[1]
        : encoded[0] > P256_KEY;
  }

  /**
   * Gives the first second in which a payment with this expiry and these keys meets it, or {@link
   * #NEVER}.
   */
  long metFrom(long expiry, Set<String> keys) {
    return switch (encoded[0]) {
      case BEFORE -> expiry < second() ? 0 : NEVER;
      case AFTER -> second() <= expiry ? second() : NEVER;
      case AT_LEAST ->
          parts.stream()
              .mapToLong(it -> it.metFrom(expiry, keys))
              .sorted()
              .toArray()[encoded[1] - 1];
      default -> keys.contains(text) ? 0 : NEVER;
    };
  }

  private long second() {
    return Integer.toUnsignedLong(Pack.bigEndianToInt(encoded, 1));
  }
}
