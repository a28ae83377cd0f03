//! How a witness finds out that it was reverted with its memory.
//!
//! Such a witness still has the incarnation that rosters name, and so counts as one that has forgotten nothing. But a node that
//! has run on remembers its last reply, and shows that to the witness before it asks anything more. A witness that never gave
//! that reply must end its start. The next one is on an old disk, which a [quorum](crate::Roster::is_quorum) allows for.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::Incarnation;

use crate::{Asker, MarkReply};

const MAX_ASKERS: usize = 1 << 20;

/// Says that one start of a witness has answered one request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    from: Incarnation,
    asker: Asker,
    number: u64,
}

impl From<&MarkReply> for Receipt {
    fn from(reply: &MarkReply) -> Self {
        Self { from: reply.from.incarnation, asker: reply.asker, number: reply.number }
    }
}

/// The last request of each asker that one start has answered. One count for all would catch up as others asked.
#[derive(Debug, Clone)]
pub(crate) struct Answered {
    start: Incarnation,
    numbers: BTreeMap<Asker, u64>,
}

impl Answered {
    pub fn by(start: Incarnation) -> Self {
        Self { start, numbers: BTreeMap::new() }
    }

    pub fn note(&mut self, asker: Asker, number: u64) {
        if self.keeps(asker) {
            let last = self.numbers.entry(asker).or_default();
            *last = number.max(*last);
        }
    }

    pub fn lacks(&self, Receipt { from, asker, number }: Receipt) -> bool {
        from == self.start && self.keeps(asker) && self.numbers.get(&asker).is_none_or(|&last| last < number)
    }

    fn keeps(&self, asker: Asker) -> bool {
        self.numbers.len() < MAX_ASKERS || self.numbers.contains_key(&asker)
    }
}
