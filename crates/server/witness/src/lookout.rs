//! A witness's second opinion on a node's store.
//!
//! Clones of the stores' whole servers look like the stores to nodes that have all mounted them. A witness that has the true
//! stores does not see those nodes' probes.

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{OnceCell, Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tollgate_archive::{Archive, ArchiveLimits, Error, Probe};
use tollgate_mesh::{Channel, Messages};
use tollgate_pki::{Identity, Role};

use crate::operator::exchange;
use crate::wire::{Reply, Request};
use crate::{ClusterId, StoreOpener};

const LOOKS_AT_ONCE: usize = 64;
/// For the dial and the reply, besides the look itself.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ProbeSearch {
    pub probe: Probe,
    /// The store's number at the node. A witness may have its stores in another order.
    pub store: u32,
    pub patience_ms: u32,
}

impl ProbeSearch {
    /// Whether the witness at `address` finds the probe in a store, or `None` if it can read none. Format 26 must be in use.
    pub async fn at(
        self,
        (identity, from): (&Identity, IpAddr),
        cluster: ClusterId,
        address: &str,
    ) -> io::Result<Option<bool>> {
        let patience = self.patience() + ANSWER_WITHIN;
        let ask = async {
            let reader = Channel::dial(identity, from, address, Role::Witness, cluster).await?;
            exchange(reader, Request::SeekProbe(self), patience).await
        };
        match timeout(patience, ask).await?? {
            Reply::SeesProbe(sees) => Ok(sees),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    fn patience(&self) -> Duration {
        Duration::from_millis(self.patience_ms.into())
    }
}

pub(crate) struct Lookout {
    cluster: ClusterId,
    stores: Vec<(StoreOpener, OnceCell<Archive>)>,
    looks: Semaphore,
    /// That of the copies, since no store may hold up the thread of the marks.
    runtime: tokio::runtime::Handle,
}

impl Lookout {
    pub fn new(cluster: ClusterId, stores: &[StoreOpener]) -> Arc<Self> {
        let stores = stores.iter().map(|store| (store.clone(), OnceCell::new())).collect();
        let (looks, runtime) = (Semaphore::new(LOOKS_AT_ONCE), tokio::runtime::Handle::current());
        Arc::new(Self { cluster, stores, looks, runtime })
    }

    pub fn answer(self: &Arc<Self>, channel: Arc<Channel>, search: ProbeSearch) {
        let (this, (verdict, so_far)) = (self.clone(), watch::channel(None));
        // It runs to its end, so that a mount that hangs is opened by one thread at a time.
        let look = self.runtime.spawn(async move { this.look(search, verdict).await });
        self.runtime.spawn(async move {
            _ = timeout(search.patience(), look).await;
            let sees = *so_far.borrow();
            channel.answer(&Messages::of(&Reply::SeesProbe(sees)));
        });
    }

    /// A store that fails or hangs has no say. A node that shares both is still seen in the other.
    async fn look(&self, search: ProbeSearch, verdict: watch::Sender<Option<bool>>) {
        let (Ok(_permit), count) = (self.looks.try_acquire(), self.stores.len()) else { return };
        let mut unasked = (0..count).map(|step| (search.store as usize + step) % count);
        let mut looks = FuturesUnordered::new();
        loop {
            looks.extend(unasked.next().map(|number| self.has(number, search.probe)));
            let next = match unasked.len() {
                0 => Ok(looks.next().await),
                _ => timeout(search.patience() / 2, looks.next()).await,
            };
            if let Ok(Some(Ok(has))) = next {
                verdict.send_replace(Some(has));
            }
            if matches!(next, Ok(None | Some(Ok(true)))) {
                return;
            }
        }
    }

    async fn has(&self, number: usize, probe: Probe) -> anyhow::Result<bool> {
        let ((opener, opened), ClusterId { ledger, epoch }) = (&self.stores[number], self.cluster);
        let open = opener.open.clone();
        let opening = opened.get_or_try_init(|| async move {
            let store = spawn_blocking(move || open()).await??;
            anyhow::Ok(Archive::open(store, ledger, epoch, ArchiveLimits::default()).await?)
        });
        let archive = opening.await?;
        match archive.check_probe(probe).await {
            Err(Error::NotShared { .. }) => Ok(archive.check_present().await.map(|()| false)?),
            seen => Ok(seen.map(|()| true)?),
        }
    }
}
