//! Who gets a coin that several payments want.
//!
//! A payment's first attempt claims its inputs without knowing whether it can have them all. That costs an
//! ordinary payment nothing, but a payment that is bound to fail holds coins for a while. So a coin is granted
//! this way only if no other payment wants it.
//!
//! A coin is *contested* once one payment has found it held by another, or a payment that has met a rival has named it in a
//! dry run, or any has claimed it after one. It then goes only to an attempt that has just passed a dry run of all its writes,
//! which a payment that is bound to fail never does. Among those attempts the oldest goes first. Nothing here is replicated,
//! and nothing bears on safety.
//!
//! Rivals that met only in the log would need three writes for each meeting. So on a slow log they meet in memory: the most
//! senior attempt that has asked for a coin is its *favourite*, and all others give way to that at once, and stay away.

use std::time::Duration;

use hashbrown::HashMap;
use tollgate_coins::CoinTag;
use tollgate_multiraft::disk::History;
use tollgate_payment::{CoinId, Input, PaymentId};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::timeouts::{RESOLVE_AWAITED_AFTER, TIME_TO_TAKE_OVER};
use tollgate_topology::{IdRange, Now};

use super::parking::{Awaited, Parked};
use super::{PendingWrite, Proposer, coin_at, find_taken, payment_of};
use crate::state::Claim;
use crate::{LedgerTuning, Obstacle, ShardReply, ShardState, Ticket, Write};

/// Contested coins are kept in two generations, which last this long each. So a coin stays contested for one to two
/// generations after its last conflict.
const GENERATION: Duration = Duration::from_secs(10);
/// A generation also ends when it has this many coins.
const GENERATION_COINS: usize = 32 << 10;
/// A wait for a coin counts as unbroken across a gap of up to this long, since the client may be about to retry.
const LONGEST_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Contests {
    /// The contested coins, each with what is known of its holder.
    newer: HashMap<CoinId, Holder>,
    older: HashMap<CoinId, Holder>,
    filter: CoinFilter,
    generation_ends: Now,
    /// As of the last tick.
    now: Now,
    /// When requests were first and last seen to wait for each coin. This is used only for statistics.
    waits: HashMap<CoinId, (Now, Now)>,
}

/// Has every contested coin, and few others. Each Claim asks about its coin, and the maps are too large to stay in the cache.
#[derive(Default)]
struct CoinFilter(Vec<u64>);

impl CoinFilter {
    const WORDS: usize = 2048;

    /// A word, and two bits of it. They come from the digest in the parent's ID.
    #[inline]
    fn place(coin: &CoinId) -> (usize, u64) {
        let bits = u64::from_le_bytes(coin.payment.0.as_chunks().0[2]).wrapping_add(coin.index.into());
        (bits as usize % Self::WORDS, 1 << (bits >> 32 & 63) | 1 << (bits >> 40 & 63))
    }

    #[inline]
    fn may_have(&self, coin: &CoinId) -> bool {
        let (word, bits) = Self::place(coin);
        self.0.get(word).is_some_and(|it| it & bits == bits)
    }

    fn add(&mut self, coin: &CoinId) {
        let (word, bits) = Self::place(coin);
        self.0.resize(Self::WORDS, 0);
        self.0[word] |= bits;
    }
}

/// The tickets that hold a contested coin or are about to, if they have passed a dry run.
#[derive(Default)]
struct Holder {
    seniority: Option<Ticket>,
    slowed: Vec<SlowedTicket>,
    /// Those whose Releases are queued.
    releasing: Vec<Ticket>,
    /// The seniority and the payment of the Claim that is queued behind them all.
    heir: Option<(Ticket, PaymentId)>,
    /// The one payment whose first attempts give way to this holder at once.
    first_to_yield: Option<PaymentId>,
    favourite: Option<Favourite>,
}

/// The most senior attempt that has met a slow log and asked for the coin, whether its Claim is applied, queued or waiting.
#[derive(Clone, Copy)]
struct Favourite {
    seniority: Ticket,
    payment: PaymentId,
    ticket: Ticket,
    renewed: Now,
    /// Its Claim has yet to be queued, and would not join its own payment's.
    is_waiting: bool,
}

