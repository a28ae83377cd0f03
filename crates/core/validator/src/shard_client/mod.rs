//! Sends each request to the leader of the shard that owns its ID, and matches up the reply.
//!
//! When a shard falls silent, the [`ShardClient`] asks its members who leads, and when the leader has changed
//! it sends everything outstanding again. A request is also sent again once a later one has been answered. A timer
//! covers the rest, but sends only a few copies until one is answered. It also limits
//! new work for a shard that is down or congested, since work that waits past its deadline is wasted.

mod batches;
mod calls;
mod recall;
mod tail;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use slab::Slab;
use tollgate_flow::{Limit, UsualWrite};
use tollgate_ledger::{Op, Read, Requests, ShardReply, ShardRequest, Ticket, Waiting};
use tollgate_payment::{Payment, PaymentId, RetryReason};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::timeouts::{
    OFFER_LIFE, PARK_LIMIT, RESEND_AFTER, RESEND_ORPHAN_AFTER, SUSPECT_AFTER, VERY_SLOW_WRITE,
};
use tollgate_topology::{ClientId, GroupId, IdRange, NodeId, Now, RangeMap, Route, Timestamp};

use self::batches::{Batches, Destination, Spot};
use self::calls::{BatchedCall, Calls, RequestKind, SingleCall};
use crate::health::{PASSED_OVER_BY, Period, ShardHealth, restraint, spare_calls};

/// A message is closed at this size, far below a link's limit. One over the limit would be lost on every
/// resend.
const FULL_MESSAGE_BYTES: usize = 1 << 20;
/// A Claim may be granted this long after it was sent: it can be parked, and on slow machines it takes seconds to reach the
/// leader and to pass through the log.
const LATE_GRANT_WITHIN: Duration = PARK_LIMIT.saturating_mul(3);
/// The calls of a batch that is this old are singled out. None of their timers can be due before.
const BATCH_LIFE: Duration = PASSED_OVER_BY;
const _: () = assert!(BATCH_LIFE.as_millis() <= SUSPECT_AFTER.as_millis());
const _: () = assert!(BATCH_LIFE.as_millis() <= RESEND_AFTER.as_millis());
/// More parked calls than this are a flood, which copies must not add to.
const MOST_PARKED_TO_REPEAT: usize = 256;

/// Something to send to a node.
#[derive(Debug)]
pub enum Dispatch {
    /// On a `detour`, the node is a follower that is to pass them on.
    Requests { group: GroupId, requests: Requests, detour: bool },
    /// Asks a member for the status of these payments, each with the number of its call.
    Recall { group: GroupId, payments: Vec<(u64, PaymentId)> },
    /// Asks who leads the shard that starts at this group's first prefix.
    Probe { group: GroupId, term: u64 },
}

/// `T` tells the owner of a call what it was for.
pub(crate) struct ShardClient<T> {
    map: RangeMap,
    calls: Calls<T>,
    batches: Batches,
    probes: Vec<(NodeId, Dispatch)>,
    healths: BTreeMap<GroupId, ShardHealth>,
    /// The shards whose last write was quick, however long ago.
    quick: BTreeSet<GroupId>,
    /// In ID order, and empty but for trouble. A shard that is down has no `Limit`, and takes nothing.
    limits: Vec<(IdRange, Option<Limit>)>,
    /// True if a reply has made room at a shard that had none.
    pub has_new_room: bool,
    pub usual_write: UsualWrite,
    /// Statistics of the batch of replies that is being processed.
    replies: Period,
    /// For each of the map's routes, the quiet Claims that their homes have answered for since the last tick.
    quiet_claims: Vec<Period>,
    /// True if the map has changed in a way that may affect some outstanding call.
    news: bool,
    /// When a [very slow](VERY_SLOW_WRITE) write was last answered.
    pub last_very_slow_write: Option<Now>,
}

/// A request to make, and what its reply is for.
pub struct Call<T> {
    pub purpose: T,
    pub client: ClientId,
    pub waiting: Waiting,
    pub op: Op,
}

