//! Which witnesses a group uses, and which of them make a quorum.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{GroupId, Incarnation, WitnessId};

use crate::Standing;

/// Names one data folder of a witness. It is drawn at random when the folder is made, so an empty one has another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct DiskId(pub u64);

/// One run of a witness's process. Its incarnation is drawn at random, and it forgets nothing while it lasts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct WitnessStart {
    pub id: WitnessId,
    pub disk: DiskId,
    pub incarnation: Incarnation,
}

/// A witness as a roster names it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Seat {
    pub id: WitnessId,
    pub disk: DiskId,
    /// `None` in a founding roster, which is made before any witness has started.
    pub incarnation: Option<Incarnation>,
}

impl From<WitnessStart> for Seat {
    fn from(WitnessStart { id, disk, incarnation }: WitnessStart) -> Self {
        Self { id, disk, incarnation: Some(incarnation) }
    }
}

/// The witnesses of one stretch of a group's log. An entry of that log ends one roster and begins the next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    /// The index of the entry that began it, or zero for a founding roster.
    pub number: u64,
    pub seats: Vec<Seat>,
}

/// The first roster of every founding group, the directory included. It is empty in a cluster without witnesses.
pub type FoundingRosters = BTreeMap<GroupId, Roster>;

/// Who may take the seat of a silent witness.
#[derive(Debug, Clone, Default)]
pub struct StandIns {
    /// Those of each witness, the best first.
    pub of: BTreeMap<WitnessId, Vec<WitnessId>>,
    pub zones: BTreeMap<WitnessId, String>,
}

impl StandIns {
    pub fn share_zone(&self, one: WitnessId, other: WitnessId) -> bool {
        self.zones.get(&one) == self.zones.get(&other)
    }
}

impl Roster {
    /// How many witnesses a group of this many voters has.
    pub fn size_for(replication: u8) -> usize {
        replication.max(3).into()
    }

    /// It names no incarnation, so all of its witnesses must answer until the first leader has replaced it.
    pub fn founding(witnesses: impl IntoIterator<Item = (WitnessId, DiskId)>) -> Self {
        let seats = witnesses.into_iter().map(|(id, disk)| Seat { id, disk, incarnation: None });
        Self { number: 0, seats: seats.collect() }
    }

    pub fn ids(&self) -> impl Iterator<Item = WitnessId> {
        self.seats.iter().map(|seat| seat.id)
    }

    /// Whether this start has run since before the roster began, and so has forgotten none of its marks.
    pub fn names(&self, start: WitnessStart) -> bool {
        self.seats.contains(&start.into())
    }

    /// A quorum is a majority of named starts. Failing that, it is every witness, with more than a majority on the named
    /// disks, since any one of those may be an old one.
    pub fn is_quorum(&self, starts: impl Iterator<Item = (WitnessStart, Standing)> + Clone) -> bool {
        let counted = starts.filter_map(|(start, standing)| match standing {
            Standing::Unchecked => self.names(start).then_some(start),
            Standing::Checked => Some(start),
            Standing::Retired => None,
        });
        let seats_with = |test: fn(&Seat, WitnessStart) -> bool| {
            let is_filled = |seat: &&Seat| counted.clone().any(|it| it.id == seat.id && test(seat, it));
            self.seats.iter().filter(is_filled).count()
        };
        let majority = self.seats.len() / 2 + 1;
        let least_disks = if planted(Bug::CountOldBesideEmpty) { majority } else { majority + 1 };
        seats_with(|seat, start| *seat == start.into() || planted(Bug::CountAnyWitnessStart)) >= majority
            || (seats_with(|_, _| true) == self.seats.len()
                && seats_with(|seat, start| seat.disk == start.disk) >= least_disks)
    }
}
