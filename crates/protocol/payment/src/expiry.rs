//! The time after which a payment can no longer be accepted.

use std::fmt;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// How long clients give a payment, unless they are told otherwise.
pub const DEFAULT_LIFETIME: Duration = Duration::from_secs(5 * 60);

/// The last second, in Unix time, in which a payment may be accepted. It is signed, and is also the end of
/// the payment's ID.
///
/// Only the ledger's time counts, and only the answer `expired` proves that a payment will never happen.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Expiry(pub u32);

impl Expiry {
    pub const ZERO: Self = Self(0);
    /// In the year 2106.
    pub const MAX: Self = Self(u32::MAX);

    /// The second that contains `time`, or the nearest that there is.
    pub fn at(time: SystemTime) -> Self {
        let seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        Self(seconds.try_into().unwrap_or(u32::MAX))
    }

    /// `lifetime` from now, by this machine's clock.
    pub fn after(lifetime: Duration) -> Self {
        SystemTime::now().checked_add(lifetime).map_or(Self::MAX, Self::at)
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
