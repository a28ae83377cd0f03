//! Figures by which replicas are compared, and the ledger's sums are checked.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_topology::IdRange;

use super::{ShardState, slot};

/// Equal on replicas that have applied the same entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct ShardAudit {
    pub range: IdRange,
    pub coins: u64,
    pub claims: u64,
    pub unspent: u128,
    /// Only the sums of these two over all shards mean anything.
    pub minted: u128,
    pub redeemed: u128,
    /// A digest of the unspent coins and the IDs of the accepted payments.
    pub digest: u64,
}

impl<H> ShardState<H> {
    /// Reads every coin, which holds up the lane for some milliseconds for each million coins.
    pub fn audit(&self) -> ShardAudit {
        let (mut coins, mut unspent, mut sum) = (0, 0, self.totals.accepted_digest);
        for coin in self.coins.iter() {
            coins += 1;
            unspent += slot::output_of(coin).map_or(0, |output| u128::from(output.amount.get()));
            sum = sum.wrapping_add(digest(coin));
        }
        let (minted, redeemed) = (self.totals.minted, self.totals.redeemed);
        ShardAudit {
            range: self.range,
            coins,
            claims: self.claims.len() as u64,
            unspent,
            minted,
            redeemed,
            digest: sum,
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
