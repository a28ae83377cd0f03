//! The running hash of a log: how entries carry it.
//!
//! A leader *stamps* each entry with the hash of the log before it and the hash with it. The second covers the leader's
//! incarnation, so two processes that win the same term as one node differ from their first entries on. The rules that use
//! the hashes are in `witnessing::screen`.

use borsh::{BorshDeserialize, BorshSerialize};
use raft::eraftpb::Entry;
use tollgate_topology::{Incarnation, LogHash, Position};

use crate::codec::{decode, encode};

/// An entry of the sender's log, which goes with a Raft message.
pub(crate) type HashedPosition = (Position, LogHash);

/// It begins an entry's context, after [`STAMPED`].
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stamp {
    pub previous: LogHash,
    pub hash: LogHash,
}

/// No other context begins with this byte.
const STAMPED: u8 = u8::MAX;
const STAMP_BYTES: usize = 1 + 2 * size_of::<LogHash>();

impl Stamp {
    /// `None` only for an entry that has yet to leave its leader's Raft.
    pub fn of(entry: &Entry) -> Option<Self> {
        (entry.context.first() == Some(&STAMPED)).then(|| decode(&entry.context[1..STAMP_BYTES]))
    }

    /// The entry's context without its stamp.
    pub fn strip(entry: &Entry) -> &[u8] {
        &entry.context[Self::of(entry).map_or(0, |_| STAMP_BYTES)..]
    }

    /// Stamps an entry that follows a log with the hash `previous`, and returns the new hash.
    pub fn put(entry: &mut Entry, previous: LogHash, leader: Incarnation) -> LogHash {
        let hash = previous.followed_by(&[&encode(&(entry.term, leader)), &entry.context, &entry.data]);
        entry.context = [&encode(&(STAMPED, Self { previous, hash }))[..], &entry.context].concat().into();
        hash
    }
}

/// The hash of the log up to a stored entry.
pub fn hash_of(entry: &Entry) -> Option<LogHash> {
    Stamp::of(entry).map(|stamp| stamp.hash)
}

pub(crate) fn hashed_position(entry: &Entry) -> HashedPosition {
    let hash = hash_of(entry).expect("an entry is stamped before it is sent or stored");
    (Position { term: entry.term, index: entry.index }, hash)
}
