//! How many calls a validator may have open at one shard.
//!
//! The limit is what the shard has lately answered in some **span** of time. So it needs no figure for capacity, and a call then takes
//! about that span. A delay alone does not tell a queue from a slow disk or a distant zone, which need many calls open:
//!
//! | the shard's writes | its leader | the span |
//! | --- | --- | --- |
//! | take their [usual time](UsualWrite) | | grows, and the limit soon ends |
//! | take longer | is [busy](crate::Busyness) | shrinks until they no longer do |
//! | are slow | is not busy | is long |

use std::time::Duration;

use crate::Cause;

/// A period is slow if three writes in four took longer than this.
pub const STANDING_DELAY: Duration = Duration::from_millis(150);
const PERIOD: Duration = Duration::from_millis(200);
/// A shard gets a limit after this many slow periods in a row. One stall, there or here, makes fewer than that.
const SLOW_PERIODS: u32 = 3;
/// A queue would have given some reply within this many periods. Otherwise all that the shard owes may have been lost.
const EMPTY_PERIODS: u32 = 10;
/// A limit stays for this long after it was last needed. The limit is what ends the queue, so a quick shard is no sign that it can go.
const LIMIT_LINGERS: Duration = Duration::from_secs(1);

/// A write may wait this long for a busy leader. A payment makes two in a row, and is to be answered within 300 ms.
const QUEUEING: Duration = Duration::from_millis(50);
/// A busy leader's first late writes may be due to a pause, so the span begins long enough to hold little back.
const FIRST_SPAN: Duration = Duration::from_millis(200);
/// Timers for lost messages must not fire on this much work. It must be well over what a write takes with no queue, or the limit
/// lowers the rate, and the rate the limit.
const LONGEST_SPAN: Duration = Duration::from_millis(600);
/// The span is halved in this time while writes queue, and doubled in the next while they do not.
const SPAN_HALVED_IN: Duration = Duration::from_millis(200);
const SPAN_DOUBLED_IN: Duration = Duration::from_millis(400);
/// The rate of replies is a mean over about this long, or over the span if that is longer.
const RATE_MEMORY: Duration = Duration::from_millis(150);
/// A longer gap between replies is a stall, which says nothing about the rate. A slow disk takes as much in each burst as it is given.
const LONGEST_GAP: Duration = Duration::from_millis(200);
/// How much work a line holds. Once payments have waited for a busy leader for this long they are no burst, and it holds only a span.
const PATIENCE: Duration = Duration::from_millis(1200);
/// The usual time of a write rises by at most this much in a tick, so that one stall hardly moves it.
const LARGEST_RISE: Duration = Duration::from_millis(10);

/// What a shard may be given.
#[derive(Debug, Clone, Copy)]
pub struct Limit {
    /// How many calls may be open.
    pub calls: usize,
    /// How many are.
    pub open: usize,
    /// How many payments may wait in line for it.
    pub line: usize,
    pub cause: Cause,
    was_used_up: bool,
}

impl Limit {
    pub fn is_used_up(&self) -> bool {
        self.open >= self.calls
    }

    /// Whether it has been used up since the tick that set it.
    pub fn was_used_up(&self) -> bool {
        self.was_used_up || self.is_used_up()
    }

    /// Ends so many calls, and returns whether that has made room where there was none.
    pub fn end_calls(&mut self, calls: usize) -> bool {
        let had_none = self.is_used_up();
        (self.open, self.was_used_up) = (self.open.saturating_sub(calls), self.was_used_up());
        had_none && !self.is_used_up()
    }
}

/// A summary of some replies.
#[derive(Default, Clone, Copy)]
pub struct Replies {
    pub count: usize,
    writes: u32,
    slow_writes: u32,
    write_time: Duration,
}

impl Replies {
    /// Counts a reply. If the request went through the log, `write` is how long it took.
    #[inline]
    pub fn note(&mut self, write: Option<Duration>) {
        self.count += 1;
        self.writes += u32::from(write.is_some());
        self.slow_writes += u32::from(write > Some(STANDING_DELAY));
        self.write_time += write.unwrap_or_default();
    }

    fn add(&mut self, other: Self) {
        self.count += other.count;
        self.writes += other.writes;
        self.slow_writes += other.slow_writes;
        self.write_time += other.write_time;
    }

    fn mean_write(&self) -> Option<Duration> {
        self.write_time.checked_div(self.writes)
    }

    fn are_slow(&self) -> bool {
        4 * self.slow_writes > 3 * self.writes
    }
}

