//! What the servers use during a window, as each reports it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;
use tollgate_admin::{Admin, NodeStats, WitnessProcess};

use super::machine::own_cpu;

const MOST_SPANS: u64 = 30;

/// One node or witness at one moment. The counts run from the start of its process.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Usage {
    /// The second of the window at which the sample was taken.
    pub second: u64,
    pub cpu_us: u64,
    pub packets: u64,
    pub disk_bytes: u64,
    pub resident_bytes: u64,
    /// The size of all its files.
    #[serde(default)]
    pub stored_bytes: u64,
    pub coins: u64,
}

impl Usage {
    fn new(second: u64, stats: &NodeStats) -> Self {
        Self {
            second,
            cpu_us: (stats.cpu_s * 1e6) as u64,
            packets: stats.packets_sent,
            disk_bytes: stats.disk_written_bytes,
            resident_bytes: stats.rss_bytes,
            stored_bytes: stats.disk_bytes,
            coins: stats.coins,
        }
    }

    fn of_witness(second: u64, process: &WitnessProcess) -> Self {
        let &WitnessProcess {
            cpu_us,
            resident_bytes,
            packets_sent: packets,
            disk_written_bytes: disk_bytes,
            ..
        } = process;
        Self { second, cpu_us, packets, disk_bytes, resident_bytes, stored_bytes: 0, coins: 0 }
    }
}

/// Samples every node from the window's start to its end. One that misses either of those is left out.
pub async fn of_servers(
    nodes: &BTreeMap<String, Admin>,
    start: Instant,
    seconds: u64,
) -> BTreeMap<String, Vec<Usage>> {
    let of_node = async |(endpoint, node): (&String, &Admin)| {
        let read =
            async |second| Some(vec![(endpoint.clone(), Usage::new(second, &node.stats().await.ok()?))]);
        sample(start, seconds, read).await
    };
    join_all(nodes.iter().map(of_node)).await.into_iter().flatten().collect()
}

/// The same for every witness, by its name, as `node` finds them.
pub async fn of_witnesses(node: &Admin, start: Instant, seconds: u64) -> BTreeMap<String, Vec<Usage>> {
    let read = async |second| {
        let witnesses = node.witnesses().await.ok()?.witnesses.into_iter();
        Some(
            witnesses
                .filter_map(|it| Some((it.profile.name, Usage::of_witness(second, &it.process?))))
                .collect(),
        )
    };
    sample(start, seconds, read).await
}

async fn sample(
    start: Instant,
    seconds: u64,
    read: impl AsyncFn(u64) -> Option<Vec<(String, Usage)>>,
) -> BTreeMap<String, Vec<Usage>> {
    let mut samples: BTreeMap<String, Vec<Usage>> = BTreeMap::new();
    for second in (0..seconds).step_by(seconds.div_ceil(MOST_SPANS) as usize).chain([seconds]) {
        sleep_until((start + Duration::from_secs(second)).into()).await;
        for (server, usage) in read(second).await.unwrap_or_default() {
            samples.entry(server).or_default().push(usage);
        }
    }
    samples.retain(|_, of_one| of_one[0].second == 0 && of_one[of_one.len() - 1].second == seconds);
    samples
}

/// This process's CPU time in the window.
pub async fn of_generator(start: Instant, seconds: u64) -> Duration {
    sleep_until(start.into()).await;
    let before = own_cpu();
    sleep_until((start + Duration::from_secs(seconds)).into()).await;
    own_cpu() - before
}
