//! A whole zone dies. Later, while it is still gone, another node restarts.

use anyhow::{Context, Result, ensure};

use super::Scenario;
use crate::harness::Harness;
use crate::operator::ranges_on;
use crate::record::RecordedReply;
use crate::recording_client::{at_once, submit};
use crate::report::Limit;

pub const SCENARIO: Scenario =
    Scenario::new("zone-loss", "Kill a zone, then restart another node", |harness| Box::pin(play(harness)));

/// Longer than a claim may last.
const WATCH_S: f64 = 12.0;

async fn play(harness: &mut Harness) -> Result<()> {
    loop {
        let node = harness.any_node();
        let zone = harness.zone_of(node);
        harness.kill(&zone);
        let seconds = watch_backlog(harness).await;
        harness.report.at_most(Limit::Aim, "throughput_back_s", seconds, 3.0);
        demand_service(harness).await?;
        restart_another(harness).await?;
        let seconds = harness.recover().await?;
        harness.report.worst("recovery_s", seconds);
        harness.wait(2.0).await;
        if !harness.goes_on() {
            return Ok(());
        }
    }
}

/// Returns when, in the next [`WATCH_S`], the load's backlog first fell below a tenth of a second's payments.
pub(super) async fn watch_backlog(harness: &mut Harness) -> f64 {
    let (lost, mut caught_up) = (harness.now(), WATCH_S);
    // The load reports each second as it ends, so the first reports are from before the fault.
    harness.wait(1.2).await;
    while harness.seconds_since(lost) < WATCH_S {
        if harness.traffic.run().is_some_and(|run| run.progress().latest.backlog < harness.report.rate / 10) {
            caught_up = caught_up.min(harness.seconds_since(lost));
        }
        harness.wait(0.2).await;
    }
    caught_up
}

/// With this many mints every shard gets some, and spending them in pairs needs claims between shards.
pub(super) async fn demand_service(Harness { recording_client, .. }: &Harness) -> Result<()> {
    let coins = recording_client.mint(1000, 1).await.context("a shard does not serve through the fault")?;
    let spend = |pair: &[_]| recording_client.ask_until_final(submit(&recording_client.take(pair.to_vec())));
    for reply in at_once(coins.chunks(2), spend).await {
        ensure!(reply == RecordedReply::Accepted, "during the fault, a payment was answered {reply:?}");
    }
    Ok(())
}

/// The restarted node cannot ask the lost zone whether its disk is old, and must serve again with no operator.
async fn restart_another(harness: &mut Harness) -> Result<()> {
    let status = harness.operator.status().await?;
    let (node, stalled) = (harness.any_node(), harness.now());
    harness.kill(&[node]);
    harness.bring_back(&[node])?;
    let seconds = harness.wait_until_ready(&[node]).await?;
    harness.report.worst("ready_after_restart_s", seconds);
    harness.possible_outage(stalled..harness.now(), &ranges_on(&status, &[node], 1));
    demand_service(harness).await
}
