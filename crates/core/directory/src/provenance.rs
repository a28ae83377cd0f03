//! Which history of the directory a view comes from.
//!
//! A version orders the views of one history. But a directory that has lost the end of its log gives out the same versions
//! again, and former members on old disks may run a second directory. So a view also says which process decided each version,
//! and where the directory has moved. Whoever compares two views can then tell a delay from a fork, and these rules decide:
//!
//! 1. A later [era](tollgate_topology::era()) prevails, as it does between replicas, since an operator has given the other history up.
//!    But an era can be lost together with the archive, so a node takes its view only from a peer that a directory serves, or as rule 3 allows.
//! 2. Within an era, a view is never replaced by one from a history that lacks one of its moves. That is what former members have
//!    forgotten. The exception is a history that began an era of that number later, by the version of the directory's membership.
//! 3. A directory that meets a view of any other history first *passes* it, by giving all its facts higher versions.
//!    It records whose views those were, since a higher version alone does not show which of two histories is the later one.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeBounds;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_topology::{Incarnation, Membership, Position, era};

/// A view that is older than all of these is taken for one of another history, so it casts doubt on newer tokens until the
/// directory has sent it every fact again.
const TENURES_KEPT: usize = 4096;
/// Every node sends its label to each voter once a second, so that names only the latest leaders.
const TENURES_IN_BRIEF: usize = 64;
/// A view by any other author waits for the directory itself, and takes only revocations from its peers.
const PASSED_AUTHORS_KEPT: usize = 64;

/// A version, and the process that decided it. That is `None` for version zero, and if it has been forgotten.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revision {
    pub version: u64,
    pub author: Option<Incarnation>,
}

/// Views that a directory has met, and that its history has never had.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostViews {
    /// The highest of their versions.
    pub(crate) version: u64,
    authors: BTreeSet<Incarnation>,
}

impl LostViews {
    pub(crate) fn add(&mut self, Revision { version, author }: Revision) {
        self.version = self.version.max(version);
        self.authors.extend(author.filter(|_| self.authors.len() < PASSED_AUTHORS_KEPT));
    }
}

/// An era of the directory's log. Two histories that have not seen each other's marks may each begin one of the same number.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Era {
    number: u64,
    /// The version of the first membership that was recorded in it. Former members begin at a lower one than the true members.
    first_membership: u32,
}

/// It may reach beyond the view that holds it, while that is catching up.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Provenance {
    /// The first version that each leading process decided, in order. A process never gives out a version twice.
    tenures: VecDeque<(u64, Incarnation)>,
    /// The entries of the directory's log that removed its own voters.
    moves: Vec<Position>,
    /// That of the directory's log, as of its last recorded membership.
    pub(crate) era: Era,
    /// The directory has moved every fact beyond this version.
    pub(crate) passed: u64,
    /// The processes that had decided the views for which it did so, oldest first.
    passed_authors: VecDeque<Incarnation>,
}

impl Provenance {
    pub(crate) fn revision(&self, version: u64) -> Revision {
        let tenure = self.tenures.iter().rfind(|(first, _)| *first <= version);
        Revision { version, author: tenure.map(|&(_, author)| author) }
    }

    /// Whether the same process decided that version here. The caller checks that this history has reached it.
    pub(crate) fn agrees_with(&self, other: Revision) -> bool {
        other.version == 0 || (other.author.is_some() && self.revision(other.version) == other)
    }

    /// How many of the tenures had begun by this version.
    fn begun_by(&self, version: u64) -> usize {
        self.tenures.partition_point(|&(first, _)| first <= version)
    }

    fn with_tenures(&self, places: impl RangeBounds<usize>) -> Self {
        let tenures = self.tenures.range(places).copied().collect();
        Self { tenures, moves: self.moves.clone(), passed_authors: self.passed_authors.clone(), ..*self }
    }

    /// What a view of this history at that version needs to [catch up](Self::catch_up).
    pub(crate) fn since(&self, version: u64) -> Self {
        self.with_tenures(self.begun_by(version).saturating_sub(1)..)
    }

    /// Takes a later provenance of the same history, and keeps the earlier tenures that it leaves out.
    pub(crate) fn catch_up(&mut self, mut later: Self) {
        let mut tenures = std::mem::take(&mut self.tenures);
        tenures.retain(|(first, _)| later.tenures.front().is_some_and(|(next, _)| first < next));
        tenures.append(&mut later.tenures);
        tenures.drain(..tenures.len().saturating_sub(TENURES_KEPT));
        *self = Self { tenures, ..later };
    }

    pub(crate) fn moves(&self) -> &[Position] {
        &self.moves
    }

    /// Whether eras and moves allow a view of this history to replace one of that.
    pub fn may_replace(&self, other: &Self) -> bool {
        self.may_follow(other.era, &other.moves)
    }

