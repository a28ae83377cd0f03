//! Checks that no loss of an applied entry could go unnoticed, whether or not one happens in this run.
//!
//! An entry may be marked only once a majority of the voters has synced it, and applied only once a majority of the
//! witnesses has synced a mark that covers it. All that any replica applies must be one history.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_multiraft::ReplicaStatus;
use tollgate_topology::{GroupId, LogHash, NodeId, WitnessId};
use tollgate_witness_rules::{Mark, MarkNumber, Record, Roster};

use crate::raft_checker::RaftChecker;

#[derive(Default)]
pub struct WitnessChecker {
    /// Each group's last applied entry, with its roster and the log's hash there.
    applied: BTreeMap<GroupId, (u64, Roster, LogHash)>,
    /// The hash of the log wherever a replica has stopped applying.
    hashes: BTreeMap<(GroupId, u64), LogHash>,
    /// The highest mark that a majority of its roster has ever synced, and that its sender's own term ranks.
    chosen: BTreeMap<GroupId, Mark>,
    /// The marks beyond that one, with the witnesses that have ever synced them.
    open: BTreeMap<GroupId, Vec<(Mark, BTreeSet<WitnessId>)>>,
}

impl WitnessChecker {
    pub fn synced(&mut self, witness: WitnessId, records: &[Record], raft: &RaftChecker) {
        for record in records {
            let Record::Mark(group, mark) = record else { continue };
            let (MarkNumber { roster, count }, position) = (mark.number(), mark.position);
            tracing::debug!(%witness, %group, roster, count, mark.rank, mark.leader.term, ?position, "marked");
            assert!(
                raft.was_on_a_majority(*group, position),
                "{position:?} of {group} was marked before a majority had synced it"
            );
            // Witnesses that are reverted give out their counts again.
            let reach = |it: &Mark| (it.position.index, it.roster.number);
            if self.chosen.get(group).is_some_and(|it| reach(it) >= reach(mark)) {
                continue;
            }
            let open = self.open.entry(*group).or_default();
            let mut holders =
                open.extract_if(.., |it| it.0 == *mark).next().map(|it| it.1).unwrap_or_default();
            holders.insert(witness);
            if holders.len() > mark.roster.seats.len() / 2 && mark.rank == mark.leader.term {
                open.retain(|it| reach(&it.0) > reach(mark));
                self.chosen.insert(*group, mark.clone());
            } else {
                open.push((mark.clone(), holders));
            }
        }
    }

    /// Lets a test bring in a disk of another history, as long as that applies nothing new.
    #[cfg(test)]
    pub fn forget_hashes(&mut self) {
        self.hashes.clear();
    }

    /// Looks at the replicas of a lane that has just been polled. A group's first state is for its source to mark.
    pub fn watch(&mut self, node: NodeId, statuses: &[ReplicaStatus]) {
        for status in statuses {
            let (group, Some(witnessing)) = (status.group, &status.witnessing) else { continue };
            let mut first_hash =
                || *self.hashes.entry((group, status.applied)).or_insert(status.applied_hash);
            let known = self
                .applied
                .entry(group)
                .or_insert_with(|| (status.applied, witnessing.roster.clone(), first_hash()));
            let first = if status.applied == known.0 { known.2 } else { first_hash() };
            assert!(first == status.applied_hash, "{node} has applied another history of {group}");
            if status.applied == known.0 {
                assert_eq!(witnessing.roster, known.1, "{node} has another roster of {group} at {}", known.0);
            } else if status.applied > known.0 {
                *known = (status.applied, witnessing.roster.clone(), first);
                assert!(
                    self.chosen.get(&group).is_some_and(|it| it.position.index >= status.applied),
                    "entry {} of {group} was applied before a quorum of witnesses had synced its mark",
                    status.applied
                );
            }
        }
    }

    pub fn roster(&self, group: GroupId) -> &Roster {
        &self.applied[&group].1
    }

    pub fn has_left_founding_roster(&self, group: GroupId) -> bool {
        self.chosen.get(&group).is_some_and(|it| it.roster.number > 0)
    }
}
