//! Reading a spool. The lane only picks the pages; fetching and decoding them is left to another thread.

use bytes::Bytes;
use tollgate_archive_rules::Record;

use super::page::{self, SpoolPlace};

/// Where to start reading a spool.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SpoolStart {
    Position(u64),
    /// At the payment with this serial.
    Serial(u64),
}

impl SpoolStart {
    /// Whether the first record that is wanted lies before `place`.
    pub(super) fn is_before(self, place: SpoolPlace) -> bool {
        match self {
            Self::Position(position) => position < place.position,
            Self::Serial(serial) => serial <= place.serial,
        }
    }
}

/// Consecutive records of a spool, still encoded. It may be sent to another thread.
#[derive(Debug, Clone)]
pub struct SpoolSlice {
    pub(super) from: SpoolStart,
    pub(super) pages: Vec<SlicePage>,
    /// The place after the last record.
    pub end: SpoolPlace,
    /// The watermark at `end`.
    pub watermark: u64,
}

#[derive(Debug, Clone)]
pub(super) struct SlicePage {
    pub number: u64,
    pub start: SpoolPlace,
    /// The page's contents, or `None` while they are only on disk.
    pub bytes: Option<Bytes>,
    /// That of a whole page which has been in memory all along.
    pub checksum: Option<u32>,
}

impl SpoolSlice {
    /// The pages that the caller must read from the shard's disk, each with the place to put it. A page that is no
    /// longer there has been archived, or the replica has left the node.
    pub fn pages_on_disk(&mut self) -> impl Iterator<Item = (u64, &mut Option<Bytes>)> {
        self.pages.iter_mut().filter(|page| page.bytes.is_none()).map(|page| (page.number, &mut page.bytes))
    }

    /// A slice for each page, so that the pages can be read one at a time. Only the last has a watermark above zero.
    pub fn into_pages(self) -> impl Iterator<Item = Self> {
        let Self { from, pages, end, watermark } = self;
        let ends = Vec::from_iter(pages.iter().skip(1).map(|next| (next.start, 0)).chain([(end, watermark)]));
        pages.into_iter().zip(ends).map(move |(page, (end, watermark))| Self {
            from,
            pages: vec![page],
            end,
            watermark,
        })
    }

    /// Decodes only the first record, for a look-up. `None` if there is none, or its page has not been filled in.
    pub fn first_record(&self) -> Option<Record> {
        let SlicePage { start, bytes, .. } = self.pages.first()?;
        let (page, mut place) = (bytes.as_ref()?, *start);
        let mut rest = &page[..];
        loop {
            let (record, before) = (rest, place);
            page::next_record(&mut rest, &mut place)?;
            if self.from.is_before(place) {
                return page::records(&page.slice_ref(record), before).next().map(|(record, _)| record);
            }
        }
    }

    /// Decodes the records. Returns `None` if the caller has not filled in all the [`Self::pages_on_disk`].
    pub fn records(&self) -> Option<Vec<Record>> {
        let mut records = Vec::new();
        for (number, page) in self.pages.iter().enumerate() {
            let end = self.pages.get(number + 1).map_or(self.end, |next| next.start);
            let mut place = page.start;
            if let Some(checksum) = page.checksum {
                page::verify(page.bytes.as_ref()?, checksum);
            }
            for (record, after) in page::records(page.bytes.as_ref()?, page.start) {
                // The last page may have grown since its end was chosen.
                if after.position > end.position {
                    break;
                }
                records.extend(self.from.is_before(after).then_some(record));
                place = after;
            }
            assert_eq!(place, end, "page {} is not the one that the spool wrote", page.number);
        }
        Some(records)
    }
}
