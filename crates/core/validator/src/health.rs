//! How one shard has been answering, and what follows from that.
//!
//! The fate of one request says little. Silence from the whole shard says that its leader may be gone or
//! cut off from us. Writes that are nearly all slow say that a queue stands somewhere on the way, but those
//! that the shard parked do not count: any client could make it look slow by sending children early.

use std::time::Duration;

use tollgate_payment::RetryReason;
use tollgate_topology::timeouts::{DETOUR_AFTER, DETOUR_TRIAL, DOWN_AFTER, SUSPECT_AFTER, UNREACHABLE_AFTER};
use tollgate_topology::{NodeId, Now};

const PROBE_INTERVAL: Duration = Duration::from_millis(25);
/// A shard is congested if, over one period, three writes in four took longer than this.
const STANDING_DELAY: Duration = Duration::from_millis(150);
const PERIOD: Duration = Duration::from_millis(200);
/// A congested shard may be owed as many replies as it gives in a period, and these.
const SPARE_CALLS: usize = 32;

/// How much longer to wait before and between probes, in a cluster of this many shards. A large cluster's
/// validators each send a shard only the odd request, and eager probes would be a hundred times that traffic
/// just when the cluster is slow.
pub(crate) fn restraint(shards: usize) -> Duration {
    Duration::from_millis(shards.saturating_sub(128).min(1000) as u64)
}

#[derive(Default)]
pub(crate) struct ShardHealth {
    /// Since when it has owed a reply and given none.
    silent_since: Option<Now>,
    /// The leader in the map has denied it, and nobody has owned up since.
    pub leaderless: bool,
    next_probe: Now,
    /// A member that passes requests on to a leader that we cannot reach, and since when.
    detour: Option<(NodeId, Now)>,
    /// The members that have been detours. Each gets a turn before any gets a second.
    tried: Vec<NodeId>,
    period: Period,
    /// The replies of the last period, if that showed congestion.
    congested: Option<usize>,
    /// When the latest write that it has answered was sent.
    reached: Now,
}

#[derive(Default)]
pub(crate) struct Period {
    began: Now,
    replies: usize,
    writes: usize,
    slow_writes: usize,
    reached: Now,
}

impl Period {
    /// `write` is how long it took, if it went through the log.
    pub fn count(&mut self, write: Option<Duration>) {
        self.replies += 1;
        self.writes += usize::from(write.is_some());
        self.slow_writes += usize::from(write > Some(STANDING_DELAY));
    }

    /// A write that was sent at this time has been through the log.
    pub fn reach(&mut self, sent: Now) {
        self.reached = self.reached.max(sent);
    }
}

impl ShardHealth {
    /// The leader has spoken, perhaps by way of the detour.
    pub fn heard(&mut self, replies: &Period) {
        (self.silent_since, self.leaderless) = (None, false);
        self.reached = self.reached.max(replies.reached);
        self.period.replies += replies.replies;
        self.period.writes += replies.writes;
        self.period.slow_writes += replies.slow_writes;
    }

    /// Returns whether a probe may go out now, and if so counts it.
    pub fn take_probe(&mut self, now: Now, restraint: Duration) -> bool {
        let due = now >= self.next_probe;
        if due {
            let is_content = self.detour.is_some() && self.silence(now) < SUSPECT_AFTER && !self.leaderless;
            self.next_probe = now + restraint + if is_content { DETOUR_TRIAL } else { PROBE_INTERVAL };
        }
        due
    }

    pub fn wants_probe(&self, now: Now, restraint: Duration) -> bool {
        self.silence(now) >= SUSPECT_AFTER + restraint || self.leaderless || self.detour.is_some()
    }

    pub fn detour(&self) -> Option<NodeId> {
        self.detour.map(|(member, _)| member)
    }

    /// `member` has answered a probe, and names the leader that is silent to us. Returns whether to go by it.
    pub fn offer_detour(&mut self, now: Now, member: NodeId) -> bool {
        let waited = self.detour.map_or(Duration::MAX, |(_, since)| now - since);
        if waited >= 3 * DETOUR_TRIAL {
            self.tried.clear();
        }
        let taken =
            self.silence(now) >= DETOUR_AFTER && waited >= DETOUR_TRIAL && !self.tried.contains(&member);
        if taken {
            self.detour = Some((member, now));
            self.tried.push(member);
        }
        taken
    }

    pub fn end_detour(&mut self) -> bool {
        self.detour.take().is_some()
    }

    /// Returns how many more calls may be made until the next tick, and why not more, if there is a limit.
    pub fn tick(&mut self, now: Now, owed: usize) -> Option<(usize, RetryReason)> {
        self.silent_since.get_or_insert(now);
        if now >= self.period.began + PERIOD {
            let ended = std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
            let standing =
                4 * ended.slow_writes > 3 * ended.writes || (ended.replies == 0 && self.is_congested());
            self.congested = standing.then_some(ended.replies);
        }
        if self.is_down(now) {
            return Some((0, RetryReason::NoMajority));
        }
        self.congested.map(|replies| ((replies + SPARE_CALLS).saturating_sub(owed), RetryReason::Overloaded))
    }

    /// Whether a request that was sent at this time most likely stands in its queue: it is congested, and has
    /// answered no later write.
    pub fn has_queued(&self, sent: Now) -> bool {
        self.is_congested() && self.reached <= sent
    }

    fn is_congested(&self) -> bool {
        self.congested.is_some()
    }

    pub fn is_unreachable(&self, now: Now, restraint: Duration) -> bool {
        self.silence(now) >= UNREACHABLE_AFTER + restraint
    }

    pub fn is_down(&self, now: Now) -> bool {
        self.silence(now) >= DOWN_AFTER
    }

    /// Whether there is anything to remember, when it owes nothing.
    pub fn is_troubled(&self, now: Now) -> bool {
        self.is_down(now) || self.detour.is_some()
    }

    fn silence(&self, now: Now) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now - since)
    }
}
