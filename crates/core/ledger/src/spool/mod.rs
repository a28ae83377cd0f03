//! A shard's spool: the accepted payments and splits that are not yet known to be in the archive.
//!
//! Apply appends to it, the leader [uploads](Uploader) from its front, and a log entry then trims it. It is part of
//! the replicated state. Its records lie in pages, which stay in memory until a checkpoint needs them or there are too
//! many. A page is written to disk at most once, so an outage of the archive costs neither memory nor rewriting.
//!
//! Invariants:
//! 1. The pages are consecutive, and hold every record from the last trim on.
//! 2. Only the log decides where a page ends, so a page has the same number and contents on every replica.
//! 3. The spool is trimmed only to the end of a segment that the archive holds.
//! 4. While the front stays where it is, at most one [cut](SpoolCut) is made, so every upload from there is the same.
//! 5. A page in memory passes its checksum before it goes to the archive or to disk. Otherwise the node stops, and replays its log.

mod page;
mod slice;
mod uploader;

use std::{collections::VecDeque, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_archive_rules::{Split, StreamCursor};
use tollgate_payment::{Expiry, LedgerId, Payment, PaymentId};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::IdRange;

pub use self::page::SpoolPlace;
use self::page::{OpenPage, PageSummary};
use self::slice::SlicePage;
pub use self::slice::{SpoolSlice, SpoolStart};
pub use self::uploader::{Divergence, Upload, UploadOutcome, UploadTuning};
pub(crate) use self::uploader::{UploadStep, Uploader};

/// Summaries of pages in one piece of a checkpoint.
const SUMMARIES_PER_PIECE: usize = 8192;

#[derive(Debug, Clone, Copy)]
pub struct SpoolLimits {
    /// A page ends with the record that brings it to this size. All replicas must use the same value, so operators
    /// cannot set it.
    pub page_bytes: u64,
    /// Beyond this much of full pages in memory, the oldest go to disk.
    pub memory_bytes: u64,
}

impl Default for SpoolLimits {
    fn default() -> Self {
        // With its spare room, a page nearly fills nine of the allocator's blocks of 64 KiB.
        Self { page_bytes: 560 << 10, memory_bytes: 24 << 20 }
    }
}

/// The cursor of a spool's first record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SpoolFront {
    /// Nothing has been trimmed. The stream began with this range, after this serial.
    Origin {
        range: IdRange,
        serial: u64,
    },
    Trimmed(StreamCursor),
}

impl SpoolFront {
    pub fn cursor(self, ledger: LedgerId, epoch: u32) -> StreamCursor {
        match self {
            Self::Origin { range, serial } => StreamCursor::origin(ledger, epoch, range, serial),
            Self::Trimmed(cursor) => cursor,
        }
    }

    /// Whether the stream, from here on, can hold this payment with this serial.
    pub fn may_precede(self, payment: &PaymentId, serial: u64) -> bool {
        let (Self::Origin { range, .. } | Self::Trimmed(StreamCursor { range, .. })) = self;
        range.contains(payment) && self.place().serial < serial
    }

    pub fn place(self) -> SpoolPlace {
        match self {
            Self::Origin { serial, .. } => SpoolPlace { position: 0, serial },
            Self::Trimmed(StreamCursor { position, serial, .. }) => SpoolPlace { position, serial },
        }
    }
}

/// Where the next upload ends. The log fixes this beforehand, so that a deposed leader's upload cannot differ from its
/// successor's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SpoolCut {
    pub end: SpoolPlace,
    /// The watermark at `end`.
    pub watermark: u64,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct SpoolStats {
    /// How far the archive must hold the stream. `None` until the first trim.
    pub archived: Option<StreamCursor>,
    pub records: u64,
    pub size_bytes: u64,
    pub memory_bytes: u64,
    pub is_spilling: bool,
}

#[derive(Clone)]
pub struct Spool {
    limits: SpoolLimits,
    front: SpoolFront,
    /// It lies beyond the front.
    cut: Option<SpoolCut>,
    /// The full pages, of which the first has the number `first_page`, and their size.
    pages: VecDeque<PageSummary>,
    first_page: u64,
    full_bytes: u64,
    open: OpenPage,

