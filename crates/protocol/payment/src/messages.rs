//! The requests that a client can make, and every response that it can get.

use std::{fmt, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Input, Output, PaymentId};

/// `P` is the form of the payment: raw bytes on arrival, and a checked `Payment` after validation.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ClientRequest<P> {
    Submit(P),
    Status(PaymentId),
    /// Is this coin, with this owner, amount and asset, unspent?
    Coin(Input),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClientResponse {
    Submit(Verdict),
    Status(PaymentStatus),
    Coin(CoinStatus),
}

impl<P> ClientRequest<P> {
    pub fn is_look_up(&self) -> bool {
        !matches!(self, Self::Submit(_))
    }

    /// The `retry` response to this request.
    pub fn deferred(&self, retry: Retry) -> ClientResponse {
        match self {
            Self::Submit(_) => ClientResponse::Submit(Verdict::Retry(retry)),
            Self::Status(_) => ClientResponse::Status(PaymentStatus::Unavailable(retry)),
            Self::Coin(_) => ClientResponse::Coin(CoinStatus::Unavailable(retry)),
        }
    }
}

impl ClientResponse {
    /// The details of the response, if it is a `retry`.
    pub fn retry(&self) -> Option<Retry> {
        match *self {
            Self::Submit(Verdict::Retry(retry))
            | Self::Status(PaymentStatus::Unavailable(retry))
            | Self::Coin(CoinStatus::Unavailable(retry)) => Some(retry),
            _ => None,
        }
    }
}

/// The answer to a submission.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// Final, and also the answer to every resubmission.
    Accepted,
    /// Final: these bytes will never be accepted.
    Rejected(Rejection),
    /// The outcome is open. Send the same bytes again.
    Retry(Retry),
}

impl Verdict {
    /// Final for the payment's ID, whoever signed it: it was not accepted, and now it never can be.
    pub const EXPIRED: Self = Self::Rejected(Rejection { reason: RejectReason::Expired, input: None });
    /// Takes the place of [`Verdict::EXPIRED`] for a payment that a restore may have lost.
    pub const MAYBE_LOST: Self = Self::Rejected(Rejection { reason: RejectReason::MaybeLost, input: None });
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PaymentStatus {
    Accepted,
    /// Not accepted so far. An attempt may still be under way.
    NotFound,
    /// Final: it was not accepted, and the ledger's time is past its expiry.
    Expired,
    Unavailable(Retry),
    /// The ledger lacks it, but it may have been accepted before a restore. Unless it is absent `for_good`, the same
    /// bytes can still be accepted.
    MaybeLost {
        for_good: bool,
    },
}

/// An accepted payment, as the ledger keeps it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentRecord {
    /// The submission that was accepted: the body, then the signatures.
    pub signed: Bytes,
    /// Unix microseconds. It is above the timestamps of the payment's parents.
    pub timestamp_us: u64,
}

/// A [`PaymentStatus`] that comes with the payment itself.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PaymentLookup {
    Accepted(PaymentRecord),
    NotFound,
    Expired,
    Unavailable(Retry),
    MaybeLost { for_good: bool },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CoinStatus {
    Unspent(Output),
    /// Final: the coin is spent, or there never was one with this owner, amount and asset.
    SpentOrMissing,
    /// Its parent is not accepted so far.
    NotFound,
    Unavailable(Retry),
    /// Its parent is [`PaymentStatus::MaybeLost`].
    MaybeLost {
        for_good: bool,
    },
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Rejection {
    pub reason: RejectReason,
    /// The position of the input at fault, if one is.
    pub input: Option<u16>,
}

impl fmt::Display for Rejection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.input {
            Some(input) => write!(f, "input {input}: {}", self.reason),
            None => self.reason.fmt(f),
        }
    }
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Retry {
    pub reason: RetryReason,
    pub after_ms: u32,
    /// Whether the cause may lie at this node, so that another endpoint may do better.
    pub elsewhere: bool,
}

impl Retry {
    /// Sets `elsewhere` by the reason alone. A node that knows more, as it does when it is overloaded, overrides that.
    pub const fn new(reason: RetryReason, after_ms: u32) -> Self {
        use RetryReason::{ArchiveUnavailable, NoMajority, NotValidating, ShuttingDown};
        let elsewhere = matches!(reason, NoMajority | ArchiveUnavailable | ShuttingDown | NotValidating);
        Self { reason, after_ms, elsewhere }
    }

