//! The newest entries of a replica whose log does not reach them yet.
//!
//! A shard whose majority includes a replica that is far behind would commit nothing until that one had caught up. So its leader
//! also sends it the new entries, which it syncs here and acknowledges. The rules are modelled in `tollgate_witness_model::gaps`.
//!
//! 1. An annex begins after a committed entry, so no acknowledgement stands for an entry that only the leader has.
//! 2. It grows only at its end, and stays until the log has passed it, or a majority's logs have all of it.
//! 3. It counts as the end of the log in votes, reads and musters. Its replica does not stand meanwhile.
//! 4. It is lent to any member that has no leader. The longest log of a majority can then be made whole.
//! 5. No change of members or range commits through an annex, so those find every earlier entry in a majority's logs.
//!
//! The disk keeps an annex as the log of [another group ID](GroupId::annex).

use std::collections::VecDeque;

use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{GroupId, LogHash, Position, ReplicaId};

use crate::codec::encode;
use crate::disk::{Disk, Entry, LogWrite};
use crate::hashes::{HashedPosition, Stamp, hashed_position};
use crate::io::LogWriter;
use crate::saved::{SavedAnnex, SavedGroup};

const LOAD_BYTES: usize = 1 << 20;

/// It has at least one entry.
pub(crate) struct Annex {
    group: GroupId,
    saved: SavedAnnex,
    /// Of the log before the first entry.
    previous: LogHash,
    /// The term of each entry, and the log's hash with it.
    entries: Vec<(u64, LogHash)>,
    bytes: u64,
    /// The log jobs that are under way, each with the first index that it writes.
    unsynced: VecDeque<(u64, u64)>,
}

/// Consecutive entries of a sealed leader's log, and what that leader knows.
pub(crate) struct AnnexAppend<'a> {
    pub term: u64,
    pub commit: u64,
    pub entries: &'a [Entry],
}

#[derive(Debug, PartialEq)]
pub(crate) enum Refusal {
    /// The leader is to send its entries from this index on.
    Wants(u64),
    /// The leader has forgotten an entry of its own term, which it may have committed.
    LeaderHasForgotten,
    /// The leader contradicts a committed entry. The replica will find that out when its log gets there.
    Contradicted,
}

impl Annex {
    pub fn begin(
        group: GroupId,
        owner: ReplicaId,
        append: AnnexAppend,
        log: &mut LogWriter,
    ) -> Result<Self, Refusal> {
        let first = &append.entries[0];
        if first.index > append.commit + 1 && !planted(Bug::AnnexAnywhere) {
            return Err(Refusal::Wants(append.commit + 1));
        }
        let saved = SavedAnnex { owner, first: first.index, term: append.term, commit: first.index - 1 };
        let mut annex = Self::before(group, saved, first);
        annex.append(append, log)?;
        reached("annex: begun");
        Ok(annex)
    }

    fn before(group: GroupId, saved: SavedAnnex, first: &Entry) -> Self {
        let previous = Stamp::of(first).expect("a leader stamps what it sends").previous;
        Self { group, saved, previous, entries: Vec::new(), bytes: 0, unsynced: VecDeque::new() }
    }

    pub fn load(group: GroupId, saved: SavedAnnex, last: u64, disk: &impl Disk) -> Self {
        reached("annex: loaded at a start");
        let read = |next| disk.entries(group.annex(), next, last + 1, LOAD_BYTES);
        let mut annex = Self::before(group, saved, &disk.entries(group.annex(), saved.first, last + 1, 0)[0]);
        while annex.end() <= last {
            annex.push(&read(annex.end()));
        }
        annex
    }

    fn push(&mut self, entries: &[Entry]) {
        self.entries
            .extend(entries.iter().map(hashed_position).map(|(position, hash)| (position.term, hash)));
        self.bytes += entries.iter().map(|it| it.data.len() as u64).sum::<u64>();
    }

