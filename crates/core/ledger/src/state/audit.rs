//! Figures by which replicas are compared, and the ledger's sums are checked.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_topology::IdRange;

use super::ShardState;

/// A summary of a shard's state. It is equal on replicas that have applied the same entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct ShardAudit {
    pub range: IdRange,
    pub coins: u64,
    pub claims: u64,
    pub unspent: u128,
    /// The amounts minted and redeemed. Only their sums over all shards mean anything.
    pub minted: u128,
    pub redeemed: u128,
    /// A digest of the unspent coins and the IDs of the accepted payments.
    pub digest: u64,
}

impl<H> ShardState<H> {
    /// Summarises the state without reading any free coin. The table keeps running sums, and checks them against its coins
    /// at every checkpoint.
    pub fn audit(&self) -> ShardAudit {
        let mut table = self.coins.totals();
        self.claims.iter().for_each(|(tag, claim)| table.add(tag, claim.amount));
        let (minted, redeemed) = (self.totals.minted, self.totals.redeemed);
        ShardAudit {
            range: self.range,
            coins: table.coins,
            claims: self.claims.len() as u64,
            unspent: table.amount,
            minted,
            redeemed,
            digest: table.digest.wrapping_add(self.totals.accepted_digest),
        }
    }
}

/// A hash that is the same on every machine. It is meant to detect accidents, not attacks.
pub(super) fn digest(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks::<8>();
    let words =
        words.iter().map(|word| u64::from_le_bytes(*word)).chain(rest.iter().map(|&byte| byte.into()));
    words.fold(0, |digest, word| (digest ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29))
}
