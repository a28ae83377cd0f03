//! The running hash of a log: how entries carry it, and how much of it a replica remembers.
//!
//! A leader *stamps* each entry with the hash of the log before it and the hash with it. The second covers the leader's
//! incarnation, so two processes that win the same term as one node differ from their first entries on. The rules that use
//! the hashes are in `replica::hashes`.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::{Incarnation, LogHash, Position};

use crate::disk::Entry;
use crate::io::{decode, encode};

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

/// The hashes of an applied log, at each entry from the last that is known to be released.
///
/// No older hash is ever needed. Of any two released logs one contains the other, so a mark at or below a released
/// position is either in this log or was never released.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogHashes(VecDeque<(Position, LogHash)>);

impl LogHashes {
    /// Those of a log that begins after `base`.
    pub fn starting_at(base: Position) -> Self {
        Self([(base, LogHash::default())].into())
    }

    pub(crate) fn released(&self) -> Position {
        self.0[0].0
    }

    pub(crate) fn last(&self) -> LogHash {
        self.0[self.0.len() - 1].1
    }

    pub(crate) fn at(&self, index: u64) -> Option<LogHash> {
        Some(self.0.get(index.checked_sub(self.released().index)? as usize)?.1)
    }

    pub(crate) fn push(&mut self, entry: &Entry) {
        let stamp = Stamp::of(entry).expect("a stored entry has a stamp");
        assert_eq!(stamp.previous, self.last(), "a log has one history");
        self.0.push_back((Position { term: entry.term, index: entry.index }, stamp.hash));
    }

    pub(crate) fn release(&mut self, index: u64) {
        let count = index.saturating_sub(self.released().index).min(self.0.len() as u64 - 1);
        self.0.drain(..count as usize);
        // A replay adds many at once.
        if self.0.capacity() > 64 + 4 * self.0.len() {
            self.0.shrink_to_fit();
        }
    }
}
