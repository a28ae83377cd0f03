package example.tollgate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;
import org.bouncycastle.util.Pack;

/** What the other classes do with bytes. */
final class Bytes {
  private static final HexFormat HEX = HexFormat.of();

  private Bytes() {}

  static String hex(byte[] bytes) {
    return HEX.formatHex(bytes);
  }

  static byte[] unhex(String digits) {
    return HEX.parseHex(digits);
  }

  /** Gives the digits in lower case. It never quotes them, since they may be a secret. */
  static String checkedHex(String digits, int bytes, String what) {
    if (digits.length() != 2 * bytes || !digits.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(what + " has " + 2 * bytes + " hexadecimal digits");
    }
    return digits.toLowerCase(Locale.ROOT);
  }

  /** Refuses half a surrogate pair, which {@link String#getBytes} would turn into "?". */
  static byte[] utf8(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("the text is not valid Unicode");
    }
    return text.getBytes(UTF_8);
  }

  static byte[] join(byte[]... parts) {
    return org.bouncycastle.util.Arrays.concatenate(parts);
  }

  static byte[] u32(long value) {
    return Pack.intToBigEndian((int) value);
  }

  static byte[] take(ByteBuffer from, int count) {
    byte[] bytes = new byte[count];
    from.get(bytes);
    return bytes;
  }

  static byte[] sha256(byte[]... parts) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(join(parts));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  /** Drops what editors add around a file's text. */
  static String readText(Path file) throws IOException {
    return Files.readString(file).replaceFirst("^\uFEFF", "").strip();
  }
}