/// How long a write takes with no queue, to any shard. It rises only while few leaders are busy, so a queue never passes for distance.
#[derive(Default)]
pub struct UsualWrite {
    time: Duration,
    /// What this node's own disk and witnesses would make of one.
    pub local: Duration,
    /// Since the last tick: all replies, and how many of them came from busy leaders.
    replies: Replies,
    from_busy: usize,
    /// Until then the cluster counts as loaded, since some leader has been busy.
    loaded_until: Duration,
}

impl UsualWrite {
    /// Call it after every shard's [`Credit::tick`].
    pub fn tick(&mut self) {
        let (replies, from_busy) = (std::mem::take(&mut self.replies), std::mem::take(&mut self.from_busy));
        let Some(mean) = replies.mean_write() else { return };
        if mean < self.time {
            self.time -= (self.time - mean) * replies.writes.min(64) / 256;
        } else if 4 * from_busy < replies.count {
            self.time += LARGEST_RISE.min((mean - self.time) / 4);
        }
    }

    /// A write that takes longer has queued.
    fn longest(&self) -> Duration {
        self.local.max(self.time * 5 / 4) + QUEUEING.mul_f32(crate::switch!("TG_QUEUE", 50.0) / 50.0)
    }
}

#[derive(Default)]
pub struct Credit {
    periods: Periods,
    /// Since the last tick that had any: the replies, and whether the leader was busy for one of them.
    replies: Replies,
    is_leader_busy: bool,
    was_leader_busy: bool,
    sampled_at: Option<Duration>,
    /// Replies, and the seconds in which they came. Both fade.
    rate: (f32, f32),
    window: Option<Window>,
}

#[derive(Default)]
struct Periods {
    began: Duration,
    replies: Replies,
    /// How many in a row have been slow, and how many have had no reply.
    slow: u32,
    empty: u32,
}

struct Window {
    span: Duration,
    calls: f32,
    cause: Cause,
    until: Duration,
    /// When it was last used up, if that was lately.
    wanted_at: Option<Duration>,
    /// The time for which it has been used up, less that for which it has not.
    full_for: Duration,
    ticked_at: Duration,
}

impl Credit {
    pub fn hear(&mut self, replies: Replies) {
        self.periods.replies.add(replies);
        self.replies.add(replies);
    }

    pub fn hear_that_leader_is_busy(&mut self) {
        self.is_leader_busy = true;
    }

    /// Notes that the limit is used up.
    pub fn note_used_up(&mut self, now: Duration) {
        let window = self.window.get_or_insert(Window::new(now, LONGEST_SPAN, 0.0, Cause::SlowShard));
        window.wanted_at = Some(now);
        window.until = now + LIMIT_LINGERS;
    }

    /// The shard owes so many calls, and has been silent for so long. A slow shard gets `spare` calls beyond what it has answered.
    pub fn tick(
        &mut self,
        now: Duration,
        (open, silence): (usize, Duration),
        spare: usize,
        usual: &mut UsualWrite,
    ) -> Option<Limit> {
        self.periods.tick(now);
        self.window.take_if(|it| now >= it.until && self.periods.slow < SLOW_PERIODS);
        if self.replies.count > 0 {
            self.sample(now, usual);
        } else if (self.was_leader_busy || now < usual.loaded_until) && silence >= STANDING_DELAY {
            // Its turns have grown long, or another node is taking over. Either would be swamped by all that came meanwhile.
            self.window.get_or_insert(Window::new(now, FIRST_SPAN, open as f32, Cause::Pressure)).until =
                now + LIMIT_LINGERS;
        }
        self.sampled_at.get_or_insert(now);
        // The room went to payments that never reached the shard. A limit that followed its few replies would never end.
        if let Some(window) = &mut self.window
            && window.wanted_at == Some(now)
            && (2 * open) as f32 <= window.calls
            && silence < STANDING_DELAY
            && self.periods.slow == 0
            && !self.was_leader_busy
        {
            window.calls = 1.5 * window.calls + 1.0;
        }
        self.window.as_mut()?.limit(now, open, spare)
    }