    /// Returns the last of these entries, up to which the annex is now the leader's log.
    pub fn append(&mut self, append: AnnexAppend, log: &mut LogWriter) -> Result<HashedPosition, Refusal> {
        let AnnexAppend { term, commit, entries } = append;
        let entries = &entries[entries.partition_point(|it| it.index < self.first())..];
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else {
            return Err(Refusal::Wants(self.first()));
        };
        if first.index > self.end() {
            return Err(Refusal::Wants(self.end()));
        }
        let follows = self.hash_at(first.index - 1) == Stamp::of(first).map(|it| it.previous);
        let new = &entries[entries.iter().take_while(|it| self.contains(hashed_position(it))).count()..];
        let differs_at = if follows { new.first().map(|it| it.index) } else { Some(first.index - 1) };
        match differs_at.filter(|&index| index < self.end()) {
            Some(index) if index <= self.saved.commit => return Err(Refusal::Contradicted),
            Some(_) if self.last().0.term == term && !planted(Bug::ReplaceAnnexWithinTerm) => {
                return Err(Refusal::LeaderHasForgotten);
            }
            Some(_) if !follows => return Err(Refusal::Wants(self.saved.commit + 1)),
            Some(_) => reached("annex: a later leader replaced entries"),
            None => {}
        }
        if let Some(first) = new.first() {
            self.entries.truncate((first.index - self.first()) as usize);
            self.push(new);
            self.unsynced.push_back((log.next_job(), first.index));
            log.push(LogWrite::Append(self.group.annex(), new.to_vec()));
        }
        (self.saved.term, self.saved.commit) = (term, self.saved.commit.max(commit.min(last.index)));
        log.push(LogWrite::State(self.group.annex(), encode(&SavedGroup::Annex(self.saved))));
        Ok(hashed_position(last))
    }

    pub fn logged(&mut self, synced: u64) {
        while self.unsynced.pop_front_if(|(job, _)| *job <= synced).is_some() {}
    }

    /// The synced entries from `first` on. They may be none.
    pub fn read(&self, disk: &impl Disk, first: u64, max_bytes: usize) -> Vec<Entry> {
        let end = self.unsynced.iter().map(|&(_, index)| index).fold(self.end(), u64::min);
        match (self.first()..end).contains(&first) {
            true => disk.entries(self.group.annex(), first, end, max_bytes),
            false => Vec::new(),
        }
    }

    pub fn first(&self) -> u64 {
        self.saved.first
    }

    fn end(&self) -> u64 {
        self.first() + self.entries.len() as u64
    }

    pub fn last(&self) -> HashedPosition {
        let &(term, hash) = self.entries.last().expect("an annex has an entry");
        (Position { term, index: self.end() - 1 }, hash)
    }

    /// The term of the last leader that has added to it.
    pub fn term(&self) -> u64 {
        self.saved.term
    }

    /// The last index up to which it is known to be committed.
    pub fn commit(&self) -> u64 {
        self.saved.commit
    }

    /// All that it has taken, including what was replaced.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// It also knows the hash just before its first entry.
    pub fn hash_at(&self, index: u64) -> Option<LogHash> {
        match (index + 1).checked_sub(self.first())? {
            0 => Some(self.previous),
            count => self.entries.get(count as usize - 1).map(|&(_, hash)| hash),
        }
    }

    pub fn contains(&self, (position, hash): HashedPosition) -> bool {
        self.hash_at(position.index) == Some(hash)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_topology::{Incarnation, NodeId};

    use super::*;

    /// A log from index 1 on, with an entry for each digit, which is its term.
    fn log_of(terms: &str, leader: u64) -> Vec<Entry> {
        let mut hash = LogHash::default();
        let entry = |(index, term): (u64, char)| {
            let mut entry = Entry { index, term: term.to_digit(10).unwrap().into(), ..Entry::default() };
            hash = Stamp::put(&mut entry, hash, Incarnation(if index > 4 { leader } else { 0 }));
            entry
        };
        (1..).zip(terms.chars()).map(entry).collect()
    }

    #[test]
    fn an_annex_begins_at_the_commit_and_gives_way_only_to_a_later_term() {
        let (owner, log) = (ReplicaId { serial: 0, node: NodeId(1) }, &mut LogWriter::default());
        let (first, reverted, next) = (log_of("111111", 0), log_of("111111", 1), log_of("1111222", 0));
        let append = |term, commit, entries| AnnexAppend { term, commit, entries };
        let begin =
            |commit, log| Annex::begin(GroupId::DIRECTORY, owner, append(1, commit, &first[3..]), log);
        assert_eq!(begin(2, &mut LogWriter::default()).err(), Some(Refusal::Wants(3)));
        let mut annex = Annex::begin(GroupId::DIRECTORY, owner, append(1, 3, &first[3..]), log).unwrap();

        assert_eq!(annex.append(append(1, 3, &reverted[4..]), log), Err(Refusal::LeaderHasForgotten));
        assert_eq!(annex.append(append(2, 1, &next[1..3]), log), Err(Refusal::Wants(4)));
        assert_eq!(annex.append(append(2, 3, &next[6..]), log), Err(Refusal::Wants(4)));
        assert_eq!(annex.append(append(2, 6, &next[1..]), log), Ok(hashed_position(&next[6])));
        assert_eq!(annex.append(append(3, 3, &first[4..]), log), Err(Refusal::Contradicted));
        assert_eq!((annex.first(), annex.commit(), annex.last()), (4, 6, hashed_position(&next[6])));
    }
}
