//! The entries that change a group, and not its machine.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::{Incarnation, NodeId, ReplicaId};
use tollgate_witness_rules::Seat;

use crate::lineage::Attendance;
use crate::starts::ReplicaStarts;

/// An entry that is about the group itself. It travels in the entry's context, after the [`Stamp`](crate::hashes::Stamp).
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum GroupEntry {
    Split {
        at: u32,
        /// The leader's table. These starts join the new shard without asking their partners.
        starts: ReplicaStarts,
    },
    /// The new shard of the open split has committed an entry.
    CloseSplit,
    AddLearner {
        node: NodeId,
        during: Incarnation,
        replaces: Option<ReplicaId>,
    },
    /// If the learner replaces a voter, this makes the membership joint.
    Promote(ReplicaId),
    /// A joint membership can only lose its leaving voter, and then it is no longer joint.
    Remove(ReplicaId),
    /// The learner is to replace this voter instead.
    Retarget(ReplicaId),
    /// Begins a roster, whose number is this entry's index.
    Witnesses(Vec<Seat>),
    /// It changes only the lineage. Since format 26.
    Attendance(Attendance),
}
