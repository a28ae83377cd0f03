//! Every node dies at the same moment, and once more in the middle of recovering.

use anyhow::Result;
use rand::RngExt;
use tollgate_topology::IdRange;

use super::Scenario;
use crate::harness::Harness;

pub const SCENARIO: Scenario =
    Scenario::new("kill-all", "Kill every node at once, and start them again", |harness| {
        Box::pin(play(harness))
    });

async fn play(harness: &mut Harness) -> Result<()> {
    let all = harness.running();
    for round in 0.. {
        harness.kill(&all);
        let killed = harness.now();
        harness.wait(1.0).await;
        harness.outage_since(killed, &[IdRange::ALL]);
        harness.bring_back(&all)?;
        if round % 2 == 1 {
            let head_start = harness.random.random_range(0.1..1.5);
            harness.wait(head_start).await;
            harness.kill(&all);
            harness.bring_back(&all)?;
        }
        let seconds = harness.wait_until_ready(&all).await?;
        harness.possible_outage(killed..harness.now(), &[IdRange::ALL]);
        harness.report.worst("recovery_s", seconds);
        harness.wait(4.0).await;
        if round >= 1 && !harness.goes_on() {
            break;
        }
    }
    Ok(())
}
