//! What a replica learns from its partners when its node starts, on a disk that may be old.
//!
//! The witnesses alone keep it safe. But they may forget too, so it first asks the other voters, and waits a short while for them.
//! It casts no vote in their highest term, and until it has caught up, none for a log behind theirs. Their silence delays nothing more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_probe::{Bug, planted};
use tollgate_topology::{Incarnation, Position, ReplicaId};

use crate::message::RecoveryState;
use crate::timeouts::{ASK_PARTNERS_EVERY, OPTIONAL_REPLY_TIMEOUT};

#[derive(Default)]
pub(crate) struct Startup {
    /// Only answers to this request count.
    round: u64,
    /// Whether each replica that has been heard of has answered. An old disk may name only members that have left.
    answered: BTreeMap<ReplicaId, bool>,
    /// Counted in ticks, so that neither a long replay nor a pause uses it up.
    age: Duration,
    next_request: Duration,
    has_joined: bool,
    /// Every member has answered, so no earlier start of this node can still turn out to rank above this one.
    is_known_to_all: bool,
    term: u64,
    committed: Position,
    /// Where each voter last said that its log ends, and at what age.
    log_ends: BTreeMap<ReplicaId, (Position, Duration)>,
    /// Where the log of the first leader ended that this start has heard.
    target: Option<Position>,
    has_caught_up: bool,
    /// The replica is as old as its process, and was not made later by a message or a split.
    is_from_disk: bool,
    outranked_since_joining: BTreeSet<Incarnation>,
}

impl Startup {
    pub fn new(round: u64, is_from_disk: bool) -> Self {
        Self { round, is_from_disk, ..Self::default() }
    }

    /// For the start during which the replica became a member. It has had nothing to forget.
    pub fn of_new_member() -> Self {
        Self { has_joined: true, is_known_to_all: true, has_caught_up: true, ..Self::default() }
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn note_sender(&mut self, sender: ReplicaId) {
        if !self.has_joined {
            self.answered.entry(sender).or_default();
        }
    }

    pub fn senders(&self) -> impl Iterator<Item = ReplicaId> {
        self.answered.keys().copied().filter(|_| !self.has_joined)
    }

    pub fn awaits(&self, member: ReplicaId) -> bool {
        !self.is_known_to_all && self.answered.get(&member) != Some(&true)
    }

    pub fn take_answer(&mut self, from: ReplicaId, round: u64, theirs: &RecoveryState) {
        self.committed = self.committed.max(theirs.committed);
        if round == self.round {
            self.answered.insert(from, true);
            self.term = self.term.max(theirs.term);
            if !self.has_caught_up && theirs.membership.voters().any(|voter| voter == from) {
                self.log_ends.insert(from, (theirs.last, self.age));
            }
        }
    }

    /// Returns whether it is time to ask again.
    pub fn tick(&mut self, tick: Duration) -> bool {
        self.age += tick;
        self.log_ends
            .retain(|_, (_, heard)| !self.has_caught_up && self.age <= *heard + OPTIONAL_REPLY_TIMEOUT);
        let is_due = !self.has_joined || self.age >= self.next_request;
        if is_due {
            self.next_request = self.age + ASK_PARTNERS_EVERY;
        }
        is_due
    }

    /// Call it once the learners have answered too. One may be alone in knowing of an earlier start.
    pub fn note_known_to_all(&mut self) {
        self.is_known_to_all = true;
    }

    /// If the replica is to take part in Raft from now on, returns the term in which it must not vote.
    pub fn try_join(&mut self, have_voters_answered: bool) -> Option<u64> {
        let may_join =
            have_voters_answered || self.age >= OPTIONAL_REPLY_TIMEOUT || planted(Bug::StartUnasked);
        (may_join && !std::mem::replace(&mut self.has_joined, true)).then_some(self.term)
    }

    pub fn has_joined(&self) -> bool {
        self.has_joined
    }

    /// No log that ends before this is to be elected. A follower may hold a committed entry without knowing so, and therefore all of
    /// its log counts. But it counts only while that voter goes on answering, since nobody else may have the rest.
    pub fn fence(&self) -> Position {
        let highest = self.log_ends.values().map(|&(end, _)| end).fold(self.committed, Position::max);
        if planted(Bug::StartUnasked) { Position::default() } else { highest }
    }

    /// Takes a position that the leader's log has reached.
    pub fn hear_leader(&mut self, reached: Position) {
        self.target.get_or_insert(reached.max(self.committed));
    }

    /// Returns true once, when the replica has caught up.
    pub fn note_applied(&mut self, applied: Position) -> bool {
        self.target.is_some_and(|target| applied >= target)
            && !std::mem::replace(&mut self.has_caught_up, true)
    }

    /// Whether it has applied all that some leader had, at a time since this start.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// Whether any start of this node that a voter reports is likely to have come before this process.
    pub fn meets_earlier_starts(&self) -> bool {
        self.is_from_disk && !self.has_joined
    }

    /// Whether a higher start of this node may have ended long ago, unknown to this disk and to the members that have answered. One
    /// that outranks this start a second time is running.
    pub fn may_have_ended(&mut self, rival: Incarnation) -> bool {
        !self.has_joined || (!self.is_known_to_all && self.outranked_since_joining.insert(rival))
    }

    pub fn ask_afresh(&mut self, round: u64) {
        self.round = round;
        self.answered.values_mut().for_each(|has_answered| *has_answered = false);
    }
}
