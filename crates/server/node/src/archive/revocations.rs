//! Recording revoked tokens in the archive, and reading them, for when a voter's disk [has forgotten one](crate::confirmation).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::node::Node;

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// The task ends when every store has the revocation. It goes on if nobody waits for it.
pub fn record_revocation(node: &Node, token_sha256: [u8; 32]) -> JoinHandle<()> {
    let archive = node.archive.clone();
    node.archive.spawn(async move {
        while !archive.discards() && archive.stores.record_revocation(&token_sha256).await.is_err() {
            sleep(RETRY_AFTER).await;
        }
    })
}

/// Gives every store each revocation that the node's view has, from its start on. So a revocation reaches the archive if any
/// node that has saved it runs, whatever became of the command, and even while the directory has no leader.
pub async fn record_revocations_of_views(node: Arc<Node>) {
    let (mut views, mut recorded) = (node.view.subscribe(), BTreeSet::new());
    while !node.archive.discards() && views.wait_for(|view| !view.revoked.is_subset(&recorded)).await.is_ok()
    {
        let (archive, hashes) = (node.archive.clone(), &views.borrow().revoked - &recorded);
        let record = async move { archive.stores.record_revocations(&hashes).await.map(|()| hashes) };
        match node.archive.spawn(record).await {
            Ok(Ok(hashes)) => recorded.extend(hashes),
            _ => sleep(RETRY_AFTER).await,
        }
    }
}

/// Has the node refuse the tokens that any store lists. Returns whether enough stores have answered for that to be all of them.
pub async fn read_revocations(node: &Arc<Node>) -> bool {
    let reader = node.clone();
    let read = async move {
        let Node { archive, config, keyring, .. } = &*reader;
        let is_new = |store: usize, identity: &str| archive.known.is_new(store, identity);
        let ban = |revoked| {
            // After a restore, the saved credentials may have no admin but one that has since been revoked.
            if !config.trust_saved_credentials {
                keyring.write().ban(revoked);
            }
        };
        archive.stores.read_revocations(is_new, ban).await
    };
    node.archive.discards() || node.archive.spawn(read).await.unwrap_or(false)
}
