package example.tollgate;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.macs.HMac;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** An Ed25519 key in memory. It never prints its secret. */
public final class SecretKey implements Signer {
  private final Ed25519PrivateKeyParameters secret;
  private final Owner owner;
  private final String address;

  private SecretKey(Ed25519PrivateKeyParameters secret) {
    this.secret = secret;
    owner = new Owner(Bytes.hex(secret.generatePublicKey().getEncoded()));
    address = owner.address();
  }

  public static SecretKey generate() {
    return new SecretKey(new Ed25519PrivateKeyParameters(new SecureRandom()));
  }

  /** Takes the 32 secret bytes of RFC 8032. */
  public static SecretKey fromSeed(byte[] seed) {
    return new SecretKey(new Ed25519PrivateKeyParameters(seed));
  }

  /** Reads a key file, such as a wallet's or the issuer's. */
  public static SecretKey load(Path file) throws IOException {
    return fromSeed(
        Bytes.unhex(Bytes.checkedHex(Bytes.readText(file), 32, "the secret key in " + file)));
  }

  /** Gives the secret itself, for your own vault. */
  public byte[] seed() {
    return secret.getEncoded();
  }

  public Owner owner() {
    return owner;
  }

  /**
   * Derives a key that nobody else can link to this one. If the name is lost, so are that key's
   * coins.
   */
  public SecretKey forInvoice(String name) {
    HMac mac = new HMac(new SHA256Digest());
    mac.init(new KeyParameter(seed()));
    byte[] input = Bytes.utf8("tollgate/invoice/v1" + name);
    mac.update(input, 0, input.length);
    byte[] derived = new byte[mac.getMacSize()];
    mac.doFinal(derived, 0);
    return fromSeed(derived);
  }

  @Override
  public String keyName() {
    return address;
  }

  @Override
  public byte[] sign(byte[] message) {
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    secret.sign(Ed25519.Algorithm.Ed25519, null, message, 0, message.length, signature, 0);
    return signature;
  }

  @Override
  public String toString() {
    return "the secret key of " + address;
  }
}
