//! Recording revoked tokens in the archive, and reading them, for when a voter's disk has forgotten one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::archiver::Archiver;

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// The task ends when every store has the revocation. It goes on if nobody waits for it.
pub fn record_revocation(archiver: &Archiver, token_sha256: [u8; 32]) -> JoinHandle<()> {
    let archive = archiver.archive.clone();
    archiver.spawn(async move {
        while !archive.discards() && archive.stores.record_revocation(&token_sha256).await.is_err() {
            sleep(RETRY_AFTER).await;
        }
    })
}

/// Gives every store each revocation that the node's view has, from its start on. So a revocation reaches the archive if any
/// node that has saved it runs, whatever became of the command, and even while the directory has no leader.
pub async fn record_revocations_of_views(archiver: Arc<Archiver>) {
    let (mut views, mut recorded) = (archiver.view.clone(), BTreeSet::new());
    while !archiver.archive.discards()
        && views.wait_for(|view| !view.revoked.is_subset(&recorded)).await.is_ok()
    {
        let (archive, hashes) = (archiver.archive.clone(), &views.borrow().revoked - &recorded);
        let record = async move { archive.stores.record_revocations(&hashes).await.map(|()| hashes) };
        match archiver.spawn(record).await {
            Ok(Ok(hashes)) => recorded.extend(hashes),
            _ => sleep(RETRY_AFTER).await,
        }
    }
}

/// Gives `ban` the tokens that any store lists. Returns whether enough stores have answered for that to be all of them.
pub async fn read_revocations(
    archiver: &Archiver,
    ban: impl Fn(BTreeSet<[u8; 32]>) + Send + Sync + 'static,
) -> bool {
    let archive = archiver.archive.clone();
    let read = async move {
        let is_new = |store: usize, identity: &str| archive.known.is_new(store, identity);
        archive.stores.read_revocations(is_new, ban).await
    };
    archiver.archive.discards() || archiver.spawn(read).await.unwrap_or(false)
}