impl<T: Copy> ShardClient<T> {
    pub fn new(map: RangeMap) -> Self {
        let (probes, healths, quick, limits, replies) = Default::default();
        let mut batches = Batches::default();
        batches.follow(&map);
        Self {
            quiet_claims: vec![Period::default(); map.routes().len()],
            map,
            calls: Calls::new(),
            batches,
            probes,
            healths,
            quick,
            limits,
            replies,
            has_new_room: false,
            usual_write: UsualWrite::default(),
            news: false,
            last_very_slow_write: None,
        }
    }

    pub fn stir(&mut self, entropy: u64) {
        self.calls.entropy = entropy;
    }

    pub fn map(&self) -> &RangeMap {
        &self.map
    }

    #[inline]
    pub fn limits_any(&self) -> bool {
        !self.limits.is_empty()
    }

    #[inline]
    pub fn limits_a_shard_of(&self, payment: &Payment) -> bool {
        self.limits_any() && self.map.prefixes_of(payment).any(|prefix| self.limit_of(prefix).is_some())
    }

    /// The position of the limit on the shard with this prefix.
    fn limit_of(&self, prefix: u32) -> Option<usize> {
        let position = self.limits.partition_point(|(range, _)| range.last < prefix);
        self.limits.get(position).is_some_and(|(range, _)| range.first <= prefix).then_some(position)
    }

    /// Why the shard with this prefix takes no new work just now, if so.
    pub fn obstacle(&self, prefix: u32) -> Option<RetryReason> {
        match self.limits[self.limit_of(prefix)?].1 {
            Some(limit) => limit.is_used_up().then_some(RetryReason::Overloaded),
            None => Some(RetryReason::NoMajority),
        }
    }

    /// The limit on the shard with this prefix, if it has one and is not down.
    pub fn limit(&self, prefix: u32) -> Option<Limit> {
        self.limits[self.limit_of(prefix)?].1
    }

    /// Whether that shard is answering, and has all the work that it may.
    pub fn is_full(&self, prefix: u32) -> bool {
        self.obstacle(prefix) == Some(RetryReason::Overloaded)
    }

    /// Counts a call for each of these prefixes, in ID order, `from` that one until a shard is full. The error has the first prefix
    /// of that shard, or of any that is down.
    pub fn take_room(
        &mut self,
        prefixes: impl Iterator<Item = u32> + Clone,
        from: u32,
    ) -> Result<(), (u32, RetryReason)> {
        if let Some(down) = prefixes.clone().find(|&it| self.obstacle(it) == Some(RetryReason::NoMajority)) {
            return Err((self.map.range(down).first, RetryReason::NoMajority));
        }
        let ahead = prefixes.filter(|&prefix| prefix >= from);
        let full = ahead.clone().filter(|&it| self.is_full(it)).min().map(|it| self.map.range(it).first);
        for prefix in ahead.filter(|&prefix| full.is_none_or(|full| prefix < full)) {
            if let Some((_, Some(limit))) = self.limit_of(prefix).map(|position| &mut self.limits[position]) {
                limit.open += 1;
            }
        }
        full.map_or(Ok(()), |first| Err((first, RetryReason::Overloaded)))
    }

    /// The shards that take no new work just now, in ID order. One that is down has no limit.
    pub fn without_room(&self) -> impl Iterator<Item = (IdRange, Option<Limit>)> {
        self.limits.iter().copied().filter(|(_, limit)| limit.is_none_or(|it| it.is_used_up()))
    }

    /// Records that the shard's leader is busy.
    pub fn hear_that_leader_is_busy(&mut self, group: GroupId) {
        self.healths.entry(group).or_default().credit.hear_that_leader_is_busy();
    }

    pub fn down(&self, now: Now) -> impl Iterator<Item = GroupId> {
        self.healths.iter().filter(move |(_, health)| health.is_down(now)).map(|(group, _)| *group)
    }

    pub fn is_down(&self, now: Now, prefix: u32) -> bool {
        self.healths.get(&self.map.route(prefix).group).is_some_and(|health| health.is_down(now))
    }

