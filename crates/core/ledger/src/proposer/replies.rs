//! The replies that a leader has ready.
//!
//! In a large cluster a shard has one or two for each validator in a turn. So they lie in one list, which is sorted when they leave.

use crate::{Requester, ShardReply};

/// The list keeps room for this many after a burst.
const KEPT_ROOM: usize = 1024;

#[derive(Default)]
pub(crate) struct Replies(Vec<(Requester, u64, ShardReply)>);

/// A call, unless its request needs no reply.
#[derive(Clone, Copy)]
pub(super) struct ReplyTo(pub Option<(Requester, u64)>);

impl ReplyTo {
    #[inline]
    pub fn reply(self, replies: &mut Replies, reply: ShardReply) {
        if let Some((requester, call)) = self.0 {
            replies.push(requester, call, reply);
        }
    }
}

impl Replies {
    #[inline]
    pub fn push(&mut self, to: Requester, call: u64, reply: ShardReply) {
        self.0.push((to, call, reply));
    }

    pub fn append(&mut self, mut later: Self) {
        self.0.append(&mut later.0);
    }

    /// Each requester's, in the order in which they came about.
    pub fn take(&mut self) -> Vec<(Requester, Vec<(u64, ShardReply)>)> {
        self.0.sort_by_key(|&(to, ..)| to);
        let runs = self.0.chunk_by(|one, other| one.0 == other.0);
        let all = runs.map(|run| (run[0].0, run.iter().map(|&(_, call, reply)| (call, reply)).collect()));
        let all = all.collect();
        self.0.clear();
        self.0.shrink_to(KEPT_ROOM);
        all
    }
}
