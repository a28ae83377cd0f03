//! An upgrade: each node in turn is asked to stop, and started again. No payment may fail.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::Scenario;
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    Scenario::new("rolling-restart", "Stop and start each node in turn, gracefully", |stage| {
        Box::pin(play(stage))
    });

const STOPS_WITHIN: Duration = Duration::from_secs(30);

async fn play(stage: &mut Stage) -> Result<()> {
    for node in stage.running() {
        let (name, asked) = (stage.names(&[node]), stage.now());
        stage.fault(format_args!("terminate {name}"));
        stage.cluster.node_mut(node).terminate();
        let exit = stage.cluster.node_mut(node).wait_for_exit(STOPS_WITHIN).await;
        ensure!(exit.is_some_and(|exit| exit.success()), "{name} did not stop cleanly: {exit:?}");
        stage.report.worst("stop_s", stage.seconds_since(asked));
        stage.bring_back(&[node])?;
        // An operator's script would wait for no more than this.
        let seconds = stage.wait_until_ready(&[node]).await?;
        stage.report.worst("start_s", seconds);
    }
    stage.wait(1.0).await;

    let tally = stage.stop_load().await?;
    stage.report.at_most("slowest_ms", tally.window().quantile_ms(1.0), 1000.0);
    stage.demand_no_failed_payments(&tally);
    Ok(())
}
