//! A shard as the state machine of its Raft group, and its periodic work.

use std::collections::BTreeMap;
use std::{ops::Range, time::Duration};

use bytes::Bytes;
use tollgate_multiraft::disk::{Author, Authors, History};
use tollgate_multiraft::{Bounds, Proposal, StateMachine};
use tollgate_payment::{Expiry, PaymentId, RetryReason};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::timeouts::{
    CLAIM_SCAN_INTERVAL, FOLLOWER_RESOLVE_INTERVAL, FOLLOWER_RESOLVES_AFTER, TIME_TO_TAKE_OVER,
};
use tollgate_topology::{ClientId, IdRange, Incarnation, NodeId, Now};

use crate::Divergence;
use crate::bounds::Rise;
use crate::entry::{Batch, EntryReader};
use crate::proposer::{Capacity, Ceiling, Proposer, Replies};
use crate::requests::Ordinary;
use crate::sealer::{SealPart, Sealer};
use crate::spool::{UploadStep, Uploader};
use crate::step::Step;
use crate::trace::{SyncTracer, TracedSync};
use crate::{
    CoinQuota, Grant, LedgerTuning, Op, Read, RequestView, Requester, Requests, ShardReply, ShardRequest,
    ShardState, ShardStats, SpoolLimits, StaleTicket, TagKey, Ticket, Upload, UploadOutcome, VoterClocks,
    Write,
};

/// One request in this many is sampled, to find where the load lies.
const SAMPLE_EVERY: u64 = 8;
const SAMPLES: usize = 256;

/// The requests that a replica has taken while it led, and the prefixes of a sample of the latest.
#[derive(Default)]
struct Load {
    requests: u64,
    prefixes: Vec<u32>,
}

impl Load {
    #[inline(always)]
    fn count(&mut self, prefix: impl FnOnce() -> u32) {
        self.requests += 1;
        if self.requests.is_multiple_of(SAMPLE_EVERY) {
            match self.prefixes.get_mut((self.requests / SAMPLE_EVERY) as usize % SAMPLES) {
                Some(sample) => *sample = prefix(),
                None => self.prefixes.push(prefix()),
            }
        }
    }
}

/// A claim that is being resolved. It has a prefix in each of the two shards that this needs: the coin's shard and the
/// home.
#[derive(Debug, Clone, Copy)]
pub struct OldClaim {
    pub coin: u32,
    pub home: u32,
    pub age: Duration,
}

pub struct Shard<H> {
    state: ShardState<H>,
    tuning: LedgerTuning,
    /// Present only while this replica leads.
    proposer: Option<Proposer>,
    /// The last replies of a leader that has stepped down.
    parting: Replies,
    /// It leads, and has waited long for its witnesses.
    is_stalled: bool,
    ceiling: Ceiling,
    /// Followers keep it too, or each new leader would admit payments until its first tick.
    is_disk_full: bool,
    /// Likewise, or a new leader would take its log for a quick one just when all that has waited arrives.
    write_time: Duration,
    stats: ShardStats,
    tracer: SyncTracer,
    uploader: Uploader,
    sealer: Sealer,
    /// The oldest claim for each value of the first byte of its holder's ID. Grouping them keeps the claims of one home
    /// that is down from hiding all the others.
    old_claims: BTreeMap<u8, OldClaim>,
    load: Load,
    next_look_at_claims: Now,
    next_resolve_as_follower: Now,
    /// Whether the state has been restored from a checkpoint since the claims were last scanned.
    restored: bool,
    /// When to raise the floor, and to where.
    next_floor: (Now, Option<Ticket>),
}

impl<H: History> Shard<H> {
    pub fn new(range: IdRange, tag_key: TagKey, history: H, tuning: LedgerTuning) -> Self {
        Self::of(ShardState::new(range, tag_key, history), tuning)
    }

