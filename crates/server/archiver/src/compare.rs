//! Comparing the stores' listings for ever, so that a file which one has lost is restored before another loses it too.
//!
//! Each node compares the streams of its own shards. Sealed files are filed by time and not by shard, so the nodes of
//! the first shard compare them all. The directory knows the issuer's rotations, so its members check their files against it.
//!
//! A store that has been replaced may be a fork. So each node compares all of it once, and believes it only if it has no
//! file that a known store lacks or contradicts.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_archive::{Error, names};
use tollgate_topology::GroupId;

use crate::archiver::Archiver;
use crate::health::FileCheck;
use crate::node_archive::NodeArchive;
use crate::routine::RoutinePace;

const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// The least pause between two checks of the side files, in pauses for a listing.
const SIDE_FILES_PAUSE: u32 = 50;

pub(super) async fn run(archiver: Arc<Archiver>) {
    loop {
        sleep(BETWEEN_ROUNDS.max(archiver.pace.per_file)).await;
        // An outage has its own alarm.
        if let Ok(fault) = round(&archiver).await {
            archiver.archive.health.set_lost_file(FileCheck::Listings, fault);
        }
    }
}

/// This does not wait for the regular comparison, whose pauses last for minutes in a large cluster. Until a new store is
/// believed, the loss of the other leaves the node without an archive.
pub(super) async fn keep_vetting(archiver: Arc<Archiver>) {
    loop {
        sleep(BETWEEN_ROUNDS).await;
        if let Ok(fault) = vet_new_stores(&archiver).await {
            archiver.archive.health.set_lost_file(FileCheck::NewStores, fault.map(|error| error.to_string()));
        }
    }
}

/// The nodes of the first shard do this. They begin at once, since an earlier build may have left a store without those files.
pub(super) async fn keep_side_files(archiver: Arc<Archiver>) {
    let NodeArchive { stores, health, .. } = &*archiver.archive;
    loop {
        sleep(BETWEEN_ROUNDS).await;
        let mut routes = archiver.lanes.replicas().await.into_iter().filter_map(|it| it.status.route);
        if !routes.any(|it| it.group != GroupId::DIRECTORY && it.range.first == 0) {
            health.set_lost_file(FileCheck::SideFiles, None);
        } else if let Ok(comparison) = stores.mend_side_files().await {
            health.note_restored(comparison.restored);
            health.set_lost_file(FileCheck::SideFiles, comparison.fault.map(|error| error.to_string()));
            sleep(archiver.pace.per_listing * (SIDE_FILES_PAUSE + comparison.requests as u32)).await;
        }
    }
}

/// Returns what the operator must put right, if anything.
async fn round(archiver: &Archiver) -> Result<Option<String>, Error> {
    let (stores, health) = (&archiver.archive.stores, &archiver.archive.health);
    health.set_loss_accepted(stores.is_loss_accepted().await?);
    let (replicas, mut fault) = (archiver.lanes.replicas().await, None);
    if replicas.iter().any(|it| it.status.group == GroupId::DIRECTORY) {
        let view = archiver.view.borrow().clone();
        match stores.on_all(|store| store.mend_rotations(view.rotations.finished())).await {
            Ok(mended) => health.note_restored(mended.concat()),
            Err(error) if error.is_outage() => return Err(error),
            Err(error) => fault = Some(error),
        }
    }
    if stores.stores().len() == 1 {
        return Ok(fault.map(|error| error.to_string()));
    }
    let epoch = stores.any().ok_or(Error::Untrusted)?.epoch().number;
    health.note_restored(stores.restore_suspects().await);
    for replica in replicas {
        let Some(route) = replica.status.route.filter(|it| it.group != GroupId::DIRECTORY) else { continue };
        let mut folders = vec![names::stream(epoch, route.range.first)];
        if route.range.first == 0 {
            folders.push(names::ids(epoch));
            folders.extend((!archiver.view.borrow().freezes.is_empty()).then(|| names::orders(epoch)));
            match stores.restore(&names::epoch(epoch)).await {
                Ok(has_restored) => health.note_restored(has_restored.then(|| names::epoch(epoch))),
                Err(error) if error.is_outage() => return Err(error),
                Err(error) => fault = Some(error),
            }
        }
        for folder in folders {
            let comparison = stores.compare_older(&folder, archiver.pace.upload_skew).await?;
            health.note_restored(comparison.restored);
            fault = fault.or(comparison.fault);
            sleep(archiver.pace.per_listing * comparison.requests as u32).await;
        }
    }
    Ok(fault.map(|error| error.to_string()))
}

/// Returns why they cannot be believed, if there is a reason.
async fn vet_new_stores(archiver: &Archiver) -> Result<Option<Error>, Error> {
    let (stores, known) = (&archiver.archive.stores, &archiver.archive.known);
    let candidates = known.candidates();
    if candidates.is_empty() {
        return Ok(None);
    }
    let (comparison, is_clean) = stores.vet_new_stores().await?;
    archiver.archive.health.note_restored(comparison.restored);
    if is_clean && known.candidates() == candidates {
        for (store, identity) in candidates {
            tracing::info!("store {store} of the archive was replaced, and has passed its comparison");
            known.set_identity(store, identity);
        }
        stores.doubt();
    } else {
        // This is no routine, so a bucket is given no slower pace.
        sleep(RoutinePace::DIRECTORIES.per_listing * comparison.requests as u32).await;
    }
    Ok(comparison.fault)
}
