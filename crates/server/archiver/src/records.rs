//! Finding an accepted payment itself: in its home's spool, or else in the archive.
//!
//! Records move only from the spool to the archive, so looking in that order cannot miss one that is on its way.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::timeout;
use tollgate_archive::{Accepted, Lookup, Record};
use tollgate_lane::{HomeReplica, RecordPlace, SpoolRead};
use tollgate_payment::{PaymentId, PaymentRecord, RetryReason};
use tollgate_topology::{ClientId, Route};

use crate::archiver::Archiver;
use crate::node_archive::NodeArchive;
use crate::reads::{fetch, look_up_any};
use crate::upload::load_pages;

/// As many as a shard of five has.
const FOLLOWERS_ASKED: usize = 4;
/// After this long, the next replica is asked.
const LOCATE_WITHIN: Duration = Duration::from_millis(500);
/// Fetching a payment decodes only its own row. An old one has taken a whole turn already, for its status.
const FETCH_TURN: Duration = Duration::from_millis(2);

/// Where the payment is, if a replica on this node has applied it. It is then accepted, and no other node need be asked.
pub async fn locate_here(archiver: &Archiver, client: ClientId, payment: PaymentId) -> Option<RecordPlace> {
    let is_here = |route: &&Route| route.membership.nodes().any(|node| node == archiver.settings.node);
    let group = Some(archiver.view.borrow().shards.route(payment.prefix())).filter(is_here)?.group;
    let place = locate(archiver, client, payment, HomeReplica::Here(group)).await;
    place.filter(|place| *place != RecordPlace::Unlisted)
}

async fn locate(
    archiver: &Archiver,
    client: ClientId,
    payment: PaymentId,
    whom: HomeReplica,
) -> Option<RecordPlace> {
    let ask = || async { timeout(LOCATE_WITHIN, archiver.lanes.locate(payment, whom)).await.ok()? };
    archiver.locates.run(client, ask).await
}

/// For a payment that is known to be accepted.
pub async fn find_record(
    archiver: Arc<Archiver>,
    client: ClientId,
    payment: PaymentId,
) -> Result<PaymentRecord, RetryReason> {
    let has_expired = u64::from(payment.expiry().0) < tollgate_process::wall_clock().seconds();
    let place = ask_in_turn(has_expired, |whom| locate(&archiver, client, payment, whom)).await;
    let place = place.ok_or(RetryReason::NoMajority)?;
    // This clock may be slow, so it only chooses the name of a failure.
    let replicas_lag = place == RecordPlace::Unlisted && !has_expired;
    let record = read_record(archiver, client, payment, place).await;
    record.map_err(|reason| if replicas_lag { RetryReason::NoMajority } else { reason })
}

/// A payment that has yet to expire is in no sealed file, so a replica that does not list it only lags. A new leader may, too.
async fn ask_in_turn<F: Future<Output = Option<RecordPlace>>>(
    has_expired: bool,
    ask: impl Fn(HomeReplica) -> F,
) -> Option<RecordPlace> {
    let mut is_unlisted = false;
    for whom in [HomeReplica::Leader].into_iter().chain((0..FOLLOWERS_ASKED).map(HomeReplica::Follower)) {
        match ask(whom).await {
            Some(RecordPlace::Unlisted) if !(has_expired && whom == HomeReplica::Leader) => {
                is_unlisted = true
            }
            Some(place) => return Some(place),
            None => {}
        }
    }
    is_unlisted.then_some(RecordPlace::Unlisted)
}

pub async fn read_record(
    archiver: Arc<Archiver>,
    client: ClientId,
    payment: PaymentId,
    place: RecordPlace,
) -> Result<PaymentRecord, RetryReason> {
    if let RecordPlace::Spool(record) = place {
        return Ok(record);
    }
    let archive = archiver.archive.clone();
    let task = async move {
        archiver.reads.run_for(FETCH_TURN, client, || read_from(&archiver.archive, place, payment)).await
    };
    // A caller that gives up takes its read out of the queue, or its next try would wait behind that.
    let (task, record) = task.remote_handle();
    archive.spawn(task);
    record.await.ok_or(RetryReason::ArchiveUnavailable)
}

