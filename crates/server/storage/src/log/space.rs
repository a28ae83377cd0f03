//! Which blocks each write gets, and which files are emptied, used again or deleted.
//!
//! A write to a new block changes the file's metadata, so its sync waits for the file system's journal, and the block must
//! be stamped first, or take a sync of its own. So a file that has no live entry left is used again, and a new one is
//! [stamped in the background](super::blank_file) if there is time.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::PathBuf, sync::Arc, time::Duration};

use super::{
    LogReader,
    blank_file::BlankFile,
    sectors::{BLOCK_BYTES, LogFile, Stamp},
};
use crate::{
    deleted, dir,
    failure::{At, Result},
};

/// A growing file is stamped this far ahead, in the sync of an earlier write. That saves each write a second sync, but its
/// blocks are written twice. So it is done at most once in [`WRITES_AHEAD`], and only if those were all small
/// (journal/decisions/disk-stalls.md).
const BLOCKS_AHEAD: u32 = 256;
const WRITES_AHEAD: u64 = 64;
const SMALL_WRITE_BLOCKS: u32 = 16;
/// After a write that took this long, a second sync costs more than any blanks. They are then always kept ahead, unless the
/// writes are so large that the disk may lack bandwidth (journal/decisions/syncs-after-a-death.md).
const SLOW_WRITE: Duration = Duration::from_millis(100);
const SLOW_WRITE_BLOCKS: u32 = 2 * SMALL_WRITE_BLOCKS;
/// A smaller file is not worth a thread.
const PREPARED_FROM_BLOCKS: u32 = 4 * BLOCKS_AHEAD;
/// A file is emptied once no more than one part in this many is live.
const NEARLY_DEAD: u64 = 32;
/// Files are emptied, however much must be copied, while those in use are more than this many times the live size
/// plus [`SPARE_FILES`].
const MAX_SPREAD: u64 = 4;
const SPARE_FILES: u64 = 4;

pub struct Space {
    folder: PathBuf,
    file_blocks: u32,
    /// For each file, how many of its first blocks have synced stamps.
    stamped: BTreeMap<u32, u32>,
    last_file: u32,
    /// The file of the last write, and its first unused block.
    end: Option<(u32, u32)>,
    /// Other files, which no synced write needs.
    free: Vec<u32>,
    blank_file: BlankFile,
    /// The first write that may stamp ahead again.
    next_ahead: u64,
    /// The blank blocks that this process has written.
    blanks: u64,
}

/// Where a write goes.
pub struct Room {
    pub number: u32,
    pub file: Arc<LogFile>,
    pub stamp: Stamp,
    /// The blocks before this have synced stamps, and the write's first is among them.
    pub stamped: u32,
}

impl Space {
    /// Without an `end`, the next write begins a file.
    pub fn new(
        folder: PathBuf,
        file_bytes: u64,
        stamped: BTreeMap<u32, u32>,
        last_file: u32,
        end: Option<(u32, u32)>,
    ) -> Self {
        let file_blocks = (file_bytes / BLOCK_BYTES as u64).min((u32::MAX / 2).into()) as u32;
        let blank_file = BlankFile::new(&folder, file_blocks);
        Self {
            folder,
            file_blocks,
            stamped,
            last_file,
            end,
            free: Vec::new(),
            blank_file,
            next_ahead: 0,
            blanks: 0,
        }
    }

    pub fn blank_bytes(&self) -> u64 {
        self.blanks * BLOCK_BYTES as u64
    }

