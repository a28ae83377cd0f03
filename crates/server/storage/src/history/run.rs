//! A run (an SSTable): sorted rows in a sealed file, with one frame for each block of rows.
//!
//! The filter and the first ID of each block stay in memory, at 2.25 bytes a row. So a miss almost never
//! reads, and a hit reads one block. The operating system's page cache is the only cache.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::IdRange;

use super::{
    filter::Filter,
    row::{Key, Row, prefix},
};
use crate::{
    FORMAT_VERSION,
    failure::Result,
    sealed::{BODY_OFFSET, SealedFile, Writer},
};

const BLOCK_ROWS: u64 = 128;
const BLOCK_BYTES: usize = BLOCK_ROWS as usize * Row::BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
struct RunSummary {
    number: u64,
    rows: u64,
    first_keys: Vec<Key>,
    filter: Filter,
}

pub fn path_of(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number:010}.run"))
}

pub struct Run {
    file: SealedFile,
    summary: RunSummary,
}

impl Run {
    pub fn open(dir: &Path, number: u64) -> Result<Self> {
        let (file, summary) = SealedFile::open::<RunSummary>(&path_of(dir, number), FORMAT_VERSION)?;
        if summary.number != number {
            return Err(file.damage(&format!("it is run {}", summary.number)));
        }
        Ok(Self { file, summary })
    }

    /// Runs are numbered in the order in which they were begun.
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
    pub fn may_have(&self, key: Key) -> bool {
        self.summary.filter.may_have(key)
    }

    pub fn get(&self, key: Key) -> Result<Option<Row>> {
        let reader = self.read_from(key)?;
        Ok(reader.peek().filter(|row| row.key == key))
    }

    /// A reader whose next row is the first with this key or a higher one.
    pub fn read_from(&self, key: Key) -> Result<RunReader<'_>> {
        let number = self.summary.first_keys.partition_point(|&first| first <= key).saturating_sub(1) as u64;
        let block = self.block(number)?;
        let at = block.as_chunks().0.partition_point(|row| Row::from_bytes(row).key < key);
        Ok(RunReader { run: self, number, block, at })
    }

    pub fn delete(&self) -> Result<()> {
        self.file.delete()
    }

    /// Reads a block. A number past the last block gives no bytes.
    fn block(&self, number: u64) -> Result<Vec<u8>> {
        let rows = self.rows().saturating_sub(number * BLOCK_ROWS).min(BLOCK_ROWS) as usize;
        if rows == 0 {
            return Ok(Vec::new());
        }
        let offset = BODY_OFFSET + number * SealedFile::framed(BLOCK_BYTES);
        self.file.read(offset..offset + SealedFile::framed(rows * Row::BYTES))
    }
}

pub struct RunReader<'a> {
    run: &'a Run,
    number: u64,
    block: Vec<u8>,
    at: usize,
}

impl RunReader<'_> {
    pub fn next_row(&mut self) -> Result<Option<Row>> {
        if self.peek().is_none() {
            self.number += 1;
            (self.block, self.at) = (self.run.block(self.number)?, 0);
        }
        Ok(self.peek().inspect(|_| self.at += 1))
    }

    /// The next row, unless it lies in the next block.
    fn peek(&self) -> Option<Row> {
        self.block.as_chunks().0.get(self.at).map(Row::from_bytes)
    }
}

pub struct RunWriter {
    writer: Writer,
    summary: RunSummary,
    block: Vec<u8>,
}

impl RunWriter {
    /// The filter is sized for `expected_rows`.
    pub fn create(dir: &Path, number: u64, expected_rows: u64) -> Result<Self> {
        let writer = Writer::create(&path_of(dir, number), FORMAT_VERSION)?;
        let first_keys = Vec::with_capacity(expected_rows.div_ceil(BLOCK_ROWS) as usize);
        let summary = RunSummary { number, rows: 0, first_keys, filter: Filter::new(expected_rows) };
        Ok(Self { writer, summary, block: Vec::with_capacity(BLOCK_BYTES) })
    }

    /// Rows must be pushed in ascending order.
    pub fn push(&mut self, row: Row) -> Result<()> {
        if self.block.is_empty() {
            self.summary.first_keys.push(row.key);
        }
        self.block.extend_from_slice(&row.to_bytes());
        self.summary.rows += 1;
        if self.block.len() == BLOCK_BYTES { self.end_block() } else { Ok(()) }
    }

    /// `None` if there were no rows.
    pub fn finish(mut self) -> Result<Option<Run>> {
        if self.summary.rows == 0 {
            return Ok(None);
        }
        if !self.block.is_empty() {
            self.end_block()?;
        }
        Ok(Some(Run { file: self.writer.seal(&self.summary)?, summary: self.summary }))
    }

    fn end_block(&mut self) -> Result<()> {
        self.summary.filter.add(self.block.as_chunks().0.iter().map(|row| Row::from_bytes(row).key));
        self.writer.append(&self.block)?;
        self.block.clear();
        Ok(())
    }
}