/// A ticket on the claim that has met a slow log. Its times are ages of the claim.
pub(super) struct SlowedTicket {
    ticket: Ticket,
    joined: Duration,
    until: Duration,
    /// When its validator last showed that it is alive.
    renewed: Duration,
}

impl SlowedTicket {
    /// Whether it keeps a claim of this age from being resolved.
    pub fn has_time(&self, age: Duration, tuning: &LedgerTuning) -> bool {
        age < self.until && age < self.renewed + tuning.resolve_awaited_after
    }
}

impl Contests {
    #[inline]
    pub fn has(&self, coin: &CoinId) -> bool {
        self.get(coin).is_some()
    }

    pub fn slowed(&self, coin: &CoinId) -> &[SlowedTicket] {
        self.get(coin).map_or(&[], |holder| &holder.slowed)
    }

    /// A ticket that joins a claim which is already overdue gets no time, or a series of them could keep the claim for ever. Only the one that
    /// has [taken it over](Proposer::may_take_over) has time to hear its other grants.
    pub fn note_slowed(&mut self, coin: CoinId, ticket: Ticket, age: Duration, resolve_after: Duration) {
        let slowed = &mut self.mark(coin).slowed;
        let time = match age < resolve_after {
            true => resolve_after,
            false if slowed.iter().all(|it| it.joined.is_zero()) => TIME_TO_TAKE_OVER,
            false => Duration::ZERO,
        };
        // A copy of the Claim earns no more time.
        if slowed.iter().all(|it| it.ticket != ticket) {
            slowed.push(SlowedTicket { ticket, joined: age, until: age + time, renewed: age });
        }
    }

    pub fn renew(&mut self, now: Now, coin: CoinId, ticket: Ticket, age: Duration) {
        if self.has(&coin) {
            let Holder { slowed, favourite, .. } = self.mark(coin);
            slowed.iter_mut().filter(|it| it.ticket == ticket).for_each(|it| it.renewed = age);
            favourite.iter_mut().filter(|it| it.ticket == ticket).for_each(|it| it.renewed = now);
        }
    }

    /// A favourite counts only while its validator renews it.
    fn favourite(&self, coin: &CoinId) -> Option<Favourite> {
        self.get(coin)?.favourite.filter(|it| self.now < it.renewed + RESOLVE_AWAITED_AFTER)
    }

    /// The favourite's payment, if that is more senior than this.
    fn favoured_over(&self, coin: &CoinId, seniority: Option<Ticket>) -> Option<PaymentId> {
        let own = seniority?;
        Some(self.favourite(coin).filter(|it| it.seniority < own)?.payment)
    }

    pub fn favourite_waits(&self, coin: &CoinId) -> bool {
        self.favourite(coin).is_some_and(|it| it.is_waiting)
    }

    /// Returns whether this ticket was the favourite's.
    fn end_favour(&mut self, coin: CoinId, ticket: Ticket) -> bool {
        self.has(&coin) && self.mark(coin).favourite.take_if(|it| it.ticket == ticket).is_some()
    }

    /// A ticket's extra time ends with it. Otherwise a payment's new tickets would keep alive an old one whose Release
    /// was lost.
    pub fn note_release(&mut self, coin: CoinId, ticket: Ticket) {
        if self.has(&coin) {
            self.mark(coin).slowed.retain(|it| it.ticket != ticket);
        }
    }

    /// Whether this seniority is above that of every Claim on the coin, applied or queued.
    pub fn is_most_senior(&self, coin: &CoinId, seniority: Option<Ticket>) -> bool {
        seniority.is_some_and(|own| self.seniority(coin).is_none_or(|holder| own < holder))
    }

    fn seniority(&self, coin: &CoinId) -> Option<Ticket> {
        self.get(coin)?.seniority
    }

    #[inline]
    fn get(&self, coin: &CoinId) -> Option<&Holder> {
        self.filter.may_have(coin).then(|| self.newer.get(coin).or_else(|| self.older.get(coin)))?
    }

