//! The [annexes](crate::annex) of a cluster that has ended, on their way to the salvage of a disk whose log reaches them.
//!
//! Nothing that an annex says of itself is believed. An entry counts only if a mark names it or a later one that follows from it,
//! or if the log that has borrowed it wins [the disks' election](super::salvaged_votes).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use protobuf::Message;
use tollgate_topology::{GroupId, LogHash};

use crate::disk::{Corrupt, Disk, Entry};
use crate::hashes::Stamp;
use crate::saved::SavedGroup;

/// Consecutive entries of one shard's annex.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct AnnexPiece {
    pub group: GroupId,
    entries: Vec<Vec<u8>>,
}

impl AnnexPiece {
    /// Every shard's annex on a disk on which no lane runs, in pieces of about `max_bytes`.
    pub fn read_all(disk: &impl Disk, max_bytes: usize) -> Result<Vec<Self>, Corrupt> {
        let mut pieces = Vec::new();
        for stored in disk.stored()? {
            let group = stored.group.without_annex();
            // An annex has no entries if they were damaged.
            let (Ok(SavedGroup::Annex(saved)), Some(last)) =
                (borsh::from_slice(&stored.state), stored.last_index)
            else {
                continue;
            };
            let mut next = saved.first;
            while next <= last && group != GroupId::DIRECTORY {
                let entries = disk.entries(stored.group, next, last + 1, max_bytes);
                next += entries.len() as u64;
                let entries = entries.iter().map(|it| it.write_to_bytes().expect("an entry can be encoded"));
                pieces.push(Self { group, entries: entries.collect() });
            }
        }
        Ok(pieces)
    }
}

/// The entries of any number of annexes, of any histories.
#[derive(Default)]
pub struct SalvagedAnnexes(BTreeMap<(GroupId, u64), Vec<(Stamp, Entry)>>);

impl SalvagedAnnexes {
    pub fn add(&mut self, piece: &AnnexPiece) -> Result<(), Corrupt> {
        for bytes in &piece.entries {
            let stamped = Entry::parse_from_bytes(bytes).ok().and_then(|it| Some((Stamp::of(&it)?, it)));
            let (stamp, entry) = stamped.ok_or_else(|| Corrupt(format!("an annex of {}", piece.group)))?;
            self.0.entry((piece.group, entry.index)).or_default().push((stamp, entry));
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The entries that lead from a log to the one of the latest term and highest index that it can reach.
    pub(super) fn furthest_path(
        &self,
        group: GroupId,
        is_in_log: impl Fn(u64, LogHash) -> bool,
    ) -> Vec<Entry> {
        let mut reached = Vec::<(u64, u64, LogHash)>::new();
        for (stamp, entry) in self.0.range((group, 1)..=(group, u64::MAX)).flat_map(|(_, rivals)| rivals) {
            let before = entry.index - 1;
            let mut latest = reached.iter().rev().take_while(|&&(_, index, _)| index >= before);
            if latest.any(|&(_, _, hash)| hash == stamp.previous) || is_in_log(before, stamp.previous) {
                reached.push((entry.term, entry.index, stamp.hash));
            }
        }
        let furthest = reached.into_iter().max_by_key(|&(term, index, _)| (term, index));
        furthest
            .and_then(|(_, index, hash)| self.path_to(group, (index, hash), is_in_log))
            .unwrap_or_default()
    }

    /// The entries that lead from a log to the one with this index and hash. `None` unless annexes have all of them.
    pub(super) fn path_to(
        &self,
        group: GroupId,
        (mut index, mut hash): (u64, LogHash),
        is_in_log: impl Fn(u64, LogHash) -> bool,
    ) -> Option<Vec<Entry>> {
        let mut path = Vec::new();
        while !is_in_log(index, hash) {
            let (stamp, entry) = self.0.get(&(group, index))?.iter().find(|(it, _)| it.hash == hash)?;
            path.push(entry.clone());
            (index, hash) = (index.checked_sub(1)?, stamp.previous);
        }
        path.reverse();
        Some(path)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_topology::Incarnation;

    use super::*;
    use crate::hashes::hash_of;

    /// A log from index 1 on, with an entry for each digit, which is its term.
    fn log_of(terms: &str) -> Vec<Entry> {
        let mut hash = LogHash::default();
        let entry = |(index, term): (u64, char)| {
            let mut entry = Entry { index, term: term.to_digit(10).unwrap().into(), ..Entry::default() };
            hash = Stamp::put(&mut entry, hash, Incarnation(0));
            entry
        };
        (1..).zip(terms.chars()).map(entry).collect()
    }

    #[test]
    fn only_the_entries_between_a_log_and_a_mark_are_taken() {
        let (group, won, lost) = (GroupId::shard(0, 0), log_of("1133333"), log_of("1122222"));
        let path = |log: &[Entry], annexes: &[&[Entry]]| {
            let mut all = SalvagedAnnexes::default();
            for annex in annexes {
                let entries = annex.iter().map(|it| it.write_to_bytes().unwrap()).collect();
                all.add(&AnnexPiece { group, entries }).unwrap();
            }
            let is_in_log = |index, hash| log.iter().any(|it| (it.index, hash_of(it)) == (index, Some(hash)));
            all.path_to(group, (6, hash_of(&won[5]).unwrap()), is_in_log)
        };
        assert_eq!(path(&won[..3], &[&won[2..]]).unwrap(), won[3..6], "nothing beyond the mark");
        assert_eq!(path(&lost, &[&lost[2..], &won[4..], &won[2..4]]).unwrap(), won[2..6]);
        assert_eq!(path(&won[..2], &[&lost[2..]]), None, "an annex of a history that lost");
        assert_eq!(path(&won[..2], &[&won[3..]]), None, "a gap");
        assert_eq!(path(&lost, &[&won[3..]]), None, "a log that differs where the annex begins");
    }
}