    pub fn of(mut state: ShardState<H>, tuning: LedgerTuning) -> Self {
        state.spool.set_limits(tuning.spool);
        Self {
            state,
            tuning,
            proposer: None,
            parting: Default::default(),
            is_stalled: false,
            ceiling: Ceiling::default(),
            is_disk_full: false,
            write_time: Duration::ZERO,
            stats: ShardStats::default(),
            tracer: SyncTracer::default(),
            uploader: Uploader::default(),
            sealer: Sealer::default(),
            old_claims: BTreeMap::new(),
            load: Load::default(),
            next_look_at_claims: Now::ZERO,
            next_resolve_as_follower: Now::ZERO,
            restored: false,
            next_floor: (Now::ZERO, None),
        }
    }

    pub fn state(&self) -> &ShardState<H> {
        &self.state
    }

    /// Fetches into the cache what a leader needs to [take](Self::take) these requests. The more that are given at once,
    /// the more of their cache misses overlap.
    pub fn warm<'a>(&self, batches: impl Iterator<Item = &'a Requests>) {
        if let Some(proposer) = &self.proposer {
            proposer.warm_offers(batches);
        }
    }

    /// Takes requests from a validator. It returns false if this replica does not lead. Call [`Self::screen`] after
    /// the last of a turn.
    pub fn take(&mut self, now: Now, from: Requester, requests: &Requests) -> bool {
        let has_diverged = self.has_diverged();
        let Some(proposer) = &mut self.proposer else { return false };
        proposer.has_diverged = has_diverged;
        for view in requests.views() {
            let is_open = !self.is_stalled && !has_diverged && !self.state.is_revoked(view.client());
            if let Some(request) = view.ordinary().filter(|_| is_open) {
                if !matches!(request, Ordinary::Grant(_)) {
                    self.load.count(|| request.prefix());
                }
                let proposer = self.proposer.as_mut().expect("it still leads");
                proposer.take_ordinary(now, &self.state, (from, requests), (view, request));
            } else if let Some(request) = requests.decode(view) {
                self.take_decoded(now, (from, requests), (view, request));
            }
        }
        self.stats.offers += std::mem::take(&mut self.proposer.as_mut().expect("it still leads").offer_stats);
        true
    }

    #[inline(never)]
    fn take_decoded(
        &mut self,
        now: Now,
        message @ (from, _): (Requester, &Requests),
        (view, request): (RequestView, ShardRequest),
    ) {
        // A home in doubt may have forgotten accepting the payment, whose claims an Abort would then release.
        let may_abort =
            || !self.uploader.is_in_doubt() && matches!(request.op, Op::Write(Write::Abort { .. }));
        if self.is_stalled && request.op.expects_reply() && !may_abort() {
            return self.refuse(from, &request);
        }
        let proposer = self.proposer.as_mut().expect("only a leader takes requests");
        // The node that took the request has yet to hear of the revocation. Another will tell the client.
        if self.state.is_revoked(request.client) && request.op.begins_work() {
            return proposer.replies.push(from, request.call, ShardReply::Busy(RetryReason::NotValidating));
        }
        // The ticket would be dead by the time of its Commit, and its claims would have been logged in vain.
        if let (&Op::DryRun(Write::Commit { ticket, .. }), (_, Some(floor))) = (&request.op, self.next_floor)
            && ticket <= floor
        {
            reached("ledger: a dry run was told of the next floor");
            return proposer.replies.push(from, request.call, ShardReply::Dead { floor });
        }
        // An Offer and the messages that complete it are one request's worth of load.
        if !matches!(request.op, Op::Grant(_) | Op::CommitOffer { .. }) {
            self.load.count(|| request.op.prefix());
        }
        proposer.take(now, &self.state, message, (view, request));
    }

    /// Screens the writes that have been [taken](Self::take). They cost less together than one by one.
    pub fn screen(&mut self) {
        self.proposer.iter_mut().for_each(|proposer| proposer.screen_arrivals(&self.state));
    }

    /// Answers a request whose reply would only pile up. The others end or complete work, and are still taken.
    fn refuse(&mut self, from: Requester, request: &ShardRequest) {
        reached("witnesses: a stalled leader refused a request");
        let known = match request.op {
            Op::Read(Read::Status(payment)) if !self.has_diverged() => self.final_status(payment),
            _ => None,
        };
        let reply = known.unwrap_or(ShardReply::Busy(RetryReason::NoMajority));
        if let Some(proposer) = &mut self.proposer {
            proposer.replies.push(from, request.call, reply);
        }
    }

    /// The payment's status, if it can never change and any replica may give it.
    pub fn final_status(&self, payment: PaymentId) -> Option<ShardReply> {
        match self.state.serial_of(&payment) {
            Some(_) => Some(ShardReply::Accepted),
            None => Some(self.state.read(&Read::Status(payment))).filter(|it| *it == ShardReply::TooOld),
        }
    }

    /// Whether this replica has begun to lead, and must [read the clocks](Self::read_clocks) before it takes requests.
    pub fn awaits_clocks(&self) -> bool {
        self.proposer.as_ref().is_some_and(|it| !it.timekeeper.has_read_clocks())
    }

    /// Call it on a leader every few tens of milliseconds. It admits expiries up to `max_lifetime` ahead.
    pub fn read_clocks(&mut self, now: Now, clocks: VoterClocks, max_lifetime: Duration) {
        if let Some(proposer) = &mut self.proposer {
            let (ledger_time, interval) = (self.state.ledger_time(), self.tuning.idle_time_interval);
            proposer.timekeeper.read_clocks(now, ledger_time, clocks, max_lifetime, interval);
            let (accepted, watermark) = (self.state.accepted_count(), self.state.watermark());
            if let Some((from, until)) = proposer.timekeeper.find_lag(accepted, watermark, clocks) {
                let ongoing = self.stats.lag.filter(|it| it.1 >= from);
                self.stats.lag = Some(ongoing.map_or((from, until), |it| (it.0.min(from), it.1.max(until))));
            }
        }
    }

    /// Call it once in each turn of the lane. Between two calls a leader screens only so much.
    pub fn begin_turn(&mut self) {
        let has_diverged = self.has_diverged();
        if let Some(proposer) = &mut self.proposer {
            proposer.has_diverged = has_diverged;
            proposer.begin_turn(&self.state);
        }
    }

    /// Whether the shard has work left for the next turn, which should then come at once.
    pub fn has_backlog(&self) -> bool {
        self.proposer.as_ref().is_some_and(Proposer::has_backlog)
    }

    pub fn take_replies(&mut self) -> impl Iterator<Item = (Requester, Vec<(u64, ShardReply)>)> + use<H> {
        let own = self.proposer.as_mut().map(|proposer| proposer.replies.take());
        self.parting.take().into_iter().chain(own.into_iter().flatten())
    }

    /// The grants to send to the homes of their payments, each with the client that it is for.
    pub fn take_grants(&mut self) -> impl Iterator<Item = (ClientId, Grant)> {
        self.proposer.iter_mut().flat_map(|proposer| proposer.grants.drain(..))
    }

    /// Tells validators of all the grants that only their homes have been sent, since some of those may not have arrived.
    pub fn reveal_grants(&mut self) {
        self.proposer.iter_mut().for_each(|proposer| proposer.reveal_due(Now::MAX));
    }

    /// After a tick: a prefix of each home that seems not to have acted on a grant.
    pub fn late_homes(&self) -> &[u32] {
        self.proposer.as_ref().map_or(&[], |it| &it.late_homes)
    }

    /// The nodes that have lately sent grants here, with many repeats.
    pub fn granters(&self) -> impl Iterator<Item = NodeId> {
        self.proposer.iter().flat_map(|it| it.granters.nodes())
    }

    /// Call it every few tens of milliseconds. It returns the tickets that it wants resolved, again
    /// and again until they are. While it is `full`, the shard does not grow.
    pub fn tick(&mut self, now: Now, full: bool) -> Vec<StaleTicket> {
        self.ceiling.update(full, self.state.coin_count());
        if let Some(proposer) = &mut self.proposer {
            proposer.capacity.ceiling = self.ceiling;
            proposer.expire(now);
            proposer.force_cold_reads(now, &self.state);
            if now >= self.next_floor.0 {
                let next = (now + self.tuning.floor_interval, self.state.highest_aborted_ticket());
                if let (_, Some(floor)) = std::mem::replace(&mut self.next_floor, next) {
                    proposer.write(now, &self.state, Write::RaiseFloor(floor));
                }
            }
        }
        if now < self.next_look_at_claims {
            return Vec::new();
        }
        self.next_look_at_claims = now + CLAIM_SCAN_INTERVAL;
        self.state.shrink();
        if let Some(proposer) = &mut self.proposer {
            proposer.shrink();
        }
        self.look_at_claims(now)
    }

    /// Call it with [`Self::tick`].
    pub fn set_quota(&mut self, quota: &CoinQuota) {
        let Some(proposer) = &mut self.proposer else { return };
        proposer.growth.tick(self.state.coin_count(), &self.state.makers, quota);
    }

    /// Tells it [how long a write takes](crate::write_time) with no queue.
    pub fn set_write_time(&mut self, write_time: Duration) {
        self.write_time = write_time;
        self.proposer.iter_mut().for_each(|proposer| proposer.set_write_time(write_time));
    }

    /// While this is set, a backlog in the spool is hardly drained.
    pub fn put_payments_first(&mut self, is_lane_busy: bool) {
        self.uploader.yields = is_lane_busy;
    }

    /// While this is set, a leader begins no payment, and says that it is overloaded.
    pub fn set_disks_slow(&mut self, are_slow: bool) {
        self.proposer.iter_mut().for_each(|proposer| proposer.capacity.are_disks_slow = are_slow);
    }

    /// Call it with [`Self::tick`]. A leader may return an upload, which must end in one [`Self::finish_upload`]. While
    /// a disk of the shard `is_nearly_full`, the shard refuses new payments.
    pub fn tick_spool(&mut self, now: Now, is_nearly_full: bool) -> Option<Upload> {
        self.is_disk_full = is_nearly_full;
        self.proposer.iter_mut().for_each(|proposer| proposer.capacity.is_disk_full = is_nearly_full);
        self.stats.archive_lag = self.uploader.measure_lag(now, self.state.spool());
        let proposer = self.proposer.as_mut()?;
        match self.uploader.poll(now, &self.state, &self.tuning.upload)? {
            UploadStep::Upload(upload) => return Some(upload),
            UploadStep::LogCut(cut) => proposer.write(now, &self.state, Write::CutSpool(cut)),
        }
        None
    }

    /// Whether the upload that the log has fixed is worth a message to another node.
    pub fn has_large_cut(&self) -> bool {
        let spool = self.state.spool();
        spool.has_cut() && spool.stats().size_bytes >= self.tuning.upload.due_at_bytes / 4
    }

    /// The upload that the log has fixed, which any replica may make.
    pub fn upload_of_cut(&self) -> Option<Upload> {
        let (from, slice) = (self.state.spool().front(), self.state.spool().read_cut()?);
        Some(Upload { from, horizon: self.state.horizon(), slice, doubts: None })
    }

    /// Keeps the spool's full pages in memory below this too, until the next call.
    pub fn set_spool_room(&mut self, bytes: u64) {
        let limits = self.tuning.spool;
        self.state.spool.set_limits(SpoolLimits { memory_bytes: limits.memory_bytes.min(bytes), ..limits });
    }

    pub fn finish_upload(&mut self, now: Now, outcome: UploadOutcome) {
        let trim = self.uploader.finish(now, outcome, &self.tuning.upload);
        // The upload may have been started by an earlier replica on this node, which had applied more than this one
        // has.
        let trim = trim.filter(|cursor| cursor.position <= self.state.spool().end().position);
        if let (Some(cursor), Some(proposer)) = (trim, &mut self.proposer) {
            proposer.write(now, &self.state, Write::TrimSpool(cursor));
        }
    }

    /// Whether the archive has shown accepted payments that this state lacks. A leader then
    /// seals nothing, and says nothing about coins.
    pub fn has_diverged(&self) -> bool {
        self.uploader.has_diverged(self.state.spool())
    }

    /// Whether a leader refuses requests until it has compared itself with the archive.
    pub fn is_in_doubt(&self) -> bool {
        self.uploader.is_in_doubt()
    }

    /// What a leader that has diverged must tell its followers, or each would serve until its own first upload.
    pub fn divergence(&self) -> Option<Divergence> {
        self.uploader.diverged_at.filter(|_| self.proposer.is_some() && self.has_diverged())
    }

    /// It has no effect on a replica whose spool is at another point, as it is if the sender had only been deposed.
    pub fn learn_divergence(&mut self, divergence: Divergence) {
        if !self.has_diverged() {
            self.uploader.diverged_at = Some(divergence);
        }
    }

    /// What a leader wants sealed next, so that its horizon may rise to `target`. The caller must read that part of the
    /// history before the shard's next checkpoint can free it, and then call [`Self::finish_seal`].
    pub fn poll_seal(&mut self, now: Now, target: Expiry) -> Option<SealPart> {
        self.proposer
            .as_ref()
            .filter(|_| !self.has_diverged() && target <= self.state.first_open_expiry())?;
        self.sealer.poll(now, &self.state, target)
    }

    /// Reports the outcome of a seal. The part may be narrower than the one that [`Self::poll_seal`] asked for.
    pub fn finish_seal(&mut self, now: Now, part: SealPart, is_sealed: bool) {
        let horizon = self.sealer.finish(now, &self.state, (part, is_sealed), &self.tuning.seal);
        if let (Some(horizon), Some(proposer)) = (horizon, &mut self.proposer) {
            proposer.write(now, &self.state, Write::RaiseHorizon(horizon));
        }
    }

    /// Scans the ages of the claims. Followers do so too, so that a new leader knows how old each claim is.
    fn look_at_claims(&mut self, now: Now) -> Vec<StaleTicket> {
        let (mut stale, mut oldest) = (Vec::new(), Duration::ZERO);
        // A snapshot does not say how old its claims are, and moving a replica must not reset their ages to zero.
        let since = if std::mem::take(&mut self.restored) {
            now.saturating_sub(self.tuning.resolve_after)
        } else {
            now
        };
        self.old_claims.clear();
        let may_step_in = self.proposer.is_none() && now >= self.next_resolve_as_follower;
        for (claim, ticket, age) in self.state.ticket_ages(now, since) {
            let (coin, payment) = (claim.coin, claim.holder);
            oldest = oldest.max(age);
            // This is safe from however old a state, since the home decides, and its decision on a ticket is final.
            if may_step_in
                && age >= FOLLOWER_RESOLVES_AFTER
                && !claim.is_newcomer(now, ticket, TIME_TO_TAKE_OVER)
            {
                self.next_resolve_as_follower = now + FOLLOWER_RESOLVE_INTERVAL;
                stale.push(StaleTicket { coin, payment, ticket });
            }
            if self.proposer.as_ref().is_some_and(|proposer| proposer.is_stale(coin, age)) {
                stale.push(StaleTicket { coin, payment, ticket });
                if self.old_claims.get(&payment.0[0]).is_none_or(|other| other.age < age) {
                    let claim = OldClaim { coin: coin.payment.prefix(), home: payment.prefix(), age };
                    self.old_claims.insert(payment.0[0], claim);
                }
            }
        }
        self.stats.oldest_applied_claim = oldest;
        // A follower may be behind, and see a claim that its group ended long ago.
        self.stats.oldest_claim =
            self.proposer.as_mut().map_or(Duration::ZERO, |proposer| oldest.max(proposer.longest_wait(now)));
        self.stats.longest_claim = self.stats.longest_claim.max(self.stats.oldest_claim);
        self.proposer.iter().for_each(|proposer| proposer.omit_resolved(&mut stale));
        stale.sort_unstable();
        if let Some(proposer) = self.proposer.as_mut().filter(|_| planted(Bug::Timer)) {
            stale.drain(..).for_each(|it| {
                proposer.write(now, &self.state, Write::Release { coin: it.coin, ticket: it.ticket })
            });
        }
        stale
    }

    pub fn take_traced_syncs(&mut self) -> impl Iterator<Item = TracedSync> {
        self.tracer.syncs.drain(..)
    }

    pub fn old_claims(&self) -> Vec<OldClaim> {
        self.old_claims.values().copied().collect()
    }

    pub fn stats(&self) -> ShardStats {
        let (queued_bytes, parked_bytes) =
            self.proposer.as_ref().map_or((0, 0), Proposer::bytes_queued_and_parked);
        ShardStats {
            requests: self.load.requests,
            queued_bytes,
            parked_bytes,
            spool: self.state.spool().stats(),
            ..self.stats
        }
    }

    /// A prefix at which a split would leave each side a quarter or more of the recent requests: the start of a slot, if one will do.
    pub fn median_of_load(&self) -> Option<u32> {
        let range = self.state.range();
        let mut prefixes = self.load.prefixes.clone();
        prefixes.retain(|&prefix| range.contains_prefix(prefix));
        prefixes.sort_unstable();
        let median = *prefixes.get(prefixes.len() / 2)?;
        let slot_start = median & 0xffff_0000;
        let fair = prefixes.len() / 4..=prefixes.len() * 3 / 4;
        let is_fair = |&at: &u32| fair.contains(&prefixes.partition_point(|&prefix| prefix < at));
        [slot_start, slot_start.wrapping_add(0x1_0000), median]
            .into_iter()
            .filter(is_fair)
            .find(|&at| range.split(at).is_some())
    }
}

