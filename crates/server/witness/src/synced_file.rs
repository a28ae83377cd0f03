//! A file of fixed size that keeps a small state, at the cost of one synced write for each batch of changes.
//!
//! After a header, it has two halves. A half begins with a *whole* write, which holds all of the state, and goes on with
//! writes of changes. When it is full, the next write is a whole one at the start of the other half. Every block is
//! allocated from the first, so a sync changes no metadata. Writes are numbered, and each begins on a page of its own.
//!
//! Each sector has a checksum. A power cut leaves a sector either old or new, and both pass the check. So:
//!
//! | what a start finds | verdict |
//! | --- | --- |
//! | a write lacks sectors, and no changes have a higher number | torn: it was never answered, and is dropped |
//! | a write lacks sectors, and changes follow it | damaged |
//! | a sector fails its checksum, or the file has the wrong size | damaged |

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_durable::Readers;
use tollgate_process::Build;
use tollgate_topology::ClusterFormat;

const MAGIC: [u8; 16] = *b"tollgate witness";
const SECTOR_BYTES: usize = 512;
const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 4;
/// What is left of a sector after its checksum and its [`Stamp`].
const PAYLOAD_BYTES: usize = SECTOR_BYTES - CHECKSUM_BYTES - 13;
const MIN_HALF_BYTES: usize = 256 << 10;
/// The file grows when fewer whole writes than this would fit in a half.
const MIN_WHOLES_PER_HALF: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("it is damaged: {0}")]
    Damaged(String),
    #[error("{0}")]
    OtherFormat(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The same in every sector of one write. A sector that was never written has the number 0.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Stamp {
    number: u64,
    is_whole: bool,
    payload_bytes: u32,
}

pub struct SyncedFile {
    path: PathBuf,
    /// Opened with `O_DSYNC`, so a write and its sync are one system call.
    file: File,
    format: u16,
    label: Vec<u8>,
    half_bytes: usize,
    /// The half that has the last whole write: 0 or 1.
    half: usize,
    used_bytes: usize,
    last_number: u64,
}

impl SyncedFile {
    /// Replaces any file at `path`, atomically. The `label` never changes, and may have up to 4,000 bytes.
    pub fn create(path: &Path, format: u16, label: Vec<u8>, whole: &[u8]) -> io::Result<Self> {
        let used_bytes = space_for(whole.len());
        let half_bytes = MIN_HALF_BYTES.max(2 * MIN_WHOLES_PER_HALF * used_bytes);
        let mut bytes = borsh::to_vec(&(MAGIC, format, half_bytes, &label))?;
        if bytes.len() > PAGE_BYTES - CHECKSUM_BYTES {
            return Err(io::Error::other("the label is too long"));
        }
        bytes.resize(PAGE_BYTES, 0);
        put_checksum(&mut bytes, 0);
        bytes.extend(sectors(PAGE_BYTES, used_bytes, Stamp::of(1, true, whole), whole));
        bytes.extend(sectors(bytes.len(), 2 * half_bytes - used_bytes, Stamp::default(), &[]));
        tollgate_durable::write(path, Readers::Anyone, bytes)?;
        let file = open_synced(path)?;
        Ok(Self { path: path.into(), file, format, label, half_bytes, half: 0, used_bytes, last_number: 1 })
    }

    /// Also returns the last whole write and the changes since, in order. All of them are durable.
    pub fn open(path: &Path) -> Result<(Self, Vec<Vec<u8>>), OpenError> {
        let (mut file, mut bytes) = (open_synced(path)?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let (format, half_bytes, label) = read_header(&bytes)?;
        let writes = read_writes(&bytes)?;
        let last_number = writes.last().map_or(0, |it| it.stamp.number);
        let live = live_writes(writes)?;
        let half = (live[0].offset - PAGE_BYTES) / half_bytes;
        // The half counts as full, so that no changes ever follow a torn write.
        let file = Self {
            path: path.into(),
            file,
            format,
            label,
            half_bytes,
            half,
            used_bytes: half_bytes,
            last_number,
        };
        Ok((file, live.into_iter().map(FoundWrite::into_payload).collect()))
    }

    pub fn label(&self) -> &[u8] {
        &self.label
    }

    pub fn format(&self) -> u16 {
        self.format
    }

    /// Replaces the file with one that holds only the `whole` state, atomically.
    pub fn rewrite(&mut self, format: u16, whole: &[u8]) -> io::Result<()> {
        *self = Self::create(&self.path, format, self.label.clone(), whole)?;
        Ok(())
    }

    /// Makes either `changes` durable, or the `whole` state, which must include them. Returns how many bytes it wrote.
    /// After an error the file must not be written again, since what is durable is then unknown.
    pub fn save(&mut self, changes: &[u8], whole: impl FnOnce() -> Vec<u8>) -> io::Result<usize> {
        if self.used_bytes + space_for(changes.len()) <= self.half_bytes {
            return self.write(false, changes);
        }
        let whole = whole();
        if MIN_WHOLES_PER_HALF * space_for(whole.len()) > self.half_bytes {
            self.rewrite(self.format, &whole)?;
            return Ok(PAGE_BYTES + 2 * self.half_bytes);
        }
        (self.half, self.used_bytes) = (1 - self.half, 0);
        self.write(true, &whole)
    }

    fn write(&mut self, is_whole: bool, payload: &[u8]) -> io::Result<usize> {
        self.last_number += 1;
        let offset = PAGE_BYTES + self.half * self.half_bytes + self.used_bytes;
        let stamp = Stamp::of(self.last_number, is_whole, payload);
        let bytes = sectors(offset, space_for(payload.len()), stamp, payload);
        self.file.write_all_at(&bytes, offset as u64)?;
        self.used_bytes += bytes.len();
        Ok(bytes.len())
    }
}

impl Stamp {
    fn of(number: u64, is_whole: bool, payload: &[u8]) -> Self {
        Self { number, is_whole, payload_bytes: payload.len().try_into().expect("the state is small") }
    }
}

fn open_synced(path: &Path) -> io::Result<File> {
    let flags = rustix::fs::OFlags::DSYNC.bits() as i32;
    let file = File::options().read(true).write(true).custom_flags(flags).open(path)?;
    // An earlier process may have died between a write and its sync.
    file.sync_data()?;
    // After a failed sync the cache can hold pages that the disk lacks.
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(file)
}

fn space_for(payload_bytes: usize) -> usize {
    (payload_bytes.div_ceil(PAYLOAD_BYTES).max(1) * SECTOR_BYTES).next_multiple_of(PAGE_BYTES)
}

/// The `length` bytes at `offset` in the file that hold `payload`.
fn sectors(offset: usize, length: usize, stamp: Stamp, payload: &[u8]) -> Vec<u8> {
    let (mut bytes, mut parts) = (vec![0; length], payload.chunks(PAYLOAD_BYTES));
    for (index, sector) in bytes.chunks_mut(SECTOR_BYTES).enumerate() {
        let (mut rest, part) = (&mut sector[..], parts.next().unwrap_or_default());
        stamp.serialize(&mut rest).expect("a stamp fits in a sector");
        rest[..part.len()].copy_from_slice(part);
        put_checksum(sector, offset + index * SECTOR_BYTES);
    }
    bytes
}

/// It covers the offset too, so that a block in the wrong place fails.
fn checksum(body: &[u8], offset: usize) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial((offset / SECTOR_BYTES) as u32);
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

fn put_checksum(block: &mut [u8], offset: usize) {
    let (body, sum) = block.split_last_chunk_mut().expect("a block is longer than its checksum");
    *sum = checksum(body, offset);
}

fn checked_block(file: &[u8], offset: usize, length: usize) -> Result<&[u8], OpenError> {
    match file.get(offset..offset + length).and_then(<[u8]>::split_last_chunk) {
        Some((body, sum)) if *sum == checksum(body, offset) => Ok(body),
        _ => Err(OpenError::Damaged(format!("the block at byte {offset} fails its checksum"))),
    }
}

fn read_header(file: &[u8]) -> Result<(u16, usize, Vec<u8>), OpenError> {
    let mut header = checked_block(file, 0, PAGE_BYTES)?;
    let (_magic, format) = <([u8; MAGIC.len()], u16)>::deserialize(&mut header)?;
    ClusterFormat::at(format).check(Build::of_process().formats).map_err(OpenError::OtherFormat)?;
    let (half_bytes, label) = <(usize, Vec<u8>)>::deserialize(&mut header)?;
    if file.len() != PAGE_BYTES + 2 * half_bytes {
        return Err(OpenError::Damaged("its size has changed".into()));
    }
    Ok((format, half_bytes, label))
}

/// The sectors of one write that are in the file.
struct FoundWrite {
    stamp: Stamp,
    offset: usize,
    padded_payload: Vec<u8>,
}

impl FoundWrite {
    fn is_complete(&self) -> bool {
        self.padded_payload.len() / PAYLOAD_BYTES
            == space_for(self.stamp.payload_bytes as usize) / SECTOR_BYTES
    }

    fn into_payload(mut self) -> Vec<u8> {
        self.padded_payload.truncate(self.stamp.payload_bytes as usize);
        self.padded_payload
    }
}

/// In the order of their numbers.
fn read_writes(file: &[u8]) -> Result<Vec<FoundWrite>, OpenError> {
    let mut writes = BTreeMap::new();
    for offset in (PAGE_BYTES..file.len()).step_by(SECTOR_BYTES) {
        let mut sector = checked_block(file, offset, SECTOR_BYTES)?;
        let stamp = Stamp::deserialize(&mut sector)?;
        let write = writes.entry(stamp).or_insert(FoundWrite { stamp, offset, padded_payload: Vec::new() });
        write.padded_payload.extend(sector);
    }
    Ok(writes.into_values().collect())
}

/// The last complete whole write, and the unbroken run of changes after it.
fn live_writes(mut writes: Vec<FoundWrite>) -> Result<Vec<FoundWrite>, OpenError> {
    let whole = writes.iter().rposition(|it| it.stamp.is_whole && it.is_complete());
    writes.drain(..whole.ok_or_else(|| OpenError::Damaged("it has no whole write".into()))?);
    let first = writes[0].stamp.number;
    let run = writes.iter().zip(first..).take_while(|(it, due)| it.stamp.number == *due && it.is_complete());
    let length = run.count();
    if writes.drain(length..).any(|it| !it.stamp.is_whole && it.stamp.number > first + length as u64) {
        return Err(OpenError::Damaged("a write that was synced is missing".into()));
    }
    Ok(writes)
}
