//! Keeping the databases' hooks and their [copies](super::locker) alike, since the feed cannot bring a hook back.
//!
//! An owner's are merged before each of its requests, and before anything is sent to it from a database that may have gone
//! back, or from a row that was edited. A change is confirmed only once a store has it. A [patrol](super::patrol) looks after the other owners.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use tokio::sync::{Mutex, Notify, Semaphore};
use tokio::time::{Instant, timeout};
use tollgate_client::{Client, Error};
use tollgate_index_store::{HookId, Layout, newest_versions};
use tollgate_payment::PublicKey;

use super::locker::{Key, Locker, Reach};
use crate::opening::within_time;
use crate::{ASK_WITHIN, Index};

/// More would take all of a node's turns from the requests.
const SENDERS_AT_ONCE: usize = 4;
const MOST_TRIES: usize = 8;

pub(crate) struct Copies {
    pub(super) locker: Locker,
    /// Has the patrol merge all owners.
    pub(super) doubts: Notify,
    /// By a key's first byte. Two merges for one owner could replace each other's copies.
    turns: [Mutex<()>; 256],
    senders: Semaphore,
    /// The nodes gave this index no locker when it last asked.
    is_denied: AtomicBool,
    /// One for each database.
    merged: Vec<parking_lot::Mutex<Merged>>,
}

/// The owners that have been merged since their database was last doubted.
struct Merged {
    since: Instant,
    /// When the first such merge ended.
    owners: HashMap<PublicKey, Instant>,
}

impl Merged {
    fn none() -> Self {
        Self { since: Instant::now(), owners: HashMap::new() }
    }
}

impl Copies {
    pub fn new(client: Client, token: Option<&str>, databases: usize) -> Self {
        Self {
            locker: Locker::new(client, token.unwrap_or_default()),
            doubts: Notify::new(),
            turns: std::array::from_fn(|_| Mutex::default()),
            senders: Semaphore::new(SENDERS_AT_ONCE),
            is_denied: AtomicBool::new(false),
            merged: (0..databases).map(|_| Merged::none().into()).collect(),
        }
    }

    /// Call it when the database may have come back old or empty.
    pub fn doubt(&self, database: usize) {
        *self.merged[database].lock() = Merged::none();
        self.doubts.notify_one();
    }

    /// Call it when one of the owner's rows was edited. Without a locker there is no copy to ask, so the edit stands.
    pub(super) fn doubt_owner(&self, owner: PublicKey) {
        if !self.is_denied.load(Relaxed) {
            self.merged_with(owner).owners.remove(&owner);
        }
    }

    /// Whether a hook that was read from the database after this time can be believed.
    pub fn was_merged_by(&self, owner: PublicKey, time: Instant) -> bool {
        self.merged_with(owner).owners.get(&owner).is_some_and(|ended| *ended <= time)
    }

    fn note_merge(&self, owner: PublicKey, began: Instant) {
        let mut merged = self.merged_with(owner);
        if began >= merged.since {
            merged.owners.entry(owner).or_insert_with(Instant::now);
        }
    }

    fn merged_with(&self, owner: PublicKey) -> parking_lot::MutexGuard<'_, Merged> {
        self.merged[Layout::database_of(&owner, self.merged.len())].lock()
    }
}

/// Why an owner's hooks are merged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Occasion {
    /// This leaves any writing to the patrol, so a full store stops no delivery.
    Reading,
    Patrol,
    /// This always writes, so that a store which only reads stops the change before it is made.
    BeforeChange,
    AfterChange(HookId),
}

/// Fails unless some store has served it, or the nodes give this index no locker.
pub(crate) async fn merge_owner(index: &Index, owner: PublicKey, occasion: Occasion) -> Result<()> {
    let began = Instant::now();
    let merge = merge(index, index.copies.locker.key_of(owner), Some(owner), &[], occasion);
    let Err(error) = timeout(ASK_WITHIN, merge).await.context("no store has answered in time").flatten()
    else {
        return Ok(());
    };
    if matches!(occasion, Occasion::AfterChange(_)) {
        index.copies.doubts.notify_one();
    }
    if !matches!(error.downcast_ref(), Some(Error::Denied(_))) {
        return Err(error);
    }
    index.copies.is_denied.store(true, Relaxed);
    index.copies.note_merge(owner, began);
    Ok(())
}

pub(super) async fn merge_for_sender(index: &Index, owner: PublicKey) -> Result<()> {
    let _turn = timeout(ASK_WITHIN, index.copies.senders.acquire()).await??;
    if index.copies.was_merged_by(owner, Instant::now()) {
        return Ok(());
    }
    merge_owner(index, owner, Occasion::Reading).await
}

/// Passes over the owners of the `unusable` databases.
pub(super) async fn merge(
    index: &Index,
    key: Key,
    owner: Option<PublicKey>,
    unusable: &[usize],
    occasion: Occasion,
) -> Result<Reach> {
    let (locker, _turn) = (&index.copies.locker, index.copies.turns[usize::from(key[0])].lock().await);
    for _ in 0..MOST_TRIES {
        let (began, stored) = (Instant::now(), locker.get(key).await?);
        index.copies.is_denied.store(false, Relaxed);
        let Some(owner) = owner.or(stored.copies.iter().flatten().next().map(|it| it.0)) else {
            return Ok(stored.reach);
        };
        let number = Layout::database_of(&owner, index.databases.len());
        if unusable.contains(&number) {
            return Ok(stored.reach);
        }
        let newest = newest_versions(stored.copies.iter().flatten().map(|it| &it.1));
        let mut merged =
            (owner, within_time(number, index.databases[number].merge_hooks(owner, &newest)).await?);
        index.copies.note_merge(owner, began);
        if let Occasion::AfterChange(id) = occasion {
            merged.1.entry(id).and_modify(|it| it.is_first_hand = true);
        }
        let is_stored = merged.1.is_empty() || stored.copies.iter().all(|it| it.as_ref() == Some(&merged));
        if is_stored && occasion != Occasion::BeforeChange {
            return Ok(stored.reach);
        }
        if occasion == Occasion::Reading {
            index.copies.doubts.notify_one();
            return Ok(stored.reach);
        }
        if let Some(reach) = locker.put(&merged, stored).await? {
            return Ok(reach);
        }
    }
    bail!("other processes keep replacing a copy")
}
