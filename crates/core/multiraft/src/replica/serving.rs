//! What a leader keeps for as long as it serves.

use raft::ReadState;
use raft::eraftpb::{Message, MessageType};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{GroupId, Now, Position, ReplicaId};

use super::leadership::Heard;
use super::moves::Mover;

/// Exists from when a leader has applied an entry of its own term until it is deposed.
pub(super) struct Serving {
    pub term: u64,
    pub next_proposal: Now,
    read: Option<ReadBatch>,
    pub heard: Heard,
    pub mover: Mover,
}

/// The one batch of reads that is under way.
struct ReadBatch {
    /// It is never used twice, even across restarts, so a late reply to an earlier batch cannot confirm this one.
    context: Vec<u8>,
    /// What was committed then. It is set once a majority has confirmed the batch.
    index: Option<u64>,
    /// The last entry of this term that a confirming follower has. A leader that was reverted with its memory may have
    /// committed that entry, and forgotten so.
    followers_last: u64,
}

impl Serving {
    pub fn new(now: Now, group: GroupId, id: ReplicaId, term: u64) -> Self {
        Self { term, next_proposal: now, read: None, heard: Heard::new(now), mover: Mover::new(group, id) }
    }

    pub fn is_reading(&self) -> bool {
        self.read.is_some()
    }

    pub fn begin_read(&mut self, context: Vec<u8>) {
        self.read = Some(ReadBatch { context, index: None, followers_last: 0 });
    }

    /// Ends the batch if a majority has confirmed it, `applied` is far enough, and the witnesses agree. Returns whether it did.
    pub fn finish_read(&mut self, applied: u64, is_witnessed: impl FnOnce() -> bool) -> bool {
        let is_confirmed =
            |it: &ReadBatch| it.index.is_some_and(|index| index.max(it.followers_last) <= applied);
        self.read.take_if(|batch| is_confirmed(batch) && is_witnessed()).is_some()
    }

    pub fn confirm(&mut self, read: &ReadState) {
        if let Some(batch) = self.read.as_mut().filter(|batch| batch.context == read.request_ctx) {
            batch.index.get_or_insert(read.index);
        }
    }

    /// Takes a member's message, and the `last` entry that it names.
    pub fn hear(&mut self, now: Now, message: &Message, last: Option<Position>) {
        self.heard.note(ReplicaId::from_raft(message.from), now);
        let is_reply = message.msg_type == MessageType::MsgHeartbeatResponse && message.term == self.term;
        if let Some(batch) = self.read.as_mut().filter(|batch| is_reply && batch.context == message.context)
            && let Some(last) =
                last.filter(|last| last.term == self.term && !planted(Bug::ReadBehindFollower))
        {
            batch.followers_last = batch.followers_last.max(last.index);
        }
    }
}
