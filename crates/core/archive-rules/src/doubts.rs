//! The assets in which a restore may have given somebody a power back.
//!
//! The restored cluster cannot know who that is, so it refuses all that the power would allow, until an admin has confirmed the
//! asset. Doubts begin with the cluster and only end. So each node judges by its own view, and one that is behind only refuses.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_payment::{Asset, Payment, RetryReason};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Doubts {
    /// An owner may be free who should be frozen, or the reverse. No coin of these assets is spent or seized.
    pub freezes: BTreeSet<Asset>,
    /// A key that was replaced may be in office. Nothing of these assets is minted, redeemed or seized.
    pub issuers: BTreeSet<Asset>,
}

impl Doubts {
    pub fn is_empty(&self) -> bool {
        self.freezes.is_empty() && self.issuers.is_empty()
    }

    pub fn assets(&self) -> BTreeSet<Asset> {
        &self.freezes | &self.issuers
    }

    pub fn confirm(&mut self, asset: Asset) {
        self.freezes.remove(&asset);
        self.issuers.remove(&asset);
    }

    pub fn refusal(&self, payment: &Payment) -> Option<RetryReason> {
        if payment.needs_issuer() && self.issuers.contains(&payment.first_asset()) {
            return Some(RetryReason::NotIssuer);
        }
        payment.inputs().any(|it| self.freezes.contains(&it.asset)).then_some(RetryReason::Frozen)
    }
}

/// What waits, for an operator.
impl std::fmt::Display for Doubts {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = |it: &Asset| if it.is_founding() { "the founding asset".into() } else { it.to_string() };
        let kinds = [("spends", &self.freezes), ("mints, redemptions and seizures", &self.issuers)];
        let each = kinds.iter().filter(|(_, assets)| !assets.is_empty());
        let each = each.map(|(what, assets)| {
            format!("{what} of {}", Vec::from_iter(assets.iter().map(name)).join(", "))
        });
        f.write_str(&Vec::from_iter(each).join("; "))
    }
}