impl<H: History> StateMachine for Shard<H> {
    fn apply(&mut self, now: Now, entry: &[u8], ours: bool) {
        let (tracer, sampling) = (&mut self.tracer, self.tuning.sampling);
        match &mut self.proposer {
            Some(proposer) if ours => {
                proposer.apply(now, &mut self.state, entry, |step| tracer.note(step, sampling, true))
            }
            None if !ours => self.state.each_batch(entry, |state, batch| {
                state.each_step(batch, |state, step| {
                    tracer.note(step, sampling, false);
                    state.apply_step(step);
                })
            }),
            _ => unreachable!("a leader applies its own entries, and no others"),
        }
    }

    fn has_forked(&self) -> bool {
        self.state.spool().has_forked
    }

    fn may_have_only_copy(&self) -> bool {
        self.state.spool().stats().records > 0
    }

    fn note_sync(&mut self, time: Option<Range<Now>>) {
        self.tracer.entry = time;
    }

    fn split(&mut self, at: u32) -> Self {
        let new_shard = Self {
            ceiling: self.ceiling,
            is_disk_full: self.is_disk_full,
            ..Self::of(self.state.split(at), self.tuning.clone())
        };
        if new_shard.state.claim_count() > 0 {
            reached("split: claims went with the new shard");
        }
        if let Some(proposer) = &mut self.proposer {
            proposer.note_split(&self.state);
        }
        new_shard
    }

