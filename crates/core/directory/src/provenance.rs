//! Which history of the directory a view comes from.
//!
//! A version orders the views of one history. But a directory that has lost the end of its log gives out the same versions
//! again, and former members on old disks may run a second directory. So a view also says which process decided each version,
//! and where the directory has moved. Whoever compares two views can then tell a delay from a fork, and these rules decide:
//!
//! 1. A later [era](tollgate_topology::era()) prevails, as it does between replicas, since an operator has given the other history up.
//! 2. Within an era, a view is never replaced by one from a history that lacks one of its moves. That is what former members have
//!    forgotten. The exception is a history that began an era of that number later, by the version of the directory's membership.
//! 3. A directory that meets a view of any other history first *passes* it, by giving all its facts higher versions.
//!    It records whose views those were, since a higher version alone does not show which of two histories is the later one.

use std::collections::{BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_topology::{Incarnation, Membership, Position, era};

/// A view that is older than all of these is taken for one of another history, so it waits for the directory to send every fact again.
const TENURES_KEPT: usize = 64;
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

    fn has_forgotten(&self, version: u64) -> bool {
        self.tenures.len() == TENURES_KEPT && self.revision(version).author.is_none()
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
    /// Whether that view is this one, or an earlier one of the same history.
    pub fn contains(&self, other: &Self) -> bool {
        other.version <= self.version && self.provenance.agrees_with(other.provenance.revision(other.version))
    }

    /// Whether a node that has that view should take this one from a peer. Between two histories of one era only the
    /// directory can choose, and it does so by passing the one that it has lost.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.version > other.version && self.is_later_than(other)
    }

    /// Whether a node that has that view cannot take this one, and cannot dismiss it either. It dismisses one that is too old to
    /// compare, or a node that has been away for long would cast doubt on every newer token.
    pub fn disputes(&self, other: &Self) -> bool {
        let theirs = &other.provenance;
        self.may_rival(other) && !(theirs.may_replace(&self.provenance) && theirs.has_forgotten(self.version))
    }

    /// Whether neither view is known to be the later one.
    pub fn may_rival(&self, other: &Self) -> bool {
        !self.supersedes(other) && !other.contains(self) && !other.is_later_than(self)
    }

    fn is_later_than(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.provenance, &other.provenance);
        ours.may_replace(theirs)
            && (self.contains(other)
                || ours.era.number > theirs.era.number
                || ours.has_passed(theirs.revision(other.version)))
    }
}
