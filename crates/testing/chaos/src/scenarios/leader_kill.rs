//! Leaders die, one after another: of a shard, and of the directory.

use anyhow::Result;
use rand::RngExt;

use super::Scenario;
use crate::operator::numbers;
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    Scenario::new("leader-kill", "Kill leaders, one after another", |stage| Box::pin(play(stage)));

async fn play(stage: &mut Stage) -> Result<()> {
    for round in 0.. {
        let status = stage.operator.status().await?;
        let group = if round % 3 == 1 { status.directory.clone() } else { stage.any_of(&status.shards) };
        stage.kill(&numbers(&status, group.leader));
        // Sometimes it is back before the others have noticed.
        let absence = if round % 3 == 2 { 0.0 } else { stage.random.random_range(1.0..4.0) };
        stage.wait(absence).await;
        let seconds = stage.recover().await?;
        stage.report.worst("recovery_s", seconds);
        stage.wait(1.0).await;
        if round >= 2 && !stage.goes_on() {
            break;
        }
    }
    let slowest_ms = stage.stop_load().await?.window().quantile_ms(1.0);
    stage.report.at_most("slowest_ms", slowest_ms, 2000.0);
    Ok(())
}
