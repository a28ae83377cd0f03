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