    fn sample(&mut self, now: Duration, usual: &mut UsualWrite) {
        let (replies, is_busy) =
            (std::mem::take(&mut self.replies), std::mem::take(&mut self.is_leader_busy));
        self.was_leader_busy = is_busy;
        usual.replies.add(replies);
        if is_busy {
            (usual.from_busy, usual.loaded_until) = (usual.from_busy + replies.count, now + LIMIT_LINGERS);
        }

        let gap = self.sampled_at.replace(now).map_or(RATE_MEMORY, |at| now - at).min(LONGEST_GAP);
        let memory = self.window.as_ref().map_or(PERIOD, |it| it.span).max(RATE_MEMORY);
        let kept = memory.div_duration_f32(memory + gap);
        self.rate = (kept * self.rate.0 + replies.count as f32, kept * self.rate.1 + gap.as_secs_f32());
        let per_s = self.rate.0 / self.rate.1.max(1e-3);

        let has_queued = is_busy && replies.mean_write() > Some(usual.longest());
        let is_slow = self.periods.slow == SLOW_PERIODS;
        let Some(window) = &mut self.window else {
            let (span, cause) =
                if has_queued { (FIRST_SPAN, Cause::Pressure) } else { (LONGEST_SPAN, Cause::SlowShard) };
            self.window =
                (has_queued || is_slow).then(|| Window::new(now, span, per_s * span.as_secs_f32(), cause));
            return;
        };
        window.span = match has_queued {
            true => window
                .span
                .min(FIRST_SPAN.max(usual.longest()))
                .div_f32(1.0 + gap.div_duration_f32(SPAN_HALVED_IN)),
            false => window.span.mul_f32(1.0 + gap.div_duration_f32(SPAN_DOUBLED_IN)),
        }
        .max(usual.longest() / 2)
        .min(LONGEST_SPAN);
        let earned = per_s * window.span.as_secs_f32();
        if has_queued || is_slow {
            window.cause = if is_busy { Cause::Pressure } else { Cause::SlowShard };
            (window.calls, window.until) = (earned, now + LIMIT_LINGERS);
        } else if replies.slow_writes > 0 {
            window.calls = earned;
        } else {
            window.calls = earned.max(window.calls);
        }
    }

    /// Whether the shard's writes were slow in the last period.
    pub fn is_slow(&self) -> bool {
        self.periods.slow > 0
    }

    pub fn was_leader_busy(&self) -> bool {
        self.was_leader_busy
    }

    /// Whether the shard probably has a queue, from which replies will yet come.
    pub fn has_queue(&self) -> bool {
        (self.is_slow() || self.was_leader_busy) && self.periods.empty < EMPTY_PERIODS
    }

    /// Whether payments have lately waited for it.
    pub fn is_wanted(&self) -> bool {
        self.window.as_ref().is_some_and(|it| it.wanted_at.is_some())
    }
}

impl Periods {
    fn tick(&mut self, now: Duration) {
        if now >= self.began + PERIOD {
            let ended = std::mem::take(&mut self.replies);
            let is_slow = ended.are_slow() || (ended.count == 0 && self.slow > 0);
            self.began = now;
            self.empty = if ended.count == 0 { self.empty.saturating_add(1) } else { 0 };
            self.slow = if is_slow { SLOW_PERIODS.min(self.slow + 1) } else { 0 };
        }
    }
}

impl Window {
    fn new(now: Duration, span: Duration, calls: f32, cause: Cause) -> Self {
        Self {
            span,
            calls,
            cause,
            until: now + LIMIT_LINGERS,
            wanted_at: None,
            full_for: Duration::ZERO,
            ticked_at: now,
        }
    }

    /// A busy leader's limit is left out while it is far from being reached, since a limit makes its shard's payments cost more.
    fn limit(&mut self, now: Duration, open: usize, spare: usize) -> Option<Limit> {
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        self.full_for = match self.wanted_at == Some(now) {
            true => (self.full_for + elapsed).min(2 * PATIENCE),
            false => self.full_for.saturating_sub(elapsed),
        };
        self.wanted_at.take_if(|at| now >= *at + LIMIT_LINGERS);
        let is_pressed = self.cause == Cause::Pressure;
        // With spare calls that grow as the root of the others, a validator that has few gains on one that has many.
        let calls = self.calls + if is_pressed { self.calls.sqrt() + 1.0 } else { spare as f32 };
        let is_patient = !is_pressed || self.full_for < PATIENCE;
        let line = if is_patient { calls * PATIENCE.div_duration_f32(self.span) } else { calls };
        let limit =
            Limit { calls: calls as usize, open, line: line as usize, cause: self.cause, was_used_up: false };
        (!is_pressed || self.wanted_at.is_some() || 2 * open >= limit.calls).then_some(limit)
    }
}
