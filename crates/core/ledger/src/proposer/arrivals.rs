//! The writes that have reached a leader in this turn of its lane, which it screens together.
//!
//! Nearly everything has left the CPU's cache since the last turn, and a write that is handled alone waits for one miss
//! after another. So their tags are made, and their coins fetched, in a few short passes whose misses overlap.
//!
//! A write stays where it lies in its message. If nothing is in its way, it goes from there into the entry. Only one that meets an
//! obstacle, or another write to its coins, becomes a [`PendingWrite`] and is screened by all the rules for waiting.

use std::cell::RefCell;

use smallvec::SmallVec;
use tollgate_coins::{CoinTag, Fetches, Tagger};
use tollgate_multiraft::disk::History;
use tollgate_payment::CoinId;
use tollgate_topology::{Now, Timestamp};

use super::queue::Sender;
use super::{PendingWrite, Proposer, ReplyTo};
use crate::requests::{CommitView, Ordinary};
use crate::step::{ClaimStep, CommitStep, Step, inputs_in};
use crate::{MAX_OFFERED_CLAIMS, Op, RequestView, Requester, Requests, ShardState, Write};

/// With more, the first writes' coins would leave the cache again before they are used.
const MAX_ARRIVALS: usize = 64;

thread_local! {
    /// A thread's leaders take turns with these, so that they stay in the cache.
    #[allow(clippy::vec_box, reason = "a leader borrows one by its pointer")]
    static SPARE: RefCell<Vec<Box<Arrivals>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Default)]
pub(super) struct Arrivals {
    sources: Vec<Source>,
    /// The place of each write's source, and the write's offset in it.
    writes: Vec<(usize, usize)>,
    settles: Vec<CoinId>,
    inputs: Tagger,
    /// For each write, where its inputs end.
    ends: Vec<usize>,
    tags: Vec<CoinTag>,
}

/// A message with writes in it, or an Offer that has been granted.
pub(super) struct Source {
    pub requests: Requests,
    pub from: Requester,
    pub arrived: Now,
    pub completion: Option<Completion>,
}

/// What an Offer's bytes do not say of the Commit that it has become.
#[derive(Clone, Copy)]
pub(super) struct Completion {
    pub call: u64,
    pub after: Timestamp,
    /// It may wait for a coin or a parent as if it had only now arrived, but not beyond the Offer's limit.
    pub waited_ms: u16,
}

impl Source {
    #[inline(always)]
    fn sender(&self, view: RequestView) -> Sender {
        let (mut waiting, mut call) = (view.waiting(), view.call());
        if let Some(completion) = self.completion {
            (waiting.limit_ms, call) =
                (waiting.limit_ms.saturating_sub(completion.waited_ms), completion.call);
        }
        let is_offered = view.is_offered() && self.completion.is_none();
        Sender::new(ReplyTo(Some((self.from, call))), view.client(), waiting, is_offered, self.arrived)
    }

    fn pending(&self, view: RequestView) -> PendingWrite {
        let request = self.requests.decode(view).expect("it was read when it came");
        let (Sender { caller, client, mut waiting, is_offered, arrived, .. }, op) =
            (self.sender(view), request.op);
        let (caller, is_dry_run) =
            (ReplyTo(caller.0.filter(|_| op.expects_reply())), matches!(op, Op::DryRun(_)));
        let (Op::Write(mut write) | Op::DryRun(mut write) | Op::Offer(mut write)) = op else {
            unreachable!("only a write is screened")
        };
        if let (Write::Commit { after, .. }, Some(completion)) = (&mut write, self.completion) {
            *after = completion.after;
        }
        waiting.seniority = request.waiting.seniority;
        PendingWrite { is_dry_run, is_offered, ..PendingWrite::new(caller, client, waiting, arrived, write) }
    }
}

