//! A very large cluster, all on this machine: what it costs at rest, and whether it bears faults.
//!
//! One machine cannot hold the half million links of a thousand nodes that all talk directly, so requests
//! go by the grid.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use tollgate_admin::NodeStats;

use super::{Scenario, mixed::MixedFault};
use crate::harness::Harness;
use crate::operator::{Operator, numbers};
use crate::report::ScenarioReport;

pub const SCENARIO: Scenario = Scenario {
    is_large: true,
    adjust: |spec| spec.settings.insert(0, ("mesh.routing".into(), "grid".into())),
    ..Scenario::new(
        "thousand",
        "Measure a cluster of --nodes at rest, then inject faults under load",
        |harness| Box::pin(play(harness)),
    )
};

const MEASURE_FOR: Duration = Duration::from_secs(10);
/// News of the first elections takes a moment to reach every node.
const CALM_AFTER: Duration = Duration::from_secs(3);
/// Of every so many nodes, one is struck in a round.
const NODES_PER_VICTIM: usize = 50;

/// Call it before any client connects.
pub async fn measure_rest(operator: &Operator, report: &mut ScenarioReport) -> Result<()> {
    tokio::time::sleep(CALM_AFTER).await;
    let ProcessUsage { node, directory, .. } = ProcessUsage::measure(operator).await?;
    report.figure("idle_node_packets_per_s", node.packets_per_s);
    report.figure("idle_node_cpu_percent", node.cpu_percent);
    report.figure("idle_node_memory_mb", node.memory_mb);
    report.figure("idle_node_messages_per_s", node.messages_per_s);
    report.figure("idle_directory_cpu_percent", directory.cpu_percent);
    report.figure("idle_directory_memory_mb", directory.memory_mb);
    report.figure("idle_directory_messages_per_s", directory.messages_per_s);
    report.figure("idle_directory_bytes_per_s", directory.bytes_per_s);
    Ok(())
}

async fn play(harness: &mut Harness) -> Result<()> {
    let ProcessUsage { node, leader, directory } = ProcessUsage::measure(&harness.operator).await?;
    harness.report.figure("busy_node_packets_per_s", node.packets_per_s);
    harness.report.figure("busy_leader_packets_per_s", leader.packets_per_s);
    harness.report.figure("busy_node_cpu_percent", node.cpu_percent);
    harness.report.figure("busy_node_memory_mb", node.memory_mb);
    harness.report.figure("busy_directory_cpu_percent", directory.cpu_percent);
    harness.report.figure("busy_directory_bytes_per_s", directory.bytes_per_s);
    loop {
        for fault in [MixedFault::Kill, MixedFault::Pause, MixedFault::Restart] {
            for node in choose_victims(harness).await? {
                fault.strike(harness, node)?;
            }
            harness.wait(5.0).await;
            let seconds = harness.recover().await?;
            harness.report.worst("recovery_s", seconds);
        }
        if !harness.goes_on() {
            return Ok(());
        }
    }
}

/// The directory's leader, and leaders of shards in its zone: so every group keeps its majority.
async fn choose_victims(harness: &mut Harness) -> Result<BTreeSet<usize>> {
    let status = harness.operator.status().await?;
    let first = *numbers(&status, status.directory.leader).first().context("the directory has no leader")?;
    let zone = harness.zone_of(first);
    let mut leaders = numbers(&status, status.shards.iter().filter_map(|shard| shard.leader));
    leaders.retain(|node| zone.contains(node));
    leaders.push(first);
    let others = (1..status.nodes.len().div_ceil(NODES_PER_VICTIM)).map(|_| harness.any_of(&leaders));
    Ok(others.chain([first]).collect())
}

/// The resources that node processes use, as they report them.
struct ProcessUsage {
    /// The mean over all nodes.
    node: Rates,
    /// The mean over those that lead.
    leader: Rates,
    /// The node that leads the directory, which also does any node's work.
    directory: Rates,
}

struct Rates {
    /// As a share of one core.
    cpu_percent: f64,
    memory_mb: f64,
    /// Those received from other nodes.
    messages_per_s: f64,
    /// Those sent to other nodes.
    packets_per_s: f64,
    /// Both ways.
    bytes_per_s: f64,
}

impl ProcessUsage {
    async fn measure(operator: &Operator) -> Result<Self> {
        let leader = operator.status().await?.directory.leader.context("the directory has no leader")?;
        let before = operator.all_stats().await;
        tokio::time::sleep(MEASURE_FOR).await;
        let after = operator.all_stats().await;
        let earlier = |id| before.iter().find(|it| it.id == id);
        let spans: Vec<_> = after.iter().filter_map(|it| Some((earlier(it.id)?, it))).collect();
        let leading =
            spans.iter().find(|(it, _)| it.id == leader.0).context("the directory's leader is silent")?;
        let leaders = Vec::from_iter(spans.iter().copied().filter(|(_, it)| it.leaders > 0));
        Ok(Self {
            node: Rates::mean(&spans),
            leader: Rates::mean(&leaders),
            directory: Rates::mean(&[*leading]),
        })
    }
}

impl Rates {
    /// The mean rates, from pairs of one node's figures before and after.
    fn mean(spans: &[(&NodeStats, &NodeStats)]) -> Self {
        let growth =
            |of: fn(&NodeStats) -> f64| spans.iter().map(|(from, to)| of(to) - of(from)).sum::<f64>();
        let seconds = growth(|it| it.uptime_s);
        Self {
            cpu_percent: 100.0 * growth(|it| it.cpu_s) / seconds,
            memory_mb: spans.iter().map(|(_, to)| to.rss_bytes as f64 / 1e6).sum::<f64>()
                / spans.len() as f64,
            messages_per_s: growth(|it| it.messages_received as f64) / seconds,
            packets_per_s: growth(|it| it.packets_sent as f64) / seconds,
            bytes_per_s: growth(|it| (it.bytes_sent + it.bytes_received) as f64) / seconds,
        }
    }
}
