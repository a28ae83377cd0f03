//! One reading of a store's recent payments, for all of this node's shards that [must compare themselves](crate::cold_start) with them.
//!
//! Each shard needs every stream, so readings of their own would cost the square of the number of shards. A reading serves only
//! the shards that asked before it began.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::sync::oneshot;
use tokio::time::sleep;
use tollgate_archive::{Accepted, Archive, Error, Mirror, Recent, compute};
use tollgate_payment::{Payment, PaymentId, SignedPayment};
use tollgate_topology::{GroupId, IdRange};

use crate::archiver::Archiver;

/// A node's shards are elected at nearly the same moment. A reading of a bucket waits for them, or most would need a second.
const GATHER_FOR: Duration = Duration::from_millis(700);

type Finding = Result<Option<PaymentId>, Arc<Error>>;

/// A node has one for each store.
#[derive(Default)]
pub(crate) struct SharedScan {
    waiting: parking_lot::Mutex<Vec<(Question, oneshot::Sender<Finding>)>>,
    turn: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy)]
pub(crate) struct Question {
    pub group: GroupId,
    pub range: IdRange,
    pub watermark: u64,
}

/// A payment in the store, above the shard's watermark, of which the shard has forgotten what it did to its range. The question
/// joins the next reading at once, and leaves it if the future is dropped.
pub(crate) fn find_forgotten(
    archiver: &Arc<Archiver>,
    store: usize,
    question: Question,
) -> impl Future<Output = Finding> {
    let ((reply, finding), scanner) = (oneshot::channel(), archiver.clone());
    archiver.scans[store].waiting.lock().push((question, reply));
    archiver.spawn(async move {
        let _turn = scanner.scans[store].turn.lock().await;
        let is_bucket = scanner.archive.locations.get(store).is_some_and(|it| !it.is_directory());
        if is_bucket && !scanner.scans[store].waiting.lock().is_empty() {
            sleep(GATHER_FOR).await;
        }
        let mut open = std::mem::take(&mut *scanner.scans[store].waiting.lock());
        let outcome = scan(&scanner, store, &mut open).await.map_err(Arc::new);
        open.into_iter().for_each(|(_, reply)| _ = reply.send(outcome.clone().map(|()| None)));
    });
    async { finding.await.map_err(|_| Error::Busy)? }
}

/// The stores that may stand in for a damaged file of this one.
pub(crate) fn others<'a>(archiver: &'a Archiver, store: &Archive) -> Vec<&'a Archive> {
    let opened = archiver.archive.stores.stores().iter().filter_map(Mirror::opened);
    opened.filter(|other| !std::ptr::eq(*other, store)).collect()
}

/// Answers the questions for which it finds something, and leaves the rest `open`.
async fn scan(
    archiver: &Archiver,
    store: usize,
    open: &mut Vec<(Question, oneshot::Sender<Finding>)>,
) -> Result<(), Error> {
    open.retain(|(_, reply)| !reply.is_closed());
    let Some(lowest) = open.iter().map(|(it, _)| it.watermark).min() else { return Ok(()) };
    let archive = archiver.archive.stores.stores()[store].opened().ok_or(Error::Untrusted)?;
    let others = others(archiver, archive);
    let ranges = Vec::from_iter(open.iter().map(|(it, _)| it.range));
    let mut later = Recent { archive, others: &others }.payments_after(lowest, &ranges);
    while !open.is_empty()
        && let Some(payments) = later.try_next().await?
    {
        let questions = Vec::from_iter(open.iter().map(|(it, _)| *it));
        let shares = compute(move || shares(&questions, payments)).await;
        for ((question, reply), payments) in std::mem::take(open).into_iter().zip(shares) {
            let forgotten = archiver.lanes.forgotten(question.group, payments).await;
            match forgotten.map(|it| it.first().copied()).ok_or_else(|| Error::Busy.into()) {
                Ok(None) => open.push((question, reply)),
                finding => _ = reply.send(finding),
            }
        }
    }
    Ok(())
}

/// The payments that each question is about.
fn shares(questions: &[Question], payments: Vec<Accepted>) -> Vec<Vec<Payment>> {
    let decode = |it: Accepted| Some((it.timestamp, SignedPayment::decode(it.signed).ok()?.into_payment()));
    let payments = Vec::from_iter(payments.into_iter().filter_map(decode));
    let share = |Question { range, watermark, .. }: &Question| {
        let touches =
            |it: &Payment| range.contains(&it.id()) || it.inputs().any(|it| range.contains(&it.coin.payment));
        payments
            .iter()
            .filter(|(time, it)| time > watermark && touches(it))
            .map(|(_, it)| it.clone())
            .collect()
    };
    questions.iter().map(share).collect()
}
