//! One group's log as `raft` sees it: the newest entries in memory, the rest on disk.

use std::{cell::Cell, collections::VecDeque};

use raft::eraftpb::{ConfState, HardState, Snapshot};
use raft::{Error, GetEntriesContext, RaftState, StorageError};
use tollgate_topology::{GroupId, Membership, ReplicaId};

use crate::disk::{CheckpointHeader, Disk, Entry, Position};

/// The most that is read from disk for one message to a follower that is catching up. Without a limit, that follower
/// could use up all the CPU time of a leader on a small machine.
const MAX_BYTES_FROM_DISK: usize = 16 << 10;
/// While the group does not need that follower, a turn reads only this often. A whole window at once would stretch every turn, and
/// a commit takes several. A turn makes at most one entry, so the follower still gains.
const READS_PER_TURN: usize = 3;
/// A follower whose window of messages is full may be this far behind, and is not catching up.
const NEW_ENTRIES: u64 = 128;

pub(crate) struct RaftLog<D> {
    group: GroupId,
    disk: D,
    /// The entry before the first. It is zero exactly when the replica is uninitialized.
    base: Position,
    last_index: u64,
    /// The first entry of each term after the base.
    terms: Vec<Position>,
    /// The newest entries. It always holds those that are unsynced, and once the log is replayed, those unapplied.
    cache: VecDeque<Entry>,
    cache_bytes: usize,
    /// How many more messages may be read from disk in this turn, or `None` once one has had to wait.
    reads_left: Cell<Option<usize>>,
    is_paced: bool,
    /// The bytes of old entries that were read while paced, and are yet to be paid for.
    paced_bytes: Cell<usize>,
    /// What `raft` reads when it starts.
    initial: RaftState,
    /// The checkpoint on disk.
    pub checkpoint: Option<CheckpointHeader>,
    /// True if a new checkpoint is needed, whatever the size of the log.
    pub checkpoint_wanted: Cell<bool>,
}

impl<D> RaftLog<D> {
    pub fn new(group: GroupId, disk: D, base: Position) -> Self {
        Self {
            group,
            disk,
            base,
            last_index: base.index,
            terms: Vec::new(),
            cache: VecDeque::new(),
            cache_bytes: 0,
            reads_left: Cell::new(Some(usize::MAX)),
            is_paced: false,
            paced_bytes: Cell::new(0),
            initial: RaftState::default(),
            checkpoint: None,
            checkpoint_wanted: Cell::new(false),
        }
    }

    pub fn disk(&self) -> &D {
        &self.disk
    }

    /// Takes note of entries without reading them. `terms` is [`crate::disk::StoredGroup::terms`].
    pub fn on_disk_up_to(self, last_index: u64, terms: &[Position]) -> Self {
        let after_base = terms.iter().map(|it| Position { index: it.index.max(self.base.index + 1), ..*it });
        Self { terms: after_base.filter(|it| it.index <= last_index).collect(), last_index, ..self }
    }

    pub fn starting_with(self, hard_state: HardState, membership: &Membership) -> Self {
        Self { initial: RaftState::new(hard_state, conf_state(membership)), ..self }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        let term = self.terms.iter().rfind(|first| first.index <= index).unwrap_or(&self.base).term;
        (self.base.index..=self.last_index).contains(&index).then_some(Position { term, index })
    }

    /// Replaces whatever the log holds from the first entry's index on.
    pub fn append(&mut self, entries: &[Entry]) {
        for entry in entries {
            assert!(self.base.index < entry.index && entry.index <= self.last_index + 1, "a gap in the log");
            self.drop_from(entry.index);
            if self.terms.last().unwrap_or(&self.base).term != entry.term {
                self.terms.push(Position { term: entry.term, index: entry.index });
            }
            self.cache_bytes += entry.data.len();
            self.cache.push_back(entry.clone());
            self.last_index = entry.index;
        }
    }

    /// The disk keeps the entries until others replace them.
    pub fn drop_from(&mut self, index: u64) {
        while let Some(dropped) = self.cache.pop_back_if(|last| last.index >= index) {
            self.cache_bytes -= dropped.data.len();
        }
        while self.terms.pop_if(|first| first.index >= index).is_some() {}
        self.last_index = index - 1;
    }

