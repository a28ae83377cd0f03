//! The writes that have reached a leader in this turn of its lane, which it screens together.
//!
//! Nearly everything has left the CPU's cache since the last turn, and a write that is handled alone waits for one miss
//! after another. So their tags are made, and their coins fetched, in a few short passes whose misses overlap.

use std::cell::RefCell;

use tollgate_coins::{CoinTag, Fetches, Tagger};
use tollgate_multiraft::disk::History;
use tollgate_payment::{CoinId, Input};

use super::{PendingWrite, Proposer};
use crate::step::inputs_in;
use crate::{ShardState, Write};

/// With more, the first writes' coins would leave the cache again before they are used.
const MAX_ARRIVALS: usize = 64;

thread_local! {
    /// A thread's leaders take turns with these, so that they stay in the cache.
    #[allow(clippy::vec_box, reason = "a leader borrows one by its pointer")]
    static SPARE: RefCell<Vec<Box<Arrivals>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Default)]
pub(super) struct Arrivals {
    writes: Vec<PendingWrite>,
    settles: Vec<CoinId>,
    inputs: Tagger,
    /// For each write, where its inputs end.
    ends: Vec<usize>,
    tags: Vec<CoinTag>,
}

impl Proposer {
    /// The write is screened by the next [`Self::screen_arrivals`] at the latest.
    #[inline]
    pub(super) fn take_write<H: History>(&mut self, state: &ShardState<H>, pending: PendingWrite) {
        pending.write.prefetch_payment();
        let writes = &mut self.arrivals().writes;
        writes.push(pending);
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
        let Arrivals { writes, settles, inputs, ends, tags } = &mut *arrivals;
        let fetches = &mut Fetches::default();
        for PendingWrite { write, .. } in writes.iter() {
            match write {
                Write::Claim { input: Input { coin, owner, asset, .. }, .. } => {
                    self.busy.prefetch(coin, fetches);
                    inputs.push(&coin.payment.0, coin.index, &owner.0, *asset);
                }
                Write::Commit { payment, .. } => {
                    for input in inputs_in(payment, state.range()) {
                        self.busy.prefetch(&input.coin(), fetches);
                        inputs.push(
                            input.parent(),
                            input.index(),
                            input.spent().owner(),
                            input.spent().asset(),
                        );
                    }
                    self.accepting.prefetch(payment.id_in_place(), fetches);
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
        for (pending, end) in writes.iter().zip(ends.drain(..)) {
            self.admit(state, pending, &tags[start..end]);
            start = end;
        }
        writes.clear();
        SPARE.with_borrow_mut(|spare| spare.push(arrivals));
    }

    #[inline]
    fn arrivals(&mut self) -> &mut Arrivals {
        self.arrivals.get_or_insert_with(|| SPARE.with_borrow_mut(Vec::pop).unwrap_or_default())
    }
}
