//! The checksum that guards an entry's data in the nodes' memory, from its proposal to each replica's log and state.
//!
//! **It is verified after each use, and before the result leaves the node.** By then the copy has a checksum of its own: the
//! log's, the link's or the spool's. So no moment is left unguarded. A node that finds a difference stops. Its log has no damaged
//! entry, so its next start is sound.

use crate::disk::Entry;
use crate::hashes::Stamp;

/// In an entry's context, it follows the stamp and precedes the checksum. No group entry begins with this byte.
const CHECKSUMMED: u8 = u8::MAX - 1;

/// The data of a new entry. A machine that wants to check the data does so after it has made this.
pub struct Proposal {
    pub data: Vec<u8>,
    checksum: u32,
}

impl Proposal {
    pub fn new(data: Vec<u8>) -> Self {
        Self { checksum: crc32fast::hash(&data), data }
    }

    /// What its entry carries beside the data.
    pub fn context(&self) -> Vec<u8> {
        [&[CHECKSUMMED][..], &self.checksum.to_le_bytes()].concat()
    }
}

fn checksum_of(entry: &Entry) -> Option<u32> {
    match *Stamp::strip(entry) {
        [CHECKSUMMED, a, b, c, d] => Some(u32::from_le_bytes([a, b, c, d])),
        _ => None,
    }
}

/// Whether the entry is the machine's, and not about the group itself.
pub(crate) fn is_for_machine(entry: &Entry) -> bool {
    Stamp::strip(entry).is_empty() || checksum_of(entry).is_some()
}

/// # Panics
/// If the entry's data has changed since it was proposed.
pub fn verify_entry(entry: &Entry) {
    let is_intact = checksum_of(entry).is_none_or(|it| it == crc32fast::hash(&entry.data));
    assert!(
        is_intact,
        "an entry has changed in memory; test the RAM of this machine and of its shard's leader"
    );
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use raft::eraftpb::Message;
    use tollgate_topology::{Incarnation, LogHash};

    use super::*;
    use crate::message::RaftMessage;

    #[test]
    fn an_entry_that_has_changed_in_memory_is_not_sent() {
        for flip in [0, 1] {
            let mut proposal = Proposal::new(vec![7; 300]);
            proposal.data[200] ^= flip;
            let (context, data) = (proposal.context().into(), proposal.data.into());
            let mut entry = Entry { context, data, ..Entry::default() };
            Stamp::put(&mut entry, LogHash::default(), Incarnation(1));
            let append = RaftMessage(Box::new(Message { entries: vec![entry].into(), ..Message::default() }));
            assert_eq!(catch_unwind(AssertUnwindSafe(|| borsh::to_vec(&append))).is_err(), flip == 1);
        }
    }
}