    /// The calls whose shards have no leader that answers.
    pub fn stranded(&self, now: Now) -> impl Iterator<Item = &T> {
        let restraint = restraint(self.map.routes().len());
        let is_stranded = move |&(_, prefix): &(&T, u32)| {
            self.healths
                .get(&self.map.route(prefix).group)
                .is_some_and(|it| it.is_unreachable(now, restraint))
        };
        self.calls.prefixes().filter(is_stranded).map(|(purpose, _)| purpose)
    }

    /// Returns the call's number.
    pub fn ask(&mut self, now: Now, call: &Call<T>) -> u64 {
        let &Call { purpose, client, ref waiting, ref op } = call;
        self.calls.make_room(&self.batches);
        let number = self.calls.next_number(now, op);
        if let Some((request, to)) = self.send(number, client, waiting, op) {
            self.batches.note_call(now);
            let kind = match RequestKind::of(op) {
                RequestKind::Write if waiting.is_quiet => RequestKind::QuietClaim,
                kind => kind,
            };
            let call = BatchedCall { number, purpose, request, prefix: op.prefix(), to, kind };
            self.calls.add_batched(call);
        } else {
            self.probe(now, op.prefix());
            let request = ShardRequest { call: number, client, waiting: *waiting, op: op.clone() };
            self.calls.add_single(SingleCall::new(now, None, purpose, request));
        }
        number
    }

    /// Turns an Offer whose claims are all granted into an ordinary Commit. The home normally has the payment and the
    /// grants by now, so it is sent only a short request, and any later copy is the whole Commit. One that has parked the
    /// Commit needs nothing.
    pub fn commit_offer(
        &mut self,
        now: Now,
        call: u64,
        client: ClientId,
        waiting: Waiting,
        (payment, ticket, after): (PaymentId, Ticket, Timestamp),
    ) {
        let op = Op::CommitOffer { payment, ticket, after };
        if let Some(offer) = self.calls.batched(call)
            && offer.kind == RequestKind::Offer
            && now < self.batches.sent(offer.request) + OFFER_LIFE
            && let Some((completion, _)) =
                self.batches.push(self.map.position(op.prefix()), call, client, &waiting, &op)
        {
            offer.kind = RequestKind::GrantedOffer(completion);
            return self.batches.note_call(now);
        }
        let place = self.calls.single_out(call, &self.batches).expect("an Offer is open while it is wanted");
        let offer = &mut self.calls.singles[place];
        offer.note_granted(now, after, waiting);
        if now >= offer.sent + OFFER_LIFE && !offer.parked {
            self.resend(now, place);
        } else if offer.sent_to.is_some() && !offer.parked {
            self.send(call, client, &waiting, &op);
        }
    }

    /// Ends a quiet Claim, if it is still open. The home has shown that it was granted, so no reply need come.
    #[inline]
    pub fn end_quiet_claim(&mut self, now: Now, call: u64) {
        if let Some(BatchedCall { request, to: (_, group), .. }) = self.calls.take_batched(call) {
            let (sent, period) =
                (self.batches.sent(request), &mut self.quiet_claims[self.map.position(group.first())]);
            period.count(Some(now - sent));
            period.reach(sent);
        } else if self.calls.purpose(call).is_some() {
            self.calls.remove_single(call);
        }
    }

    /// Otherwise a shard would be judged by its slowest Claims alone.
    fn count_quiet_claims(&mut self, now: Now) {
        for (route, period) in self.map.routes().iter().zip(&mut self.quiet_claims) {
            if !period.is_empty() {
                self.quick.extend((period.was_quick(now) == Some(true)).then_some(route.group));
                self.healths.entry(route.group).or_default().count(&std::mem::take(period));
            }
        }
    }

    #[inline]
    pub fn tell(&mut self, client: ClientId, op: Op) {
        self.try_to_tell(client, op);
    }

    /// Returns false if the request is dropped, since its shard has no known leader.
    #[inline]
    pub fn try_to_tell(&mut self, client: ClientId, op: Op) -> bool {
        self.send(0, client, &Waiting::default(), &op).is_some()
    }

