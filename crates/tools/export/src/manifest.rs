//! A manifest: the ledger at one time, as an export and the changes since.

use std::{collections::BTreeMap, fmt, ops::AddAssign};

use serde::{Deserialize, Serialize};
use tollgate_archive::StreamCursor;
use tollgate_archive::exports::{Stage, Stamp};
use tollgate_payment::{Asset, Issued, Money, PaymentId, Sums, Supply};
use tollgate_topology::{FineRange, IdRange};

use crate::{LastIssuer, Violation};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub frontier: Frontier,
    pub totals: Totals,
    pub export: Run,
    pub changes: Vec<Run>,
}

impl Manifest {
    pub fn stamp(&self) -> Stamp {
        let stage = if self.changes.is_empty() { Stage::Export } else { Stage::Changes };
        Stamp { epoch: self.frontier.epoch, time: self.frontier.time, stage }
    }

    pub fn books(&self) -> Books {
        Books { epoch: self.frontier.epoch, time: self.frontier.time, totals: self.totals.clone() }
    }

    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        [&self.export].into_iter().chain(&self.changes)
    }

    pub fn files(&self) -> impl Iterator<Item = &CoinFile> {
        self.runs().flatten()
    }
}

/// Files whose rows ascend from the first to the last.
pub(crate) type Run = Vec<CoinFile>;

pub(crate) fn rows_in<'a>(files: impl IntoIterator<Item = &'a CoinFile>) -> u64 {
    files.into_iter().map(|file| file.rows).sum()
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct CoinFile {
    pub name: String,
    pub rows: u64,
    pub first: PaymentId,
    pub last: PaymentId,
}

impl CoinFile {
    pub fn span(&self) -> FineRange {
        FineRange { first: FineRange::place_of(&self.first), last: FineRange::place_of(&self.last) }
    }
}

/// Where to go on reading an epoch's streams, for all payments later than `time`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Frontier {
    pub epoch: u32,
    pub time: u64,
    pub streams: Vec<Place>,
}

/// The start of a segment, which may have yet to be written.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Place {
    #[serde(with = "Cursor")]
    pub cursor: StreamCursor,
    pub watermark: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "StreamCursor")]
struct Cursor {
    epoch: u32,
    range: IdRange,
    position: u64,
    serial: u64,
    #[serde(with = "hex")]
    hash: [u8; 32],
}

/// The ledger's sums at one time.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Books {
    pub epoch: u32,
    /// Unix microseconds.
    pub time: u64,
    pub totals: Totals,
}

/// Sums over payments.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Totals {
    pub payments: u64,
    pub coins_made: u64,
    pub coins_spent: u64,
    /// Of the founding asset.
    pub minted: u128,
    pub redeemed: u128,
    /// Those of the other assets.
    #[serde(default, skip_serializing_if = "Supply::is_empty")]
    pub registered: Supply,
    /// The coins that restores have made in place of lost ones, all of the founding asset.
    pub covered: u128,
    /// The most seconds from a payment's timestamp to its expiry. A restore reads that far back for IDs.
    pub longest_lifetime: Highest,
    /// It leaves out the payments that 1.0.0 has exported.
    #[serde(flatten)]
    pub last_issuer: LastIssuer,
}

/// A number whose sum is the maximum.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Highest(pub u64);

impl AddAssign for Highest {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.max(other.0);
    }
}

impl Totals {
    pub fn coins(&self) -> u64 {
        self.coins_made.saturating_sub(self.coins_spent)
    }

    /// It counts what was covered as minted.
    pub fn supply(&self) -> Supply {
        let founding = Issued { minted: self.minted + self.covered, redeemed: self.redeemed };
        self.registered.iter().chain([(Asset::FOUNDING, founding)]).collect()
    }

    pub fn unspent(&self) -> Sums {
        self.supply().iter().map(|(asset, it)| (asset, it.minted.saturating_sub(it.redeemed))).collect()
    }

    /// Checks the sum of the tallies of all ranges.
    pub fn check(&self, found: Tally) -> Result<(), Violation> {
        let expected = Tally { coins: self.coins(), sums: self.unspent() };
        if found == expected { Ok(()) } else { Err(Violation::Unbalanced(Box::new([found, expected]))) }
    }
}

/// The count of some coins, and the sum of each asset.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::AddAssign)]
#[serde(from = "StoredTally", into = "StoredTally")]
pub struct Tally {
    pub coins: u64,
    pub sums: Sums,
}

impl AddAssign<Money> for Tally {
    #[inline]
    fn add_assign(&mut self, coin: Money) {
        self.coins += 1;
        self.sums.add(coin);
    }
}

#[derive(Serialize, Deserialize)]
struct StoredTally {
    coins: u64,
    /// Of the founding asset.
    amount: u128,
    #[serde(default)]
    registered: BTreeMap<Asset, u128>,
}

impl From<Tally> for StoredTally {
    fn from(Tally { coins, sums }: Tally) -> Self {
        let registered = sums.iter().filter(|(asset, _)| !asset.is_founding()).collect();
        Self { coins, amount: sums.get(Asset::FOUNDING), registered }
    }
}

impl From<StoredTally> for Tally {
    fn from(StoredTally { coins, amount, registered }: StoredTally) -> Self {
        Self { coins, sums: registered.into_iter().chain([(Asset::FOUNDING, amount)]).collect() }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} in {} coins", self.sums, self.coins)
    }
}
