//! Reading the archive for clients.
//!
//! Anybody with a credential can invent old IDs, and each costs a read and a checksum of some 100 kB. So reads are
//! rationed, and take a bounded share of one core however many are asked for. Clients take turns, so one that asks for
//! too many delays only its own.

use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tollgate_archive::{Accepted, Error, Lookup, Mirrors};
use tollgate_lane::ArchiveAnswer;
use tollgate_payment::PaymentId;
use tollgate_topology::ClientId;
use tollgate_topology::timeouts::{REQUEST_DEADLINE, TIME_FOR_REPLY};

use super::health::FailedRead;
use crate::{node::Node, party_queues::PartyQueues};

/// The longest that a read may take, with its wait for a turn.
const READ_WITHIN: Duration = Duration::from_millis(2500);
const _: () = assert!(READ_WITHIN.as_millis() + TIME_FOR_REPLY.as_millis() <= REQUEST_DEADLINE.as_millis());
/// The longest wait for a turn. Were it all of [`READ_WITHIN`], then under overload every read would get its turn just
/// before its time ran out, and none would finish.
const TURN_WITHIN: Duration = Duration::from_millis(1500);
/// A read keeps its turn for at least this long.
const SHORTEST_TURN: Duration = Duration::from_millis(8);
/// For each party. It is more than can have a turn within [`TURN_WITHIN`].
const MAX_WAITING_READS: usize = 8192;
const REPEAT_FAILED_EVERY: Duration = Duration::from_secs(1);

/// Runs a few reads at a time. The parties that want some take turns.
pub struct ReadRation<P> {
    turns: Arc<Semaphore>,
    queues: PartyQueues<P>,
}

impl<P: Eq + Hash> ReadRation<P> {
    /// Allows 125 reads a second for each one `at_once`.
    pub fn new(at_once: usize) -> Self {
        Self { turns: Arc::new(Semaphore::new(at_once)), queues: PartyQueues::new() }
    }

    /// `None` if there is no room, or the read fails or takes too long.
    pub async fn run<T>(&self, party: P, read: impl Future<Output = Option<T>>) -> Option<T> {
        let queue = Some(self.queues.of(party)).filter(|it| Arc::strong_count(it) <= MAX_WAITING_READS)?;
        let wait_for_turn = async {
            let _first = queue.lock().await;
            self.turns.clone().acquire_owned().await.expect("it is never closed")
        };
        let in_turn = async {
            let turn = Arc::new(timeout(TURN_WITHIN, wait_for_turn).await.ok()?);
            let (kept, shortest) = (turn.clone(), sleep(SHORTEST_TURN));
            tokio::spawn(async move {
                shortest.await;
                drop(kept);
            });
            read.await
        };
        timeout(READ_WITHIN, in_turn).await.ok()?
    }
}

/// Returns at once. The lane is told the answer, whatever it is.
pub fn start_query(node: &Arc<Node>, lane: usize, (tag, client, payment): (u64, ClientId, PaymentId)) {
    let task_node = node.clone();
    node.archive.spawn(async move {
        let node = task_node;
        let answer = match node.archive.reads.run(client, look_up(&node, payment)).await {
            Some(Lookup::Accepted(_)) => ArchiveAnswer::Accepted,
            Some(Lookup::NeverAccepted) => ArchiveAnswer::NeverAccepted,
            Some(Lookup::Unknown) | None => ArchiveAnswer::Unknown,
        };
        node.archive.health.note_query(answer != ArchiveAnswer::Unknown);
        node.lanes.give_archive_answer(lane, tag, answer);
    });
}

/// A node that has just started has yet to confirm its stores, and a read should wait for that and not fail.
async fn confirmed(node: &Node) -> &Mirrors {
    let (stores, began) = (&node.archive.stores, Instant::now());
    while stores.any().is_none() && began.elapsed() < TURN_WITHIN {
        sleep(SHORTEST_TURN).await;
    }
    stores
}

/// `None` if the archive does not say.
pub(super) async fn look_up(node: &Node, payment: PaymentId) -> Option<Lookup> {
    let lookup = confirmed(node).await.lookup(&payment).await;
    match &lookup {
        // A cluster that discards its payments has no sealed files, and that is no fault.
        Ok(Lookup::Unknown) if !node.archive.discards() => {
            let why = format!("no sealed file covers {payment}");
            node.archive.health.note_failed_read(FailedRead { payment, serial: None, why })
        }
        Err(error) => note_error(node, payment, None, error),
        Ok(_) => {}
    }
    lookup.ok().filter(|lookup| *lookup != Lookup::Unknown)
}

/// `None` if the archive fails, and `Some(None)` if it does not have the payment yet.
pub(super) async fn fetch(node: &Node, payment: PaymentId, serial: u64) -> Option<Option<Accepted>> {
    let fetched = confirmed(node).await.fetch(&payment, serial).await;
    fetched.inspect_err(|error| note_error(node, payment, Some(serial), error)).ok()
}

fn note_error(node: &Node, payment: PaymentId, serial: Option<u64>, error: &Error) {
    if !error.is_transient() {
        node.archive.health.note_failed_read(FailedRead { payment, serial, why: error.to_string() });
    }
}

/// A client may never ask again, so the node repeats the read that raised its alarm, to learn when the fault is over.
pub(super) async fn repeat_failed_read(node: Arc<Node>) {
    loop {
        sleep(REPEAT_FAILED_EVERY).await;
        let Some(read) = node.archive.health.failed_read() else { continue };
        let is_readable = match read.serial {
            None => look_up(&node, read.payment).await.is_some(),
            Some(serial) => fetch(&node, read.payment, serial).await.is_some(),
        };
        if is_readable {
            node.archive.health.note_readable(&read);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn under_overload_a_read_that_gets_a_turn_has_time_to_finish() {
        let (ration, begun) = (ReadRation::new(1), Cell::new(0));
        let read = async || {
            begun.set(begun.get() + 1);
            sleep(Duration::from_millis(100)).await;
            Some(())
        };
        let ask = async |number: u32| {
            sleep(number * Duration::from_millis(20)).await;
            ration.run((), read()).await
        };
        let finished = futures::future::join_all((0..200).map(ask)).await.into_iter().flatten().count();
        assert!(finished > 0);
        assert_eq!(finished, begun.get());
    }

    #[tokio::test]
    async fn a_read_does_not_wait_behind_the_backlog_of_another_party() {
        let (ration, begun) = (ReadRation::new(1), Cell::new(0));
        let read = async || Some(begun.replace(begun.get() + 1));
        let flood = futures::future::join_all((0..1000).map(|_| ration.run("flood", read())));
        let (_, place) = tokio::join!(biased; flood, ration.run("modest", read()));
        assert!(place.is_some_and(|place| place <= 3), "{place:?}");
    }
}
