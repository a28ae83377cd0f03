//! Which entries the log of 657d967a has, and how large they are. Their contents are not read.
//!
//! That release used `raft-engine`. A write is a header, its entries, and a record with a checksum. The record says where each
//! entry ends, and holds the write's values. A group's entries lie in a *region*, and it gets a new one with each snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use borsh::BorshDeserialize;
use tollgate_topology::GroupId;

/// A payment has at least an owner and a signature, and the log adds 16 bytes to an entry.
const SMALLEST_PAYMENT_BYTES: u64 = 32 + 64 + 16;
/// Only an entry that changes the members begins with its type. It counts as a payment, since other voters may then accept one.
const TYPE_TAG: u8 = 1 << 3;
const HEADER_BYTES: usize = 16;
/// A copy of one of the last two writes, which a power cut may have kept from the log itself. Each sector ends in a stamp.
const COPIES: [&str; 2] = ["last-write-0", "last-write-1"];
const SECTOR_BYTES: usize = 512;
const STAMP_BYTES: usize = 16;

/// All that any write in the log's files says, even if a later one has replaced it.
#[derive(Default)]
pub(crate) struct Log {
    regions: BTreeMap<GroupId, BTreeSet<u64>>,
    /// The highest index of each region.
    last: BTreeMap<u64, u64>,
    /// The size of the largest entry with each region and index.
    sizes: BTreeMap<(u64, u64), u64>,
}

impl Log {
    pub fn read(data_dir: &Path) -> Result<Self> {
        let mut log = Self::default();
        for file in fs::read_dir(data_dir.join("log"))? {
            let path = file?.path();
            if let Some(number) = path.file_stem().and_then(|it| it.to_str()?.parse().ok()) {
                log.read_writes(number, &fs::read(path)?);
            }
        }
        for name in COPIES {
            let file = fs::read(data_dir.join(name))?;
            let sectors = file.chunks_exact(SECTOR_BYTES).map(|it| &it[..SECTOR_BYTES - STAMP_BYTES]);
            let copy = <(u64, u64, u64, Vec<u8>)>::deserialize(&mut &Vec::from_iter(sectors).concat()[..]);
            if let Ok((_write, number, _offset, bytes)) = copy {
                log.read_writes(number, &bytes);
            }
        }
        Ok(log)
    }

    pub fn shards(&self) -> impl Iterator<Item = GroupId> {
        self.regions.keys().copied().filter(|&group| group != GroupId::DIRECTORY)
    }

    pub fn last_index(&self, shard: GroupId) -> u64 {
        self.regions[&shard].iter().filter_map(|region| self.last.get(region)).copied().max().unwrap_or(0)
    }

    /// False only if every later entry is there, and is too small for a payment.
    pub fn may_have_payment_after(&self, shard: GroupId, index: u64) -> bool {
        let size = |index| self.regions[&shard].iter().filter_map(|&it| self.sizes.get(&(it, index))).max();
        (index + 1..=self.last_index(shard)).any(|it| size(it).is_none_or(|&it| it >= SMALLEST_PAYMENT_BYTES))
    }

    /// Finds each sound write, wherever it lies. Its checksum covers the number of its file, since files are used again.
    fn read_writes(&mut self, file: u64, mut bytes: &[u8]) {
        while let Some(header) = bytes.first_chunk::<HEADER_BYTES>().map(|it| u128::from_be_bytes(*it)) {
            let (record_at, length) = (header as usize, (header >> 72) as usize);
            let record = bytes.get(record_at..length).filter(|_| record_at >= HEADER_BYTES);
            let is_sound = record.and_then(<[u8]>::split_last_chunk).is_some_and(|(record, checksum)| {
                crc32fast::hash(record) ^ u32::from_le_bytes(*checksum) == file as u32
                    && self.read_record(record, &bytes[HEADER_BYTES..record_at]).is_some()
            });
            bytes = &bytes[if is_sound { length } else { 1 }..];
        }
    }

    fn read_record(&mut self, mut record: &[u8], entries: &[u8]) -> Option<()> {
        const ENTRIES: u64 = 1;
        const COMMAND: u64 = 2;
        const VALUE: u64 = 3;
        const COMPACT: u64 = 2;
        const PUT: u64 = 1;
        let (rest, mut offset) = (&mut record, 0);
        for _ in 0..take_number(rest)? {
            match [take_number(rest)?, take_number(rest)?, take_number(rest)?] {
                [_, ENTRIES, 0] => {}
                [region, ENTRIES, count] => {
                    let first = take_number(rest)?;
                    for index in first..first + count {
                        let (end, size) =
                            (take_number(rest)?, self.sizes.entry((region, index)).or_default());
                        let is_move = entries.get(offset as usize) == Some(&TYPE_TAG);
                        *size = if is_move { u64::MAX } else { end.checked_sub(offset)?.max(*size) };
                        offset = end;
                    }
                }
                [_, COMMAND, COMPACT] => _ = take_number(rest)?,
                [_, COMMAND, _] => {}
                [region, VALUE, PUT] => self.read_value(region, take_bytes(rest)?, take_bytes(rest)?)?,
                _ => return None,
            }
        }
        Some(())
    }

    fn read_value(&mut self, region: u64, key: &[u8], mut value: &[u8]) -> Option<()> {
        if key == b"roster" {
            for (group, region) in Vec::<(GroupId, u64)>::deserialize(&mut value).ok()? {
                self.regions.entry(group).or_default().insert(region);
            }
        } else if key == b"outline" {
            let (_state, indexes) = <(Option<Vec<u8>>, Range<u64>)>::deserialize(&mut value).ok()?;
            let last = self.last.entry(region).or_default();
            *last = indexes.end.saturating_sub(1).max(*last);
        }
        Some(())
    }
}

fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    prost::encoding::decode_varint(bytes).ok()
}

fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(bytes)?;
    bytes.split_off(..length as usize)
}
