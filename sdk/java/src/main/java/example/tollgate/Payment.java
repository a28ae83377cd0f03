package example.tollgate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A payment that obeys the rules, and can no longer change. */
public final class Payment {
  private final Draft fields;
  private final byte[] body;
  private final byte[] digest;
  private final PaymentId id;

  Payment(Draft fields) {
    this.fields = fields;
    body = Encoding.encode(fields);
    digest = Bytes.sha256(body);
    String hash = Bytes.hex(digest);
    String slot =
        fields.placement() == Draft.Placement.FOLLOW
            ? fields.inputs().get(0).id().parent().hex()
            : hash;
    id =
        new PaymentId(
            slot.substring(0, 4)
                + hash.substring(4, 56)
                + Bytes.hex(Bytes.u32(fields.expiry().getEpochSecond())));
  }

  /** Gives the ID, which is known before the payment is signed. */
  public PaymentId id() {
    return id;
  }

  public Draft fields() {
    return fields;
  }

  /** Gives the outputs. A payment that spends them may be sent right behind this one. */
  public List<Coin> coins() {
    return IntStream.range(0, fields.outputs().size())
        .mapToObj(i -> new Coin(new CoinId(id, i), fields.outputs().get(i)))
        .toList();
  }

  /**
   * Lists the inputs' distinct owners, and then the asset's issuer or redeemer if it must sign.
   * Only the authority signs a seizure.
   */
  public List<Owner> signers(Ledger ledger) {
    Stream<Owner> owners =
        fields.kind() == Draft.Kind.SEIZE
            ? Stream.empty()
            : fields.spent().stream().map(Output::owner).distinct();
    Stream<Owner> officer =
        fields.kind() == Draft.Kind.TRANSFER
            ? Stream.empty()
            : Stream.of(ledger.officer(fields.assets().get(0), fields.kind()));
    return Stream.concat(owners, officer).toList();
  }

  /** Gives what each signer signs, with plain Ed25519, or with ECDSA and SHA-256. */
  public byte[] message(Ledger ledger) {
    return Bytes.join(Bytes.utf8("#tollgate/payment/v1"), Bytes.unhex(ledger.id()), digest);
  }

  /**
   * Asks those of the signers that the payment can use, once each.
   *
   * @param policies that of each owner that is more than one key
   */
  public SignedPayment sign(Ledger ledger, List<Policy> policies, List<? extends Signer> signers) {
    Map<String, Supplier<byte[]>> signatures = new HashMap<>();
    signers.forEach(it -> signatures.put(it.keyName(), () -> it.sign(message(ledger))));
    return new SignedPayment(
        this, Bytes.join(body, Proofs.assemble(this, ledger, policies, signatures)));
  }

  /**
   * Attaches signatures of {@link #message} that were made elsewhere, by their {@link
   * Signer#keyName}. Only the ledger verifies them.
   */
  public SignedPayment withSignatures(
      Ledger ledger, List<Policy> policies, Map<String, byte[]> signatures) {
    return sign(
        ledger,
        policies,
        signatures.entrySet().stream()
            .map(it -> Signer.of(it.getKey(), message -> it.getValue()))
            .toList());
  }
}