    fn end_generation(&mut self) {
        (self.older, self.filter) = (std::mem::take(&mut self.newer), CoinFilter::default());
        self.older.keys().for_each(|coin| self.filter.add(coin));
    }

    /// Makes the coin contested, and returns its holder.
    fn mark(&mut self, coin: CoinId) -> &mut Holder {
        if self.newer.len() >= GENERATION_COINS {
            self.end_generation();
        }
        self.filter.add(&coin);
        self.newer.entry(coin).or_insert_with(|| self.older.remove(&coin).unwrap_or_default())
    }

    /// Records the seniority of a Claim that has passed a dry run. Call it when the Claim is queued, and again when
    /// it is granted, since the release of an earlier claim may have erased the record.
    #[inline]
    pub fn note_holder(&mut self, coin: CoinId, seniority: Option<Ticket>) {
        if let Some(seniority) = seniority {
            let holder = self.mark(coin);
            holder.seniority = Some(holder.seniority.map_or(seniority, |other| other.min(seniority)));
            holder
                .favourite
                .iter_mut()
                .filter(|it| it.seniority == seniority)
                .for_each(|it| it.is_waiting = false);
        }
    }

    pub fn expire(&mut self, now: Now) {
        self.now = now;
        if now >= self.generation_ends {
            self.generation_ends = now + GENERATION;
            self.end_generation();
        }
    }
}

/// The seniority and the payment of a Claim that has passed a dry run.
fn claimant(pending: &PendingWrite) -> Option<(Ticket, PaymentId)> {
    match pending.write {
        Write::Claim { payment, .. } if !pending.is_dry_run => Some((pending.waiting.seniority?, payment)),
        _ => None,
    }
}

/// Whether it is a dry run that is made only because writes are slow. Its payment has met no rival.
fn is_cautious(pending: &PendingWrite) -> bool {
    pending.is_dry_run && pending.waiting.is_slowed && pending.waiting.seniority.is_none()
}