    fn resend(&mut self, now: Now, place: usize) {
        let ShardRequest { call, client, waiting, op } = *self.calls.singles[place].request.clone();
        let sent_to = self.send(call, client, &waiting, &op).map(|(_, to)| to);
        let call = &mut self.calls.singles[place];
        (call.sent_to, call.sent, call.resend_at) = (sent_to, now, call.next_copy(now));
        (call.owed_since, call.copied, call.parked) = (call.owed_since.and(Some(now)), true, false);
        (call.losses, call.is_scout) = (0, false);
    }

    #[inline]
    fn send(
        &mut self,
        call: u64,
        client: ClientId,
        waiting: &Waiting,
        op: &Op,
    ) -> Option<(Spot, Destination)> {
        self.batches.push(self.map.position(op.prefix()), call, client, waiting, op)
    }

    /// Starts to fetch into the cache the records of these shards and calls.
    pub fn prefetch(&self, groups: impl Iterator<Item = GroupId>, calls: impl Iterator<Item = u64>) {
        calls.for_each(|call| self.calls.prefetch(call));
        groups.filter_map(|group| self.healths.get(&group)).for_each(tollgate_ledger::prefetch);
    }

    /// The purpose of the call, if it is open.
    #[inline]
    pub fn purpose(&self, call: u64) -> Option<&T> {
        self.calls.purpose(call)
    }

    /// What the call asked for, if it is open. This is too slow for every call.
    pub fn op(&mut self, call: u64) -> Option<Op> {
        let place = self.calls.single_out(call, &self.batches)?;
        Some(self.calls.singles[place].request.op.clone())
    }

    /// Ends the call and returns its purpose, unless the reply only says to wait or to look elsewhere.
    #[inline]
    pub fn take_reply(&mut self, now: Now, call: u64, reply: &ShardReply) -> Option<T> {
        let is_last = !reply.is_parked() && !matches!(reply, ShardReply::NoOffer | ShardReply::Elsewhere);
        let Some(batched) = is_last.then(|| self.calls.take_batched(call)).flatten() else {
            return self.take_single_reply(now, call, reply);
        };
        let (sent, owed_since) = (self.batches.sent(batched.request), batched.owed_since(&self.batches));
        self.count_reply(now, reply, batched.kind, Some(sent), owed_since);
        Some(batched.purpose)
    }

    /// `sent` is `None` if the reply may be to any of several copies.
    #[inline]
    fn count_reply(
        &mut self,
        now: Now,
        reply: &ShardReply,
        kind: RequestKind,
        sent: Option<Now>,
        owed_since: Option<Now>,
    ) {
        let logged = kind != RequestKind::Unlogged
            && matches!(reply, ShardReply::Granted | ShardReply::Claimed { .. } | ShardReply::Accepted);
        self.replies.count(owed_since.filter(|_| logged).map(|since| now - since));
        if let Some(sent) = sent.filter(|_| logged) {
            self.replies.reach(sent);
        }
        if logged && owed_since.is_some_and(|since| now > since + VERY_SLOW_WRITE) {
            self.last_very_slow_write = Some(now);
        }
    }

    fn take_single_reply(&mut self, now: Now, call: u64, reply: &ShardReply) -> Option<T> {
        let place = self.calls.single_out(call, &self.batches)?;
        let outstanding = &mut self.calls.singles[place];
        if *reply == ShardReply::NoOffer && !planted(Bug::TrustDrop) {
            self.resend(now, place);
            return None;
        }
        if reply.is_parked() {
            if *reply == (ShardReply::Parked { for_parent: true }) {
                outstanding.resend_at = outstanding.owed_since.unwrap_or(now) + RESEND_ORPHAN_AFTER;
            }
            outstanding.parked = true;
            return None;
        }
        self.replies.to_copies += usize::from(outstanding.copied && *reply != ShardReply::Elsewhere);
        // Another copy of a refused Claim may yet be granted, so the call stays until it is abandoned.
        if outstanding.copied
            && outstanding.is_claim()
            && matches!(reply, ShardReply::Refused { .. } | ShardReply::Busy(_))
        {
            outstanding.owed_since = None;
            self.replies.count(None);
            return Some(outstanding.purpose);
        }
        if *reply != ShardReply::Elsewhere {
            let SingleCall { sent, owed_since, copied, parked, is_scout, .. } = *outstanding;
            let kind = RequestKind::of(&outstanding.request.op);
            self.count_reply(
                now,
                reply,
                kind,
                (!copied || is_scout).then_some(sent),
                owed_since.filter(|_| !parked),
            );
            return Some(self.calls.remove_single(call));
        }
        let (denied, prefix) = (outstanding.sent_to.take()?, outstanding.prefix);
        if self.batches.destination(self.map.position(prefix)) == Some(denied) {
            self.healths.entry(denied.1).or_default().leaderless = true;
            self.probe(now, prefix);
        } else {
            self.news = true;
        }
        None
    }

