//! One reader of the feed, whose payments go to the follower's store.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep};
use tollgate_archive::{Store, Tail, Tails};
use tollgate_client::Endpoint;
use tollgate_client::feed::{Accepted, FeedCursor, FeedError, FeedPlace, FeedReader, OwnerFilter};

use super::Follower;
use super::shortage::Shortage;

/// With the size of a file, this bounds the memory. Beyond it the copier falls behind.
const WRITES_AT_ONCE: usize = 16;
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Copier {
    store: Store,
    shortage: Arc<Shortage>,
    reader: FeedReader,
    /// Earlier epochs are all in the archive, so their payments are left out.
    first_epoch: u32,
    batch: Batch,
    write_time: Interval,
    /// Each gives its number.
    writes: JoinSet<u64>,
    writes_begun: u64,
    /// The writes that are under way, oldest first.
    unfinished: VecDeque<Write>,
    /// The reader's cursor at some time when it had no batch.
    handed_over: FeedCursor,
}

/// What has been read, and not yet handed to a write.
#[derive(Default)]
struct Batch {
    epoch: u32,
    tails: Vec<Tail>,
    bytes: usize,
    latest: u64,
}

struct Write {
    number: u64,
    began: Instant,
    /// All that this cursor has passed is in earlier writes.
    before: FeedCursor,
}

impl Copier {
    pub fn new(
        follower: &Follower,
        endpoints: &[Endpoint],
        shortage: Arc<Shortage>,
        cursor: FeedCursor,
        first_epoch: u32,
    ) -> Result<Self> {
        let mut write_time = interval(follower.write_every);
        write_time.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            store: follower.store.clone(),
            shortage,
            reader: FeedReader::new(endpoints.to_vec(), cursor.clone(), OwnerFilter::default())?
                .skipping_archived(),
            first_epoch,
            batch: Batch::default(),
            write_time,
            writes: JoinSet::new(),
            writes_begun: 0,
            unfinished: VecDeque::new(),
            handed_over: cursor,
        })
    }

    /// How far it has read.
    pub fn read(&self) -> &FeedCursor {
        self.reader.cursor()
    }

    /// The store has confirmed every payment that was read before this cursor, unless it was too old to keep.
    pub fn stored(&self) -> &FeedCursor {
        self.unfinished.front().map_or(&self.handed_over, |write| &write.before)
    }

    /// How long the oldest unfinished write has taken so far.
    pub fn longest_write(&self) -> Duration {
        self.unfinished.front().map_or(Duration::ZERO, |write| write.began.elapsed())
    }

    pub fn trouble(&self) -> Option<&str> {
        self.reader.trouble()
    }

    /// Does the next piece of work. It is safe to cancel, and fails only if the feed refuses the reader.
    pub async fn step(&mut self) -> Result<(), FeedError> {
        let has_room = self.writes.len() < WRITES_AT_ONCE;
        tokio::select! {
            read = self.reader.next_of_shard(), if has_room => {
                if let Some((place, payments)) = read? {
                    self.add(place, payments);
                }
            }
            _ = self.write_time.tick(), if has_room => self.hand_over(),
            Some(number) = self.writes.join_next() => {
                let number = number.expect("a write does not panic");
                self.unfinished.retain(|write| write.number != number);
            }
        }
        Ok(())
    }

    fn add(&mut self, place: FeedPlace, payments: Vec<Accepted>) {
        let Some(first) = payments.first().filter(|_| place.epoch >= self.first_epoch) else { return };
        if place.epoch != self.batch.epoch {
            self.write_batch();
        }
        let batch = &mut self.batch;
        batch.epoch = place.epoch;
        batch.bytes += payments.iter().map(|it| it.signed.len()).sum::<usize>();
        batch.latest = payments.iter().map(|it| it.timestamp).fold(batch.latest, u64::max);
        batch.tails.push(Tail { range: place.range, after: first.serial - 1, payments, is_last: false });
        if batch.bytes >= Tail::FILE_BYTES {
            self.hand_over();
        }
    }

    fn hand_over(&mut self) {
        self.write_batch();
        self.handed_over = self.read().clone();
    }

    fn write_batch(&mut self) {
        let Some(ledger) = self.read().ledger().filter(|_| !self.batch.tails.is_empty()) else { return };
        let (batch, number) = (std::mem::take(&mut self.batch), self.writes_begun);
        self.writes_begun += 1;
        self.unfinished.push_back(Write { number, began: Instant::now(), before: self.handed_over.clone() });
        let to = Tails::of(self.store.clone(), ledger, batch.epoch);
        let shortage = self.shortage.clone();
        self.writes.spawn(async move {
            while !shortage.has_expired(ledger, batch.epoch, batch.latest) {
                let Err(error) = to.write_while_mounted(&batch.tails, batch.latest).await else {
                    return number;
                };
                tracing::warn!("cannot write to the store, and will try again: {error}");
                shortage.note_failed_write();
                sleep(RETRY_AFTER).await;
            }
            tracing::warn!("leaving out payments that have grown older than `--keep` while the store failed");
            number
        });
    }
}
