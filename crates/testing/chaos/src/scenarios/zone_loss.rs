//! A whole zone dies. Later, while it is still gone, another node restarts and an operator vouches for it.

use anyhow::{Context, Result, ensure};

use super::Scenario;
use crate::operator::ranges_on;
use crate::record::Reply;
use crate::stage::Stage;
use crate::witness::{at_once, submit};

pub const SCENARIO: Scenario =
    Scenario::new("zone-loss", "Kill a zone, then restart a node and vouch for it", |stage| {
        Box::pin(play(stage))
    });

/// Longer than a claim may last.
const WATCH_S: f64 = 12.0;

async fn play(stage: &mut Stage) -> Result<()> {
    loop {
        let node = stage.any_node();
        let zone = stage.zone_of(node);
        stage.kill(&zone);
        let seconds = watch_backlog(stage).await;
        stage.report.at_most("throughput_back_s", seconds, 3.0);
        demand_service(stage).await?;
        restart_and_vouch(stage).await?;
        let seconds = stage.recover().await?;
        stage.report.worst("recovery_s", seconds);
        stage.wait(2.0).await;
        if !stage.goes_on() {
            return Ok(());
        }
    }
}

/// When, in the next [`WATCH_S`], the load first had less than a tenth of a second's payments overdue.
async fn watch_backlog(stage: &mut Stage) -> f64 {
    let (lost, mut caught_up) = (stage.now(), WATCH_S);
    // The load reports each second as it ends, so the first reports are from before the fault.
    stage.wait(1.2).await;
    while stage.seconds_since(lost) < WATCH_S {
        if stage.traffic.run().is_some_and(|run| run.progress().latest.backlog < stage.report.rate / 10) {
            caught_up = caught_up.min(stage.seconds_since(lost));
        }
        stage.wait(0.2).await;
    }
    caught_up
}

/// So many mints reach every shard, and spending them in pairs takes claims between shards.
async fn demand_service(Stage { witness, .. }: &Stage) -> Result<()> {
    let coins = witness.mint(1000, 1).await.context("a shard does not serve without the zone")?;
    let spend = |pair: &[_]| witness.insist(submit(&witness.take(pair.to_vec())));
    for reply in at_once(coins.chunks(2), spend).await {
        ensure!(reply == Reply::Accepted, "without the zone, a payment was answered {reply:?}");
    }
    Ok(())
}

/// The restarted node cannot ask the lost zone whether its disk is old, so its shards stall until it is told.
async fn restart_and_vouch(stage: &mut Stage) -> Result<()> {
    let status = stage.operator.status().await?;
    let (node, stalled) = (stage.any_node(), stage.now());
    stage.kill(&[node]);
    stage.bring_back(&[node])?;
    stage.wait(2.0).await;
    let refusal =
        async |stage: &Stage| Some(stage.operator.nodes[node].vouch_here(60).await.err()?.to_string());
    stage.wait_until(refusal).await?;
    stage.note(format_args!("vouch for {}", stage.names(&[node])));
    let seconds = stage.wait_until_ready(&[node]).await?;
    stage.report.worst("ready_after_vouch_s", seconds);
    stage.possible_outage(stalled..stage.now(), &ranges_on(&status, &[node], 1));
    demand_service(stage).await
}
