//! Enough of a history to tell it from another, long after their logs are cut.
//!
//! A replica gives up its state, for a snapshot or because it is removed, only to a history that has its last applied entry.
//!
//! A history is a row of *eras*. One begins with each term, and with each entry that notes that a member has left or is back. Two
//! histories that have parted never again begin the same era. So a member that has got past the note of its own absence is judged
//! by its era, and one that has not by the hashes before that note, which are kept. An entry that matches no kept hash is only not
//! known to be lacked, and leaves [a doubt](crate::Doubt).

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::{LogHash, Position, ReplicaId};

use crate::codec::encode;
use crate::hashes::HashedPosition;

const MAX_ERAS: usize = 4096;
/// More entries than a leader makes before it notices that a member is silent.
const MAX_HASHES: usize = 4096;
const MAX_ABSENCES: usize = 8;
/// No machine's piece begins with these bytes.
const PIECE_PREFIX: &[u8] = b"\xff\xfelineage\xfd\xfc\xfb\xfa\xf9\xf8\xf7";

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lineage {
    /// The first entry of each of the latest eras, in order and with no gap.
    eras: VecDeque<HashedPosition>,
    /// The term of the last entry that is in none of them.
    term_before: u64,
    recent: Stretch,
    /// Each member that is away, and the entries among which its log is likely to end.
    absences: VecDeque<(ReplicaId, Stretch)>,
}

/// Half of the log's hash at each of some consecutive entries, the latest first.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Stretch {
    last_index: u64,
    hashes: VecDeque<u32>,
}

impl Stretch {
    /// `None` if it does not reach to that index.
    fn has(&self, (position, LogHash(hash)): HashedPosition) -> Option<bool> {
        let age = self.last_index.checked_sub(position.index)?;
        Some(*self.hashes.get(age as usize)? == hash as u32)
    }
}

/// How far a state has got, and in which era.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryEnd {
    last: HashedPosition,
    /// `None` if the era began before the lineage did.
    first_of_era: Option<HashedPosition>,
}

/// A leader's note of a member.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Attendance {
    /// It has fallen silent, after it had acknowledged the log up to `matched`.
    Absent { member: ReplicaId, matched: u64 },
    /// It has acknowledged the note of its absence.
    Back(ReplicaId),
}

impl Lineage {
    /// Takes the next entry, which follows one of `last_term`.
    pub fn extend(&mut self, last_term: u64, entry: HashedPosition, note: Option<Attendance>) {
        let (Position { term, index }, LogHash(hash)) = entry;
        self.recent.last_index = index;
        self.recent.hashes.truncate(MAX_HASHES - 1);
        self.recent.hashes.push_front(hash as u32);
        if term != last_term || note.is_some() {
            self.begin_era(last_term, entry);
        }
        match note {
            Some(Attendance::Absent { member, .. }) => {
                // The member has applied less than it has acknowledged.
                self.absences.truncate(MAX_ABSENCES - 1);
                self.absences.push_front((member, self.recent.clone()));
            }
            Some(Attendance::Back(member)) => self.absences.retain(|(id, _)| *id != member),
            None => {}
        }
    }

    fn begin_era(&mut self, last_term: u64, first: HashedPosition) {
        if self.eras.is_empty() {
            self.term_before = last_term;
        } else if self.eras.len() == MAX_ERAS {
            self.term_before = self.eras.pop_front().expect("it is full").0.term;
        }
        self.eras.push_back(first);
    }

    /// The index of the note that this member is absent, unless it is back.
    pub fn absent_since(&self, member: ReplicaId) -> Option<u64> {
        self.absences.iter().find(|(id, _)| *id == member).map(|(_, stretch)| stretch.last_index)
    }

    pub fn ending_in(&self, last: HashedPosition) -> HistoryEnd {
        HistoryEnd { last, first_of_era: self.eras.back().copied() }
    }

    /// Whether this history, which ends in `last`, has the other's last entry. `None` if that is unknown.
    pub fn has(&self, last: HashedPosition, other: HistoryEnd) -> Option<bool> {
        if self.lacks(last, other) {
            return Some(false);
        }
        let is_kept = self.stretches().any(|it| it.has(other.last) == Some(true));
        (is_kept || other.last == last || self.eras.contains(&other.last)).then_some(true)
    }

