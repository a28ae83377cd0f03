//! Reading the archive for clients, within [their rations](crate::ration).

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use tollgate_archive::{Accepted, Error, Lookup, Mirrors, SealedPart};
use tollgate_lane::ArchiveAnswer;
use tollgate_payment::PaymentId;
use tollgate_topology::ClientId;

use crate::archiver::Archiver;
use crate::health::{FailedRead, ReadKind};
use crate::node_archive::NodeArchive;
use crate::old_ids::{self, Query};
use crate::ration::{READ_WITHIN, SHORTEST_TURN, SLOWEST_READ};

const TOO_SLOW: Duration = SLOWEST_READ.saturating_sub(READ_WITHIN);
const REPEAT_FAILED_EVERY: Duration = Duration::from_secs(1);

/// Returns at once. The lane is told the answer, whatever it is.
pub fn start_query(
    archiver: &Arc<Archiver>,
    lane: usize,
    (tag, client, payment): (u64, ClientId, PaymentId),
) {
    _ = archiver.queries.send(Query { lane, tag, client, payment });
}

pub(super) async fn answer_queries(archiver: Arc<Archiver>) {
    let answer = |Query { lane, tag, .. }, answer| {
        if answer != ArchiveAnswer::TooMany {
            archiver.archive.health.note_query(answer != ArchiveAnswer::Unknown);
        }
        archiver.lanes.give_archive_answer(lane, tag, answer);
    };
    let queries = &mut *archiver.new_queries.lock().await;
    old_ids::serve(queries, &archiver.reads, |payment| look_up(&archiver.archive, payment), answer).await
}

/// A node that has just started has yet to confirm its stores, and a read should wait for that and not fail.
async fn confirmed(archive: &NodeArchive) -> &Mirrors {
    let began = Instant::now();
    while archive.stores.any().is_none() && began.elapsed() < READ_WITHIN {
        sleep(SHORTEST_TURN).await;
    }
    &archive.stores
}

/// For an ID that is known to be below the horizon, so that a sealed file must cover it. `None` if the archive does not say.
async fn look_up(archive: &NodeArchive, payment: PaymentId) -> Option<SealedPart> {
    let part = look_up_as(archive, payment, ReadKind::OldId).await?;
    // A cluster that discards its payments has no sealed files, and that is no fault.
    if part.is_none() && !archive.discards() {
        let why = format!("no sealed file covers {payment}");
        archive.health.note_failed_read(FailedRead { payment, kind: ReadKind::OldId, why })
    }
    part
}

/// For an ID that may not have been sealed yet. `None` if the archive fails.
pub(super) async fn look_up_any(archive: &NodeArchive, payment: PaymentId) -> Option<Lookup> {
    let part = look_up_as(archive, payment, ReadKind::AnyId).await?;
    Some(part.map_or(Lookup::Unknown, |part| part.lookup(&payment)))
}

async fn look_up_as(archive: &NodeArchive, payment: PaymentId, kind: ReadKind) -> Option<Option<SealedPart>> {
    let part = in_time(payment, confirmed(archive).await.sealed_part(&payment)).await;
    part.inspect_err(|error| note_error(archive, payment, kind, error)).ok()
}

/// `None` if the archive fails, and `Some(None)` if it does not have the payment yet.
pub(super) async fn fetch(
    archive: &NodeArchive,
    payment: PaymentId,
    serial: u64,
) -> Option<Option<Accepted>> {
    let fetched = in_time(payment, confirmed(archive).await.fetch(&payment, serial)).await;
    fetched.inspect_err(|error| note_error(archive, payment, ReadKind::Payment { serial }, error)).ok()
}

/// Ends a read just before its ration would, so that stores which are too slow for any read raise an alarm.
async fn in_time<T>(payment: PaymentId, read: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(TOO_SLOW, read).await.map_err(|_| Error::Slow { name: payment.to_string(), limit: TOO_SLOW })?
}

fn note_error(archive: &NodeArchive, payment: PaymentId, kind: ReadKind, error: &Error) {
    if !error.is_transient() || matches!(error, Error::Slow { limit: TOO_SLOW, .. }) {
        archive.health.note_failed_read(FailedRead { payment, kind, why: error.to_string() });
    }
}

/// A client may never ask again, so the node repeats the read that raised its alarm, to learn when the fault is over.
pub(super) async fn repeat_failed_read(archiver: Arc<Archiver>) {
    loop {
        sleep(REPEAT_FAILED_EVERY).await;
        repeat_once(&archiver.archive).await;
    }
}

pub(super) async fn repeat_once(archive: &NodeArchive) {
    let Some(read) = archive.health.failed_read() else { return };
    let is_readable = match read.kind {
        ReadKind::OldId => look_up(archive, read.payment).await.is_some(),
        ReadKind::AnyId => look_up_any(archive, read.payment).await.is_some(),
        ReadKind::Payment { serial } => fetch(archive, read.payment, serial).await.is_some(),
    };
    if is_readable {
        archive.health.note_readable(&read);
    }
}
