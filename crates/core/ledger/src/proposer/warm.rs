//! Fetching into the CPU's cache what the leader is about to use.
//!
//! Nearly everything has left the cache since the lane's last turn, and a write that is handled alone waits for one miss
//! after another. So we first make a few short passes over many writes, in which the misses overlap. Each pass needs
//! what the one before has fetched. Nothing here changes any state.

use super::{Proposer, coins_taken};
use crate::{Grant, Op, ShardState, Write, prefetch};
use tollgate_multiraft::disk::History;
use tollgate_topology::IdRange;

impl Proposer {
    pub fn warm_requests<'a, H: History>(&self, state: &ShardState<H>, ops: impl Iterator<Item = &'a Op>) {
        let (mut screened, mut grants) = (Vec::with_capacity(256), Vec::with_capacity(128));
        ops.for_each(|op| match op {
            Op::Offer(Write::Commit { payment, ticket, .. }) => self.offers.prefetch(*ticket, payment.id()),
            Op::CommitOffer { payment, ticket, .. } => self.offers.prefetch(*ticket, *payment),
            Op::Grant(grant @ Grant { payment, ticket, .. }) => {
                self.offers.prefetch(*ticket, *payment);
                grants.push(grant);
            }
            Op::Write(Write::Settle { coin }) => {
                state.prefetch_claim(coin);
                self.settling.prefetch(coin);
            }
            Op::Write(write) | Op::DryRun(write) | Op::Offer(write) => screened.push(write),
            Op::Read(_) | Op::Renew { .. } | Op::Withdraw { .. } => {}
        });
        let granted = grants.into_iter().filter_map(|grant| self.offers.waiting_for(grant));
        screened.extend(granted.inspect(|commit| commit.prefetch_payment()));
        screened.iter().for_each(|write| self.prefetch_marks(state.range(), write));
        state.warm_inputs(screened);
    }

    /// For the first `count` writes of the queue, which have left the cache while their entry was replicated.
    pub(super) fn warm_oldest(&self, range: IdRange, count: usize) {
        let oldest = || self.queue.range(..count);
        oldest().for_each(prefetch);
        oldest().for_each(|pending| pending.write.prefetch_payment());
        for write in oldest().map(|pending| &pending.write) {
            self.prefetch_marks(range, write);
            match write {
                Write::Settle { coin } => {
                    self.settling.prefetch(coin);
                    self.spenders.prefetch(coin);
                }
                Write::Commit { .. } => {
                    coins_taken(range, write).for_each(|(_, coin)| self.spenders.prefetch(&coin))
                }
                _ => {}
            }
        }
    }

    /// For the records that a Claim or a Commit has while it is queued.
    fn prefetch_marks(&self, range: IdRange, write: &Write) {
        coins_taken(range, write).for_each(|(_, coin)| self.taking.prefetch(&coin));
        if let Write::Commit { payment, .. } = write {
            self.accepting.prefetch(&payment.id());
        }
    }
}
