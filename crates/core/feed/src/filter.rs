//! Which payments a reader wants, and which it may see.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::Accepted;
use tollgate_payment::{PublicKey, owners_in};
use tollgate_topology::IdRange;

use crate::{FeedError, FeedRequest};

/// The most owners that a request or a credential may list.
pub const MAX_OWNERS: usize = 1024;

/// A payment passes if the owner of one of its inputs or outputs meets both conditions.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnerFilter {
    /// Empty for any owner.
    pub keys: BTreeSet<PublicKey>,
    /// Of the first four bytes of the key, big-endian.
    pub range: IdRange,
}

/// Any owner.
impl Default for OwnerFilter {
    fn default() -> Self {
        Self::of([])
    }
}

impl OwnerFilter {
    pub fn of(keys: impl IntoIterator<Item = PublicKey>) -> Self {
        Self { keys: keys.into_iter().collect(), range: IdRange::ALL }
    }

    pub fn has(&self, owner: &PublicKey) -> bool {
        let [a, b, c, d, ..] = owner.0;
        self.range.contains_prefix(u32::from_be_bytes([a, b, c, d]))
            && (self.keys.is_empty() || self.keys.contains(owner))
    }

    /// Fails unless a credential for these owners may see all that passes. A credential that lists no owners permits all.
    ///
    /// The filter is never narrowed to fit, since its reader would take the feed for complete.
    pub fn check_within(&self, permitted: &BTreeSet<PublicKey>) -> Result<(), FeedError> {
        let why = match (permitted.is_empty(), self.keys.is_empty()) {
            (false, true) => "the credential may see only some owners, so name those that you want",
            (false, false) if !self.keys.is_subset(permitted) => {
                "the credential may not see all of these owners"
            }
            _ => return Ok(()),
        };
        Err(FeedError::Denied(why.into()))
    }
}

/// All the conditions of one request. It is applied where the records are, so that no others cross the network.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedFilter {
    pub(crate) range: IdRange,
    since: u64,
    owners: OwnerFilter,
}

impl FeedRequest {
    pub fn filter(&self) -> FeedFilter {
        FeedFilter { range: self.cursor.range, since: self.cursor.since, owners: self.owners.clone() }
    }

    /// Whether the cursor is new, and may leave out all epochs before `epoch`, which only the archive has. Either it wants no earlier
    /// payment, or its reader knows of this epoch and needs only what the archive lacks.
    pub fn may_begin_in(&self, epoch: u32) -> bool {
        let is_past_unwanted = self.cursor.began == u64::MAX || self.cursor.issued_in == Some(epoch);
        self.may_skip_archived && self.cursor.epoch().is_none() && is_past_unwanted
    }

    /// The filter for the payments that a shard has when it is first read.
    pub fn opening_filter(&self) -> FeedFilter {
        FeedFilter { since: self.cursor.since.max(self.cursor.began), ..self.filter() }
    }
}

impl FeedFilter {
    pub fn since(&self) -> u64 {
        self.since
    }

    pub fn wants(&self, payment: &Accepted) -> bool {
        let wants_any_owner = self.owners.keys.is_empty() && self.owners.range == IdRange::ALL;
        payment.timestamp > self.since
            && self.range.contains(&payment.id)
            && (wants_any_owner || owners_in(&payment.signed).any(|owner| self.owners.has(&owner)))
    }
}
