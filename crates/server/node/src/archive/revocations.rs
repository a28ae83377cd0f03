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

/// `None` if no store answers.
pub async fn read_revocations(node: &Arc<Node>) -> Option<BTreeSet<[u8; 32]>> {
    let archive = node.archive.clone();
    if archive.discards() {
        return Some(BTreeSet::new());
    }
    node.archive.spawn(async move { archive.stores.revocations().await }).await.ok()?
}
