//! The messages between a lane and a witness. Each may be lost, duplicated, reordered or very late.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_topology::{GroupId, Incarnation, LogHash, NodeId, Timestamp};

use crate::{Mark, WitnessStart};

/// One lane of one start of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Asker {
    pub node: NodeId,
    pub lane: u8,
    pub incarnation: Incarnation,
}

/// One group's part of a request or of a reply.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    pub group: GroupId,
    /// A reply repeats the request's.
    pub token: u64,
    /// In a request, the mark to take, or `None` only to read. In a reply, the mark that the witness has synced, if any.
    pub mark: Option<Mark>,
    /// Only a request has it. It travels beside the slots, whose bytes are older.
    #[borsh(skip)]
    pub overlap: Overlap,
}

impl fmt::Debug for Slot {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut slot = f.debug_struct("Slot");
        slot.field("group", &self.group).field("token", &self.token).field("mark", &self.mark);
        if self.overlap != Overlap::default() {
            slot.field("overlap", &self.overlap);
        }
        slot.finish()
    }
}

/// What lets a leader send a mark before the last is chosen.
///
/// A witness that has taken an *open* mark also takes an extension of it, under the same number. Any slot that is not open
/// *closes* the mark, and so does a restart. Only a closed mark is final for its number, so **nobody goes on to the next number
/// on the answer to an open slot.**
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Overlap {
    /// The hash in the leader's last mark, if this one is to extend that.
    pub extends: Option<LogHash>,
    pub is_open: bool,
}

/// All that a lane has for one witness at the end of a turn. The lane itself repeats what is not answered.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarkRequest {
    pub asker: Asker,
    /// It rises with each of the asker's requests, and a reply repeats it.
    pub number: u64,
    pub slots: Vec<Slot>,
}

/// Where a witness's replies count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// It has yet to compare its disk with its copies in the archive, and counts only in rosters that name this start.
    Unchecked,
    Checked,
    /// A restore has ended its cluster. It takes no mark and counts nowhere, for good.
    Retired,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarkReply {
    pub asker: Asker,
    pub number: u64,
    pub from: WitnessStart,
    pub standing: Standing,
    /// The process fills this in, since the rules have no clock.
    pub wall_clock: Timestamp,
    pub slots: Vec<Slot>,
}
