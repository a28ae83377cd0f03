//! A file that is overwritten in place, and in which an unfinished write can be told from damage.
//!
//! Each sector ends with a stamp, which names the write that it belongs to and says how many sectors that write has. A power
//! cut leaves each sector either old or new. So a write that it interrupts has an *older* stamp among its sectors, which
//! proves that the write was never synced. Damage destroys stamps, but does not bring older ones back.
//!
//! For that, each sector needs a stamp before it is written. So the file grows by blank sectors, which are synced first.
//! A disk that garbles the sector which it is writing may leave no proof. That costs a needless warning, and no more.

use std::{fs::File, io, os::unix::fs::FileExt};

const SECTOR_BYTES: usize = 512;
const STAMP_BYTES: usize = 16;
const DATA_BYTES: usize = SECTOR_BYTES - STAMP_BYTES;
const CRC_BYTES: usize = 4;
/// Every write covers this many, so that damage to one sector leaves a stamp to go by.
const FEWEST_SECTORS: usize = 2;

#[derive(Clone, Copy, Default)]
struct Stamp {
    /// Zero in a blank sector.
    write: u64,
    sectors: u32,
}

impl Stamp {
    /// The checksum covers the sector's place too.
    fn encode(self, place: usize) -> [u8; STAMP_BYTES] {
        let mut bytes = [0; STAMP_BYTES];
        bytes[..8].copy_from_slice(&self.write.to_le_bytes());
        bytes[8..12].copy_from_slice(&self.sectors.to_le_bytes());
        let mut hasher = crc32fast::Hasher::new_with_initial(place as u32);
        hasher.update(&bytes[..12]);
        bytes[12..].copy_from_slice(&hasher.finalize().to_le_bytes());
        bytes
    }

    /// That of each sector, or `None` where it is unreadable.
    fn all_in(file: &[u8]) -> impl Iterator<Item = Option<Self>> {
        file.as_chunks::<SECTOR_BYTES>().0.iter().enumerate().map(|(place, sector)| {
            let bytes = &sector[DATA_BYTES..];
            let write = u64::from_le_bytes(*bytes.first_chunk()?);
            let stamp = Self { write, sectors: u32::from_le_bytes(*bytes[8..].first_chunk()?) };
            (stamp.encode(place) == bytes).then_some(stamp)
        })
    }
}

pub struct StampedFile {
    file: File,
    /// How many sectors the file has, and how many of the first of them have the stamp of an earlier write.
    sectors: usize,
    stamped: usize,
}

impl StampedFile {
    /// `found` is what the file holds, and `last_write` the last write that is known to have been finished.
    pub fn new(file: File, found: &[u8], last_write: u64) -> Self {
        let stamped = Stamp::all_in(found).take_while(|it| it.is_some_and(|it| it.write <= last_write));
        Self { file, sectors: found.len().div_ceil(SECTOR_BYTES), stamped: stamped.count() }
    }

    /// Durably makes room for so many bytes. It also blanks the file from the first unreadable or unfinished sector on.
    pub fn reserve(&mut self, bytes: usize) -> io::Result<()> {
        let needed = sectors_for(bytes);
        if needed > self.sectors {
            self.sectors = needed.next_power_of_two();
        }
        if self.stamped < self.sectors {
            let blank = |place| [0; DATA_BYTES].into_iter().chain(Stamp::default().encode(place));
            let blanks = Vec::from_iter((self.stamped..self.sectors).flat_map(blank));
            self.file.write_all_at(&blanks, (self.stamped * SECTOR_BYTES) as u64)?;
            self.file.sync_data()?;
            self.stamped = self.sectors;
        }
        Ok(())
    }

    /// Writes and syncs `data`, with zeros and its CRC-32 up to the end of a sector. Returns how many bytes that took.
    pub fn write(&mut self, write: u64, mut data: Vec<u8>) -> io::Result<u64> {
        self.reserve(data.len())?;
        let sectors = sectors_for(data.len());
        data.resize(sectors * DATA_BYTES - CRC_BYTES, 0);
        data.extend(crc32fast::hash(&data).to_le_bytes());
        let (stamp, mut bytes) =
            (Stamp { write, sectors: sectors as u32 }, Vec::with_capacity(sectors * SECTOR_BYTES));
        for (place, part) in data.chunks(DATA_BYTES).enumerate() {
            bytes.extend_from_slice(part);
            bytes.extend(stamp.encode(place));
        }
        self.file.write_all_at(&bytes, 0)?;
        self.file.sync_data().map(|()| bytes.len() as u64)
    }
}

