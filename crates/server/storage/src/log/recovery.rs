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

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
};

use super::{
    index::{EntryName, Index, Place},
    outline::{Outline, OutlineHead},
    record::{self, ALIGNMENT},
    sectors::{BLOCK_DATA_BYTES, LogFile, Stamp, Stamps},
};
use crate::{
    dir,
    failure::{At, Failure, Result},
};

/// The files of the log's folder, by number.
pub struct FoundFiles(pub BTreeMap<u32, (LogFile, Stamps)>);

pub struct Recovered {
    /// Of the last write that counts.
    pub head: OutlineHead,
    /// The highest number that any write has had.
    pub last_begun: u64,
    pub index: Index,
    pub may_lack_last_write: bool,
}

impl FoundFiles {
    pub fn read(folder: &Path) -> Result<Self> {
        let mut files = BTreeMap::new();
        for number in dir::list(folder)?.iter().filter_map(|path| LogFile::number_of(path)) {
            let file = LogFile::open(folder, number)?;
            file.sync()?;
            let stamps = file.read_stamps()?;
            files.insert(number, (file, stamps));
        }
        // Recovery must build on nothing that a power cut could still take away.
        let last_write = |stamps: &Stamps| stamps.writes().map(|it| it.write).max();
        if let Some((file, stamps)) = files.values_mut().max_by_key(|(_, stamps)| last_write(stamps)) {
            file.sync_and_evict()?;
            *stamps = file.read_stamps()?;
        }
        Ok(Self(files))
    }

    /// `None` if no outline is left.
    pub fn recover(&self, copies: Vec<Outline>) -> Result<Option<Recovered>> {
        let mut traces = BTreeMap::new();
        for (&file, (_, stamps)) in &self.0 {
            traces.extend(stamps.writes().map(|stamp| (stamp.write, (file, stamp))));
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
            let mut index = Index::new(groups);
            self.locate_entries(&mut index, head)?;
            let may_lack_last_write = has_lost_write || !is_followed;
            return Ok(Some(Recovered { head, last_begun, index, may_lack_last_write }));
        }
        Ok(None)
    }

    fn stamps(&self, file: u32, blocks: std::ops::Range<u32>) -> impl Iterator<Item = Stamp> {
        self.0.get(&file).into_iter().flat_map(move |(_, stamps)| stamps.among(blocks.clone()))
    }

    fn outline(&self, file: u32, stamp: Stamp) -> Result<Option<Outline>> {
        let bytes = self.0.get(&file).map(|(file, _)| file.read(stamp.offsets())).transpose()?;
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
        for (&number, (file, stamps)) in &self.0 {
            let mut outlines = stamps.writes().filter_map(|stamp| self.outline(number, stamp).transpose());
            outlines.next().transpose()?.iter().try_for_each(&mut check).at(&file.path)?;
        }
        Ok(())
    }

    fn locate_entries(&self, index: &mut Index, last: OutlineHead) -> Result<()> {
        let groups = HashMap::<_, _, hashbrown::DefaultHashBuilder>::from_iter(index.runs());
        let mut data = Vec::new();
        for (&number, (file, stamps)) in &self.0 {
            // What follows the last write is about to be overwritten.
            let end = match number == last.file {
                true => last.stamp.offsets().end,
                false => file.file.metadata().at(&file.path)?.len() as usize,
            };
            file.read_into(0..end, &mut data)?;
            let mut offset = 0;
            while let Some((run, at)) = data.get(offset..).and_then(record::name) {
                let is_needed = |&group: &_| index.find(group, at).is_some_and(|(it, _)| it.id == run);
                let needed = groups.get(&run).copied().filter(is_needed);
                let Some((group, record)) = needed.and_then(|it| Some((it, record::open(&data[offset..])?)))
                else {
                    offset += ALIGNMENT;
                    continue;
                };
                let block = (offset / BLOCK_DATA_BYTES) as u32;
                let write = stamps.among(block..block + 1).map(|it| it.write).min().unwrap_or(0);
                let place = Place { write, file: number, offset, bytes: record.bytes as u32 };
                index.locate(EntryName { group, run, index: at }, place);
                offset += record.bytes.next_multiple_of(ALIGNMENT);
            }
        }
        Ok(())
    }
}
