//! A run (an SSTable): sorted rows of one group in a sealed file, with one frame for each block of rows.
//!
//! The filter and the first ID of each block stay in memory, at 2.25 bytes a row. So a miss almost never
//! reads, and a hit nearly always reads one block. The operating system's page cache is the only cache.
//!
//! A replay looks for payments whose rows the last process wrote, and which no longer count. They are all hits. So a block in
//! which that happens leaves its earliest row in memory, and is not read again for a state that does not count even that one.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_multiraft::disk::{Author, Authors, HistoryRecord, NotAtHand};
use tollgate_topology::IdRange;

use super::{
    filter::Filter,
    row::{HistoryKey, HistoryRow, expiry, prefix},
};
use crate::{
    failure::{Result, unless_damaged},
    layout::FORMAT_VERSION,
    sealed::{BODY_OFFSET, SealedFile, Writer},
};

const BLOCK_ROWS: u64 = 128;
const BLOCK_BYTES: usize = BLOCK_ROWS as usize * HistoryRow::BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
struct RunSummary {
    number: u64,
    rows: u64,
    expiries: Range<u64>,
    late_expiry: u64,
    first_keys: Vec<HistoryKey>,
    filter: Filter,
}

pub fn path_of(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number:010}.run"))
}

/// Whether a look-up may wait for the disk.
#[derive(Clone, Copy)]
pub enum Patience {
    Wait,
    None,
}

pub type LookUp = std::result::Result<Option<HistoryRow>, NotAtHand>;

pub struct Run {
    file: SealedFile,
    summary: RunSummary,
    /// For each block, once a row of this run has been found that did not count.
    earliest_rows: OnceLock<Box<[OnceLock<EarliestRow>]>>,
}

/// See [`HistoryRow::earliest_of`].
type EarliestRow = (Author, HistoryRecord);

impl Run {
    pub fn open(dir: &Path, number: u64) -> Result<Self> {
        let (file, summary) = SealedFile::open::<RunSummary>(&path_of(dir, number), FORMAT_VERSION)?;
        if summary.number != number {
            return Err(file.damage(&format!("it is run {}", summary.number)));
        }
        Ok(Self { file, summary, earliest_rows: OnceLock::new() })
    }

    /// Writes distinct, ascending rows, of which there is at least one.
    pub fn write(dir: &Path, number: u64, rows: &[HistoryRow]) -> Result<Self> {
        let mut writer = Writer::create(&path_of(dir, number), FORMAT_VERSION)?.cached();
        let (mut filter, mut bytes) = (Filter::new(rows.len() as u64), Vec::with_capacity(BLOCK_BYTES));
        for block in rows.chunks(BLOCK_ROWS as usize) {
            filter.add(block.iter().map(|row| row.key));
            bytes.clear();
            block.iter().for_each(|row| bytes.extend_from_slice(&row.to_bytes()));
            writer.append(&bytes)?;
        }
        let first_keys = rows.iter().step_by(BLOCK_ROWS as usize).map(|row| row.key).collect();
        let mut all = Vec::from_iter(rows.iter().map(|row| expiry(row.key)));
        let (earlier, &mut late_expiry, later) = all.select_nth_unstable(rows.len() * 3 / 4);
        let expiries =
            *earlier.iter().min().unwrap_or(&late_expiry)..later.iter().max().unwrap_or(&late_expiry) + 1;
        let summary =
            RunSummary { number, rows: rows.len() as u64, expiries, late_expiry, first_keys, filter };
        Ok(Self { file: writer.seal(&summary)?, summary, earliest_rows: OnceLock::new() })
    }

    /// The narrowest range that holds the expiry of every row.
    pub fn expiries(&self) -> &Range<u64> {
        &self.summary.expiries
    }

    /// Three quarters of the rows expire no later than this.
    pub fn late_expiry(&self) -> u64 {
        self.summary.late_expiry
    }

    /// Runs are numbered in the order in which they were written.
    pub fn number(&self) -> u64 {
        self.summary.number
    }

    pub fn rows(&self) -> u64 {
        self.summary.rows
    }

    /// The number of rows in `range`, accurate to one block.
    pub fn rows_in(&self, range: IdRange) -> u64 {
        let blocks_while =
            |below: &dyn Fn(u32) -> bool| self.summary.first_keys.partition_point(|&key| below(prefix(key)));
        let blocks =
            blocks_while(&|prefix| prefix <= range.last) - blocks_while(&|prefix| prefix < range.first);
        blocks as u64 * BLOCK_ROWS
    }

    pub fn memory_bytes(&self) -> u64 {
        (self.summary.filter.memory_bytes() + size_of_val(&self.summary.first_keys[..])) as u64
    }

