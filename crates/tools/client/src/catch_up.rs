//! Reading the feed up to the present, for a caller that must have seen every payment that is already acked.

use std::time::Duration;

use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};
use tollgate_feed::{Accepted, FeedCursor, FeedError};
use tollgate_payment::{Expiry, PaymentId};

use crate::dispatch::USUAL_LINKS;
use crate::feed::FeedReader;
use crate::{Client, Error};

const MICROSECONDS: u64 = 1_000_000;
const CLOCK_WAIT: Duration = Duration::from_secs(1);
const PROMPT_EVERY: Duration = Duration::from_millis(200);
/// An idle shard is at most 5 s behind. One that is further behind is still being read, and needs no prompt.
const PROMPT_WITHIN_US: u64 = 10 * MICROSECONDS;

/// A time up to which the feed is to be read.
pub struct CatchUp {
    client: Client,
    /// The last second that is wanted.
    second: Expiry,
    prompt_at: Instant,
    prompts: JoinSet<()>,
}

impl CatchUp {
    /// The present is the end of this second, by the median of a few nodes' clocks.
    pub async fn to_present(client: &Client) -> Result<Self, Error> {
        let read = async |position| timeout(CLOCK_WAIT, client.time_at(position)).await.ok()?.ok();
        let clocks = join_all((0..client.endpoints().len().min(USUAL_LINKS)).map(read)).await;
        let mut clocks = Vec::from_iter(clocks.into_iter().flatten());
        clocks.sort_unstable();
        let second = Expiry(match clocks.get(clocks.len() / 2) {
            Some(median) => *median,
            None => client.persist(|position| client.time_at(position)).await?,
        });
        Ok(Self { client: client.clone(), second, prompt_at: Instant::now(), prompts: JoinSet::new() })
    }

    /// In Unix microseconds.
    pub fn until(&self) -> u64 {
        (u64::from(self.second.0) + 1) * MICROSECONDS
    }

    /// Like [`FeedReader::next`], but idle shards reach [`Self::until`] within a second instead of five.
    pub async fn next(&mut self, feed: &mut FeedReader) -> Result<Vec<Accepted>, FeedError> {
        if Instant::now() >= self.prompt_at {
            self.prompt_at = Instant::now() + PROMPT_EVERY;
            self.prompt(feed.cursor());
        }
        timeout_at(self.prompt_at, feed.next()).await.unwrap_or(Ok(Vec::new()))
    }

    /// A shard logs its time at once if it is asked about an ID whose expiry has just passed.
    fn prompt(&mut self, cursor: &FeedCursor) {
        self.prompts = JoinSet::new();
        let nearly_there = self.until().saturating_sub(PROMPT_WITHIN_US)..self.until();
        for place in cursor.places().filter(|place| nearly_there.contains(&place.watermark)) {
            let (client, mut invented) = (self.client.clone(), PaymentId([0; 32]).with_expiry(self.second));
            invented.0[..4].copy_from_slice(&place.shard().to_be_bytes());
            self.prompts.spawn(async move { _ = client.status(invented).await });
        }
    }
}
