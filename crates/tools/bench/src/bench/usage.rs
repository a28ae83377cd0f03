//! What the servers use during a window, as each reports it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;
use tollgate_admin::{Admin, NodeStats};

use super::machine::own_cpu;

const MOST_SPANS: u64 = 30;

/// One node at one moment. The counts run from the start of its process.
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
}

/// Samples every node from the window's start to its end. One that misses either of those is left out.
pub async fn of_servers(
    nodes: &BTreeMap<String, Admin>,
    start: Instant,
    seconds: u64,
) -> BTreeMap<String, Vec<Usage>> {
    let watch = async |(endpoint, node): (&String, &Admin)| {
        let mut samples = Vec::new();
        for second in (0..seconds).step_by(seconds.div_ceil(MOST_SPANS) as usize).chain([seconds]) {
            sleep_until((start + Duration::from_secs(second)).into()).await;
            if let Ok(stats) = node.stats().await {
                samples.push(Usage::new(second, &stats));
            }
        }
        (samples.first()?.second == 0 && samples.last()?.second == seconds)
            .then(|| (endpoint.clone(), samples))
    };
    join_all(nodes.iter().map(watch)).await.into_iter().flatten().collect()
}

/// This process's CPU time in the window.
pub async fn of_generator(start: Instant, seconds: u64) -> Duration {
    sleep_until(start.into()).await;
    let before = own_cpu();
    sleep_until((start + Duration::from_secs(seconds)).into()).await;
    own_cpu() - before
}
