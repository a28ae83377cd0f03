package example.tollgate;

import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * A payment's fields, not yet checked.
 *
 * @param nonce tells apart payments that are otherwise alike; each method that makes a draft draws
 *     one at random
 * @param expiry the last second in which the payment may be accepted; see {@link Client#expiry}
 * @param referenceHex what the payment is for, which is no secret
 * @param keyHex how the index knows a transfer, or 32 zeros
 */
public record Draft(
    Kind kind,
    Placement placement,
    long nonce,
    Instant expiry,
    List<Coin> inputs,
    List<Output> outputs,
    String referenceHex,
    String keyHex) {
  static final String NO_KEY = "0".repeat(32);
  // A larger payout is scattered, so that it does not crowd one shard.
  private static final int MAX_OUTPUTS_THAT_FOLLOW = 8;
  // So is one payment in this many, so that money from one mint spreads over the shards.
  private static final int SCATTER_ONE_IN = 16;
  // A larger nonce marks a wallet's receipt.
  private static final long NONCE_BOUND = 1L << 40;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Whether a payment moves, makes or destroys money, or takes it from a frozen owner. */
  public enum Kind {
    TRANSFER,
    MINT,
    REDEEM,
    SEIZE
  }

  /** Picks a payment's shard. It is a hint for speed, and never changes an answer. */
  public enum Placement {
    SCATTER,
    FOLLOW
  }

  public Draft {
    if (expiry.getEpochSecond() >>> 32 != 0) {
      throw new IllegalArgumentException("an expiry is between the years 1970 and 2106");
    }
    inputs = List.copyOf(inputs);
    outputs = List.copyOf(outputs);
    referenceHex = Bytes.hex(Bytes.unhex(referenceHex));
    keyHex = Bytes.checkedHex(keyHex, 16, "a transfer's key");
  }

  /** Spends the inputs whole. The two sums must be equal in each asset. */
  public static Draft transfer(List<Coin> inputs, List<Output> outputs, Instant expiry) {
    return spend(Kind.TRANSFER, inputs, outputs, expiry);
  }

  /** Makes new money. Each call gives another mint. */
  public static Draft mint(List<Output> outputs, Instant expiry) {
    return new Draft(
        Kind.MINT, Placement.SCATTER, RANDOM.nextLong(), expiry, List.of(), outputs, "", NO_KEY);
  }

  /** Takes the inputs out of the ledger, less the change. */
  public static Draft redeem(List<Coin> inputs, List<Output> change, Instant expiry) {
    return spend(Kind.REDEEM, inputs, change, expiry);
  }

  /** Moves frozen owners' coins. The asset's authority signs in their place. */
  public static Draft seize(List<Coin> inputs, List<Output> outputs, Instant expiry) {
    return spend(Kind.SEIZE, inputs, outputs, expiry);
  }

  private static Draft spend(Kind kind, List<Coin> inputs, List<Output> outputs, Instant expiry) {
    boolean scatters =
        outputs.size() > MAX_OUTPUTS_THAT_FOLLOW || RANDOM.nextInt(SCATTER_ONE_IN) == 0;
    Placement placement = scatters ? Placement.SCATTER : Placement.FOLLOW;
    return new Draft(
        kind, placement, RANDOM.nextLong(NONCE_BOUND), expiry, inputs, outputs, "", NO_KEY);
  }

  /** Gives a copy with this reference, of up to 64 bytes in UTF-8. */
  public Draft withReference(String reference) {
    return new Draft(
        kind, placement, nonce, expiry, inputs, outputs, Bytes.hex(Bytes.utf8(reference)), keyHex);
  }

  /**
   * Fixes the payment's bytes, and so its ID.
   *
   * @throws RejectedException if it breaks a rule
   */
  public Payment seal() {
    Rules.check(this);
    return new Payment(this);
  }

  /** Seals the draft, and signs it as {@link Payment#sign} does, with no policies. */
  public SignedPayment sign(Ledger ledger, Signer... signers) {
    return seal().sign(ledger, List.of(), List.of(signers));
  }

  List<Output> spent() {
    return inputs.stream().map(Coin::output).toList();
  }

  /** Lists that of each input, and then that of each output. */
  List<Asset> assets() {
    return Stream.concat(spent().stream(), outputs.stream()).map(Output::asset).toList();
  }
}