    pub(crate) fn may_follow(&self, era: Era, moves: &[Position]) -> bool {
        let is_later_within_era =
            self.moves.starts_with(moves) || self.era.first_membership > era.first_membership;
        self.era.number > era.number || (self.era.number == era.number && is_later_within_era)
    }

    pub(crate) fn note_era(&mut self, members: &Membership) {
        let number = era(members.made_by.term);
        if number > self.era.number {
            self.era = Era { number, first_membership: members.version };
        }
    }

    pub(crate) fn note_author(&mut self, version: u64, author: Incarnation) {
        if self.tenures.back().is_none_or(|&(_, last)| last != author) {
            if self.tenures.len() == TENURES_KEPT {
                self.tenures.pop_front();
            }
            self.tenures.push_back((version, author));
        }
    }

    pub(crate) fn note_pass(&mut self, lost: &LostViews, passed: u64) {
        self.passed = passed;
        self.passed_authors.retain(|author| !lost.authors.contains(author));
        self.passed_authors.extend(&lost.authors);
        self.passed_authors.drain(..self.passed_authors.len().saturating_sub(PASSED_AUTHORS_KEPT));
    }

    /// Whether the directory has met that author's history, and chosen this one.
    fn has_passed(&self, Revision { version, author }: Revision) -> bool {
        version <= self.passed && author.is_some_and(|author| self.passed_authors.contains(&author))
    }

    pub(crate) fn note_move(&mut self, at: Position) {
        self.moves.push(at);
    }
}

/// A view's version and provenance, which is all that is needed to compare it with another.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewLabel {
    pub version: u64,
    pub provenance: Provenance,
}

impl ViewLabel {
    pub fn revision(&self) -> Revision {
        self.provenance.revision(self.version)
    }

    /// This label with only its latest leaders. A view from before those disputes it, so its owner must check
    /// whether it [has had](Self::has_had) that view.
    pub fn in_brief(&self) -> Self {
        let end = self.provenance.begun_by(self.version);
        let provenance = self.provenance.with_tenures(end.saturating_sub(TENURES_IN_BRIEF)..end);
        Self { version: self.version, provenance }
    }

    /// Whether that view is this one, or an earlier one of the same history.
    pub fn contains(&self, other: &Self) -> bool {
        self.has_had(other.revision())
    }

    /// The same for a view at this revision.
    pub fn has_had(&self, revision: Revision) -> bool {
        revision.version <= self.version && self.provenance.agrees_with(revision)
    }

    /// Whether a node that has that view should take this one from a peer. Between two histories only the directory
    /// can choose, and it does so by passing the one that it has lost. A later era is not enough, since that may be lost too.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.version > other.version && self.succeeds(other)
    }

    /// Whether this view replaces that one, provided that its era has not been lost.
    pub fn is_ahead_by_an_era(&self, other: &Self) -> bool {
        self.version > other.version && self.provenance.era.number > other.provenance.era.number
    }

    /// Whether a node that has that view cannot take this one, and cannot dismiss it either.
    pub fn disputes(&self, other: &Self) -> bool {
        !self.supersedes(other) && !other.contains(self) && !other.is_later_than(self)
    }

    fn is_later_than(&self, other: &Self) -> bool {
        self.provenance.era.number > other.provenance.era.number || self.succeeds(other)
    }

    /// Whether this history has had that view, or has been chosen over it.
    fn succeeds(&self, other: &Self) -> bool {
        self.provenance.may_replace(&other.provenance)
            && (self.contains(other) || self.provenance.has_passed(other.revision()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each leader decides two versions.
    fn after_leaders(count: u64) -> ViewLabel {
        let mut provenance = Provenance::default();
        (1..=count).for_each(|leader| provenance.note_author(2 * leader - 1, Incarnation(leader)));
        ViewLabel { version: 2 * count, provenance }
    }

    #[test]
    fn a_view_that_catches_up_knows_the_same_leaders_as_the_directory() {
        for (known, later) in [(0, 3), (3, 3), (3, 200), (4000, 5000), (5000, 5001)] {
            let (mut view, directory) = (after_leaders(known), after_leaders(later).provenance);
            let news = directory.since(view.version);
            assert!(news.tenures.len() as u64 <= later - known + 1);
            view.provenance.catch_up(news);
            assert_eq!(view.provenance, directory);
        }
    }

    #[test]
    fn a_view_that_is_too_old_to_compare_is_neither_replaced_nor_dismissed() {
        let (old, new) = (after_leaders(1), after_leaders(1 + TENURES_KEPT as u64));
        assert!(!new.supersedes(&old) && old.disputes(&new) && !new.has_had(old.revision()));
    }
}
