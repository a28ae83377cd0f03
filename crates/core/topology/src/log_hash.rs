//! The hash by which logs are compared.

use std::hash::Hasher;

use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip::SipHasher13;

/// A running hash of a group's log. Raft takes two logs for equal if they have one term at an index, which is no longer so
/// once a node has run twice or gone back in time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LogHash(pub u64);

impl LogHash {
    /// The hash of this log, followed by an entry that consists of these parts.
    pub fn followed_by(self, parts: &[&[u8]]) -> Self {
        let mut hasher = SipHasher13::new();
        hasher.write(&self.0.to_le_bytes());
        for part in parts {
            hasher.write(&(part.len() as u64).to_le_bytes());
            hasher.write(part);
        }
        Self(hasher.finish())
    }
}