    // The fields below are not replicated, and differ between replicas.
    /// The contents and checksums of the last few full pages, and their size. The others are on disk.
    unwritten: VecDeque<(Bytes, u32)>,
    unwritten_bytes: u64,
    /// A checkpoint needs the pages below this number.
    captured_pages: u64,
    /// The size of the pages on disk that have been trimmed since the last checkpoint began.
    obsolete_bytes: u64,
    /// The size of those that were trimmed before, which that checkpoint frees unless it is abandoned.
    captured_obsolete_bytes: u64,
    /// A replay is on its way to a trim up to this position, so the pages before it need not be written.
    foreseen_trim: u64,
    /// The log has named a record beyond the end, so the leader that wrote it had another spool.
    pub(crate) has_forked: bool,
}

/// A part of a spool in a checkpoint. The head comes first.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum SpoolPiece {
    Head { front: SpoolFront, cut: Option<SpoolCut>, first_page: u64, open: OpenPage },
    Pages(Vec<PageSummary>),
}

impl Spool {
    /// The empty spool of a stream whose first payment will follow `serial`.
    pub(crate) fn new(range: IdRange, serial: u64) -> Self {
        let front = SpoolFront::Origin { range, serial };
        Self {
            limits: SpoolLimits::default(),
            front,
            cut: None,
            pages: VecDeque::new(),
            first_page: 0,
            full_bytes: 0,
            open: OpenPage::empty_at(front.place()),
            unwritten: VecDeque::new(),
            unwritten_bytes: 0,
            captured_pages: 0,
            obsolete_bytes: 0,
            captured_obsolete_bytes: 0,
            foreseen_trim: 0,
            has_forked: false,
        }
    }

    /// The empty spool of a stream that the archive holds up to `archived`.
    pub(crate) fn after(archived: StreamCursor) -> Self {
        let mut spool = Self::new(archived.range, archived.serial);
        if archived.position > 0 {
            spool.front = SpoolFront::Trimmed(archived);
            spool.open = OpenPage::empty_at(spool.front.place());
        }
        spool
    }

    pub(crate) fn set_limits(&mut self, limits: SpoolLimits) {
        self.limits = limits;
    }

    pub fn front(&self) -> SpoolFront {
        self.front
    }

    pub fn end(&self) -> SpoolPlace {
        self.open.summary.end
    }

    /// A lower bound on the expiries of the payments in the spool. It may be too low if a full page is only partly
    /// trimmed.
    pub(crate) fn lowest_expiry(&self) -> Option<Expiry> {
        self.pages.iter().chain([&self.open.summary]).filter_map(|page| page.lowest_expiry).min()
    }

    pub fn stats(&self) -> SpoolStats {
        SpoolStats {
            archived: if let SpoolFront::Trimmed(cursor) = self.front { Some(cursor) } else { None },
            records: self.end().position - self.front.place().position,
            size_bytes: self.full_bytes + self.open.summary.size_bytes,
            memory_bytes: self.unwritten_bytes + self.open.summary.size_bytes,
            is_spilling: self.is_spilling(),
        }
    }

    /// Whether the spool has outgrown its memory, so that every further payment takes up disk space.
    pub fn is_spilling(&self) -> bool {
        self.full_bytes > self.limits.memory_bytes
    }

    /// The records from `from` on: at least one if there is any, and then about `max_bytes` of them. `None` if `from`
    /// has been trimmed, or belongs to the shard that this one was split from. `watermark` is the shard's.
    pub(crate) fn read(&self, from: SpoolStart, max_bytes: u64, watermark: u64) -> Option<SpoolSlice> {
        if from.is_before(self.front.place()) {
            return None;
        }
        if !from.is_before(self.end()) {
            return Some(SpoolSlice { from, pages: Vec::new(), end: self.end(), watermark });
        }
        let first = self.pages.partition_point(|page| !from.is_before(page.end));
        let (mut pages, mut size_bytes) = (Vec::new(), 0);
        for (index, page) in (first..).zip(self.pages.range(first..)) {
            if size_bytes >= max_bytes.max(1) {
                // A shard's timestamps ascend, so no later page can lower it further.
                let watermark = if planted(Bug::WatermarkAhead) { watermark } else { page.watermark_before };
                return Some(SpoolSlice { from, pages, end: page.start, watermark });
            }
            let (bytes, checksum) =
                index.checked_sub(self.written_pages()).map(|index| self.unwritten[index].clone()).unzip();
            pages.push(SlicePage {
                number: self.first_page + index as u64,
                start: page.start,
                bytes,
                checksum,
            });
            size_bytes += page.size_bytes;
        }
        let (page, end) = self.copy_open_page(from, max_bytes.saturating_sub(size_bytes));
        pages.push(page);
        let rest = if end == self.end() { u64::MAX } else { self.open.summary.watermark_before };
        Some(SpoolSlice { from, pages, end, watermark: watermark.min(rest) })
    }

