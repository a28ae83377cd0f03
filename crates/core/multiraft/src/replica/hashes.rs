//! Comparing this replica's log with marks and with other replicas' logs, by [their hashes](crate::hashes).
//!
//! Raft compares logs by term and index. But two processes of one node can win the same term, and a leader that is reverted
//! with its memory writes a second entry at an index. So a follower stops if its leader has another entry at a position that
//! both hold, and a leader counts an acknowledgement only if it has the same hash there.

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{LogHash, Mark, Position, ReplicaId, last_term_of_era};

use super::Replica;
use super::reported::is_vote;
use crate::disk::{Disk, Entry};
use crate::hashes::Stamp;
use crate::io::HostContext;
use crate::witnessing::Forked;
use crate::{StateMachine, Superseded};

/// How a replica's applied log stands to a mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MarkCheck {
    Contains,
    /// The mark no longer matters. This log is released beyond it, or an operator has accepted its loss.
    TooOld,
    /// The log may yet come to contain it.
    Behind,
    /// The mark is of another history.
    Contradicts,
}

/// An entry of the sender's log, which goes with a Raft message.
pub(crate) type HashedPosition = (Position, LogHash);

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// The last entry that this replica has applied and knows to be released. Only a snapshot can lower it.
    pub fn released(&self) -> Position {
        self.state().map_or_else(Position::default, |state| state.hashes.released())
    }

    /// Takes note that this log is released up to `index`, as far as it is applied.
    pub fn note_released(&mut self, index: u64) {
        if let Some(state) = self.state_mut() {
            state.hashes.release(index);
        }
    }

    pub fn check_mark(&self, mark: &Mark) -> MarkCheck {
        let Some(state) = self.state() else { return MarkCheck::Behind };
        let is_excused = mark.position <= self.excused && self.excused.term < state.applied.term;
        if mark.position <= self.released() || is_excused {
            MarkCheck::TooOld
        } else if mark.position.index > state.applied.index && mark.position.term >= state.applied.term {
            MarkCheck::Behind
        } else if state.hashes.at(mark.position.index) == Some(mark.hash)
            || (planted(Bug::MarkWithoutHash) && self.raft.has_entry(mark.position))
        {
            MarkCheck::Contains
        } else {
            MarkCheck::Contradicts
        }
    }

    /// Carries out an operator's decision to accept the loss of the marks up to `highest`. It gives up the whole of their
    /// [era](tollgate_topology::era) and of this log's, so the next leader begins a new one.
    ///
    /// The marks of an earlier accepted loss may be gone, while the shard's route still shows its era. That era is given up too,
    /// so that a log which lacks it is [seen to have missed it](StateMachine::note_missed_era).
    pub fn excuse_marks(&mut self, io: &mut HostContext<D>, highest: Position) {
        self.search = Default::default();
        let term = last_term_of_era(highest.term.max(self.raft.last_position().term).max(self.heard_term));
        self.learn_excused(io, Position { term, index: u64::MAX });
    }

    /// Takes note that an operator has accepted the loss of the marks up to `highest`. That counts only in a later term,
    /// whose own marks lie above them, so a leader of an earlier one stands again.
    pub fn learn_excused(&mut self, io: &mut HostContext<D>, highest: Position) {
        if highest > self.excused {
            self.excused = highest;
            self.save(io);
        }
        let is_deposed = self.raft.term() < highest.term && self.raft.role() == StateRole::Leader;
        if self.raft.term() < highest.term {
            self.raft.step_down(highest.term);
            self.stop_serving(io);
        }
        self.drop_uncommitted_split();
        if is_deposed {
            self.campaign_eagerly(io);
        }
    }

    /// `None` if the entry is not in the log, or lies before the released one.
    pub fn hash_at(&self, index: u64) -> Option<LogHash> {
        let state = self.state()?;
        if index <= state.applied.index { state.hashes.at(index) } else { self.raft.stamped_hash(index) }
    }

    /// Stamps the entries that this replica has made as a leader, before they are stored or sent.
    pub(super) fn stamp_entries(&mut self, io: &HostContext<D>) {
        if let Some(first) = self.raft.first_unstamped() {
            let previous =
                self.hash_at(first - 1).expect("a leader's log ends at or after the applied entry");
            self.raft.stamp_entries(previous, io.incarnation);
        }
        self.raft.drop_unstamped_appends();
    }

    /// The entry that the recipient of this message is to compare with its own.
    pub(super) fn entry_to_compare(&self, message: &Message) -> Option<HashedPosition> {
        let index = match message.msg_type {
            MessageType::MsgAppend if message.entries.is_empty() => message.index,
            MessageType::MsgAppendResponse if !message.reject => message.index,
            MessageType::MsgHeartbeat if self.witnessing.is_some() => message.commit,
            MessageType::MsgHeartbeatResponse => {
                let last = self.raft.last_position();
                self.witnessing.as_ref().map_or(last, |it| it.without_unsent(last)).index
            }
            _ if is_vote(message) => self.raft.last_index(),
            _ => return None,
        };
        self.hashed_position(index)
    }

    pub(super) fn hashed_position(&self, index: u64) -> Option<HashedPosition> {
        Some((Position { term: self.raft.term_at(index)?, index }, self.hash_at(index)?))
    }

    /// Whether this log has an entry at that term and index, and yet another history.
    pub(super) fn differs_at(&self, (position, hash): HashedPosition) -> bool {
        self.raft.has_entry(position) && self.hash_at(position.index).is_some_and(|own| own != hash)
    }

    /// Whether to give Raft the message, in a cluster without witnesses.
    pub(super) fn admit_without_witnesses(
        &mut self,
        io: &mut HostContext<D>,
        message: &Message,
        compared: Option<HashedPosition>,
        reported: &[HashedPosition],
    ) -> Result<bool, Forked> {
        if self.recovery.forbids(message) {
            return Ok(false);
        }
        if self.is_contradicted_by(message) || self.differs_from_leader(message, compared) {
            return Err(Forked);
        }
        Ok(!self.has_forgotten_entries(io, message)
            && self.agrees_with_follower(io, message, compared)
            && !self.replaces_reported(message)
            && self.agrees_with_reported(io, message, compared, reported))
    }

    /// Whether an append would build on another history than its leader's.
    pub(super) fn differs_from_leader(&self, message: &Message, compared: Option<HashedPosition>) -> bool {
        let before = Position { term: message.log_term, index: message.index };
        let previous = message.entries.first().and_then(Stamp::of).map(|stamp| (before, stamp.previous));
        let entries = message.entries.iter().filter_map(|entry| {
            Some((Position { term: entry.term, index: entry.index }, Stamp::of(entry)?.hash))
        });
        // A log that ends in a term is all its leader's. Only a second leader of that term could replace some of it.
        let replaces = |entry: &Entry| self.raft.term_at(entry.index).is_some_and(|own| own != entry.term);
        let has_second_leader =
            self.raft.last_position().term == message.term && message.entries.iter().any(replaces);
        message.msg_type == MessageType::MsgAppend
            && message.term >= self.raft.term()
            && !planted(Bug::AppendWithoutHash)
            && (has_second_leader
                || compared.into_iter().chain(previous).chain(entries).any(|it| self.differs_at(it)))
    }

    /// Whether a leader may count a follower's reply. If the follower has an entry of this term that this log has never
    /// reached, this process has gone back in time, and gives up the lead.
    pub(super) fn agrees_with_follower(
        &mut self,
        io: &HostContext<D>,
        message: &Message,
        compared: Option<HashedPosition>,
    ) -> bool {
        let is_reply = message.msg_type != MessageType::MsgAppend && message.term == self.raft.term();
        let is_checked = is_reply && self.raft.role() == StateRole::Leader;
        let Some(theirs @ (position, hash)) = compared.filter(|_| is_checked) else { return true };
        if position.term == message.term && position.index > self.raft.last_index() {
            self.resign_for_forgotten_entries(io);
            return false;
        }
        // `raft` has a follower answer an append that begins before its commit index by acknowledging that index, whatever
        // it holds there. Only a heartbeat's reply may name an entry of an earlier term that this log lacks.
        let must_have_it =
            position.term == message.term || message.msg_type == MessageType::MsgAppendResponse;
        // The log may be truncated beyond the released position, but its hashes are kept, and they cover the terms.
        let is_lacked = must_have_it
            && position.index >= self.released().index
            && self.hash_at(position.index) != Some(hash);
        (!is_lacked && !self.differs_at(theirs)) || planted(Bug::AckWithoutHash)
    }

    pub(super) fn resign_for_forgotten_entries(&mut self, io: &HostContext<D>) {
        reached("hashes: a leader had forgotten its own entries");
        tracing::warn!(group = %self.group, "a follower has entries that this leader has forgotten");
        self.raft.step_down(self.raft.term() + 1);
        self.stop_serving(io);
    }

    /// Whether a heartbeat shows that this start has acknowledged entries which it does not have, so that its memory has gone
    /// back in time. The process must then exit, and rejoin as a new start.
    pub(super) fn has_forgotten_entries(&self, io: &mut HostContext<D>, message: &Message) -> bool {
        let has_forgotten = message.msg_type == MessageType::MsgHeartbeat
            && message.term >= self.raft.term()
            && message.commit > self.raft.last_index();
        if has_forgotten && io.superseded.is_none() {
            reached("hashes: a follower had forgotten its own acknowledgement");
            tracing::error!(group = %self.group, "this machine has gone back in time with its memory");
            io.disk.doubt(io.incarnation);
            let reported_by = ReplicaId::from_raft(message.from).node;
            io.superseded = Some(Superseded { group: self.group, reported_by });
        }
        has_forgotten
    }
}
