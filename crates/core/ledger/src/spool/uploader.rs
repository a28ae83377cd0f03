//! When a shard's leader copies its spool to the archive.
//!
//! The lane never waits for the archive. It hands out an [`Upload`], goes on with its work, and is told the outcome
//! later. A replica has one upload under way at most, but a deposed leader's may overlap its successor's. So a leader
//! first logs a [`SpoolCut`], and both then write the same file.
//!
//! Load is even, so all shards would fill a segment at the same moment. Each therefore has a *phase*, which is its place among
//! all IDs. It shifts the first upload that is due by time, and the first of a series that are due by size.
//!
//! A backlog is drained with what the payments leave over. While they keep the lane busy, a shard uploads little more than it accepts.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::StreamCursor;
use tollgate_multiraft::disk::History;
use tollgate_payment::Expiry;
use tollgate_probe::{Bug, planted};
use tollgate_topology::{Incarnation, Now};

use super::{Spool, SpoolCut, SpoolFront, SpoolSlice, SpoolStart};
use crate::ShardState;

#[derive(Debug, Clone, Copy)]
pub struct UploadTuning {
    /// The time between uploads. It bounds how much is lost if all nodes are lost, and it determines how many files the
    /// archive has.
    pub interval: Duration,
    /// A spool of this size is uploaded without waiting for the interval.
    pub due_at_bytes: u64,
    /// About the most that one upload holds.
    pub max_bytes: u64,
    /// The pause after an upload that failed.
    pub retry_after: Duration,
    /// How long a leader waits for a deputy that keeps up with the log. A second upload beside a slow one only makes both slower.
    pub deputy_within: Duration,
}

/// While payments come first, a backlog shrinks by at most this part of each upload...
const DRAINED_PART: u64 = 8;
/// ...but a shard still uploads once in this many intervals.
const LONGEST_YIELD: u32 = 3;

impl Default for UploadTuning {
    fn default() -> Self {
        Self {
            interval: Duration::from_secs(10),
            due_at_bytes: 8 << 20,
            max_bytes: 16 << 20,
            retry_after: Duration::from_secs(1),
            deputy_within: Duration::from_secs(15),
        }
    }
}

/// Records for the archive. If there are none, only the watermark is to be stored.
#[derive(Debug, Clone)]
pub struct Upload {
    pub from: SpoolFront,
    /// The archive must have the sealed IDs up to here, or it is an old copy.
    pub horizon: Expiry,
    pub slice: SpoolSlice,
    /// If this is set, nothing is to be written. The shard doubts these starts of its witnesses, and the outcome is `Idle` only if
    /// no store has anything that it has forgotten.
    pub doubts: Option<Vec<Incarnation>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UploadOutcome {
    /// The archive has a segment with these bounds.
    Stored { start: StreamCursor, end: StreamCursor },
    /// There were no records, and the watermark is stored.
    Idle,
    /// Nothing may be trimmed. Whoever made the attempt raises the alarm.
    Failed,
    /// The archive has records that the upload lacked. The replica has been deposed, or its shard has forgotten payments.
    Diverged,
}

/// The position of a spool's front, and its cut, at an upload that found other records in the archive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Divergence((u64, Option<SpoolCut>));

pub(crate) enum UploadStep {
    LogCut(SpoolCut),
    Upload(Upload),
}

/// How far a leader has got in showing that the archive has nothing that it has forgotten.
#[derive(Default, Clone, Copy, PartialEq)]
enum Check {
    #[default]
    Needless,
    Due,
    Asked,
    Passed,
}

#[derive(Default)]
pub(crate) struct Uploader {
    is_under_way: bool,
    check: Check,
    doubts: Vec<Incarnation>,
    /// The upload under way only checks.
    only_checks: bool,
    /// When the interval between uploads ends. `None` at first, and after a failure.
    due_at: Option<Now>,
    /// The last upload began before its interval had ended.
    was_early: bool,
    /// The spool's front and cut at the last step. While they stay so, no step is taken before `pause_until`.
    stepped_at: (u64, Option<SpoolCut>),
    pause_until: Now,
    /// Where the spool ended when the interval began. Records before it that are still in the spool are overdue.
    overdue_before: u64,
    /// Payments need all that the lane has.
    pub yields: bool,
    /// The spool's size at the last cut, and the time.
    last_cut: (u64, Now),
    /// A position that the spool had reached at this time, and that was still not archived when last checked.
    unarchived: (u64, Now),
    /// Set if the last upload that reached the archive found other records, or a leader has said so of its own.
    pub diverged_at: Option<Divergence>,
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

