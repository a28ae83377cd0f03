//! The nodes' [marks](tollgate_topology::Mark) in several stores.
//!
//! A mark may be too low, but is never wrong. So each store is written by itself, and goes on getting marks while another
//! is down. A reader takes the highest that it finds.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_topology::{Marks, NodeId};

use super::{Mirror, Mirrors};
use crate::{Error, Result};

/// How long a read waits for a store to be opened, and for the other stores once one has answered.
const PATIENCE: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(10);

impl Mirror {
    /// Raises a node's marks in this store. Higher ones that are there stay: the node's disk may be old, or another
    /// process may have run as that node, and then those marks are the evidence.
    pub async fn raise_marks(&self, node: NodeId, marks: &Marks) -> Result<()> {
        let mut raised = self.call(|store| store.read_marks(node)).await?;
        raised.raise(marks.iter());
        self.call(|store| store.write_marks(node, &raised)).await
    }

    /// The store need not be confirmed. That takes other nodes, and a copy of a store only has lower marks.
    async fn read_marks(&self, node: NodeId) -> Result<Marks> {
        let give_up_at = Instant::now() + PATIENCE;
        while self.opened().is_none() && Instant::now() < give_up_at {
            sleep(LOOK_EVERY).await;
        }
        self.opened().ok_or(Error::Untrusted)?.read_marks(node).await
    }
}

impl Mirrors {
    /// A node's highest marks in the stores that answer. `None` if none does.
    pub async fn read_marks(&self, node: NodeId) -> Option<Marks> {
        let mut reads = FuturesUnordered::from_iter(self.stores.iter().map(|store| store.read_marks(node)));
        let mut highest = loop {
            if let Ok(marks) = reads.next().await? {
                break marks;
            }
        };
        let give_up_at = Instant::now() + PATIENCE;
        while let Ok(Some(read)) = timeout_at(give_up_at, reads.next()).await {
            highest.raise(read.unwrap_or_default().iter());
        }
        Some(highest)
    }
}