    /// The records from the front up to the cut, if there is one.
    pub(crate) fn read_cut(&self) -> Option<SpoolSlice> {
        let SpoolCut { end, watermark } = self.cut?;
        self.open.verify();
        let pages = self.pages.iter().chain([&self.open.summary]);
        let size_bytes =
            pages.take_while(|page| page.start.position < end.position).map(|it| it.size_bytes).sum();
        let mut slice = self.read(SpoolStart::Position(self.front.place().position), size_bytes, 0)?;
        slice.pages.retain(|page| page.start.position < end.position);
        Some(SpoolSlice { end, watermark, ..slice })
    }

    pub(crate) fn has_cut(&self) -> bool {
        self.cut.is_some()
    }

    /// Copies only the records that are wanted, so that a look-up of one payment is cheap.
    fn copy_open_page(&self, from: SpoolStart, max_bytes: u64) -> (SlicePage, SpoolPlace) {
        let (mut rest, mut end) = (&self.open.bytes[..], self.open.summary.start);
        let (mut wanted, mut start) = (rest, end);
        while ((wanted.len() - rest.len()) as u64) < max_bytes.max(1)
            && page::next_record(&mut rest, &mut end).is_some()
        {
            if !from.is_before(end) {
                (wanted, start) = (rest, end);
            }
        }
        let bytes = Bytes::copy_from_slice(&wanted[..wanted.len() - rest.len()]);
        (SlicePage { number: self.pages().end, start, bytes: Some(bytes), checksum: None }, end)
    }

    pub(crate) fn push_payment(&mut self, payment: &Payment<&[u8]>, timestamp: u64) {
        self.open.push_payment(payment.id(), timestamp, payment.submission());
        if self.open.summary.size_bytes >= self.limits.page_bytes {
            self.close_page();
        }
    }

    fn close_page(&mut self) {
        // The last record of a page is seldom longer than the spare room, so a busy shard never copies a page.
        let next = Vec::with_capacity((self.limits.page_bytes + self.limits.page_bytes / 64) as usize);
        let page = std::mem::replace(&mut self.open.bytes, next);
        // Never shrink a page in place. The allocator would give its tail back to the system, which breaks up a huge page
        // that coins may share (journal/decisions/applying-in-batches.md).
        let has_grown = page.capacity() > self.open.bytes.capacity();
        let page = if has_grown { Bytes::copy_from_slice(&page) } else { page.into() };
        self.unwritten.push_back((page, std::mem::take(&mut self.open.checksum).finalize()));
        self.unwritten_bytes += self.open.summary.size_bytes;
        self.add_page(self.open.summary);
        self.open.summary = PageSummary::empty_at(self.end());
    }

    pub(crate) fn push_split(&mut self, split: Split) {
        self.open.push_split(split);
    }

    fn add_page(&mut self, page: PageSummary) {
        assert!(self.pages.back().is_none_or(|last| last.end == page.start), "pages are consecutive");
        self.full_bytes += page.size_bytes;
        self.pages.push_back(page);
    }

    /// Two leaders may each log a cut, and only the first counts.
    pub(crate) fn cut(&mut self, cut: SpoolCut) {
        if cut.end.position > self.end().position {
            self.has_forked = true;
        } else if self.cut.is_none() && cut.end.position > self.front.place().position {
            self.cut = Some(cut);
        }
    }

    /// Drops the records before `to`. Two leaders may log trims in either order, so an old one is ignored.
    pub(crate) fn trim(&mut self, to: StreamCursor) {
        if to.position <= self.front.place().position {
            return reached("spool: an old trim ignored");
        }
        if to.position > self.end().position {
            self.has_forked = true;
            return;
        }
        self.front = SpoolFront::Trimmed(to);
        self.cut.take_if(|cut| cut.end.position <= to.position);
        self.drop_pages_before(to.position);
    }

    pub(crate) fn foresee_trim(&mut self, position: u64) {
        self.foreseen_trim = self.foreseen_trim.max(position);
    }

    fn drop_pages_before(&mut self, position: u64) {
        while let Some(&page) = self.pages.front().filter(|page| page.end.position <= position) {
            if self.written_pages() > 0 {
                self.obsolete_bytes += page.size_bytes;
            } else {
                self.unwritten.pop_front();
                self.unwritten_bytes -= page.size_bytes;
            }
            self.pages.pop_front();
            (self.first_page, self.full_bytes) = (self.first_page + 1, self.full_bytes - page.size_bytes);
        }
        if position == self.end().position {
            self.open = OpenPage::empty_at(self.end());
        }
        self.open.note_trim(position);
    }

