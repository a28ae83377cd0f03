//! Getting a full store to work again.
//!
//! Files are usually deleted by the stored cursor, which stands still while a write fails. So after a failed write the follower goes
//! by the cluster's complete time instead, and does not write what it would only delete. If the cluster is gone, it keeps everything.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tollgate_client::Endpoint;
use tollgate_client::feed::{FeedCursor, FeedReader, OwnerFilter};
use tollgate_payment::LedgerId;
use tollgate_topology::IdRange;

use super::{MOST_LAG, earlier_by};

/// What the copiers and the upkeep tell each other.
#[derive(Default)]
pub(super) struct Shortage {
    has_write_failed: AtomicBool,
    /// In this ledger and epoch, payments before this time are no longer wanted.
    expired: watch::Sender<Option<(LedgerId, u32, u64)>>,
}

impl Shortage {
    pub fn note_failed_write(&self) {
        self.has_write_failed.store(true, Relaxed);
    }

    pub fn has_expired(&self, ledger: LedgerId, epoch: u32, time: u64) -> bool {
        self.expired
            .borrow()
            .is_some_and(|(of, within, before)| (of, within) == (ledger, epoch) && time < before)
    }
}

pub(super) struct Relief<'a> {
    shortage: &'a Shortage,
    endpoints: Vec<Endpoint>,
    keep_for: Duration,
    /// The cluster's cursors within the last `keep_for`, oldest first. There is at most one for each deletion.
    seen: VecDeque<(Instant, FeedCursor)>,
}

impl<'a> Relief<'a> {
    pub fn new(shortage: &'a Shortage, endpoints: Vec<Endpoint>, keep_for: Duration) -> Self {
        Self { shortage, endpoints, keep_for, seen: VecDeque::new() }
    }

    /// The time from which `keep_for` counts back in the epoch of the `stored` cursor.
    pub async fn present(&mut self, stored: &FeedCursor) -> u64 {
        let is_short = self.shortage.has_write_failed.swap(false, Relaxed);
        let present = if is_short { timeout(MOST_LAG, self.ask()).await.ok().flatten() } else { None };
        let Some(present) = present.filter(|it| is_same_epoch(it, stored)) else {
            return stored.complete_until();
        };
        let time = present.complete_until();
        self.note(present);
        time.max(stored.complete_until())
    }

    /// After a stop, ledger time runs faster than any clock. So a payment must be old by both.
    fn note(&mut self, present: FeedCursor) {
        self.seen.retain(|(_, earlier)| is_same_epoch(earlier, &present));
        while let Some((_, earlier)) = self.seen.pop_front_if(|(at, _)| at.elapsed() >= self.keep_for) {
            let before = earlier.complete_until().min(earlier_by(present.complete_until(), self.keep_for));
            let epoch = present.ledger().zip(present.epoch());
            self.shortage.expired.send_replace(epoch.map(|(ledger, epoch)| (ledger, epoch, before)));
        }
        self.seen.push_back((Instant::now(), present));
    }

    async fn ask(&self) -> Option<FeedCursor> {
        let present = FeedCursor::at_present(IdRange::ALL, u64::MAX);
        let mut reader = FeedReader::new(self.endpoints.clone(), present, OwnerFilter::default())
            .ok()?
            .skipping_archived();
        while reader.complete_until() == 0 {
            reader.next().await.ok()?;
        }
        Some(reader.cursor().clone())
    }
}

fn is_same_epoch(one: &FeedCursor, other: &FeedCursor) -> bool {
    (one.ledger(), one.epoch()) == (other.ledger(), other.epoch())
}
