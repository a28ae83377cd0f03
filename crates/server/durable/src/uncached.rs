//! Writing large files past the page cache.
//!
//! A file that is seldom read again gains nothing from the cache. Filling fresh pages for it costs more CPU than making
//! its contents, and its sync then sends them all to the disk at once, ahead of the log (journal/decisions/background-writes.md).

use std::fs::File;
use std::io::{self, Write};
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::OnceLock;

use parking_lot::FairMutex;

/// A direct write's memory, offset and length must be multiples of this.
pub const BLOCK_BYTES: usize = 4096;
const STEP_BYTES: usize = 64 << 10;

/// The device that has the log, and the turn to write a step to it.
static TURNS: OnceLock<(u64, FairMutex<()>)> = OnceLock::new();

/// From now on, this process gives the disk of `log` one step of [`write_uncached`] at a time. So a sync of the log waits
/// behind no more than that, however many files pile up while the disk is slow (journal/decisions/new-blocks.md).
pub fn take_turns_beside(log: &Path) -> io::Result<()> {
    let device = log.metadata()?.dev() + u64::from(std::env::var("TG_NO_TURNS").is_ok());
    TURNS.get_or_init(|| (device, FairMutex::new(())));
    Ok(())
}

/// Bytes that begin at a block's boundary in memory.
#[derive(Default)]
pub struct AlignedBytes {
    memory: Vec<u8>,
    /// The length of the padding before them.
    start: usize,
}

impl AlignedBytes {
    pub fn with_capacity(bytes: usize) -> Self {
        let mut memory = Vec::<u8>::with_capacity(bytes + BLOCK_BYTES);
        let start = memory.as_ptr().align_offset(BLOCK_BYTES);
        memory.resize(start, 0);
        Self { memory, start }
    }

    pub fn capacity(&self) -> usize {
        self.memory.capacity() - self.start
    }

    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        if self.len() + bytes.len() > self.capacity() {
            let mut larger = Self::with_capacity((self.len() + bytes.len()).max(2 * self.capacity()));
            larger.memory.extend_from_slice(self);
            *self = larger;
        }
        self.memory.extend_from_slice(bytes);
    }

    pub fn remove_first(&mut self, bytes: usize) {
        self.memory.drain(self.start..self.start + bytes);
    }
}

impl Deref for AlignedBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl DerefMut for AlignedBytes {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

impl Write for AlignedBytes {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes the whole blocks of `bytes` directly, if they are aligned and the file system can, and the rest through the
/// cache. The file must still be synced.
pub fn write_uncached(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let device = file.metadata()?.dev();
    let turns = TURNS.get().filter(|(of_log, _)| *of_log == device);
    let step = std::env::var("TG_STEP").map_or(STEP_BYTES, |it| it.parse::<usize>().unwrap() << 10);
    (offset..).step_by(step).zip(bytes.chunks(step)).try_for_each(|(offset, step)| {
        let _turn = turns.map(|(_, turn)| turn.lock());
        write_step(file, offset, step)
    })
}

fn write_step(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let blocks = &bytes[..bytes.len() - bytes.len() % BLOCK_BYTES];
    let written = if !blocks.is_empty() && write_directly(file, offset, blocks)? { blocks.len() } else { 0 };
    file.write_all_at(&bytes[written..], offset + written as u64)
}

/// Returns false if the file system does not take these bytes directly.
#[cfg(target_os = "linux")]
fn write_directly(file: &File, offset: u64, blocks: &[u8]) -> io::Result<bool> {
    use rustix::fs::{OFlags, fcntl_setfl};

    if fcntl_setfl(file, OFlags::DIRECT).is_err() {
        return Ok(false);
    }
    let written = file.write_all_at(blocks, offset);
    fcntl_setfl(file, OFlags::empty())?;
    match written {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(false),
        written => written.map(|()| true),
    }
}

#[cfg(not(target_os = "linux"))]
fn write_directly(_: &File, _: u64, _: &[u8]) -> io::Result<bool> {
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_gets_the_same_bytes_however_they_are_aligned() {
        let mut bytes = AlignedBytes::default();
        (0..80_000u32).for_each(|number| bytes.extend_from_slice(&number.to_le_bytes()));
        bytes.remove_first(4);
        assert_eq!((bytes.as_ptr().addr() % BLOCK_BYTES, bytes[0]), (0, 1));
        for (offset, part) in [(0, &bytes[..]), (4096, &bytes[..8192]), (7, &bytes[..]), (0, &bytes[1..])] {
            let file = tempfile::NamedTempFile::new().unwrap();
            write_uncached(file.as_file(), offset as u64, part).unwrap();
            assert!(std::fs::read(file.path()).unwrap()[offset..] == *part);
        }
    }
}
