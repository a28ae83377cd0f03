//! A validator's failure detector for one shard, beside its [`Credit`] there.
//!
//! One slow request says little. Silence from the whole shard means that its leader may be dead or cut off from
//! this node. If nearly all writes are slow, there is a standing queue somewhere on the way. Writes that the
//! shard parked do not count, since any client could make a shard look slow by sending children before their
//! parents.

use std::time::Duration;

use tollgate_flow::{Credit, Limit, Replies, STANDING_DELAY, UsualWrite};
use tollgate_topology::timeouts::{
    DETOUR_AFTER, DETOUR_TRIAL, DOWN_AFTER, QUIET_FOR, RAFT_TICK, RESEND_AFTER, SUSPECT_AFTER,
    UNREACHABLE_AFTER,
};
use tollgate_topology::{NodeId, Now};

const PROBE_INTERVAL: Duration = Duration::from_millis(25);
const _: () = assert!(QUIET_FOR.as_millis() + RAFT_TICK.as_millis() < STANDING_DELAY.as_millis());
/// Two routes to a shard seldom differ by this much.
pub(crate) const PASSED_OVER_BY: Duration = Duration::from_millis(150);

/// A **blind** copy is one that only a timer calls for. The calls may all be queued, so a shard gets this many in a second, and a few
/// more for each reply to a call that was copied.
const BLIND_COPIES: usize = 32;
const BLIND_COPIES_PER_REPLY: usize = 4;

/// A member counts as heard for this long after it has replied to a status query.
const MEMBER_HEARD_FOR: Duration = Duration::from_secs(1);

/// A congested shard may have as many calls outstanding as it has lately answered, plus this many. Every
/// validator adds its own to the shard's queue, and a cluster has about as many validators as shards.
pub(crate) fn spare_calls(shards: usize) -> usize {
    (1024 / shards).clamp(2, 32)
}

/// The extra delay before and between probes, in a cluster of this many shards. In a large cluster each validator sends
/// a shard only an occasional request, so frequent probes would be a hundred times that traffic, just when the cluster
/// is slow.
pub(crate) fn restraint(shards: usize) -> Duration {
    Duration::from_millis(shards.saturating_sub(128).min(1000) as u64)
}

#[derive(Default)]
pub(crate) struct ShardHealth {
    /// The time since which the shard has had calls outstanding and answered none.
    silent_since: Option<Now>,
    /// True if the leader in the map has said that it does not lead, and no leader has been heard from since.
    pub leaderless: bool,
    next_probe: Now,
    /// The leader has answered a probe after a silence, so the way to it works again. The next tick takes it.
    pub is_back: bool,
    /// A member that passes requests on to a leader that we cannot reach, and since when.
    detour: Option<(NodeId, Now)>,
    /// The members that have been detours. Each gets a turn before any gets a second.
    tried: Vec<NodeId>,
    /// The members that have lately replied to status queries, and when each last did.
    members: Vec<(NodeId, Now)>,
    /// Since when that list has not been empty.
    members_heard_since: Now,
    pub credit: Credit,
    /// How many [blind copies](BLIND_COPIES) may be sent, and when that is next renewed.
    blind_copies: (usize, Now),
    /// When the latest write that the shard has answered was sent.
    reached: Now,
}

/// The replies in one message.
#[derive(Clone, Default)]
pub(crate) struct Period {
    pub replies: Replies,
    /// How many were to calls that had been sent again.
    pub to_copies: usize,
    reached: Now,
}

impl Period {
    /// Counts a reply. If the request went through the log, `write` is how long it took.
    pub fn count(&mut self, write: Option<Duration>) {
        self.replies.note(write);
    }

    pub fn is_empty(&self) -> bool {
        self.replies.count == 0
    }

    /// A write that was sent at this time has been through the log.
    pub fn reach(&mut self, sent: Now) {
        self.reached = self.reached.max(sent);
    }

    /// Whether the latest of those writes met no standing delay, if there is one.
    pub fn was_quick(&self, now: Now) -> Option<bool> {
        (self.reached > Now::ZERO).then(|| now <= self.reached + STANDING_DELAY)
    }
}

impl ShardHealth {
    /// Records that the leader has been heard from, perhaps by way of the detour.
    pub fn heard(&mut self, replies: &Period) {
        (self.silent_since, self.leaderless) = (None, false);
        self.count(replies);
    }

