//! How a leader brings its shard up to the archive, after an operator has accepted a loss.
//!
//! A payment that the archive holds was acked, so a shard that may have forgotten some lets no coin be spent until it has
//! read them back. Each shard does that by itself, in two passes:
//!
//! 1. **Its own stream,** a segment at a time. The payments and splits enter the spool just as they are archived, and are
//!    trimmed, so the stream goes on where it ended. Where the spool has other records than the segment, it is undone from its
//!    end. Payments that it has beyond the stream stay if the log says that they were released, or if no other history can have
//!    replaced them. The rest are undone too: their claims may have been released, and their coins spent by others. None stays
//!    if the log has missed an era.
//! 2. **Every stream,** for the payments that spent its coins from another home. Those whose claims it still has are
//!    settled in the usual way.
//!
//! Such a payment may still be in its home's spool, or on its way there. So the second pass first sends each home a
//! [fence](Write::Fence), which makes the attempts that are under way begin again, and then reads its stream up to the position in the
//! reply. Two shards may wait for each other in this way, so each takes fences and uploads again once its first pass is over. It
//! then knows all its own payments, so it also gives statuses and ends claims.
//!
//! All progress is in [the replicated state](crate::ReplayStep), so a new leader goes on where the last one stopped. Like an
//! upload, each read is handed out, and its outcome comes later.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::{Accepted, MAX_SEGMENT_BYTES, Record, Segment, StreamCursor};
use tollgate_multiraft::disk::History;
use tollgate_payment::{Input, Payment};
use tollgate_topology::timeouts::MOST_CLOCK_DOUBT;
use tollgate_topology::{IdRange, Now, Timestamp};

use crate::{ReplayStep, ShardState, SpoolSlice, SpoolStart, Upload, Write};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// The pause before asking again for a fence that was refused, or for a segment that its shard has yet to upload.
const ASK_EVERY: Duration = Duration::from_millis(200);
/// A shard whose upload does not come may have lost those records in its turn. Its next fence then lies earlier.
const FENCE_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A group ignores an order while it is changing, so a split is ordered again this often.
const ORDER_EVERY: Duration = Duration::from_millis(100);

/// So many of the spool's last records are undone at a time.
const UNDONE_AT_ONCE: u64 = 1024;

pub enum ReplayTask {
    /// The Raft group must split at this prefix.
    Split(u32),
    /// It must end in one call of [`Shard::finish_replay_read`](crate::Shard::finish_replay_read) with this time.
    Read(Now, ReplayRead),
    /// A fence must be sent to each of these shards, and end in a call of
    /// [`Shard::finish_fence`](crate::Shard::finish_fence) with this time.
    Fence(Now, Vec<u32>),
}

#[derive(Debug, Clone)]
pub enum ReplayRead {
    /// Read the segment at the front of this spool, and [compare](ReplayOutcome::of_segment) the two.
    Own(Upload),
    /// Decode the end of the spool, and [undo](ReplayOutcome::of_spool_end) what is not to be kept.
    SpoolEnd(SpoolSlice, Keep),
    /// Find the [coins of `range`](spent_from_elsewhere) that payments later than `since` have spent. A stream stays
    /// `unread` until it is read to its end, and at least to its fence. `None` asks for the archive's roots.
    Spends { range: IdRange, since: Timestamp, unread: Option<Vec<StreamRead>> },
}

/// Which payments of the spool stay.
#[derive(Debug, Clone, Copy)]
pub enum Keep {
    /// Those before the position at which the archive has another record.
    Before(u64),
    Until(Timestamp),
}

/// How far a stream has been read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamRead {
    pub cursor: StreamCursor,
    /// Whether so much of it may be older than the replay that a search by time is worth its requests.
    pub may_skip: bool,
    /// The position at which its shard has set the fence. It is not read until that is known.
    pub fenced_at: Option<u64>,
}

impl StreamRead {
    pub fn new(cursor: StreamCursor, may_skip: bool) -> Self {
        Self { cursor, may_skip, fenced_at: None }
    }
}

#[derive(Debug, Clone)]
pub enum ReplayOutcome {
    /// What brings the shard to the end of the next segment.
    Writes(Vec<Write>),
    /// The next segment has another record at this position than the spool.
    Contradicts(u64),
    /// Nothing more is to be undone.
    Kept,
    /// There is no next segment. This is the stream's watermark while idle, or zero.
    StreamEnded(Timestamp),
    /// Some of the spent coins, and where the reading must go on.
    Spends { spent: Vec<Input>, unread: Vec<StreamRead> },
    /// Whoever made the attempt raises the alarm.
    Failed,
}

