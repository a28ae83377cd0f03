//! Epochs. Each restore begins one, so that a position in a stream is never reused for a different record.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tollgate_topology::IdRange;

use crate::{BrokenRule, Opening, require};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u32,
    /// `None` for epoch 0 only.
    #[serde(alias = "parent")]
    pub predecessor: Option<Predecessor>,
    /// The shards that the epoch starts with, in order. Every other stream begins with a split record in an earlier
    /// one.
    pub roots: Vec<Root>,
    /// `None` for epoch 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opening: Option<Opening>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    pub range: IdRange,
    /// The shard's count of accepted payments. Its first payment in this epoch has the next serial.
    pub serial: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    pub epoch: u32,
    pub cut: EpochCut,
    /// The predecessor's sealed files answer for expiries below this, and the new epoch's for the rest.
    /// No payment that the cut drops may expire below it. It is a multiple of the archive's period.
    pub ids_from: u32,
}

/// How much of the earlier epoch is part of the new one's past.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EpochCut {
    /// The payments with a timestamp at or below this, as after a restore.
    Time(u64),
    /// For each shard the last serial that is kept, as after a forced recovery. Other shards keep nothing.
    Serials(BTreeMap<u32, u64>),
}

impl EpochCut {
    pub fn keeps(&self, shard: u32, serial: u64, timestamp: u64) -> bool {
        match self {
            Self::Time(time) => timestamp <= *time,
            Self::Serials(last) => last.get(&shard).is_some_and(|last| serial <= *last),
        }
    }
}

impl Epoch {
    /// The number of the epoch, among those of one lineage, in which this order was made.
    pub fn of_order<'a>(order: u32, lineage: impl IntoIterator<Item = &'a Self>) -> u32 {
        lineage.into_iter().filter(|it| it.inherited_orders() < order).map(|it| it.number).max().unwrap_or(0)
    }

    /// The number of the last order of its predecessors.
    pub fn inherited_orders(&self) -> u32 {
        self.opening.as_ref().map_or(0, |it| it.orders.orders)
    }

    /// The epoch of a new ledger that starts with these shards.
    pub fn first(ranges: impl IntoIterator<Item = IdRange>) -> Self {
        let roots = ranges.into_iter().map(|range| Root { range, serial: 0 }).collect();
        Self { number: 0, predecessor: None, roots, opening: None }
    }

    pub fn check(&self, period_seconds: u32) -> Result<(), BrokenRule> {
        require(period_seconds > 0, "the period must be at least a second")?;
        let descends =
            self.predecessor.as_ref().map_or(self.number == 0, |predecessor| predecessor.epoch < self.number);
        require(descends, "every epoch but 0 must name an earlier one as its predecessor")?;
        let aligned = self
            .predecessor
            .as_ref()
            .is_none_or(|predecessor| predecessor.ids_from.is_multiple_of(period_seconds));
        require(aligned, "an epoch must take over the sealed IDs at a multiple of the period")?;
        let end = self.roots.iter().try_fold(0, |next, Root { range, .. }| {
            (u64::from(range.first) == next && range.first <= range.last).then(|| u64::from(range.last) + 1)
        });
        require(end == Some(1 << 32), "an epoch's shards must cover every ID once, in order")
    }

    /// The time at which this epoch cuts its predecessor, if that one's stream is known to be complete up to it at `position`.
    /// A stream that the archive never had began with a split beyond the cut, and so is complete anywhere.
    pub fn cut_reached_at(&self, shard: u32, position: u64) -> Option<u64> {
        let EpochCut::Time(cut) = self.predecessor.as_ref()?.cut else { return None };
        let ends = self.opening.as_ref().map(|it| &it.old_ends).filter(|ends| !ends.is_empty())?;
        ends.get(&shard).is_none_or(|end| position >= *end).then_some(cut)
    }

    /// The first expiry for which this epoch's own sealed files answer.
    pub fn ids_from(&self) -> u32 {
        self.predecessor.as_ref().map_or(0, |predecessor| predecessor.ids_from)
    }
}
