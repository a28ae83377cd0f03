//! Writes zeros ahead of the log's end, so that most writes overwrite blocks that are on the disk already.
//!
//! A write to a new block changes the file's metadata, even after `fallocate`, and its sync then waits for the file
//! system's journal. Here one write in about [`WRITES_AHEAD`] pays that price for those that follow. The zeros share
//! its sync, so there is no further sync, thread or file.
//!
//! Old files are not reused. What follows the log's end is therefore always zeros, which recovery expects, and never an
//! old record.

use std::io::{self, Seek, SeekFrom, Write};

use raft_engine::env::WriteExt;

const WRITES_AHEAD: usize = 64;
/// Zeros double the bytes that reach the disk. For a larger write, that costs more than the journal does.
const LARGEST_WRITE_BYTES: usize = 128 << 10;
static ZEROS: [u8; 64 << 10] = [0; _];

pub struct ZerosAhead<W> {
    file: W,
    /// The end of the room that the engine has set aside. It cuts off only that room when it closes a file, and takes
    /// anything else after an older file's last record for damage.
    allocated_end: usize,
    zeros_end: usize,
}

impl<W: Write + Seek> ZerosAhead<W> {
    pub fn new(file: W) -> Self {
        Self { file, allocated_end: 0, zeros_end: 0 }
    }

    fn write_zeros(&mut self, from: usize, to: usize) -> io::Result<()> {
        // Zeros only save time. If they do not fit on the disk, a record will find that out for itself.
        let _ = (from..to)
            .step_by(ZEROS.len())
            .try_for_each(|at| self.file.write_all(&ZEROS[..ZEROS.len().min(to - at)]));
        self.zeros_end = to;
        self.file.seek(SeekFrom::Start(from as u64)).map(drop)
    }
}

impl<W: Write + Seek> Write for ZerosAhead<W> {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        let written = self.file.write(record)?;
        let end = self.file.stream_position()? as usize;
        if end > self.zeros_end && record.len() <= LARGEST_WRITE_BYTES {
            self.write_zeros(end, self.allocated_end.min(end + WRITES_AHEAD * record.len()))?;
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl<W: Seek> Seek for ZerosAhead<W> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.file.seek(position)
    }
}

impl<W: WriteExt> WriteExt for ZerosAhead<W> {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        (self.allocated_end, self.zeros_end) = (offset, offset);
        self.file.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.allocated_end = offset + size;
        self.file.allocate(offset, size)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    /// Its length is how far it has been written.
    type MemoryFile = Cursor<Vec<u8>>;

    /// Writes records as the engine does. Returns how many lay wholly on bytes that had been written before.
    fn count_overwrites(sizes: impl Iterator<Item = usize>) -> usize {
        let (mut log, mut records, mut overwrites) = (ZerosAhead::new(MemoryFile::default()), Vec::new(), 0);
        for (size, fill) in sizes.zip((1..=u8::MAX).cycle()) {
            records.resize(records.len() + size, fill);
            if records.len() > log.allocated_end {
                log.allocated_end = records.len().max(log.allocated_end + (2 << 20));
            }
            overwrites += usize::from(records.len() <= log.file.get_ref().len());
            log.write_all(&vec![fill; size]).unwrap();
            assert!(log.file.get_ref().len() <= log.allocated_end);
        }
        let (written, rest) = log.file.get_ref().split_at(records.len());
        assert!(written == records && rest.iter().all(|&byte| byte == 0));
        overwrites
    }

    #[test]
    fn most_small_records_overwrite_zeros_and_large_ones_cost_none() {
        let mut random = SmallRng::seed_from_u64(0);
        assert!(count_overwrites((0..1_000).map(|_| random.random_range(1..64 << 10))) > 950);
        assert_eq!(count_overwrites((0..20).map(|_| LARGEST_WRITE_BYTES + 1)), 0);
    }
}
