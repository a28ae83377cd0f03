//! Electing and keeping a leader when the majority includes a member that is starved of processor time.
//!
//! Such a member takes a turn only now and then, and each turn is one tick of its timers. Three rules allow for that.
//!
//! 1. A follower makes up a few of the ticks that it has missed, or it would need many seconds to miss a dead leader, or
//!    to try again after an election that has failed. A candidate does not, since a voter may be slower still.
//! 2. When another voter has missed the leader too, a follower goes by the clock, and no longer ignores candidates.
//! 3. A candidate or a leader waits longer for answers, if a member has lately been silent for a while and then spoken
//!    again. Giving up would not help, since the next election needs that same member.
//!
//! All three change only timing, on which Raft's safety does not depend.

use std::{collections::BTreeMap, time::Duration};

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use tollgate_probe::reached;
use tollgate_topology::{NodeId, Now, ReplicaId};

use super::Replica;
use crate::StateMachine;
use crate::disk::{Disk, Position};
use crate::io::HostContext;
use crate::timeouts::{LONGEST_PATIENCE, MOST_DOUBLINGS, SILENCE_MEMORY};

/// So few that a follower which wakes from a pause still listens for its leader for several turns.
const MOST_TICKS_MADE_UP: usize = 3;
/// An answer is awaited for this many times the longest recent silence.
const PATIENCE_PER_SILENCE: u32 = 3;

#[derive(Default)]
pub(super) struct Silences {
    /// When each member that has lately spoken last did.
    heard: BTreeMap<NodeId, Now>,
    /// The longest recent silence that a member has ended, and when to forget it.
    longest: (Duration, Now),
}

impl Silences {
    pub fn hear(&mut self, now: Now, message: &Message) {
        // A member that asks for votes may be unable to hear us, and must not keep a leader in office.
        if matches!(message.msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote) {
            return;
        }
        let before = self.heard.insert(ReplicaId::from_raft(message.from).node, now);
        // A longer silence was an outage, and says nothing of the member's speed.
        let silence = before.map(|before| now - before).filter(|&it| it <= LONGEST_PATIENCE);
        if let Some(silence) = silence.filter(|&it| it >= self.longest.0) {
            self.longest = (silence, now + SILENCE_MEMORY);
        }
    }

    pub fn expire(&mut self, now: Now) {
        self.heard.retain(|_, heard| now <= *heard + LONGEST_PATIENCE);
        if now >= self.longest.1 {
            self.longest.0 = Duration::ZERO;
        }
    }

    fn has_heard(&self, node: NodeId, now: Now, within: Duration) -> bool {
        self.heard.get(&node).is_some_and(|&heard| now < heard + within)
    }
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Applies rule 1 to a follower, and rule 3 to a leader. Call it before each tick of Raft.
    pub(super) fn adjust_election_timer(&mut self, io: &HostContext<D>) {
        match self.raft.role() {
            StateRole::Follower => (0..io.missed_ticks.min(MOST_TICKS_MADE_UP))
                .for_each(|_| self.raft.tick_without_campaigning()),
            // The same timer ends a handover, during which the shard pauses.
            StateRole::Leader
                if self.patience_ticks(io) > io.tuning.election_ticks && !self.raft.is_handing_over() =>
            {
                let patience = io.tuning.tick * self.patience_ticks(io) as u32;
                let is_heard = |node| node == io.node || self.silences.has_heard(node, io.now, patience);
                if self.membership().is_some_and(|members| members.has_quorum(is_heard)) {
                    self.raft.cap_election_elapsed(io.tuning.election_ticks - 2);
                }
            }
            _ => {}
        }
    }

    /// Rule 2, for a follower that is asked for a pre-vote. If the rival's log is behind it cannot win, so this replica stands.
    pub(super) fn miss_a_silent_leader(&mut self, io: &HostContext<D>, rival: &Message) {
        let timeout = io.tuning.tick * io.tuning.election_ticks as u32;
        let is_silent = |leader: ReplicaId| !self.silences.has_heard(leader.node, io.now, timeout);
        if !self.raft.leader().is_some_and(is_silent) || rival.term <= self.raft.term() {
            return;
        }
        reached("election: missed the leader by the clock");
        self.raft.forget_leader();
        let is_ahead = self.raft.last_position() > Position { term: rival.log_term, index: rival.index };
        if is_ahead && self.raft.is_voter() && self.may_campaign(io) {
            self.raft.campaign();
        }
    }

    /// How long rule 3 waits for an answer.
    pub(super) fn patience_ticks(&self, io: &HostContext<D>) -> usize {
        let patience = LONGEST_PATIENCE.min(PATIENCE_PER_SILENCE * self.silences.longest.0);
        (patience.div_duration_f32(io.tuning.tick) as usize).min(io.tuning.election_ticks << MOST_DOUBLINGS)
    }
}