    #[inline]
    pub fn may_have(&self, key: HistoryKey) -> bool {
        self.summary.expiries.contains(&expiry(key)) && self.summary.filter.may_have(key)
    }

    pub fn get(&self, key: HistoryKey, authors: &Authors, patience: Patience) -> Result<LookUp> {
        for number in self.first_block(key).. {
            let found = self.get_in(number, key, authors, patience)?;
            if found != Ok(None) || self.summary.first_keys.get(number as usize + 1) != Some(&key) {
                return Ok(found);
            }
        }
        unreachable!("a run has a last block")
    }

    fn get_in(&self, number: u64, key: HistoryKey, authors: &Authors, patience: Patience) -> Result<LookUp> {
        let earliest = self.earliest_rows.get().and_then(|blocks| blocks[number as usize].get());
        if earliest.is_some_and(|&(author, record)| !authors.count(author, record)) {
            return Ok(Ok(None));
        }
        let place = self.place_of(number).expect("every first key has a block");
        let block = match patience {
            Patience::Wait => Some(self.file.read(place)?),
            Patience::None => self.file.read_at_once(place)?,
        };
        let Some(block) = block else { return Ok(Err(NotAtHand)) };
        let rows_from = |first: usize| block.as_chunks().0[first..].iter().map(HistoryRow::from_bytes);
        let mut rows = rows_from(first_row(&block, key)).take_while(|it| it.key == key).peekable();
        let has_key = rows.peek().is_some();
        let found = rows.find(|it| it.counts_for(authors));
        if has_key
            && found.is_none()
            && earliest.is_none()
            && let Some(row) = HistoryRow::earliest_of(rows_from(0))
        {
            let blocks = || self.summary.first_keys.iter().map(|_| OnceLock::new()).collect();
            self.earliest_rows.get_or_init(blocks)[number as usize].get_or_init(|| row);
        }
        Ok(Ok(found))
    }

    /// A key has a row for each author, so one that begins a block may also end the block before.
    fn first_block(&self, key: HistoryKey) -> u64 {
        self.summary.first_keys.partition_point(|&first| first < key).saturating_sub(1) as u64
    }

    /// A reader whose next row is the first with this key or a higher one.
    pub fn read_from(&self, key: HistoryKey) -> Result<RunReader<'_>> {
        let number = self.first_block(key);
        let block = self.block(number)?;
        let at = first_row(&block, key);
        Ok(RunReader { run: self, number, block, at })
    }

    /// The rows of the blocks that pass their checksums, and the IDs that each other block may have held.
    pub fn salvage(&self) -> Result<(Vec<HistoryRow>, Vec<IdRange>)> {
        let (mut rows, mut lost, first_keys) = (Vec::new(), Vec::new(), &self.summary.first_keys);
        for (number, &first) in first_keys.iter().enumerate() {
            let last = first_keys.get(number + 1).map_or(u32::MAX, |&next| prefix(next));
            match unless_damaged(self.block(number as u64))? {
                Ok(block) => rows.extend(block.as_chunks().0.iter().map(HistoryRow::from_bytes)),
                Err(_) => lost.push(IdRange { first: prefix(first), last }),
            }
        }
        Ok((rows, lost))
    }

    pub fn delete(&self) -> Result<()> {
        self.file.delete()
    }

    /// Reads a block. A number past the last block gives no bytes.
    fn block(&self, number: u64) -> Result<Vec<u8>> {
        self.place_of(number).map_or(Ok(Vec::new()), |place| self.file.read(place))
    }

    fn place_of(&self, number: u64) -> Option<Range<u64>> {
        let rows = self.rows().saturating_sub(number * BLOCK_ROWS).min(BLOCK_ROWS) as usize;
        let offset = BODY_OFFSET + number * SealedFile::framed(BLOCK_BYTES);
        (rows > 0).then(|| offset..offset + SealedFile::framed(rows * HistoryRow::BYTES))
    }
}

/// The position of the first row with this key or a higher one.
fn first_row(block: &[u8], key: HistoryKey) -> usize {
    block.as_chunks().0.partition_point(|row| HistoryRow::from_bytes(row).key < key)
}

pub struct RunReader<'a> {
    run: &'a Run,
    number: u64,
    block: Vec<u8>,
    at: usize,
}

impl RunReader<'_> {
    pub fn next_row(&mut self) -> Result<Option<HistoryRow>> {
        if self.peek().is_none() {
            self.number += 1;
            (self.block, self.at) = (self.run.block(self.number)?, 0);
        }
        Ok(self.peek().inspect(|_| self.at += 1))
    }

    /// The next row, unless it lies in the next block.
    fn peek(&self) -> Option<HistoryRow> {
        self.block.as_chunks().0.get(self.at).map(HistoryRow::from_bytes)
    }
}
