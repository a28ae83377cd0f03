//! A file of the log. It is overwritten in place, and an unfinished write in it can be told from damage.
//!
//! Each sector ends with a stamp, which names the write that it belongs to. A power cut leaves each sector either old or
//! new. So another write's stamp inside a write proves a tear, and an older one after it proves the log's end. Damage destroys
//! stamps, but does not bring older ones back. A new sector has no older stamp, so it is either written blank first, or synced
//! while the first block of its write still has one.
//!
//! An *offset* here counts only the data between the stamps.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::failure::{At, Result};

const SECTOR_BYTES: usize = 512;
const STAMP_BYTES: usize = 20;
const DATA_BYTES: usize = SECTOR_BYTES - STAMP_BYTES;
/// Writes are whole blocks, so that none touches a page of an earlier one.
pub const BLOCK_BYTES: usize = 4096;
pub const BLOCK_DATA_BYTES: usize = BLOCK_SECTORS * DATA_BYTES;
const BLOCK_SECTORS: usize = BLOCK_BYTES / SECTOR_BYTES;
const EXTENSION: &str = "raftlog";

/// A write's number, and the blocks that it has in its file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub write: u64,
    pub first: u32,
    pub end: u32,
}

impl Stamp {
    const BLANK: Self = Self { write: 0, first: 0, end: u32::MAX };

    fn encode(self) -> [u8; STAMP_BYTES] {
        let mut bytes = [0; STAMP_BYTES];
        let (mut fields, crc) = bytes.split_at_mut(STAMP_BYTES - 4);
        let encoded = crate::sealed::encode(&self);
        io::Write::write_all(&mut fields, &encoded).expect("the fields fit");
        crc.copy_from_slice(&crc32fast::hash(&encoded).to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (fields, crc) = bytes.split_last_chunk()?;
        (crc32fast::hash(fields) == u32::from_le_bytes(*crc)).then(|| borsh::from_slice(fields).ok())?
    }

    pub fn offsets(self) -> Range<usize> {
        self.first as usize * BLOCK_DATA_BYTES..self.end as usize * BLOCK_DATA_BYTES
    }
}

/// The stamps of a file, as runs of sectors that have the same. `None` is a damaged one.
#[derive(Default)]
pub struct Stamps(Vec<(Range<usize>, Option<Stamp>)>);

impl Stamps {
    /// Takes the end of each sector.
    fn of(stamps: &[[u8; SECTOR_BYTES - DATA_BYTES]]) -> Self {
        let (mut runs, mut sector) = (Vec::new(), 0);
        for run in stamps.chunk_by(PartialEq::eq) {
            let sectors = sector..sector + run.len();
            sector = sectors.end;
            let is_in_place = |it: &Stamp| {
                it.first as usize * BLOCK_SECTORS <= sectors.start
                    && sectors.end <= it.end as usize * BLOCK_SECTORS
            };
            runs.push((sectors.clone(), Stamp::decode(&run[0]).filter(is_in_place)));
        }
        Self(runs)
    }

    /// The sound stamps of these blocks.
    pub fn among(&self, blocks: Range<u32>) -> impl Iterator<Item = Stamp> {
        let (first, end) = (blocks.start as usize * BLOCK_SECTORS, blocks.end as usize * BLOCK_SECTORS);
        let runs = &self.0[self.0.partition_point(|(sectors, _)| sectors.end <= first)..];
        runs.iter().take_while(move |(sectors, _)| sectors.start < end).filter_map(|&(_, stamp)| stamp)
    }

    /// The writes of which a trace is left.
    pub fn writes(&self) -> impl Iterator<Item = Stamp> {
        self.among(0..u32::MAX).filter(|&it| it != Stamp::BLANK)
    }

    /// How many blocks come before the first damaged stamp.
    pub fn sound_blocks(&self) -> u32 {
        let sound = self.0.iter().take_while(|(_, stamp)| stamp.is_some());
        (sound.last().map_or(0, |(sectors, _)| sectors.end) / BLOCK_SECTORS) as u32
    }
}

pub struct LogFile {
    pub file: File,
    pub path: PathBuf,
}

impl LogFile {
    /// Opens or creates the file with this number.
    pub fn open(folder: &Path, number: u32) -> Result<Self> {
        let path = Self::path_of(folder, number);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        Ok(Self { file: file.at(&path)?, path })
    }

    pub fn path_of(folder: &Path, number: u32) -> PathBuf {
        folder.join(format!("{number:016}.{EXTENSION}"))
    }

    pub fn number_of(path: &Path) -> Option<u32> {
        path.file_stem().filter(|_| path.extension() == Some(EXTENSION.as_ref()))?.to_str()?.parse().ok()
    }

    /// Reads the whole file in steps. Each adds its data to `data`, and calls `take`, which may remove some.
    pub fn read_all(&self, data: &mut Vec<u8>, mut take: impl FnMut(&mut Vec<u8>)) -> Result<Stamps> {
        let mut stamps = Vec::new();
        self.read_sectors(0..usize::MAX, |step| {
            let sectors = step.as_chunks::<SECTOR_BYTES>().0;
            stamps.extend(sectors.iter().map(|it| *it.last_chunk().expect("a sector ends in its stamp")));
            append_data(step, data);
            take(data);
        })?;
        Ok(Stamps::of(&stamps))
    }