impl Proposer {
    /// Adds the rules for contested coins to what the shard's state has `judged`.
    pub(super) fn judge_contest<H: History>(
        &mut self,
        state: &ShardState<H>,
        pending: &PendingWrite,
        tags: &[CoinTag],
        judged: Result<(), ShardReply>,
    ) -> Result<(), ShardReply> {
        let met_holder = match judged {
            Ok(()) => None,
            Err(ShardReply::Refused { input, obstacle: Obstacle::Held { .. } }) => {
                Some(coin_at(&pending.write, input))
            }
            Err(_) => return judged,
        };
        met_holder.into_iter().for_each(|coin| _ = self.contests.mark(coin));
        let Write::Claim { payment, ticket, input: Input { coin, .. } } = pending.write else {
            // A Commit takes a coin only to spend it, so it can keep nobody waiting.
            return if pending.is_dry_run { Ok(()) } else { judged };
        };
        let refuse = |obstacle| Err(ShardReply::Refused { input: 0, obstacle });
        let claim = state.claim(tags[0]);
        let holder = claim.map(|it| it.holder);
        let is_stale =
            |proposer: &Self| proposer.is_stale(coin, proposer.claim_age(state, &coin, pending.arrived));
        if let Some(holder) = self.contests.favoured_over(&coin, pending.waiting.seniority)
            && !self.busy.knows(state, &coin, ticket)
        {
            reached("proposer: an attempt gave way to the favourite");
            return refuse(Obstacle::Held { holder });
        }
        let may_take_over = claim.is_some_and(|claim| self.may_take_over(pending, claim));
        if pending.is_dry_run {
            if !is_cautious(pending) {
                self.contests.mark(coin);
            }
            // The copy that has asked first may be in another shard's log already, so a later one must not displace it.
            let favourite = self.contests.favourite(&coin).map(|it| it.payment);
            if favourite == Some(payment) && self.pace.is_slow(pending.arrived) {
                return refuse(Obstacle::Held { holder: payment });
            }
            if may_take_over {
                return Ok(());
            }
            // A claim that is being resolved may last as long as its home is down, so wait for it now, while
            // holding no claims. Likewise if a queued Commit is about to spend the coin. On a slow log, also wait for
            // a copy of this payment, or the two would only displace each other.
            let spender = self.busy.taker(&coin).filter(|&it| *it != payment && self.accepting.contains(it));
            let is_own = [holder, self.busy.taker(&coin).copied()].contains(&Some(payment));
            return holder
                .filter(|_| is_stale(self))
                .or(spender.copied())
                .or((is_own && self.pace.is_slow(pending.arrived)).then_some(payment))
                .map_or(Ok(()), |holder| refuse(Obstacle::Held { holder }));
        }
        // A copy of a Claim that came behind its own Release would take the coin again, for a ticket that is dead.
        if self.releasing.contains(&(tags[0], ticket)) {
            return refuse(Obstacle::Held { holder: payment });
        }
        self.favour(pending, holder);
        if may_take_over && self.is_favourite(pending) {
            reached("proposer: a copy took over an abandoned claim");
            return judged;
        }
        // Any other ticket that joins a claim prolongs it by up to three writes: its Claim, its Abort and its Release. On a slow log
        // those would outlast the promise, so the ticket waits for the claim to end.
        if holder == Some(payment)
            && self.pace.is_slow(pending.arrived)
            && !self.busy.knows(state, &coin, ticket)
        {
            return refuse(Obstacle::Held { holder: payment });
        }
        // A Claim may be a copy of one that is queued. But on a slow log one is always queued if the payment is resent
        // often, so that must not let new tickets keep a stale claim alive.
        let may_be_queued = || self.busy.taker(&coin) == Some(&payment) && !is_stale(self);
        let is_repeated = || claim.is_some_and(|it| it.tickets.contains(&ticket)) || may_be_queued();
        let is_contested = self.contests.has(&coin);
        // Adding another ticket would prolong the claim, so the request must not overtake a waiting rival or the
        // resolver. A junior copy of the holder waits too, or copies could fill the log with Claims and Releases.
        // Those copies are no rivals, and must not keep a senior one waiting.
        let is_rival = |it: &PendingWrite| !it.is_dry_run && payment_of(&it.write) != Some(payment);
        let has_rival = || self.parking.waiting_for(Awaited::Coin(coin)).any(is_rival);
        let is_behind = || !self.is_favourite(pending) && (!self.is_senior(pending, coin) || has_rival());
        let must_queue = holder == Some(payment) && (is_stale(self) || (is_contested && is_behind()));
        if !(is_contested || must_queue) || is_repeated() || planted(Bug::TrustRivals) {
            judged
        } else if is_contested && met_holder.is_none() && pending.waiting.seniority.is_none() {
            refuse(Obstacle::Contested)
        } else if must_queue {
            refuse(Obstacle::Held { holder: payment })
        } else {
            judged
        }
    }

    /// Whether a copy may join the claim that an earlier attempt at its payment has abandoned on a slow log. It then needs two writes. If it
    /// waited for the Abort and the Release, it would need four. The claim then lasts for three writes and not two, so only one copy may.
    fn may_take_over(&self, pending: &PendingWrite, claim: &Claim) -> bool {
        let age = claim.age(pending.arrived);
        let is_idle_founder = |it: &SlowedTicket| it.joined.is_zero() && !it.has_time(age, &self.tuning);
        payment_of(&pending.write) == Some(claim.holder)
            && self.pace.is_slow(pending.arrived)
            && self.pace.has_time_for(3)
            && claim.tickets.len() == 1
            && self.busy.taker(&claim.coin).is_none()
            && age >= self.tuning.resolve_awaited_after
            && self.contests.slowed(&claim.coin).iter().all(is_idle_founder)
    }

    /// Makes a Claim that has met a slow log, and that gives way to no favourite, the favourite. Those that wait then give way to it.
    fn favour(&mut self, pending: &PendingWrite, holder: Option<PaymentId>) {
        let seniority = pending.waiting.seniority.filter(|_| pending.waiting.is_slowed);
        let (Some(seniority), &Write::Claim { payment, ticket, input }) = (seniority, &pending.write) else {
            return;
        };
        if self.is_favourite(pending) || self.contests.favoured_over(&input.coin, Some(seniority)).is_some() {
            return;
        }
        let renewed = self.contests.now.max(pending.arrived);
        let former = self.contests.mark(input.coin).favourite.replace(Favourite {
            seniority,
            payment,
            ticket,
            renewed,
            is_waiting: holder != Some(payment),
        });
        if former.is_some_and(|it| it.seniority > seniority) {
            let juniors = self.parking.take_waiters(input.coin, |it| claimant(it).is_some());
            self.backlog.extend(juniors.into_iter().map(|it| it.pending));
        }
    }

