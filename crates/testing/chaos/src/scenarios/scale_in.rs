//! Twelve nodes become six, and the data of those that left is deleted.

use anyhow::Result;
use tollgate_admin::NodeState;

use super::Scenario;
use crate::stage::Stage;

pub const SCENARIO: Scenario = Scenario {
    nodes: 12,
    ..Scenario::new("scale-in", "Drain 6 of 12 nodes, and delete their data", |stage| Box::pin(play(stage)))
};

async fn play(stage: &mut Stage) -> Result<()> {
    let leavers = Vec::from_iter(6..12);
    drain(stage, &leavers).await?;
    let seconds = stage.wait_until(async |stage| undrained(stage, &leavers).await).await?;
    stage.report.figure("drain_s", seconds);
    stage.destroy(&leavers)?;
    stage.wait(5.0).await;
    let tally = stage.stop_load().await?;
    stage.demand_no_failed_payments(&tally);
    Ok(())
}

pub async fn drain(stage: &mut Stage, nodes: &[usize]) -> Result<()> {
    for &node in nodes {
        stage.operator.drain(&stage.cluster.node(node).name).await?;
    }
    stage.note(format_args!("drain {}", stage.names(nodes)));
    Ok(())
}

/// Names one of `nodes` that may not be switched off yet.
pub async fn undrained(stage: &Stage, nodes: &[usize]) -> Option<String> {
    let status = match stage.operator.status().await {
        Ok(status) => status,
        Err(error) => return Some(format!("{error:#}")),
    };
    let leaves = |name: &str| nodes.iter().any(|&node| stage.cluster.node(node).name == name);
    let busy = status.nodes.iter().find(|node| leaves(&node.name) && node.state != NodeState::Drained)?;
    Some(format!("{} still holds {} replicas; moves: {:?}", busy.name, busy.replicas, status.moves))
}