    fn stretches(&self) -> impl Iterator<Item = &Stretch> {
        self.absences.iter().map(|(_, stretch)| stretch).chain([&self.recent])
    }

    fn lacks(&self, last: HashedPosition, other: HistoryEnd) -> bool {
        let Position { term, index } = other.last.0;
        if index >= last.0.index {
            return other.last != last;
        }
        self.stretches().any(|it| it.has(other.last) == Some(false))
            || match self.eras.iter().rfind(|(first, _)| first.index <= index) {
                Some(own) => own.0.term != term || other.first_of_era.is_some_and(|theirs| theirs != *own),
                None if self.eras.is_empty() => last.0.term < term,
                None => self.term_before < term,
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
    use super::*;

    /// An entry's term, which of two rivals won that, and whether it notes an absence.
    type Logged = (u64, u8, bool);

    /// Every log of up to `length` entries, in which each is among the `successors` of the one before.
    fn logs(length: usize, successors: impl Fn(Logged) -> Vec<Logged>) -> Vec<Vec<Logged>> {
        let (mut logs, mut next) = (vec![vec![(1, 0, false)]], 0);
        while let Some(log) = logs.get(next).filter(|it| it.len() < length).cloned() {
            logs.extend(
                successors(log[log.len() - 1]).into_iter().map(|entry| [&log[..], &[entry]].concat()),
            );
            next += 1;
        }
        logs
    }

    /// The lineage leaves out the first `unknown` entries, as after an upgrade, and no entry is recent any more.
    fn applied(log: &[Logged], unknown: u64) -> (Lineage, HashedPosition) {
        let (mut lineage, mut last) = (Lineage::default(), (Position::default(), LogHash::default()));
        for (index, entry @ &(term, _, is_note)) in (1..).zip(log) {
            let (last_term, note) =
                (last.0.term, Attendance::Absent { member: ReplicaId::from_raft(1), matched: 0 });
            last = (Position { term, index }, last.1.followed_by(&[&encode(entry)]));
            if index > unknown {
                lineage.extend(last_term, last, is_note.then_some(note));
            }
        }
        (Lineage { recent: Stretch::default(), ..lineage }, last)
    }

    #[test]
    fn whole_lineages_show_every_fork_and_partial_ones_no_false_one() {
        let logs = logs(5, |last| {
            (last.0 + 1..=4).flat_map(|term| [(term, 0, false), (term, 1, false)]).chain([last]).collect()
        });
        compare(&logs, &logs);
    }

    #[test]
    fn a_note_of_an_absence_shows_every_earlier_fork_within_a_term() {
        let logs = logs(4, |(term, ..)| {
            vec![(term, 0, false), (term, 1, false), (term, 0, true), (term + 1, 0, false)]
        });
        let noted = |log: &Vec<Logged>| {
            let (term, ..) = log[log.len() - 1];
            [&log[..], &[(term, 2, true), (term, 0, false), (term, 0, false), (term, 0, false)]].concat()
        };
        compare(&Vec::from_iter(logs.iter().map(noted)), &logs);
    }

    #[test]
    fn a_lineage_vouches_for_no_entry_that_its_history_lacks() {
        let logs = logs(5, |(term, ..)| {
            vec![(term, 0, false), (term, 1, false), (term, 0, true), (term + 1, 0, false)]
        });
        let (lineages, mut doubts) = (Vec::from_iter(logs.iter().map(|log| (log, applied(log, 0)))), 0);
        for (own, (lineage, last)) in &lineages {
            for (other, (theirs, end)) in &lineages {
                let has = lineage.has(*last, theirs.ending_in(*end));
                assert!(has.is_none_or(|it| it == own.starts_with(other)), "{own:?} and {other:?}");
                doubts += usize::from(has.is_none() && !own.starts_with(other));
            }
        }
        assert!(doubts > 0, "some forks show only in the machines");
    }

    fn compare(logs: &[Vec<Logged>], others: &[Vec<Logged>]) {
        for (own, other) in logs.iter().flat_map(|own| others.iter().map(move |other| (own, other))) {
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