    fn lead(&mut self, now: Now, leading: bool) {
        if leading {
            // Claims may have lain in the log for long before this replica applied them.
            let since = now.saturating_sub(self.tuning.resolve_after * 5 / 6);
            self.state.ticket_ages(now, since).for_each(drop);
        }
        let closed = std::mem::replace(
            &mut self.proposer,
            leading.then(|| {
                Proposer::new(
                    &self.state,
                    self.tuning.clone(),
                    Capacity::new(self.ceiling, self.is_disk_full),
                )
            }),
        );
        self.set_write_time(self.write_time);
        self.is_stalled = false;
        self.uploader.check(None);
        self.parting.append(closed.map(Proposer::close).unwrap_or_default());
    }

    fn set_stalled(&mut self, is_stalled: bool) {
        self.is_stalled = is_stalled;
    }

    fn check_archive(&mut self, doubts: Option<Vec<Incarnation>>) -> bool {
        let may_serve = self.uploader.check(doubts);
        self.proposer.iter_mut().for_each(|proposer| proposer.timekeeper.is_held = !may_serve);
        may_serve
    }

    fn bounds(&self, unapplied: &[Bytes]) -> Bounds {
        let (serial, expiry) = (self.state.spool().end().serial, self.state.authors().latest_expiry());
        let applied = Bounds { serial, time: self.state.watermark(), expiry };
        match &self.proposer {
            // A leader serves only once it has applied every entry but its own, so it decodes none.
            Some(proposer) => proposer.rises(unapplied.len()).fold(applied, Rise::raise),
            None => unapplied.iter().map(|entry| Rise::of(entry)).fold(applied, Rise::raise),
        }
    }