    /// Reads the data at `offsets`, or as much of it as the file has.
    pub fn read(&self, offsets: Range<usize>) -> Result<Vec<u8>> {
        let sectors = offsets.start / DATA_BYTES..offsets.end.div_ceil(DATA_BYTES);
        let mut data = Vec::with_capacity(sectors.len() * DATA_BYTES);
        self.read_sectors(sectors.clone(), |step| append_data(step, &mut data))?;
        data.truncate(offsets.end - sectors.start * DATA_BYTES);
        data.drain(..data.len().min(offsets.start - sectors.start * DATA_BYTES));
        Ok(data)
    }

    /// Passes on these sectors in steps, as far as the file has them. Only the last step can end inside one. A step stays in the
    /// processor's cache, while a buffer for a whole file would be fresh memory, which costs more than the reading.
    fn read_sectors(&self, sectors: Range<usize>, mut take: impl FnMut(&[u8])) -> Result<()> {
        const STEP_SECTORS: usize = (256 << 10) / SECTOR_BYTES;
        let mut buffer = vec![0; sectors.len().min(STEP_SECTORS) * SECTOR_BYTES];
        for first in sectors.clone().step_by(STEP_SECTORS) {
            let step = &mut buffer[..(sectors.end - first).min(STEP_SECTORS) * SECTOR_BYTES];
            let mut filled = 0;
            while filled < step.len() {
                match self.file.read_at(&mut step[filled..], (first * SECTOR_BYTES + filled) as u64) {
                    Ok(0) => break,
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    read => filled += read.at(&self.path)?,
                }
            }
            take(&step[..filled]);
            if filled < step.len() {
                break;
            }
        }
        Ok(())
    }

    /// Writes `parts`, one after another, over the stamp's blocks. Only those before `stamped` have synced stamps.
    /// `sectors` is only a buffer.
    pub fn write(&self, stamp: Stamp, stamped: u32, parts: [&[u8]; 2], sectors: &mut Vec<u8>) -> Result<()> {
        let (encoded, mut data) = (stamp.encode(), io::Read::chain(parts[0], parts[1]));
        sectors.resize((stamp.end - stamp.first) as usize * BLOCK_BYTES, 0);
        for sector in sectors.as_chunks_mut::<SECTOR_BYTES>().0 {
            let (mut room, end) = sector.split_at_mut(DATA_BYTES);
            while let Ok(read @ 1..) = io::Read::read(&mut data, room) {
                room = &mut room[read..];
            }
            room.fill(0);
            end.copy_from_slice(&encoded);
        }
        assert!(stamp.first < stamped, "nothing would show a tear");
        let (head, tail) = sectors.split_at((stamped.min(stamp.end) - stamp.first) as usize * BLOCK_BYTES);
        // The block after the write counts too, since it proves the log's end.
        if stamped <= stamp.end {
            self.file.write_all_at(tail, byte_of(stamped)).at(&self.path)?;
            self.sync()?;
        }
        self.file.write_all_at(head, byte_of(stamp.first)).at(&self.path)
    }

    pub fn write_blanks(&self, blocks: Range<u32>) -> Result<()> {
        const STEP_BLOCKS: u32 = 16;
        let step = blanks(STEP_BLOCKS);
        blocks.clone().step_by(STEP_BLOCKS as usize).try_for_each(|block| {
            let bytes = (blocks.end - block).min(STEP_BLOCKS) as usize * BLOCK_BYTES;
            self.file.write_all_at(&step[..bytes], byte_of(block)).at(&self.path)
        })
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync_data().at(&self.path)
    }

    /// Frees the cached pages of these synced blocks, which only saves memory.
    pub fn evict(&self, blocks: Range<u32>) {
        #[cfg(target_os = "linux")]
        if let Some(bytes) = std::num::NonZeroU64::new(byte_of(blocks.len() as u32)) {
            let _ = rustix::fs::fadvise(
                &self.file,
                byte_of(blocks.start),
                Some(bytes),
                rustix::fs::Advice::DontNeed,
            );
        }
    }

    /// Makes the file read as it is on the disk. A killed process may have left a write in the page cache, and after
    /// a failed sync Linux keeps the lost writes there and marks them clean.
    pub fn sync_and_evict(&self) -> Result<()> {
        self.sync()?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)
            .map_err(io::Error::from)
            .at(&self.path)?;
        Ok(())
    }
}

fn append_data(sectors: &[u8], data: &mut Vec<u8>) {
    sectors.chunks(SECTOR_BYTES).for_each(|it| data.extend_from_slice(&it[..it.len().min(DATA_BYTES)]));
}

/// Blocks that have stamps, and belong to no write.
pub fn blanks(blocks: u32) -> Vec<u8> {
    [&[0; DATA_BYTES][..], &Stamp::BLANK.encode()].concat().repeat(blocks as usize * BLOCK_SECTORS)
}

fn byte_of(block: u32) -> u64 {
    u64::from(block) * BLOCK_BYTES as u64
}