    /// Finds blocks for a write, with a stamped one after them to prove the log's end. The caller must write and sync them.
    pub fn take(&mut self, log: &LogReader, write: u64, blocks: u32, last_took: Duration) -> Result<Room> {
        let (number, first) = match self.end.filter(|&(_, end)| end + blocks < self.file_blocks) {
            Some(end) => end,
            None => {
                self.blank_file.note_new_file();
                (self.free.pop().map_or_else(|| self.create(log), Ok)?, 0)
            }
        };
        if self.free.is_empty() && self.file_blocks >= PREPARED_FROM_BLOCKS {
            self.blank_file.prepare(first);
        }
        let (file, needed) = (log.file(number).expect("it is open"), first + blocks + 1);
        self.end = Some((number, first + blocks));

        let stamped = self.stamped.get_mut(&number).expect("it is open");
        let mut blank = |blocks: std::ops::Range<u32>| {
            file.write_blanks(blocks.clone()).map(|()| self.blanks += blocks.len() as u64)
        };
        if *stamped <= first {
            blank(*stamped..needed)?;
            file.sync()?;
            *stamped = needed;
        }
        let (stamp, synced) = (Stamp { write, first, end: first + blocks }, *stamped);
        if synced < needed {
            blank(stamp.end..needed)?;
            *stamped = needed;
        }
        if blocks > SMALL_WRITE_BLOCKS {
            self.next_ahead = write + WRITES_AHEAD;
        }
        let wanted = (*stamped + BLOCKS_AHEAD).min(self.file_blocks);
        let has_fewer_ahead = |blocks| *stamped < wanted.min(needed + blocks);
        let is_due = match last_took >= SLOW_WRITE && blocks <= SLOW_WRITE_BLOCKS {
            true => has_fewer_ahead(BLOCKS_AHEAD / 2),
            false => write >= self.next_ahead && has_fewer_ahead(BLOCKS_AHEAD / 4),
        };
        // These only save time. If they do not fit on the disk, a write will find that out for itself.
        if is_due && blank(*stamped..wanted).is_ok() {
            (*stamped, self.next_ahead) = (wanted, write + WRITES_AHEAD);
        }
        Ok(Room { number, file, stamp, stamped: synced })
    }

    fn create(&mut self, log: &LogReader) -> Result<u32> {
        self.last_file += 1;
        let stamped = self.blank_file.take(&LogFile::path_of(&self.folder, self.last_file)).unwrap_or(0);
        log.files.write().insert(self.last_file, Arc::new(LogFile::open(&self.folder, self.last_file)?));
        self.stamped.insert(self.last_file, stamped);
        self.blanks += u64::from(stamped);
        dir::sync(&self.folder).map(|()| self.last_file)
    }

    /// Lets a start's first write use a file that `is_dead`, since the disk may have no room for a new one. It deletes none.
    pub fn find_free(&mut self, log: &LogReader, is_dead: impl Fn(u32) -> bool) -> Result<()> {
        for number in self.stamped.keys().copied().filter(|&number| is_dead(number)) {
            if !is_set_aside(&log.file(number).expect("it is open"))? {
                self.free.push(number);
            }
        }
        // The longest is taken first.
        self.free.sort_by_key(|number| self.stamped[number]);
        Ok(())
    }

    /// Frees the files that are not among the `live` ones of a synced write, and deletes those that are too many.
    pub fn reclaim(&mut self, log: &LogReader, live: &BTreeMap<u32, u64>) -> Result<()> {
        // Checkpoints free several files at once, which the next writes will need.
        let most_free = 2 + live.len() / 2;
        let is_dead = |&file: &u32| !live.contains_key(&file) && !self.is_last(file);
        let dead = Vec::from_iter(self.stamped.keys().copied().filter(is_dead));
        self.free.clear();
        for number in dead {
            let dead @ LogFile { file, path } = &*log.file(number).expect("it is open");
            if self.free.len() < most_free && !is_set_aside(dead)? {
                self.free.push(number);
                continue;
            }
            self.stamped.remove(&number);
            log.files.write().remove(&number);
            fs::remove_file(path).at(path)?;
            // If a power cut brings it back shortened, it is still only a free file.
            file.try_clone().into_iter().for_each(deleted::free_slowly);
        }
        Ok(())
    }

