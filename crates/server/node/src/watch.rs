//! Watching the disk that the spools spill to, and reporting the node's alarms to the directory.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};
use tollgate_archiver::Archiver;
use tollgate_directory::{Alarm, AlarmKind, DiskUsage, NodeRole, View};
use tollgate_lane::ReplicaStats;
use tollgate_operator::{RaisedAlarms, replica_alarms};
use tollgate_storage::Storage;
use tollgate_topology::NodeId;

use crate::lanes::Lanes;

const WATCH_EVERY: Duration = Duration::from_secs(1);
/// Counting the files takes a listing of their folders.
const COUNT_FILES_EVERY_NTH: u64 = 10;
/// The default reserve: this much, and room for the logs and the next checkpoints, which grow with the present ones.
const LEAST_RESERVE_BYTES: u64 = 1 << 30;
const RESERVE_PER_CHECKPOINT_BYTE: u64 = 3;
/// A snapshot that a shard needs may use the reserve, but must leave this much of it, or half if that is less.
const KEPT_FROM_SNAPSHOTS_BYTES: u64 = LEAST_RESERVE_BYTES / 2;
/// With fewer free inodes than this, a disk counts as full.
const LEAST_INODES: u64 = 256;

pub struct Watch {
    pub id: NodeId,
    pub name: String,
    pub role: NodeRole,
    pub data_dir: PathBuf,
    pub disk_reserve: Option<ByteSize>,
    pub view: watch::Receiver<Arc<View>>,
    pub lanes: Lanes,
    pub storage: Storage,
    pub archiver: Arc<Archiver>,
    pub unreached_partners: watch::Receiver<Vec<Alarm>>,
    pub raised: watch::Sender<RaisedAlarms>,
}

impl Watch {
    pub async fn run(self) {
        let (mut other_bytes_per_replica, mut was_too_slow, mut has_kept_up) = (0, false, false);
        for round in 0.. {
            let replicas = self.lanes.stats().await.replicas;
            let (free_bytes, reserve_bytes) = self.measure_disk();
            // A start or a checkpoint may queue many pages at once, but only a spool that spills goes on adding them.
            let is_behind = self.storage.is_behind_with_pages();
            has_kept_up |= !is_behind;
            let is_too_slow =
                has_kept_up && is_behind && replicas.iter().any(|it| it.shard.spool.is_spilling);
            let snapshot_room = free_bytes.saturating_sub(KEPT_FROM_SNAPSHOTS_BYTES.min(reserve_bytes / 2));
            if round % COUNT_FILES_EVERY_NTH == 0 {
                let storage = self.storage.clone();
                let Ok(files) = spawn_blocking(move || storage.stats()).await else { return };
                let bytes = files.log_disk_bytes + files.spool_disk_bytes + files.history_disk_bytes;
                other_bytes_per_replica = bytes / replicas.len().max(1) as u64;
            }
            let besides = if self.disk_reserve.is_some() { 1 } else { RESERVE_PER_CHECKPOINT_BYTE as u8 };
            let usage = DiskUsage {
                free_bytes,
                reserve_bytes,
                bytes_per_checkpoint_byte: 1 + besides,
                other_bytes_per_replica,
            };
            self.lanes.set_disk(usage, is_too_slow, snapshot_room, &replicas);
            let mut alarms = self.alarms(&replicas, free_bytes, reserve_bytes);
            if is_too_slow {
                let message = raise_slow_disk(&mut alarms, self.id, &self.name);
                // The alarm's kind may be raised already, and is then not logged again.
                if !was_too_slow {
                    tracing::warn!("{message}");
                }
            }
            was_too_slow = is_too_slow;
            self.report(RaisedAlarms {
                alarms,
                disk_free_bytes: free_bytes,
                disk_reserve_bytes: reserve_bytes,
            });
            sleep(WATCH_EVERY).await;
        }
    }