impl Proposer {
    /// The write is screened by the next [`Self::screen_arrivals`] at the latest.
    #[inline]
    pub(super) fn take_write<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        (from, requests): (Requester, &Requests),
        view: RequestView,
    ) {
        let sources = &mut self.arrivals().sources;
        let is_known = |it: &Source| {
            it.requests.is(requests) && (it.from, it.arrived) == (from, now) && it.completion.is_none()
        };
        if !sources.last().is_some_and(is_known) {
            sources.push(Source { requests: requests.clone(), from, arrived: now, completion: None });
        }
        self.take_from_last_source(state, requests.offset_of(view));
    }

    /// The source is one write.
    #[inline]
    pub(super) fn take_source<H: History>(&mut self, state: &ShardState<H>, source: Source) {
        self.arrivals().sources.push(source);
        self.take_from_last_source(state, 0);
    }

    #[inline]
    fn take_from_last_source<H: History>(&mut self, state: &ShardState<H>, offset: usize) {
        let Arrivals { sources, writes, .. } = self.arrivals();
        writes.push((sources.len() - 1, offset));
        if writes.len() >= MAX_ARRIVALS {
            self.screen_arrivals(state);
        }
    }

    #[inline]
    pub(super) fn take_settle<H: History>(&mut self, state: &ShardState<H>, coin: CoinId) {
        let settles = &mut self.arrivals().settles;
        settles.push(coin);
        if settles.len() >= MAX_ARRIVALS {
            self.screen_arrivals(state);
        }
    }

    pub fn screen_arrivals<H: History>(&mut self, state: &ShardState<H>) {
        let Some(mut arrivals) = self.arrivals.take() else { return };
        let Arrivals { sources, writes, settles, inputs, ends, tags } = &mut *arrivals;
        let fetches = &mut Fetches::default();
        for &(source, offset) in writes.iter() {
            match sources[source].requests.view_at(offset).ordinary() {
                Some(Ordinary::Claim(claim)) => {
                    self.busy.prefetch(&claim.coin(), fetches);
                    claim.push_input(inputs);
                }
                Some(Ordinary::Commit(commit)) => {
                    for input in inputs_in(&commit.payment, state.range()) {
                        self.busy.prefetch(&input.coin(), fetches);
                        inputs.push(
                            input.parent(),
                            input.index(),
                            input.spent().owner(),
                            input.spent().asset(),
                        );
                    }
                    self.accepting.prefetch(commit.payment.id_in_place(), fetches);
                    state.prefetch_payers(&commit.payment, fetches);
                }
                _ => {}
            }
            ends.push(inputs.count());
        }
        fetches.flush();
        self.busy.prefetch_all(settles);
        self.queue.prefetch(writes.len());
        state.prepare_inputs(inputs, tags);
        settles.drain(..).for_each(|coin| self.enqueue_settle(state.range(), coin));
        let mut start = 0;
        for ((source, offset), end) in writes.drain(..).zip(ends.drain(..)) {
            let (source, tags) = (&sources[source], &tags[std::mem::replace(&mut start, end)..end]);
            let view = source.requests.view_at(offset);
            if !self.enqueue_if_clear(state, source, view, tags) {
                self.admit_from(state, source, view, tags);
            }
        }
        sources.clear();
        SPARE.with_borrow_mut(|spare| spare.push(arrivals));
    }

    #[inline(never)]
    fn admit_from<H: History>(
        &mut self,
        state: &ShardState<H>,
        source: &Source,
        view: RequestView,
        tags: &[CoinTag],
    ) {
        let pending = source.pending(view);
        match view.ordinary() {
            Some(_) => self.admit(state, &pending, tags),
            None => self.admit(state, &pending, &state.input_tags(&pending.write)),
        }
    }

    /// Queues a Claim or a Commit that the state would take as it is, if no other write has wanted its coins. [`Self::admit`] would do
    /// the same. Otherwise it changes nothing and returns false, so it never gives an answer of its own.
    #[inline(always)]
    fn enqueue_if_clear<H: History>(
        &mut self,
        state: &ShardState<H>,
        source: &Source,
        view: RequestView,
        tags: &[CoinTag],
    ) -> bool {
        if !self.has_allowance() || view.waiting().is_slowed {
            return false;
        }
        // To judge a coin that is absent may take a read from disk, which should not be made twice.
        let is_free = |coin: &CoinId, tag, amount| !self.busy.has(coin) && state.has_tagged(tag, amount);
        let (claim_step, claimed, commit_step);
        let mut sender = source.sender(view);
        let (step, inputs) = match view.ordinary() {
            Some(Ordinary::Claim(claim)) => {
                (claim_step, (sender.owner, sender.asset)) = (claim.step(tags[0]), claim.owner());
                let &ClaimStep { ref coin, tag, amount, ticket, .. } = &claim_step;
                if !is_free(coin, tag, amount)
                    || self.contests.has(coin)
                    || self.releasing.contains(&(tag, ticket))
                {
                    return false;
                }
                (Step::Claim(&claim_step), 1)
            }
            Some(Ordinary::Commit(ref commit @ CommitView { payment, ticket, after, .. })) => {
                let mut inputs = inputs_in(&payment, state.range()).zip(tags);
                if !payment.is_intact()
                    || !inputs.all(|(it, &tag)| is_free(&it.coin(), tag, it.spent().amount()))
                {
                    return false;
                }
                let after = source.completion.map_or(after, |it| it.after);
                claimed = SmallVec::<[u16; MAX_OFFERED_CLAIMS]>::from_iter(commit.claimed());
                commit_step =
                    CommitStep { payment, ticket, claimed: &claimed, after, inputs: tags, outputs: &[] };
                (Step::Commit(&commit_step), payment.input_count().max(1))
            }
            _ => return false,
        };
        let is_clear = self.refusal(state, step, sender.client, true).is_none()
            && state.judge_step(step, |_| false).is_ok();
        if is_clear {
            self.screened += usize::from(inputs);
            self.enqueue_taker(state, step, sender);
            self.screen_backlog(state);
        }
        is_clear
    }

    #[inline]
    fn arrivals(&mut self) -> &mut Arrivals {
        self.arrivals.get_or_insert_with(|| SPARE.with_borrow_mut(Vec::pop).unwrap_or_default())
    }
}
