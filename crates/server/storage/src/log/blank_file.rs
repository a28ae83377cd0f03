//! Makes the next file of a growing log in the background.
//!
//! A write to new blocks takes two syncs, each of which waits for the file system's metadata. Payments wait for both. A file
//! that is stamped beforehand costs them one plain sync, for the price of writing its blocks twice.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use tollgate_durable::{AlignedBytes, write_uncached};

use super::sectors::{BLOCK_BYTES, blanks};

/// It is no part of the log until it is complete and renamed.
const NAME: &str = ".blank";
const STEP_BLOCKS: u32 = 64;
/// A log that fills half of a file sooner than this may need all of its disk's bandwidth (journal/decisions/disk-stalls.md).
const SHORTEST_HALF: Duration = Duration::from_millis(500);
/// The disk must have room for this many files.
const FREE_FILES: u64 = 16;

pub struct BlankFile {
    path: PathBuf,
    blocks: u32,
    /// When the log began its present file, until that is half full.
    file_begun: Option<Instant>,
    writing: Option<JoinHandle<io::Result<()>>>,
}

impl BlankFile {
    /// Deletes one that an earlier start has left.
    pub fn new(folder: &Path, blocks: u32) -> Self {
        let path = folder.join(NAME);
        let _ = fs::remove_file(&path);
        Self { path, blocks, file_begun: Some(Instant::now()), writing: None }
    }

    pub fn note_new_file(&mut self) {
        self.file_begun = Some(Instant::now());
    }

    /// Call it while the log has no free file, with the blocks that it has used of its present one.
    pub fn prepare(&mut self, used: u32) {
        let begun = self.file_begun.take_if(|_| used >= self.blocks / 2);
        if self.writing.is_none() && begun.is_some_and(|it| it.elapsed() >= SHORTEST_HALF) {
            let (path, blocks) = (self.path.clone(), self.blocks);
            let write = move || write(&path, blocks).inspect_err(|_| _ = fs::remove_file(&path));
            // It only saves time, so a failure is no error.
            self.writing = thread::Builder::new().name("files".into()).spawn(write).ok();
        }
    }

    pub fn is_ready(&self) -> bool {
        self.writing.as_ref().is_some_and(JoinHandle::is_finished)
    }

    /// Gives the file this name if it is ready, and returns how many synced stamps it has. The folder must then be synced.
    pub fn take(&mut self, name: &Path) -> Option<u32> {
        self.is_ready().then(|| self.writing.take())??.join().ok()?.ok()?;
        fs::rename(&self.path, name).ok().map(|()| self.blocks)
    }
}

impl Drop for BlankFile {
    fn drop(&mut self) {
        if let Some(writing) = self.writing.take() {
            let _ = (writing.join(), fs::remove_file(&self.path));
        }
    }
}

fn write(path: &Path, blocks: u32) -> io::Result<()> {
    tollgate_process::go_after_payments();
    let file = File::create(path)?;
    let disk = rustix::fs::fstatvfs(&file)?;
    if disk.f_bavail.saturating_mul(disk.f_frsize) < FREE_FILES * u64::from(blocks) * BLOCK_BYTES as u64 {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let mut step = AlignedBytes::default();
    step.extend_from_slice(&blanks(STEP_BLOCKS));
    for block in (0..blocks).step_by(STEP_BLOCKS as usize) {
        let bytes = (blocks - block).min(STEP_BLOCKS) as usize * BLOCK_BYTES;
        write_uncached(&file, u64::from(block) * BLOCK_BYTES as u64, &step[..bytes])?;
    }
    file.sync_all()
}
