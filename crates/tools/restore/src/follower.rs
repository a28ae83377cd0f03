//! The follower: a reader of the feed that keeps the last minutes' payments in a store of its own, as [tails](Tail).
//!
//! It keeps no cursor. Each start reads a little of the past again, since a restore takes each payment once however many
//! tails have it, and knows by their serials which are missing.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tollgate_archive::{Store, Tail, Tails};
use tollgate_client::Endpoint;
use tollgate_client::feed::{FeedCursor, FeedReader, OwnerFilter};
use tollgate_topology::{IdRange, Timestamp};

/// Several intervals between uploads, so that a start leaves no gap after the archive.
const READ_BACK: Duration = Duration::from_secs(60);
/// With the size of a file, this bounds the memory. Beyond it the follower falls behind.
const WRITES_AT_ONCE: usize = 16;
const RETRY_AFTER: Duration = Duration::from_secs(1);
const UPKEEP_EVERY: Duration = Duration::from_secs(30);

pub struct Follower {
    pub store: Store,
    /// The longest that a payment waits to be written.
    pub write_every: Duration,
    pub keep_for: Duration,
}

/// What has been read, and not yet handed to a write.
#[derive(Default)]
struct Batch {
    tails: Vec<Tail>,
    bytes: usize,
    latest: u64,
}

impl Follower {
    /// It outlasts any outage of the cluster or the store, and ends only if the feed refuses it.
    pub async fn run(&self, endpoints: Vec<Endpoint>, now: Timestamp) -> Result<Infallible> {
        let cursor = FeedCursor::new(IdRange::ALL, now.0.saturating_sub(READ_BACK.as_micros() as u64));
        let mut reader = FeedReader::new(endpoints, cursor, OwnerFilter::default())?;
        let (mut batch, mut writes) = (Batch::default(), JoinSet::new());
        let (mut write_time, mut upkeep_time) = (interval(self.write_every), interval(UPKEEP_EVERY));
        write_time.set_missed_tick_behavior(MissedTickBehavior::Delay);
        upkeep_time.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The store's part for the epoch that is being read.
        let mut folder: Option<(u32, Tails)> = None;
        loop {
            let is_due = tokio::select! {
                read = reader.next_of_shard() => {
                    let Some((place, payments)) = read? else { continue };
                    if folder.as_ref().is_none_or(|(epoch, _)| *epoch != place.epoch) {
                        let ledger = reader.cursor().ledger().expect("the first batch names it");
                        tracing::info!(%ledger, epoch = place.epoch, "following");
                        let next = Tails::of(self.store.clone(), ledger, place.epoch);
                        if let Some((_, tails)) = folder.replace((place.epoch, next)) {
                            writes.spawn(std::mem::take(&mut batch).write(tails));
                        }
                        upkeep_time.reset_immediately();
                    }
                    if let Some(after) = payments.first().map(|it| it.serial - 1) {
                        batch.add(Tail { range: place.range, after, payments, is_last: false });
                    }
                    batch.bytes >= Tail::FILE_BYTES
                }
                _ = write_time.tick(), if !batch.tails.is_empty() => true,
                _ = upkeep_time.tick() => {
                    reader.trouble().inspect(|trouble| tracing::warn!("trying again after {trouble}"));
                    if let Some((_, tails)) = &folder {
                        writes.spawn(self.keep_up(tails.clone(), reader.complete_until()));
                    }
                    false
                }
            };
            if let Some((_, tails)) = folder.as_ref().filter(|_| is_due) {
                writes.spawn(std::mem::take(&mut batch).write(tails.clone()));
            }
            while writes.try_join_next().is_some() {}
            if writes.len() >= WRITES_AT_ONCE {
                writes.join_next().await;
            }
        }
    }

    /// Leaves a sign of life, by which a restore knows the store, and deletes what is old. While a shard stands still, so does
    /// `complete_until`, and nothing more is deleted.
    fn keep_up(&self, tails: Tails, complete_until: u64) -> impl Future<Output = ()> + use<> {
        let old = complete_until.saturating_sub(self.keep_for.as_micros() as u64);
        async move {
            let upkeep = async { tails.write(&[], complete_until).await.and(tails.delete_before(old).await) };
            upkeep.await.unwrap_or_else(|error| tracing::warn!("cannot use the store: {error}"));
        }
    }
}

impl Batch {
    fn add(&mut self, tail: Tail) {
        self.bytes += tail.payments.iter().map(|it| it.signed.len()).sum::<usize>();
        self.latest = tail.payments.iter().map(|it| it.timestamp).fold(self.latest, u64::max);
        self.tails.push(tail);
    }

    async fn write(self, to: Tails) {
        while let Err(error) = to.write(&self.tails, self.latest).await {
            tracing::warn!("cannot write to the store, and will try again: {error}");
            sleep(RETRY_AFTER).await;
        }
    }
}
