//! What a shard's leader does with requests on their way to the log.
//!
//! It screens each against what is applied and what is already on its way. Replies that can never change
//! (accepted, spent, invalid, dead) are given at once, from however old a state. Of the rivals for a coin,
//! one enters the log and the rest wait for it. A child waits for its parent, and enters right behind it.
//! An offered Commit first waits for its grants. Screening is only a hint: every write is judged again when it is
//! applied.

mod applied;
mod arrivals;
mod backlog;
mod busy;
mod capacity;
mod cold_reads;
mod contest;
mod drain;
mod offered;
mod pace;
mod parking;
mod queue;
mod quota;
mod replies;
mod spenders;
mod timekeeper;
mod turn;

use std::collections::BTreeSet;
use std::time::Duration;

use tollgate_coins::CoinTag;
use tollgate_multiraft::disk::History;
use tollgate_payment::{Amount, CoinId, PaymentId, RetryReason};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{ClientId, IdRange, Now, Timestamp, timeouts};

use self::arrivals::Arrivals;
use self::backlog::Backlog;
use self::busy::BusyCoins;
pub(crate) use self::capacity::{Capacity, Ceiling};
use self::contest::Contests;
use self::drain::Drain;
pub use self::offered::OfferStats;
use self::offered::{Granters, Offerer};
use self::pace::LogPace;
pub use self::pace::write_time;
use self::parking::{Awaited, Parked, Parking};
use self::queue::{Queue, Sender};
pub use self::quota::CoinQuota;
use self::quota::Growth;
pub(crate) use self::replies::Replies;
use self::replies::ReplyTo;
use self::spenders::Spenders;
use self::timekeeper::Timekeeper;
pub use self::timekeeper::VoterClocks;
use self::turn::ScreeningProgress;
use crate::bounds::Rise;
use crate::protocol::{CLAIM_BYTES, commit_bytes};
use crate::requests::Ordinary;
use crate::step::{ClaimStep, CommitStep, Step, inputs_in};
use crate::table::Table;
use crate::{
    Grant, LedgerTuning, Obstacle, Offers, Op, Read, RequestView, Requester, Requests, ShardReply,
    ShardRequest, ShardState, SpoolStats, Ticket, Waiting, Write,
};

/// The queue holds at most this many entries' worth of writes. A longer one would take longer to drain than validators
/// wait, so its work would be wasted.
const MAX_QUEUED_ENTRIES: usize = 16;

/// A ticket that has been on a claim for too long. Only the payment's home can say whether to settle or release that
/// claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StaleTicket {
    pub coin: CoinId,
    pub payment: PaymentId,
    pub ticket: Ticket,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct ShardStats {
    /// Requests received while leading, since this replica started.
    pub requests: u64,
    /// The writes that this replica has put into the log.
    pub writes: u64,
    pub offers: OfferStats,
    pub queued_bytes: usize,
    pub parked_bytes: usize,
    /// The longest time for which any coin is currently unavailable: either held by one claim, or waited for while it
    /// passed from claim to claim.
    pub oldest_claim: Duration,
    /// The age of the oldest claim in this replica's state, even if it does not lead, and so may be behind.
    pub oldest_applied_claim: Duration,
    /// The greatest that `oldest_claim` has been.
    pub longest_claim: Duration,
    pub spool: SpoolStats,
    /// Some record has waited in the spool for at least this long.
    pub archive_lag: Duration,
    /// The latest span of times in which this replica, as the leader, accepted payments with timestamps well behind the clocks.
    pub lag: Option<(Timestamp, Timestamp)>,
}

#[derive(Clone)]
struct PendingWrite {
    caller: ReplyTo,
    client: ClientId,
    waiting: Waiting,
    is_dry_run: bool,
    /// True for a Claim whose grant also goes to the home.
    is_offered: bool,
    arrived: Now,
    progress: ScreeningProgress,
    write: Write,
}

impl PendingWrite {
    /// A copy that may wait for long.
    fn to_keep(&self) -> Self {
        let (copy, is_new) = (self.clone(), self.progress == ScreeningProgress::New);
        if is_new { Self { write: copy.write.detached(), ..copy } } else { copy }
    }

