//! Holds all readers of the feed together to the node's rate, so that one which catches up leaves the processors to
//! payments and to other readers. Each [`FeedShare`] gets an equal part, which its clients divide equally.
//!
//! A read is paid for before it begins, as if it were a full one, and the difference is settled when it ends. So a call
//! that is dropped has paid for the reads that it began, and owes nothing for those that were still waiting.
//!
//! Within a client's part, a stream that is behind leaves room for those that are at the present.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tollgate_flow::SharedRate;
use tollgate_topology::{ClientId, FeedShare};

use crate::party_queues::PartyQueues;

/// One read takes about this much of a spool or a segment, and at most a page or a row group more.
pub(super) const READ_BYTES: u64 = 512 << 10;
/// The reads that one call has under way or has yet to send, which bounds its memory.
pub(super) const READS_AT_ONCE: usize = 8;
/// What a client may owe, and still begin a read. It lets a few calls have all their reads under way.
const ALLOWED_DEBT_BYTES: u64 = 2 * READS_AT_ONCE as u64 * READ_BYTES;
/// The part of that which streams that are behind may use.
const DEBT_WHILE_BEHIND_BYTES: u64 = ALLOWED_DEBT_BYTES * 3 / 4;
/// A read that finds nothing is charged as if it had found this much, and so is a search of the archive.
const EMPTY_READ_BYTES: u64 = 1 << 10;
const SEARCH_BYTES: u64 = 32 << 10;

pub type ShareOf = Box<dyn Fn(ClientId) -> FeedShare + Send + Sync>;

pub(super) struct ReadPace {
    share_of: ShareOf,
    began: Instant,
    rate: Mutex<SharedRate<FeedShare, ClientId>>,
    queues: PartyQueues<ClientId>,
    queues_behind: PartyQueues<ClientId>,
    refunded: Notify,
    /// For the metrics: the bytes that were read from each source.
    read_bytes: [AtomicU64; 3],
}

#[derive(Clone, Copy)]
pub(super) enum RecordSource {
    Spool,
    Peer,
    Archive,
}

pub(super) struct PacedRead<'a> {
    pace: &'a ReadPace,
    party: (FeedShare, ClientId),
    bytes: u64,
}

impl ReadPace {
    pub fn new(bytes_per_s: u64, share_of: ShareOf) -> Self {
        let rate = Mutex::new(SharedRate::new(bytes_per_s));
        Self {
            share_of,
            began: Instant::now(),
            rate,
            queues: PartyQueues::new(),
            queues_behind: PartyQueues::new(),
            refunded: Notify::new(),
            read_bytes: Default::default(),
        }
    }

    pub fn read_bytes(&self) -> [(&'static str, u64); 3] {
        let [spool, peer, archive] = self.read_bytes.each_ref().map(|bytes| bytes.load(Relaxed));
        [("spool", spool), ("peer", peer), ("archive", archive)]
    }

    /// A stream that is behind does this before it begins a read. Other reads cannot prolong the wait, so it never starves.
    pub async fn give_way(&self, client: ClientId) {
        let (queue, party) = (self.queues_behind.of(client), ((self.share_of)(client), client));
        let _first = queue.lock().await;
        let delay = || self.rate.lock().delay(self.began.elapsed(), &party, DEBT_WHILE_BEHIND_BYTES);
        let refunds = async {
            while let (refunded, false) = (self.refunded.notified(), delay().is_zero()) {
                refunded.await;
            }
        };
        _ = timeout(delay(), refunds).await;
    }

    /// Waits until the client may read.
    pub async fn begin(&self, client: ClientId) -> PacedRead<'_> {
        let (queue, party) = (self.queues.of(client), ((self.share_of)(client), client));
        let _first = queue.lock().await;
        loop {
            let (refunded, now) = (self.refunded.notified(), self.began.elapsed());
            let delay = {
                let mut rate = self.rate.lock();
                let delay = rate.delay(now, &party, ALLOWED_DEBT_BYTES);
                if delay.is_zero() {
                    rate.charge(now, party, READ_BYTES as i64);
                    return PacedRead { pace: self, party, bytes: EMPTY_READ_BYTES };
                }
                delay
            };
            _ = timeout(delay, refunded).await;
        }
    }
}

impl PacedRead<'_> {
    pub fn count(&mut self, source: RecordSource, bytes: usize) {
        self.pace.read_bytes[source as usize].fetch_add(bytes as u64, Relaxed);
        self.bytes += bytes as u64;
    }

    pub fn count_search(&mut self) {
        self.bytes += SEARCH_BYTES;
    }

    pub fn finish(self) {
        let Self { pace, party, bytes } = self;
        pace.rate.lock().charge(pace.began.elapsed(), party, bytes as i64 - READ_BYTES as i64);
        if bytes < READ_BYTES {
            pace.refunded.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stream_at_the_present_does_not_wait_for_those_that_are_behind_and_they_get_the_rest() {
        let (rate, seconds, client) = (READ_BYTES / 2, 100, ClientId(1));
        let pace = ReadPace::new(rate, Box::new(|_| FeedShare::Ordinary));
        let catch_up = async |_| {
            loop {
                pace.give_way(client).await;
                let mut read = pace.begin(client).await;
                read.count(RecordSource::Archive, READ_BYTES as usize);
                read.finish();
            }
        };
        let follow = async {
            for _ in 0..seconds {
                sleep(Duration::from_secs(1)).await;
                timeout(Duration::from_millis(1), pace.begin(client)).await.expect("no wait").finish();
            }
        };
        tokio::select! {
            _ = join_all((0..READS_AT_ONCE).map(catch_up)) => {}
            () = follow => {}
        }
        let [.., (_, read_back)] = pace.read_bytes();
        assert!((rate * seconds..=rate * seconds + ALLOWED_DEBT_BYTES).contains(&read_back), "{read_back}");
    }
}
