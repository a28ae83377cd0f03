//! When a shard's leader copies its spool to the archive.
//!
//! The lane never waits for the archive. It hands out an [`Upload`], goes on with its work, and is told the outcome
//! later. A replica has one upload under way at most, but a deposed leader's may overlap its successor's. The
//! archive's rules make that harmless.

use std::time::Duration;

use tollgate_archive_rules::{MAX_SEGMENT_BYTES, StreamCursor};
use tollgate_multiraft::disk::History;
use tollgate_probe::reached;
use tollgate_topology::Now;

use super::{Spool, SpoolFront, SpoolSlice, SpoolStart};
use crate::ShardState;

/// The bound on an offer that must match another leader's segment. Twice the largest segment is enough for any, even
/// with the spool's own overhead.
const LARGEST_OFFER_BYTES: u64 = 2 * MAX_SEGMENT_BYTES as u64;
/// Failures shrink an offer to no less than this fraction of the usual.
const LEAST_OFFER_DIVISOR: u64 = 32;

#[derive(Debug, Clone, Copy)]
pub struct UploadTuning {
    /// The time between uploads. It bounds how much is lost if all nodes are lost, and it determines how many files the
    /// archive has.
    pub interval: Duration,
    /// A spool of this size is uploaded without waiting for the interval.
    pub due_at_bytes: u64,
    /// The most that an upload offers, unless it has to match another leader's segment.
    pub max_bytes: u64,
    /// The pause after an upload that failed.
    pub retry_after: Duration,
}

impl Default for UploadTuning {
    fn default() -> Self {
        Self {
            interval: Duration::from_secs(10),
            due_at_bytes: 8 << 20,
            max_bytes: 16 << 20,
            retry_after: Duration::from_secs(1),
        }
    }
}

/// Records for the archive. If there are none, only the watermark is to be stored.
#[derive(Debug, Clone)]
pub struct Upload {
    pub from: SpoolFront,
    pub slice: SpoolSlice,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UploadOutcome {
    /// A stored segment ends here.
    TrimTo(StreamCursor),
    /// Another leader has stored a longer segment, so more must be offered.
    OfferMore,
    /// There were no records, and the watermark is stored.
    Idle,
    /// Nothing may be trimmed. Whoever made the attempt raises the alarm.
    Failed,
}

#[derive(Default)]
pub(crate) struct Uploader {
    is_under_way: bool,
    /// The start time of the last upload that succeeded. The next field is that of the upload under way.
    succeeded: Option<Now>,
    began: Now,
    /// No upload begins before this time, unless the spool has been trimmed up to `awaited_trim`.
    pause_until: Now,
    awaited_trim: Option<u64>,
    /// Where the last upload ended. Records before it that are still in the spool are overdue.
    offered: u64,
    /// The size of the next offer, once an upload has ended. It is halved by a failure, or a backlog would never
    /// drain through a link on which a full upload runs out of time.
    offer_bytes: Option<u64>,
    /// A position that the spool had reached at this time, and that was still not archived when last checked.
    unarchived: (u64, Now),
}

impl Uploader {
    /// A lower bound on how long the oldest record has waited for the archive. Followers measure it too, so that a new
    /// leader knows it.
    pub fn measure_lag(&mut self, now: Now, spool: &Spool) -> Duration {
        if spool.front().place().position >= self.unarchived.0 {
            self.unarchived = (spool.end().position, now);
        }
        now - self.unarchived.1
    }

    /// Returns an upload if one is due. Only a leader calls this.
    pub fn poll<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        tuning: &UploadTuning,
    ) -> Option<Upload> {
        let (spool, position) = (state.spool(), state.spool().front().place().position);
        let is_paused = now < self.pause_until && self.awaited_trim.is_none_or(|trim| position < trim);
        let is_due = self.succeeded.is_none_or(|last| now >= last + tuning.interval)
            || position < self.offered
            || (spool.stats().records > 0 && spool.stats().size_bytes >= tuning.due_at_bytes);
        if self.is_under_way || is_paused || !is_due {
            return None;
        }
        let max_bytes = self.offer_bytes.unwrap_or(tuning.max_bytes);
        let slice = state.read_spool(SpoolStart::Position(position), max_bytes).expect("that is its front");
        (self.is_under_way, self.began, self.offered) = (true, now, spool.end().position);
        Some(Upload { from: spool.front(), slice })
    }

    /// Returns the trim to be logged, if there is one.
    pub fn finish(
        &mut self,
        now: Now,
        outcome: UploadOutcome,
        tuning: &UploadTuning,
    ) -> Option<StreamCursor> {
        (self.is_under_way, self.pause_until, self.awaited_trim) = (false, now + tuning.retry_after, None);
        let offer_bytes = self.offer_bytes.unwrap_or(tuning.max_bytes);
        self.offer_bytes = Some(match outcome {
            UploadOutcome::TrimTo(_) | UploadOutcome::Idle => (2 * offer_bytes).min(tuning.max_bytes),
            UploadOutcome::OfferMore => (2 * offer_bytes).min(LARGEST_OFFER_BYTES),
            UploadOutcome::Failed => (offer_bytes / 2).max(tuning.max_bytes.div_ceil(LEAST_OFFER_DIVISOR)),
        });
        match outcome {
            UploadOutcome::TrimTo(cursor) => {
                (self.succeeded, self.awaited_trim) = (Some(self.began), Some(cursor.position));
                return Some(cursor);
            }
            UploadOutcome::OfferMore => {
                reached("spool: another leader had stored more");
                self.succeeded = None;
            }
            UploadOutcome::Idle => (self.succeeded, self.pause_until) = (Some(self.began), now),
            UploadOutcome::Failed => self.succeeded = None,
        }
        None
    }
}
