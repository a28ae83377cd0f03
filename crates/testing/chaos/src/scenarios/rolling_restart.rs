//! Each node in turn is asked to stop, and started again. No payment may fail.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::Scenario;
use crate::harness::Harness;
use crate::report::Limit;

pub const SCENARIO: Scenario =
    Scenario::new("rolling-restart", "Stop and start each node in turn, gracefully", |harness| {
        Box::pin(play(harness))
    });

const STOPS_WITHIN: Duration = Duration::from_secs(30);

async fn play(harness: &mut Harness) -> Result<()> {
    for node in harness.running() {
        let (name, asked) = (harness.names(&[node]), harness.now());
        harness.fault(format_args!("terminate {name}"));
        harness.cluster.node_mut(node).terminate();
        let exit = harness.cluster.node_mut(node).wait_for_exit(STOPS_WITHIN).await;
        ensure!(exit.is_some_and(|exit| exit.success()), "{name} did not stop cleanly: {exit:?}");
        harness.report.worst("stop_s", harness.seconds_since(asked));
        harness.bring_back(&[node])?;
        // An operator's script would wait for no more than this.
        let seconds = harness.wait_until_ready(&[node]).await?;
        harness.report.worst("start_s", seconds);
    }
    harness.wait(1.0).await;

    let tally = harness.stop_load().await?;
    harness.report.at_most(Limit::Aim, "slowest_ms", tally.window().quantile_ms(1.0), 1000.0);
    harness.demand_no_failed_payments(&tally);
    Ok(())
}
