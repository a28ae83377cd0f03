//! Reading the disk of a cluster that has ended: each shard's state, as far as its log is proved to be the group's history.
//!
//! A log may end in entries that were acked, though the disk never learned of their commit, or in entries that another leader
//! replaced. The marks of the retired witnesses tell the two apart. Those of the highest precedence all lie in one log, and the
//! furthest covers all that was committed. So this takes what they cover, as the group's next leader would have had to.

use std::collections::BTreeMap;

use tollgate_topology::{GroupId, IdRange, LogHash, Membership, Now, Position, ReplicaId};
use tollgate_witness_rules::Mark;

use super::recover::{FOUNDED_AT, FoundingGroup};
use super::replay::REPLAY_BYTES;
use super::salvaged_annexes::SalvagedAnnexes;
use crate::StateMachine;
use crate::disk::{Author, Authors, Corrupt, Disk, Entry, Roster, StoredGroup};
use crate::group_entry::{GroupEntry, changed};
use crate::hashes::Stamp;
use crate::saved::{SavedGroup, SavedReplica};
use crate::state::AppliedState;

/// Each group's marks of the highest precedence, from a quorum of retired witnesses.
pub type LastMarks = BTreeMap<GroupId, Vec<Mark>>;

/// How much of each log to apply.
#[derive(Clone, Copy)]
pub enum SalvageExtent<'a> {
    /// What these marks cover, or the disk knows to be committed. The log goes on through annexes that lead to a mark.
    Proved(&'a LastMarks, &'a SalvagedAnnexes),
    /// Every entry, and the furthest that the log can borrow from annexes. An [election](crate::Election) must then show whether
    /// it could have led.
    WholeLog(&'a SalvagedAnnexes),
}

pub struct SalvagedShard<M> {
    pub group: GroupId,
    pub machine: M,
    /// It has reached the furthest mark, so no other disk has more.
    pub is_complete: bool,
    /// `None` if the disk has no such replica yet, or it has stopped for another history.
    pub replica: Option<ReplicaId>,
    pub range: IdRange,
    /// The last entry that was applied, and the log's hash there.
    pub last: (Position, LogHash),
    /// Each one from the last entry that the disk knows to be committed on.
    pub memberships: Vec<Membership>,
}

/// Rebuilds the shards of a disk on which no lane runs, one at a time. It writes to the disk as a start does.
pub struct Salvage<'a, M, D, N> {
    disk: D,
    extent: SalvageExtent<'a>,
    new_machine: N,
    stored: BTreeMap<GroupId, (SavedReplica, StoredGroup)>,
    /// The first states of the founding groups, and of the new shards that splits have made so far.
    first_states: BTreeMap<GroupId, AppliedState<M>>,
    last_author: Author,
}

/// What a disk holds beyond a state.
struct Log<'a, H> {
    /// The state's last entry.
    applied: Position,
    commit: u64,
    last: u64,
    /// The first entry of each term.
    terms: &'a [Position],
    /// For the indexes from `applied` to `last`.
    hash_at: H,
}

impl<'a, M: StateMachine, D: Disk, N: Fn(IdRange) -> M> Salvage<'a, M, D, N> {
    /// `founding` is as for a start, and `seed` is new.
    pub fn begin(
        disk: D,
        (founding, new_machine): (Vec<FoundingGroup<M>>, N),
        extent: SalvageExtent<'a>,
        seed: u64,
    ) -> Result<Self, Corrupt> {
        let mut stored = BTreeMap::new();
        for mut group in disk.stored()?.into_iter().filter(|it| it.group != GroupId::DIRECTORY) {
            let saved = borsh::from_slice(&group.state);
            let saved = saved.map_err(|_| Corrupt(format!("the state of {}", group.group)))?;
            if let (SavedGroup::Alive(saved), None) = (saved, group.dropped_at) {
                group.checkpoint.take_if(|header| !header.membership.includes(saved.id));
                stored.insert(group.group, (saved, group));
            }
        }
        let (first_states, last_author) = (BTreeMap::new(), Author(seed));
        let mut salvage = Self { disk, extent, new_machine, stored, first_states, last_author };
        for FoundingGroup { route, mut machine } in founding {
            if salvage.stored.contains_key(&route.group) {
                machine.open_history(Authors::default(), salvage.new_author());
                // A salvaged state commits nothing more, so it needs no witnesses.
                let state = AppliedState::new(
                    machine,
                    route.range,
                    route.membership,
                    Roster::founding([]),
                    FOUNDED_AT,
                );
                salvage.first_states.insert(route.group, state);
            }
        }
        Ok(salvage)
    }

