//! Where each term of a history began, so that two histories can be told apart long after their logs are cut.
//!
//! A replica gives up its state, for a snapshot or because it is removed, only to a history that has its last applied entry.
//! Histories that part within one term look alike here, which takes a leader that was reverted with its memory.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::Position;

use crate::codec::encode;
use crate::hashes::HashedPosition;

/// The first format in which lineages are stored and compared.
pub(crate) const LINEAGE_FORMAT: u16 = 26;
const MAX_TERMS: usize = 4096;
/// No machine's piece begins with these bytes.
const PIECE_PREFIX: &[u8] = b"\xff\xfelineage\xfd\xfc\xfb\xfa\xf9\xf8\xf7";

/// The first entry of each of the latest terms, in order and with no gap.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lineage(VecDeque<HashedPosition>);

/// How far a state has got, and under which leader.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryEnd {
    last: HashedPosition,
    /// `None` if the term began before the lineage did.
    first_of_term: Option<HashedPosition>,
}

impl Lineage {
    pub fn begin_term(&mut self, first: HashedPosition) {
        if self.0.len() == MAX_TERMS {
            self.0.pop_front();
        }
        self.0.push_back(first);
    }

    pub fn ending_in(&self, last: HashedPosition) -> HistoryEnd {
        HistoryEnd { last, first_of_term: self.0.back().copied() }
    }

    /// Whether this history, which ends in `last`, is known to lack the other's last entry.
    pub fn lacks(&self, last: HashedPosition, other: HistoryEnd) -> bool {
        let Position { term, index } = other.last.0;
        if index >= last.0.index {
            return other.last != last;
        }
        match self.0.iter().rfind(|(first, _)| first.index <= index) {
            Some(own) => own.0.term != term || other.first_of_term.is_some_and(|theirs| theirs != *own),
            None => self.0.front().map_or(last.0.term < term, |(first, _)| first.term <= term),
        }
    }

    /// What a checkpoint has before the machine's first piece.
    pub fn to_prefix(&self) -> Vec<u8> {
        [PIECE_PREFIX, &encode(self)].concat()
    }

    /// Becomes the lineage with which a piece begins, if any, and returns the machine's part.
    pub fn take_from<'a>(&mut self, piece: &'a [u8]) -> &'a [u8] {
        let Some(mut rest) = piece.strip_prefix(PIECE_PREFIX) else { return piece };
        *self = Self::deserialize(&mut rest).expect("replicas read only what replicas wrote");
        rest
    }
}

#[cfg(test)]
mod tests {
    use tollgate_topology::LogHash;

    use super::*;

    /// Every log of up to five entries, each given by its term and by which of two rivals won that.
    fn logs() -> Vec<Vec<(u64, u8)>> {
        let (mut logs, mut next) = (vec![vec![(1, 0)]], 0);
        while let Some(log) = logs.get(next).filter(|it| it.len() < 5).cloned() {
            let last = log[log.len() - 1];
            let later = (last.0 + 1..=4).flat_map(|term| [(term, 0), (term, 1)]);
            logs.extend(later.chain([last]).map(|entry| [&log[..], &[entry]].concat()));
            next += 1;
        }
        logs
    }

    /// The lineage leaves out the first `unknown` entries, as after an upgrade.
    fn applied(log: &[(u64, u8)], unknown: u64) -> (Lineage, HashedPosition) {
        let (mut lineage, mut last) = (Lineage::default(), (Position::default(), LogHash::default()));
        for (index, &(term, leader)) in (1..).zip(log) {
            let is_first = term != last.0.term;
            last = (Position { term, index }, last.1.followed_by(&[&encode(&(term, leader))]));
            if is_first && index > unknown {
                lineage.begin_term(last);
            }
        }
        (lineage, last)
    }

    #[test]
    fn whole_lineages_show_every_fork_and_partial_ones_no_false_one() {
        let logs = logs();
        for (own, other) in logs.iter().flat_map(|own| logs.iter().map(move |other| (own, other))) {
            let lacks = |unknown: [u64; 2]| {
                let ((own, last), (other, end)) = (applied(own, unknown[0]), applied(other, unknown[1]));
                own.lacks(last, other.ending_in(end))
            };
            match own.starts_with(other) {
                true => assert!(!(0..36).any(|it| lacks([it / 6, it % 6])), "{own:?} has {other:?}"),
                false => assert!(lacks([0, 0]), "{own:?} lacks {other:?}"),
            }
        }
    }
}