    /// A replica that had only been deposed finds its successor's cut in the log, and that ends the suspicion.
    pub fn has_diverged(&self, spool: &Spool) -> bool {
        self.diverged_at == Some(Divergence((spool.front().place().position, spool.cut)))
    }

    /// Returns whether the check is needless or has passed.
    pub fn check(&mut self, doubts: Option<Vec<Incarnation>>) -> bool {
        self.check = match self.check {
            _ if doubts.is_none() => Check::Needless,
            Check::Needless => {
                self.pause_until = Now::ZERO;
                Check::Due
            }
            begun => begun,
        };
        self.doubts = doubts.unwrap_or_default();
        !self.is_in_doubt()
    }

    pub fn is_in_doubt(&self) -> bool {
        matches!(self.check, Check::Due | Check::Asked)
    }

    /// Returns the next step if one is due. Only a leader calls this.
    pub fn poll<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        tuning: &UploadTuning,
    ) -> Option<UploadStep> {
        let (spool, position) = (state.spool(), state.spool().front().place().position);
        let is_paused = now < self.pause_until && self.stepped_at == (position, spool.cut);
        if self.is_in_doubt() {
            if self.is_under_way || is_paused {
                return None;
            }
            (self.check, self.is_under_way, self.only_checks) = (Check::Asked, true, true);
            self.stepped_at = (position, spool.cut);
            let slice =
                state.read_spool(SpoolStart::Position(spool.end().position), 0).expect("that is its end");
            let (from, horizon, doubts) = (spool.front(), state.horizon(), Some(self.doubts.clone()));
            return Some(UploadStep::Upload(Upload { from, horizon, slice, doubts }));
        }
        let phase = f64::from(state.range().first) / (1u64 << 32) as f64;
        let share = if self.was_early { 1.0 } else { 0.5 + (phase + 0.5).fract() };
        let due_at_bytes = (tuning.due_at_bytes as f64 * share) as u64;
        let is_early = self.due_at.is_some_and(|due_at| now < due_at);
        let is_due = spool.cut.is_some()
            || !is_early
            || position < self.overdue_before
            || (spool.stats().records > 0 && spool.stats().size_bytes >= due_at_bytes);
        // A cut of its own would pass for a successor's.
        let may_not_cut = self.has_diverged(spool) && spool.cut.is_none() && spool.stats().records > 0;
        let size_bytes = spool.stats().size_bytes;
        let must_yield = self.yields
            && spool.cut.is_none()
            && size_bytes > tuning.max_bytes
            && size_bytes + tuning.max_bytes / DRAINED_PART < self.last_cut.0
            && now < self.last_cut.1 + LONGEST_YIELD * tuning.interval;
        if self.is_under_way || is_paused || !is_due || may_not_cut || must_yield {
            return None;
        }
        self.stepped_at = (position, spool.cut);
        let slice = match spool.read_cut() {
            Some(slice) => slice,
            None => {
                let interval = tuning.interval.mul_f64(if self.due_at.is_some() { 1.0 } else { 1.0 - phase });
                (self.due_at, self.was_early) = (Some(now + interval), is_early);
                (self.overdue_before, self.last_cut) = (spool.end().position, (size_bytes, now));
                let slice = state.read_spool(SpoolStart::Position(position), tuning.max_bytes);
                let slice = slice.expect("that is its front");
                if slice.end.position > position && !planted(Bug::UnloggedCut) {
                    self.pause_until = now + tuning.retry_after;
                    return Some(UploadStep::LogCut(SpoolCut { end: slice.end, watermark: slice.watermark }));
                }
                slice
            }
        };
        self.is_under_way = true;
        Some(UploadStep::Upload(Upload {
            from: spool.front(),
            horizon: state.horizon(),
            slice,
            doubts: None,
        }))
    }

    /// Returns the trim to be logged, if there is one.
    pub fn finish(
        &mut self,
        now: Now,
        outcome: UploadOutcome,
        tuning: &UploadTuning,
    ) -> Option<StreamCursor> {
        (self.is_under_way, self.pause_until) = (false, now + tuning.retry_after);
        if std::mem::take(&mut self.only_checks)
            && self.check == Check::Asked
            && outcome == UploadOutcome::Idle
        {
            self.check = Check::Passed;
        }
        self.diverged_at = match outcome {
            UploadOutcome::Diverged => Some(Divergence(self.stepped_at)),
            UploadOutcome::Failed => self.diverged_at,
            UploadOutcome::Stored { .. } | UploadOutcome::Idle => None,
        };
        match outcome {
            UploadOutcome::Stored { end, .. } => return Some(end),
            UploadOutcome::Idle => self.pause_until = now,
            UploadOutcome::Failed | UploadOutcome::Diverged => self.due_at = None,
        }
        None
    }
}
