//! One reading of a store's recent payments, for all the nodes whose shards [must compare themselves](crate::cold_start) with them.
//!
//! Each shard needs every stream, so readings of their own would cost the square of the number of shards. So all nodes
//! [ask the same one](crate::readers), which reads in rounds. Its answer is as good as the asker's own reading, by three rules:
//!
//! 1. A round serves only the questions that came before it began. Nothing is kept for a later one.
//! 2. The reader finds the asker's new probe in the store, before and after. So it has not read a clone, or an empty mount point.
//! 3. An answer belongs to that probe, and so to no later question.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{BoxFuture, FutureExt, Shared, join_all};
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tollgate_archive::{Accepted, Archive, Error, Mirror, Probe, Recent, compute};
use tollgate_payment::Payment;
use tollgate_topology::{IdRange, NodeId};

use crate::archiver::Archiver;

/// Shards are elected at nearly the same moment. A round waits for them, or most would need another.
const GATHER_FOR: Duration = Duration::from_millis(700);
/// A round is cheap in a directory with few streams, so there it waits only this long for each.
const GATHER_PER_SHARD: Duration = Duration::from_millis(10);
/// Questions share a round only within one such span of watermarks, so that a shard that is far behind delays no other.
const SPAN_US: u64 = 300_000_000;
/// A call that took a second would be sent again.
const PENDING_AFTER: Duration = Duration::from_millis(800);
/// Another reader may have a better way to the store.
const PROBE_WITHIN: Duration = Duration::from_secs(10);
/// A listener whose lane is stuck delays the others by this much, once.
const TAKE_WITHIN: Duration = Duration::from_secs(10);
const ANSWER_KEPT_FOR: Duration = Duration::from_secs(10);
/// A shard that has forgotten nothing gets little more than the payments that were under way when it stopped.
const MAX_ANSWER_BYTES: usize = 16 << 20;

/// Asks for the payments above a shard's watermark that lie in its range, or spend a coin there.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Question {
    pub range: IdRange,
    pub watermark: u64,
}

impl Question {
    pub fn is_about(&self, accepted: &Accepted) -> bool {
        let spends =
            |it: Payment<&[u8]>| it.inputs_in_place().any(|it| self.range.contains_prefix(it.prefix()));
        accepted.timestamp > self.watermark
            && (self.range.contains(&accepted.id)
                || Payment::from_peer(accepted.id, &accepted.signed[..]).is_some_and(spends))
    }
}

/// What a node asks of a reader, again and again until it is answered.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RecentQuery {
    pub(crate) asker: NodeId,
    pub(crate) epoch: u32,
    pub(crate) store: u32,
    pub(crate) probe: Probe,
    pub(crate) questions: Vec<Question>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum RecentAnswer {
    Pending,
    Payments(Vec<Accepted>),
    /// No other reader would do better.
    TooMany,
    Failed(String),
}

/// Those who wait for the next round of some work on a store.
pub(crate) struct Rounds<T> {
    waiting: Mutex<Vec<T>>,
    turn: tokio::sync::Mutex<()>,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self { waiting: Mutex::default(), turn: Default::default() }
    }
}

impl<T> Rounds<T> {
    /// Call [`Self::next`] once for each.
    pub fn push(&self, waiter: T) {
        self.waiting.lock().push(waiter);
    }

    /// The round lasts until the guard is dropped. It is empty if an earlier one has taken all.
    pub async fn next(&self, archiver: &Archiver, store: usize) -> (MutexGuard<'_, ()>, Vec<T>) {
        let turn = self.turn.lock().await;
        let is_bucket = archiver.archive.locations.get(store).is_some_and(|it| !it.is_directory());
        let shards = archiver.view.borrow().shards.routes().len() as u32;
        if !self.waiting.lock().is_empty() {
            sleep(if is_bucket { GATHER_FOR } else { GATHER_FOR.min(shards * GATHER_PER_SHARD) }).await;
        }
        (turn, std::mem::take(&mut *self.waiting.lock()))
    }
}

/// Some of the payments that were asked for, or `None` once all have been given.
type Part = Result<Option<Vec<Accepted>>, Arc<Error>>;

