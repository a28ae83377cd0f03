//! The files that are left in a pass. Only a few of their names are held at a time.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_archive_rules::names;

use super::ScrubbedStores;
use crate::{Archive, Result};

/// The sealed files of an epoch are divided by their spans, so that several workers can share them.
pub(super) const SEALED_PARTS: u32 = 16;
/// Of one listing, only so many names are held. A stream is listed again for the rest.
const MAX_NAMES: usize = 50_000;
const SPANS_AT_ONCE: usize = 4;
/// What a request is worth in bytes, so that a pass over many small files keeps its pace too.
const BYTES_PER_FILE: u64 = 64 << 10;

/// Files that are read back together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScrubFolder {
    pub(super) epoch: u32,
    pub(super) part: Part,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    Stream(u32),
    /// The first also has the epoch's own file.
    Sealed(u32),
}

impl ScrubFolder {
    pub fn epoch(self) -> u32 {
        self.epoch
    }

    /// Which of so many workers reads it.
    pub fn worker(self, workers: usize) -> usize {
        crc32fast::hash(self.note().as_bytes()) as usize % workers
    }

    /// The file that says how far its pass has got.
    pub fn note(self) -> String {
        names::scrub(&match self.part {
            Part::Stream(shard) => format!("{:06}-{shard:08x}", self.epoch),
            Part::Sealed(part) => format!("{:06}-ids-{part}", self.epoch),
        })
    }

    /// The folders of this store that it consists of.
    async fn members(self, archive: &Archive) -> Result<Vec<String>> {
        let (ids, part) = match self.part {
            Part::Stream(shard) => return Ok(vec![names::stream(self.epoch, shard)]),
            Part::Sealed(part) => (names::ids(self.epoch), part),
        };
        let mut spans = Vec::new();
        for seconds in archive.store.numbered_folders(&ids, 10).await?.into_iter().filter(|it| *it > 0) {
            let starts = archive.store.numbered_folders(&format!("{ids}/{seconds:010}"), 10).await?;
            let own = starts.into_iter().filter(|start| start / seconds % SEALED_PARTS == part);
            spans.extend(
                own.map(|start| names::sealed_folder(self.epoch, crate::ExpirySpan { start, seconds })),
            );
        }
        Ok(spans)
    }
}

#[derive(Default)]
pub(super) struct Listing {
    /// The next files, with their sizes.
    listed: BTreeMap<String, u64>,
    /// The folders that may have later files. `None` until the pass has looked.
    unlisted: Option<BTreeSet<String>>,
    /// In bytes. For sealed files it is an estimate.
    work_left: u64,
}

impl Listing {
    pub fn work_left(&self) -> u64 {
        self.work_left
    }

    pub fn has_ended(&self) -> bool {
        self.listed.is_empty() && self.unlisted.as_ref().is_some_and(BTreeSet::is_empty)
    }

    pub fn has(&self, name: &str) -> bool {
        self.listed.contains_key(name)
    }

    pub fn next(&self, files: usize, most_bytes: u64) -> Vec<String> {
        let mut bytes = 0;
        let fits = |&(_, &size): &(&String, &u64)| (bytes < most_bytes, bytes += size).0;
        self.listed.iter().take(files).take_while(fits).map(|(name, _)| name.clone()).collect()
    }

    pub fn pass(&mut self, name: &str) {
        let size = self.listed.remove(name).expect("it was listed");
        self.work_left = self.work_left.saturating_sub(size + BYTES_PER_FILE);
    }

    /// If no name is left, it takes the next ones after `reached` that any store has.
    pub async fn refill(
        &mut self,
        stores: &ScrubbedStores,
        folder: ScrubFolder,
        reached: &str,
        needs_origin: bool,
    ) -> Result<()> {
        if !self.listed.is_empty() {
            return Ok(());
        }
        let mut unlisted = match self.unlisted.take() {
            Some(unlisted) => unlisted,
            None => {
                stores.list_in_all(|archive| folder.members(archive)).await?.into_iter().flatten().collect()
            }
        };
        unlisted.retain(|it| it.as_str() > reached || reached.starts_with(it.as_str()));
        let next = &Vec::from_iter(unlisted.iter().take(SPANS_AT_ONCE).cloned());
        let listings = stores.list_in_all(|archive| async move {
            let (mut first, mut work) = (BTreeMap::new(), 0);
            let mut add = |name: String, size| {
                if names::is_permanent(&name) && name.as_str() > reached {
                    work += size + BYTES_PER_FILE;
                    first.insert(name, size);
                    _ = (first.len() > MAX_NAMES).then(|| first.pop_last());
                }
            };
            match folder.part {
                Part::Sealed(0) => add(names::epoch(folder.epoch), 0),
                Part::Stream(shard) if needs_origin => add(names::origin(folder.epoch, shard), 0),
                _ => {}
            }
            for member in next {
                archive.store.visit(member, &mut add).await?;
            }
            Ok((first, work))
        });
        let listings: Vec<(_, u64)> = listings.await?;
        let work = listings.iter().map(|&(_, work)| work).max().unwrap_or(0);
        self.work_left = work * unlisted.len().max(1) as u64 / next.len().max(1) as u64;
        self.listed = listings.into_iter().flat_map(|(first, _)| first).collect();
        if self.listed.len() < MAX_NAMES {
            next.iter().for_each(|it| _ = unlisted.remove(it));
        }
        // Beyond these, one store may have names that it has not given.
        while self.listed.len() > MAX_NAMES {
            self.listed.pop_last();
        }
        self.unlisted = Some(unlisted);
        Ok(())
    }
}
