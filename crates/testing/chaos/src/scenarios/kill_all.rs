//! Every node dies at the same moment, and once more in the middle of recovering.

use anyhow::Result;
use rand::RngExt;
use tollgate_topology::IdRange;

use super::Scenario;
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    Scenario::new("kill-all", "Kill every node at once, and start them again", |stage| Box::pin(play(stage)));

async fn play(stage: &mut Stage) -> Result<()> {
    let all = stage.running();
    for round in 0.. {
        stage.kill(&all);
        let killed = stage.now();
        stage.wait(1.0).await;
        stage.outage_since(killed, &[IdRange::ALL]);
        stage.bring_back(&all)?;
        if round % 2 == 1 {
            let head_start = stage.random.random_range(0.1..1.5);
            stage.wait(head_start).await;
            stage.kill(&all);
            stage.bring_back(&all)?;
        }
        let seconds = stage.wait_until_ready(&all).await?;
        stage.possible_outage(killed..stage.now(), &[IdRange::ALL]);
        stage.report.worst("recovery_s", seconds);
        stage.wait(4.0).await;
        if round >= 1 && !stage.goes_on() {
            break;
        }
    }
    Ok(())
}
