//! Twelve nodes become six, and the data of those that left is deleted.

use anyhow::Result;
use tollgate_admin::NodeState;

use super::Scenario;
use crate::harness::Harness;

pub const SCENARIO: Scenario = Scenario {
    changes_the_cluster: true,
    nodes: 12,
    ..Scenario::new("scale-in", "Drain 6 of 12 nodes, and delete their data", |harness| {
        Box::pin(play(harness))
    })
};

async fn play(harness: &mut Harness) -> Result<()> {
    let leavers = Vec::from_iter(6..12);
    drain(harness, &leavers).await?;
    let seconds = harness.wait_until(async |harness| undrained(harness, &leavers).await).await?;
    harness.report.figure("drain_s", seconds);
    harness.destroy(&leavers)?;
    harness.wait(5.0).await;
    let tally = harness.stop_load().await?;
    harness.demand_no_failed_payments(&tally);
    Ok(())
}

pub async fn drain(harness: &mut Harness, nodes: &[usize]) -> Result<()> {
    for &node in nodes {
        harness.operator.drain(&harness.cluster.node(node).name).await?;
    }
    harness.note(format_args!("drain {}", harness.names(nodes)));
    Ok(())
}

/// Names one of `nodes` that may not be switched off yet.
pub async fn undrained(harness: &Harness, nodes: &[usize]) -> Option<String> {
    let status = match harness.operator.status().await {
        Ok(status) => status,
        Err(error) => return Some(format!("{error:#}")),
    };
    let leaves = |name: &str| nodes.iter().any(|&node| harness.cluster.node(node).name == name);
    let busy = status.nodes.iter().find(|node| leaves(&node.name) && node.state != NodeState::Drained)?;
    Some(format!("{} still holds {} replicas; moves: {:?}", busy.name, busy.replicas, status.moves))
}
