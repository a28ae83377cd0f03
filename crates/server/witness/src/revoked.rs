//! The revoked certificates, as a process learns of them before it trusts any peer.
//!
//! Its own disk may be empty, or from before a removal. But every witness notes the revoked names among its marks, and so they
//! are in the witnesses' copies in the archive. If no store answers, a node asks the witnesses, and a witness holds a
//! [hearing](crate::hearing) of the nodes.

use std::{collections::BTreeSet, io, net::IpAddr, time::Duration};

use anyhow::{Context, Result};
use futures::future::{join_all, select_all};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tollgate_archive::{Archive, ArchiveLimits, WitnessCopy};
use tollgate_pki::Identity;
use tollgate_witness_rules::Record;

use crate::operator::exchange;
use crate::wire::{Reply, Request};
use crate::{ClusterId, StoreOpener, WitnessAddress};

/// Payments must go on without the archive, so a start cannot wait for it for long.
const READ_WITHIN: Duration = Duration::from_secs(2);
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// The names that the stores which answer show to be revoked, or `None` if there are stores and all are silent. Without a
/// `cluster`, it reads each store's last epoch.
pub async fn revoked_in_archive(
    stores: &[StoreOpener],
    cluster: Option<ClusterId>,
) -> Option<BTreeSet<String>> {
    let read = async |store: &StoreOpener| {
        let names = timeout(READ_WITHIN, read_copies(store, cluster)).await.context("it does not answer");
        let log = |error: &anyhow::Error| {
            tracing::info!("cannot read the revoked certificates at {}: {error:#}", store.location)
        };
        names.flatten().inspect_err(log).ok()
    };
    let lists = Vec::from_iter(join_all(stores.iter().map(read)).await.into_iter().flatten());
    (stores.is_empty() || !lists.is_empty()).then(|| lists.into_iter().flatten().collect())
}

/// Waits for the first of the `stores` to answer, however slow it is. There must be one.
pub(crate) async fn await_archive(stores: &[StoreOpener], cluster: ClusterId) -> BTreeSet<String> {
    select_all(stores.iter().map(|store| Box::pin(await_store(store, cluster)))).await.0
}

async fn await_store(store: &StoreOpener, cluster: ClusterId) -> BTreeSet<String> {
    loop {
        match read_copies(store, Some(cluster)).await {
            Ok(names) => return names,
            Err(_) => sleep(READ_AGAIN_AFTER).await,
        }
    }
}

/// The names that one witness refuses.
pub async fn revoked_at_witness(
    identity: &Identity,
    from: IpAddr,
    cluster: ClusterId,
    witness: &WitnessAddress,
) -> Result<BTreeSet<String>> {
    let ask = async {
        let reader = witness.dial(identity, from, cluster).await?;
        match exchange(reader, Request::Revoke(BTreeSet::new()), READ_WITHIN).await? {
            Reply::Revoked(names) => Ok(names),
            _ => Err(io::Error::from(io::ErrorKind::InvalidData)),
        }
    };
    Ok(timeout(READ_WITHIN, ask).await??)
}

async fn read_copies(store: &StoreOpener, cluster: Option<ClusterId>) -> Result<BTreeSet<String>> {
    let open = store.open.clone();
    let store = spawn_blocking(move || open()).await??;
    let (ledger, epoch) = match cluster {
        Some(ClusterId { ledger, epoch }) => (ledger, epoch),
        None => WitnessCopy::last_cluster(&store).await?,
    };
    let records = WitnessCopy::read_all(&store, ledger, epoch).await?;
    if records.is_empty() {
        // An unmounted store has no copies either.
        Archive::open(store, ledger, epoch, ArchiveLimits::default()).await?;
    }
    Ok(records.into_iter().filter_map(Record::into_revoked_name).collect())
}
