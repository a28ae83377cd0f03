//! Writes that are ready to be screened, and wait only because a turn's work is bounded.
//!
//! This is fair queueing: the next write is from the client that has cost the least work, and each client's
//! writes keep their order. A client that sends a lot therefore delays only itself.
//!
//! Writes of attempts that have passed a dry run go before their client's others, the most senior first. Such an attempt
//! may hold coins, and the resolver would abort it while it queued behind the very requests that wait for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tollgate_topology::ClientId;

use super::PendingWrite;
use crate::Ticket;

#[derive(Default)]
pub(super) struct Backlog {
    queues: BTreeMap<ClientId, Queue>,
    /// Each client that has a queue, ordered by the work that it has cost so far.
    order: BTreeSet<(u64, ClientId)>,
    /// The position in `order` of the last write taken, which is where a new client starts.
    served: u64,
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
        self.queues.values().map(|queue| queue.bytes).sum()
    }

    /// Whether the client has used up an equal share of `max_bytes`.
    pub fn is_over_share(&self, client: ClientId, max_bytes: usize) -> bool {
        self.queues.get(&client).is_some_and(|queue| queue.bytes >= max_bytes / self.queues.len())
    }

    pub fn iter(&self) -> impl Iterator<Item = &PendingWrite> {
        self.queues.values().flat_map(|queue| &queue.writes)
    }

    pub fn push(&mut self, pending: PendingWrite) {
        let queue = self.queues.entry(pending.client).or_insert_with(|| {
            self.order.insert((self.served, pending.client));
            Queue::default()
        });
        queue.bytes += pending.write.size_bytes();
        let place = match priority(&pending) {
            Some(own) => queue.writes.partition_point(|it| priority(it).is_some_and(|other| other <= own)),
            None => queue.writes.len(),
        };
        queue.writes.insert(place, pending);
    }

    /// Takes the next write. The caller must call [`Backlog::charge`] once the write's cost is known.
    pub fn pop(&mut self) -> Option<PendingWrite> {
        let client;
        (self.served, client) = self.order.pop_first()?;
        let queue = self.queues.get_mut(&client).expect("only a client with a queue is in the order");
        let pending = queue.writes.pop_front().expect("an empty queue is dropped");
        queue.bytes -= pending.write.size_bytes();
        Some(pending)
    }

    pub fn charge(&mut self, client: ClientId, work: usize) {
        if self.queues[&client].writes.is_empty() {
            self.queues.remove(&client);
        } else {
            self.order.insert((self.served + work as u64, client));
        }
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
