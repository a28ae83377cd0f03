//! The soak's faults. One follows another, but an outage of the archive lasts through several.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use rand::{random_range, random_ratio};
use tokio::time::{sleep, timeout};
use tollgate_admin::{Admin, Settings};

use super::NODES;
use crate::support::*;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Kill,
    Pause,
    KillAll,
    ArchiveOutage,
    Split,
    Drain,
    OldDisk,
}

/// A fault is listed as often as its share.
const FAULTS: [Fault; 12] = {
    use Fault::*;
    [Kill, Kill, Kill, Pause, KillAll, ArchiveOutage, Split, Split, Drain, Drain, OldDisk, OldDisk]
};
const MAX_SHARDS: usize = 30;

pub struct Faults {
    settings: Settings,
    /// The archive is away while this file has another name.
    manifest: PathBuf,
    is_archive_away: bool,
}

impl Faults {
    /// Takes away the horizon's grace, and has the cluster repair a node after a few seconds.
    pub async fn new(cluster: &TestCluster) -> Self {
        let status = eventually("a status", async || cluster.admin(0).status().await.ok()).await;
        let settings = Settings { horizon_grace_s: 0, grace_s: 5, split_coins: 100_000, ..status.settings };
        eventually("the settings", async || cluster.admin(0).configure(&settings).await.ok()).await;
        Self { settings, manifest: cluster.local.archive_dir().join("archive.json"), is_archive_away: false }
    }

    pub async fn inject(&mut self, cluster: &mut TestCluster) {
        let (fault, victim) = (FAULTS[random_range(0..FAULTS.len())], random_range(0..NODES));
        let admin = cluster.admin((victim + 1) % NODES);
        let node = cluster.local.node_mut(victim);
        println!("{fault:?}, {}{}", node.name, if self.is_archive_away { ", with no archive" } else { "" });
        match fault {
            Fault::Kill => {
                node.kill();
                wait_ms(0..9000).await;
                node.start().unwrap();
            }
            Fault::Pause => {
                node.pause();
                wait_ms(500..9000).await;
                node.resume();
            }
            Fault::KillAll => {
                cluster.local.kill_all();
                cluster.local.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
            }
            Fault::ArchiveOutage => self.take_archive_away(),
            Fault::Split => self.split_the_largest_shards(&admin).await,
            Fault::Drain => drain_for_a_while(&admin, &node.name).await,
            Fault::OldDisk => copy_or_restore_disk(cluster, &admin, victim).await,
        }
        if fault != Fault::ArchiveOutage && random_ratio(1, 3) {
            self.restore_archive();
        }
        for node in cluster.local.nodes_mut() {
            assert!(node.is_running(), "{} has stopped: {}", node.name, node.log_tail(30));
        }
    }

    fn take_archive_away(&mut self) {
        if !std::mem::replace(&mut self.is_archive_away, true) {
            fs::rename(&self.manifest, self.manifest.with_extension("away")).unwrap();
        }
    }

    pub fn restore_archive(&mut self) {
        if std::mem::take(&mut self.is_archive_away) {
            fs::rename(self.manifest.with_extension("away"), &self.manifest).unwrap();
        }
    }

    async fn split_the_largest_shards(&self, admin: &Admin) {
        let Some(status) = admin.status().await.ok().filter(|it| it.shards.len() < MAX_SHARDS) else {
            return;
        };
        let largest = status.shards.iter().map(|shard| shard.coins).max().unwrap();
        _ = admin
            .configure(&Settings { split_coins: (largest * 9 / 10).max(100), ..self.settings.clone() })
            .await;
        sleep(Duration::from_secs(2)).await;
        _ = admin.configure(&Settings { split_coins: 1_000_000, ..self.settings.clone() }).await;
    }
}

async fn drain_for_a_while(admin: &Admin, name: &str) {
    _ = admin.drain(name).await;
    wait_ms(1000..5000).await;
    for _ in 0..5 {
        if admin.undrain(name).await.is_ok() {
            break;
        }
    }
}

/// The first time, it copies the node's disk. The next time, it puts that copy back.
async fn copy_or_restore_disk(cluster: &mut TestCluster, admin: &Admin, victim: usize) {
    if cluster.local.wait_until_ready().await.is_err() || admin.check_restartable().await.is_err() {
        return;
    }
    let node = cluster.local.node_mut(victim);
    let (data, old) = (node.data_dir(), node.data_dir().with_extension("old"));
    node.kill();
    if old.exists() {
        fs::remove_dir_all(&data).unwrap();
        fs::rename(&old, &data).unwrap();
    } else {
        assert!(Command::new("cp").arg("-a").arg(&data).arg(&old).status().unwrap().success());
    }
    node.start().unwrap();
    _ = timeout(Duration::from_secs(30), cluster.local.wait_until_ready()).await;
}

async fn wait_ms(range: Range<u64>) {
    sleep(Duration::from_millis(random_range(range))).await;
}
