//! How a leader brings its shard up to the archive, after an operator has accepted a loss.
//!
//! A payment that the archive holds was acked, so a shard that may have forgotten some answers nothing until it has
//! read them back. Each shard does that by itself, in two passes:
//!
//! 1. **Its own stream,** a segment at a time. The payments and splits enter the spool just as they are archived, and are
//!    trimmed, so the stream goes on where it ended. Records that the spool already has must agree with the segment.
//! 2. **Every stream,** for the payments that spent its coins from another home. Those whose claims it still has are
//!    settled in the usual way, once it and their homes serve again.
//!
//! Such a payment may still be in its home's spool, so the second pass reads each stream up to [the present](Present). Two
//! shards may wait for each other in this way, so each keeps time and uploads again once its first pass is over.
//!
//! All progress is in [the replicated state](crate::ReplayStep) but that of the
//! second pass, which a new leader begins again. Like an upload, each read is handed out, and its outcome comes later.

use std::time::Duration;

use tollgate_archive_rules::{Accepted, MAX_SEGMENT_BYTES, Record, Segment, StreamCursor};
use tollgate_multiraft::disk::History;
use tollgate_payment::{Input, Payment};
use tollgate_topology::timeouts::MOST_CLOCK_DOUBT;
use tollgate_topology::{IdRange, Now, Timestamp};

use crate::{ReplayStep, ShardState, SpoolStart, Upload, Write};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A group ignores an order while it is changing, so a split is ordered again this often.
const ORDER_EVERY: Duration = Duration::from_millis(100);

pub enum ReplayTask {
    /// The Raft group must split at this prefix.
    Split(u32),
    /// It must end in one call of [`Shard::finish_replay_read`](crate::Shard::finish_replay_read) with this time.
    Read(Now, ReplayRead),
}

#[derive(Debug, Clone)]
pub enum ReplayRead {
    /// Read the segment at the front of this spool, and [compare](ReplayOutcome::of_segment) the two.
    Own(Upload),
    /// Find the [coins of `range`](spent_from_elsewhere) that payments later than `since` have spent. The streams are read
    /// from `unread`, and at first from the archive's roots. Each stays unread until it has reached the `present`.
    Spends { range: IdRange, since: Timestamp, present: Present, unread: Option<Vec<StreamRead>> },
}

/// How far a stream has been read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StreamRead {
    pub cursor: StreamCursor,
    /// That of the last segment, or zero.
    pub watermark: Timestamp,
}

/// A time that is later than the history which the shard has lost.
#[derive(Debug, Clone, Copy)]
pub struct Present {
    clock: Timestamp,
    /// The ledger time at which the shard's own stream went on. After a long outage it is far behind the clock, as is that
    /// of the other restored shards.
    resumed_at: Timestamp,
}

impl Present {
    /// Whether a stream with this watermark holds all that its shard had accepted before the present. One that `is_idle`
    /// had an empty spool, while a segment may be the first of a backlog.
    pub fn is_reached(self, watermark: Timestamp, is_idle: bool) -> bool {
        watermark >= self.clock || (is_idle && watermark >= self.resumed_at)
    }
}

#[derive(Debug, Clone)]
pub enum ReplayOutcome {
    /// What brings the shard to the end of the next segment.
    Writes(Vec<Write>),
    /// There is no next segment. This is the stream's watermark while idle, or zero.
    StreamEnded(Timestamp),
    /// Some of the spent coins, and where the reading must go on.
    Spends { spent: Vec<Input>, unread: Vec<StreamRead> },
    /// Whoever made the attempt raises the alarm.
    Failed,
}

impl ReplayOutcome {
    /// `None` if the segment contradicts the records that are `spooled` from its start on.
    pub fn of_segment(segment: &Segment, spooled: &[Record]) -> Option<Self> {
        if segment.records().zip(spooled).any(|(stored, ours)| stored != *ours) {
            return None;
        }
        let step = |record| match record {
            Record::Payment(Accepted { serial, timestamp, signed, .. }) => {
                let payment = Payment::of_valid_bytes(signed);
                ReplayStep::Accept { payment, serial, timestamp: Timestamp(timestamp) }
            }
            Record::Split(split) => ReplayStep::ExpectSplit(split),
        };
        let mut writes = Vec::from_iter(segment.records().skip(spooled.len()).map(step).map(Write::Replay));
        // After a split the segment is read again, and then nothing is missing.
        if writes.is_empty() || segment.header.split.is_none() {
            writes.push(Write::Replay(ReplayStep::RaiseWatermark(Timestamp(segment.header.watermark))));
            writes.push(Write::TrimSpool(segment.header.end));
        }
        Some(Self::Writes(writes))
    }
}

