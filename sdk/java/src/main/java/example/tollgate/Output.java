package example.tollgate;

import java.math.BigInteger;
import java.util.Objects;

/** Money for an owner, in minor units. */
public record Output(Owner owner, BigInteger amount, Asset asset) {
  public Output {
    Objects.requireNonNull(owner);
    Objects.requireNonNull(asset);
    if (amount.signum() < 0 || amount.bitLength() > 64) {
      throw new IllegalArgumentException("an amount is from 1 to 2^64 - 1");
    }
  }

  public Output(Owner owner, long amount, Asset asset) {
    this(owner, BigInteger.valueOf(amount), asset);
  }

  public Output(Owner owner, long amount) {
    this(owner, amount, Asset.FOUNDING);
  }
}
