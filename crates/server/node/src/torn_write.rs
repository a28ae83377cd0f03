//! What a node does when the last write of its log was unreadable at start. A power cut leaves such a torn
//! write, but damage to an acknowledged write can look the same.
//!
//! The node rejoins as after any start, which restores the write from other replicas if it was committed.
//! Until then it refuses to be vouched for.

use std::{sync::Arc, time::Duration};

use tokio::{task::spawn_blocking, time::sleep};

use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub const WARNING: &str = "an unreadable write was cut off the end of this node's log, and it may have been an \
    acknowledged one. The node takes no vouch until it has caught up from its partners: see \"A torn write\" in the runbook";

/// Clears the record of the torn write once every replica has caught up.
pub async fn watch(node: Arc<Node>) {
    if !node.storage.has_torn_write() {
        return;
    }
    tracing::warn!("{WARNING}");
    while !node.lanes.stats().await.replicas.iter().all(|replica| replica.status.has_caught_up) {
        sleep(POLL_INTERVAL).await;
    }
    // A lane can report in the middle of a round. By its next report it has submitted that round's writes.
    sleep(POLL_INTERVAL).await;
    node.lanes.stats().await;
    _ = spawn_blocking(move || node.storage.dismiss_torn_write()).await;
    tracing::info!("caught up: nothing is missing because of the torn write");
}
