//! A reader of the feed that keeps crashing, as an index with a database would.
//!
//! It stores its cursor together with the payments, at random moments. A crash loses whatever it read after that. It
//! then restarts from the stored cursor, using either all endpoints or only one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use hashbrown::HashSet;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tokio::{sync::watch, task::JoinHandle, time::timeout};
use tollgate_client::Endpoint;
use tollgate_client::feed::{Accepted, FeedCursor, FeedReader, IdRange, OwnerFilter};
use tollgate_payment::PaymentId;

use super::Harness;
use crate::record::RecordEntry;

/// The time allowed for reading the rest, once the cluster is healthy and idle.
const FINISH_WITHIN: Duration = Duration::from_secs(90);

pub(super) struct CrashingReader {
    /// It stops once it has stored everything up to this timestamp.
    stop_at: watch::Sender<u64>,
    task: JoinHandle<Result<FeedReadings>>,
}

#[derive(Default)]
struct FeedReadings {
    stored: Vec<PaymentId>,
    /// Every payment that the reader has been given since the scenario began, whether or not it was stored.
    seen: HashSet<PaymentId>,
    /// The highest watermark that each range has been given since the scenario began.
    watermarks: BTreeMap<IdRange, u64>,
    copies: u64,
    lives: u64,
}

impl Harness {
    /// Starts the reader. When the scenario closes, the checker compares what it has stored with the answers.
    pub fn read_feed(&mut self, endpoints: Vec<Endpoint>) {
        let (stop_at, stopping) = watch::channel(u64::MAX);
        let random = Xoshiro256PlusPlus::seed_from_u64(self.random.random());
        self.feed = Some(CrashingReader { stop_at, task: tokio::spawn(read(endpoints, random, stopping)) });
    }

    pub(super) async fn finish_feed(&mut self) -> Result<()> {
        let Some(CrashingReader { stop_at, task }) = self.feed.take() else { return Ok(()) };
        stop_at.send_replace(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64);
        let readings =
            timeout(FINISH_WITHIN, task).await.context("the feed does not reach the present")???;
        let record = &self.recording_client.record;
        record.write_all(readings.stored.iter().map(|&id| RecordEntry::Fed(id.into())));
        record.write(&RecordEntry::FeedRead);
        self.report.figure("fed", readings.stored.len() as f64);
        self.report.figure("feed_copies", readings.copies as f64);
        self.report.figure("feed_crashes", readings.lives as f64 - 1.0);
        Ok(())
    }
}

async fn read(
    endpoints: Vec<Endpoint>,
    mut random: Xoshiro256PlusPlus,
    stop_at: watch::Receiver<u64>,
) -> Result<FeedReadings> {
    let (mut readings, mut stored_cursor) = (FeedReadings::default(), FeedCursor::default().to_bytes());
    loop {
        readings.lives += 1;
        let count = if random.random_bool(0.5) { 1 } else { endpoints.len() };
        let chosen = Vec::from_iter(endpoints.sample(&mut random, count).cloned());
        let mut reader =
            FeedReader::new(chosen, FeedCursor::from_bytes(&stored_cursor)?, OwnerFilter::default())?;
        let seconds = if random.random_bool(0.2) { 2.0..8.0 } else { 0.0..1.5 };
        let crash_at = Instant::now() + Duration::from_secs_f64(random.random_range(seconds));
        let (mut unstored, mut store_at) = (Vec::new(), Instant::now());
        while Instant::now() < crash_at {
            let before = reader.cursor().clone();
            let payments = reader.next().await?;
            readings.check(&before, &payments, reader.cursor())?;
            unstored.extend(payments.iter().map(|payment| payment.id));
            if Instant::now() >= store_at {
                store_at = Instant::now() + Duration::from_millis(random.random_range(0..500));
                readings.stored.append(&mut unstored);
                stored_cursor = reader.cursor().to_bytes();
                if reader.complete_until() >= *stop_at.borrow() {
                    return Ok(readings);
                }
            }
        }
    }
}

impl FeedReadings {
    fn check(&mut self, before: &FeedCursor, payments: &[Accepted], after: &FeedCursor) -> Result<()> {
        ensure!(before.complete_until() <= after.complete_until(), "the feed's watermark has fallen");
        let is_in_order = payments.is_sorted_by(|a, b| a.serial + 1 == b.serial && a.timestamp < b.timestamp);
        ensure!(is_in_order, "a batch of the feed is not in its shard's order");
        for payment @ Accepted { id, timestamp, signed, .. } in payments {
            ensure!(PaymentId::of_submission(signed) == Some(*id), "{id} is fed with another's bytes");
            ensure!(!before.has_passed(payment) && after.has_passed(payment), "the cursor misplaces {id}");
            if !self.seen.insert(*id) {
                self.copies += 1;
            } else if let Some((range, watermark)) =
                self.watermarks.iter().find(|(range, watermark)| range.contains(id) && timestamp <= watermark)
            {
                anyhow::bail!(
                    "{id} has the timestamp {timestamp}, and came after the watermark {watermark} of {range}"
                );
            }
        }
        for place in after.places() {
            let highest = self.watermarks.entry(place.range).or_default();
            *highest = place.watermark.max(*highest);
        }
        Ok(())
    }
}