    /// A source shard comes before its new shards. It fails if the disk has committed what the marks rule out.
    pub fn next_shard(&mut self) -> Result<Option<SalvagedShard<M>>, Corrupt> {
        let with_checkpoint = self.stored.values().filter(|(_, it)| it.checkpoint.is_some());
        let groups = with_checkpoint.map(|(_, it)| it.group).chain(self.first_states.keys().copied());
        let Some(group) = groups.min_by_key(|it| it.first()) else { return Ok(None) };
        let (stored, first_state) = (self.stored.remove(&group), self.first_states.remove(&group));
        let mut state = match stored.as_ref().and_then(|(_, it)| it.checkpoint.as_ref()) {
            Some(header) => {
                let mut state =
                    AppliedState::restored((self.new_machine)(header.range), header, self.new_author());
                self.disk.load_checkpoint(group, &mut |piece| state.load_piece(piece))?;
                state
            }
            None => first_state.expect("it has one or the other"),
        };

        let (applied, hash) = (state.applied, state.hash);
        let stamp_at = |index| {
            let entries = self.disk.entries(group, index, index + 1, 0);
            Stamp::of(&entries[0]).expect("a stored entry has a stamp")
        };
        let hash_at = |index| if index == applied.index { hash } else { stamp_at(index).hash };
        let mut log = Log { applied, commit: applied.index, last: applied.index, terms: &[], hash_at };
        // A snapshot may be in place beside a log that it has replaced.
        if let Some((saved, StoredGroup { last_index: Some(last), terms, .. })) = &stored
            && (saved.base.index..*last).contains(&applied.index)
            && stamp_at(applied.index + 1).previous == hash
        {
            (log.commit, log.last, log.terms) = (saved.commit.clamp(applied.index, *last), *last, terms);
        }
        let contradiction = || Corrupt(format!("{group} has committed what its witnesses never marked"));
        let (end, annexed, is_complete) = match self.extent {
            SalvageExtent::Proved(marks, annexes) => {
                let marks = marks.get(&group).map_or(&[][..], Vec::as_slice);
                log.proved_through(marks, (group, annexes)).ok_or_else(contradiction)?
            }
            SalvageExtent::WholeLog(annexes) => {
                let (end, borrowed) = log.with_loan(group, annexes);
                (end, borrowed, false)
            }
        };
        self.replay(group, &mut state, log.commit)?;
        let mut memberships = vec![state.membership.clone()];
        memberships.extend(self.replay(group, &mut state, end)?);
        for entry in &annexed {
            memberships.extend(self.apply(group, &mut state, entry)?);
        }
        let replica = stored.filter(|(saved, _)| !saved.has_met_fork).map(|(saved, _)| saved.id);
        let (range, last) = (state.range, (state.applied, state.hash));
        Ok(Some(SalvagedShard {
            group,
            machine: state.machine,
            is_complete,
            replica,
            range,
            last,
            memberships,
        }))
    }

    /// Returns the memberships that the entries make.
    fn replay(
        &mut self,
        group: GroupId,
        state: &mut AppliedState<M>,
        end: u64,
    ) -> Result<Vec<Membership>, Corrupt> {
        let mut memberships = Vec::new();
        while state.applied.index < end {
            for entry in self.disk.entries(group, state.applied.index + 1, end + 1, REPLAY_BYTES) {
                memberships.extend(self.apply(group, state, &entry)?);
            }
        }
        Ok(memberships)
    }