    fn new(caller: ReplyTo, client: ClientId, waiting: Waiting, arrived: Now, write: Write) -> Self {
        let progress = ScreeningProgress::New;
        Self { caller, client, waiting, is_dry_run: false, is_offered: false, arrived, progress, write }
    }
}

/// A request that waits for a quorum to confirm that this leader's state is current.
enum Waiter {
    Read(ReplyTo, Read),
    /// A write that needs the confirmation before its parent may be reported as unseen.
    LastLook(PendingWrite),
}

pub(crate) struct Proposer {
    tuning: LedgerTuning,
    pub replies: Replies,
    /// Grants for the homes of offered Claims, each with the client that it is for.
    pub grants: Vec<(ClientId, Grant)>,
    offers: Offers<Offerer>,
    pub offer_stats: OfferStats,
    /// False only if no row of `busy` has a withheld reply.
    may_have_withheld: bool,
    pub granters: Granters,
    /// The homes whose claims the last tick found unsettled, though their grants were sent long ago. Each is given by a prefix.
    pub late_homes: Vec<u32>,
    arrivals: Option<Box<Arrivals>>,
    queue: Queue,
    drain: Drain,
    pace: LogPace,
    last_claim: Option<Ticket>,
    busy: BusyCoins,
    /// The payments that queued writes would accept.
    accepting: Table<PaymentId>,
    /// The tickets whose Releases are queued.
    releasing: BTreeSet<(CoinTag, Ticket)>,
    /// The tickets whose Aborts are queued.
    aborting: BTreeSet<(PaymentId, Ticket)>,
    parking: Parking,
    contests: Contests,
    backlog: Backlog,
    /// Inputs screened in this turn.
    screened: usize,
    open_reads: Vec<Waiter>,
    closed_reads: Vec<Waiter>,
    /// Status queries whose payments expire with an entry that is on its way.
    reads_awaiting_time: Vec<(ReplyTo, Read)>,
    cold_reads: cold_reads::ColdReads,
    spenders: Spenders,
    pub timekeeper: Timekeeper,
    /// Refuses payments that add coins.
    pub capacity: Capacity,
    pub growth: Growth,
    /// This state lacks archived payments, so no answer may rest on it.
    pub has_diverged: bool,
}

impl Proposer {
    pub fn new<H>(state: &ShardState<H>, tuning: LedgerTuning, capacity: Capacity) -> Self {
        Self {
            spenders: Spenders::new(tuning.remembered_spenders),
            offers: Offers::new(tuning.max_parked_bytes / 4),
            offer_stats: OfferStats::default(),
            may_have_withheld: false,
            granters: Granters::default(),
            late_homes: Vec::new(),
            tuning,
            replies: Replies::default(),
            grants: Vec::new(),
            arrivals: None,
            queue: Queue::default(),
            drain: Drain::default(),
            pace: LogPace::default(),
            last_claim: None,
            busy: BusyCoins::of(state),
            accepting: Table::default(),
            releasing: BTreeSet::new(),
            aborting: BTreeSet::new(),
            parking: Parking::default(),
            contests: Contests::default(),
            backlog: Backlog::default(),
            screened: 0,
            open_reads: Vec::new(),
            closed_reads: Vec::new(),
            capacity,
            growth: Growth::default(),
            has_diverged: false,
            reads_awaiting_time: Vec::new(),
            cold_reads: Default::default(),
            timekeeper: Timekeeper::default(),
        }
    }

    pub fn set_write_time(&mut self, write_time: Duration) {
        self.drain.set_write_time(write_time);
        self.pace.set_write_time(write_time);
    }