/// One node's questions.
struct Listener {
    questions: Vec<Question>,
    parts: mpsc::Sender<Part>,
}

/// A node's share of a round, which it leaves by dropping this.
pub(crate) struct Share(mpsc::Receiver<Part>);

impl Share {
    /// It fails if the round has dropped this listener, so a part of the payments never passes for all.
    pub async fn next(&mut self) -> Part {
        self.0.recv().await.ok_or(Error::Busy)?
    }
}

type EncodedAnswer = Shared<BoxFuture<'static, Bytes>>;

/// A node has one for each store.
#[derive(Default)]
pub(crate) struct Readings {
    by_span: Mutex<BTreeMap<u64, Weak<Rounds<Listener>>>>,
    /// For each node's last query.
    answers: Mutex<BTreeMap<NodeId, (Probe, EncodedAnswer)>>,
    /// When this node last gave up on each of its own [readers](crate::readers).
    pub too_slow: Mutex<BTreeMap<NodeId, Instant>>,
}

/// Joins the next round of this node's reading of the store.
pub(crate) fn join(archiver: &Arc<Archiver>, store: usize, questions: Vec<Question>) -> Share {
    let span = questions.iter().map(|it| it.watermark / SPAN_US).min().unwrap_or(0);
    let mut by_span = archiver.readings[store].by_span.lock();
    by_span.retain(|_, it| it.strong_count() > 0);
    let rounds = by_span.get(&span).and_then(Weak::upgrade).unwrap_or_default();
    by_span.insert(span, Arc::downgrade(&rounds));
    let ((parts, share), reader) = (mpsc::channel(1), archiver.clone());
    rounds.push(Listener { questions, parts });
    archiver.spawn(async move {
        let (_turn, mut listeners) = rounds.next(&reader, store).await;
        let end = read(&reader, store, &mut listeners).await.map(|()| None).map_err(Arc::new);
        deal(&mut listeners, std::iter::repeat(end)).await;
    });
    Share(share)
}

async fn read(archiver: &Archiver, store: usize, listeners: &mut Vec<Listener>) -> Result<(), Error> {
    let questions = Vec::from_iter(listeners.iter().flat_map(|it| it.questions.clone()));
    let Some(lowest) = questions.iter().map(|it| it.watermark).min() else { return Ok(()) };
    let archive = archiver.archive.stores.stores()[store].opened().ok_or(Error::Untrusted)?;
    let (others, ranges) = (others(archiver, archive), Vec::from_iter(questions.iter().map(|it| it.range)));
    let (mut later, began) =
        (Recent { archive, others: &others }.payments_after(lowest, &ranges), Instant::now());
    while !listeners.is_empty()
        && let Some(payments) = later.try_next().await?
    {
        let asked = Vec::from_iter(listeners.iter().map(|it| it.questions.clone()));
        let shares = compute(move || Vec::from_iter(asked.iter().map(|it| share_of(it, &payments)))).await;
        deal(listeners, shares.into_iter().map(Some).map(Ok)).await;
    }
    tracing::debug!("read the ends of store {store} for {} shards in {:?}", ranges.len(), began.elapsed());
    Ok(())
}

/// Gives each listener its part, and drops those that have left or do not take it in time.
async fn deal(listeners: &mut Vec<Listener>, parts: impl Iterator<Item = Part>) {
    let give = |(listener, part): (Listener, Part)| async move {
        listener.parts.send_timeout(part, TAKE_WITHIN).await.is_ok().then_some(listener)
    };
    *listeners = join_all(listeners.drain(..).zip(parts).map(give)).await.into_iter().flatten().collect();
}

/// It copies them, since each would keep its whole row group in memory.
fn share_of(questions: &[Question], payments: &[Accepted]) -> Vec<Accepted> {
    let asked = payments.iter().filter(|payment| questions.iter().any(|it| it.is_about(payment)));
    asked.map(|it| Accepted { signed: Bytes::copy_from_slice(&it.signed), ..*it }).collect()
}

