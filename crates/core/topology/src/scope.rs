//! What a credential may be used for. The directory stores scopes, and the API checks them.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::{IntoDeserializer, value::Error};
use serde::{Deserialize, Serialize};

/// Stored credentials name a scope by its position here, so a new one goes last.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Operate the cluster. It includes every other scope, since an admin can issue any credential.
    Admin,
    /// Submit payments, and look up payments and coins.
    Pay,
    /// Read a node's metrics and statistics.
    Metrics,
    /// Read the feed of accepted payments: all of them, or those of the credential's owners.
    Feed,
    /// See the status, the alarms and the console, and change nothing. It includes `metrics`, and shows no payment.
    View,
    /// Marks a signer: a credential that has an Ed25519 public key in the place of a token's hash. Since format 27.
    Sign,
}

/// A node divides its feed equally among these groups of tokens, so that no crowd of readers can hold back the follower or the
/// index. A token's credential decides its group, so only an admin can put a reader into one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum FeedShare {
    Follower,
    Index,
    /// Other tokens without a rate limit, such as an admin's.
    Unlimited,
    #[default]
    Ordinary,
}

/// A set of scopes that is cheap to copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Scopes(u32);

impl Scopes {
    /// Whether these are the scopes of a client (`pay` or `feed`), as opposed to those of a monitoring system.
    pub fn is_client(self) -> bool {
        self.allows(Scope::Pay) || self.allows(Scope::Feed)
    }

    pub fn allows(self, scope: Scope) -> bool {
        let wider = if scope == Scope::Metrics { Scope::View } else { scope };
        self.0 & Self::from_iter([scope, wider, Scope::Admin]).0 != 0
    }
}

impl FromIterator<Scope> for Scopes {
    fn from_iter<I: IntoIterator<Item = Scope>>(scopes: I) -> Self {
        Self(scopes.into_iter().fold(0, |bits, scope| bits | 1 << scope as u32))
    }
}

impl From<Scope> for Scopes {
    fn from(scope: Scope) -> Self {
        Self::from_iter([scope])
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}

impl FromStr for Scope {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        <Self as Deserialize>::deserialize(name.into_deserializer())
    }
}