    /// Records that the shard's leader has been heard from, along with any replies that were just processed.
    pub fn heard(&mut self, now: Now, group: GroupId) {
        let health = self.healths.entry(group).or_default();
        self.news |= health.leaderless;
        if health.is_down(now) {
            self.limits.retain(|(range, _)| range.first != group.first());
        }
        match self.replies.was_quick(now) {
            Some(true) => _ = self.quick.insert(group),
            Some(false) => _ = self.quick.remove(&group),
            None => {}
        }
        let answered = self.replies.replies.count;
        health.heard(&std::mem::take(&mut self.replies));
        if let Some((_, Some(limit))) = self.limit_of(group.first()).map(|at| &mut self.limits[at]) {
            self.has_new_room |= limit.end_calls(answered);
        }
    }

    pub fn learn(&mut self, route: &Route) {
        if self.map.learn(route) {
            self.follow_new_route(route.group);
        }
    }

    fn follow_new_route(&mut self, group: GroupId) {
        self.batches.follow(&self.map);
        if self.quiet_claims.len() != self.map.routes().len() {
            self.quiet_claims = vec![Period::default(); self.map.routes().len()];
        }
        self.news = true;
        if let Some(health) = self.healths.get_mut(&group) {
            health.follow_new_route();
        }
    }

    /// `serving` says that the node which answers the probe is the leader.
    pub fn take_probe_answer(&mut self, now: Now, from: NodeId, route: &Route, serving: bool) {
        self.learn(route);
        if serving && self.map.correct_leader(route) {
            self.follow_new_route(route.group);
        }
        let leader = self.map.route(route.range.first).serving_node();
        let Some(health) = self.healths.get_mut(&route.group) else { return };
        if serving {
            self.news |= health.end_detour();
            health.hear_probe_answer(now);
            self.heard(now, route.group);
        } else if leader.is_some()
            && leader == route.leader
            && leader != Some(from)
            && route.membership.on(from).is_some()
            && health.offer_detour(now, from)
        {
            reached("validator: took a detour");
            self.news = true;
            self.calls.single_out_sent_by(Now::MAX, &self.batches);
            let stuck =
                self.calls.singles.iter_mut().filter(|(_, call)| route.range.contains_prefix(call.prefix));
            stuck.for_each(|(_, call)| call.sent_to = None);
            // A shard that counts as down gets no work, so an extra request must test whether the detour
            // reaches it.
            let mut any_id = PaymentId([0; 32]);
            any_id.0[..4].copy_from_slice(&route.range.first.to_be_bytes());
            self.tell(ClientId(0), Op::Read(Read::Status(any_id)));
        }
    }

    pub fn probe(&mut self, now: Now, prefix: u32) {
        let route = self.map.route(prefix);
        if self.healths.entry(route.group).or_default().take_probe(now, restraint(self.map.routes().len())) {
            let probe = || Dispatch::Probe { group: route.group, term: route.term };
            // A new shard's members are a guess until we hear from that shard. If its source shard had moved before the
            // split, the guess may name only nodes that are gone, so the source's members are asked too.
            let below = self.map.routes()[..self.map.position(prefix)].iter().rev();
            let mut related =
                below.take_while(|it| route.term == 0 && it.group.lane_key() == route.group.lane_key());
            let source = related.find(|it| it.membership.version > route.membership.version);
            let others = source
                .into_iter()
                .flat_map(|it| it.membership.nodes())
                .filter(|&node| route.membership.on(node).is_none());
            self.probes.extend(route.membership.nodes().chain(others).map(|node| (node, probe())));
        }
    }

