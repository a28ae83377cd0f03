//! Reading back the archived files of this node's shards, slowly and for ever, and raising an alarm about any that is
//! lost or damaged in every store. This walk knows which files must exist. The [scrub](tollgate_archive::Scrub) knows only those that
//! do, but reads each of them whole by a deadline.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use tollgate_archive::{Depth, DueFile, Extent, Mirrors, Verified, Walk};
use tollgate_lane::ReplicaStats;
use tollgate_topology::GroupId;

use crate::archiver::Archiver;
use crate::health::FileCheck;

/// A shard adds one segment in each interval between uploads, so an interval below this hurries the walk in proportion.
const USUAL_INTERVAL: Duration = Duration::from_secs(10);
/// A walk jumps to a random place after about this many files, so that the loss of a long stretch is found early.
const FILES_PER_JUMP: u32 = 64;
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
/// This bounds the cost of a damaged file, which is read whole each time.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);
const LOOK_AGAIN_WITHIN: Duration = Duration::from_secs(60);
/// The alarm needs only one, and the rest are found again once these have been restored.
const MAX_FAULTS: usize = 16;

struct Verifier {
    archiver: Arc<Archiver>,
    /// For each shard, a place in its stream and one among its sealed files.
    walks: BTreeMap<GroupId, [Option<Walk>; 2]>,
    /// The files that failed. One is read again in each round, and only a second failure raises the alarm.
    faults: Vec<(Walk, Extent)>,
    next_whole_read: Instant,
}

pub(super) async fn run(archiver: Arc<Archiver>) {
    let mut verifier = Verifier {
        archiver: archiver.clone(),
        walks: BTreeMap::new(),
        faults: Vec::new(),
        next_whole_read: Instant::now(),
    };
    loop {
        sleep(verifier.pause()).await;
        verifier.round(&archiver.archive.stores, &archiver.lanes.replicas().await).await;
    }
}

impl Verifier {
    fn pause(&self) -> Duration {
        let share = self.archiver.settings.upload_interval.div_duration_f64(USUAL_INTERVAL).min(1.0);
        self.archiver.pace.per_file.mul_f64(share).max(SHORTEST_PAUSE)
    }

    async fn round(&mut self, archive: &Mirrors, replicas: &[ReplicaStats]) {
        let Some(any) = archive.any() else { return };
        let mut walks = std::mem::take(&mut self.walks);
        for ReplicaStats { status, horizon, shard, .. } in replicas {
            let Some(route) = status.route.as_ref().filter(|it| it.group != GroupId::DIRECTORY) else {
                continue;
            };
            let extent = Extent { range: route.range, archived: shard.spool.archived, horizon: *horizon };
            let [stream, sealed] = walks.remove(&route.group).unwrap_or_default();
            let stream = match stream {
                None => match any.stream_walk(&extent).await {
                    // No walk might come to that file for days.
                    Err(tollgate_archive::Error::Damaged { name, .. }) => {
                        if archive.restore(&name).await.unwrap_or(false) {
                            self.archiver.archive.health.note_restored(vec![name]);
                        }
                        Walk::from_origin(&extent)
                    }
                    walk => walk.unwrap_or_default(),
                },
                begun => begun,
            };
            let sealed = sealed.or_else(|| any.sealed_walk(&extent));
            let next = [self.step(archive, stream, extent).await, self.step(archive, sealed, extent).await];
            self.walks.insert(route.group, next);
        }
        self.look_again(archive).await;
    }

    /// Returns the next place, or `None` if the walk must begin anew elsewhere.
    async fn step(&mut self, archive: &Mirrors, walk: Option<Walk>, extent: Extent) -> Option<Walk> {
        let walk = walk?;
        sleep(self.pause()).await;
        match self.verify(archive, walk, &extent, self.may_read_whole()).await {
            Ok(next) => (!rand::random_ratio(1, FILES_PER_JUMP)).then_some(next),
            Err(error) if error.is_outage() => Some(walk),
            Err(_) => {
                let is_known = |file: DueFile| self.faults.iter().any(|(known, _)| known.file == file);
                if self.faults.len() < MAX_FAULTS && !is_known(walk.file) {
                    self.faults.push((walk, extent));
                }
                self.archiver.doubt();
                None
            }
        }
    }

    async fn look_again(&mut self, archive: &Mirrors) {
        let Some(&(walk, extent)) = self.faults.first() else {
            return self.archiver.archive.health.set_lost_file(FileCheck::ReadBack, None);
        };
        let until_allowed = self.next_whole_read.saturating_duration_since(Instant::now());
        sleep(until_allowed.clamp(LOOK_AGAIN_AFTER, LOOK_AGAIN_WITHIN)).await;
        match self.verify(archive, walk, &extent, Depth::Everything).await {
            Ok(_) => _ = self.faults.remove(0),
            Err(error) if error.is_outage() => {}
            Err(error) => {
                self.archiver.archive.health.set_lost_file(FileCheck::ReadBack, Some(error.to_string()))
            }
        }
    }

    fn may_read_whole(&self) -> Depth {
        if Instant::now() >= self.next_whole_read { Depth::Everything } else { Depth::Headers }
    }

    async fn verify(
        &mut self,
        archive: &Mirrors,
        walk: Walk,
        extent: &Extent,
        depth: Depth,
    ) -> tollgate_archive::Result<Walk> {
        let Verified { next, bytes, restored } = archive.verify(walk, extent, depth).await?;
        self.archiver.archive.health.note_restored(restored);
        self.archiver.archive.health.note_verified();
        if bytes > 0 {
            self.next_whole_read =
                Instant::now() + Duration::from_secs_f64(bytes as f64 / self.archiver.pace.walk_bytes_per_s);
        }
        Ok(next)
    }
}
