//! The entries that change a group, and not its machine.

use borsh::{BorshDeserialize, BorshSerialize};
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use tollgate_topology::{Incarnation, Member, Membership, NodeId, ReplicaId};
use tollgate_witness_rules::Seat;

use crate::checksum::is_for_machine;
use crate::codec::decode;
use crate::disk::{Entry, Position};
use crate::hashes::Stamp;
use crate::lineage::Attendance;
use crate::starts::ReplicaStarts;

/// An entry that is about the group itself. It travels in the entry's context, after the [`Stamp`].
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

impl GroupEntry {
    pub fn of(entry: &Entry) -> Option<Self> {
        (!is_for_machine(entry)).then(|| decode(Stamp::strip(entry)))
    }

    /// The others change only [the applied state](crate::state::AppliedState::apply_note).
    pub fn changes_range_or_members(&self) -> bool {
        !matches!(self, Self::CloseSplit | Self::Witnesses(_) | Self::Attendance(_))
    }

    pub fn attendance_in(entry: &Entry) -> Option<Attendance> {
        if let Self::Attendance(note) = Self::of(entry)? { Some(note) } else { None }
    }
}

/// Makes the change, and returns the same one in `raft`'s terms.
pub(crate) fn changed(membership: &mut Membership, change: GroupEntry, at: Position) -> ConfChangeV2 {
    use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
    membership.version += 1;
    membership.made_by = at;
    let steps = match change {
        GroupEntry::AddLearner { node, during, replaces } => {
            let id = ReplicaId { serial: membership.version, node };
            membership.members.push(Member { id, voter: false, added_during: Some(during) });
            membership.leaving = replaces;
            vec![(AddLearnerNode, id)]
        }
        GroupEntry::Retarget(id) => {
            membership.leaving = Some(id);
            // Nothing changes for `raft`, but it would take an empty list for the end of a joint configuration.
            vec![(AddLearnerNode, membership.learner().expect("the leader checked the change").id)]
        }
        GroupEntry::Promote(id) => {
            membership.members.iter_mut().for_each(|member| member.voter |= member.id == id);
            [(AddNode, id)].into_iter().chain(membership.leaving.map(|old| (RemoveNode, old))).collect()
        }
        GroupEntry::Remove(id) => {
            let steps = if membership.is_joint() { Vec::new() } else { vec![(RemoveNode, id)] };
            membership.members.retain(|member| member.id != id);
            // Whichever member was removed, the move is over: the group cannot spare another.
            membership.leaving = None;
            steps
        }
        GroupEntry::Split { .. }
        | GroupEntry::CloseSplit
        | GroupEntry::Witnesses(_)
        | GroupEntry::Attendance(_) => {
            unreachable!("these keep the members")
        }
    };
    let single = |(change_type, id): (_, ReplicaId)| ConfChangeSingle {
        change_type,
        node_id: id.to_raft(),
        ..ConfChangeSingle::default()
    };
    // `raft` could end a joint configuration by itself, but with an entry that does not say what it does, and even
    // while the leader is the voter that leaves.
    let transition =
        if membership.is_joint() { ConfChangeTransition::Explicit } else { ConfChangeTransition::Auto };
    ConfChangeV2 { transition, changes: steps.into_iter().map(single).collect(), ..ConfChangeV2::default() }
}
