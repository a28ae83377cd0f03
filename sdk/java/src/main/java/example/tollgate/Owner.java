package example.tollgate;

import java.math.BigInteger;
import java.util.Set;
import java.util.regex.Pattern;
import org.bitcoinj.base.Bech32;

/** An Ed25519 public key, or the hash of a policy. For what people type, use {@link #parse}. */
public record Owner(String hex) {
  private static final String PREFIX = "toll";
  // In base 32, an address's data is its version, the key, and four zero bits.
  private static final Pattern DATA = Pattern.compile("1[0-9a-v]{51}[0g]");
  private static final int PADDING_BITS = 4;
  private static final Set<String> SMALL_ORDER =
      Set.of(
          "0000000000000000000000000000000000000000000000000000000000000000",
          "0100000000000000000000000000000000000000000000000000000000000000",
          "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
          "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
          "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
          "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
          "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f");

  public Owner {
    hex = Bytes.checkedHex(hex, 32, "an owner");
  }

  /** Checks an address's checksum, and refuses a key for which anybody could sign. */
  public static Owner parse(String address) {
    Bech32.Bech32Data data = Bech32.decode(address);
    StringBuilder digits = new StringBuilder();
    for (byte word : data.bytes()) {
      digits.append(Character.forDigit(word, 32));
    }
    if (data.encoding != Bech32.Encoding.BECH32M
        || !data.hrp.equals(PREFIX)
        || !DATA.matcher(digits).matches()) {
      throw new IllegalArgumentException("an address begins with toll1p, and has 64 characters");
    }
    Owner owner =
        new Owner(
            "%064x".formatted(new BigInteger(digits.substring(1), 32).shiftRight(PADDING_BITS)));
    if (owner.isWeak()) {
      throw new IllegalArgumentException("the address holds no usable key");
    }
    return owner;
  }

  /** Gives the form in which people should exchange an owner. */
  public String address() {
    String digits = new BigInteger("1" + hex + "0", 16).toString(32);
    byte[] words = new byte[digits.length()];
    for (int i = 0; i < words.length; i++) {
      words[i] = (byte) Character.digit(digits.charAt(i), 32);
    }
    return Bech32.encode(Bech32.Encoding.BECH32M, PREFIX, new Bech32.Bech32Bytes(words) {});
  }

  @Override
  public String toString() {
    return address();
  }

  byte[] bytes() {
    return Bytes.unhex(hex);
  }

  boolean isWeak() {
    byte[] point = bytes();
    point[31] &= 0x7f;
    return SMALL_ORDER.contains(Bytes.hex(point));
  }
}
