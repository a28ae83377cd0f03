//! Holding a leader to the entries that the voters *reported* to a [rejoining](super::rejoin) replica.
//!
//! A fence is a position, and a leader that is reverted with its memory can write that position again. A follower that holds
//! the first entry would notice, by [its hash](super::hashes). One whose disk has forgotten the entry must notice too.
//!
//! So each answer to a rejoin names the hash of the voter's last entry. While the replica is fenced, it keeps those that lie
//! beyond its own log, and acts as if it held them.
//!
//! 1. It names them in every envelope. A leader or candidate whose log ends in the term of one, and lacks it, counts nothing
//!    that the replica says. A leader answers a read only once it has applied them.
//! 2. It stores no other entry that the leader of that term sends for the same position. So a log that has reached the fence
//!    agrees with them all, and speaks for them from then on.
//!
//! A vote also names the voter's own last entry, and the first rule applies to that too. So a leader that has written a position
//! twice wins no later term from a voter that knows the first entry, and logs that end in a later term need no check.
//! Nor does one that is released as far as the entry, since of any two released logs one contains the other.

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use tollgate_probe::reached;
use tollgate_topology::Position;

use super::{HashedPosition, Replica};
use crate::StateMachine;
use crate::disk::{Disk, Entry};
use crate::hashes::Stamp;
use crate::io::HostContext;

pub(super) fn is_vote(message: &Message) -> bool {
    use MessageType::{MsgRequestPreVoteResponse, MsgRequestVoteResponse};
    matches!(message.msg_type, MsgRequestVoteResponse | MsgRequestPreVoteResponse) && !message.reject
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Whether this log ends in the term of that entry, and yet does not have it.
    fn lacks_in_last_term(&self, (position, hash): HashedPosition) -> bool {
        position.term == self.raft.last_position().term
            && position > self.released()
            && self.hash_at(position.index) != Some(hash)
    }

    /// Whether a leader or a candidate may count a message, given the entries that its sender holds or has had `reported`.
    pub(super) fn agrees_with_reported(
        &mut self,
        io: &HostContext<D>,
        message: &Message,
        compared: Option<HashedPosition>,
        reported: &[HashedPosition],
    ) -> bool {
        let is_counted = match self.raft.role() {
            StateRole::Leader => message.term == self.raft.term(),
            StateRole::Candidate | StateRole::PreCandidate => is_vote(message),
            StateRole::Follower => false,
        };
        let voters_last = compared.filter(|_| is_vote(message));
        let entries = reported.iter().copied().chain(voters_last).filter(|_| is_counted);
        let Some((lacked, _)) = entries.filter(|&it| self.lacks_in_last_term(it)).max() else { return true };
        reached("hashes: a voter knew of an entry that its leader or candidate lacks");
        if self.raft.role() == StateRole::Leader && lacked.index > self.raft.last_index() {
            self.resign_for_forgotten_entries(io);
        } else if message.term != std::mem::replace(&mut self.lacked_in_term, message.term) {
            tracing::warn!(group = %self.group, ?lacked, "a voter knows of an entry that this log lacks, so its support does not count");
        }
        false
    }

    /// Whether a leader sends an entry of its term in place of one that a voter has reported.
    pub(super) fn replaces_reported(&self, message: &Message) -> bool {
        let replaces = |entry: &Entry, &(position, hash): &HashedPosition| {
            position == Position { term: entry.term, index: entry.index }
                && Stamp::of(entry).is_some_and(|stamp| stamp.hash != hash)
        };
        let mut reported = self.recovery.reported().iter().filter(|it| it.0.term == message.term);
        reported.any(|it| message.entries.iter().any(|entry| replaces(entry, it)))
    }
}
