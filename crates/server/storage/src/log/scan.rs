//! One reading of a file of the log, for both its stamps and its records.
//!
//! A record may begin at any aligned offset, since the bytes around it may be damaged, or left from the file's earlier use.

use std::collections::HashMap;

use super::{
    index::{Groups, first_entries_of_runs},
    record::{self, ALIGNMENT},
    sectors::{LogFile, Stamps},
};
use crate::failure::Result;

/// The entries whose records a scan looks for.
pub struct Sought {
    /// The lowest index of each run.
    runs: HashMap<u64, u64, hashbrown::DefaultHashBuilder>,
    /// By the last two bytes of their IDs. Nearly every offset is ruled out by this alone.
    may_be_run: Box<[bool; 1 << u16::BITS]>,
}

/// A sound record.
pub struct FoundRecord {
    pub run: u64,
    pub index: u64,
    pub offset: usize,
    pub bytes: usize,
}

#[derive(Default)]
pub struct Scan {
    pub stamps: Stamps,
    pub records: Vec<FoundRecord>,
}

impl Sought {
    /// The entries of these outlines, and any that their runs have gained since.
    pub fn of<'a>(outlines: impl IntoIterator<Item = &'a Groups>) -> Self {
        let mut sought = Self { runs: HashMap::default(), may_be_run: Box::new([false; _]) };
        for (run, first) in outlines.into_iter().flat_map(first_entries_of_runs) {
            sought.runs.entry(run).and_modify(|lowest| *lowest = first.min(*lowest)).or_insert(first);
            sought.may_be_run[usize::from(run as u16)] = true;
        }
        sought
    }

    pub fn covers(&self, outline: &Groups) -> bool {
        first_entries_of_runs(outline).all(|entry| self.has(entry))
    }

    fn has(&self, (run, index): (u64, u64)) -> bool {
        self.runs.get(&run).is_some_and(|&lowest| lowest <= index)
    }

    pub fn scan(&self, file: &LogFile) -> Result<Scan> {
        let (mut data, mut start, mut records) = (Vec::new(), 0, Vec::new());
        let stamps = file.read_all(&mut data, |data| {
            let done = self.find((data, start), false, &mut records);
            start += done;
            data.drain(..done);
        })?;
        self.find((&data, start), true, &mut records);
        Ok(Scan { stamps, records })
    }

    /// Adds the records in `data`, which begins at the offset `start`. Returns how many of its bytes it has dealt with.
    fn find(&self, (data, start): (&[u8], usize), is_last: bool, found: &mut Vec<FoundRecord>) -> usize {
        let (words, mut word) = (data.as_chunks::<ALIGNMENT>().0, 0);
        let may_begin =
            |word: &[u8; ALIGNMENT]| self.may_be_run[usize::from(u64::from_le_bytes(*word) as u16)];
        while let Some(skipped) = words.iter().skip(word).position(may_begin) {
            let offset = (word + skipped) * ALIGNMENT;
            word += skipped + 1;
            let rest = &data[offset..];
            if record::name(rest).is_some_and(|name| !self.has(name)) {
                continue;
            }
            // What lacks even its padding waits too, so that the next call begins at an aligned offset.
            let is_whole =
                record::length(rest).is_some_and(|it| it.next_multiple_of(ALIGNMENT) <= rest.len());
            if !is_whole && !is_last {
                return offset;
            }
            if let Some(record::Record { run, entry, bytes }) = record::open(rest) {
                found.push(FoundRecord { run, index: entry.index, offset: start + offset, bytes });
                word = (offset + bytes).div_ceil(ALIGNMENT);
            }
        }
        words.len() * ALIGNMENT
    }
}
