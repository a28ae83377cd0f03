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

use std::{
    fs::{self, File},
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

use crate::{
    LAST_WRITES, LOG, dir,
    failure::{At, Result},
    sealed::encode,
};

/// A larger write is not copied, since writing it twice takes longer than a second sync.
const LARGEST_COPY_BYTES: usize = 1 << 20;

/// In its file it is followed by its CRC-32, and then by the end of any longer copy that the file once held.
#[derive(BorshSerialize, BorshDeserialize)]
struct WriteCopy {
    number: u64,
    /// The number of the log's file, and the place in it.
    file: u64,
    offset: u64,
    bytes: Vec<u8>,
}

impl WriteCopy {
    /// `None` if it is torn, or was never written.
    fn parse(file: &[u8]) -> Option<Self> {
        let mut rest = file;
        let copy = Self::deserialize(&mut rest).ok()?;
        let checksum = crc32fast::hash(&file[..file.len() - rest.len()]);
        (u32::deserialize(&mut rest).ok()? == checksum).then_some(copy)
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

#[derive(Default, PartialEq)]
enum State {
    #[default]
    Idle,
    /// The engine's next write has this number.
    Expecting(u64),
    Copying,
}

impl Copies {
    /// Call it before the engine opens the log. It puts the newest copy back if that is beyond the write that is
    /// `recorded` as synced. It also returns the number of the last write that the log must now have.
    pub fn open(data_dir: &Path, recorded: u64) -> Result<(Arc<Self>, u64)> {
        let (log_dir, paths) = (data_dir.join(LOG), LAST_WRITES.map(|name| data_dir.join(name)));
        let (mut files, mut copies) = (Vec::new(), Vec::new());
        for path in &paths {
            let file = File::options().write(true).create(true).truncate(false).open(path).at(path)?;
            file.sync_data().at(path)?;
            files.push(file);
            copies.extend(WriteCopy::parse(&fs::read(path).at(path)?));
        }
        dir::sync(data_dir)?;
        let newest = copies.into_iter().filter(|it| it.number > recorded).max_by_key(|it| it.number);
        if let Some(copy) = &newest {
            let path = log_path(&log_dir, copy.file);
            let put_back =
                |log: File| log.write_all_at(&copy.bytes, copy.offset).and_then(|()| log.sync_data());
            File::options().write(true).open(&path).and_then(put_back).at(&path)?;
        }

        let ((to_write, waiting), (on_written, written)) = (bounded::<WriteCopy>(1), bounded(1));
        thread::Builder::new().name("log-copy".into()).spawn(move || {
            for copy in waiting {
                let (turn, mut bytes) = (copy.number as usize % files.len(), encode(&copy));
                bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
                let synced = files[turn].write_all_at(&bytes, 0).and_then(|()| files[turn].sync_data());
                let _ = on_written.send(synced.map(|()| bytes.len() as u64).at(&paths[turn]));
            }
        })?;
        let copies = Self { log_dir, state: Mutex::default(), to_write, written, written_bytes: 0.into() };
        Ok((Arc::new(copies), newest.map_or(recorded, |copy| copy.number)))
    }

    /// Asks for a copy of the engine's next write.
    pub fn expect(&self, number: u64) {
        *self.state.lock() = State::Expecting(number);
    }

    /// Waits until the copy is synced. Returns false if the write has none.
    pub fn wait(&self) -> Result<bool> {
        if std::mem::take(&mut *self.state.lock()) != State::Copying {
            return Ok(false);
        }
        let bytes = self.written.recv().expect("the thread runs until this is dropped")?;
        self.written_bytes.fetch_add(bytes, Relaxed);
        Ok(true)
    }
}

impl EventListener for Copies {
    fn on_append_log_file(&self, written: FileBlockHandle) {
        if written.id.queue != LogQueue::Append || written.len > LARGEST_COPY_BYTES {
            return;
        }
        let mut state = self.state.lock();
        let State::Expecting(number) = *state else { return };
        let (file, offset, mut bytes) = (written.id.seq, written.offset, vec![0; written.len]);
        // This reads from the page cache. If it fails, as for want of a descriptor, the write goes without a copy.
        let read =
            File::open(log_path(&self.log_dir, file)).and_then(|it| it.read_exact_at(&mut bytes, offset));
        if read.is_ok() && self.to_write.send(WriteCopy { number, file, offset, bytes }).is_ok() {
            *state = State::Copying;
        }
    }
}

fn log_path(log_dir: &Path, file: u64) -> PathBuf {
    log_dir.join(format!("{file:016}.raftlog"))
}