    pub fn after(&self) -> Duration {
        Duration::from_millis(self.after_ms.into())
    }
}

/// Declares reasons, each with a stable code for programs and a message for people.
macro_rules! reasons {
    ($name:ident { $($variant:ident = $code:literal, $message:literal;)* }) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
        pub enum $name {
            $(#[doc = $message] #[serde(rename = $code)] $variant,)*
        }

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            pub fn code(self) -> &'static str {
                match self { $(Self::$variant => $code,)* }
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(match self { $(Self::$variant => $message,)* })
            }
        }
    };
}

reasons!(RejectReason {
    Malformed = "malformed", "the bytes are not a payment";
    UnsupportedVersion = "unsupported_version", "the encoding version is not supported";
    ReferenceTooLong = "reference_too_long", "the reference is too long";
    TooManyInputs = "too_many_inputs", "there are too many inputs";
    TooManyOutputs = "too_many_outputs", "there are too many outputs";
    NoInputs = "no_inputs", "there are no inputs";
    NoOutputs = "no_outputs", "there are no outputs";
    BadMint = "bad_mint", "a mint has no inputs, and scatters";
    ZeroAmount = "zero_amount", "an amount is zero";
    RepeatedInput = "repeated_input", "the coin is named twice";
    Overflow = "overflow", "the amounts overflow when added";
    Unbalanced = "unbalanced", "the inputs and outputs do not balance";
    WeakOwner = "weak_owner", "an output's owner is a key that anybody can sign for";
    SignatureCount = "signature_count", "there is not exactly one signature for each signer";
    BadSignature = "bad_signature", "a signature does not verify";
    NoSuchOutput = "no_such_output", "the coin's parent has no such output";
    WrongAmount = "wrong_amount", "the coin has another amount";
    SpentOrMissing = "spent_or_missing", "another payment spent the coin, or there never was one with this owner";
    Expired = "expired", "the payment expired without being accepted";
    MaybeLost = "maybe_lost", "the ledger lacks the payment for good, but may have accepted it before a restore";
    BadProof = "bad_proof", "a proof is malformed or too large, or its policy is not the owner's";
    PolicyUnmet = "policy_unmet", "the signatures and the expiry do not meet a policy";
    MixedAssets = "mixed_assets", "a mint, a redemption or a seizure has more than one asset";
});

reasons!(RetryReason {
    InputHeld = "input_held", "an input is claimed by another payment that is still undecided";
    ParentUnseen = "parent_unseen", "the payment that creates an input has not been accepted";
    Overloaded = "overloaded", "the cluster has more work than it can take";
    RateLimited = "rate_limited", "this client is over its rate limit";
    NoMajority = "no_majority", "a shard that is needed cannot be reached or has no majority";
    LedgerFull = "ledger_full", "a node has no memory for more coins, or its disk is nearly full";
    ShuttingDown = "shutting_down", "this node is stopping; use another endpoint";
    NotValidating = "not_validating", "this node is still starting, or only holds shards; use another endpoint";
    ArchiveUnavailable = "archive_unavailable", "only the archive can answer, and it is busy or cannot be read";
    ExpiryTooFar = "expiry_too_far", "the expiry is further ahead than the cluster allows; check your clock";
    Expiring = "expiring", "the expiry is passing, and the outcome will soon be final";
    TooEarly = "too_early", "the ledger's time has not reached that of a policy, or the start of a new issuer";
    NotIssuer = "not_issuer", "whoever signed as the issuer is not the issuer now (for a redemption, the redeemer; for a seizure, a freeze authority that may seize), or the asset is not registered";
    NotUpgraded = "not_upgraded", "the cluster takes assets and transfer keys only once `tollgate upgrade` has raised its format";
    Frozen = "frozen", "an input's owner is frozen; the payment can be accepted only if that owner is thawed before it expires";
    NotFrozen = "not_frozen", "the seizure spends a coin whose owner is not frozen, or whose freeze has not finished";
});
