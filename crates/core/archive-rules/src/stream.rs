//! A shard's stream: its records, their hash chain, and how it is cut into segments.
//!
//! Invariants:
//! 1. A segment is named by its start alone, and is created only if absent.
//! 2. An upload starts at the stream's origin or at the end of a stored segment, since a spool is trimmed
//!    only to such an end. So stored segments never overlap, however many leaders upload.
//! 3. The shard's log fixes a segment's end before anybody uploads it. So all who write one name write the same
//!    records, and nothing is lost if a store lets two racing creates both succeed.
//! 4. The hash depends on the records, and not on where segments end.
//!
//! A watermark is not a record. It is a promise attached to a cursor: no later record of the stream, or of
//! a stream that later splits from it, is a payment with a timestamp at or below it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use sha2::{Digest, Sha256};
use tollgate_payment::{LedgerId, PaymentId};
use tollgate_topology::IdRange;

use crate::{BrokenRule, require};

pub const MAX_SEGMENT_PAYMENTS: usize = 65_536;
/// A segment ends with the payment that brings its signed bytes to this many.
pub const MAX_SEGMENT_BYTES: usize = 32 << 20;

/// What a spool holds, in the order in which the shard applied it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Payment(Accepted),
    Split(Split),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Accepted {
    pub id: PaymentId,
    /// One more than that of the stream's previous payment.
    pub serial: u64,
    /// Unix microseconds. Within a shard, timestamps ascend with the serial.
    pub timestamp: u64,
    /// The submission, exactly as it was sent.
    pub signed: Bytes,
}

/// The prefixes from `at` on leave for a new shard, whose stream is named `at`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Split {
    pub at: u32,
    /// The watermark that the new shard inherits.
    pub watermark: u64,
}

/// A place between two records of a stream. A spool keeps the cursor of its first record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StreamCursor {
    pub epoch: u32,
    /// The shard's range at this place.
    pub range: IdRange,
    /// The number of records of this stream that come before this place.
    pub position: u64,
    /// The serial of the last payment before this place. At the stream's origin, it is inherited from the source shard
    /// or the root.
    pub serial: u64,
    pub hash: [u8; 32],
}

impl StreamCursor {
    /// The cursor at the start of a stream. It does not depend on the source shard's hash, so applying a split hashes
    /// no payments. Only the replica that uploads computes the hash chain.
    pub fn origin(ledger: LedgerId, epoch: u32, range: IdRange, serial: u64) -> Self {
        let fields = borsh::to_vec(&(ledger, epoch, range, serial)).expect("writing to memory");
        let hash = Sha256::new_with_prefix("tollgate archive 1").chain_update(fields).finalize().into();
        Self { epoch, range, position: 0, serial, hash }
    }

    /// The name of the shard and of its stream.
    pub fn shard(&self) -> u32 {
        self.range.first
    }

    pub fn advance(&mut self, record: &Record) -> Result<(), BrokenRule> {
        match record {
            Record::Payment(payment) => self.pass_payment(payment),
            Record::Split(split) => self.pass_split(split),
        }
    }

    /// The cursor after the `records` that follow this one, or at `position` if that comes first.
    pub fn follow(mut self, records: &[Record], position: u64) -> Result<Self, BrokenRule> {
        let wanted = position.saturating_sub(self.position) as usize;
        records.iter().take(wanted).try_for_each(|record| self.advance(record))?;
        Ok(self)
    }

    fn pass_payment(&mut self, payment: &Accepted) -> Result<(), BrokenRule> {
        require(payment.serial == self.serial + 1, "a stream's serials must be consecutive")?;
        require(self.range.contains(&payment.id), "a payment must lie in its shard's range")?;
        let (serial, timestamp) = (payment.serial.to_le_bytes(), payment.timestamp.to_le_bytes());
        self.link(&[&[0], &payment.id.0, &serial, &timestamp, &payment.signed]);
        self.serial = payment.serial;
        Ok(())
    }

