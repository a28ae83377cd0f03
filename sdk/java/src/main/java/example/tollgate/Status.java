package example.tollgate;

/** What the ledger says of a payment or a coin. */
public enum Status {
  /** This is final. */
  ACCEPTED,
  /** This is final. */
  EXPIRED,
  /** It never means that a payment has failed. */
  NOT_FOUND,
  UNSPENT,
  /** This is final. */
  SPENT_OR_MISSING,
  /** A restore may have lost the payment. Submit the same bytes again. */
  MAYBE_LOST,
  /** A restore may have lost the payment, and it can no longer be accepted. This is final. */
  LOST_FOR_GOOD
}