impl ReplayOutcome {
    /// Compares the segment with the records that are `spooled` from its start on.
    pub fn of_segment(segment: &Segment, spooled: &[Record]) -> Self {
        if let Some(agreeing) = segment.records().zip(spooled).position(|(stored, ours)| stored != *ours) {
            return Self::Contradicts(segment.header.start.position + agreeing as u64);
        }
        let (start, end) = (segment.header.start.position, segment.header.end.position);
        if is_ruled_out(spooled.get((end - start) as usize), segment.header.watermark) {
            return Self::Contradicts(end);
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
        Self::Writes(writes)
    }

    /// For a stream that was idle at the position `end`, from which these records are `spooled`.
    pub fn of_idle_stream(end: u64, watermark: Timestamp, spooled: &[Record]) -> Self {
        if is_ruled_out(spooled.first(), watermark.0) {
            Self::Contradicts(end)
        } else {
            Self::StreamEnded(watermark)
        }
    }

    /// `last` are the records before the position `end`. `None` if a split is in the way, since that cannot be undone.
    pub fn of_spool_end(last: Vec<Record>, end: u64, keep: Keep) -> Option<Self> {
        let mut writes = Vec::new();
        for (record, position) in last.into_iter().rev().zip((0..end).rev()) {
            match (record, keep) {
                (_, Keep::Before(first)) if position < first => break,
                (Record::Payment(it), Keep::Until(time)) if it.timestamp <= time.0 => break,
                // A leader proposes a split only once all that came before it is released.
                (Record::Split(_), Keep::Until(_)) => break,
                (Record::Payment(Accepted { serial, timestamp, signed, .. }), _) => {
                    let (payment, timestamp) = (Payment::of_valid_bytes(signed), Timestamp(timestamp));
                    writes.push(Write::Replay(ReplayStep::Undo { payment, serial, timestamp }));
                }
                (Record::Split(_), Keep::Before(_)) => return None,
            }
        }
        Some(if writes.is_empty() { Self::Kept } else { Self::Writes(writes) })
    }
}

/// A stream promises that its next payment is later than its watermark. If the spool's is not, another history has gone on without it.
fn is_ruled_out(next: Option<&Record>, watermark: u64) -> bool {
    matches!(next, Some(Record::Payment(it)) if it.timestamp <= watermark)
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

fn end_of_spool<H: History>(state: &ShardState<H>) -> SpoolSlice {
    let (front, end) = (state.spool().front().place().position, state.spool().end().position);
    let from = SpoolStart::Position(front.max(end.saturating_sub(UNDONE_AT_ONCE)));
    state.read_spool(from, u64::MAX).expect("that is in the spool")
}

/// It lasts for one leadership.
#[derive(Default)]
pub(crate) struct Replayer {
    /// When the read that is under way was handed out.
    asked: Option<Now>,
    pause_until: Now,
    has_read_own_stream: bool,
    /// Where the archive contradicts the spool, until that is undone.
    contradicted_at: Option<u64>,
    /// Whether all that the spool has beyond its stream is to stay.
    has_checked_spool: bool,
    /// The fences that this leader has asked for, by shard.
    fences: BTreeMap<u32, Fence>,
    /// The time that a majority of the voters' clocks have reached, or zero.
    pub clock: Timestamp,
}

#[derive(Clone, Copy, PartialEq)]
enum Fence {
    DueAt(Now),
    SentAt(Now),
    Set { end: u64 },
}

impl Replayer {
    /// Call it only when every write that it has given is applied. That bounds what a replay keeps in memory.
    /// `is_contested` is [of the old tail](tollgate_multiraft::Release::is_old_tail_contested). Payments later than
    /// `lone_after` come from [lone entries](tollgate_multiraft::StateMachine::note_lone_entry).
    pub fn poll<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        is_contested: Option<bool>,
        lone_after: Option<Timestamp>,
    ) -> Option<ReplayTask> {
        let unread = state.unread_streams();
        let is_due = |stream: &&StreamRead| match self.fences.get(&stream.cursor.shard()) {
            None => stream.fenced_at.is_none(),
            Some(fence) => matches!(fence, Fence::DueAt(at) if *at <= now),
        };
        let homes = Vec::from_iter(unread.into_iter().flatten().filter(is_due).map(|it| it.cursor.shard()));
        if !homes.is_empty() {
            self.fences.extend(homes.iter().map(|&home| (home, Fence::SentAt(now))));
            return Some(ReplayTask::Fence(now, homes));
        }
        let progress = state.replay_progress().filter(|_| self.asked.is_none() && now >= self.pause_until)?;
        if let Some(split) = progress.split {
            self.pause_until = now + ORDER_EVERY;
            return Some(ReplayTask::Split(split.at));
        }
        let read = if progress.has_resumed {
            let unread = unread.map(|streams| Vec::from_iter(streams.iter().map(|it| self.with_fence(*it))));
            if unread.as_ref().is_some_and(|streams| streams.iter().all(|it| it.fenced_at.is_none())) {
                return None;
            }
            ReplayRead::Spends { range: state.range(), since: progress.since, unread }
        } else if let Some(position) = self.contradicted_at {
            ReplayRead::SpoolEnd(end_of_spool(state), Keep::Before(position))
        } else if self.has_read_own_stream && progress.is_spool_given_up && state.spool().stats().records > 0
        {
            ReplayRead::SpoolEnd(end_of_spool(state), Keep::Before(state.spool().front().place().position))
        } else if self.has_read_own_stream {
            let is_contested = is_contested.map(|it| it || progress.is_begun_again);
            self.has_checked_spool |=
                state.spool().stats().records == 0 || !(is_contested? || lone_after.is_some());
            if self.has_checked_spool {
                return None;
            }
            let shared = lone_after.filter(|_| is_contested == Some(false)).unwrap_or(Timestamp::ZERO);
            ReplayRead::SpoolEnd(end_of_spool(state), Keep::Until(shared.max(state.released_watermark())))
        } else {
            let from = state.spool().front();
            // That reaches the end of any segment, or else of the spool.
            let slice =
                state.read_spool(SpoolStart::Position(from.place().position), 2 * MAX_SEGMENT_BYTES as u64);
            ReplayRead::Own(Upload {
                from,
                horizon: state.horizon(),
                slice: slice.expect("that is its front"),
            })
        };
        self.asked = Some(now);
        Some(ReplayTask::Read(now, read))
    }

    fn with_fence(&self, stream: StreamRead) -> StreamRead {
        match self.fences.get(&stream.cursor.shard()) {
            Some(&Fence::Set { end }) if stream.fenced_at.is_none_or(|at| end < at) => {
                StreamRead { fenced_at: Some(end), ..stream }
            }
            _ => stream,
        }
    }

    /// The writes to be logged. The read may have been asked for in an earlier leadership, and is then ignored.
    pub fn finish<H>(
        &mut self,
        now: Now,
        asked: Now,
        outcome: ReplayOutcome,
        state: &ShardState<H>,
    ) -> Vec<Write> {
        if self.asked.take_if(|it| *it == asked).is_none() {
            return Vec::new();
        }
        match outcome {
            ReplayOutcome::Writes(writes) => writes,
            ReplayOutcome::Contradicts(position) => {
                self.contradicted_at = Some(position);
                Vec::new()
            }
            ReplayOutcome::Kept => {
                self.has_checked_spool = self.contradicted_at.take().is_none();
                Vec::new()
            }
            ReplayOutcome::StreamEnded(watermark) => {
                self.has_read_own_stream = true;
                vec![Write::Replay(ReplayStep::RaiseWatermark(watermark))]
            }
            ReplayOutcome::Spends { unread, .. } if state.unread_streams() == Some(&unread) => {
                self.pause_until = now + ASK_EVERY;
                for stream in unread.into_iter().filter(|it| it.fenced_at.is_some()) {
                    let fence = self.fences.get(&stream.cursor.shard());
                    if matches!(fence, None | Some(Fence::Set { .. })) && self.with_fence(stream) == stream {
                        self.fences.insert(stream.cursor.shard(), Fence::DueAt(now + FENCE_AGAIN_AFTER));
                    }
                }
                Vec::new()
            }
            ReplayOutcome::Spends { spent, unread } => {
                let last = if unread.is_empty() { ReplayStep::End } else { ReplayStep::ReadOnFrom(unread) };
                spent.into_iter().map(ReplayStep::Spend).chain([last]).map(Write::Replay).collect()
            }
            ReplayOutcome::Failed => {
                self.pause_until = now + RETRY_AFTER;
                Vec::new()
            }
        }
    }

    /// `end` is `None` if the shard did not set the fence. The reply to one of an earlier leadership is ignored.
    pub fn finish_fence(&mut self, now: Now, asked: Now, home: u32, end: Option<u64>) {
        if let Some(fence) = self.fences.get_mut(&home).filter(|it| **it == Fence::SentAt(asked)) {
            *fence = end.map_or(Fence::DueAt(now + ASK_EVERY), |end| Fence::Set { end });
        }
    }

    /// The write that ends the first pass, if it is due. Ledger time then leaps, since what the lost history called `expired`
    /// must stay so. It goes no further than it would have to be believed, in case the restored machines' clocks are wrong.
    pub fn end_of_pass<H>(&self, state: &ShardState<H>) -> Option<Write> {
        let time = match state.watermark() {
            Timestamp::ZERO => self.clock,
            watermark => self.clock.clamp(watermark, watermark + MOST_CLOCK_DOUBT),
        };
        let may_resume = state.is_replaying_own_stream() && self.clock > Timestamp::ZERO;
        (self.has_checked_spool && may_resume).then_some(Write::Replay(ReplayStep::Resume(time)))
    }
}