    /// The file whose live entries should be copied forward, if any. That frees the files which idle groups would pin, and waits
    /// for busy groups to drop their entries after a checkpoint.
    pub fn to_empty(&self, live: &BTreeMap<u32, u64>) -> Option<u32> {
        let file_bytes = u64::from(self.file_blocks.max(1)) * BLOCK_BYTES as u64;
        let older = live.iter().filter(|&(&file, _)| !self.is_last(file));
        let (&file, &bytes) = older.min_by_key(|&(_, bytes)| bytes)?;
        let most_files = MAX_SPREAD * (live.values().sum::<u64>() / file_bytes) + SPARE_FILES;
        let is_spread = live.len() as u64 > most_files && bytes <= file_bytes / MAX_SPREAD;
        (is_spread || bytes <= file_bytes / NEARLY_DEAD).then_some(file)
    }

    fn is_last(&self, file: u32) -> bool {
        self.end.is_some_and(|(last, _)| last == file)
    }
}

/// Such a file must stay as it is.
fn is_set_aside(LogFile { file, path }: &LogFile) -> Result<bool> {
    Ok(file.metadata().at(path)?.nlink() != 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The file to empty, given the percentage of each that is live. The last is being written.
    fn to_empty(live: &[u64]) -> Option<u32> {
        let end = Some((live.len() as u32, 1));
        let space = Space::new(PathBuf::new(), 100 << 12, BTreeMap::new(), 0, end);
        space.to_empty(&(1..).zip(live.iter().map(|it| it << 12)).collect())
    }

    /// How many of 100 writes, of which every tenth is large, need a second sync.
    fn second_syncs(each_takes: Duration) -> usize {
        let dir = tempfile::tempdir().unwrap();
        let (files, index, may_lack_last_write) = Default::default();
        let log = LogReader { folder: dir.path().into(), files, index, may_lack_last_write };
        let mut space = Space::new(dir.path().into(), 64 << 20, BTreeMap::new(), 0, None);
        let take =
            |write| space.take(&log, write, if write % 10 == 9 { 60 } else { 10 }, each_takes).unwrap();
        (0..100).map(take).filter(|room| room.stamped <= room.stamp.end).count()
    }

    #[test]
    fn a_slow_disk_syncs_each_write_once() {
        assert_eq!(second_syncs(SLOW_WRITE), 0);
        assert!(second_syncs(Duration::ZERO) > 50, "a quick disk should save the blanks instead");
    }

    #[test]
    fn a_log_that_grows_slowly_finds_its_next_file_stamped() {
        let dir = tempfile::tempdir().unwrap();
        let (files, index, may_lack_last_write) = Default::default();
        let log = LogReader { folder: dir.path().into(), files, index, may_lack_last_write };
        let mut space = Space::new(dir.path().into(), 4 << 20, BTreeMap::new(), 0, None);
        let take = |space: &mut Space, blocks| space.take(&log, 1, blocks, Duration::ZERO).unwrap();
        take(&mut space, 400);
        std::thread::sleep(Duration::from_millis(500));
        assert_eq!([200, 300].map(|blocks| take(&mut space, blocks).number), [1, 1]);
        while !space.blank_file.is_ready() {
            std::thread::sleep(Duration::from_millis(10));
        }
        let Room { number, file, stamped, .. } = take(&mut space, 400);
        let stamps = file.read_all(&mut Vec::new(), Vec::clear).unwrap();
        assert_eq!((number, stamped, stamps.sound_blocks(), stamps.writes().count()), (2, 1024, 1024, 0));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
    }

    #[test]
    fn idle_groups_are_copied_and_busy_ones_awaited() {
        assert_eq!(to_empty(&[50, 2, 50, 100]), Some(2));
        assert_eq!(to_empty(&[50, 50, 50, 50, 100, 100]), None);
        assert_eq!(to_empty(&[1]), None);
    }

    #[test]
    fn groups_that_fall_silent_pin_only_so_much() {
        assert_eq!(to_empty(&[20, 10, 20, 20]), None);
        assert_eq!(to_empty(&[20, 10, 20, 20, 20]), Some(2));
    }
}