    /// How long a request may wait for a held coin, unless it must give way at once. This is wait-die: an attempt that
    /// holds claims waits only for younger ones, so there can be no deadlock. A first attempt counts as the youngest.
    ///
    /// Two first attempts have no order of age, so the one with the lower ID waits while the other gives way. An ID
    /// can be chosen, so it earns only the grace period. A copy of the holder has that too. So have all first attempts
    /// but one payment's, since each that gives way costs an Abort, and a storm of them would fill the log.
    pub(super) fn wait_for_holder(
        &mut self,
        pending: &PendingWrite,
        coin: CoinId,
        holder: PaymentId,
    ) -> Option<Duration> {
        let is_outdone = claimant(pending).is_some()
            && self.contests.favoured_over(&coin, pending.waiting.seniority).is_some();
        if is_outdone && !pending.waiting.empty_handed {
            return None;
        }
        if pending.waiting.empty_handed || self.is_senior(pending, coin) {
            return Some(self.patience(pending));
        }
        let own = payment_of(&pending.write)?;
        let Holder { seniority, first_to_yield, .. } = self.contests.mark(coin);
        let is_outranked = own > holder || seniority.is_some();
        let gives_way = own != holder
            && is_outranked
            && (pending.waiting.seniority.is_some() || *first_to_yield.get_or_insert(own) == own);
        (!gives_way).then_some(self.tuning.grace)
    }

    /// The coin for which a dry run should wait a little before it passes. Most holders soon spend their coins, and an
    /// attempt that has given way would otherwise claim and release its other inputs again and again until then.
    /// If the log `is_slow`, a payment that is about to take the coin counts as its holder.
    pub(super) fn coin_to_watch<H: History>(
        &self,
        state: &ShardState<H>,
        pending: &PendingWrite,
        is_slow: bool,
    ) -> Option<CoinId> {
        let Write::Claim { payment, input: Input { coin, .. }, .. } = pending.write else { return None };
        let taker = self.busy.taker(&coin).copied().filter(|_| is_slow);
        let holder = self.busy.claim(state, &coin).map(|it| it.holder);
        let is_rival = holder.into_iter().chain(taker).any(|it| it != payment);
        let has_priority = self.contests.seniority(&coin).is_some() && self.is_senior(pending, coin);
        (is_rival && !has_priority).then_some(coin)
    }

    pub(super) fn is_favourite(&self, pending: &PendingWrite) -> bool {
        let Write::Claim { ticket, input, .. } = &pending.write else { return false };
        pending.waiting.is_slowed
            && self
                .contests
                .get(&input.coin)
                .and_then(|it| it.favourite)
                .is_some_and(|it| it.ticket == *ticket)
    }

    /// Whether the request's attempt is at least as old as the holder's.
    fn is_senior(&self, pending: &PendingWrite, coin: CoinId) -> bool {
        let holder = self.contests.seniority(&coin);
        self.is_favourite(pending)
            || pending.waiting.seniority.is_some_and(|own| holder.is_none_or(|holder| own <= holder))
    }