    fn has_proposal(&self) -> bool {
        self.proposer.as_ref().is_some_and(Proposer::has_proposal)
    }

    fn take_proposal(&mut self) -> Proposal {
        let (entry, writes) = self.proposer.as_mut().expect("only a leader proposes").take_proposal();
        self.stats.writes += writes as u64;
        entry
    }

    fn close_reads(&mut self) -> bool {
        self.proposer.as_mut().is_some_and(Proposer::close_reads)
    }

    fn answer_reads(&mut self, _: Now) {
        self.proposer.as_mut().expect("only a leader reads").answer_reads(&self.state);
    }

    fn begin_capture(&mut self) {
        self.state.begin_capture();
    }

    fn capture_piece(&mut self, max_bytes: usize) -> Option<Vec<u8>> {
        self.state.capture_piece(max_bytes)
    }

    fn abandon_capture(&mut self) {
        self.state.abandon_capture();
    }

    fn restore_piece(&mut self, piece: &[u8]) {
        self.state.restore_piece(piece);
        self.restored = true;
    }

    fn horizon(&self) -> Expiry {
        self.state.horizon()
    }

    fn authors(&self) -> Authors {
        self.state.authors().clone()
    }

    fn open_history(&mut self, inherited: Authors, own: Author) {
        self.state.open_history(inherited, own);
    }

    fn size_bytes(&self) -> u64 {
        self.state.size_bytes()
    }

    fn pages(&self) -> Range<u64> {
        self.state.spool.pages()
    }

    fn take_page(&mut self) -> Option<(u64, Bytes)> {
        self.state.spool.take_page()
    }

    fn foresee(&mut self, entry: &[u8]) -> bool {
        let (mut reader, mut has_trim) = (EntryReader::new(entry), false);
        Batch::lend(|batch| {
            while reader.fill(batch) {
                batch.for_each(|step| {
                    if let Step::Plain(Write::TrimSpool(to)) = step {
                        self.state.spool.foresee_trim(to.position);
                        has_trim = true;
                    }
                });
            }
        });
        has_trim
    }

    fn unwritten_page_bytes(&self) -> u64 {
        self.state.spool.unwritten_bytes()
    }

    fn obsolete_page_bytes(&self) -> u64 {
        self.state.spool.obsolete_bytes()
    }
}
