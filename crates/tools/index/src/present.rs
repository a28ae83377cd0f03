//! Learning the ledger's present, and hurrying idle shards up to it.
//!
//! An answer is complete only up to the lowest watermark, and an idle shard moves its own every 5 s unless it is asked.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};
use tollgate_client::{Client, Error, Present};
use tollgate_payment::Expiry;

use crate::now_us;

/// An epoch, and a timestamp in it.
pub(crate) type Moment = (u32, u64);

const SECOND_US: u64 = 1_000_000;
const TRY_EVERY: Duration = Duration::from_millis(100);
const MOST_TRIES: usize = 10;

pub(crate) struct Clock {
    client: Client,
    /// The last answer to [`Self::present`], and when it was asked for.
    last: Mutex<Option<(Instant, Moment)>>,
    /// The second that every shard should pass.
    wanted: watch::Sender<u64>,
    shards: AtomicU32,
}

impl Clock {
    pub fn new(client: Client) -> Self {
        Self { client, last: Mutex::default(), wanted: watch::Sender::new(0), shards: AtomicU32::new(1) }
    }

    /// How many the ledger had when it was last asked.
    pub fn shards(&self) -> u32 {
        self.shards.load(Relaxed)
    }

    async fn ask(&self) -> Result<Present, Error> {
        self.client.present().await.inspect(|it| self.shards.store(it.shards() as u32, Relaxed))
    }

    /// No payment that was acked before the call is later. It asks every shard, so calls at the same time share that.
    pub async fn present(&self) -> Result<Moment, Error> {
        let called = Instant::now();
        let mut last = self.last.lock().await;
        if let Some((_, moment)) = last.filter(|(asked, _)| *asked >= called) {
            return Ok(moment);
        }
        Ok(last.insert((Instant::now(), self.ask().await?.latest())).1)
    }

    pub fn hurry_past(&self, timestamp_us: u64) {
        // A time that has yet to come would hide the earlier ones.
        let second = timestamp_us.min(now_us()) / SECOND_US;
        self.wanted.send_if_modified(|wanted| std::mem::replace(wanted, second.max(*wanted)) < second);
    }

    /// A shard logs its time when asked about a second that its leader knows to be over. The leader learns that a little
    /// late, so it is asked until it has.
    pub async fn run(&self) {
        let mut wanted = self.wanted.subscribe();
        wanted.mark_changed();
        while wanted.changed().await.is_ok() {
            let second = *wanted.borrow_and_update();
            let end_us = (second + 1) * SECOND_US;
            sleep(Duration::from_micros(end_us.saturating_sub(now_us()).min(SECOND_US))).await;
            for _ in 0..MOST_TRIES {
                sleep(TRY_EVERY).await;
                let Some(present) = self.ask().await.ok().filter(|it| it.earliest() < end_us) else {
                    break;
                };
                present.hurry_past(&self.client, Expiry(second as u32)).await;
            }
        }
    }
}