    /// Returns the membership that the entry makes, if any.
    fn apply(
        &mut self,
        group: GroupId,
        state: &mut AppliedState<M>,
        entry: &Entry,
    ) -> Result<Option<Membership>, Corrupt> {
        let mut membership = None;
        state.advance_to(entry);
        match GroupEntry::of(entry) {
            Some(GroupEntry::Split { at, .. }) => {
                let (lower, upper) = state.range.split(at).expect("the leader checked the split");
                let (machine, members) = (state.machine.split(at), state.membership.clone());
                let mut new = AppliedState::new(machine, upper, members, state.roster.clone(), state.applied);
                (state.range, new.hash) = (lower, state.hash);
                self.first_states.insert(group.new_shard_at(at), new);
            }
            Some(GroupEntry::CloseSplit | GroupEntry::Witnesses(_) | GroupEntry::Attendance(_)) => {}
            Some(change) => {
                changed(&mut state.membership, change, state.applied);
                membership = Some(state.membership.clone());
            }
            None => state.apply_writes((group, &self.disk), Now::ZERO, entry, false),
        }
        if state.machine.has_forked() {
            return Err(Corrupt(format!("the log of {group} does not fit its state")));
        }
        Ok(membership)
    }

    fn new_author(&mut self) -> Author {
        self.last_author = Author(self.last_author.0.wrapping_add(1));
        self.last_author
    }
}

