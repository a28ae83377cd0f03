//! The votes that reach a candidate before its own is on its disk.
//!
//! A candidate on a slow disk asks for votes during its sync, so that its voters sync meanwhile. A request promises nothing:
//! its sender may crash, forget the term, and vote for another in it. So the one rule is that **Raft is given no vote until the
//! candidate's own is synced.** To Raft, those votes were merely slow on the network.

use raft::eraftpb::{Message, MessageType};
use tollgate_topology::ReplicaId;

/// At most one from each voter.
#[derive(Default)]
pub(super) struct EarlyVotes(Vec<Message>);

impl EarlyVotes {
    /// Takes a message for a candidate of `term` that has a write under way. Gives it back if Raft may have it now.
    pub fn screen(&mut self, term: u64, message: Message) -> Option<Message> {
        self.0.retain(|vote| vote.term == term);
        match message.msg_type {
            MessageType::MsgRequestVoteResponse if !message.reject && message.term == term => {
                self.forget(ReplicaId::from_raft(message.from));
                self.0.push(message);
                None
            }
            // A grant would wait for the same sync, and so would depose this candidate just as it wins.
            MessageType::MsgRequestPreVote if message.term > term => None,
            _ => Some(message),
        }
    }

    pub fn forget(&mut self, voter: ReplicaId) {
        self.0.retain(|vote| vote.from != voter.to_raft());
    }

    /// Call it once every write is synced.
    pub fn release(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.0)
    }
}
