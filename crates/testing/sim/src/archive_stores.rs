//! The simulated archive's two stores, the files that they lose, and the copies that machines mount in their place.
//!
//! This stands in for `tollgate_archive::Mirrors`, and has its rules: write to both stores, only if one of them has what
//! the shard dropped last, and witness a file only together with its writer's receipt. It leaves out the nodes' check
//! that their stores are shared, so no record's safety may rest on that.
//!
//! Any number of machines may have copies, and all copies are thrown away. The faults stop short of what nothing can
//! survive: no file is lost from both stores, and no two machines share complete copies of both.

use std::collections::BTreeMap;

use tollgate_archive_rules::{StreamCursor, Written};
use tollgate_payment::Expiry;
use tollgate_topology::{FineRange, GroupId};

use crate::event_queue::Time;
use crate::world::World;

/// The numbers of the two stores that a machine has mounted.
pub type Mounts = [usize; 2];
const TRUE_STORES: Mounts = [0, 1];

#[derive(Default, Clone)]
struct SimStore {
    files: Vec<Written>,
    /// The latest write of each machine for each shard, of a segment and of sealed files.
    receipts: BTreeMap<(usize, GroupId, bool), Written>,
}

impl SimStore {
    fn add(&mut self, file: &Written) {
        if !self.files.contains(file) {
            self.files.push(file.clone());
        }
    }
}

pub struct SimStores {
    /// The two true stores, and then all copies.
    stores: Vec<SimStore>,
    /// What each machine has in their place, and until when.
    wrong_mounts: BTreeMap<usize, (Mounts, Time)>,
    /// The one store of which machines may share a complete copy in this run.
    shared_copy_of: Option<usize>,
}

impl Default for SimStores {
    fn default() -> Self {
        Self { stores: vec![SimStore::default(); 2], wrong_mounts: BTreeMap::new(), shared_copy_of: None }
    }
}

pub fn true_stores(mounts: Mounts) -> usize {
    mounts.iter().filter(|store| TRUE_STORES.contains(store)).count()
}

pub fn has_true_store(mounts: Mounts) -> bool {
    true_stores(mounts) > 0
}

fn receipt_name(writer: usize, group: GroupId, file: &Written) -> (usize, GroupId, bool) {
    (writer, group, matches!(file, Written::Segment { .. }))
}

impl SimStores {
    fn files(&self, mounts: Mounts) -> impl Iterator<Item = &Written> {
        mounts.into_iter().flat_map(|store| self.stores[store].files.iter().rev())
    }

    pub fn reach(&self, mounts: Mounts, front: &StreamCursor) -> bool {
        let ends_there = |file: &Written| matches!(file, Written::Segment { end, .. } if end == front);
        front.position == 0 || self.files(mounts).any(ends_there)
    }

    pub fn are_sealed_below(&self, mounts: Mounts, FineRange { first, .. }: FineRange, horizon: u32) -> bool {
        let covers = |file: &Written| {
            matches!(file, Written::Sealed { range, expiries }
                if (range.first..=range.last).contains(&first) && expiries.contains(&(horizon - 1)))
        };
        horizon == 0 || self.files(mounts).any(covers)
    }

    pub fn write(&mut self, mounts: Mounts, writer: usize, group: GroupId, file: &Written) {
        for store in mounts {
            self.stores[store].add(file);
            self.stores[store].receipts.insert(receipt_name(writer, group, file), file.clone());
        }
    }

    pub fn witness(&self, mounts: Mounts, writer: usize, group: GroupId, file: &Written) -> bool {
        mounts.map(|store| &self.stores[store]).iter().all(|store| {
            store.files.contains(file) && store.receipts.get(&receipt_name(writer, group, file)) == Some(file)
        })
    }

    fn add_copy(&mut self, of: usize) -> usize {
        self.stores.push(self.stores[of].clone());
        self.stores.len() - 1
    }

    /// Gives each true store what the other has, as the nodes' comparison of their listings does.
    fn repair(&mut self) {
        for file in Vec::from_iter(self.files(TRUE_STORES).cloned()) {
            TRUE_STORES.iter().for_each(|&store| self.stores[store].add(&file));
        }
    }
}

impl World {
    pub fn mounts_of(&self, server: usize) -> Mounts {
        let wrong = self.archive.stores.wrong_mounts.get(&server);
        let wrong = wrong.filter(|(_, until)| self.is_in_storm && self.event_queue.now() < *until);
        wrong.map_or(TRUE_STORES, |(mounts, _)| *mounts)
    }

    /// The victim, and perhaps some or all of the other machines, mount copies.
    pub fn mount_copies_of_archive(&mut self, victim: usize, until: Time) {
        let share = self.rng.pick(&[0.0, 0.5, 1.0]);
        let servers =
            Vec::from_iter((0..self.servers.len()).filter(|&it| it == victim || self.rng.chance(share)));
        let (kind, side) = (self.rng.number(0..=2), usize::from(self.rng.chance(0.5)));
        let has_all_sealed = self.every_horizon_reached(Expiry(1)).is_ok();
        let stores = &mut self.archive.stores;
        let mut shared = TRUE_STORES;
        let note = match kind {
            0 => {
                let side = *stores.shared_copy_of.get_or_insert(side);
                shared[side] = stores.add_copy(side);
                "archive: machines shared a copy of one store"
            }
            // These were taken before anything was written, so they are old for every shard that has dropped anything.
            1 if has_all_sealed => {
                stores.stores.extend([SimStore::default(), SimStore::default()]);
                shared = [stores.stores.len() - 2, stores.stores.len() - 1];
                "archive: machines shared old copies of both stores"
            }
            _ => "archive: machines had copies of their own",
        };
        for server in servers {
            let mounts =
                if shared == TRUE_STORES { TRUE_STORES.map(|of| stores.add_copy(of)) } else { shared };
            stores.wrong_mounts.insert(server, (mounts, until));
        }
        self.note(note);
    }

    /// One store loses some or all of its files, after the nodes have made good any earlier loss.
    pub fn lose_archived_files(&mut self) {
        let (side, share) = (usize::from(self.rng.chance(0.5)), self.rng.pick(&[0.1, 0.5, 1.0]));
        self.archive.stores.repair();
        self.archive.stores.stores[side].files.retain(|_| !self.rng.chance(share));
        self.note("archive: a store lost files");
    }

    /// Checks that a reader finds every segment and sealed file in the true stores.
    pub fn audit_stores(&self) {
        let segments = self
            .archive
            .segments
            .values()
            .map(|it| Written::Segment { start: it.header.start, end: it.header.end });
        for file in segments.chain(self.horizon_checker.files.iter().map(crate::horizon::sealed_file)) {
            assert!(self.archive.stores.files(TRUE_STORES).any(|it| *it == file), "no store has {file:?}");
        }
    }
}
