//! An outline of a committed log, by which two replicas can tell a fork from a delay.
//!
//! Versions and positions order the states of one history. They say nothing about two, and a group has two once it has gone on
//! without a committed entry: after an accepted loss, a false vouch, or a revival by former members. The side that
//! forgot must have held an election to go on. So two histories differ in where some term begins, and the outline keeps
//! that long after the log is truncated. It keeps the changes of membership too, since those decide whether both can serve.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{Membership, Position, era};

use crate::disk::Entry;
use crate::io::encode;

/// About 11 KB. A replica that has missed more elections and changes than this cannot be compared.
const MOST_LANDMARKS: usize = 512;

/// Every replica derives the same one from the same log. A new shard carries on from its source shard's.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// In log order, and never empty. None is missing after the first.
    landmarks: VecDeque<Landmark>,
    /// The index of the last entry that it covers.
    end: u64,
}

/// The first entry of a term, or an entry that changed the membership.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Landmark {
    position: Position,
    is_change: bool,
    /// Two histories may go through the same positions, with other leaders or other members.
    checksum: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kinship {
    /// Our log is the beginning of theirs, or all of it.
    Behind,
    /// Their log is the beginning of ours, or ends before our first landmark.
    Ahead,
    /// Our log ends before their first landmark.
    Unknown,
    /// Each has committed an entry that the other lacks.
    Forked { ours: Branch, theirs: Branch },
}

/// What one history has done since it parted from another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Branch {
    pub changes: usize,
    /// It committed an entry in the last term that the two share, which the other went on without. So the other forgot.
    pub is_original: bool,
}

impl Landmark {
    fn of_change(membership: &Membership) -> Self {
        // A split renames the members' starts, so those are left out.
        let members = Vec::from_iter(membership.members.iter().map(|it| (it.id, it.voter)));
        let checksum = crc32fast::hash(&encode(&(membership.version, members, membership.leaving)));
        Self { position: membership.made_by, is_change: true, checksum }
    }
}

impl Lineage {
    pub fn starting_at(position: Position) -> Self {
        Self { landmarks: [Landmark { position, is_change: false, checksum: 0 }].into(), end: position.index }
    }

    pub(crate) fn note_entry(&mut self, entry: &Entry) {
        self.end = entry.index;
        if self.landmarks.back().is_some_and(|last| last.position.term != entry.term) {
            let position = Position { term: entry.term, index: entry.index };
            let checksum = crc32fast::hash(&[&entry.context[..], &entry.data].concat());
            self.push(Landmark { position, is_change: false, checksum });
        }
    }

    /// Takes the membership that the last entry has made.
    pub(crate) fn note_change(&mut self, membership: &Membership) {
        self.push(Landmark::of_change(membership));
    }

    fn push(&mut self, landmark: Landmark) {
        if self.landmarks.len() == MOST_LANDMARKS {
            self.landmarks.pop_front();
        }
        self.landmarks.push_back(landmark);
    }

    fn first_index(&self) -> u64 {
        self.landmarks.front().map_or(0, |first| first.position.index)
    }

    /// Each loss that an operator accepts raises this.
    pub(crate) fn era(&self) -> u64 {
        self.landmarks.back().map_or(0, |last| era(last.position.term))
    }

    /// Whether this log covers the entry that made the membership, and has another there.
    pub(crate) fn contradicts(&self, membership: &Membership) -> bool {
        (self.first_index() + 1..=self.end).contains(&membership.made_by.index)
            && !self.landmarks.contains(&Landmark::of_change(membership))
    }

    /// `longest_tail` is the most entries that a leader appends beyond its commit index.
    pub(crate) fn compare(&self, other: &Self, longest_tail: u64) -> Kinship {
        let (first, last) = (self.first_index().max(other.first_index()), self.end.min(other.end));
        if self.end < first {
            return if planted(Bug::DeleteUncompared) { Kinship::Behind } else { Kinship::Unknown };
        }
        let [ours, theirs] = [self, other]
            .map(|it| Vec::from_iter(it.landmarks.iter().copied().filter(|it| it.position.index >= first)));
        let shared = ours.iter().zip(&theirs).take_while(|(ours, theirs)| ours == theirs).count();
        let (own_rest, their_rest) = (&ours[shared..], &theirs[shared..]);
        if own_rest.iter().chain(their_rest).all(|it| it.position.index > last) {
            return if self.end <= other.end { Kinship::Behind } else { Kinship::Ahead };
        }

        let term_end = |rest: &[Landmark], end| {
            rest.iter().find(|it| !it.is_change).map_or(end, |next_term| next_term.position.index - 1)
        };
        let (own_end, their_end) = (term_end(own_rest, self.end), term_end(their_rest, other.end));
        // An old disk may hold an uncommitted tail of the shared term, which a later leader of its side then commits. But a
        // tail is short, and has no entry after a change of membership.
        let branch = |rest: &[Landmark], end: u64, others_end: u64| Branch {
            changes: rest.iter().filter(|it| it.is_change).count(),
            is_original: shared > 0
                && (end > others_end + longest_tail
                    || rest.iter().any(|it| (others_end + 1..end).contains(&it.position.index))),
        };
        Kinship::Forked {
            ours: branch(own_rest, own_end, their_end),
            theirs: branch(their_rest, their_end, own_end),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each digit is an entry of that term, and `m` is a change of membership in the term before it.
    fn log(entries: &str) -> Lineage {
        let (mut lineage, mut term) = (Lineage::starting_at(Position { term: 1, index: 1 }), 1);
        for (index, entry) in (2..).zip(entries.chars()) {
            term = entry.to_digit(10).map_or(term, u64::from);
            lineage.note_entry(&Entry { term, index, ..Entry::default() });
            if entry == 'm' {
                lineage.note_change(&Membership { made_by: Position { term, index }, ..Default::default() });
            }
        }
        lineage
    }

    fn originals(ours: &str, theirs: &str) -> [bool; 2] {
        match log(ours).compare(&log(theirs), 3) {
            Kinship::Forked { ours, theirs } => [ours.is_original, theirs.is_original],
            kinship => panic!("{ours} and {theirs} are taken for {kinship:?}"),
        }
    }

    #[test]
    fn a_delay_is_no_fork() {
        let whole = "112m233m3";
        for length in 0..whole.len() {
            assert_eq!(log(&whole[..length]).compare(&log(whole), 3), Kinship::Behind);
            assert_eq!(log(whole).compare(&log(&whole[..length]), 3), Kinship::Ahead);
        }
    }

    #[test]
    fn only_what_cannot_have_been_an_uncommitted_tail_shows_which_history_forgot() {
        assert_eq!(originals("11111", "12222222"), [true, false]);
        assert_eq!(originals("12mmm", "1m1"), [false, true]);
        assert_eq!(originals("1111", "12222"), [false, false]);
        assert_eq!(originals("1m3", "122"), [false, false]);
        assert_eq!(originals("13mm", "12m2"), [false, false]);
    }

    #[test]
    fn logs_are_compared_as_far_back_as_both_remember() {
        let changes = |count| log(&"m".repeat(count));
        let long = changes(MOST_LANDMARKS + 9);
        assert_eq!(changes(20).compare(&long, 3), Kinship::Behind);
        assert!(matches!(log(&"1".repeat(20)).compare(&long, 3), Kinship::Forked { .. }));
        assert_eq!(changes(3).compare(&long, 3), Kinship::Unknown);
        assert_eq!(long.compare(&changes(3), 3), Kinship::Ahead);
    }
}
