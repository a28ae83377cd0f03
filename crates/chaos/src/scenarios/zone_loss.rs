//! A whole zone dies. Later, while it is still gone, another node restarts and an operator vouches for it.

use anyhow::Result;

use super::Scenario;
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    Scenario::new("zone-loss", "Kill a zone, then restart a node and vouch for it", |stage| {
        Box::pin(play(stage))
    });

async fn play(stage: &mut Stage) -> Result<()> {
    loop {
        let node = stage.any_node();
        let zone = stage.zone_of(node);
        stage.kill(&zone);
        let lost = stage.now();
        let seconds = stage.wait_until(backlog_is_gone(lost)).await?;
        stage.report.at_most("throughput_back_s", seconds, 3.0);
        stage.wait(12.0 - stage.seconds_since(lost)).await;
        restart_and_vouch(stage).await?;
        let seconds = stage.recover().await?;
        stage.report.worst("recovery_s", seconds);
        stage.wait(2.0).await;
        if !stage.goes_on() {
            return Ok(());
        }
    }
}

/// The load reports each second as it ends, so the first reports after a fault are from before it.
fn backlog_is_gone(since: u64) -> impl AsyncFn(&Stage) -> Option<String> {
    async move |stage| {
        let backlog = stage.traffic.run()?.progress().latest.backlog;
        let gone = stage.seconds_since(since) > 1.2 && backlog < stage.report.rate / 10;
        (!gone).then(|| format!("{backlog} payments are overdue"))
    }
}

/// The restarted node cannot ask the lost zone whether its disk is old, so its shards stall until it is told.
async fn restart_and_vouch(stage: &mut Stage) -> Result<()> {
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
    stage.outage_since(stalled, &[]);
    stage.wait_until(backlog_is_gone(stage.now())).await.map(drop)
}