    /// Queues the most senior waiting Claim right behind the Release that will free its coin, so that one sync serves both.
    pub(super) fn queue_heir<H: History>(&mut self, state: &ShardState<H>, coin: CoinId, released: Ticket) {
        if self.contests.end_favour(coin, released) {
            self.parking.wake(Awaited::Coin(coin), &mut self.backlog);
        }
        let Some(held) = self.busy.claim(state, &coin) else { return };
        if !self.contests.has(&coin) || !held.tickets.contains(&released) {
            return;
        }
        let (tickets, releasing) = (&held.tickets, &mut self.contests.mark(coin).releasing);
        releasing.retain(|it| *it != released && tickets.contains(it));
        releasing.push(released);
        if releasing.len() < tickets.len() || self.busy.taker(&coin).is_some() {
            return;
        }
        let waiters = self.parking.waiting_for(Awaited::Coin(coin));
        let Some((senior, heir)) = waiters.filter_map(|it| Some((claimant(it)?, it))).min_by_key(|it| it.0)
        else {
            return;
        };
        let claim = heir.write.clone();
        // A copy of the holder would prolong its claim without a break.
        if held.holder != senior.1 && self.refusal_of(state, heir, &state.input_tags(&claim), false).is_none()
        {
            reached("proposer: a claim was queued behind a release");
            self.contests.mark(coin).heir = Some(senior);
            for Parked { pending, .. } in
                self.parking.take_waiters(coin, |it| it.write == claim && !it.is_dry_run)
            {
                self.enqueue(state, &pending, &state.input_tags(&claim));
            }
        }
    }

    /// Gives a coin that has just been released to the most senior attempt that waits for it. The others must do a new
    /// dry run: any number of them may have lost another input meanwhile, and each would hold the coin in its turn.
    pub(super) fn hand_over<H: History>(&mut self, state: &ShardState<H>, coin: CoinId) {
        let mut waiters: Vec<PendingWrite> = Vec::new();
        self.parking.wake(Awaited::Coin(coin), &mut waiters);
        let former = self.contests.has(&coin).then(|| std::mem::take(self.contests.mark(coin)));
        if let Some(former) = &former {
            self.contests.mark(coin).favourite = former.favourite;
        }
        let winner = waiters.iter().filter_map(claimant).chain(former.and_then(|it| it.heir)).min();
        for pending in waiters {
            match winner.filter(|_| !pending.is_dry_run) {
                None => self.backlog.push(pending),
                // Screen the winner at once, so that nothing in the backlog can overtake it.
                Some(senior) if claimant(&pending) == Some(senior) => {
                    self.screen(state, &pending, &state.input_tags(&pending.write), false)
                }
                Some((_, holder)) => {
                    reached("proposer: a released coin went to the senior payment");
                    let input = find_taken(IdRange::ALL, &pending.write, |input, it, _| {
                        (*it == coin).then_some(input)
                    })
                    .expect("it waited for the coin");
                    pending.caller.reply(
                        &mut self.replies,
                        ShardReply::Refused { input, obstacle: Obstacle::Held { holder } },
                    );
                }
            }
        }
    }

    /// Ends the wait of a Claim whose attempt has given up its ticket. It would otherwise be granted in its turn, and
    /// keep the coin from everybody for two writes. On a slow log such Claims arrive faster than that.
    pub(super) fn withdraw(&mut self, coin: CoinId, ticket: Ticket) {
        let is_its =
            |it: &PendingWrite| matches!(it.write, Write::Claim { ticket: own, .. } if own == ticket);
        for Parked { pending, reply, .. } in self.parking.take_waiters(coin, is_its) {
            reached("proposer: a waiting claim was withdrawn");
            pending.caller.reply(&mut self.replies, reply);
        }
        if self.contests.end_favour(coin, ticket) {
            self.parking.wake(Awaited::Coin(coin), &mut self.backlog);
        }
    }

    /// The longest time for which some coin has had requests waiting, however often it has changed hands.
    pub fn longest_wait(&mut self, now: Now) -> Duration {
        // Cautious dry runs wait for an uncontested coin only while their own payment has it, or a write is about to take it.
        let is_wanted = |coin: &CoinId| {
            self.contests.has(coin) || !self.parking.waiting_for(Awaited::Coin(*coin)).all(is_cautious)
        };
        let wanted = Vec::from_iter(self.parking.coins().filter(is_wanted));
        let (waits, mut longest) = (&mut self.contests.waits, Duration::ZERO);
        waits.retain(|_, (_, last)| now <= *last + LONGEST_GAP);
        for coin in wanted {
            let (first, last) = waits.entry(coin).or_insert((now, now));
            (*last, longest) = (now, longest.max(now - *first));
        }
        longest
    }
}
