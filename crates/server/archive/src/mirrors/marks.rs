//! The nodes' [marks](tollgate_topology::Mark) in several stores.
//!
//! A mark may be too low, but is never wrong. So each store is written by itself, and goes on getting marks while another
//! is down. A reader takes all that it finds.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_topology::{Incarnation, Marks, NodeId};

use super::{Mirror, Mirrors};
use crate::mark_files::nodes_with_marks;
use crate::{Error, Result};

/// How long a read waits for a store to be opened, and for the other stores once one has answered.
const PATIENCE: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(10);

impl Mirror {
    /// Adds to the marks of this start of a node, and deletes the node's files that are no longer needed. Call it regularly.
    pub async fn raise_marks(&self, own: (NodeId, Incarnation), marks: &Marks) -> Result<()> {
        self.marks.add(marks);
        self.check_unchanged().await?;
        self.call(|store| self.marks.write_and_tidy(store, own)).await
    }

    async fn exchange_marks(
        &self,
        own: (NodeId, Incarnation),
        marks: &Marks,
        of: &[NodeId],
    ) -> Result<Vec<Marks>> {
        self.marks.add(marks);
        self.check_unchanged().await?;
        self.call(|store| async move {
            self.marks.write(store, own, marks).await?;
            let others = BTreeSet::from_iter(of.iter().copied().filter(|&node| node != own.0));
            let others = try_join_all(others.into_iter().map(|node| self.marks.read(store, node)));
            let (own, others) = try_join(self.marks.read_back(store, own.0, marks), others).await?;
            Ok(others.into_iter().chain([own]).collect())
        })
        .await
    }

    /// The store need not be confirmed. That takes other nodes, and a copy of a store only has lower marks.
    async fn read_marks(&self, node: NodeId) -> Result<Marks> {
        let give_up_at = Instant::now() + PATIENCE;
        while self.opened().is_none() && Instant::now() < give_up_at {
            sleep(LOOK_EVERY).await;
        }
        self.marks.read(self.opened().ok_or(Error::Untrusted)?, node).await
    }
}

impl Mirrors {
    /// Durably adds `marks` to those of this start, and *then* reads the marks of every start of its node and of the nodes
    /// `of`. So of two callers that name each other, at least one sees the other's marks. It writes nothing if `marks` are
    /// there already, and callers share their writes.
    ///
    /// That holds only within one store, so it also says whether every store took part. Once one has, it waits for the others
    /// for at most `patience`. A store that has been replaced lacks the marks of nodes that are down, and is not enough by itself.
    pub async fn exchange_marks(
        &self,
        own: (NodeId, Incarnation),
        marks: &Marks,
        of: &[NodeId],
        patience: Duration,
    ) -> Result<(Marks, bool)> {
        let exchanges = self
            .stores
            .iter()
            .map(|store| async move { (store, store.exchange_marks(own, marks, of).await) });
        let mut exchanges = FuturesUnordered::from_iter(exchanges);
        let (mut all, mut finished, mut give_up_at, mut failure) =
            (Marks::default(), 0, None, Error::Untrusted);
        while let Some((store, read)) = match give_up_at {
            Some(at) => timeout_at(at, exchanges.next()).await.unwrap_or(None),
            None => exchanges.next().await,
        } {
            match read {
                Ok(read) => {
                    all.raise(read.iter().flat_map(Marks::iter));
                    finished += 1;
                    give_up_at = give_up_at.or((!store.is_write_only()).then(|| Instant::now() + patience));
                }
                Err(error) => failure = error,
            }
        }
        give_up_at.map(|_| (all, finished == self.stores.len())).ok_or(failure)
    }

    /// Makes the next exchange write a file in each store even if it has no new mark, unless another write succeeds first.
    pub fn demand_write_of_marks(&self) {
        self.stores.iter().for_each(|store| store.marks.demand_write());
    }

    /// Gives each store that has been replaced the marks that the others have. No node that is down would do so itself.
    pub(super) async fn copy_marks_to_new_stores(&self) -> Result<()> {
        let (new, known): (Vec<_>, Vec<_>) = self.stores.iter().partition(|store| store.is_write_only());
        for source in known {
            for node in source.read(nodes_with_marks).await? {
                let marks = source.read(|archive| source.marks.read(archive, node)).await?;
                for store in &new {
                    store.call(|archive| store.marks.copy_in(archive, node, &marks)).await?;
                }
            }
        }
        Ok(())
    }

    /// A node's marks in the stores that answer. `None` if none does.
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