    /// Resends the calls that need it, if a route has changed or the timer has `ticked`. Calls that are no
    /// longer `wanted` are not sent again.
    pub fn review(&mut self, now: Now, ticked: bool, wanted: impl Fn(&T) -> bool) {
        let has_news = std::mem::take(&mut self.news);
        if !has_news && !ticked {
            return;
        }
        if ticked {
            self.count_quiet_claims(now);
        }
        if let Some(time) = now.checked_sub(BATCH_LIFE) {
            self.calls.single_out_sent_by(time, &self.batches);
        }
        if has_news {
            // One team's new leader should cost the calls to all the others nothing.
            let (map, batches) = (&self.map, &self.batches);
            let has_moved =
                |call: &BatchedCall<T>| batches.destination(map.position(call.prefix)) != Some(call.to);
            self.calls.single_out_if(has_moved, batches);
        }
        let (mut due, mut parked, mut latest_losses) = (Vec::new(), Vec::new(), BTreeMap::new());
        let mut owed = vec![None; self.map.routes().len()];
        for group in self.calls.owed_in_batches(now, &self.batches) {
            *owed[self.map.position(group.first())].get_or_insert(0) += 1;
        }
        let routes = if self.calls.singles.is_empty() { &[] } else { self.map.routes() };
        let healths = Vec::from_iter(routes.iter().map(|route| self.healths.get(&route.group)));
        for (place, call) in &self.calls.singles {
            let position = self.map.position(call.prefix);
            if call.owed_since.is_some() {
                *owed[position].get_or_insert(0) += usize::from(!call.parked);
            }
            let is = |state: &dyn Fn(&ShardHealth) -> bool| healths[position].is_some_and(state);
            // Do not resend a request that is probably still queued at the shard, since a copy would only lengthen the
            // queue.
            let is_overdue = || call.owed_since.is_some_and(|since| !is(&|it| it.has_queued(since)));
            let is_passed_over = !call.parked
                && call.owed_since.is_some_and(|since| is(&|it| it.has_passed_over(since, call.losses)));
            let lost = match now >= call.resend_at {
                true => is_overdue() || !wanted(&call.purpose),
                false => is_passed_over,
            };
            if is_passed_over {
                let latest = latest_losses.entry(position).or_insert(call.sent);
                *latest = call.sent.max(*latest);
            }
            if lost || (call.sent_to != self.batches.destination(position) && !is(&|it| it.leaderless)) {
                due.push((call.began, call.number, place, lost));
            } else if call.parked && call.owed_since.is_some() {
                parked.push((position, place));
            }
        }
        // Nothing passes a parked call over. But its reply may have been lost on the same path as a later call's.
        if parked.len() <= MOST_PARKED_TO_REPEAT {
            for (position, place) in parked {
                let call = &self.calls.singles[place];
                if latest_losses.get(&position).is_some_and(|&lost| call.sent <= lost) {
                    due.push((call.began, call.number, place, true));
                }
            }
        }
        // Resend in the original order, so that in a chain of payments each parent arrives before its child.
        due.sort_unstable();
        for (.., place, lost) in due {
            if wanted(&self.calls.singles[place].purpose) {
                if !self.may_copy(now, place) {
                    continue;
                }
                let losses = if lost { self.calls.singles[place].losses + 1 } else { 0 };
                self.resend(now, place);
                self.calls.singles[place].losses = losses;
            } else {
                self.abandon(now, place);
            }
        }
        if ticked {
            self.watch_shards(now, &owed);
            self.send_scouts(now, wanted);
            self.recall(now);
            self.log_oldest_call(now);
            self.calls.shrink();
            self.batches.shrink();
        }
    }

