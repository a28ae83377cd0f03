//! A client's log in one store: immutable entries at the positions 1, 2 and so on. It is followed without any listing.
//!
//! An entry is the SHA-256 of the one before it, and then a value. So a *mark*, which is a position and the SHA-256 of its entry,
//! stands for the whole log up to there. A reader need not know which store gave a mark: any that holds it has the same values.

use std::cmp::Reverse;

use bytes::Bytes;
use futures::future::try_join_all;
use sha2::{Digest, Sha256};
use tollgate_archive_rules::names;

use crate::{Archive, Error, Result};

/// How many entries a page asks for at once, in turn. Most pages have none, or few.
const PAGE_STEPS: [u64; 6] = [1, 1, 2, 4, 8, 16];
const PAGE_BYTES: usize = 256 << 10;
const FOLDER_ENTRIES: u64 = 4096;
const HASH_BYTES: usize = 32;
/// Every store holds it.
const START: LogMark = [0; _];

/// A position, big-endian, and a hash.
pub type LogMark = [u8; 40];

pub struct LogPage {
    pub values: Vec<Bytes>,
    pub end: LogMark,
    pub has_more: bool,
    /// The store holds none of the reader's marks, so the page is its first.
    pub is_unknown: bool,
}

pub struct LockerLog<'a> {
    archive: &'a Archive,
    folder: String,
}

impl Archive {
    pub fn locker_log(&self, number: u128) -> LockerLog<'_> {
        LockerLog { archive: self, folder: format!("{}/{number:032x}-log", names::LOCKERS) }
    }
}

impl LockerLog<'_> {
    /// Gives what follows the furthest of the marks that this store holds.
    pub async fn read(self, marks: &[LogMark]) -> Result<LogPage> {
        let held = self.furthest(marks).await?;
        let page = self.page_after(held.unwrap_or(START)).await?;
        // A mount point that has lost its mount has no files.
        self.archive.check_present().await.map(|()| LogPage { is_unknown: held.is_none(), ..page })
    }

    /// The marks only shorten the search for the end.
    pub async fn append(self, marks: &[LogMark], value: &[u8]) -> Result<()> {
        let (held, ()) = tokio::try_join!(self.furthest(marks), self.archive.check_present())?;
        let mut end = held.unwrap_or(START);
        loop {
            let entry = Bytes::from([&end[8..], value].concat());
            self.archive.store.create(&self.name(position(&end) + 1), entry).await?;
            // Some stores tell several racing writers that they have won, so only a read counts.
            let page = self.page_after(end).await?;
            match page.values.first() {
                Some(first) if first == value => return Ok(()),
                Some(_) => end = page.end,
                None => return Err(Error::unwritable("a locker's log lacks an entry that was just made")),
            }
        }
    }

    async fn furthest(&self, marks: &[LogMark]) -> Result<Option<LogMark>> {
        let mut marks = marks.to_vec();
        marks.sort_unstable_by_key(|it| Reverse(*it));
        for it in marks {
            if it == START
                || self.entry(position(&it)).await?.is_some_and(|entry| mark(position(&it), &entry) == it)
            {
                return Ok(Some(it));
            }
        }
        Ok(None)
    }

    async fn page_after(&self, end: LogMark) -> Result<LogPage> {
        let mut page = LogPage { values: Vec::new(), end, has_more: false, is_unknown: false };
        for count in PAGE_STEPS {
            let last = position(&page.end);
            for entry in try_join_all((1..=count).map(|it| self.entry(last + it))).await? {
                let Some(entry) = entry else { return Ok(page) };
                page.end = mark(position(&page.end) + 1, &entry);
                page.values.push(entry.slice(HASH_BYTES.min(entry.len())..));
                if page.values.iter().map(Bytes::len).sum::<usize>() >= PAGE_BYTES {
                    return Ok(LogPage { has_more: true, ..page });
                }
            }
        }
        Ok(LogPage { has_more: true, ..page })
    }

    async fn entry(&self, position: u64) -> Result<Option<Bytes>> {
        self.archive.store.get(&self.name(position)).await
    }

    fn name(&self, position: u64) -> String {
        format!("{}/{:x}/{position:016x}", self.folder, position / FOLDER_ENTRIES)
    }
}

fn position(mark: &LogMark) -> u64 {
    u64::from_be_bytes(*mark.first_chunk().expect("a mark is longer"))
}

fn mark(position: u64, entry: &[u8]) -> LogMark {
    [&position.to_be_bytes()[..], &Sha256::digest(entry)].concat().try_into().expect("that is its length")
}
