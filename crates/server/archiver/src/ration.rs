//! Rationing the reads that clients cause.
//!
//! Anybody with a credential can invent old IDs, and each costs a read and a checksum of some 100 kB. So reads are
//! rationed, and take a bounded share of one core however many are asked for. Clients take turns, so one that asks for
//! too many delays only its own. They are delayed and not refused, unless the archive has stopped answering.

use std::hash::Hash;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::party_queues::PartyQueues;

/// The longest that a read may take once it has its turn, if its stores are quick.
pub const READ_WITHIN: Duration = Duration::from_millis(2500);
/// The same, however slow they are.
pub const SLOWEST_READ: Duration = tollgate_topology::timeouts::STATUS_DEADLINE;
/// With cold caches, a read makes at most about this many calls in a row.
const CALLS_IN_A_READ: u32 = 16;
/// A read counts as taking at least this long.
pub const SHORTEST_TURN: Duration = Duration::from_millis(8);
/// For each party. It bounds memory, and is over a minute of reads.
const MAX_WAITING_READS: usize = 1 << 17;

/// Runs a few reads at a time. The parties that want some take turns.
pub struct ReadRation<P> {
    at_once: u32,
    turns: Semaphore,
    /// When the reads so far would have ended, if each had taken its shortest turn.
    due: Mutex<Instant>,
    queues: PartyQueues<P>,
    successes: AtomicU64,
    latency: Box<dyn Fn() -> Duration + Send + Sync>,
}

impl<P: Eq + Hash> ReadRation<P> {
    /// Allows 125 reads a second for each one `at_once`.
    pub fn new(at_once: u32) -> Self {
        Self {
            at_once,
            turns: Semaphore::new(at_once as usize),
            due: Instant::now().into(),
            queues: PartyQueues::new(),
            successes: AtomicU64::new(0),
            latency: Box::new(Duration::default),
        }
    }

    /// For reads of stores, whose calls have lately taken this long.
    pub fn with_latency(self, latency: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self { latency: Box::new(latency), ..self }
    }

    /// How long a read may take. One that waits for its turn gives up once no other has succeeded for as long.
    pub fn patience(&self) -> Duration {
        SLOWEST_READ.min(READ_WITHIN.max(CALLS_IN_A_READ * (self.latency)()))
    }

    pub fn at_once(&self) -> usize {
        self.at_once as usize
    }

    /// `None` if there is no room, or the read fails or takes too long.
    pub fn run<T, F: Future<Output = Option<T>>>(
        &self,
        party: P,
        read: impl FnOnce() -> F,
    ) -> impl Future<Output = Option<T>> {
        self.run_for(SHORTEST_TURN, party, read)
    }

    /// Like [`Self::run`], for a cheaper read, which counts as a shorter turn.
    pub async fn run_for<T, F: Future<Output = Option<T>>>(
        &self,
        shortest_turn: Duration,
        party: P,
        read: impl FnOnce() -> F,
    ) -> Option<T> {
        let queue = Some(self.queues.of(party)).filter(|it| Arc::strong_count(it) <= MAX_WAITING_READS)?;
        let mut wait_for_turn = pin!(async {
            let _first = queue.lock().await;
            let turn = self.turns.acquire().await.expect("it is never closed");
            self.keep_pace(shortest_turn).await;
            turn
        });
        let _turn = loop {
            let successes = self.successes.load(Relaxed);
            match timeout(self.patience(), &mut wait_for_turn).await {
                Ok(turn) => break turn,
                Err(_) if self.successes.load(Relaxed) == successes => return None,
                Err(_) => {}
            }
        };
        // It is made only now, and boxed, so that a read which waits takes little memory.
        let (began, mut read) = (Instant::now(), Box::pin(read()));
        // Its own calls may be the first to show that the stores are slow.
        let answer = loop {
            match timeout_at(began + self.patience(), &mut read).await {
                Err(_) if began.elapsed() < self.patience() => {}
                ended => break ended.ok()??,
            }
        };
        self.successes.fetch_add(1, Relaxed);
        Some(answer)
    }

    /// Reads may be one turn ahead of the pace. Only those beyond that need a timer, which costs a thread's waking.
    async fn keep_pace(&self, shortest_turn: Duration) {
        let now = Instant::now();
        let due = {
            let mut due = self.due.lock();
            *due = now.max(*due) + shortest_turn / self.at_once;
            *due
        };
        if due > now + SHORTEST_TURN {
            sleep_until(due - SHORTEST_TURN).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reads_that_take_no_time_are_still_rationed() {
        let (ration, began) = (ReadRation::new(16), Instant::now());
        futures::future::join_all((0..2016).map(|_| ration.run((), async || Some(())))).await;
        assert_eq!(began.elapsed().as_millis(), 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn under_overload_every_read_is_delayed_and_none_is_refused() {
        let (ration, begun) = (ReadRation::new(1), Cell::new(0));
        let read = async || {
            begun.set(begun.get() + 1);
            sleep(Duration::from_millis(100)).await;
            Some(())
        };
        let ask = async |number: u32| {
            sleep(number * Duration::from_millis(20)).await;
            ration.run((), read).await
        };
        let finished = futures::future::join_all((0..200).map(ask)).await.into_iter().flatten().count();
        assert_eq!((finished, begun.get()), (200, 200));
    }

    #[tokio::test(start_paused = true)]
    async fn reads_that_wait_for_an_archive_which_hangs_are_soon_given_up() {
        let (ration, began) = (ReadRation::new(1), Instant::now());
        futures::future::join_all((0..200).map(|_| ration.run((), std::future::pending::<Option<()>>))).await;
        assert!(began.elapsed() <= 2 * READ_WITHIN, "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_stores_delay_an_old_status_and_do_not_refuse_it() {
        use tollgate_archive::{Archive, ArchiveManifest, Lookup, Mirrors, Store};
        use tollgate_payment::{LedgerId, PaymentId};
        use tollgate_topology::{IdRange, NodeId};

        let (store, ledger) =
            (Store::discarding().with_delay(Duration::from_millis(1400)), LedgerId([7; 16]));
        Archive::create(&store, ArchiveManifest { ledger, period_seconds: 4 }, &[IdRange::ALL])
            .await
            .unwrap();
        let stores = Arc::new(Mirrors::new(1));
        let (mirror, timed) = (&stores.stores()[0], stores.clone());
        mirror.set_opened(Archive::open(store, ledger, 0, Default::default()).await.unwrap());
        mirror.confirm(stores.leave_probe(mirror, NodeId(1)).await.unwrap()).await;
        let read = async || stores.lookup(&PaymentId([1; 32])).await.ok();
        assert!(ReadRation::new(1).run((), read).await.is_none(), "a fixed limit is enough");
        let ration = ReadRation::new(1).with_latency(move || timed.latency());
        assert!(matches!(ration.run((), read).await, Some(Lookup::Unknown)));
    }

    #[tokio::test]
    async fn a_read_does_not_wait_behind_the_backlog_of_another_party() {
        let (ration, begun) = (ReadRation::new(1), Cell::new(0));
        let read = async || Some(begun.replace(begun.get() + 1));
        let flood = futures::future::join_all((0..1000).map(|_| ration.run("flood", read)));
        let (_, place) = tokio::join!(biased; flood, ration.run("modest", read));
        assert!(place.is_some_and(|place| place <= 3), "{place:?}");
    }
}
