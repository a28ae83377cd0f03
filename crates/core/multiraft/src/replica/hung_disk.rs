//! What a replica does when its log hangs, while its process goes on sending and answering heartbeats.
//!
//! A leader applies only what it has synced, so it would stall a group that has a majority without it. It cannot always
//! [hand over](super::slow_leader), which needs a quick follower and no pending change, so it steps down. A learner would
//! never catch up and never be removed. So it falls silent.
//! Both change only timing. A follower needs no rule, since nothing waits for it while its group has a majority.
//!
//! A vote may take longer to sync than any election timeout. So a voter says that its vote will follow, and the candidate
//! keeps its term meanwhile. It goes on asking the others, so a disk that never finishes keeps nobody from being elected.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::MessageType;
use tollgate_topology::{Member, Membership, NodeId, Now, ReplicaId, Slowness};

use super::writes::PendingWrites;
use crate::message::{Envelope, Payload, RaftMessage};
use crate::timeouts::{HUNG_AFTER, LEFT_BEHIND_FOR};
use crate::{disk::Disk, raft_node::RaftNode};

#[derive(Default)]
pub(super) struct DiskWatch {
    /// Set while this replica waits for a sync: the last log job that was synced, and since when it has been the last.
    stuck_after: Option<(u64, Now)>,
    /// Set while this replica leads: an index that another voter has synced and it has not, and since when.
    left_behind: Option<(u64, Now)>,
    /// This replica has stepped down, or was slow to sync its own vote. If it is elected all the same, the group needs its
    /// disk, and stepping down would only start the same slow election again. Cleared when the others do without it.
    gave_others_a_turn: bool,
}

impl DiskWatch {
    /// Returns whether a leader must step down. `synced` is the last log job that is synced, and `quickest` the least slowness
    /// that another member has stated.
    pub fn tick<D: Disk>(
        &mut self,
        now: Now,
        synced: u64,
        (me, raft, membership): (NodeId, &RaftNode<D>, Option<&Membership>),
        writes: &PendingWrites,
        quickest: Option<Slowness>,
    ) -> bool {
        let stuck_after = self.stuck_after.filter(|&(job, _)| job == synced);
        self.stuck_after = (!writes.is_empty()).then_some(stuck_after.unwrap_or((synced, now)));
        match (raft.role(), membership) {
            (StateRole::Leader, Some(members)) => {
                return self.is_left_behind(now, me, raft, members, quickest);
            }
            (StateRole::Candidate, _) => {
                self.gave_others_a_turn |=
                    self.stuck_after.is_some_and(|(_, since)| now >= since + LEFT_BEHIND_FOR)
            }
            _ => self.gave_others_a_turn &= raft.leader().is_none(),
        }
        self.left_behind = None;
        false
    }

    pub fn is_hung(&self, now: Now, synced: u64) -> bool {
        self.stuck_after.is_some_and(|(job, since)| job == synced && now >= since + HUNG_AFTER)
    }

    /// One voter that is ahead is enough. The leader may be cut off from the others, and its heartbeats would keep that
    /// one from electing any of them.
    fn is_left_behind<D: Disk>(
        &mut self,
        now: Now,
        me: NodeId,
        raft: &RaftNode<D>,
        members: &Membership,
        quickest: Option<Slowness>,
    ) -> bool {
        let has_taken_entries = |member: &Member| member.id.node != me && raft.matched(member.id) > 0;
        if self.gave_others_a_turn
            && !members.has_quorum(|node| members.on(node).is_some_and(has_taken_entries))
        {
            return false;
        }
        let is_ahead = |&(index, _): &(u64, Now)| index > raft.persisted_index();
        let furthest = members.voters().map(|id| (raft.matched(id), now)).max();
        self.left_behind = self.left_behind.filter(is_ahead).or(furthest.filter(is_ahead));

        // Where every disk is slow, a follower can be a whole sync ahead by chance.
        let allowance = quickest.map_or(Duration::ZERO, |it| HUNG_AFTER.min(it.into()));
        let is_overdue = |&mut (_, since): &mut (u64, Now)| now >= since + LEFT_BEHIND_FOR + allowance;
        self.gave_others_a_turn = self.left_behind.take_if(is_overdue).is_some();
        self.gave_others_a_turn
    }
}

/// The candidate whose vote of this term waits for a sync, unless there is a leader already.
pub(super) fn owed_vote<D: Disk>(raft: &RaftNode<D>, writes: &PendingWrites) -> Option<ReplicaId> {
    let is_vote = |envelope: &&Envelope| {
        matches!(&envelope.payload, Payload::Raft(RaftMessage(it))
            if it.msg_type == MessageType::MsgRequestVoteResponse && !it.reject && it.term == raft.term())
    };
    writes.held().find(is_vote).map(|vote| vote.to).filter(|_| raft.leader().is_none())
}
