package example.tollgate;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * All or part of a payment, to be paid back.
 *
 * @param amount all that is left, if it is empty
 * @param to the sale's payer, if it is empty; that must then be one plain key
 */
public record Refund(PaymentId sale, Asset asset, OptionalLong amount, Optional<Owner> to) {
  public Refund {
    if (amount.orElse(1) <= 0) {
      throw new IllegalArgumentException("a refund's amount is above zero");
    }
  }

  /** Refunds all that is left of a sale, to its payer. */
  public static Refund of(PaymentId sale, Asset asset) {
    return new Refund(sale, asset, OptionalLong.empty(), Optional.empty());
  }

  public Refund withAmount(long part) {
    return new Refund(sale, asset, OptionalLong.of(part), to);
  }

  public Refund withPayee(Owner payee) {
    return new Refund(sale, asset, amount, Optional.of(payee));
  }
}
