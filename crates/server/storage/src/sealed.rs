//! Sealed files, the format of checkpoints, pages and history: written once, checksummed throughout, and put in place
//! atomically.
//!
//! A file is a sequence of frames, each followed by its checksum. The first holds a magic word, the version and a random
//! key. Then come the caller's frames, then a summary that says where those are, and last an end mark with the
//! summary's offset.
//!
//! Clients choose much of what these files hold, and could choose a block that has the same CRC as zeros. So the
//! checksum is a hash with the file's key. It also covers the frame's offset, so a frame in the wrong place fails too.

use std::{
    fs::{self, File},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip::SipHasher13;
use tollgate_durable::{AlignedBytes, BLOCK_BYTES, write_uncached};

use crate::{
    deleted, dir,
    failure::{At, Failure, FailureKind, Result},
};

pub const MAGIC: [u8; 8] = *b"tollgate";
const UNFINISHED: &str = "new";
const CHECKSUM_BYTES: u64 = 8;
const KEY_OFFSET: u64 = 12;
const END_MARK_BYTES: u64 = 8 + CHECKSUM_BYTES;

/// Where the caller's first frame starts.
pub const BODY_OFFSET: u64 = KEY_OFFSET + 8 + CHECKSUM_BYTES;

/// Frames are gathered to this size, and then written past the page cache.
const WRITE_STEP_BYTES: usize = 512 << 10;
/// For writes that go through the cache, this bounds what one sync has to write.
const SYNC_STEP_BYTES: u64 = 2 << 20;

fn checksum(key: u64, offset: u64, frame: &[u8]) -> [u8; CHECKSUM_BYTES as usize] {
    SipHasher13::new_with_keys(key, offset).hash(frame).to_le_bytes()
}

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding into memory cannot fail")
}

/// A file that is being written under a temporary name. Dropping it discards it.
pub struct Writer {
    file: SealedFile,
    path: PathBuf,
    unwritten: AlignedBytes,
    synced_bytes: u64,
    is_cached: bool,
}

impl Writer {
    pub fn create(path: &Path, version: u32) -> Result<Self> {
        Self::open(path, version, File::options().create(true).truncate(true))
    }

    /// Writes over the blocks of `spare`, which nothing may need any more.
    pub fn over(spare: &Path, path: &Path, version: u32) -> Result<Self> {
        fs::rename(spare, path.with_added_extension(UNFINISHED)).at(spare)?;
        Self::open(path, version, &mut File::options())
    }

    fn open(path: &Path, version: u32, options: &mut fs::OpenOptions) -> Result<Self> {
        let temporary = path.with_added_extension(UNFINISHED);
        let file = options.read(true).write(true).open(&temporary);
        let key = rand::random();
        let file = SealedFile {
            file: file.at(&temporary)?,
            path: temporary,
            key,
            bytes: 0,
            unfinished: true,
            can_tell_cached: true.into(),
        };
        let mut writer = Self {
            file,
            path: path.to_owned(),
            unwritten: AlignedBytes::default(),
            synced_bytes: 0,
            is_cached: false,
        };
        writer.append(&encode(&(MAGIC, version, key)))?;
        Ok(writer)
    }

    /// Leaves the file in the page cache, for readers that cannot wait for the disk.
    pub fn cached(self) -> Self {
        Self { is_cached: true, ..self }
    }

    /// Adds a frame, and returns where it lies.
    pub fn append(&mut self, frame: &[u8]) -> Result<Range<u64>> {
        let offset = self.file.bytes;
        self.unwritten.extend_from_slice(frame);
        self.unwritten.extend_from_slice(&checksum(self.file.key, offset, frame));
        self.file.bytes += SealedFile::framed(frame.len());
        if self.unwritten.len() >= WRITE_STEP_BYTES {
            self.write(self.unwritten.len() - self.unwritten.len() % BLOCK_BYTES)?;
        }
        if self.file.bytes >= self.synced_bytes + SYNC_STEP_BYTES {
            self.sync()?;
        }
        Ok(offset..self.file.bytes)
    }

    /// Puts the file in place of any older one, atomically and durably.
    pub fn seal(mut self, summary: &impl BorshSerialize) -> Result<SealedFile> {
        let summary = self.append(&encode(summary))?;
        self.append(&encode(&summary.start))?;
        self.write(self.unwritten.len())?;
        self.file.file.set_len(self.file.bytes).at(&self.file.path)?;
        self.sync()?;
        fs::rename(&self.file.path, &self.path).at(&self.path)?;
        dir::sync_parent(&self.path)?;
        (self.file.path, self.file.unfinished) = (self.path, false);
        Ok(self.file)
    }

    fn write(&mut self, bytes: usize) -> Result<()> {
        let offset = self.file.bytes - self.unwritten.len() as u64;
        let (file, step) = (&self.file.file, &self.unwritten[..bytes]);
        let written =
            if self.is_cached { file.write_all_at(step, offset) } else { write_uncached(file, offset, step) };
        written.at(&self.file.path)?;
        self.unwritten.remove_first(bytes);
        Ok(())
    }

