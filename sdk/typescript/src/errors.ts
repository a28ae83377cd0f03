export class TollgateError extends Error {
  override name = this.constructor.name;
}

/** These bytes will never be accepted. Sign the payment again only if `code` is `expired` or `maybe_lost`. */
export class RejectedError extends TollgateError {
  constructor(
    /** The rule that is broken, as in docs/protocol.md. */
    readonly code: string,
    message: string,
    /** The position of the input at fault. */
    readonly input?: number,
    /** The cause is the last reason to retry that a node gave before, if any did. */
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/**
 * The payment may have been accepted, or may still be. Submit the same bytes again, and do not pay in another way meanwhile.
 * For a call of `Transfers`, repeat it with the same key.
 */
export class InDoubtError extends TollgateError {}

/** There was no answer in time, or no endpoint can be used. The `cause` says why. */
export class UnavailableError extends TollgateError {}

/** A wait for an invoice has ended, and the index, which began from an export, lacks the payments up to `startUs`. */
export class MaybePaidEarlierError extends TollgateError {
  constructor(
    readonly startUs: bigint,
    options?: ErrorOptions,
  ) {
    super(`the invoice may have been paid before the index began, at timestamp ${startUs}`, options);
  }
}

/** The index will not make this transfer. That does not use up the key. */
export class RefusedError extends TollgateError {
  constructor(
    /** Such as `insufficient_funds` or `key_reused`. */
    readonly code: string,
    message: string,
    /** So many of the first payees have their money, and nobody else. Fund such a payout, and repeat the call. */
    readonly payeesPaid: number,
  ) {
    super(message);
  }
}

export class InsufficientFundsError extends TollgateError {}

/** A refusal by a node or by the index. It does not say what became of a payment. */
export class ApiError extends TollgateError {
  constructor(
    readonly code: string,
    message: string,
    readonly retry?: { afterMs: number; elsewhere: boolean },
  ) {
    super(message);
  }
}
