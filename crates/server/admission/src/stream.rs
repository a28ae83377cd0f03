//! An admitted stream: where its responses go, and the accounts that its requests count against.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tollgate_api::{Replier, Tag};
use tollgate_payment::{Backend, ClientResponse, RetryReason};
use tollgate_topology::ClientId;

use crate::{meters::Meters, suspicion::Suspicion};

/// What the node holds for a stream, a client, or all of them.
#[derive(Default)]
pub struct MemoryAccount {
    /// The cost of the admitted requests that are not yet answered.
    held: AtomicU64,
    suspicion: Mutex<Suspicion>,
}

impl MemoryAccount {
    pub fn held(&self) -> u64 {
        self.held.load(Relaxed)
    }
}

/// One gRPC stream, one HTTP batch, or all of a client's single calls.
pub struct AdmittedStream {
    /// Unique in this process.
    pub number: u64,
    /// The ID by which shards divide their queues fairly. Without credentials, each stream gets its own.
    pub party: ClientId,
    pub(super) replier: Replier,
    pub(super) own: MemoryAccount,
    /// Payments that were refused as overloaded after leaving the queue, and that the queue still counts as
    /// served.
    pub(super) refused_after_queue: AtomicU64,
    pub(super) client: Arc<MemoryAccount>,
    pub(super) node: Arc<MemoryAccount>,
    pub(super) meters: Arc<Meters>,
}

impl AdmittedStream {
    /// Answers requests that have left the queue, and whose costs add up to `cost`. Those refused as
    /// overloaded do not count as served. Otherwise a flood that is refused quickly would look like a stream
    /// that is served in full.
    pub fn answer(&self, responses: Vec<(Tag, ClientResponse)>, cost: u64) {
        let verdicts = responses.iter().filter(|(_, answer)| matches!(answer, ClientResponse::Submit(_)));
        let retries = verdicts.filter_map(|(_, answer)| answer.retry());
        let refused_after_queue = retries.filter(|retry| retry.reason == RetryReason::Overloaded).count();
        self.refused_after_queue.fetch_add(refused_after_queue as u64, Relaxed);
        self.dismiss(responses, cost);
    }

    /// Sends the responses to admitted requests, and releases their memory.
    pub(super) fn dismiss(&self, responses: Vec<(Tag, ClientResponse)>, cost: u64) {
        if !responses.is_empty() {
            self.accounts().for_each(|account| _ = account.held.fetch_sub(cost, Relaxed));
            self.meters.count(&responses);
            self.replier.send(responses);
        }
    }

    pub(crate) fn suspicion(&self) -> Suspicion {
        *self.own.suspicion.lock()
    }

    /// Records how many signatures the stream's genuine and forged payments had.
    pub(crate) fn judge(&self, genuine: usize, forged: usize, backend: Backend) {
        for account in [&self.own, &*self.client] {
            account.suspicion.lock().note(genuine, forged, backend);
        }
    }

    /// Starts with the client's suspicion, so that a forger gains nothing by opening another stream.
    pub(super) fn inherit_suspicion(&self) {
        *self.own.suspicion.lock() = *self.client.suspicion.lock();
    }

    pub(super) fn hold(&self, cost: u64) {
        self.accounts().for_each(|account| _ = account.held.fetch_add(cost, Relaxed));
    }

    fn accounts(&self) -> impl Iterator<Item = &MemoryAccount> {
        [&self.own, &*self.client, &*self.node].into_iter()
    }
}
