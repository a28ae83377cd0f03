//! Stamping entries with [the log's hash](crate::hashes), and choosing the entry that goes with each message.
//!
//! `witnessing::screen` makes the comparisons.

use raft::eraftpb::{Message, MessageType};
use tollgate_topology::{Incarnation, LogHash, Position};

use super::Replica;
use crate::StateMachine;
use crate::disk::Disk;
use crate::hashes::HashedPosition;
use crate::witnessing::LogView;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// `None` if the entry is not in the log, or lies before the last applied one.
    pub fn hash_at(&self, index: u64) -> Option<LogHash> {
        LogView::of(&self.raft, self.state())?.hash_at(index)
    }

    /// Stamps the entries that this replica has made as a leader, before they are stored or sent.
    pub(super) fn stamp_entries(&mut self, incarnation: Incarnation) {
        if let Some(first) = self.raft.first_unstamped() {
            let previous =
                self.hash_at(first - 1).expect("a leader's log ends at or after the applied entry");
            self.raft.stamp_entries(previous, incarnation);
        }
        self.raft.drop_unstamped_appends();
    }

    /// The entry that the recipient of this message is to compare with its own.
    pub(super) fn entry_to_compare(&self, message: &Message) -> Option<HashedPosition> {
        let index = match message.msg_type {
            MessageType::MsgAppend if message.entries.is_empty() => message.index,
            MessageType::MsgAppendResponse if !message.reject => message.index,
            MessageType::MsgHeartbeat => message.commit,
            MessageType::MsgHeartbeatResponse => {
                let last = self.witnessing.without_unsent(self.raft.last_position());
                match self.witnessing.annex_end().filter(|&(end, _)| end > last) {
                    Some(end) => return Some(end),
                    None => last.index,
                }
            }
            _ => return None,
        };
        Some((Position { term: self.raft.term_at(index)?, index }, self.hash_at(index)?))
    }
}
