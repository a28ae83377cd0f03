//! Checking a Raft message against the log's hashes, before `raft` sees it.
//!
//! Raft takes two entries for the same if their terms and indexes are. But a voter that forgets can elect two leaders of one term,
//! and a leader that is reverted with its memory writes an index again. So no entry is built on, counted or committed by its
//! position alone.

use raft::eraftpb::{Message, MessageType};
use tollgate_probe::{Bug, planted};
use tollgate_topology::Position;

use super::LogView;
use crate::StateMachine;
use crate::disk::{CheckpointHeader, Disk};
use crate::hashes::{HashedPosition, Stamp};

pub(crate) enum Verdict {
    Take,
    Ignore,
    /// The entries from this index on only seem to be the leader's. The message may be taken once they are dropped.
    DropFrom(u64),
    /// One of the two has forgotten something of this term, which only a new term can put right.
    ForceElection,
    /// Two histories have been committed.
    Forked,
}

/// For a message of the replica's term or a later one. `compared` is the sender's entry at the index that the message is about.
pub(crate) fn screen<M: StateMachine, D: Disk>(
    log: Option<&LogView<M, D>>,
    message: &mut Message,
    compared: Option<HashedPosition>,
) -> Verdict {
    if !planted(Bug::CommitByVote) {
        // Votes carry a committed position, which `raft` would believe.
        message.commit_term = 0;
    }
    let is_heartbeat = message.msg_type == MessageType::MsgHeartbeat;
    if is_heartbeat && message.commit > log.map_or(0, |log| log.last().index) {
        return Verdict::ForceElection;
    }
    let Some(log) = log else { return Verdict::Take };
    let lacked = compared.filter(|&entry| !log.contains(entry));
    match message.msg_type {
        MessageType::MsgAppend if !planted(Bug::FollowWithoutHash) => screen_append(log, message, compared),
        MessageType::MsgSnapshot if !planted(Bug::SnapshotWithoutHash) => {
            let header = CheckpointHeader::offered_in(message);
            let last = (header.position, header.hash);
            match log.differs_at(last) {
                true if header.position.index <= log.commit_index() => Verdict::Forked,
                true => Verdict::DropFrom(header.position.index),
                false => Verdict::Take,
            }
        }
        MessageType::MsgHeartbeat if planted(Bug::HeartbeatWithoutHash) => Verdict::Take,
        MessageType::MsgHeartbeat if lacked.is_some() || has_other_term(log, message) => {
            Verdict::ForceElection
        }
        MessageType::MsgHeartbeat => {
            // The leader has no hash for a follower that lags. That one learns of commits from appends.
            message.commit = compared.map_or(0, |(position, _)| position.index);
            Verdict::Take
        }
        MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse
            if lacked.is_some_and(|(position, _)| position.term == message.term) =>
        {
            Verdict::ForceElection
        }
        MessageType::MsgAppendResponse
            if !message.reject && message.index > log.commit_index() && compared == lacked =>
        {
            Verdict::Ignore
        }
        _ => Verdict::Take,
    }
}

/// Whether this log lacks an entry that it has acknowledged, and for which the leader no longer has a hash. The leader would take
/// all its rejections for late ones.
fn has_other_term<M: StateMachine, D: Disk>(log: &LogView<M, D>, heartbeat: &Message) -> bool {
    let acknowledged = Position { term: heartbeat.log_term, index: heartbeat.commit };
    acknowledged.term > 0 && acknowledged.index > log.commit_index() && !log.seems_to_have(acknowledged)
}

fn screen_append<M: StateMachine, D: Disk>(
    log: &LogView<M, D>,
    append: &Message,
    compared: Option<HashedPosition>,
) -> Verdict {
    let before = Position { term: append.log_term, index: append.index };
    let stamped = append.entries.first().and_then(Stamp::of).map(|stamp| (before, stamp.previous));
    let Some(previous) = stamped.or(compared).filter(|it| it.0 == before) else { return Verdict::Ignore };
    let entries = append.entries.iter().filter_map(|entry| {
        Some((Position { term: entry.term, index: entry.index }, Stamp::of(entry)?.hash))
    });
    let Some((conflict, _)) = [previous].into_iter().chain(entries).find(|&it| log.differs_at(it)) else {
        return Verdict::Take;
    };
    if conflict.index <= log.commit_index() {
        // This replica may have learned of a commit and not of its term, so the leader may only be out of date.
        if conflict.index <= append.commit { Verdict::Forked } else { Verdict::ForceElection }
    } else if log.last().term == append.term && !planted(Bug::ReplaceWithinTerm) {
        // The leader may have committed this log's entry, and been reverted since. Its seal does not rule that out.
        Verdict::ForceElection
    } else if log.seems_to_have(conflict) {
        Verdict::DropFrom(conflict.index)
    } else {
        Verdict::Take
    }
}