/// The coins of `range` that the segment's payments have spent, if those are later than `since` and have another home.
pub fn spent_from_elsewhere(segment: &Segment, range: IdRange, since: Timestamp) -> Vec<Input> {
    let mut spent = Vec::new();
    for accepted in segment.payments.iter().filter(|it| it.timestamp > since.0 && !range.contains(&it.id)) {
        let payment = Payment::of_valid_bytes(accepted.signed.clone());
        spent.extend(payment.inputs().filter(|input| range.contains(&input.coin.payment)));
    }
    spent
}

/// It lasts for one leadership.
#[derive(Default)]
pub(crate) struct Replayer {
    /// When the read that is under way was handed out.
    asked: Option<Now>,
    pause_until: Now,
    pass: Pass,
    /// The time that a majority of the voters' clocks have reached, or zero.
    pub clock: Timestamp,
}

#[derive(Default)]
enum Pass {
    #[default]
    OwnStream,
    OwnStreamRead,
    Spends(Present, Option<Vec<StreamRead>>),
    Done,
}

impl Replayer {
    /// Call it only when every write that it has given is applied. That bounds what a replay keeps in memory.
    pub fn poll<H: History>(&mut self, now: Now, state: &ShardState<H>) -> Option<ReplayTask> {
        let progress = state.replay_progress().filter(|_| self.asked.is_none() && now >= self.pause_until)?;
        if let Some(split) = progress.split {
            self.pause_until = now + ORDER_EVERY;
            return Some(ReplayTask::Split(split.at));
        }
        if let Some(resumed_at) = progress.resumed_at {
            let clock = Some(self.clock).filter(|it| *it > Timestamp::ZERO)?;
            match &mut self.pass {
                // Clocks that were far ahead may have been corrected.
                Pass::Spends(present, _) => present.clock = present.clock.min(clock),
                Pass::Done => {}
                pass => *pass = Pass::Spends(Present { clock, resumed_at }, None),
            }
        }
        let read = match &self.pass {
            Pass::OwnStream => {
                let from = state.spool().front();
                // That reaches the end of any segment, or else of the spool.
                let slice = state
                    .read_spool(SpoolStart::Position(from.place().position), 2 * MAX_SEGMENT_BYTES as u64);
                ReplayRead::Own(Upload {
                    from,
                    horizon: state.horizon(),
                    slice: slice.expect("that is its front"),
                })
            }
            &Pass::Spends(present, ref unread) => ReplayRead::Spends {
                range: state.range(),
                since: progress.since,
                present,
                unread: unread.clone(),
            },
            Pass::OwnStreamRead | Pass::Done => return None,
        };
        self.asked = Some(now);
        Some(ReplayTask::Read(now, read))
    }

    /// The writes to be logged. The read may have been asked for in an earlier leadership, and is then ignored.
    pub fn finish(&mut self, now: Now, asked: Now, outcome: ReplayOutcome) -> Vec<Write> {
        if self.asked.take_if(|it| *it == asked).is_none() {
            return Vec::new();
        }
        match outcome {
            ReplayOutcome::Writes(writes) => writes,
            ReplayOutcome::StreamEnded(watermark) => {
                self.pass = Pass::OwnStreamRead;
                vec![Write::Replay(ReplayStep::RaiseWatermark(watermark))]
            }
            ReplayOutcome::Spends { spent, unread } => {
                match &mut self.pass {
                    Pass::Spends(_, Some(before)) if *before == unread => {
                        self.pause_until = now + RETRY_AFTER
                    }
                    Pass::Spends(_, before) if !unread.is_empty() => *before = Some(unread),
                    pass => *pass = Pass::Done,
                }
                spent.into_iter().map(ReplayStep::Spend).map(Write::Replay).collect()
            }
            ReplayOutcome::Failed => {
                self.pause_until = now + RETRY_AFTER;
                Vec::new()
            }
        }
    }

    /// The write that ends a pass, if it is due. After the first, ledger time leaps, since what the lost history called `expired`
    /// must stay so. It goes no further than it would have to be believed, in case the restored machines' clocks are wrong.
    pub fn end_of_pass<H>(&self, state: &ShardState<H>) -> Option<Write> {
        let time = match state.watermark() {
            Timestamp::ZERO => self.clock,
            watermark => self.clock.clamp(watermark, watermark + MOST_CLOCK_DOUBT),
        };
        let may_resume = state.is_replaying_own_stream() && self.clock > Timestamp::ZERO;
        match self.pass {
            Pass::OwnStreamRead if may_resume => Some(Write::Replay(ReplayStep::Resume(time))),
            Pass::Done => Some(Write::Replay(ReplayStep::End)),
            _ => None,
        }
    }
}
