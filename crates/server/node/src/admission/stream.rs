//! Whose questions they are: the way back for their answers, and the accounts that they count against.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tollgate_api::{Replier, Tag};
use tollgate_payment::{ClientResponse, RetryReason};
use tollgate_topology::ClientId;

use crate::meters::Meters;

/// It takes this many good payments to live down one forgery.
const FORGERY: u64 = 256;
const SUSPECT_ABOVE: u64 = 4 * FORGERY;
const MOST_DISTRUST: u64 = 16 * FORGERY;

/// What the node holds for a stream, a client, or all of them.
#[derive(Default)]
pub struct MemoryAccount {
    /// The cost of the questions that were let in and are not yet answered.
    held: AtomicU64,
    distrust: AtomicU64,
}

impl MemoryAccount {
    pub fn held(&self) -> u64 {
        self.held.load(Relaxed)
    }

    fn judge(&self, genuine: u64, forged: u64) {
        let distrust = (self.distrust.load(Relaxed) + forged * FORGERY).saturating_sub(genuine);
        self.distrust.store(distrust.min(MOST_DISTRUST), Relaxed);
    }
}

/// One gRPC stream, or one single request.
pub struct AdmittedStream {
    /// Unique in this process.
    pub number: u64,
    /// Under this name shards share their queues.
    pub party: ClientId,
    pub(super) replier: Replier,
    pub(super) own: MemoryAccount,
    /// Questions that had their turn in vain, and that its queue still counts as served.
    pub(super) turned_away: AtomicU64,
    pub(super) client: Arc<MemoryAccount>,
    pub(super) node: Arc<MemoryAccount>,
    pub(super) meters: Arc<Meters>,
}

impl AdmittedStream {
    /// Answers questions that have had their turn, at this cost in all. Those that were then turned away were not
    /// served, or a flood that is refused quickly enough would pass for a stream that is served in full.
    pub fn answer(&self, responses: Vec<(Tag, ClientResponse)>, cost: u64) {
        let retries = responses.iter().filter_map(|(_, answer)| answer.retry());
        let turned_away = retries.filter(|retry| retry.reason == RetryReason::Overloaded).count();
        self.turned_away.fetch_add(turned_away as u64, Relaxed);
        self.dismiss(responses, cost);
    }

    /// Answers questions that were let in, whether or not they have had their turn.
    pub(super) fn dismiss(&self, responses: Vec<(Tag, ClientResponse)>, cost: u64) {
        if !responses.is_empty() {
            self.accounts().for_each(|account| _ = account.held.fetch_sub(cost, Relaxed));
            self.meters.count(&responses);
            self.replier.send(responses);
        }
    }

    /// Whether it has lately sent more forgeries than accidents explain.
    pub fn is_suspect(&self) -> bool {
        self.own.distrust.load(Relaxed) > SUSPECT_ABOVE
    }

    /// Takes note of how its signatures turned out.
    pub fn judge(&self, genuine: u64, forged: u64) {
        self.own.judge(genuine, forged);
        self.client.judge(genuine, forged);
    }

    /// A forger must not clear its name by opening another stream.
    pub(super) fn inherit_distrust(&self) {
        self.own.distrust.store(self.client.distrust.load(Relaxed), Relaxed);
    }

    pub(super) fn hold(&self, cost: u64) {
        self.accounts().for_each(|account| _ = account.held.fetch_add(cost, Relaxed));
    }

    fn accounts(&self) -> impl Iterator<Item = &MemoryAccount> {
        [&self.own, &*self.client, &*self.node].into_iter()
    }
}