    fn sync(&mut self) -> Result<()> {
        self.synced_bytes = self.file.bytes;
        self.file.file.sync_data().at(&self.file.path)
    }
}

/// An open file. It stays readable after it is deleted or replaced, until it is dropped.
pub struct SealedFile {
    file: File,
    path: PathBuf,
    key: u64,
    bytes: u64,
    unfinished: bool,
    /// Whether its file system can refuse a read that would wait.
    can_tell_cached: AtomicBool,
}

impl SealedFile {
    /// Returns the file and its summary.
    pub fn open<S: BorshDeserialize>(path: &Path, version: u32) -> Result<(Self, S)> {
        let file = File::options().read(true).write(true).open(path).at(path)?;
        let bytes = file.metadata().at(path)?.len();
        let mut key = [0; 8];
        file.read_exact_at(&mut key, KEY_OFFSET).at(path)?;
        let file = Self {
            file,
            path: path.to_owned(),
            key: u64::from_le_bytes(key),
            bytes,
            unfinished: false,
            can_tell_cached: true.into(),
        };

        let (magic, found, _key): ([u8; 8], u32, u64) = file.decode(0..BODY_OFFSET)?;
        if magic != MAGIC {
            return Err(file.damage("this is not a file of Tollgate's"));
        }
        if found != version {
            let message = format!("its version is {found}, and this build reads only {version}");
            return Err(Failure::new(FailureKind::Version, message)).at(path);
        }
        let end_mark = bytes - END_MARK_BYTES;
        let summary = file.decode(file.decode(end_mark..bytes)?..end_mark)?;
        Ok((file, summary))
    }

    /// The size on disk of a frame of this length.
    pub const fn framed(length: usize) -> u64 {
        length as u64 + CHECKSUM_BYTES
    }

    /// Reads and verifies the frame that lies at `place`.
    pub fn read(&self, place: Range<u64>) -> Result<Vec<u8>> {
        let mut frame = self.room_for(&place)?;
        self.file.read_exact_at(&mut frame, place.start).at(&self.path)?;
        self.check(place, frame)
    }

    /// `None` if the frame is not in the page cache. The kernel then fetches it in the background. Where the file system cannot
    /// tell, this waits like [`Self::read`].
    pub fn read_at_once(&self, place: Range<u64>) -> Result<Option<Vec<u8>>> {
        #[cfg(target_os = "linux")]
        if self.can_tell_cached.load(Relaxed) {
            use rustix::io::{Errno, ReadWriteFlags, preadv2};
            let mut frame = self.room_for(&place)?;
            let length = frame.len();
            let into = &mut [std::io::IoSliceMut::new(&mut frame)];
            match preadv2(&self.file, into, place.start, ReadWriteFlags::NOWAIT) {
                Ok(read) if read == length => return self.check(place, frame).map(Some),
                Ok(1..) | Err(Errno::AGAIN) => {
                    let length = std::num::NonZero::new(length as u64);
                    _ = rustix::fs::fadvise(&self.file, place.start, length, rustix::fs::Advice::WillNeed);
                    return Ok(None);
                }
                // If the disk is at fault, the usual read says so.
                Ok(0) | Err(_) => self.can_tell_cached.store(false, Relaxed),
            }
        }
        self.read(place).map(Some)
    }

    fn room_for(&self, place: &Range<u64>) -> Result<Vec<u8>> {
        if place.end > self.bytes || place.end.saturating_sub(place.start) < CHECKSUM_BYTES {
            return Err(self.damage("the file is cut short"));
        }
        Ok(vec![0; (place.end - place.start) as usize])
    }

    fn check(&self, place: Range<u64>, mut frame: Vec<u8>) -> Result<Vec<u8>> {
        let length = frame.len() - CHECKSUM_BYTES as usize;
        if frame[length..] != checksum(self.key, place.start, &frame[..length]) {
            return Err(self.damage(&format!("bytes {place:?} fail their checksum")));
        }
        frame.truncate(length);
        Ok(frame)
    }

    /// Frees its pages in the cache, which only saves memory.
    pub fn evict(&self) {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }

    /// Removes the file's name. That is durable only once its directory is synced.
    pub fn delete(&self) -> Result<()> {
        fs::remove_file(&self.path).at(&self.path)
    }

    pub fn damage(&self, what: &str) -> Failure {
        Failure::corrupt(format!("{}: {what}", self.path.display()))
    }

    fn decode<T: BorshDeserialize>(&self, place: Range<u64>) -> Result<T> {
        borsh::from_slice(&self.read(place)?).at(&self.path)
    }
}

impl Drop for SealedFile {
    /// Errors do no harm: closing a deleted file frees it, and the next start deletes an unfinished one.
    fn drop(&mut self) {
        if self.unfinished {
            let _ = self.delete();
        }
        if deleted::bytes_to_free(&self.file).is_some() && dir::sync_parent(&self.path).is_ok() {
            let _ = self.file.try_clone().map(deleted::free_slowly);
        }
    }
}