    /// Frees entries that are on disk and applied (up to `settled`), but keeps up to `max_bytes` of those
    /// that a follower still needs (after `copied`).
    pub fn evict(&mut self, settled: u64, copied: u64, max_bytes: usize) {
        while let Some(first) = self.cache.front()
            && first.index <= settled
            && (first.index <= copied || self.cache_bytes > max_bytes)
        {
            self.cache_bytes -= first.data.len();
            self.cache.pop_front();
        }
    }

    fn first_cached(&self) -> u64 {
        self.last_index + 1 - self.cache.len() as u64
    }

    /// Whether a message to a follower waits for the next turn.
    pub fn has_put_off_a_read(&self) -> bool {
        self.reads_left.get().is_none()
    }

    /// If reads of old entries are paced, `paced_reads` says whether this turn may have any.
    pub fn begin_turn(&mut self, paced_reads: Option<bool>) {
        self.is_paced = paced_reads.is_some();
        self.reads_left.set(Some(paced_reads.map_or(usize::MAX, |may| READS_PER_TURN * usize::from(may))));
    }

    pub fn take_paced_bytes(&self) -> usize {
        self.paced_bytes.take()
    }

    /// Only a follower that is catching up needs the entries up to here.
    pub fn last_old(&self) -> u64 {
        (self.first_cached() - 1).max(self.last_index.saturating_sub(NEW_ENTRIES))
    }

    fn cached(&self, first: u64, end: u64, max_bytes: usize) -> Vec<Entry> {
        let (mut bytes, mut entries) = (0, Vec::new());
        for entry in
            self.cache.range((first - self.first_cached()) as usize..(end - self.first_cached()) as usize)
        {
            bytes += entry.data.len();
            if bytes > max_bytes && !entries.is_empty() {
                break;
            }
            entries.push(entry.clone());
        }
        entries
    }

    /// Makes the entry at `index`, which is applied, the new base.
    pub fn truncate(&mut self, index: u64) {
        self.base = self.position(index).expect("only applied entries are truncated");
        self.terms.retain(|first| first.index > index);
        self.evict(index, index, 0);
    }
}

impl<D: Disk> raft::Storage for RaftLog<D> {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        first: u64,
        end: u64,
        max_bytes: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if first <= self.base.index {
            return Err(Error::Store(StorageError::Compacted));
        }
        let max_bytes = max_bytes.into().map_or(usize::MAX, |bytes| bytes as usize);
        let is_paced = self.is_paced && context.can_async() && first <= self.last_old();
        if is_paced {
            self.reads_left.update(|left| left?.checked_sub(1));
            if self.has_put_off_a_read() {
                return Err(Error::Store(StorageError::LogTemporarilyUnavailable));
            }
        }
        let entries = match self.first_cached() {
            // Only replay and a follower that is catching up ask for these, and a short answer will do.
            cached if first < cached => {
                self.disk.entries(self.group, first, end.min(cached), max_bytes.min(MAX_BYTES_FROM_DISK))
            }
            _ => self.cached(first, end, max_bytes),
        };
        if is_paced {
            self.paced_bytes.update(|bytes| bytes + entries.iter().map(|it| it.data.len()).sum::<usize>());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let missing =
            if index < self.base.index { StorageError::Compacted } else { StorageError::Unavailable };
        self.position(index).map(|position| position.term).ok_or(Error::Store(missing))
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    /// Returns only an offer, which describes the checkpoint. The follower then fetches the pieces.
    fn snapshot(&self, _: u64, to: u64) -> raft::Result<Snapshot> {
        let to = ReplicaId::from_raft(to);
        let Some(header) = self.checkpoint.as_ref().filter(|header| header.membership.includes(to)) else {
            self.checkpoint_wanted.set(true);
            return Err(Error::Store(StorageError::SnapshotTemporarilyUnavailable));
        };
        let mut snapshot = Snapshot { data: crate::codec::encode(header).into(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (header.position.term, header.position.index);
        metadata.set_conf_state(conf_state(&header.membership));
        Ok(snapshot)
    }
}

fn conf_state(membership: &Membership) -> ConfState {
    if membership.is_joint() {
        return ConfState {
            voters: membership.new_voters().map(ReplicaId::to_raft).collect(),
            voters_outgoing: membership.old_voters().map(ReplicaId::to_raft).collect(),
            ..ConfState::default()
        };
    }
    let learners = membership.learner().map(|learner| learner.id.to_raft());
    ConfState::from((membership.voters().map(ReplicaId::to_raft), learners))
}
