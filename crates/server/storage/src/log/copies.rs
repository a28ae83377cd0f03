//! A second copy of each of the log's last two writes, which is synced at the same time as the log.
//!
//! An unreadable last write may be torn, which is harmless, or may have been acknowledged and damaged since. A record
//! that is synced *after* the log tells the two apart, but doubles the time that a write takes. A number that is synced
//! *beside* the log does not, since a power cut may let it through without the write. A copy of the whole write does. A
//! write is acknowledged once both are synced, and at the next start:
//!
//! - if the copy is whole, it is put back into the log, so it no longer matters what happened there;
//! - if only the log's is whole, nothing is missing;
//! - if neither is, the write was never acknowledged, and the previous copy says how far the log must reach.
//!
//! Two files are used in turn, so that a torn copy does not destroy the previous one.
//!
//! Each copy also has the log's whole outline as of its write: the summary of every group, and not only of those that the
//! write touched. So no vote is in one file alone, and a damaged log can be [rebuilt](super::rebuild). A write whose bytes
//! are not copied gets a copy with only the outline, which is synced after the log.

use std::{
    fs::{self, File},
    mem,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use borsh::{BorshDeserialize, BorshSerialize};
use crossbeam_channel::{Receiver, Sender, bounded};
use parking_lot::Mutex;
use raft_engine::internals::{EventListener, FileBlockHandle, LogQueue};

use super::format::Value;
use crate::{
    LAST_WRITES, LOG, dir,
    failure::{At, Result},
    sealed::encode,
};

/// A larger write is not copied, since writing it twice takes longer than a second sync.
const LARGEST_COPY_BYTES: usize = 1 << 20;

/// In its file it is followed by its CRC-32, and then by the end of any longer copy that the file once held.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct WriteCopy {
    pub number: u64,
    /// The number of the log's file, and the place in it.
    file: u64,
    offset: u64,
    /// Empty if the write was synced before this copy was begun.
    bytes: Vec<u8>,
    /// A list of [`Value`]s, encoded.
    outline: Vec<u8>,
}

impl WriteCopy {
    /// `None` if it is torn, or was never written.
    fn parse(file: &[u8]) -> Option<Self> {
        let mut rest = file;
        let copy = Self::deserialize(&mut rest).ok()?;
        let checksum = crc32fast::hash(&file[..file.len() - rest.len()]);
        (u32::deserialize(&mut rest).ok()? == checksum).then_some(copy)
    }

    pub fn outline(&self) -> Option<Vec<Value>> {
        borsh::from_slice(&self.outline).ok()
    }

    /// Writes it to its place in the log.
    pub fn put_back(&self, log_dir: &Path) -> Result<()> {
        if self.bytes.is_empty() {
            return Ok(());
        }
        let path = log_path(log_dir, self.file);
        let put_back = |log: File| log.write_all_at(&self.bytes, self.offset).and_then(|()| log.sync_data());
        File::options().write(true).open(&path).and_then(put_back).at(&path)
    }
}

/// Hears of each write from the engine before that syncs it, and has another thread write the copy meanwhile.
pub struct Copies {
    log_dir: PathBuf,
    state: Mutex<State>,
    /// Only one write is under way at a time.
    to_write: Sender<WriteCopy>,
    /// The size of each copy, once it is synced.
    written: Receiver<Result<u64>>,
    pub written_bytes: AtomicU64,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    /// The copy of the engine's next write, which has no bytes yet, and whether it may get them.
    Expecting(WriteCopy, bool),
    Copying,
}

impl Copies {
    /// Also returns the newest copy that is whole.
    pub fn open(data_dir: &Path) -> Result<(Arc<Self>, Option<WriteCopy>)> {
        let (log_dir, paths) = (data_dir.join(LOG), LAST_WRITES.map(|name| data_dir.join(name)));
        let (mut files, mut copies) = (Vec::new(), Vec::new());
        for (turn, path) in paths.iter().enumerate() {
            let file = File::options().write(true).create(true).truncate(false).open(path).at(path)?;
            file.sync_data().at(path)?;
            files.push(file);
            copies.extend(WriteCopy::parse(&fs::read(path).at(path)?).map(|copy| (turn, copy)));
        }
        dir::sync(data_dir)?;
        let newest = copies.into_iter().max_by_key(|(_, copy)| copy.number);
        let first_turn = newest.as_ref().map_or(1, |(turn, _)| turn + 1);

        let ((to_write, waiting), (on_written, written)) = (bounded::<WriteCopy>(1), bounded(1));
        thread::Builder::new().name("log-copy".into()).spawn(move || {
            for (copy, turn) in waiting.into_iter().zip((0..files.len()).cycle().skip(first_turn)) {
                let mut bytes = encode(&copy);
                bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
                let synced = files[turn].write_all_at(&bytes, 0).and_then(|()| files[turn].sync_data());
                let _ = on_written.send(synced.map(|()| bytes.len() as u64).at(&paths[turn]));
            }
        })?;
        let copies = Self { log_dir, state: Mutex::default(), to_write, written, written_bytes: 0.into() };
        Ok((Arc::new(copies), newest.map(|(_, copy)| copy)))
    }

    /// Asks for a copy of the engine's next write.
    pub fn expect(&self, number: u64, outline: Vec<u8>, with_bytes: bool) {
        *self.state.lock() =
            State::Expecting(WriteCopy { number, outline, ..WriteCopy::default() }, with_bytes);
    }

    /// Call it once the log has synced the write. It waits until the copy is synced too.
    pub fn wait(&self) -> Result<()> {
        if let State::Expecting(copy, _) = mem::take(&mut *self.state.lock()) {
            self.send(copy);
        }
        let bytes = self.written.recv().expect("the thread runs until this is dropped")?;
        self.written_bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    fn send(&self, copy: WriteCopy) {
        assert!(self.to_write.send(copy).is_ok(), "the thread runs until this is dropped");
    }
}

impl EventListener for Copies {
    fn on_append_log_file(&self, written: FileBlockHandle) {
        if written.id.queue != LogQueue::Append || written.len > LARGEST_COPY_BYTES {
            return;
        }
        let mut state = self.state.lock();
        let State::Expecting(copy, true) = &mut *state else { return };
        let (file, offset, mut bytes) = (written.id.seq, written.offset, vec![0; written.len]);
        // This reads from the page cache. If it fails, as for want of a descriptor, the write's bytes are not copied.
        let read =
            File::open(log_path(&self.log_dir, file)).and_then(|it| it.read_exact_at(&mut bytes, offset));
        if read.is_ok() {
            self.send(WriteCopy { file, offset, bytes, ..mem::take(copy) });
            *state = State::Copying;
        }
    }
}

/// The copies that are whole. If one is not, it may have been of a write that was acknowledged.
pub fn whole(data_dir: &Path) -> Result<Vec<WriteCopy>> {
    let mut copies = Vec::new();
    for path in LAST_WRITES.map(|name| data_dir.join(name)) {
        copies.extend(WriteCopy::parse(&fs::read(&path).at(&path)?));
    }
    Ok(copies)
}

/// How many of a file's bytes are a whole copy. The rest may be of a write that was torn, and that the log never held.
pub fn whole_bytes(file: &[u8]) -> usize {
    WriteCopy::parse(file).map_or(0, |copy| encode(&copy).len())
}

fn log_path(log_dir: &Path, file: u64) -> PathBuf {
    log_dir.join(format!("{file:016}.raftlog"))
}
