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
use tollgate_probe::reached;
use tollgate_topology::{Member, Membership, Now};

use super::Replica;
use crate::message::{Envelope, Payload, RaftMessage};
use crate::timeouts::{HUNG_AFTER, LEFT_BEHIND_FOR};
use crate::{StateMachine, disk::Disk, io::HostContext};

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

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub(super) fn watch_disk(&mut self, io: &HostContext<D>) {
        let stuck_after = self.disk_watch.stuck_after.filter(|&(job, _)| job == io.logged);
        self.disk_watch.stuck_after =
            (!self.unsynced.is_empty()).then_some(stuck_after.unwrap_or((io.logged, io.now)));
        match self.raft.role() {
            StateRole::Leader => return self.step_down_if_left_behind(io),
            StateRole::Candidate => {
                let is_slow = |(_, since)| io.now >= since + LEFT_BEHIND_FOR;
                self.disk_watch.gave_others_a_turn |= self.disk_watch.stuck_after.is_some_and(is_slow)
            }
            _ => self.disk_watch.gave_others_a_turn &= self.raft.leader().is_none(),
        }
        self.disk_watch.left_behind = None;
    }

    pub(super) fn announce_unsynced_vote(&self, io: &mut HostContext<D>) {
        let term = self.raft.term();
        let is_vote = |envelope: &&Envelope| {
            matches!(&envelope.payload, Payload::Raft(RaftMessage(it))
                if it.msg_type == MessageType::MsgRequestVoteResponse && !it.reject && it.term == term)
        };
        if let Some(vote) = self.unsynced.iter().flat_map(|write| &write.envelopes).find(is_vote)
            && self.raft.leader().is_none()
        {
            self.send(io, vote.to, Payload::VoteFollows { term });
        }
    }

    pub fn await_vote(&mut self, term: u64) {
        if self.raft.role() == StateRole::Candidate && self.raft.term() == term {
            self.raft.cap_election_elapsed(0);
        }
    }

    pub(super) fn is_hung(&self, io: &HostContext<D>) -> bool {
        let is_hung = |(job, since)| job == io.logged && io.now >= since + HUNG_AFTER;
        self.disk_watch.stuck_after.is_some_and(is_hung)
    }

    pub(super) fn is_hung_learner(&self, io: &HostContext<D>) -> bool {
        self.is_hung(io) && !self.raft.is_voter()
    }

    /// One voter that is ahead is enough. The leader may be cut off from the others, and its heartbeats would keep that
    /// one from electing any of them.
    fn step_down_if_left_behind(&mut self, io: &HostContext<D>) {
        if self.disk_watch.gave_others_a_turn && !self.followers_are_a_majority() {
            return;
        }
        self.disk_watch.gave_others_a_turn = false;
        let is_ahead = |&(index, _): &(u64, Now)| index > self.raft.persisted_index();
        let voters = self.membership().into_iter().flat_map(Membership::voters);
        let furthest = voters.map(|id| (self.raft.matched(id), io.now)).max();
        self.disk_watch.left_behind =
            self.disk_watch.left_behind.filter(is_ahead).or(furthest.filter(is_ahead));

        // Where every disk is slow, a follower can be a whole sync ahead by chance.
        let allowance = self.slowness.quickest().map_or(Duration::ZERO, |it| HUNG_AFTER.min(it.into()));
        if self.disk_watch.left_behind.is_some_and(|(_, since)| io.now >= since + LEFT_BEHIND_FOR + allowance)
        {
            tracing::warn!(group = %self.group, "stepping down, since this disk is far behind a follower's");
            reached("slowness: a leader was left behind");
            self.raft.step_down(self.raft.term());
            self.stop_serving(io);
            (self.disk_watch.left_behind, self.disk_watch.gave_others_a_turn) = (None, true);
        }
    }

    /// Whether those that have taken entries in this term are a majority without the leader.
    fn followers_are_a_majority(&self) -> bool {
        let follows = |member: &Member| member.id != self.id && self.raft.matched(member.id) > 0;
        self.membership()
            .is_some_and(|members| members.has_quorum(|node| members.on(node).is_some_and(follows)))
    }
}
