//! Reads the bytes that `raft-engine` writes, for when they are too damaged for the engine itself.
//!
//! A write is a header, its entries with their CRC, and one record for all its groups with another CRC. The record lists
//! the write's commands and values, and where its entries lie. The engine's version is pinned, and the tests that damage
//! a log fail if any of this changes.

use std::path::Path;

use tollgate_multiraft::disk::{Entry, EntryType};

/// The write's length, a byte that says that it is not compressed, and the offset of its record.
pub const HEADER_BYTES: usize = 16;
const CRC_BYTES: usize = 4;

/// A value that a write stores: its region, its key and itself.
pub type Value = (u64, Vec<u8>, Vec<u8>);

/// The number of a file of this queue, or of the file that a piece was [cut off](super::torn).
pub fn number_of(path: &Path, queue: &str) -> Option<u64> {
    let mut parts = path.file_name()?.to_str()?.split('.');
    parts.next()?.parse().ok().filter(|_| parts.next() == Some(queue))
}

/// Where a write's record begins and ends.
pub fn parse_header(header: [u8; HEADER_BYTES]) -> Option<(usize, usize)> {
    let header = u128::from_be_bytes(header);
    let (length, compression, record_at) = ((header >> 72) as usize, (header >> 64) as u8, header as usize);
    (compression == 0 && record_at >= HEADER_BYTES).then_some((record_at, length))
}

/// The XOR of the CRC that `bytes` end with, and the one that they should. For a sound record, that is its file's number.
pub fn syndrome(bytes: &[u8]) -> Option<u32> {
    let (data, checksum) = bytes.split_last_chunk().filter(|(data, _)| !data.is_empty())?;
    Some(crc32fast::hash(data) ^ u32::from_le_bytes(*checksum))
}

/// The values of each write whose header and record are sound, wherever it lies in these bytes of a file.
pub fn sound_writes(mut bytes: &[u8], file: u64) -> impl Iterator<Item = Vec<Value>> {
    let write_at = move |bytes: &[u8]| {
        let (record_at, length) = parse_header(*bytes.first_chunk()?)?;
        let record = bytes.get(record_at..length).filter(|it| syndrome(it) == Some(file as u32))?;
        Some((parse_record(&record[..record.len() - CRC_BYTES])?, length))
    };
    std::iter::from_fn(move || {
        let (at, (values, length)) = (0..bytes.len()).find_map(|at| Some((at, write_at(&bytes[at..])?)))?;
        bytes = &bytes[at + length..];
        Some(values)
    })
}

fn parse_record(mut record: &[u8]) -> Option<Vec<Value>> {
    const ENTRIES: u64 = 1;
    const COMMAND: u64 = 2;
    const VALUE: u64 = 3;
    const COMPACT: u64 = 2;
    const PUT: u64 = 1;

    let (rest, mut values) = (&mut record, Vec::new());
    for _ in 0..take_number(rest)? {
        match [take_number(rest)?, take_number(rest)?, take_number(rest)?] {
            [_, ENTRIES, 0] => {}
            // The first index, and where each entry ends.
            [_, ENTRIES, count] => (0..=count).try_for_each(|_| take_number(rest).map(drop))?,
            [_, COMMAND, COMPACT] => drop(take_number(rest)?),
            [_, COMMAND, _] => {}
            [region, VALUE, PUT] => values.push((region, take_bytes(rest)?.into(), take_bytes(rest)?.into())),
            _ => return None,
        }
    }
    Some(values)
}

/// What may be an entry's encoding, from its index on. Its type and term come before that, and are left out if zero.
pub struct EntryFields<'a> {
    pub index: u64,
    pub data: &'a [u8],
    /// Nothing marks an entry's end, so this may be bytes that only follow it.
    pub context: &'a [u8],
    pub length: usize,
}

impl<'a> EntryFields<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        // The tags of those fields of `Entry` in Protocol Buffers.
        const INDEX: u8 = 3 << 3;
        const DATA: u8 = 4 << 3 | 2;
        const CONTEXT: u8 = 6 << 3 | 2;

        let mut rest = bytes.strip_prefix(&[INDEX])?;
        let index = take_number(&mut rest)?;
        rest = rest.strip_prefix(&[DATA])?;
        let data = take_bytes(&mut rest)?;
        let context = rest.strip_prefix(&[CONTEXT]).and_then(|mut rest| Some((take_bytes(&mut rest)?, rest)));
        let (context, rest) = context.unwrap_or((&[], rest));
        Some(Self { index, data, context, length: bytes.len() - rest.len() })
    }

    /// Each entry of this term that these fields may belong to.
    pub fn readings(&self, term: u64) -> impl Iterator<Item = Entry> {
        let plain = Entry { index: self.index, term, data: self.data.to_vec().into(), ..Entry::default() };
        let types = [EntryType::EntryNormal, EntryType::EntryConfChange, EntryType::EntryConfChangeV2];
        let pairs =
            [&[][..], self.context].into_iter().flat_map(move |context| types.map(|it| (it, context)));
        pairs.map(move |(entry_type, it)| Entry { entry_type, context: it.to_vec().into(), ..plain.clone() })
    }
}

/// Takes a varint.
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let length = bytes.iter().take(10).position(|byte| byte & 0x80 == 0)? + 1;
    Some(bytes.split_off(..length)?.iter().rfold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)))
}

fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(bytes)?;
    bytes.split_off(..length as usize)
}