impl<H: Fn(u64) -> LogHash> Log<'_, H> {
    /// Like [`Self::proved_end`], with the entries of annexes that are proved to follow that index.
    fn proved_through(
        &self,
        marks: &[Mark],
        (group, annexes): (GroupId, &SalvagedAnnexes),
    ) -> Option<(u64, Vec<Entry>, bool)> {
        let (end, is_complete) = self.proved_end(marks)?;
        let path_to = |mark: &Mark| {
            let path = annexes
                .path_to(group, (mark.position.index, mark.hash), |at, hash| self.contains(at, hash))?;
            Some((mark.position.index, path))
        };
        let beyond = marks.iter().filter(|it| it.position.index > end);
        let Some((reached, path)) = beyond.filter_map(path_to).max_by_key(|(index, _)| *index) else {
            return Some((end, Vec::new(), is_complete));
        };
        let (joint, is_complete) =
            (reached - path.len() as u64, marks.iter().all(|it| it.position.index <= reached));
        (joint >= end).then_some((joint, path, is_complete))
    }

    /// The index up to which the log keeps its own entries, and those that then make it end furthest.
    fn with_loan(&self, group: GroupId, annexes: &SalvagedAnnexes) -> (u64, Vec<Entry>) {
        let term = self.terms.last().map_or(self.applied.term, |it| it.term);
        let path = annexes.furthest_path(group, |at, hash| at >= self.commit && self.contains(at, hash));
        match path.first().zip(path.last()) {
            Some((first, last)) if (last.term, last.index) > (term, self.last) => (first.index - 1, path),
            _ => (self.last, Vec::new()),
        }
    }

    /// The last index that is proved to be in the history, and whether the history ends there. `None` if the log has committed
    /// something else.
    fn proved_end(&self, marks: &[Mark]) -> Option<(u64, bool)> {
        let Some(furthest) = marks.iter().max_by_key(|it| it.position.index) else {
            return Some((self.commit, false));
        };
        let is_complete = self.contains(furthest.position.index, furthest.hash);
        let end = marks.iter().filter_map(|mark| self.shares_with(mark)).fold(self.commit, u64::max);
        (self.commit < furthest.position.index || (is_complete && self.commit == furthest.position.index))
            .then_some((end, is_complete))
    }

    fn contains(&self, index: u64, hash: LogHash) -> bool {
        (self.applied.index..=self.last).contains(&index) && (self.hash_at)(index) == hash
    }

    /// An index up to which this log is the marked one. A follower that lagged lacks the marked entry. But if both logs have the
    /// same first entry of that entry's term, one leader wrote all that either has of the term.
    fn shares_with(&self, Mark { position, hash, leader, .. }: &Mark) -> Option<u64> {
        if self.contains(position.index, *hash) {
            return Some(position.index);
        }
        let term = self.terms.iter().position(|it| it.term == position.term)?;
        let (first, last) =
            (self.terms[term].index, self.terms.get(term + 1).map_or(self.last, |it| it.index - 1));
        let is_committed = first <= self.commit || self.applied.term == position.term;
        let is_of_sender = leader.term == position.term && self.contains(first, leader.hash);
        ((is_committed || is_of_sender) && last < position.index).then_some(last)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_witness_rules::{Leader, Roster};

    use super::*;

    /// An entry's term, and which of two processes that won that term wrote it.
    type Entry = (u64, u8);

    /// Every log of up to `length` entries after the founding one, in three terms.
    fn logs(length: usize) -> Vec<Vec<Entry>> {
        let mut logs = vec![vec![(1, 0)]];
        for next in 0.. {
            let Some(log) = logs.get(next).filter(|it| it.len() <= length).cloned() else { break };
            let last = log[log.len() - 1];
            let later = (last.0 + 1..5).flat_map(|term| [(term, 0), (term, 1)]);
            let entries = later.chain((last.0 > 1).then_some(last));
            logs.extend(entries.map(|entry| [&log[..], &[entry]].concat()));
        }
        logs
    }

    fn hash(log: &[Entry]) -> LogHash {
        log.iter().fold(LogHash::default(), |hash, it| hash.followed_by(&[&[it.0 as u8, it.1]]))
    }

    fn position(log: &[Entry]) -> Position {
        Position { term: log[log.len() - 1].0, index: log.len() as u64 }
    }

    fn terms(log: &[Entry]) -> Vec<Position> {
        let firsts = (1..=log.len()).filter(|&it| it == 1 || log[it - 2].0 < log[it - 1].0);
        firsts.map(|it| position(&log[..it])).collect()
    }

    /// By the leader of the last entry of `log`.
    fn mark(log: &[Entry], index: usize) -> Mark {
        let first = *terms(log).last().unwrap();
        Mark {
            roster: Roster { number: 0, seats: Vec::new() },
            count: 1,
            rank: first.term,
            leader: Leader { term: first.term, hash: hash(&log[..first.index as usize]) },
            position: position(&log[..index]),
            hash: hash(&log[..index]),
            successor: None,
            range: IdRange::ALL,
            bounds: Default::default(),
        }
    }

    fn proved_end(disk: &[Entry], (applied, commit): (usize, usize), mark: Mark) -> Option<(u64, bool)> {
        let (terms, hash_at) = (&terms(disk), |index| hash(&disk[..index as usize]));
        let (applied, commit, last) = (position(&disk[..applied]), commit as u64, disk.len() as u64);
        Log { applied, commit, last, terms, hash_at }.proved_end(&[mark])
    }

    #[test]
    fn every_disk_gives_only_marked_entries_and_all_that_it_has_of_the_last_leader() {
        let logs = logs(4);
        for (leader, disk) in logs.iter().flat_map(|leader| logs.iter().map(move |disk| (leader, disk))) {
            for marked in 1..=leader.len() {
                let shared = disk.iter().zip(&leader[..marked]).take_while(|(a, b)| a == b).count();
                for (applied, commit) in (1..=shared).flat_map(|it| [(1, it), (it, it)]) {
                    let (end, is_complete) =
                        proved_end(disk, (applied, commit), mark(leader, marked)).unwrap();
                    assert!(
                        (commit..=shared).contains(&(end as usize)),
                        "{leader:?} {marked} {disk:?} {commit}"
                    );
                    assert_eq!(is_complete, shared == marked);
                    if is_complete || disk[shared - 1].0 == position(leader).term {
                        assert_eq!(end as usize, shared);
                    }
                }
                for commit in marked.max(shared + 1)..=disk.len() {
                    assert_eq!(proved_end(disk, (1, commit), mark(leader, marked)), None);
                }
            }
        }
    }
}