    fn pass_split(&mut self, split: &Split) -> Result<(), BrokenRule> {
        self.range = self.range.split(split.at).ok_or(BrokenRule("a split must lie inside its shard"))?.0;
        self.link(&[&[1], &split.at.to_le_bytes(), &split.watermark.to_le_bytes()]);
        Ok(())
    }

    fn link(&mut self, fields: &[&[u8]]) {
        let mut hasher = Sha256::new_with_prefix(self.hash);
        fields.iter().for_each(|field| hasher.update(field));
        self.hash = hasher.finalize().into();
        self.position += 1;
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentHeader {
    pub start: StreamCursor,
    pub end: StreamCursor,
    /// The watermark at `end`.
    pub watermark: u64,
    /// The lowest timestamp in the segment, or `u64::MAX` if it has no payment.
    pub earliest: u64,
    /// A split is always the last record of its segment.
    pub split: Option<Split>,
}

impl SegmentHeader {
    /// The origin of the stream that this segment's split creates, with its first watermark.
    pub fn new_stream(&self, ledger: LedgerId) -> Option<(StreamCursor, u64)> {
        let split = self.split?;
        let (_, range) = self.start.range.split(split.at)?;
        Some((StreamCursor::origin(ledger, self.end.epoch, range, self.end.serial), split.watermark))
    }
}

/// The logical content of one file of a stream.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Segment {
    pub header: SegmentHeader,
    pub payments: Vec<Accepted>,
}

impl Segment {
    /// Takes one segment from the front of `records`, which follow `start`. `watermark` must hold after the
    /// last of `records`; it is lowered as needed for those that are left over.
    pub fn cut(start: StreamCursor, records: &[Record], watermark: u64) -> Result<Self, BrokenRule> {
        require(!records.is_empty(), "a segment must have a record")?;
        let mut header = SegmentHeader { start, end: start, watermark, earliest: u64::MAX, split: None };
        let mut payments = Vec::with_capacity(records.len().min(MAX_SEGMENT_PAYMENTS));
        let (mut rest, mut bytes) = (records.iter(), 0);
        while header.split.is_none()
            && payments.len() < MAX_SEGMENT_PAYMENTS
            && bytes < MAX_SEGMENT_BYTES
            && let Some(record) = rest.next()
        {
            header.end.advance(record)?;
            match record {
                Record::Split(split) => header.split = Some(*split),
                Record::Payment(payment) => {
                    bytes += payment.signed.len();
                    header.earliest = header.earliest.min(payment.timestamp);
                    payments.push(payment.clone());
                }
            }
        }
        header.watermark = rest.map(Record::highest_watermark_before).fold(watermark, u64::min);
        Ok(Self { header, payments })
    }

    /// Recomputes the chain, to show that the records are those that the header names.
    pub fn check(&self) -> Result<(), BrokenRule> {
        let mut cursor = self.header.start;
        self.payments.iter().try_for_each(|payment| cursor.pass_payment(payment))?;
        self.header.split.iter().try_for_each(|split| cursor.pass_split(split))?;
        require(cursor.position > self.header.start.position, "a segment must have a record")?;
        require(cursor == self.header.end, "the records do not hash to the segment's end")
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.payments.iter().cloned().map(Record::Payment).chain(self.header.split.map(Record::Split))
    }

    /// Whether this stored segment holds the first of the `records` that an uploader has from `start` on, and no others.
    pub fn is_prefix_of(&self, start: &StreamCursor, records: &[Record]) -> bool {
        self.header.start == *start
            && self.header.end.position <= start.position + records.len() as u64
            && self.records().zip(records).all(|(stored, ours)| stored == *ours)
    }
}

impl Record {
    /// The highest watermark that can hold at a cursor before this record.
    pub fn highest_watermark_before(&self) -> u64 {
        match self {
            Self::Payment(payment) => payment.timestamp.saturating_sub(1),
            Self::Split(split) => split.watermark,
        }
    }
}
