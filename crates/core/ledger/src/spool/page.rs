//! A page of a spool: consecutive records, encoded one after another.
//!
//! A record is the length of its submission, a timestamp, 32 bytes of ID, and then the submission. A split is stored as
//! a record with no submission, whose timestamp is its watermark and whose ID begins with its prefix. Serials are not
//! stored, but found by counting.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_archive_rules::{Accepted, Record, Split};
use tollgate_coins::prefetch_at;
use tollgate_payment::{Expiry, PaymentId};

const USUAL_RECORD_BYTES: usize = 448;
const FETCH_AHEAD_BYTES: usize = 2 * USUAL_RECORD_BYTES;

/// A place between two records of a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SpoolPlace {
    /// How many records come before.
    pub position: u64,
    /// The serial of the last payment before.
    pub serial: u64,
}

/// What a spool remembers of a page, wherever its contents are.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct PageSummary {
    pub start: SpoolPlace,
    pub end: SpoolPlace,
    pub size_bytes: u64,
    /// The highest watermark that can hold at `start`, as far as this page's records go.
    pub watermark_before: u64,
    pub lowest_expiry: Option<Expiry>,
}

impl PageSummary {
    pub fn empty_at(start: SpoolPlace) -> Self {
        Self { start, end: start, size_bytes: 0, watermark_before: u64::MAX, lowest_expiry: None }
    }
}

/// The last page of a spool, which still grows.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct OpenPage {
    pub summary: PageSummary,
    pub bytes: Vec<u8>,
    #[borsh(skip)]
    pub checksum: crc32fast::Hasher,
}

impl OpenPage {
    pub fn empty_at(start: SpoolPlace) -> Self {
        Self { summary: PageSummary::empty_at(start), bytes: Vec::new(), checksum: Default::default() }
    }

    pub fn verify(&self) {
        verify(&self.bytes, self.checksum.clone().finalize());
    }

    pub fn push_payment(&mut self, id: PaymentId, timestamp: u64, submission: &[u8]) {
        assert!(!submission.is_empty(), "only a split has no submission");
        self.push(id, timestamp, submission, timestamp.saturating_sub(1));
        self.summary.end.serial += 1;
        self.summary.lowest_expiry =
            Some(self.summary.lowest_expiry.map_or(id.expiry(), |it| it.min(id.expiry())));
    }

    /// Leaves the payments before `position` out of the lowest expiry. A page can stay open for minutes, and would
    /// hold the horizon back for as long.
    pub fn note_trim(&mut self, position: u64) {
        let (mut rest, mut place) = (&self.bytes[..], self.summary.start);
        let records = std::iter::from_fn(|| Some((next_record(&mut rest, &mut place)?, place.position)));
        let payments = records.filter(|((.., submission), end)| *end > position && !submission.is_empty());
        self.summary.lowest_expiry = payments.map(|((_, id, _), _)| id.expiry()).min();
    }

    pub fn push_split(&mut self, Split { at, watermark }: Split) {
        let mut id = PaymentId([0; 32]);
        id.0[..4].copy_from_slice(&at.to_be_bytes());
        self.push(id, watermark, &[], watermark);
    }

    fn push(&mut self, id: PaymentId, time: u64, submission: &[u8], watermark_before: u64) {
        // A page is cold, and whatever next reads its own stores would wait for these.
        prefetch_at(self.bytes.as_ptr_range().end.addr() + FETCH_AHEAD_BYTES, USUAL_RECORD_BYTES);
        self.bytes.extend_from_slice(&(submission.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(&time.to_le_bytes());
        self.bytes.extend_from_slice(&id.0);
        self.bytes.extend_from_slice(submission);
        self.checksum.update(&self.bytes[self.summary.size_bytes as usize..]);
        self.summary.end.position += 1;
        self.summary.size_bytes = self.bytes.len() as u64;
        self.summary.watermark_before = self.summary.watermark_before.min(watermark_before);
    }
}

pub(crate) fn verify(page: &[u8], checksum: u32) {
    assert_eq!(crc32fast::hash(page), checksum, "a spool has changed in memory; test this machine's RAM");
}

/// Moves `bytes` and `place` past one record, and returns its time, its ID and its submission.
#[inline]
pub(crate) fn next_record<'a>(
    bytes: &mut &'a [u8],
    place: &mut SpoolPlace,
) -> Option<(u64, PaymentId, &'a [u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (time, rest) = rest.split_first_chunk()?;
    let (id, rest) = rest.split_first_chunk()?;
    let (length, time, id) = (u32::from_le_bytes(*length), u64::from_le_bytes(*time), PaymentId(*id));
    let submission;
    (submission, *bytes) = rest.split_at(length as usize);
    place.position += 1;
    place.serial += u64::from(length > 0);
    Some((time, id, submission))
}

/// The records of a page that begins at `place`, each with the place after it. They share the page's memory.
pub(crate) fn records(page: &Bytes, mut place: SpoolPlace) -> impl Iterator<Item = (Record, SpoolPlace)> {
    let mut rest = &page[..];
    std::iter::from_fn(move || {
        let record = match next_record(&mut rest, &mut place)? {
            (watermark, id, []) => Record::Split(Split { at: id.prefix(), watermark }),
            (timestamp, id, submission) => {
                let signed = page.slice_ref(submission);
                Record::Payment(Accepted { id, serial: place.serial, timestamp, signed })
            }
        };
        Some((record, place))
    })
}
