//! Leaders die, one after another: of a shard, and of the directory.

use anyhow::Result;
use rand::RngExt;

use super::Scenario;
use crate::harness::Harness;
use crate::operator::numbers;
use crate::report::Limit;

pub const SCENARIO: Scenario =
    Scenario::new("leader-kill", "Kill leaders, one after another", |harness| Box::pin(play(harness)));

async fn play(harness: &mut Harness) -> Result<()> {
    for round in 0.. {
        let status = harness.operator.status().await?;
        let group = if round % 3 == 1 { status.directory.clone() } else { harness.any_of(&status.shards) };
        harness.kill(&numbers(&status, group.leader));
        // Sometimes the node is back before the others have noticed.
        let absence = if round % 3 == 2 { 0.0 } else { harness.random.random_range(1.0..4.0) };
        harness.wait(absence).await;
        let seconds = harness.recover().await?;
        harness.report.worst("recovery_s", seconds);
        harness.wait(1.0).await;
        if round >= 2 && !harness.goes_on() {
            break;
        }
    }
    let slowest_ms = harness.stop_load().await?.window().quantile_ms(1.0);
    harness.report.at_most(Limit::Aim, "slowest_ms", slowest_ms, 2000.0);
    Ok(())
}
