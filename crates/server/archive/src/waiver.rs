//! Waiting for every store after most witnesses have restarted, and the operator's word that ends the wait for a lost one.
//!
//! "A store is down" looks just like "every disk has gone back, and only the silent store knows better". So only an operator can
//! let a cluster go on without it, by stating that no disk went back. That is said of the witnesses' present starts, so it does
//! nothing for a later restart.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, TryStreamExt};
use tokio::time::sleep;
use tollgate_archive_rules::names;
use tollgate_topology::Incarnation;

use crate::{Archive, Result, frame};

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Waiver {
    /// The incarnations of the witnesses, as their statuses show them.
    pub starts: BTreeSet<String>,
    /// How many stores are left. Each holds the waiver, and must still be read.
    pub stores: u32,
}

/// Which stores have been read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Heard {
    EveryStore,
    AllButTheWaived,
    TooFew,
}

impl Archive {
    /// It replaces any earlier one.
    pub async fn store_waiver(&self, waiver: &Waiver) -> Result<()> {
        self.store
            .replace(&names::waiver(self.epoch().number), frame::encode(self.ledger(), waiver).into())
            .await
    }
}

/// Runs one of the `reads` for each store, until all have ended or a waiver of these `starts` excuses the rest. A read gives its
/// store, or `None` if that has failed. An error ends them all.
pub async fn hear_stores<'a, E>(
    reads: impl IntoIterator<Item: Future<Output = Result<Option<&'a Archive>, E>>>,
    starts: &[Incarnation],
) -> Result<Heard, E> {
    let mut reads = FuturesUnordered::from_iter(reads);
    let (count, mut heard) = (reads.len(), Vec::new());
    while !reads.is_empty() {
        let read = tokio::select! {
            biased;
            read = reads.try_next() => read?,
            () = until_waived(&heard, starts) => return Ok(Heard::AllButTheWaived),
        };
        heard.extend(read.flatten());
    }
    Ok(if heard.len() == count {
        Heard::EveryStore
    } else if is_waived(&heard, starts).await {
        Heard::AllButTheWaived
    } else {
        Heard::TooFew
    })
}

async fn until_waived(heard: &[&Archive], starts: &[Incarnation]) {
    loop {
        sleep(LOOK_EVERY).await;
        if is_waived(heard, starts).await {
            return;
        }
    }
}

async fn is_waived(heard: &[&Archive], starts: &[Incarnation]) -> bool {
    let Some(first) = heard.first().filter(|_| !starts.is_empty()) else { return false };
    let (name, mut reads) = (names::waiver(first.epoch().number), Vec::new());
    for store in heard {
        reads.push(store.read_small::<Waiver>(&name));
    }
    let covers = |waiver: &Waiver| starts.iter().all(|start| waiver.starts.contains(&start.to_string()));
    let waivers = Vec::from_iter(join_all(reads).await.into_iter().flatten().flatten().filter(covers));
    waivers.iter().any(|waiver| waivers.len() >= waiver.stores as usize)
}
