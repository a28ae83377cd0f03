//! What a witness keeps for each group.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::Expiry;
use tollgate_topology::{IdRange, LogHash, Position, Timestamp};

use crate::Roster;

/// Orders the marks of one group. An absent mark is below all others.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct MarkNumber {
    pub roster: u64,
    pub count: u64,
}

/// The sender of a mark. Two processes may win one term if a voter has forgotten its vote, but their hashes differ.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leader {
    pub term: u64,
    /// The hash of its log at the term's first entry.
    pub hash: LogHash,
}

/// No payment that a shard accepts up to a marked entry lies above these. A mark is made before its entries are applied, so
/// the bounds count writes that will be refused. They are zero for the directory.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bounds {
    pub serial: u64,
    pub time: Timestamp,
    pub expiry: Expiry,
}

/// A leader's statement of how far its group's log has got.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// The witnesses to which it was sent.
    pub roster: Roster,
    /// Counts the roster's marks from 1.
    pub count: u64,
    /// The sender's term once a quorum has its first seal, and until then the highest rank that it has read in this roster.
    /// A mark of a lower rank may be of a history that lost.
    pub rank: u64,
    pub leader: Leader,
    /// The last entry that it covers.
    pub position: Position,
    /// The hash of the log up to that entry.
    pub hash: LogHash,
    /// Set if that entry begins another roster, whose witnesses may have later marks.
    pub successor: Option<Roster>,
    /// The group's range once that entry is applied. A shard that it has split off begins with the roster of the split.
    pub range: IdRange,
    pub bounds: Bounds,
}

impl Mark {
    /// Of a quorum's marks, those with the highest cover all that is committed.
    pub fn precedence(&self) -> (u64, u64) {
        (self.roster.number, self.rank)
    }

    /// Whether it has the same number and sender, and goes further. Only a hash can show that both are of one log.
    pub fn continues(&self, earlier: &Self) -> bool {
        (self.number(), self.leader, self.rank) == (earlier.number(), earlier.leader, earlier.rank)
            && self.position.index > earlier.position.index
    }

    pub fn number(&self) -> MarkNumber {
        MarkNumber { roster: self.roster.number, count: self.count }
    }
}
