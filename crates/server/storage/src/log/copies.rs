//! A second copy of each of the log's last two writes, which is synced at the same time as the log.
//!
//! An unreadable last write may be torn, which is harmless, or may have been acknowledged and damaged since. A record
//! that is synced *after* the log tells the two apart, but doubles the time that a write takes. A number that is synced
//! *beside* the log does not, since a power cut may let it through without the write. A copy of the whole write does. A
//! write is acknowledged once both are synced, and at the next start:
//!
//! - if the copy is whole, it is put back into the log, so it no longer matters what happened there;
//! - if only the log's is whole, nothing is missing;
//! - if neither is, the previous copy says how far the log must reach. The [stamps](super::sectors) in the unreadable copy show
//!   whether it is only torn, so that its write was never acknowledged. Without that proof the disk may lack that write.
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

use super::{
    format::Value,
    sectors::{self, StampedFile},
};
use crate::{
    LAST_WRITES, LOG, dir,
    failure::{At, Result},
    sealed::encode,
};

/// A larger write is not copied, since writing it twice takes longer than a second sync.
const LARGEST_COPY_BYTES: usize = 1 << 20;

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
    /// Also returns its length in the `data` of its file. `None` if it is torn or damaged, or was never written.
    fn parse(data: &[u8]) -> Option<(Self, usize)> {
        let mut rest = data;
        let copy = Self::deserialize(&mut rest).ok()?;
        let length = data.len() - rest.len();
        sectors::is_whole(data, length).then_some((copy, length))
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

/// What a start finds in the two files.
pub struct FoundCopies {
    files: Vec<Vec<u8>>,
    /// Those that are whole, each with the number of its file. The newest is last.
    whole: Vec<(usize, WriteCopy)>,
}

impl FoundCopies {
    pub fn read(data_dir: &Path) -> Result<Self> {
        let (mut files, mut whole) = (Vec::new(), Vec::new());
        for (turn, path) in LAST_WRITES.map(|name| data_dir.join(name)).iter().enumerate() {
            files.push(fs::read(path).at(path)?);
            whole.extend(WriteCopy::parse(&sectors::data_in(&files[turn])).map(|(copy, _)| (turn, copy)));
        }
        whole.sort_by_key(|(_, copy)| copy.number);
        Ok(Self { files, whole })
    }

    /// The newest is last.
    pub fn whole(&self) -> impl Iterator<Item = &WriteCopy> {
        self.whole.iter().map(|(_, copy)| copy)
    }

    /// Whether a write later than this one may have been acknowledged, for all that these files show.
    pub fn may_go_beyond(&self, write: u64) -> bool {
        let Some((turn, newest)) = self.whole.last() else { return true };
        // The other file can hide only the next write, since the one after that would have replaced this copy.
        let hides_one = !sectors::has_finished_none_after(&self.files[1 - turn], newest.number);
        write < newest.number + u64::from(hides_one && self.whole.len() < self.files.len())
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
    /// The files of a `new` log get room for so many bytes, so that they seldom have to grow.
    pub fn open(data_dir: &Path, new: Option<usize>) -> Result<(Arc<Self>, FoundCopies)> {
        let (log_dir, paths) = (data_dir.join(LOG), LAST_WRITES.map(|name| data_dir.join(name)));
        let mut opened = Vec::new();
        for path in &paths {
            let file = File::options().write(true).create(true).truncate(false).open(path).at(path)?;
            file.sync_data().at(path)?;
            opened.push(file);
        }
        dir::sync(data_dir)?;
        let found = FoundCopies::read(data_dir)?;
        let (first_turn, newest) = found.whole.last().map_or((1, 0), |(turn, copy)| (turn + 1, copy.number));
        let mut files = Vec::new();
        for (turn, file) in opened.into_iter().enumerate() {
            files.push(StampedFile::new(file, &found.files[turn], newest));
            new.map_or(Ok(()), |bytes| files[turn].reserve(bytes)).at(&paths[turn])?;
        }

        let ((to_write, waiting), (on_written, written)) = (bounded::<WriteCopy>(1), bounded(1));
        thread::Builder::new().name("log-copy".into()).spawn(move || {
            for (copy, turn) in waiting.into_iter().zip((0..files.len()).cycle().skip(first_turn)) {
                let _ = on_written.send(files[turn].write(copy.number, encode(&copy)).at(&paths[turn]));
            }
        })?;
        let copies = Self { log_dir, state: Mutex::default(), to_write, written, written_bytes: 0.into() };
        Ok((Arc::new(copies), found))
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

/// A file's bytes without their stamps, and how many of them are a whole copy. The rest may be of a write that was torn, and
/// that the log never held.
pub fn unpack(file: &[u8]) -> (Vec<u8>, usize) {
    let data = sectors::data_in(file);
    let whole_bytes = WriteCopy::parse(&data).map_or(0, |(_, length)| length);
    (data, whole_bytes)
}

fn log_path(log_dir: &Path, file: u64) -> PathBuf {
    log_dir.join(format!("{file:016}.raftlog"))
}
