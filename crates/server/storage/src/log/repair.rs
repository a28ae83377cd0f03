//! Corrects a flipped bit in the structure of the log, before the engine reads it.
//!
//! Each write is a header, its entries and one record for all its groups. The engine reads no further than a header or a
//! record that is damaged, or than damaged entries in a file's last write, and the log would have to be [rebuilt](super::rebuild).
//! But the difference between a CRC and the one that is expected names the bit, if only one has changed.
//!
//! Larger damage passes for one bit about once in 2^32 times for each bit of the record, and only
//! the digest of the summaries and the hashes of the entries then check the result. The log's very last write is left alone, since it may be torn.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::format::{HEADER_BYTES, number_of, parse_header, syndrome};
use crate::failure::{At, Result};

const FILE_HEADER_BYTES: usize = 69;
const POLYNOMIAL: u32 = 0xedb8_8320;

/// `files` are those in the log's folder.
pub fn correct_flipped_bits(files: &[PathBuf]) -> Result<()> {
    for queue in ["raftlog", "rewrite"] {
        let numbered = |path| Some((number_of(path, queue)?, path));
        let files = Vec::from_iter(files.iter().map(PathBuf::as_path).filter_map(numbered));
        let newest = files.iter().map(|&(number, _)| number).max();
        for (number, path) in files {
            correct_file(path, number as u32, Some(number) == newest).at(path)?;
        }
    }
    Ok(())
}

/// The engine XORs the CRC of each record with the `signature`.
fn correct_file(path: &Path, signature: u32, is_newest: bool) -> Result<()> {
    let (bytes, mut at) = (fs::read(path)?, FILE_HEADER_BYTES);
    while let Some((length, flipped)) = bytes.get(at..).and_then(|rest| examine(rest, signature)) {
        let is_last = bytes[at + length..].iter().take(HEADER_BYTES).all(|&byte| byte == 0);
        if is_last && is_newest {
            break;
        }
        if let Some(bit) = flipped.or_else(|| is_last.then(|| flipped_in_entries(&bytes[at..]))?) {
            let offset = at + bit / 8;
            tracing::error!(file = %path.display(), offset, "correcting a bit that the disk has flipped");
            let file = File::options().write(true).open(path)?;
            file.write_all_at(&[bytes[offset] ^ 1 << (bit % 8)], offset as u64)?;
            file.sync_data()?;
        }
        at += length;
    }
    Ok(())
}

/// The length of the write at the start of `bytes`, and the flipped bit of its header or record, if it has one. `None` if
/// there is no write, or it has more damage than that.
fn examine(bytes: &[u8], signature: u32) -> Option<(usize, Option<usize>)> {
    let header = *bytes.first_chunk()?;
    let syndrome_by = |header| {
        let (record_at, length) = parse_header(header)?;
        Some((record_at, length, syndrome(bytes.get(record_at..length)?)? ^ signature))
    };
    let as_read = syndrome_by(header);
    if let Some((_, length, 0)) = as_read {
        return Some((length, None));
    }
    for bit in 0..HEADER_BYTES * 8 {
        let mut corrected = header;
        corrected[bit / 8] ^= 1 << (bit % 8);
        if let Some((_, length, 0)) = syndrome_by(corrected) {
            return Some((length, Some(bit)));
        }
    }
    let (record_at, length, syndrome) = as_read?;
    Some((length, Some(record_at * 8 + locate(syndrome, length - record_at)?)))
}

fn flipped_in_entries(write: &[u8]) -> Option<usize> {
    let entries = write.get(HEADER_BYTES..parse_header(*write.first_chunk()?)?.0)?;
    let syndrome = syndrome(entries).filter(|&it| it != 0)?;
    Some(HEADER_BYTES * 8 + locate(syndrome, entries.len())?)
}

/// The one bit, of so many bytes with their CRC, that gives this syndrome when it is flipped.
fn locate(syndrome: u32, bytes: usize) -> Option<usize> {
    let of_previous_bit = |&it: &u32| Some(it >> 1 ^ (POLYNOMIAL * (it & 1)));
    let from_the_end = std::iter::successors(Some(1 << 31), of_previous_bit);
    (0..bytes * 8).rev().zip(from_the_end).find(|&(_, it)| it == syndrome).map(|(bit, _)| bit)
}
