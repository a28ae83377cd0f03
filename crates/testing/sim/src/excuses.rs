//! The states in which a group with witnesses may wait for good. Each is judged by the disks, and not by what a replica
//! says of itself.

use tollgate_lane::WitnessWait;
use tollgate_topology::GroupId;
use tollgate_witness_rules::{Mark, Witness};

use crate::world::World;

pub const LOST_ENTRY: &str = "excused: every holder of a marked entry has forgotten it";
pub const TIE: &str = "excused: rival marks tie, and a witness that could decide has restarted";

impl World {
    pub fn excuse_of(&self, group: GroupId) -> Option<&'static str> {
        let standing = Vec::from_iter(self.witness_checker.standing_marks(group));
        let roster = &standing.iter().max_by_key(|it| it.number())?.roster;
        let running = roster.ids().filter_map(|id| self.witnesses[self.witness_of(id)?].running());
        let held =
            Vec::from_iter(running.map(|it| (it, mark_of(it, group).filter(|it| it.roster == *roster))));
        let members = self.raft_checker.groups[&group].membership.nodes();
        let drives =
            Vec::from_iter(members.filter_map(|it| Some(self.servers[self.server_of(it)?].drive.borrow())));

        // A member could seal if a quorum's marks are in its log, or are outranked by one that is.
        let could_seal = drives.iter().any(|drive| {
            let contains = |mark: &&Mark| self.contains(drive, group, mark);
            let rank = held.iter().filter_map(|it| it.1).filter(contains).map(|it| it.rank).max();
            let counts = |mark: Option<&Mark>| mark.is_none_or(|it| contains(&it) || Some(it.rank) < rank);
            drive.durable_index(group) >= roster.number
                && roster.is_quorum(
                    held.iter().filter(|it| counts(it.1)).map(|it| (it.0.identity(), it.0.standing())),
                )
        });
        if could_seal || !roster.is_quorum(held.iter().map(|it| (it.0.identity(), it.0.standing()))) {
            return None;
        }
        let is_lost = |mark: &Mark| drives.iter().all(|drive| !self.contains(drive, group, mark));
        match standing.first().is_some_and(|it| is_lost(it)) {
            true => self.raft_checker.has_overstepped(group).then_some(LOST_ENTRY),
            false => (!self.copied.is_empty()).then_some(TIE),
        }
    }

    fn contains(&self, drive: &crate::Drive, group: GroupId, mark: &Mark) -> bool {
        drive.holds(group, mark.position)
    }

    /// Whether some replica tells the operator that the group has lost an entry.
    pub fn is_loss_reported(&self, group: GroupId) -> bool {
        let statuses = self.replicas().map(|(_, it)| it.status).filter(|it| it.group == group);
        statuses.filter_map(|it| it.witnessing?.wait).any(|it| matches!(it, WitnessWait::Lacks(_)))
    }
}

fn mark_of(witness: &Witness, group: GroupId) -> Option<&Mark> {
    witness.marks().find(|it| it.0 == group).map(|it| it.1)
}