    /// A call whose leader has changed is always sent again. Any other may be a blind copy, of which a shard gets few.
    fn may_copy(&mut self, now: Now, place: usize) -> bool {
        let call = &self.calls.singles[place];
        let to = self.batches.destination(self.map.position(call.prefix));
        match (call.sent_to.filter(|&it| Some(it) == to), call.owed_since) {
            (Some((_, group)), Some(since)) if !call.parked => {
                self.healths.get_mut(&group).is_none_or(|health| health.take_copy(now, since))
            }
            _ => true,
        }
    }

    fn log_oldest_call(&self, now: Now) {
        let owed = self.calls.singles.iter().map(|(_, call)| call).filter(|call| call.owed_since.is_some());
        if tracing::enabled!(tracing::Level::DEBUG)
            && let Some(call) = owed.min_by_key(|call| call.began)
            && now >= call.began + PASSED_OVER_BY
        {
            let &SingleCall { began, sent, parked, ref request, .. } = call;
            let (group, kind) = (self.map.route(request.op.prefix()).group, RequestKind::of(&request.op));
            let (age_ms, copy_age_ms) = ((now - began).as_millis(), (now - sent).as_millis());
            let late = self.calls.singles.len();
            tracing::debug!(%group, ?kind, age_ms, copy_age_ms, parked, late, "the oldest open call");
        }
    }

    /// Gives up a call that is no longer wanted. A Claim is remembered for as long as a leader might still grant it,
    /// since nobody else would know to release it.
    fn abandon(&mut self, now: Now, place: usize) {
        let call = &mut self.calls.singles[place];
        let until = call.sent + LATE_GRANT_WITHIN;
        if call.is_claim() && now < until {
            (call.owed_since, call.resend_at) = (None, until);
        } else {
            let number = call.number;
            self.calls.remove_single(number);
        }
    }

    /// `owed` has, for each shard with calls outstanding, how many of them are not parked.
    fn watch_shards(&mut self, now: Now, owed: &[Option<usize>]) {
        let mut suspects = Vec::new();
        for (range, _) in self.limits.drain(..).filter(|(_, it)| it.is_none_or(|it| it.was_used_up())) {
            self.healths.entry(self.map.route(range.first).group).or_default().credit.note_used_up(now);
        }
        let spare = spare_calls(self.map.routes().len());
        self.healths.retain(|group, health| {
            owed[self.map.position(group.first())].is_some() || health.is_troubled(now)
        });
        for (route, _) in self.map.routes().iter().zip(owed).filter(|(_, owed)| owed.is_some()) {
            self.healths.entry(route.group).or_default();
        }
        for (group, health) in &mut self.healths {
            let position = self.map.position(group.first());
            let route = &self.map.routes()[position];
            let limit = health
                .tick(now, owed[position], spare, &mut self.usual_write)
                .filter(|_| !health.is_down(now));
            if limit.is_some() || health.is_down(now) {
                tracing::debug!(%group, ?limit, "limiting a shard's new work");
                self.limits.push((route.range, limit));
            }
            if health.wants_probe(now, restraint(self.map.routes().len())) || route.serving_node().is_none() {
                suspects.push(route.range.first);
            }
        }
        self.usual_write.tick();
        suspects.into_iter().for_each(|prefix| self.probe(now, prefix));
    }

    /// Sends the probes, and the requests for the shards that `leader` leads, or else for all shards.
    pub fn dispatch(&mut self, leader: Option<NodeId>, mut send: impl FnMut(NodeId, Dispatch)) {
        self.batches.drop_before(self.calls.oldest_in_batch());
        self.batches.take(leader, |group, leader, requests| {
            let detour = self.healths.get(&group).and_then(ShardHealth::detour);
            let Some(to) = detour.or(leader) else { return };
            send(to, Dispatch::Requests { group, requests, detour: detour.is_some() });
        });
        self.probes.drain(..).for_each(|(to, probe)| send(to, probe));
    }
}

/// Frees the capacity that a burst left behind. Otherwise every tick would scan it, and new work would be
/// scattered over it.
pub(crate) fn shrink_after_burst<T>(slab: &mut Slab<T>) {
    if slab.capacity() > 8 * slab.len() + 1024 {
        slab.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests;
