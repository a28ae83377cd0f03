package example.tollgate;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bouncycastle.crypto.signers.PlainDSAEncoding;
import org.bouncycastle.crypto.signers.StandardDSAEncoding;
import org.bouncycastle.util.Pack;

/**
 * What follows a payment's body: bare signatures if they suffice, and otherwise the proofs of
 * docs/policies.md.
 */
final class Proofs {
  private static final int SIGNATURE_BYTES = 64;
  private static final int MAX_BYTES = 16 << 10;

  private Proofs() {}

  static byte[] assemble(
      Payment payment,
      Ledger ledger,
      List<Policy> policies,
      Map<String, Supplier<byte[]>> signers) {
    Map<Owner, Policy> known = new HashMap<>();
    Stream.concat(signers.keySet().stream().map(Policy::parse), policies.stream())
        .forEach(it -> known.put(it.owner(), it));
    Draft fields = payment.fields();
    List<Owner> owners = payment.signers(ledger);
    Owner last = owners.get(owners.size() - 1);
    boolean namesIssuer = fields.kind() != Draft.Kind.TRANSFER && !last.equals(ledger.issuer());

    Map<String, byte[]> signatures = new HashMap<>();
    ByteArrayOutputStream bare = new ByteArrayOutputStream();
    ByteArrayOutputStream proofs = new ByteArrayOutputStream();
    boolean isBare = !namesIssuer;
    long notBefore = 0;
    for (Owner owner : owners) {
      Policy policy = known.get(owner);
      if (policy == null) {
        throw new IllegalArgumentException("the payment needs the key or the policy of " + owner);
      }
      notBefore =
          Math.max(notBefore, policy.metFrom(fields.expiry().getEpochSecond(), signers.keySet()));
      if (notBefore == Policy.NEVER) {
        throw new RejectedException(
            "policy_unmet",
            "a policy needs more signatures, or another expiry",
            fields.spent().stream().map(Output::owner).toList().indexOf(owner));
      }
      List<String> keys = policy.keys();
      int mask = 0;
      byte[] given = {};
      for (String name : keys) {
        if (signers.containsKey(name)) {
          mask |= 1 << keys.indexOf(name);
          given =
              Bytes.join(
                  given, signatures.computeIfAbsent(name, it -> plain(it, signers.get(it).get())));
        }
      }
      isBare &= policy.isBareKey();
      bare.writeBytes(given);
      proofs.writeBytes(Bytes.join(policy.encoded(), Pack.shortToBigEndian((short) mask), given));
    }
    if (isBare) {
      return bare.toByteArray();
    }
    byte[] all =
        Bytes.join(
            Bytes.utf8("tollgate/proof/1"),
            Bytes.u32(notBefore),
            namesIssuer ? last.bytes() : new byte[32],
            proofs.toByteArray());
    Rules.require(all.length <= MAX_BYTES, "bad_proof", "the proofs exceed 16 KiB");
    return Arrays.copyOf(all, all.length + Math.floorMod(-all.length, SIGNATURE_BYTES));
  }

  /** Unwraps DER, in which most libraries give an ECDSA signature. */
  private static byte[] plain(String name, byte[] signature) {
    if (signature.length == SIGNATURE_BYTES) {
      return signature;
    }
    try {
      if (name.startsWith(Policy.P256_PREFIX)) {
        BigInteger[] pair = StandardDSAEncoding.INSTANCE.decode(Policy.P256.getN(), signature);
        return PlainDSAEncoding.INSTANCE.encode(Policy.P256.getN(), pair[0], pair[1]);
      }
    } catch (IOException | ClassCastException e) {
      throw new IllegalArgumentException("the signature of " + name + " is not in DER", e);
    }
    throw new IllegalArgumentException("the signature of " + name + " does not have 64 bytes");
  }
}
