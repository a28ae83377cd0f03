//! Three nodes become twelve. An operator only starts them.

use anyhow::{Result, ensure};

use super::Scenario;
use crate::harness::Harness;
use crate::report::Limit;

pub const SCENARIO: Scenario = Scenario {
    changes_the_cluster: true,
    nodes: 3,
    spare_nodes: 9,
    ..Scenario::new("scale-out", "Grow from 3 nodes to 12", |harness| Box::pin(play(harness)))
};

/// The directory's figures for load are averages, which need a while to follow the last move.
const STEADY_S: f64 = 10.0;

async fn play(harness: &mut Harness) -> Result<()> {
    let (newcomers, began) = (Vec::from_iter(3..12), harness.now());
    harness.bring_back(&newcomers)?;
    harness.wait_until_ready(&newcomers).await?;
    harness.settle().await?;
    harness.report.figure("rebalance_s", harness.seconds_since(began));
    harness.wait(STEADY_S).await;

    let status = harness.operator.status().await?;
    // A team's leader is busier than its followers by design, so there it compares teams.
    harness.report.at_most(Limit::Aim, "busiest_over_mean", status.balance, 1.2);
    harness.report.figure("shards", status.shards.len() as f64);
    let tally = harness.stop_load().await?;
    harness.report.at_most(Limit::Aim, "p99_ms", tally.window().quantile_ms(0.99), 200.0);
    harness.report.figure("worst_second_p99_ms", tally.worst_p99_ms(1));
    harness.demand_no_failed_payments(&tally);
    ensure!(status.nodes.iter().all(|node| node.replicas > 0), "a new node was given nothing to do");
    Ok(())
}
