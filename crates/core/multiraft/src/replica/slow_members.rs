//! Electing and keeping a leader when the majority includes a member that is starved of processor time.
//!
//! Such a member takes a turn only now and then, and each turn is one tick of its timers. An [`Election`](super::election::Election)
//! allows for that by three rules.
//!
//! 1. A follower makes up a few of the ticks that it has missed, or it would need many seconds to miss a dead leader, or
//!    to try again after an election that has failed. A candidate does not, since a voter may be slower still.
//! 2. When another voter has missed the leader too, a follower goes by the clock, and no longer ignores candidates.
//! 3. A candidate or a leader waits longer for answers, if a member has lately been silent for a while and then spoken
//!    again. Giving up would not help, since the next election needs that same member.
//!
//! All three change only timing, on which Raft's safety does not depend.

use std::{collections::BTreeMap, time::Duration};

use raft::eraftpb::{Message, MessageType};
use tollgate_topology::{NodeId, Now, ReplicaId};

use crate::ReplicaTuning;
use crate::timeouts::{LONGEST_PATIENCE, MOST_DOUBLINGS, SILENCE_MEMORY};

/// An answer is awaited for this many times the longest recent silence.
const PATIENCE_PER_SILENCE: u32 = 3;

#[derive(Default)]
pub(super) struct Silences {
    /// When each member that has lately spoken last did.
    heard: BTreeMap<NodeId, Now>,
    /// The longest recent silence that a member has ended, and when to forget it.
    longest: (Duration, Now),
    /// A moving average of them all.
    usual: Option<Duration>,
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
        self.usual = silence.map(|it| (15 * self.usual.unwrap_or(LONGEST_PATIENCE) + it) / 16);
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

    /// How long rule 3 waits for an answer.
    pub fn patience_ticks(&self, tuning: &ReplicaTuning) -> usize {
        let patience = LONGEST_PATIENCE.min(PATIENCE_PER_SILENCE * self.longest.0);
        (patience.div_duration_f32(tuning.tick) as usize).min(tuning.election_ticks << MOST_DOUBLINGS)
    }

    pub fn are_usually_below(&self, limit: Duration) -> bool {
        self.usual.is_some_and(|it| it < limit)
    }

    pub fn has_heard(&self, node: NodeId, now: Now, within: Duration) -> bool {
        self.heard.get(&node).is_some_and(|&heard| now < heard + within)
    }
}