/// The stores that may stand in for a damaged file of this one.
pub(crate) fn others<'a>(archiver: &'a Archiver, store: &Archive) -> Vec<&'a Archive> {
    let opened = archiver.archive.stores.stores().iter().filter_map(Mirror::opened);
    opened.filter(|other| !std::ptr::eq(*other, store)).collect()
}

/// Answers another node within a second, if only to say that the reading goes on.
pub async fn answer_recent(archiver: Arc<Archiver>, query: RecentQuery) -> Vec<u8> {
    let answering = archiver.clone().spawn(async move {
        let store = query.store as usize;
        let answer = {
            let mut answers = archiver.readings.get(store)?.answers.lock();
            if answers.get(&query.asker).is_none_or(|(probe, _)| *probe != query.probe) {
                answers.insert(query.asker, (query.probe, begin_answer(&archiver, query.clone())));
            }
            answers[&query.asker].1.clone()
        };
        Some(timeout(PENDING_AFTER, answer).await.unwrap_or_else(|_| encode(&RecentAnswer::Pending)))
    });
    answering.await.ok().flatten().unwrap_or_default().into()
}

fn begin_answer(archiver: &Arc<Archiver>, query: RecentQuery) -> EncodedAnswer {
    let RecentQuery { asker, store, probe, .. } = query;
    let (reader, keeper) = (archiver.clone(), archiver.clone());
    let found = async move { find(&reader, query).await };
    let answer = found.map(|it| encode(&it.unwrap_or_else(|error| RecentAnswer::Failed(error.to_string()))));
    let answer = answer.boxed().shared();
    let kept = answer.clone();
    archiver.spawn(async move {
        kept.await;
        sleep(ANSWER_KEPT_FOR).await;
        keeper.readings[store as usize].answers.lock().retain(|node, it| (*node, it.0) != (asker, probe));
    });
    answer
}

async fn find(archiver: &Arc<Archiver>, query: RecentQuery) -> Result<RecentAnswer, Arc<Error>> {
    let store = query.store as usize;
    let archive = archiver.archive.stores.stores()[store].opened();
    let archive = archive.filter(|it| it.epoch().number == query.epoch).ok_or(Error::Untrusted)?;
    let check_probe = async || {
        let slow = |_| Error::Slow { name: "a probe".into(), limit: PROBE_WITHIN };
        timeout(PROBE_WITHIN, archive.check_probe(query.probe)).await.map_err(slow)?
    };
    check_probe().await?;
    let (mut share, mut all, mut bytes) = (join(archiver, store, query.questions), Vec::new(), 0);
    while let Some(payments) = share.next().await? {
        bytes += payments.iter().map(|it| size_of_val(it) + it.signed.len()).sum::<usize>();
        if bytes > MAX_ANSWER_BYTES {
            return Ok(RecentAnswer::TooMany);
        }
        all.extend(payments);
    }
    check_probe().await?;
    Ok(RecentAnswer::Payments(all))
}

fn encode(answer: &RecentAnswer) -> Bytes {
    borsh::to_vec(answer).expect("a vector takes any bytes").into()
}

#[cfg(test)]
mod tests {
    use std::iter::repeat;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_listener_that_takes_nothing_is_dropped_with_an_error() {
        // The stuck one has room for one part. So it misses only the end, or payments too.
        for count in [1, 3] {
            let mut listeners = Vec::new();
            let [mut stuck, mut sound] = [(); 2].map(|()| {
                let (parts, share) = mpsc::channel(1);
                listeners.push(Listener { questions: Vec::new(), parts });
                Share(share)
            });
            tokio::spawn(async move {
                for _ in 0..count {
                    deal(&mut listeners, repeat(Ok(Some(Vec::new())))).await;
                }
                deal(&mut listeners, repeat(Ok(None))).await;
            });
            let take_all = async {
                for _ in 0..count {
                    assert!(matches!(sound.next().await, Ok(Some(_))));
                }
                assert!(matches!(sound.next().await, Ok(None)));
            };
            timeout(TAKE_WITHIN * 3 / 2, take_all).await.expect("the other is not held up");
            sleep(2 * TAKE_WITHIN).await;
            assert!(matches!(stuck.next().await, Ok(Some(_))));
            assert!(stuck.next().await.is_err());
        }
    }
}
