//! Watching how far `tollgate export` has got. Only the first shard's leader looks, and only at the names of manifests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use tollgate_lane::{Phase, ReplicaStats};
use tollgate_topology::{GroupId, Timestamp};

use crate::archiver::Archiver;

/// No changes are added during a merge, which rewrites every coin.
const LATE_AFTER: Duration = Duration::from_secs(3600);
/// In intervals between uploads. The first pause lets an exporter catch up that was stopped with the cluster.
const FIRST_LOOK_AFTER: u32 = 30;
const LOOK_EVERY: u32 = 6;

pub(super) async fn run(archiver: Arc<Archiver>) {
    let (started, interval) = (Instant::now(), archiver.settings.upload_interval);
    sleep(LATE_AFTER.min(FIRST_LOOK_AFTER * interval)).await;
    loop {
        let lag = match led_first_shard(&archiver).await {
            Some(shard) => longest_lag(&archiver, started, shard.ledger_time).await,
            None => Duration::ZERO,
        };
        *archiver.export_lag.lock() = (lag > LATE_AFTER).then_some(lag);
        sleep(LATE_AFTER.min(LOOK_EVERY * interval)).await;
    }
}

pub(crate) async fn led_first_shard(archiver: &Archiver) -> Option<ReplicaStats> {
    let mut led = archiver.lanes.replicas().await.into_iter().filter(|it| it.status.phase == Phase::Leading);
    led.find(|it| it.status.group != GroupId::DIRECTORY && it.status.group.first() == 0)
}

/// A store with no manifest of this epoch has lagged for as long as this process has run.
async fn longest_lag(archiver: &Archiver, started: Instant, ledger_time: Timestamp) -> Duration {
    let mut longest = Duration::ZERO;
    for store in archiver.archive.stores.stores() {
        // An outage has its own alarm.
        let Some(archive) = store.opened() else { continue };
        let Ok(stamps) = archive.exports().manifests().await else { continue };
        let latest = stamps.iter().filter(|it| it.epoch == archive.epoch().number).map(|it| it.time).max();
        let since = |time| Duration::from_micros(ledger_time.0.saturating_sub(time));
        longest = longest.max(latest.map_or(started.elapsed(), since));
    }
    longest
}