    /// Takes a request that needs no decoding. The shard must not have diverged.
    #[inline(always)]
    pub fn take_ordinary<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        message @ (from, requests): (Requester, &Requests),
        (view, request): (RequestView, Ordinary),
    ) {
        match request {
            Ordinary::Commit(_) if view.is_offered() => {
                let offerer = Offerer { from, call: view.call(), arrived: now };
                let granted = self.offers.offer(now, requests.only(view), offerer);
                self.take_granted(now, state, granted);
            }
            Ordinary::Claim(_) | Ordinary::Commit(_) => self.take_write(now, state, message, view),
            Ordinary::Grant(grant) => self.take_grant(now, state, from, view.client(), grant),
            Ordinary::Settle(coin) => self.take_settle(state, coin),
        }
    }

    pub fn take<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        message @ (from, _): (Requester, &Requests),
        (view, ShardRequest { call, client, op, .. }): (RequestView, ShardRequest),
    ) {
        let caller = ReplyTo(op.expects_reply().then_some((from, call)));
        if self.has_diverged {
            return caller.reply(&mut self.replies, ShardReply::Busy(RetryReason::ArchiveUnavailable));
        }
        match op {
            // Only a first attempt is offered, and that is ordinary. Any Offer may be dropped.
            Op::Offer(Write::Commit { .. }) => {}
            Op::Grant(grant) => self.take_grant(now, state, from, client, grant),
            Op::CommitOffer { payment, ticket, after } => {
                self.commit_offer(now, state, (from, call), (payment, ticket, after))
            }
            Op::Renew { coin, ticket } => {
                self.contests.renew(now, coin, ticket, self.claim_age(state, &coin, now))
            }
            Op::Withdraw { coin, ticket } => {
                self.screen_arrivals(state);
                self.withdraw(coin, ticket);
            }
            Op::Read(read) => self.take_read(state, caller, read),
            Op::Write(Write::Settle { coin }) => self.take_settle(state, coin),
            Op::Write(_) | Op::DryRun(_) | Op::Offer(_) => self.take_write(now, state, message, view),
        }
    }

    fn take_read<H: History>(&mut self, state: &ShardState<H>, caller: ReplyTo, read: Read) {
        match state.read_at_once(&read) {
            Ok(reply) => self.take_read_with(caller, read, reply),
            Err(_) => self.await_disk(caller, read),
        }
    }

    /// `present` is what the state says now.
    fn take_read_with(&mut self, caller: ReplyTo, read: Read, present: ShardReply) {
        let waiting = self.open_reads.len() + self.reads_awaiting_time.len();
        match (present, read) {
            (
                reply @ (ShardReply::Accepted
                | ShardReply::Expired
                | ShardReply::TooOld
                | ShardReply::Spent
                | ShardReply::Elsewhere),
                _,
            ) => caller.reply(&mut self.replies, reply),
            _ if waiting >= self.tuning.max_waiting_reads => {
                caller.reply(&mut self.replies, ShardReply::Busy(RetryReason::Overloaded))
            }
            // An idle shard's ledger time may be seconds old. If one new entry would turn `NotFound` into the final
            // `Expired`, wait for that entry.
            (_, Read::Status(payment)) if self.timekeeper.hurry_past(&payment) => {
                self.reads_awaiting_time.push((caller, read))
            }
            _ => self.open_reads.push(Waiter::Read(caller, read)),
        }
    }

    /// Queues a write that the leader makes itself, and not on behalf of a validator.
    pub fn write<H: History>(&mut self, now: Now, state: &ShardState<H>, write: Write) {
        let pending = PendingWrite::new(ReplyTo(None), ClientId(0), Waiting::default(), now, write);
        self.enqueue(state, &pending, &[]);
    }

    /// `tags` are those of the write's inputs here.
    fn screen<H: History>(
        &mut self,
        state: &ShardState<H>,
        pending: &PendingWrite,
        tags: &[CoinTag],
        is_new: bool,
    ) {
        let range = state.range();
        let judged = self.recall_spender(state, &pending.write, tags).and_then(|()| {
            Step::with(&pending.write, tags, |step| {
                state.judge_step(step, |parent| self.expects(pending, parent))
            })
        });
        if let Err(ShardReply::Refused { input, obstacle: Obstacle::Held { .. } }) = judged {
            // The holder's validator may have given its ticket up, and can end the claim only when it knows of it.
            self.reveal(&coin_at(&pending.write, input));
        }
        let patience = self.patience(pending);
        let (awaited, wait, reply) = match self.judge_contest(state, pending, tags, judged) {
            Ok(()) if pending.is_dry_run => {
                let refusal = self.refusal_of(state, pending, tags, is_new);
                let reply = refusal.map_or(self.pace.pass(pending.arrived), ShardReply::Busy);
                // On a slow log no holder finishes within the grace period.
                let is_slow = reply == ShardReply::GrantedSlowly;
                let wait = if is_slow { patience } else { self.tuning.grace };
                match self.coin_to_watch(state, pending, is_slow).filter(|_| refusal.is_none()) {
                    Some(coin) => (Awaited::Coin(coin), wait, reply),
                    None => return pending.caller.reply(&mut self.replies, reply),
                }
            }
            // Each replica of each input's shard may ask for the same Abort, again and again while the log is slow.
            Ok(())
                if let Write::Abort { payment, ticket } = pending.write
                    && self.aborting.contains(&(payment, ticket)) =>
            {
                // It waits for nothing but the log. A refusal would end the call that the first copy is about to answer.
                (Awaited::Abort(payment), timeouts::CLAIM_LIMIT, ShardReply::Busy(RetryReason::Overloaded))
            }
            // Rivals that one Release has woken arrive together. The most senior should not find another in the log.
            Ok(()) if is_new && self.is_favourite(pending) && self.pace.is_slow(pending.arrived) => (
                Awaited::Coin(coin_at(&pending.write, 0)),
                timeouts::FAVOURITE_PAUSE,
                // No rival need exist, so its client must not be told of one.
                ShardReply::Busy(RetryReason::Overloaded),
            ),
            Ok(()) => {
                // Claims for one payment share the coin, so neither has anything to wait for. But copies must not
                // fill the log, so on a contested coin only a more senior one goes on. A Commit waits for a copy of
                // itself, and never for its own payment's Claims.
                let is_rival = |coin: &CoinId, taker: &PaymentId| match &pending.write {
                    write if payment_of(write) != Some(*taker) => true,
                    Write::Claim { .. } => {
                        self.contests.has(coin)
                            && !self.contests.is_most_senior(coin, pending.waiting.seniority)
                    }
                    _ => self.accepting.contains(taker),
                };
                let contested = find_taken(range, &pending.write, |_, coin, _| {
                    is_rival(coin, self.busy.taker(coin)?).then_some(*coin)
                });
                match (contested, self.refusal_of(state, pending, tags, is_new)) {
                    (Some(coin), _) => {
                        // The write may be waiting for a copy of itself, in which case the delay is the log's
                        // and not a rival's.
                        let is_own = self.busy.taker(&coin).copied() == payment_of(&pending.write);
                        let reason = if is_own { RetryReason::Overloaded } else { RetryReason::InputHeld };
                        (Awaited::Coin(coin), patience, ShardReply::Busy(reason))
                    }
                    (None, Some(reason)) => {
                        return pending.caller.reply(&mut self.replies, ShardReply::Busy(reason));
                    }
                    (None, None) if self.is_crowded_out(state, &pending.write) => {
                        let reply = ShardReply::Busy(RetryReason::Overloaded);
                        return pending.caller.reply(&mut self.replies, reply);
                    }
                    (None, None) => {
                        if let Write::Release { coin, ticket } = pending.write {
                            self.enqueue(state, pending, tags);
                            return self.queue_heir(state, coin, ticket);
                        }
                        return self.enqueue(state, pending, tags);
                    }
                }
            }
            Err(reply @ ShardReply::Refused { input, obstacle: Obstacle::Held { holder } }) => {
                let coin = coin_at(&pending.write, input);
                let Some(wait) = self.wait_for_holder(pending, coin, holder) else {
                    return pending.caller.reply(&mut self.replies, reply);
                };
                (Awaited::Coin(coin), wait, reply)
            }
            Err(reply @ ShardReply::Refused { input, obstacle: Obstacle::ParentUnseen }) => {
                (Awaited::Parent(coin_at(&pending.write, input).payment), patience, reply)
            }
            Err(reply) => return pending.caller.reply(&mut self.replies, reply),
        };
        if is_new {
            let notice = match reply {
                ShardReply::Busy(RetryReason::Overloaded) => ShardReply::ParkedBehindCopy,
                ShardReply::Refused { obstacle: Obstacle::Held { holder }, .. }
                    if payment_of(&pending.write) == Some(holder) =>
                {
                    ShardReply::ParkedBehindCopy
                }
                _ => ShardReply::Parked { for_parent: matches!(awaited, Awaited::Parent(_)) },
            };
            pending.caller.reply(&mut self.replies, notice);
        }
        self.park(pending, awaited, wait, reply);
    }

    fn is_crowded_out<H>(&self, state: &ShardState<H>, write: &Write) -> bool {
        matches!(write, Write::Claim { ticket, input, .. } if self.busy.crowds_out(state, &input.coin, *ticket))
    }

    /// Zero if the coin is not claimed.
    fn claim_age<H>(&self, state: &ShardState<H>, coin: &CoinId, now: Now) -> Duration {
        self.busy.claim(state, coin).map_or(Duration::ZERO, |claim| claim.age(now))
    }

    /// Whether the write may count on a parent that is only queued. A dry run may not, since that parent may yet be
    /// refused, or lack the output.
    fn expects(&self, pending: &PendingWrite, parent: &PaymentId) -> bool {
        !pending.is_dry_run && self.accepting.contains(parent)
    }

    fn park(&mut self, pending: &PendingWrite, awaited: Awaited, wait: Duration, reply: ShardReply) {
        let mut pending = PendingWrite { progress: ScreeningProgress::Waited, ..pending.to_keep() };
        if let ShardReply::Refused { input, obstacle: Obstacle::ParentUnseen } = reply {
            pending.progress = ScreeningProgress::WaitedForParent(input);
        }
        self.parking.park(awaited, Parked { until: pending.arrived + wait, pending, reply });
        if self.parking.bytes() > self.tuning.max_parked_bytes {
            reached("proposer: parked requests evicted");
            for Parked { pending, .. } in self.parking.evict() {
                pending.caller.reply(&mut self.replies, ShardReply::Busy(RetryReason::Overloaded));
            }
        }
    }

    fn patience(&self, pending: &PendingWrite) -> Duration {
        let limit = Duration::from_millis(pending.waiting.limit_ms.into());
        if self.is_favourite(pending) { limit } else { self.tuning.patience.min(limit) }
    }

    fn recall_spender<H: History>(
        &self,
        state: &ShardState<H>,
        write: &Write,
        tags: &[CoinTag],
    ) -> Result<(), ShardReply> {
        // The coins are in the CPU's cache by now, while the table of spenders is not, so the coins are checked first.
        let mut tags = tags.iter();
        let gone = find_taken(state.range(), write, |input, coin, amount| {
            (!state.has_tagged(*tags.next()?, amount)).then(|| Some((input, self.spenders.of(coin)?)))?
        });
        match gone {
            Some((input, spender)) if payment_of(write) != Some(spender) => {
                Err(ShardReply::Refused { input, obstacle: Obstacle::Spent { spender: Some(spender) } })
            }
            // Only the home's record shows that a payment is accepted.
            Some((_, spender)) if state.read(&Read::Status(spender)) == ShardReply::Accepted => {
                Err(ShardReply::Accepted)
            }
            _ => Ok(()),
        }
    }

    fn refusal_of<H: History>(
        &self,
        state: &ShardState<H>,
        pending: &PendingWrite,
        tags: &[CoinTag],
        is_new: bool,
    ) -> Option<RetryReason> {
        let reason =
            Step::with(&pending.write, tags, |step| self.refusal(state, step, pending.client, is_new));
        match reason? {
            RetryReason::ExpiryTooFar => reached("time: an expiry was too far ahead"),
            RetryReason::TooEarly => reached("time: an input's shard was too far ahead"),
            RetryReason::LedgerFull if self.capacity.is_disk_full => {
                reached("spool: a payment refused for lack of disk")
            }
            _ => {}
        }
        reason
    }

    /// Why the write may not enter the log now, if it may not. A write that has already waited here is not refused
    /// for the length of the queue.
    #[inline(always)]
    fn refusal<H: History>(
        &self,
        state: &ShardState<H>,
        step: Step,
        client: ClientId,
        is_new: bool,
    ) -> Option<RetryReason> {
        // This is a retry and never a rejection: a delayed copy of the write may be admitted later.
        let is_too_far = match step {
            Step::Claim(ClaimStep { payment, .. }) => self.timekeeper.is_too_far_ahead(payment),
            Step::Commit(commit) => self.timekeeper.is_too_far_ahead(commit.payment.id_in_place()),
            Step::Plain(Write::Reserve { key, .. }) => self.timekeeper.is_reserved_too_long(key),
            _ => false,
        };
        if is_too_far {
            return Some(RetryReason::ExpiryTooFar);
        }
        let share = match step {
            Step::Commit(&CommitStep { after, .. })
                if self.timekeeper.is_far_behind(after) && after > state.watermark() =>
            {
                return Some(RetryReason::TooEarly);
            }
            // Writes that end a claim are still admitted, so that no coin stays held for lack of disk space.
            Step::Claim(_) | Step::Commit(_) if self.capacity.is_disk_full => {
                return Some(RetryReason::LedgerFull);
            }
            Step::Commit(CommitStep { payment, .. })
                if !self.capacity.admits(state, payment)
                    || !self.growth.admits(client, payment, state.range(), &state.makers) =>
            {
                return Some(RetryReason::LedgerFull);
            }
            // Settles and Releases are never refused. Nobody would send them again, and there are no more of them than
            // there are claims.
            Step::Plain(Write::Settle { .. } | Write::Release { .. }) => return None,
            // A ticket's later claims get more room than its first, since refusing one would waste those already
            // admitted.
            Step::Claim(claim) if self.last_claim != Some(claim.ticket) => 1,
            Step::Commit(commit) if commit.claimed.is_empty() => 1,
            _ => 4,
        };
        let room = self.tuning.max_queued_bytes.min(MAX_QUEUED_ENTRIES * self.tuning.max_entry_bytes);
        let is_backed_up =
            share == 1 && (self.capacity.are_disks_slow || self.drain.is_backed_up(self.queue.bytes()));
        (is_new && (is_backed_up || self.queue.bytes() >= share * room)).then_some(RetryReason::Overloaded)
    }

    /// Queues a Claim or a Commit.
    #[inline(always)]
    fn enqueue_taker<H: History>(&mut self, state: &ShardState<H>, step: Step, sender: Sender) {
        let bytes = match step {
            Step::Claim(claim) => {
                if planted(Bug::EarlyGrant) {
                    self.grant(&sender, claim, state.watermark());
                }
                self.busy.note_queued(claim.coin, claim.tag, claim.payment, Some(claim.ticket));
                self.contests.note_holder(claim.coin, sender.waiting.seniority);
                self.last_claim = Some(claim.ticket);
                CLAIM_BYTES
            }
            Step::Commit(CommitStep { payment, inputs, .. }) => {
                let id = payment.id();
                for (input, &tag) in inputs_in(payment, state.range()).zip(*inputs) {
                    self.busy.note_queued(input.coin(), tag, id, None);
                }
                self.accepting.get_or_insert_with(id, || ());
                self.capacity.note_queued(payment.output_count());
                self.parking.wake(Awaited::Parent(id), &mut self.backlog);
                commit_bytes(payment.submission())
            }
            _ => unreachable!("only those take coins"),
        };
        self.queue.push(step, bytes, state.range(), self.tuning.max_entry_bytes);
        self.queue.push_sender(sender);
    }

    fn enqueue<H: History>(&mut self, state: &ShardState<H>, pending: &PendingWrite, tags: &[CoinTag]) {
        let (range, bytes, max_bytes) =
            (state.range(), pending.write.size_bytes(), self.tuning.max_entry_bytes);
        match pending.write {
            Write::Claim { .. } | Write::Commit { .. } => {
                return Step::with(&pending.write, tags, |step| {
                    self.enqueue_taker(state, step, Sender::of(pending))
                });
            }
            Write::Settle { coin } => return self.enqueue_settle(range, coin),
            Write::Release { coin, ticket } => {
                let Some(tag) = self.busy.tag(&coin) else { return };
                self.releasing.insert((tag, ticket));
                return self.queue.push(Step::Release(tag, ticket), bytes, range, max_bytes);
            }
            Write::Abort { payment, ticket } => _ = self.aborting.insert((payment, ticket)),
            _ => {}
        }
        self.queue.push(Step::Plain(&pending.write), bytes, range, max_bytes);
        self.queue.push_sender(Sender::of(pending));
    }

    /// When a log is slow, both the validator and the resolver settle. A copy would make it slower still, and is dropped.
    fn enqueue_settle(&mut self, range: IdRange, coin: CoinId) {
        if let Some(tag) = self.busy.begin_settling(&coin) {
            let bytes = Write::Settle { coin }.size_bytes();
            self.queue.push(Step::Settle(tag), bytes, range, self.tuning.max_entry_bytes);
        }
    }

    pub fn has_proposal(&self) -> bool {
        self.queue.has_unproposed() || self.timekeeper.wants_entry()
    }

    /// The next entry, and how many writes it holds.
    pub fn take_proposal(&mut self) -> (tollgate_multiraft::Proposal, usize) {
        self.queue.propose(self.timekeeper.take_time().unwrap_or_default())
    }

    /// The rises of this many of its unapplied entries, from the oldest on.
    pub fn rises(&self, entries: usize) -> impl Iterator<Item = Rise> {
        self.queue.rises(entries)
    }

    /// Screens the parked requests again after a split, since some of them now belong to the new shard.
    pub fn note_split<H: History>(&mut self, state: &ShardState<H>) {
        self.reveal_due(Now::MAX);
        self.busy.note_split(state.range());
        self.backlog.extend(self.parking.take_if(|_| true).into_iter().map(|parked| parked.pending));
        if self
            .backlog
            .iter()
            .any(|pending| pending.write.address().is_some_and(|id| !state.range().contains(&id)))
        {
            reached("split: parked requests followed their range");
        }
        self.screen_backlog(state);
    }

    /// Shrinks the tables that a burst has left far too large, since those miss the cache at every use.
    pub fn shrink(&mut self) {
        self.busy.shrink();
        self.accepting.shrink();
        self.queue.shrink();
    }

    pub fn expire(&mut self, now: Now) {
        self.pace.tick(now, self.queue.bytes() > 0);
        self.drain.tick(now, self.queue.bytes());
        self.contests.expire(now);
        self.late_homes.clear();
        self.reveal_due(now);
        self.granters.tick();
        self.offers.expire(now);
        for Parked { pending, reply, .. } in self.parking.take_if(|parked| parked.until <= now) {
            match reply {
                ShardReply::Refused { obstacle: Obstacle::ParentUnseen, .. } => {
                    self.open_reads.push(Waiter::LastLook(pending))
                }
                _ if self.is_favourite(&pending) && now < pending.arrived + self.patience(&pending) => {
                    self.backlog.push(pending)
                }
                reply => pending.caller.reply(&mut self.replies, reply),
            }
        }
    }

    pub fn close_reads(&mut self) -> bool {
        self.closed_reads = std::mem::take(&mut self.open_reads);
        !self.closed_reads.is_empty()
    }

    pub fn answer_reads<H: History>(&mut self, state: &ShardState<H>) {
        for waiter in std::mem::take(&mut self.closed_reads) {
            match waiter {
                Waiter::Read(caller, read) => caller.reply(&mut self.replies, state.read(&read)),
                Waiter::LastLook(pending) => {
                    self.backlog.push(PendingWrite { progress: ScreeningProgress::LastLook, ..pending })
                }
            }
        }
        self.screen_backlog(state);
    }

    /// Redirects every outstanding request to the next leader.
    pub fn close(mut self) -> Replies {
        self.reveal_due(Now::MAX);
        if self.parking.bytes() > 0 {
            reached("proposer: parked requests sent on to the next leader");
        }
        let parked = self.parking.take_if(|_| true).into_iter().map(|parked| parked.pending);
        let writers = self.queue.callers().chain(parked.map(|pending| pending.caller));
        let writers = writers.chain(self.backlog.iter().map(|pending| pending.caller));
        let readers = self.open_reads.into_iter().chain(self.closed_reads).map(|waiter| match waiter {
            Waiter::Read(caller, _) | Waiter::LastLook(PendingWrite { caller, .. }) => caller,
        });
        let readers = readers.chain(self.reads_awaiting_time.into_iter().map(|(caller, _)| caller));
        let readers = readers.chain(self.cold_reads.into_callers());
        writers.chain(readers).for_each(|caller| caller.reply(&mut self.replies, ShardReply::Elsewhere));
        self.granters.redirect(&mut self.replies);
        self.replies
    }

    /// Whether the coin's claim is to be resolved at this `age`. A holder that has met a slow log is not hurried while its
    /// validator lives, or every holder in turn would be aborted before it could commit. Its time runs from when it
    /// joined the claim, which first attempts may have begun. Only a ticket that is at least as senior may join after it.
    pub fn is_stale(&self, coin: CoinId, age: Duration) -> bool {
        let LedgerTuning { resolve_after, resolve_awaited_after, .. } = self.tuning;
        // While writes queue, a claim that blocks nobody is left to its attempt. An Abort would lengthen the queues for the next attempt too.
        let least = if self.pace.has_queued_lately() { timeouts::REQUEST_DEADLINE } else { Duration::ZERO };
        let is_due = age >= resolve_after.max(least)
            || (age >= resolve_awaited_after && self.parking.has(Awaited::Coin(coin)))
            || self.contests.favourite_waits(&coin);
        is_due && !self.contests.slowed(&coin).iter().any(|it| it.has_time(age, &self.tuning))
    }

    /// Drops the tickets whose Settle or Release is already queued. Resolving them again would only lengthen the queue.
    pub fn omit_resolved(&self, stale: &mut Vec<StaleTicket>) {
        let is_releasing = |it: &StaleTicket| {
            self.busy.tag(&it.coin).is_some_and(|tag| self.releasing.contains(&(tag, it.ticket)))
        };
        stale.retain(|it| !self.busy.is_settling(&it.coin) && !is_releasing(it));
    }

    pub fn bytes_queued_and_parked(&self) -> (usize, usize) {
        (self.queue.bytes(), self.parking.bytes() + self.backlog.bytes() + self.offers.bytes())
    }
}

/// Searches the coins in `range` that a Claim or a Commit would take. `find` is given each one's position among the inputs.
#[inline(always)]
fn find_taken<T>(
    range: IdRange,
    write: &Write,
    mut find: impl FnMut(u16, &CoinId, Amount) -> Option<T>,
) -> Option<T> {
    match write {
        Write::Claim { input, .. } if range.contains(&input.coin.payment) => {
            find(0, &input.coin, input.amount)
        }
        Write::Commit { payment, .. } => (0..)
            .zip(payment.inputs_in_place())
            .filter(|(_, input)| range.contains_prefix(input.prefix()))
            .find_map(|(position, input)| find(position, &input.coin(), input.spent().amount())),
        _ => None,
    }
}

fn coin_at(write: &Write, position: u16) -> CoinId {
    match write {
        Write::Claim { input, .. } => input.coin,
        Write::Commit { payment, .. } => payment.input(position).coin,
        _ => unreachable!("only a Claim or a Commit has inputs"),
    }
}

#[inline]
fn payment_of(write: &Write) -> Option<PaymentId> {
    match write {
        Write::Claim { payment, .. } => Some(*payment),
        Write::Commit { payment, .. } => Some(payment.id()),
        _ => None,
    }
}
