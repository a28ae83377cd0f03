//! An operator's last resorts, when a roster or a group can never have a quorum again.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_topology::NodeId;

use crate::{Roster, Seat, Standing, WitnessId, WitnessStart};

/// It goes straight to the nodes, since the directory may be waiting for it too.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LastResort {
    Abandon(Abandonment),
    /// These nodes' disks are lost.
    Rebuild(Vec<NodeId>),
}

/// States that the disks of the witnesses that run have never gone back in time, and that some others, perhaps none, have stopped
/// for good. A roster then has two more kinds of quorum: a majority of survivors on the named disks, and all but those that are gone.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Abandonment {
    pub gone: Vec<WitnessId>,
    /// The statement does not cover later starts, whose disks the operator has not seen.
    pub survivors: Vec<WitnessStart>,
}

impl Abandonment {
    fn remaining<'a>(&self, roster: &'a Roster) -> impl Iterator<Item = &'a Seat> {
        roster.seats.iter().filter(|seat| !self.gone.contains(&seat.id))
    }

    fn applies_to(&self, roster: &Roster) -> bool {
        (1..roster.seats.len()).contains(&self.remaining(roster).count())
            && self.remaining(roster).all(|seat| self.survivors.iter().any(|it| it.id == seat.id))
    }

    pub fn is_quorum(
        &self,
        roster: &Roster,
        starts: impl Iterator<Item = (WitnessStart, Standing)> + Clone,
    ) -> bool {
        let counted = starts
            .filter(|(start, standing)| *standing != Standing::Retired && self.survivors.contains(start));
        let has_its_disk =
            |seat: &&Seat| counted.clone().any(|(it, _)| (it.id, it.disk) == (seat.id, seat.disk));
        roster.seats.iter().filter(has_its_disk).count() > roster.seats.len() / 2
            || (self.applies_to(roster)
                && self.remaining(roster).all(|seat| counted.clone().any(|it| it.0.id == seat.id)))
    }

    /// Whether the second kind may have missed a chosen mark, since it has no majority of the roster's disks.
    pub fn may_miss_marks(&self, roster: &Roster) -> bool {
        let has_its_disk =
            |seat: &&Seat| self.survivors.iter().any(|it| (it.id, it.disk) == (seat.id, seat.disk));
        self.applies_to(roster)
            && self.remaining(roster).filter(has_its_disk).count() <= roster.seats.len() / 2
    }
}
