//! What a replica has once it has applied some entries.

use tollgate_payment::Expiry;
use tollgate_topology::{GroupId, IdRange, LogHash, Membership, Now};

use crate::StateMachine;
use crate::disk::{Author, CheckpointHeader, Disk, DiskJob, Entry, OpenSplit, Position, Roster};
use crate::group_entry::GroupEntry;
use crate::hashes::Stamp;
use crate::lineage::{HistoryEnd, Lineage};
use crate::piece_chain::contents_of;

/// An entry counts as at least this much towards a checkpoint. An idle shard's entries hold only the time, but each
/// also takes memory in the log's index and time at a restart.
const LEAST_ENTRY_BYTES: usize = 128;

/// The result of the entries applied so far.
pub(crate) struct AppliedState<M> {
    pub machine: M,
    pub range: IdRange,
    pub membership: Membership,
    pub roster: Roster,
    pub applied: Position,
    /// Of the log up to `applied`.
    pub hash: LogHash,
    pub lineage: Lineage,
    pub open_split: Option<OpenSplit>,
    /// The range with which a restart would begin. It is wider until a split is checkpointed.
    pub restart_range: IdRange,
    /// The horizon with which a restart would begin. Replaying the log from there needs the history above it.
    pub restart_horizon: Expiry,
    /// The disk has been told to forget the range's history below this.
    pub forgotten_below: Expiry,
    /// The bytes applied since the last checkpoint began.
    pub log_bytes: u64,
}

impl<M: StateMachine> AppliedState<M> {
    pub fn new(
        machine: M,
        range: IdRange,
        membership: Membership,
        roster: Roster,
        applied: Position,
    ) -> Self {
        Self {
            machine,
            range,
            membership,
            roster,
            applied,
            hash: LogHash::default(),
            lineage: Lineage::default(),
            open_split: None,
            restart_range: range,
            restart_horizon: Expiry::ZERO,
            forgotten_below: Expiry::ZERO,
            log_bytes: 0,
        }
    }

    pub fn restored(mut machine: M, header: &CheckpointHeader, author: Author) -> Self {
        machine.open_history(header.authors.clone(), author);
        let state = Self::new(
            machine,
            header.range,
            header.membership.clone(),
            header.roster.clone(),
            header.position,
        );
        Self { hash: header.hash, open_split: header.open_split, restart_horizon: header.horizon, ..state }
    }

    /// Loads the next stored piece of the checkpoint from which it is [restored](Self::restored).
    pub fn load_piece(&mut self, piece: &[u8]) {
        self.machine.restore_piece(self.lineage.take_from(contents_of(piece)));
    }

    pub fn history_end(&self) -> HistoryEnd {
        self.lineage.ending_in((self.applied, self.hash))
    }

    /// About what the next checkpoint would free. Obsolete pages count, since a shard that drains its spool logs little.
    pub fn freeable_bytes(&self) -> u64 {
        self.log_bytes.max(self.machine.obsolete_page_bytes())
    }

    pub fn header(&self) -> CheckpointHeader {
        let Self { applied: position, range, open_split, .. } = *self;
        CheckpointHeader {
            position,
            hash: self.hash,
            range,
            membership: self.membership.clone(),
            horizon: self.machine.horizon(),
            authors: self.machine.authors(),
            open_split,
            pages: self.machine.pages(),
            roster: self.roster.clone(),
        }
    }

    /// Counts the entry as applied. The caller must then carry it out.
    pub fn advance_to(&mut self, entry: &Entry) {
        assert_eq!(entry.index, self.applied.index + 1, "entries are applied in order");
        let stamp = Stamp::of(entry).expect("a stored entry has a stamp");
        assert_eq!(stamp.previous, self.hash, "a log has one history");
        let position = Position { term: entry.term, index: entry.index };
        self.lineage.extend(self.applied.term, (position, stamp.hash), GroupEntry::attendance_in(entry));
        (self.applied, self.hash) = (position, stamp.hash);
        self.log_bytes += entry.data.len().max(LEAST_ENTRY_BYTES) as u64;
    }

    /// Carries out the last entry, which is about the group but changes neither its range nor its members.
    pub fn apply_note(&mut self, note: GroupEntry) {
        match note {
            GroupEntry::CloseSplit => self.open_split = None,
            GroupEntry::Witnesses(seats) => self.roster = Roster { number: self.applied.index, seats },
            // The lineage has taken it.
            GroupEntry::Attendance(_) => {}
            change => unreachable!("only a replica can apply {change:?}"),
        }
    }

    /// Carries out an entry that is not a [`GroupEntry`]. A new leader's first is empty.
    pub fn apply_writes(
        &mut self,
        (group, disk): (GroupId, &impl Disk),
        now: Now,
        entry: &Entry,
        is_ours: bool,
    ) {
        if !entry.data.is_empty() {
            self.machine.apply(now, &entry.data, is_ours);
            crate::verify_entry(entry);
            self.write_pages(group, disk);
        }
    }

    pub fn write_pages(&mut self, group: GroupId, disk: &impl Disk) {
        while let Some((number, bytes)) = self.machine.take_page() {
            disk.submit(DiskJob::WritePage { group, number, bytes });
        }
    }
}

/// A group whose first state is at hand, and needs no snapshot: a founding group, or the new shard of a split.
pub(crate) struct NewGroup<M> {
    pub group: GroupId,
    pub source: Option<GroupId>,
    pub state: AppliedState<M>,
    pub should_lead: bool,
}
