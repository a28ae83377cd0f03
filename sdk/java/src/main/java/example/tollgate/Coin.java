package example.tollgate;

/** What a payment spends: an output of an earlier one. */
public record Coin(CoinId id, Output output) {}
