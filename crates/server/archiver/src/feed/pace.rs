//! Holds all readers of the feed together to the node's rate, in equal shares, so that one which catches up leaves the
//! processors to payments and to other readers.
//!
//! A read is paid for before it begins, as if it were a full one, and the difference is settled when it ends. So a call
//! that is dropped has paid for the reads that it began, and owes nothing for those that were still waiting.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tollgate_flow::SharedRate;
use tollgate_topology::ClientId;

use crate::party_queues::PartyQueues;

/// One read takes about this much of a spool or a segment, and at most a page or a row group more.
pub(super) const READ_BYTES: u64 = 512 << 10;
/// The reads that one call has under way, which bounds its memory.
pub(super) const READS_AT_ONCE: usize = 8;
/// What a client may owe, and still begin a read. It lets a few calls have all their reads under way.
const ALLOWED_DEBT_BYTES: u64 = 2 * READS_AT_ONCE as u64 * READ_BYTES;
/// A read that finds nothing is charged as if it had found this much, and so is a search of the archive.
const EMPTY_READ_BYTES: u64 = 1 << 10;
const SEARCH_BYTES: u64 = 32 << 10;

pub(super) struct ReadPace {
    began: Instant,
    rate: Mutex<SharedRate<ClientId>>,
    queues: PartyQueues<ClientId>,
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
    client: ClientId,
    bytes: u64,
}

impl ReadPace {
    pub fn new(bytes_per_s: u64) -> Self {
        let rate = Mutex::new(SharedRate::new(bytes_per_s));
        Self {
            began: Instant::now(),
            rate,
            queues: PartyQueues::new(),
            refunded: Notify::new(),
            read_bytes: Default::default(),
        }
    }

    pub fn read_bytes(&self) -> [(&'static str, u64); 3] {
        let [spool, peer, archive] = self.read_bytes.each_ref().map(|bytes| bytes.load(Relaxed));
        [("spool", spool), ("peer", peer), ("archive", archive)]
    }

    /// Waits until the client may read.
    pub async fn begin(&self, client: ClientId) -> PacedRead<'_> {
        let queue = self.queues.of(client);
        let _first = queue.lock().await;
        loop {
            let (refunded, now) = (self.refunded.notified(), self.began.elapsed());
            let delay = {
                let mut rate = self.rate.lock();
                let delay = rate.delay(now, &client, ALLOWED_DEBT_BYTES);
                if delay.is_zero() {
                    rate.charge(now, client, READ_BYTES as i64);
                    return PacedRead { pace: self, client, bytes: EMPTY_READ_BYTES };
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
        let Self { pace, client, bytes } = self;
        pace.rate.lock().charge(pace.began.elapsed(), client, bytes as i64 - READ_BYTES as i64);
        if bytes < READ_BYTES {
            pace.refunded.notify_waiters();
        }
    }
}
