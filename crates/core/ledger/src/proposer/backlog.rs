//! Writes that are ready to be screened, and wait only because a turn's work is bounded.
//!
//! Clients take turns, and each client's writes keep their order. A client that sends a lot therefore delays only itself.
//!
//! Writes of attempts that have passed a dry run go before their client's others, the most senior first. Such an attempt
//! may hold coins, and the resolver would abort it while it queued behind the very requests that wait for them.

use std::collections::VecDeque;

use tollgate_flow::FairQueue;
use tollgate_topology::ClientId;

use super::PendingWrite;
use crate::Ticket;

/// What screening one input costs of a client's turn, which so has about thirty ordinary payments.
const INPUT_COST: u64 = 256;

#[derive(Default)]
pub(super) struct Backlog {
    queues: FairQueue<ClientId, Queue>,
}

#[derive(Default)]
struct Queue {
    writes: VecDeque<PendingWrite>,
    bytes: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.queues.waiting().map(|queue| queue.bytes).sum()
    }

    /// Whether the client has used up an equal share of `max_bytes`.
    pub fn is_over_share(&self, client: ClientId, max_bytes: usize) -> bool {
        self.queues.get(&client).is_some_and(|queue| queue.bytes >= max_bytes / self.queues.len())
    }

    pub fn iter(&self) -> impl Iterator<Item = &PendingWrite> {
        self.queues.waiting().flat_map(|queue| &queue.writes)
    }

    pub fn push(&mut self, pending: PendingWrite) {
        let queue = self.queues.enter(&pending.client, Queue::default);
        queue.bytes += pending.write.size_bytes();
        let place = match priority(&pending) {
            Some(own) => queue.writes.partition_point(|it| priority(it).is_some_and(|other| other <= own)),
            None => queue.writes.len(),
        };
        queue.writes.insert(place, pending);
    }

    /// Takes the next write. The caller must call [`Backlog::charge`] once the write's cost is known.
    pub fn pop(&mut self) -> Option<PendingWrite> {
        let queue = self.queues.current()?;
        let pending = queue.writes.pop_front().expect("an empty queue is dropped");
        queue.bytes -= pending.write.size_bytes();
        Some(pending)
    }

    pub fn charge(&mut self, inputs: usize) {
        self.queues.charge(inputs as u64 * INPUT_COST, |queue| queue.writes.is_empty());
    }
}

/// A dry run has none, or a client's rivals could keep its other payments waiting without end.
fn priority(pending: &PendingWrite) -> Option<Ticket> {
    pending.waiting.seniority.filter(|_| !pending.is_dry_run)
}

impl Extend<PendingWrite> for Backlog {
    fn extend<T: IntoIterator<Item = PendingWrite>>(&mut self, writes: T) {
        writes.into_iter().for_each(|pending| self.push(pending));
    }
}