    /// The numbers of the full pages.
    pub(crate) fn pages(&self) -> Range<u64> {
        self.first_page..self.first_page + self.pages.len() as u64
    }

    fn written_pages(&self) -> usize {
        self.pages.len() - self.unwritten.len()
    }

    /// Removes and returns the oldest page in memory, if it has to be written to disk.
    pub(crate) fn take_page(&mut self) -> Option<(u64, Bytes)> {
        while self.unwritten_bytes > self.limits.memory_bytes
            && self.pages[self.written_pages()].end.position <= self.foreseen_trim
        {
            reached("spool: a replay left out an archived page");
            self.unwritten_bytes -= self.pages[self.written_pages()].size_bytes;
            self.unwritten.pop_front();
        }
        let number = self.first_page + self.written_pages() as u64;
        let is_over_limit = self.unwritten_bytes > self.limits.memory_bytes;
        let (bytes, checksum) =
            self.unwritten.pop_front_if(|_| is_over_limit || number < self.captured_pages)?;
        page::verify(&bytes, checksum);
        reached(if is_over_limit { "spool: a page spilled" } else { "spool: a page checkpointed" });
        self.unwritten_bytes -= bytes.len() as u64;
        Some((number, bytes))
    }

    pub(crate) fn unwritten_bytes(&self) -> u64 {
        self.unwritten_bytes
    }

    pub(crate) fn obsolete_bytes(&self) -> u64 {
        self.obsolete_bytes
    }

    /// The spool's pieces of a checkpoint, in order. They only name the full pages, whose contents [`Self::take_page`]
    /// then returns for writing.
    pub(crate) fn capture(&mut self) -> Vec<SpoolPiece> {
        self.captured_pages = self.pages().end;
        self.captured_obsolete_bytes = std::mem::take(&mut self.obsolete_bytes);
        self.open.verify();
        let head = SpoolPiece::Head {
            front: self.front,
            cut: self.cut,
            first_page: self.first_page,
            open: self.open.clone(),
        };
        let summaries = self.pages.make_contiguous().chunks(SUMMARIES_PER_PIECE);
        [head].into_iter().chain(summaries.map(|pages| SpoolPiece::Pages(pages.to_vec()))).collect()
    }

    pub(crate) fn abandon_capture(&mut self) {
        self.obsolete_bytes += std::mem::take(&mut self.captured_obsolete_bytes);
    }

    pub(crate) fn restore(&mut self, piece: SpoolPiece) {
        match piece {
            SpoolPiece::Head { front, cut, first_page, open } => {
                (self.front, self.cut, self.first_page, self.open) = (front, cut, first_page, open);
                self.open.checksum.reset();
                self.open.checksum.update(&self.open.bytes);
                if planted(Bug::UnsavedSpool) {
                    self.open = OpenPage::empty_at(self.end());
                }
            }
            SpoolPiece::Pages(pages) => pages.into_iter().for_each(|page| self.add_page(page)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn an_abandoned_checkpoint_frees_no_page() {
        let mut spool = Spool::new(IdRange::ALL, 0);
        spool.open.push_payment(PaymentId([1; 32]), 5, &[7; 200]);
        spool.close_page();
        spool.capture();
        let (_, page) = spool.take_page().unwrap();
        spool.drop_pages_before(1);
        spool.capture();
        assert_eq!(spool.obsolete_bytes(), 0);
        spool.abandon_capture();
        assert_eq!(spool.obsolete_bytes(), page.len() as u64);
    }

    #[test]
    fn a_bit_that_flips_in_memory_reaches_neither_the_archive_nor_the_disk() {
        let upload: fn(Spool) = |spool| drop(spool.read_cut().unwrap().records());
        let checkpoint: fn(Spool) = |mut spool| drop((spool.capture(), spool.take_page()));
        for (is_full, exit) in [(false, upload), (true, upload), (false, checkpoint), (true, checkpoint)] {
            for flip in [0, 1] {
                let mut spool = Spool::new(IdRange::ALL, 0);
                spool.open.push_payment(PaymentId([1; 32]), 5, &[7; 200]);
                spool.open.bytes[230] ^= flip;
                if is_full {
                    spool.close_page();
                }
                spool.cut(SpoolCut { end: spool.end(), watermark: 5 });
                assert_eq!(catch_unwind(AssertUnwindSafe(|| exit(spool))).is_err(), flip == 1);
            }
        }
    }
}
