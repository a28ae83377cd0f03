package example.tollgate;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.util.function.UnaryOperator;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;

/** A key that signs. Its secret may stay in an HSM or a KMS. It must be safe for concurrent use. */
public interface Signer {
  /** Names the public key as a policy would: by its address, or as "p256:" and the point. */
  String keyName();

  /** Signs with plain Ed25519, or with ECDSA and SHA-256, in DER or as r and s. */
  byte[] sign(byte[] message);

  /** Gives the {@link #keyName} of an Ed25519 or a P-256 key. */
  static String nameOf(PublicKey key) {
    SubjectPublicKeyInfo info = SubjectPublicKeyInfo.getInstance(key.getEncoded());
    String point = Bytes.hex(info.getPublicKeyData().getBytes());
    if (info.getAlgorithm().getAlgorithm().getId().equals("1.3.101.112")) {
      return new Owner(point).address();
    }
    if (X9ObjectIdentifiers.prime256v1.equals(info.getAlgorithm().getParameters())) {
      return Policy.P256_PREFIX + point;
    }
    throw new IllegalArgumentException("a signer needs an Ed25519 or a P-256 key");
  }

  /** Signs through a function, such as a call to a KMS. */
  static Signer of(String keyName, UnaryOperator<byte[]> sign) {
    String name = Policy.parse(keyName).toString();
    return new Signer() {
      @Override
      public String keyName() {
        return name;
      }

      @Override
      public byte[] sign(byte[] message) {
        return sign.apply(message);
      }
    };
  }

  /** Signs through one of Java's security providers, such as SunPKCS11. */
  static Signer of(KeyPair keys, Provider provider) {
    String name = nameOf(keys.getPublic());
    return of(
        name,
        message -> {
          try {
            Signature signature =
                Signature.getInstance(
                    name.startsWith(Policy.P256_PREFIX) ? "SHA256withECDSA" : "Ed25519", provider);
            signature.initSign(keys.getPrivate());
            signature.update(message);
            return signature.sign();
          } catch (GeneralSecurityException e) {
            throw new TollgateException(name + " cannot sign", e);
          }
        });
  }
}
