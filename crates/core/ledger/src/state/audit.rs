//! Figures by which replicas are compared, and the ledger's sums are checked.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::{Asset, Extended, Supply};
use tollgate_topology::IdRange;

use super::ShardState;

/// A summary of a shard's state. It is equal on replicas that have applied the same entries.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ShardAudit {
    pub range: IdRange,
    pub coins: u64,
    pub claims: u64,
    /// The sum of the coins' amounts. A shard does not know their assets, so in a ledger with several this is only a checksum.
    pub unspent: u128,
    /// Only its sum over all shards means anything.
    pub supply: Supply,
    /// A digest of the unspent coins, the IDs of the accepted payments, and the frozen owners.
    pub digest: u64,
}

/// Format 26 has only the founding asset. The others follow the upper half of `claims`.
impl BorshSerialize for ShardAudit {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        let others = Some(self.supply.of_registered()).filter(|it| !it.is_empty());
        let claims = (self.claims as u32, Extended((self.claims >> 32) as u32, others));
        (self.range, self.coins, claims, self.unspent, self.supply.get(Asset::FOUNDING), self.digest)
            .serialize(to)
    }
}

impl BorshDeserialize for ShardAudit {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (range, coins, (low, Extended(high, others)), unspent, founding, digest): (
            _,
            _,
            (u32, _),
            _,
            _,
            _,
        ) = BorshDeserialize::deserialize_reader(from)?;
        let mut supply: Supply = others.unwrap_or_default();
        supply.add(Asset::FOUNDING, founding);
        Ok(Self { range, coins, claims: u64::from(high) << 32 | u64::from(low), unspent, supply, digest })
    }
}

impl<H> ShardState<H> {
    /// Summarises the state without reading any free coin. The table keeps running sums, and checks them against its coins
    /// at every checkpoint.
    pub fn audit(&self) -> ShardAudit {
        let mut table = self.coins.totals();
        self.claims.iter().for_each(|(tag, claim)| table.add(tag, claim.amount));
        ShardAudit {
            range: self.range,
            coins: table.coins,
            claims: self.claims.len() as u64,
            unspent: table.amount,
            supply: self.supply.clone(),
            digest: table
                .digest
                .wrapping_add(self.totals.accepted_digest)
                .wrapping_add(self.freezes.as_ref().map_or(0, |it| it.digest())),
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
