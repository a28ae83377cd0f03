//! The follower's work on its store besides payments: its cursor, and deleting what is old. No payment waits for any of it.

use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tollgate_archive::{Store, Tails};
use tollgate_client::feed::FeedCursor;

use super::shortage::Relief;

/// Well below the interval between uploads, so that the saved cursor is nearly always still in the spools.
const SAVE_EVERY: Duration = Duration::from_secs(1);
const UPKEEP_EVERY: Duration = Duration::from_secs(30);
/// Deleting lists all that is kept. With so many passes while a file lives, the cost does not grow with `keep_for`.
const DELETIONS_PER_KEEP: u32 = 30;

/// The saved cursor of each ledger that has been followed into this store. It waits for as long as the store is down.
pub(super) async fn saved_cursors(store: &Store) -> Vec<FeedCursor> {
    loop {
        match Tails::read_cursors(store).await {
            Ok(saved) => return saved.iter().filter_map(|it| FeedCursor::from_bytes(it).ok()).collect(),
            Err(error) if error.is_transient() => {
                tracing::warn!("cannot read the saved cursor, and will try again: {error}")
            }
            Err(error) => {
                tracing::warn!("cannot use the saved cursor: {error}");
                return Vec::new();
            }
        }
        sleep(SAVE_EVERY).await;
    }
}

/// Keeps saving how far all is `stored`. While only watermarks move, that is seldom worth a write.
pub(super) async fn save_cursors(store: &Store, mut stored: watch::Receiver<FeedCursor>) -> Infallible {
    let (mut saved, mut saved_at) = (Vec::new(), Instant::now());
    loop {
        let (tails, cursor) = latest(store, &mut stored).await;
        let positions = Vec::from_iter(cursor.places().map(|it| (it.epoch, it.position, it.watermark > 0)));
        if positions != saved || saved_at.elapsed() >= UPKEEP_EVERY {
            match tails.write_cursor(&cursor.to_bytes()).await {
                Ok(()) => (saved, saved_at) = (positions, Instant::now()),
                Err(error) => tracing::warn!("cannot save the cursor, and will try again: {error}"),
            }
        }
        sleep(SAVE_EVERY).await;
    }
}

/// Keeps leaving a sign of life, by which a restore knows the store, and deleting what is old. While a shard stands still, so
/// does the complete time, and nothing more is deleted.
pub(super) async fn tidy(
    store: &Store,
    keep_for: Duration,
    mut relief: Relief<'_>,
    mut stored: watch::Receiver<FeedCursor>,
) -> Infallible {
    let mut deleted_at: Option<Instant> = None;
    loop {
        let (tails, cursor) = latest(store, &mut stored).await;
        let warn = |error| tracing::warn!("cannot use the store: {error}");
        // A store that is full refuses this, and needs the deletion all the more.
        tails.write(&[], cursor.complete_until()).await.unwrap_or_else(warn);
        if deleted_at.is_none_or(|it| it.elapsed() >= keep_for / DELETIONS_PER_KEEP) {
            deleted_at = Some(Instant::now());
            let time = super::earlier_by(relief.present(&cursor).await, keep_for);
            // After a stop, ledger time runs faster than any clock. So a file must be old by both.
            let written = SystemTime::now().checked_sub(keep_for).unwrap_or(SystemTime::UNIX_EPOCH);
            tails.delete_before(time, written).await.unwrap_or_else(warn);
        }
        _ = tokio::time::timeout(UPKEEP_EVERY, stored.wait_for(|it| it.epoch() != cursor.epoch())).await;
    }
}

/// Waits until the cursor names its ledger and epoch.
async fn latest(store: &Store, stored: &mut watch::Receiver<FeedCursor>) -> (Tails, FeedCursor) {
    loop {
        let cursor = stored.borrow_and_update().clone();
        if let Some((ledger, epoch)) = cursor.ledger().zip(cursor.epoch()) {
            return (Tails::of(store.clone(), ledger, epoch), cursor);
        }
        stored.changed().await.expect("the sender lives as long as the follower");
    }
}