    /// The free bytes on the data directory's disk, and how many of them shards must leave alone.
    fn measure_disk(&self) -> (u64, u64) {
        let free_bytes = rustix::fs::statvfs(&self.data_dir).map_or(u64::MAX, |disk| {
            // Some file systems make inodes as they need them, and report none.
            let lacks_inodes = disk.f_files > 0 && disk.f_favail < LEAST_INODES;
            if lacks_inodes { 0 } else { disk.f_bavail * disk.f_frsize }
        });
        let usual =
            || LEAST_RESERVE_BYTES + RESERVE_PER_CHECKPOINT_BYTE * self.storage.live_checkpoint_bytes();
        (free_bytes, self.disk_reserve.map_or_else(usual, |reserve| reserve.as_u64()))
    }

    /// The most serious first. Shards with the same trouble share an alarm.
    fn alarms(&self, replicas: &[ReplicaStats], free_bytes: u64, reserve_bytes: u64) -> Vec<Alarm> {
        let (me, view) = (&self.name, self.view.borrow().clone());
        let mut alarms = replica_alarms(self.id, me, &view, replicas);
        alarms.extend(self.archiver.alarms(me, replicas));
        alarms.extend_from_slice(&self.unreached_partners.borrow());
        if free_bytes < reserve_bytes && self.role.hosts_shards() {
            let (free, reserve) = (ByteSize(free_bytes), ByteSize(reserve_bytes));
            let message = format!(
                "{me} has {free} of disk left, under its reserve of {reserve}, so its shards refuse payments. \
                 Restore the archive or a stalled shard, or enlarge the disk"
            );
            alarms.push(Alarm { kind: AlarmKind::DiskNearlyFull, node: Some(self.id), group: None, message });
        }
        alarms.sort_by_key(|alarm| alarm.kind);
        alarms
    }

    fn report(&self, raised: RaisedAlarms) {
        let (alarms, earlier) = (raised.alarms.clone(), self.raised.send_replace(raised).alarms);
        let not_in = |others: &[Alarm], alarm: &Alarm| others.iter().all(|other| other.kind != alarm.kind);
        alarms.iter().filter(|it| not_in(&earlier, it)).for_each(|it| tracing::error!("{}", it.message));
        earlier
            .iter()
            .filter(|it| not_in(&alarms, it))
            .for_each(|it| tracing::info!(kind = ?it.kind, "an alarm is over"));
        if alarms != earlier {
            self.lanes.set_alarms(alarms);
        }
    }
}

/// Says why a node that has memory and free disk may hold back payments. It is no full disk to the directory, which would move replicas.
fn raise_slow_disk(alarms: &mut Vec<Alarm>, id: NodeId, me: &str) -> String {
    let (kind, message) = (
        AlarmKind::ArchiveBehind,
        format!(
            "payments wait at {me} for the archive, and its disk cannot take them quickly enough. A shard answers \
             `overloaded` while most of its disks are like that. Speed up the stores or the disk"
        ),
    );
    alarms.retain(|it| it.kind != kind);
    alarms.push(Alarm { kind, node: Some(id), group: None, message: message.clone() });
    alarms.sort_by_key(|it| it.kind);
    message
}

#[test]
fn a_disk_that_is_too_slow_for_the_spools_is_named_in_place_of_their_lateness() {
    let alarm = |kind| Alarm { kind, node: Some(NodeId(1)), group: None, message: "late".into() };
    for mut alarms in [Vec::new(), vec![alarm(AlarmKind::ArchiveBehind)]] {
        alarms.push(alarm(AlarmKind::ArchiveUnusable));
        raise_slow_disk(&mut alarms, NodeId(1), "a");
        assert!(alarms.len() == 2 && alarms.contains(&alarm(AlarmKind::ArchiveUnusable)));
        assert!(
            alarms
                .iter()
                .any(|it| it.kind == AlarmKind::ArchiveBehind && it.message.contains("`overloaded`"))
        );
    }
}