async fn read_from(archive: &NodeArchive, place: RecordPlace, payment: PaymentId) -> Option<PaymentRecord> {
    let serial = match place {
        RecordPlace::Spool(record) => return Some(record),
        RecordPlace::Archive { serial } => serial,
        // A replica that is behind says this of a new payment too.
        RecordPlace::Unlisted => match look_up_any(archive, payment).await? {
            Lookup::Accepted(listed) => listed.serial,
            Lookup::NeverAccepted | Lookup::Unknown => return None,
        },
    };
    fetch(archive, payment, serial).await?.map(record_of)
}

/// Returns at once. The shard's lane then passes the answer on.
pub fn start_spool_read(
    archiver: &Arc<Archiver>,
    SpoolRead { caller, group, payment: id, serial, mut slice }: SpoolRead,
) {
    let (archive, archiver) = (&archiver.archive, archiver.clone());
    archive.spawn(async move {
        let is_on_disk = slice.pages_on_disk().next().is_some();
        let ration = if is_on_disk { &archiver.page_reads } else { &archiver.spool_reads };
        let slice = ration.run(caller.node(), || load_pages(&archiver, group, slice)).await;
        let place = slice.and_then(|slice| match slice.first_record()? {
            Record::Payment(payment) if payment.id == id => Some(RecordPlace::Spool(record_of(payment))),
            _ => None,
        });
        archiver.lanes.finish_spool_read(group, caller, place.unwrap_or(RecordPlace::Archive { serial }));
    });
}

fn record_of(payment: Accepted) -> PaymentRecord {
    // A copy, or a client that is slow to read would keep a whole page or row group in memory.
    PaymentRecord { signed: payment.signed.to_vec().into(), timestamp_us: payment.timestamp }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use tollgate_archive::{Archive, ArchiveLimits, ArchiveManifest, names};
    use tollgate_payment::LedgerId;
    use tollgate_topology::{IdRange, NodeId};

    use super::*;
    use crate::location::ArchiveLocation;
    use crate::reads::repeat_once;

    async fn empty_archive(folder: &Path) -> Arc<NodeArchive> {
        let (location, ledger) = (ArchiveLocation::directory(folder), LedgerId([7; 16]));
        let store = location.store().unwrap();
        Archive::create(&store, ArchiveManifest { ledger, period_seconds: 4 }, &[IdRange::ALL])
            .await
            .unwrap();
        let archive = NodeArchive::at(vec![location], folder).unwrap();
        let mirror = &archive.stores.stores()[0];
        mirror.set_opened(Archive::open(store, ledger, 0, ArchiveLimits::default()).await.unwrap());
        mirror.confirm(archive.stores.leave_probe(mirror, NodeId(1)).await.unwrap()).await;
        archive
    }

    #[tokio::test]
    async fn the_followers_of_a_leader_that_lags_are_asked_before_the_sealed_files() {
        let ask = async |has_expired, follower: Option<RecordPlace>| {
            let answer = |whom| {
                if whom == HomeReplica::Leader { Some(RecordPlace::Unlisted) } else { follower.clone() }
            };
            ask_in_turn(has_expired, |whom| std::future::ready(answer(whom))).await
        };
        let listed = Some(RecordPlace::Archive { serial: 7 });
        assert_eq!(ask(false, listed.clone()).await, listed);
        assert_eq!(ask(false, Some(RecordPlace::Unlisted)).await, Some(RecordPlace::Unlisted));
        assert_eq!(ask(true, None).await, Some(RecordPlace::Unlisted));
    }

    #[tokio::test]
    async fn the_alarm_for_a_payment_that_is_not_sealed_yet_ends_when_the_store_is_back() {
        let folder = tempfile::tempdir().unwrap();
        let archive = empty_archive(folder.path()).await;
        let (manifest, aside) = (folder.path().join(names::MANIFEST), folder.path().join("aside"));
        fs::rename(&manifest, &aside).unwrap();
        assert!(read_from(&archive, RecordPlace::Unlisted, PaymentId([1; 32])).await.is_none());
        repeat_once(&archive).await;
        assert!(archive.health.failed_read().is_some());

        fs::rename(&aside, &manifest).unwrap();
        repeat_once(&archive).await;
        assert_eq!(archive.health.failed_read().map(|read| read.why), None);
    }

    #[tokio::test]
    async fn a_replica_that_has_not_applied_a_payment_yet_raises_no_alarm_about_the_archive() {
        let folder = tempfile::tempdir().unwrap();
        let archive = empty_archive(folder.path()).await;
        assert!(read_from(&archive, RecordPlace::Unlisted, PaymentId([1; 32])).await.is_none());
        assert_eq!(archive.health.failed_read().map(|read| read.why), None);
    }
}