fn sectors_for(bytes: usize) -> usize {
    (bytes + CRC_BYTES).div_ceil(DATA_BYTES).max(FEWEST_SECTORS)
}

/// A file's bytes without the stamps. The last write's data is followed by the end of any longer one.
pub fn data_in(file: &[u8]) -> Vec<u8> {
    Vec::from_iter(file.chunks(SECTOR_BYTES).map(|it| &it[..it.len().min(DATA_BYTES)])).concat()
}

/// Whether so many bytes at the start of `data` are all of one write.
pub fn is_whole(data: &[u8], bytes: usize) -> bool {
    let written = data.get(..sectors_for(bytes) * DATA_BYTES).and_then(<[u8]>::split_last_chunk);
    written.is_some_and(|(data, checksum)| crc32fast::hash(data).to_le_bytes() == *checksum)
}

/// Whether the file proves that it has never had the whole of a write later than `write`.
pub fn has_finished_none_after(file: &[u8], write: u64) -> bool {
    let later = Stamp::all_in(file).flatten().filter(|it| it.write > write);
    let covered = later.map(|it| it.sectors as usize).min().unwrap_or(FEWEST_SECTORS);
    Stamp::all_in(file).take(covered).flatten().any(|it| it.write <= write)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    /// A power cut may interrupt the blanks or the write that follows them.
    #[test]
    fn a_write_for_which_the_file_must_grow_is_provably_unfinished_at_each_step() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let mut file = StampedFile::new(path.reopen().unwrap(), &[], 0);
        file.write(1, vec![1; 10]).unwrap();
        let small = fs::read(&path).unwrap();
        assert!(has_finished_none_after(&[small, vec![0x5a; 5_000]].concat(), 2));

        file.reserve(5_000).unwrap();
        let grown = fs::read(&path).unwrap();
        let written = file.write(3, vec![3; 5_000]).unwrap() as usize;
        let whole = fs::read(&path).unwrap();
        assert!(is_whole(&data_in(&whole), 5_000) && !has_finished_none_after(&whole, 2));
        for missing in (0..written).step_by(SECTOR_BYTES).map(|at| at..at + SECTOR_BYTES) {
            let mut torn = whole.clone();
            torn[missing.clone()].copy_from_slice(&grown[missing]);
            assert!(!is_whole(&data_in(&torn), 5_000) && has_finished_none_after(&torn, 2));
        }
    }

    /// Each start meets what the cuts before it have left, and uses the number of a torn write again.
    #[test]
    fn power_cuts_in_a_row_always_leave_the_proof_whatever_the_size_of_the_disks_sectors() {
        for (seed, disk_sector) in (0..20).zip([512, 4096].into_iter().cycle()) {
            let (path, mut random) = (tempfile::NamedTempFile::new().unwrap(), SmallRng::seed_from_u64(seed));
            StampedFile::new(path.reopen().unwrap(), &[], 0).reserve(0).unwrap();
            let mut last = 1;
            for step in 0..30 {
                let mut before = fs::read(&path).unwrap();
                let mut file = StampedFile::new(path.reopen().unwrap(), &before, last);
                let (bytes, cuts_blanks) =
                    (random.random_range(1..2_000 * (step + 1)), random.random_bool(0.3));
                file.reserve(bytes).unwrap();
                if !cuts_blanks {
                    before = fs::read(&path).unwrap();
                    file.write(last + 1, vec![step as u8; bytes]).unwrap();
                }
                let (after, arrives) = (fs::read(&path).unwrap(), random.random_range(0.5..1.0f64).sqrt());
                before.resize(after.len(), 0);
                let parts = before.chunks(disk_sector).zip(after.chunks(disk_sector));
                let left = Vec::from_iter(
                    parts.map(|(old, new)| if random.random_bool(arrives) { new } else { old }),
                )
                .concat();
                let is_finished = !cuts_blanks && left == after;
                assert_eq!(has_finished_none_after(&left, last), !is_finished, "seed {seed}, step {step}");
                fs::write(&path, left).unwrap();
                last += 2 * u64::from(is_finished);
            }
        }
    }
}
