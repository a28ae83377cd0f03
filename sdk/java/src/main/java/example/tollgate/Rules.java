package example.tollgate;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rules that a payment must obey by itself, in the order of docs/protocol.md. */
final class Rules {
  static final int MAX_REFERENCE_BYTES = 64;
  private static final int MAX_COINS = 2048;

  private Rules() {}

  static void require(boolean holds, String code, String message) {
    if (!holds) {
      throw new RejectedException(code, message, -1);
    }
  }

  static void checkSizes(int referenceBytes, int inputs, int outputs) {
    require(
        referenceBytes <= MAX_REFERENCE_BYTES,
        "reference_too_long",
        "a reference has at most 64 bytes");
    require(inputs <= MAX_COINS, "too_many_inputs", "a payment has at most 2,048 inputs");
    require(outputs <= MAX_COINS, "too_many_outputs", "a payment has at most 2,048 outputs");
  }

  static void check(Draft draft) {
    checkSizes(draft.referenceHex().length() / 2, draft.inputs().size(), draft.outputs().size());
    checkShape(draft);
    checkMoney(draft);
  }

  private static void checkShape(Draft draft) {
    if (draft.kind() == Draft.Kind.MINT) {
      require(
          draft.inputs().isEmpty() && draft.placement() == Draft.Placement.SCATTER,
          "bad_mint",
          "a mint has no inputs, and scatters");
    } else {
      require(!draft.inputs().isEmpty(), "no_inputs", "the payment needs an input");
    }
    require(
        draft.kind() == Draft.Kind.REDEEM || !draft.outputs().isEmpty(),
        "no_outputs",
        "the payment needs an output");
    require(
        draft.kind() == Draft.Kind.TRANSFER || Set.copyOf(draft.assets()).size() == 1,
        "mixed_assets",
        "only a transfer may have several assets");
    Set<CoinId> seen = new HashSet<>();
    for (Coin coin : draft.inputs()) {
      if (!seen.add(coin.id())) {
        throw new RejectedException("repeated_input", "a coin is named twice", seen.size());
      }
    }
  }

  private static void checkMoney(Draft draft) {
    int empty = draft.spent().stream().map(Output::amount).toList().indexOf(BigInteger.ZERO);
    if (empty >= 0 || draft.outputs().stream().anyMatch(it -> it.amount().signum() == 0)) {
      throw new RejectedException("zero_amount", "an amount is zero", empty);
    }
    Map<Asset, BigInteger> in = sums(draft.spent());
    Map<Asset, BigInteger> out = sums(draft.outputs());
    Asset first = draft.assets().get(0);
    boolean balances =
        switch (draft.kind()) {
          case TRANSFER, SEIZE -> in.equals(out);
          case MINT -> true;
          case REDEEM -> in.get(first).compareTo(out.getOrDefault(first, BigInteger.ZERO)) > 0;
        };
    require(balances, "unbalanced", "the sums of the inputs and outputs do not fit the kind");
    require(
        draft.outputs().stream().noneMatch(it -> it.owner().isWeak()),
        "weak_owner",
        "anybody could sign for an output's owner");
  }

  private static Map<Asset, BigInteger> sums(List<Output> outputs) {
    Map<Asset, BigInteger> sums = new HashMap<>();
    for (Output it : outputs) {
      require(
          sums.merge(it.asset(), it.amount(), BigInteger::add).bitLength() <= 64,
          "overflow",
          "a sum reaches 2^64");
    }
    return sums;
  }
}
