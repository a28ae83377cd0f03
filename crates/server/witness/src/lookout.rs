//! A witness's second opinion on a node's store.
//!
//! Clones of the stores' whole servers look like the stores to nodes that have all mounted them. A witness that has the true
//! stores sees neither those nodes' probes nor what they write.

use std::{io, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{OnceCell, Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tollgate_archive::{Archive, ArchiveLimits, Error, Probe, Written};
use tollgate_mesh::{Caller, Channel, Messages};

use crate::wire::{Reply, Request};
use crate::{ClusterId, StoreOpener};

/// In each store, so that one which hangs takes none from the others.
const LOOKS_AT_ONCE: usize = 64;
/// For the dial and the reply, besides the look itself.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// Something that a node has put in its stores.
#[derive(Debug, Clone)]
pub enum Sought {
    Probe(Probe),
    /// Format 27 must be in use.
    Written(Written),
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Look {
    /// The store's number at the node. A witness may have its stores in another order.
    pub store: u32,
    pub patience_ms: u32,
}

impl Look {
    /// Whether the witness at `address` finds it in a store, or `None` if it can read none.
    pub async fn at(
        self,
        sought: Sought,
        caller: &Caller,
        cluster: ClusterId,
        address: &str,
    ) -> io::Result<Option<bool>> {
        let request = match sought {
            Sought::Probe(probe) => Request::SeekProbe(probe, self),
            Sought::Written(written) => Request::SeekWritten(written, self),
        };
        match timeout(self.patience() + ANSWER_WITHIN, caller.ask_witness(address, &cluster, &request))
            .await??
        {
            Reply::Sees(sees) => Ok(sees),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    fn patience(&self) -> Duration {
        Duration::from_millis(self.patience_ms.into())
    }
}

pub(crate) struct Lookout {
    cluster: ClusterId,
    stores: Vec<(StoreOpener, OnceCell<Archive>, Semaphore)>,
    /// That of the copies, since no store may hold up the thread of the marks.
    runtime: tokio::runtime::Handle,
}

impl Lookout {
    pub fn new(cluster: ClusterId, stores: &[StoreOpener]) -> Arc<Self> {
        let stores = stores.iter().map(|it| (it.clone(), OnceCell::new(), Semaphore::new(LOOKS_AT_ONCE)));
        Arc::new(Self { cluster, stores: stores.collect(), runtime: tokio::runtime::Handle::current() })
    }

    pub fn answer(self: &Arc<Self>, channel: Arc<Channel>, sought: Sought, search: Look) {
        let (this, (verdict, so_far)) = (self.clone(), watch::channel(None));
        // It runs to its end, so that a mount that hangs is opened by one thread at a time.
        let look = self.runtime.spawn(async move { this.look(&sought, search, verdict).await });
        self.runtime.spawn(async move {
            _ = timeout(search.patience(), look).await;
            let sees = *so_far.borrow();
            channel.answer(&Messages::of(&Reply::Sees(sees)));
        });
    }

    /// A store that fails or hangs has no say. A node that shares both is still seen in the other.
    async fn look(&self, sought: &Sought, search: Look, verdict: watch::Sender<Option<bool>>) {
        let count = self.stores.len();
        let mut unasked = (0..count).map(|step| (search.store as usize + step) % count);
        let mut looks = FuturesUnordered::new();
        loop {
            looks.extend(unasked.next().map(|number| self.has(number, sought, search)));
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

    async fn has(&self, number: usize, sought: &Sought, search: Look) -> anyhow::Result<bool> {
        let ((opener, opened, looks), ClusterId { ledger, epoch }) = (&self.stores[number], self.cluster);
        let _permit = timeout(search.patience(), looks.acquire()).await??;
        let open = opener.open.clone();
        let opening = opened.get_or_try_init(|| async move {
            let store = spawn_blocking(move || open()).await??;
            anyhow::Ok(Archive::open(store, ledger, epoch, ArchiveLimits::default()).await?)
        });
        let archive = opening.await?;
        let has = match sought {
            Sought::Probe(probe) => match archive.check_probe(*probe).await {
                Err(Error::NotShared { .. }) => false,
                seen => seen.map(|()| true)?,
            },
            Sought::Written(written) => archive.holds(written).await?,
        };
        Ok(has || archive.check_present().await.map(|()| false)?)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tollgate_archive::{ArchiveManifest, Store, names};
    use tollgate_payment::LedgerId;
    use tollgate_topology::{IdRange, NodeId};

    use super::*;

    #[tokio::test]
    async fn looks_that_hang_in_one_store_leave_the_other_its_say() {
        let (folder, ledger) = (tempfile::tempdir().unwrap(), LedgerId([7; 16]));
        let store = Store::directory(folder.path()).unwrap();
        Archive::create(&store, ArchiveManifest { ledger, period_seconds: 1 }, &[IdRange::ALL])
            .await
            .unwrap();
        let archive = Archive::open(store.clone(), ledger, 0, ArchiveLimits::default()).await.unwrap();
        let probe = Sought::Probe(archive.leave_probe(NodeId(1), 0).await.unwrap());
        std::fs::remove_dir_all(folder.path().join(names::PROBES)).unwrap();
        let (_mount, hang) = std::sync::mpsc::channel::<Store>();
        let hang = parking_lot::Mutex::new(hang);
        let hung = move || hang.lock().recv().map_err(|_| Error::Busy);
        let stores = [
            StoreOpener { location: "hung".into(), open: Arc::new(hung) },
            StoreOpener { location: "sound".into(), open: Arc::new(move || Ok(store.clone())) },
        ];
        let lookout = Lookout::new(ClusterId { ledger, epoch: 0 }, &stores);
        let search = |store| Look { store, patience_ms: 60_000 };
        let look = |_| Box::pin(lookout.look(&probe, search(0), watch::channel(None).0));
        let mut hanging = Vec::from_iter((0..LOOKS_AT_ONCE).map(look));
        assert!(hanging.iter_mut().all(|it| it.now_or_never().is_none()));

        let (verdict, mut so_far) = watch::channel(None);
        tokio::select! {
            () = lookout.look(&probe, search(1), verdict) => {}
            _ = so_far.changed() => {}
        }
        assert_eq!(*so_far.borrow(), Some(false));
    }
}
