//! What a start finds in the log. All that is decided about tears and damage is decided here.
//!
//! The log is what the latest write's outline says. Going back from the latest write of which any trace is left:
//!
//! | the write | its outline, in the log or as a copy | so |
//! | --- | --- | --- |
//! | has another's stamp inside it, and no next write began | any | It is torn, and was never acknowledged. Go back. |
//! | any other | can be read | That is the log. |
//! | any other | cannot be read | It is lost. Go back, and warn. |
//!
//! A start also warns if no older stamp follows the write that it takes, since a later one may have vanished. Either way the
//! disk is then an old one, which the witnesses and the partners notice.
//!
//! The outline's entries are then looked for in every file. One that is not found costs [its replica](crate::salvage).
//!
//! The files are read once, before the outline is known, so they are [scanned](super::scan) for the entries of its two copies.
//! Only if the outline turns out to have others are they read again.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
};

use tollgate_process::map_in_parallel;

use super::{
    index::{EntryName, Index, Place},
    outline::{Outline, OutlineHead},
    scan::{FoundRecord, Scan, Sought},
    sectors::{BLOCK_DATA_BYTES, LogFile, Stamp},
};
use crate::{
    START_THREADS, dir,
    failure::{At, Failure, Result},
};

/// The files of the log's folder.
pub struct FoundFiles {
    pub by_number: BTreeMap<u32, (LogFile, Scan)>,
    sought: Sought,
}

pub struct Recovered {
    /// Of the last write that counts.
    pub head: OutlineHead,
    /// The highest number that any write has had.
    pub last_begun: u64,
    pub index: Index,
    pub may_lack_last_write: bool,
}

impl FoundFiles {
    pub fn read(folder: &Path, copies: &[Outline]) -> Result<Self> {
        let mut by_number = BTreeMap::new();
        for number in dir::list(folder)?.iter().filter_map(|path| LogFile::number_of(path)) {
            let file = LogFile::open(folder, number)?;
            file.sync()?;
            by_number.insert(number, (file, Scan::default()));
        }
        let mut found = Self { by_number, sought: Sought::of(copies.iter().map(|it| &it.groups)) };
        found.scan()?;
        // Recovery must build on nothing that a power cut could still take away.
        let last_write = |scan: &Scan| scan.stamps.writes().map(|it| it.write).max();
        if let Some((file, scan)) = found.by_number.values_mut().max_by_key(|(_, scan)| last_write(scan)) {
            file.sync_and_evict()?;
            *scan = found.sought.scan(file)?;
        }
        Ok(found)
    }

    fn scan(&mut self) -> Result<()> {
        let scan = |(file, scan): &mut (LogFile, Scan)| self.sought.scan(file).map(|it| *scan = it);
        map_in_parallel(self.by_number.values_mut().collect(), START_THREADS, scan).into_iter().collect()
    }

    /// `None` if no outline is left.
    pub fn recover(&mut self, copies: Vec<Outline>) -> Result<Option<Recovered>> {
        let mut traces = BTreeMap::new();
        for (&file, (_, scan)) in &self.by_number {
            traces.extend(scan.stamps.writes().map(|stamp| (stamp.write, (file, stamp))));
        }
        self.check_is_one_log(&copies)?;
        traces.extend(copies.iter().map(|it| (it.head.stamp.write, (it.head.file, it.head.stamp))));
        let mut copies = BTreeMap::from_iter(copies.into_iter().map(|it| (it.head.stamp.write, it)));

        let (last_begun, mut has_lost_write) = (traces.keys().last().copied().unwrap_or(0), false);
        for (&write, &(file, stamp)) in traces.iter().rev() {
            // A write begins once the previous one is synced, and a start skips a number.
            let was_synced = traces.contains_key(&(write + 1));
            if !was_synced && self.stamps(file, stamp.first..stamp.end).any(|it| it != stamp) {
                tracing::warn!(write, "dropping a torn write from the end of the log");
                continue;
            }
            let Some(Outline { head, groups }) = copies.remove(&write).or(self.outline(file, stamp)?) else {
                has_lost_write = true;
                continue;
            };
            let is_followed = self.stamps(file, stamp.end..stamp.end + 1).next().is_some();
            if !self.sought.covers(&groups) {
                self.sought = Sought::of([&groups]);
                self.scan()?;
            }
            let mut index = Index::new(groups);
            self.locate_entries(&mut index, head);
            let may_lack_last_write = has_lost_write || !is_followed;
            return Ok(Some(Recovered { head, last_begun, index, may_lack_last_write }));
        }
        Ok(None)
    }

    fn stamps(&self, file: u32, blocks: std::ops::Range<u32>) -> impl Iterator<Item = Stamp> {
        self.by_number.get(&file).into_iter().flat_map(move |(_, scan)| scan.stamps.among(blocks.clone()))
    }

    fn outline(&self, file: u32, stamp: Stamp) -> Result<Option<Outline>> {
        let bytes = self.by_number.get(&file).map(|(file, _)| file.read(stamp.offsets())).transpose()?;
        let is_here = |it: &Outline| (it.head.file, it.head.stamp) == (file, stamp);
        Ok(bytes.and_then(|bytes| Outline::decode(&bytes)).filter(is_here))
    }

    /// Compares the copies and the first readable write of each file.
    fn check_is_one_log(&self, copies: &[Outline]) -> Result<()> {
        let mut log = copies.first().map(|it| it.head.log);
        let mut check = |outline: &Outline| match *log.get_or_insert(outline.head.log) == outline.head.log {
            true => Ok(()),
            false => Err(Failure::corrupt("its files are from two different logs")),
        };
        copies.iter().try_for_each(&mut check)?;
        for (&number, (file, Scan { stamps, .. })) in &self.by_number {
            let mut outlines = stamps.writes().filter_map(|stamp| self.outline(number, stamp).transpose());
            outlines.next().transpose()?.iter().try_for_each(&mut check).at(&file.path)?;
        }
        Ok(())
    }

    fn locate_entries(&self, index: &mut Index, last: OutlineHead) {
        let groups = HashMap::<_, _, hashbrown::DefaultHashBuilder>::from_iter(index.runs());
        for (&file, (_, Scan { stamps, records })) in &self.by_number {
            // What follows the last write is about to be overwritten.
            let end = if file == last.file { last.stamp.offsets().end } else { usize::MAX };
            for &FoundRecord { run, index: at, offset, bytes } in records {
                let Some(&group) = groups.get(&run).filter(|_| offset + bytes <= end) else { continue };
                let block = (offset / BLOCK_DATA_BYTES) as u32;
                let write = stamps.among(block..block + 1).map(|it| it.write).min().unwrap_or(0);
                index.locate(
                    EntryName { group, run, index: at },
                    Place { write, file, offset, bytes: bytes as u32 },
                );
            }
        }
    }
}
