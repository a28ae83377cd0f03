//! What the log holds, and where each entry lies.
//!
//! A group's entries are a sequence of *runs*. A run has one term and a random ID, and only ever grows at its end. A new one
//! begins with each term, each replacement of entries and each start. So an ID and an index name one entry for good, and
//! neither a replaced entry nor one of a torn write can pass for it.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_multiraft::disk::{Entry, Position, StoredGroup};
use tollgate_topology::GroupId;

/// Where a record lies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Place {
    /// The number of the write that put it there.
    pub write: u64,
    pub file: u32,
    pub offset: usize,
    pub bytes: u32,
}

impl Place {
    pub fn offsets(self) -> Range<usize> {
        self.offset..self.offset + self.bytes as usize
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EntryName {
    pub group: GroupId,
    pub run: u64,
    pub index: u64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Run {
    first: u64,
    pub term: u64,
    pub id: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct GroupLog {
    state: Option<Vec<u8>>,
    indexes: Range<u64>,
    runs: Vec<Run>,
    /// See [`StoredGroup::dropped_at`].
    dropped_at: Option<Position>,
    /// One for each of `indexes`. It is `None` while the entry is being written, or if it is lost.
    #[borsh(skip)]
    places: VecDeque<Option<Place>>,
    /// Whether this process began the last run, and has not shortened it.
    #[borsh(skip)]
    may_extend: bool,
}

impl GroupLog {
    fn run_of(&self, index: u64) -> usize {
        self.runs.partition_point(|run| run.first <= index) - 1
    }

    fn place_mut(&mut self, index: u64) -> &mut Option<Place> {
        &mut self.places[(index - self.indexes.start) as usize]
    }
}

pub type Groups = BTreeMap<GroupId, GroupLog>;

/// Each run's ID, with the lowest index that its group may still have of it.
pub fn first_entries_of_runs(groups: &Groups) -> impl Iterator<Item = (u64, u64)> {
    groups.values().flat_map(|log| log.runs.iter().map(|run| (run.id, run.first.max(log.indexes.start))))
}

#[derive(Default)]
pub struct Index {
    groups: Groups,
    /// The size of the records that are still needed, for each file that has any.
    live_bytes: BTreeMap<u32, u64>,
}

impl Index {
    /// No entry has a place yet. A group without a state is left out, since its lane would never clear it.
    pub fn new(mut groups: Groups) -> Self {
        groups.retain(|_, log| log.state.is_some());
        groups.values_mut().for_each(|log| log.places.resize(log.indexes.clone().count(), None));
        Self { groups, live_bytes: BTreeMap::new() }
    }

    /// Encoded, this is all that the log holds but for the entries themselves.
    pub fn groups(&self) -> &Groups {
        &self.groups
    }

    pub fn live_bytes(&self) -> &BTreeMap<u32, u64> {
        &self.live_bytes
    }

    /// The groups that have a state, without their checkpoints.
    pub fn stored(&self) -> Vec<StoredGroup> {
        let stored = |(&group, log): (&GroupId, &GroupLog)| {
            let mut terms =
                Vec::from_iter(log.runs.iter().map(|it| Position { term: it.term, index: it.first }));
            terms.dedup_by_key(|it| it.term);
            let (state, last_index) = (log.state.clone()?, log.indexes.clone().last());
            Some(StoredGroup {
                group,
                state,
                last_index,
                terms,
                checkpoint: None,
                dropped_at: log.dropped_at,
            })
        };
        self.groups.iter().filter_map(stored).collect()
    }

    pub fn indexes(&self, group: GroupId) -> Range<u64> {
        self.groups.get(&group).map_or(0..0, |log| log.indexes.clone())
    }

    pub fn find(&self, group: GroupId, index: u64) -> Option<(Run, Option<Place>)> {
        let log = self.groups.get(&group).filter(|log| log.indexes.contains(&index))?;
        Some((log.runs[log.run_of(index)], log.places[(index - log.indexes.start) as usize]))
    }

    /// Each run's ID, with its group.
    pub fn runs(&self) -> impl Iterator<Item = (u64, GroupId)> {
        self.groups.iter().flat_map(|(&group, log)| log.runs.iter().map(move |run| (run.id, group)))
    }

    /// Every entry, with its place.
    pub fn places(&self) -> impl Iterator<Item = (GroupId, u64, Option<Place>)> {
        self.groups.iter().flat_map(|(&group, log)| {
            log.indexes.clone().zip(&log.places).map(move |(index, &place)| (group, index, place))
        })
    }

    /// Notes where an entry lies, unless the log no longer has it, or has it in a later write.
    pub fn locate(&mut self, EntryName { group, run, index }: EntryName, place: Place) {
        let Some((held, old)) = self.find(group, index) else { return };
        if held.id == run && old.is_none_or(|old| old.write <= place.write) {
            *self.groups.get_mut(&group).expect("it was found").place_mut(index) = Some(place);
            *self.live_bytes.entry(place.file).or_default() += u64::from(place.bytes);
            release(&mut self.live_bytes, [old]);
        }
    }

    pub fn set_state(&mut self, group: GroupId, state: Vec<u8>) {
        self.groups.entry(group).or_default().state = Some(state);
    }

    /// Adds an entry in place of all from its index on. Returns its name, and whether it has begun a run.
    pub fn append(&mut self, group: GroupId, &Entry { index, term, .. }: &Entry) -> (EntryName, bool) {
        let log = self.groups.entry(group).or_default();
        let held = log.indexes.clone();
        assert!(held.is_empty() || index <= held.end, "entry {index} of {group} does not follow {held:?}");
        let extends =
            log.may_extend && index == held.end && log.runs.last().is_some_and(|it| it.term == term);
        if !extends {
            let first = if held.is_empty() { index } else { held.start.min(index) };
            release(&mut self.live_bytes, log.places.drain((index - first) as usize..));
            log.runs.retain(|run| first < index && run.first < index);
            log.runs.push(Run { first: index, term, id: rand::random() });
            (log.indexes.start, log.may_extend) = (first, true);
        }
        log.indexes.end = index + 1;
        log.places.push_back(None);
        (EntryName { group, run: log.runs[log.runs.len() - 1].id, index }, !extends)
    }

    /// Drops the entries before `first_kept`.
    pub fn truncate(&mut self, group: GroupId, first_kept: u64) {
        let log = self.groups.entry(group).or_default();
        let first = first_kept.clamp(log.indexes.start, log.indexes.end);
        release(&mut self.live_bytes, log.places.drain(..(first - log.indexes.start) as usize));
        log.indexes.start = first;
        let dropped = if log.indexes.is_empty() { log.runs.len() } else { log.run_of(first) };
        log.runs.drain(..dropped);
    }

    pub fn clear(&mut self, group: GroupId) {
        release(&mut self.live_bytes, self.groups.remove(&group).unwrap_or_default().places);
    }

    /// Drops the group's entries, and keeps its state and the position of the last.
    pub fn drop_replica(&mut self, group: GroupId) {
        let log = self.groups.entry(group).or_default();
        let last = log.indexes.clone().last().zip(log.runs.last());
        let last = last.map(|(index, run)| Position { term: run.term, index });
        log.dropped_at = Some(last.max(log.dropped_at).unwrap_or_default());
        self.truncate(group, u64::MAX);
    }
}

fn release(live_bytes: &mut BTreeMap<u32, u64>, places: impl IntoIterator<Item = Option<Place>>) {
    for place in places.into_iter().flatten() {
        let live = live_bytes.get_mut(&place.file).expect("a place counts for its file");
        *live -= u64::from(place.bytes);
        if *live == 0 {
            live_bytes.remove(&place.file);
        }
    }
}
