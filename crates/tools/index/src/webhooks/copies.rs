//! Keeping the databases' hooks and their [copies](super::locker) alike, since the feed cannot bring a hook back.
//!
//! One owner's are merged around each of its requests. All are merged whenever that has failed, and whenever a database may
//! have gone back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tollgate_client::Client;
use tollgate_index_store::{HookVersions, Layout};
use tollgate_payment::PublicKey;

use super::locker::{Key, Locker};
use crate::Index;
use crate::opening::within_time;

/// A request waits no longer for the archive, so that hooks can be changed while that is down.
const MERGE_WITHIN: Duration = Duration::from_secs(2);
const OWNERS_AT_ONCE: usize = 4;
const LEAST_PAUSE: Duration = Duration::from_secs(5);
/// This mends copies that a store has lost, or that a late write has replaced.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

pub(crate) struct Copies {
    locker: Locker,
    doubts: Notify,
}

impl Copies {
    pub fn new(client: Client, token: Option<&str>) -> Self {
        Self { locker: Locker::new(client, token.unwrap_or_default()), doubts: Notify::new() }
    }

    /// Has all owners' hooks merged soon.
    pub fn doubt(&self) {
        self.doubts.notify_one();
    }
}

pub(crate) async fn merge_owner(index: &Index, owner: PublicKey) {
    let key = index.copies.locker.key_of(owner);
    if !matches!(timeout(MERGE_WITHIN, merge(index, key, Some(owner), &[])).await, Ok(Ok(()))) {
        index.copies.doubt();
    }
}

pub(crate) async fn run(index: Arc<Index>) -> Result<()> {
    let mut pause = LEAST_PAUSE;
    loop {
        _ = timeout(LONGEST_PAUSE, index.copies.doubts.notified()).await;
        while let Err(error) = merge_all(&index).await {
            tracing::warn!("the webhooks and their copies in the archive may differ: {error:#}");
            sleep(LEAST_PAUSE).await;
            _ = timeout(pause, index.copies.doubts.notified()).await;
            pause = (2 * pause).min(LONGEST_PAUSE / 60);
        }
        pause = LEAST_PAUSE;
        sleep(LEAST_PAUSE).await;
    }
}

/// A database or an owner that fails holds up no other.
async fn merge_all(index: &Index) -> Result<()> {
    let (locker, mut outcome, mut unusable) = (&index.copies.locker, Ok(()), Vec::new());
    let keys = locker.keys().await.context("cannot list the copies")?;
    let mut owners = BTreeMap::from_iter(keys.into_iter().map(|key| (key, None)));
    let lists = (0..index.databases.len()).map(|it| within_time(it, index.databases[it].owners_with_hooks()));
    for (number, list) in join_all(lists).await.into_iter().enumerate() {
        match list {
            Ok(list) => owners.extend(list.into_iter().map(|owner| (locker.key_of(owner), Some(owner)))),
            Err(error) => {
                unusable.push(number);
                outcome = Err(error);
            }
        }
    }
    let merges = stream::iter(owners).map(|(key, owner)| merge(index, key, owner, &unusable));
    let mut merges = merges.buffer_unordered(OWNERS_AT_ONCE);
    while let Some(merged) = merges.next().await {
        outcome = outcome.and(merged);
    }
    outcome
}

/// Passes over the owners of the `unusable` databases.
async fn merge(index: &Index, key: Key, owner: Option<PublicKey>, unusable: &[usize]) -> Result<()> {
    let copies = index.copies.locker.get(key).await?;
    let Some(owner) = owner.or(copies.iter().flatten().next().map(|it| it.0)) else { return Ok(()) };
    let (number, none) = (Layout::database_of(&owner, index.databases.len()), HookVersions::new());
    if unusable.contains(&number) {
        return Ok(());
    }
    let mut merged = (owner, HookVersions::new());
    for copy in &copies {
        let versions = copy.as_ref().map_or(&none, |it| &it.1);
        merged.1 = within_time(number, index.databases[number].merge_hooks(owner, versions)).await?;
    }
    if !merged.1.is_empty() && copies.iter().any(|it| it.as_ref() != Some(&merged)) {
        index.copies.locker.put(&merged).await?;
    }
    Ok(())
}
