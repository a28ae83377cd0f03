//! The ledger with which a restore opens an epoch, and what it has lost on the way.

use std::collections::BTreeSet;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_payment::{Expiry, Input, LedgerId, OrderTally, PaymentId, Rotation};
use tollgate_topology::IdRange;

use crate::Doubts;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// The hash of the plan that the operator approved.
    pub plan: String,
    /// Every root's first ledger time and watermark. No carried payment is later, and no old shard's time was.
    pub time: u64,
    /// When the restore began this epoch, by its own clock. `time` may lag behind that. Releases up to deabbc1e left it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub begun_at: Option<u64>,
    /// No payment at or below this timestamp expires at `ids_from` or later.
    pub ids_after: u64,
    /// The restore has checked that the earlier epochs' clusters missed no ID below `ids_from`, and has counted the others twice.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_checked_ids: bool,
    /// Those of earlier restores too.
    pub losses: Losses,
    /// The coins of lost parents that carried payments spend. They are new money, which only releases up to deabbc1e made.
    pub cover: Vec<Input>,
    /// The issuer's signature of the plan, or its proof if it is a policy, in hex, if there is a cover.
    pub cover_signature: Option<String>,
    /// If this is a drill, the ledger for which payments after `time` are signed.
    pub drill: Option<LedgerId>,
    /// One for each root.
    pub shards: Vec<OpeningShard>,
    /// Those of all earlier epochs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rotations: Vec<Rotation>,
    /// The orders of all earlier epochs, whose files stay in those.
    #[serde(default, skip_serializing_if = "OrderTally::is_empty")]
    pub orders: OrderTally,
    /// Those of earlier restores too, unless they were confirmed.
    #[serde(default, skip_serializing_if = "Doubts::is_empty")]
    pub doubts: Doubts,
    /// For each stream of the predecessor, a position from which on every record is beyond the cut. Its idle mark says so too,
    /// but an old node that wakes up may replace that. It is empty in an epoch that 1.0.0 began.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub old_ends: BTreeMap<u32, u64>,
}

/// What a replica of a root must have loaded before it may start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpeningShard {
    /// The payments from beyond the cut with which its stream begins.
    pub carried: u64,
    /// The accepted IDs that expire at `ids_from` or later.
    pub ids: u64,
    pub coins: u64,
    /// A checksum: the sum of the coins' amounts, whatever their assets.
    pub amount: u128,
}

/// The IDs that may have been accepted before a restore, although the ledger has no record of it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Losses {
    pub holes: Vec<Hole>,
    /// Lost parents whose coins were covered. To accept one now would make those coins a second time.
    pub barred: BTreeSet<PaymentId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Hole {
    pub range: IdRange,
    pub first_expiry: Expiry,
    pub last_expiry: Expiry,
}

impl Hole {
    pub fn contains(&self, id: &PaymentId) -> bool {
        self.range.contains(id) && (self.first_expiry..=self.last_expiry).contains(&id.expiry())
    }
}

impl Losses {
    pub fn may_include(&self, id: &PaymentId) -> bool {
        self.barred.contains(id) || self.holes.iter().any(|hole| hole.contains(id))
    }

    /// `None` if nothing was lost.
    pub fn last_expiry(&self) -> Option<Expiry> {
        self.holes.iter().map(|hole| hole.last_expiry).chain(self.barred.iter().map(PaymentId::expiry)).max()
    }
}
