//! One search of a store's recent payments, for all of this node's shards that [must compare themselves](crate::cold_start) with them.
//!
//! A search serves only the shards that asked before it began. The payments come from [another node](crate::readers) if they can.

use std::sync::Arc;

use tokio::sync::oneshot;
use tollgate_archive::{Accepted, Error, compute};
use tollgate_payment::{Payment, PaymentId, SignedPayment};
use tollgate_topology::GroupId;

use crate::archiver::Archiver;
use crate::readers;
use crate::readings::{self, Question};

type Finding = Result<Option<PaymentId>, Arc<Error>>;

pub(crate) struct WaitingShard {
    group: GroupId,
    question: Question,
    reply: oneshot::Sender<Finding>,
}

/// A payment in the store, above the shard's watermark, of which the shard has forgotten what it did to its range. The question
/// joins the next search at once, and leaves it if the future is dropped.
pub(crate) fn find_forgotten(
    archiver: &Arc<Archiver>,
    store: usize,
    group: GroupId,
    question: Question,
) -> impl Future<Output = Finding> {
    let ((reply, finding), scanner) = (oneshot::channel(), archiver.clone());
    archiver.scans[store].push(WaitingShard { group, question, reply });
    archiver.spawn(async move {
        let (_turn, mut open) = scanner.scans[store].next(&scanner, store).await;
        let outcome = scan(&scanner, store, &mut open).await;
        open.into_iter().for_each(|it| _ = it.reply.send(outcome.clone().map(|()| None)));
    });
    async { finding.await.map_err(|_| Error::Busy)? }
}

/// Answers the shards for which it finds something, and leaves the rest `open`.
async fn scan(
    archiver: &Arc<Archiver>,
    store: usize,
    open: &mut Vec<WaitingShard>,
) -> Result<(), Arc<Error>> {
    open.retain(|it| !it.reply.is_closed());
    if open.is_empty() {
        return Ok(());
    }
    let questions = Vec::from_iter(open.iter().map(|it| it.question));
    if let Some(payments) = readers::ask(archiver, store, &questions).await {
        compare(archiver, open, payments).await;
        return Ok(());
    }
    let mut share = readings::join(archiver, store, questions);
    while !open.is_empty()
        && let Some(payments) = share.next().await?
    {
        compare(archiver, open, payments).await;
    }
    Ok(())
}

async fn compare(archiver: &Archiver, open: &mut Vec<WaitingShard>, payments: Vec<Accepted>) {
    let questions = Vec::from_iter(open.iter().map(|it| it.question));
    let shares = compute(move || Vec::from_iter(questions.iter().map(|it| share_of(it, &payments)))).await;
    for (shard, payments) in std::mem::take(open).into_iter().zip(shares) {
        let forgotten = archiver.lanes.forgotten(shard.group, payments).await;
        match forgotten.map(|it| it.first().copied()).ok_or_else(|| Error::Busy.into()) {
            Ok(None) => open.push(shard),
            finding => _ = shard.reply.send(finding),
        }
    }
}

fn share_of(question: &Question, payments: &[Accepted]) -> Vec<Payment> {
    let decode = |it: &Accepted| Some(SignedPayment::decode(it.signed.clone()).ok()?.into_payment());
    payments.iter().filter(|it| question.is_about(it)).filter_map(decode).collect()
}
