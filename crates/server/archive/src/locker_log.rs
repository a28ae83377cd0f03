//! A client's log in one store: immutable entries at the positions 1, 2 and so on. Its end is found without a listing.
//!
//! An entry is 32 random bytes, and then a value. So a *mark*, which is a position and the SHA-256 of its entry, stands for one
//! store's log up to there. A reader need not know which store gave a mark: only that store, or a copy of it, holds it.
//!
//! On some stores a slow create replaces one that has succeeded. So a writer first leaves its entry as a *bid* for the position,
//! under a name that nobody contests, and a reader takes all bids for each position that exists. A create succeeds only if it
//! found the position empty, so its bid was there before any reader came. A value may be read more than once.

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
const NONCE_BYTES: usize = 32;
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
            let (next, nonce) = (position(&end) + 1, rand::random::<[u8; NONCE_BYTES]>());
            let (ahead, _) = self.entries_after(position(&end)).await?;
            if let Some(last) = ahead.last() {
                end = mark(position(&end) + ahead.len() as u64, last);
                continue;
            }
            let entry = Bytes::from([&nonce[..], value].concat());
            self.archive.store.create(&self.bid(next, &entry), entry.clone()).await?;
            self.archive.store.create(&self.name(next), entry.clone()).await?;
            match self.entry(next).await? {
                Some(stored) if stored == entry => return Ok(()),
                Some(other) => end = mark(next, &other),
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
        let (entries, has_more) = self.entries_after(position(&end)).await?;
        let placed = (position(&end) + 1..).zip(&entries);
        let bids = try_join_all(placed.clone().map(|(position, entry)| self.bids(position, entry))).await?;
        let values = bids.iter().flatten().map(|it| it.slice(NONCE_BYTES.min(it.len())..)).collect();
        let end = placed.last().map_or(end, |(position, entry)| mark(position, entry));
        Ok(LogPage { values, end, has_more, is_unknown: false })
    }

    /// Gives a page's entries, and whether there may be more.
    async fn entries_after(&self, position: u64) -> Result<(Vec<Bytes>, bool)> {
        let mut entries = Vec::new();
        for count in PAGE_STEPS {
            let last = position + entries.len() as u64;
            for entry in try_join_all((1..=count).map(|it| self.entry(last + it))).await? {
                let Some(entry) = entry else { return Ok((entries, false)) };
                entries.push(entry);
                if entries.iter().map(Bytes::len).sum::<usize>() >= PAGE_BYTES {
                    return Ok((entries, true));
                }
            }
        }
        Ok((entries, true))
    }

    /// The entry that stands at a position, and then its rivals.
    async fn bids(&self, position: u64, entry: &Bytes) -> Result<Vec<Bytes>> {
        let (store, own) = (&self.archive.store, self.bid(position, entry));
        let names = store.list(&self.folder_of_bids(position)).await?;
        let rivals = try_join_all(names.iter().filter(|it| **it != own).map(|it| store.get(it))).await?;
        Ok([entry.clone()].into_iter().chain(rivals.into_iter().flatten()).collect())
    }

    fn bid(&self, position: u64, entry: &[u8]) -> String {
        let hash = u128::from_be_bytes(*Sha256::digest(entry).first_chunk().expect("a hash is longer"));
        format!("{}/{hash:032x}", self.folder_of_bids(position))
    }

    fn folder_of_bids(&self, position: u64) -> String {
        format!("{}-bids", self.name(position))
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
