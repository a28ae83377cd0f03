//! Finding the owners whose hooks must be [merged](super::copies) though they ask for nothing.
//!
//! Those are the owners whose copies have changed, as by another index with the same token. All owners are merged when a
//! database may have gone back.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use super::copies::{Occasion, merge};
use super::locker::{Key, Reach, Stamp};
use crate::Index;
use crate::opening::within_time;

const OWNERS_AT_ONCE: usize = 4;
/// A listing is followed by one pause for every so many owners.
const PAUSE: Duration = Duration::from_secs(5);
const OWNERS_PER_PAUSE: usize = 10_000;
const MOST_PAUSES_AFTER_FAILURES: usize = 11;
/// This mends copies that every store has lost.
const MERGE_ALL_EVERY: Duration = Duration::from_secs(3600);
/// A store's clock may count whole seconds, so a copy can change just after it is read and yet keep its stamp.
const MERGES_PER_STAMP: u8 = 2;

/// How often each of the listed copies has been merged.
type Merges = HashMap<Key, (Stamp, u8)>;

pub(crate) async fn run(index: Arc<Index>) -> Result<()> {
    let (mut merges, mut all_due, mut failures) = (Merges::new(), Instant::now(), 0);
    loop {
        let takes_all = all_due <= Instant::now();
        if let Err(error) = pass(&index, &mut merges, takes_all).await {
            tracing::warn!("the webhooks and their copies in the archive may differ: {error:#}");
            failures = MOST_PAUSES_AFTER_FAILURES.min(failures + 1);
        } else {
            failures = 0;
            if takes_all {
                all_due = Instant::now() + MERGE_ALL_EVERY;
            }
        }
        sleep(PAUSE).await;
        let rest = PAUSE * failures.max(merges.len() / OWNERS_PER_PAUSE) as u32;
        if timeout(rest, index.copies.doubts.notified()).await.is_ok() {
            all_due = Instant::now();
        }
    }
}

/// A database or an owner that fails holds up no other.
async fn pass(index: &Index, merges: &mut Merges, takes_all: bool) -> Result<()> {
    let (locker, mut outcome, mut unusable) = (&index.copies.locker, Ok(()), Vec::new());
    let (listed, listed_in) = locker.list().await.context("cannot list the copies")?;
    if listed_in != Reach::All && listed.is_empty() {
        outcome = Err(anyhow!("a store cannot be listed, and the others have no copies"));
    }
    let count =
        |(key, stamp)| (key, merges.get(&key).copied().filter(|it| it.0 == stamp).unwrap_or((stamp, 0)));
    *merges = listed.into_iter().map(count).collect();
    let due = merges.iter().filter(|(_, it)| takes_all || it.1 < MERGES_PER_STAMP);
    let mut owners = BTreeMap::from_iter(due.map(|(key, _)| (*key, None)));
    let lists = index.databases.iter().enumerate().map(|(number, database)| {
        within_time(number, async move {
            if takes_all {
                database.owners_with_hooks().await
            } else {
                database.state().await.map(|_| Vec::new())
            }
        })
    });
    for (number, list) in join_all(lists).await.into_iter().enumerate() {
        match list {
            Ok(list) => owners.extend(list.into_iter().map(|owner| (locker.key_of(owner), Some(owner)))),
            Err(error) => {
                unusable.push(number);
                outcome = Err(error);
            }
        }
    }
    let merge = |(key, owner)| merge(index, key, owner, &unusable, Occasion::Patrol).map(move |it| (key, it));
    let mut ends = stream::iter(owners).map(merge).buffer_unordered(OWNERS_AT_ONCE);
    while let Some((key, end)) = ends.next().await {
        match end {
            // A store that is missing from the listing will change every stamp when it returns.
            Ok(reach) if reach >= listed_in => {
                _ = merges.entry(key).and_modify(|it| it.1 = it.1.saturating_add(1))
            }
            Ok(_) => outcome = Err(anyhow!("a store was missed")),
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}
