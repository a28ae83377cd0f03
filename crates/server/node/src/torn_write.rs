//! A log whose last write was unreadable. A power cut leaves that, but so can damage to an acknowledged write.
//!
//! The node rejoins as after any start, which brings the write back if it counted. Until then it takes no vouch.

use std::{sync::Arc, time::Duration};

use tokio::{task::spawn_blocking, time::sleep};

use crate::node::Node;

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub const WARNING: &str = "an unreadable write was cut off the end of this node's log, and it may have been an \
    acknowledged one. The node takes no vouch until it has caught up from its partners: see \"A torn write\" in the runbook";

/// Lifts the doubt once every replica has caught up.
pub async fn watch(node: Arc<Node>) {
    if !node.storage.has_torn_write() {
        return;
    }
    tracing::warn!("{WARNING}");
    while !node.lanes.stats().await.replicas.iter().all(|replica| replica.status.has_caught_up) {
        sleep(LOOK_EVERY).await;
    }
    // A lane can report in the middle of a turn. By its next report it has submitted that turn's writes.
    sleep(LOOK_EVERY).await;
    node.lanes.stats().await;
    _ = spawn_blocking(move || node.storage.dismiss_torn_write()).await;
    tracing::info!("caught up: nothing is missing because of the torn write");
}