    pub fn hear_probe_answer(&mut self, now: Now) {
        self.is_back |= self.silence(now) >= SUSPECT_AFTER;
    }

    /// Counts work that the shard has done, which does not show that it can be heard.
    pub fn count(&mut self, replies: &Period) {
        self.reached = self.reached.max(replies.reached);
        self.credit.hear(replies.replies);
        self.blind_copies.0 += BLIND_COPIES_PER_REPLY * replies.to_copies;
    }

    pub fn hear_member(&mut self, now: Now, member: NodeId) {
        if self.heard_members(now).next().is_none() {
            self.members_heard_since = now;
        }
        self.members.retain(|&(other, at)| other != member && now < at + MEMBER_HEARD_FOR);
        self.members.push((member, now));
    }

    /// Whether members have been replying for long enough that one which is not heard is silent, and not just the slower.
    pub fn knows_who_is_silent(&self, now: Now) -> bool {
        now >= self.members_heard_since + MEMBER_HEARD_FOR
    }

    pub fn heard_members(&self, now: Now) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(move |(_, at)| now < *at + MEMBER_HEARD_FOR).map(|&(member, _)| member)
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

    /// Considers `member` as a detour, after it has answered a probe by naming the leader that this node cannot
    /// hear. Returns whether it is now the detour.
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

    /// Starts afresh with the leader that the map now names. If it too says that it does not lead, a probe may go at once.
    pub fn follow_new_route(&mut self) {
        (self.leaderless, self.detour, self.next_probe) = (false, None, Now::ZERO);
    }

    pub fn end_detour(&mut self) -> bool {
        self.detour.take().is_some()
    }

    /// `owed` is `None` if the shard has no calls outstanding.
    pub fn tick(
        &mut self,
        now: Now,
        owed: Option<usize>,
        spare: usize,
        usual: &mut UsualWrite,
    ) -> Option<Limit> {
        if owed.is_some() || self.detour.is_some() {
            self.silent_since.get_or_insert(now);
        } else if !self.is_down(now) {
            self.silent_since = None;
        }
        self.credit.tick(now, (owed.unwrap_or(0), self.silence(now)), spare, usual)
    }

    /// Whether a request that was sent at this time is probably still queued at the shard, rather than lost:
    /// the shard was slow in the last period, is still replying, and has answered no later write.
    pub fn has_queued(&self, sent: Now) -> bool {
        self.credit.has_queue() && self.reached <= sent
    }

    /// Returns whether a request that was sent at this time may be sent again now that its timer is due, and if so counts it.
    pub fn take_copy(&mut self, now: Now, sent: Now) -> bool {
        if self.reached > sent {
            return true;
        }
        if now >= self.blind_copies.1 {
            self.blind_copies = (BLIND_COPIES, now + RESEND_AFTER);
        }
        let left = &mut self.blind_copies.0;
        std::mem::replace(left, left.saturating_sub(1)) > 0
    }

    /// Whether its leader is late only because it is busy.
    pub fn is_only_busy(&self, now: Now) -> bool {
        self.credit.was_leader_busy() && !self.leaderless && self.silence(now) < SUSPECT_AFTER
    }

    /// Whether a request that was sent at this time is probably lost, as with a relay that died: the shard has no queue,
    /// and has answered a write that was sent much later. TCP's fast retransmission reasons in the same way.
    /// The margin doubles with each copy that has seemed lost, since the request may only be waiting.
    pub fn has_passed_over(&self, sent: Now, losses: u32) -> bool {
        !self.credit.is_slow() && self.reached >= sent + PASSED_OVER_BY * 2_u32.saturating_pow(losses)
    }

    pub fn is_unreachable(&self, now: Now, restraint: Duration) -> bool {
        self.silence(now) >= UNREACHABLE_AFTER + restraint
    }

    pub fn is_down(&self, now: Now) -> bool {
        self.silence(now) >= DOWN_AFTER
    }

    /// Whether this record is worth keeping when the shard has no calls outstanding.
    pub fn is_troubled(&self, now: Now) -> bool {
        self.is_down(now) || self.detour.is_some() || self.credit.is_wanted()
    }

    fn silence(&self, now: Now) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now - since)
    }
}
