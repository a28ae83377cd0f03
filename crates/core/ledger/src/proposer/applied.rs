//! What a leader does as its own entry is applied: it replies, and wakes the writes that waited.

use smallvec::SmallVec;
use tollgate_coins::Fetches;
use tollgate_multiraft::disk::History;
use tollgate_payment::{CoinId, PaymentId};
use tollgate_probe::reached;
use tollgate_topology::{IdRange, Now};

use super::Proposer;
use super::parking::Awaited;
use crate::entry::Batch;
use crate::step::{ClaimStep, CommitStep, Step, inputs_in};
use crate::{Obstacle, ShardReply, ShardState, Write};

impl Proposer {
    /// Applies this leader's oldest entry, and shows each step to `observe`.
    pub fn apply<H: History>(
        &mut self,
        now: Now,
        state: &mut ShardState<H>,
        entry: &[u8],
        mut observe: impl FnMut(Step),
    ) {
        let (summary, time) = (self.queue.pop_entry(), state.ledger_time());
        self.pace.note_applied();
        self.drain.note_applied(summary.bytes);
        state.each_batch(entry, |state, batch| {
            self.prefetch(state, batch, summary.range);
            state.each_step(batch, |state, step| {
                observe(step);
                self.apply_step(now, state, step, summary.range);
            });
        });
        self.growth.take_unlogged().into_iter().for_each(|write| self.write(now, state, write));
        if state.ledger_time() != time {
            for (caller, read) in std::mem::take(&mut self.reads_awaiting_time) {
                self.take_read(state, caller, read);
            }
        }
        self.screen_backlog(state);
    }

    fn prefetch<H>(&self, state: &ShardState<H>, batch: &Batch, range: IdRange) {
        let (mut coins, mut payments) = (SmallVec::<[CoinId; 96]>::new(), SmallVec::<[PaymentId; 64]>::new());
        batch.for_each(|step| match step {
            Step::Claim(claim) => coins.push(claim.coin),
            Step::Commit(commit) => {
                inputs_in(&commit.payment, range).for_each(|input| coins.push(input.coin()));
                payments.push(commit.payment.id());
            }
            _ => {}
        });
        coins.extend(batch.settled().iter().filter_map(|&tag| Some(state.claim(tag)?.coin)));
        let mut fetches = Fetches::default();
        coins.iter().for_each(|coin| self.spenders.prefetch(coin, &mut fetches));
        payments.iter().for_each(|payment| self.accepting.prefetch(payment, &mut fetches));
        fetches.flush();
        self.busy.prefetch_all(&coins);
        self.accepting.prefetch_all(payments.iter().copied());
    }

    /// The step was queued while the shard had at most this `range`.
    #[inline]
    fn apply_step<H: History>(&mut self, now: Now, state: &mut ShardState<H>, step: Step, range: IdRange) {
        let claimed = match step {
            Step::Settle(tag) | Step::Release(tag, _) => state.claim(tag).map(|it| (it.coin, it.holder)),
            _ => None,
        };
        if let Step::Release(tag, ticket) = step {
            self.releasing.remove(&(tag, ticket));
            claimed.into_iter().for_each(|(coin, _)| self.reveal(&coin));
        }
        let spent = if let Step::Commit(commit) = step { commit.inputs } else { &[] };
        let nobodys = spent.iter().filter(|&&tag| self.growth.is_nobodys(&state.makers, tag)).count();
        let reply = state.apply_step(step);
        match (step, claimed) {
            (Step::Settle(tag), Some((coin, spender))) => {
                self.growth.note_claim_ended(tag, true);
                self.busy.note_end(&coin);
                self.spenders.remember(&coin, &spender);
                return self.parking.wake(Awaited::Coin(coin), &mut self.backlog);
            }
            (Step::Release(tag, _), Some((coin, _))) if state.claim(tag).is_none() => {
                self.growth.note_claim_ended(tag, false);
                self.busy.note_end(&coin);
                return self.hand_over(state, coin);
            }
            (Step::Release(_, ticket), Some((coin, _))) => return self.contests.note_release(coin, ticket),
            (Step::Settle(_) | Step::Release(..), None) => return,
            (Step::Claim(claim), _) => self.note_claim(claim, reply),
            (Step::Commit(commit), _) => self.note_commit(state, commit, range, reply),
            (Step::Plain(&Write::Abort { payment, ticket }), _) => {
                self.aborting.remove(&(payment, ticket));
                self.parking.wake(Awaited::Abort(payment), &mut self.backlog);
            }
            (Step::Plain(&Write::NoteMaker { tag, .. }), _) => self.growth.note_maker_applied(tag),
            (Step::Plain(_), _) => {}
        }
        let sender = self.queue.pop_sender();
        match (step, reply) {
            (_, ShardReply::Refused { obstacle: Obstacle::Held { .. } | Obstacle::ParentUnseen, .. }) => {
                reached("proposer: the log overruled the screening");
                return self.backlog.push(sender.into_pending(step));
            }
            (Step::Claim(claim), ShardReply::Claimed { watermark }) => {
                self.contests.note_holder(claim.coin, sender.waiting.seniority);
                if sender.waiting.is_slowed {
                    let age = self.claim_age(state, &claim.coin, now);
                    self.contests.note_slowed(claim.coin, claim.ticket, age, self.tuning.resolve_after);
                }
                self.growth.note_claimed(sender.client, &state.makers, claim.tag);
                self.grant(&sender, claim, watermark);
                return self.reply_to_claim(now, &sender, claim, watermark);
            }
            (Step::Commit(commit), ShardReply::Accepted) => {
                self.growth.note_accepted(sender.client, commit, nobodys)
            }
            _ => {}
        }
        sender.caller.reply(&mut self.replies, reply);
    }

    #[inline]
    fn note_claim(&mut self, claim: &ClaimStep, reply: ShardReply) {
        let is_granted = matches!(reply, ShardReply::Claimed { .. });
        // Each Claim may make the holder more senior, and then some of those who wait must give way.
        if self.busy.note_claim(&claim.coin, is_granted.then_some(claim.tag)) || is_granted {
            self.parking.wake(Awaited::Coin(claim.coin), &mut self.backlog);
        }
    }

    #[inline]
    fn note_commit<H>(
        &mut self,
        state: &ShardState<H>,
        commit: &CommitStep,
        range: IdRange,
        reply: ShardReply,
    ) {
        let id = commit.payment.id_in_place();
        for input in inputs_in(&commit.payment, range) {
            let coin = input.coin();
            if self.busy.note_commit(state, &coin) {
                self.parking.wake(Awaited::Coin(coin), &mut self.backlog);
            }
            if matches!(reply, ShardReply::Accepted) {
                self.spenders.remember(&coin, id);
            }
        }
        self.capacity.note_applied(commit.payment.output_count());
        self.accepting.remove(id);
        self.parking.wake(Awaited::Parent(*id), &mut self.backlog);
    }
}
