//! The revoked certificates, as a process learns of them before it trusts any peer.
//!
//! Its own disk may be empty, or from before a removal. But every witness notes the revoked names among its marks, and so they
//! are in the witnesses' copies in the archive.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::{task::spawn_blocking, time::timeout};
use tollgate_archive::WitnessCopy;
use tollgate_witness_rules::Record;

use crate::{ClusterId, StoreOpener};

/// The first format in which witnesses know of revoked certificates.
pub const REVOCATIONS_FORMAT: u16 = 26;
/// Payments must go on without the archive, so a start cannot wait for it for long.
const READ_WITHIN: Duration = Duration::from_secs(2);

/// The names that the stores which answer show to be revoked. Without a `cluster`, it reads each store's last epoch.
pub async fn revoked_in_archive(stores: &[StoreOpener], cluster: Option<ClusterId>) -> BTreeSet<String> {
    let read = async |store: &StoreOpener| {
        let records = timeout(READ_WITHIN, read_copies(store, cluster)).await.context("it does not answer");
        records.flatten().unwrap_or_else(|error| {
            tracing::info!("cannot read the revoked certificates at {}: {error:#}", store.location);
            Vec::new()
        })
    };
    join_all(stores.iter().map(read))
        .await
        .into_iter()
        .flatten()
        .filter_map(Record::into_revoked_name)
        .collect()
}

async fn read_copies(store: &StoreOpener, cluster: Option<ClusterId>) -> Result<Vec<Record>> {
    let open = store.open.clone();
    let store = spawn_blocking(move || open()).await??;
    let (ledger, epoch) = match cluster {
        Some(ClusterId { ledger, epoch }) => (ledger, epoch),
        None => WitnessCopy::last_cluster(&store).await?,
    };
    Ok(WitnessCopy::read_all(&store, ledger, epoch).await?)
}
