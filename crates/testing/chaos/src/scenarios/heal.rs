//! A node is destroyed, and nobody lifts a finger. Then another is, to show that the new replicas are real.

use anyhow::Result;

use super::Scenario;
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    Scenario::new("heal", "Destroy nodes, and let the cluster repair itself", |stage| Box::pin(play(stage)));

/// In place of a minute, which would only make the run longer.
const GRACE_S: u32 = 5;

async fn play(stage: &mut Stage) -> Result<()> {
    stage.operator.configure(|settings| settings.grace_s = GRACE_S).await?;
    let first = stage.any_node();
    let second = stage.any_of(&stage.all_but(&stage.zone_of(first)));
    for node in [first, second] {
        stage.destroy(&[node])?;
        let seconds = stage.recover().await?;
        stage.report.worst("repair_s", seconds - f64::from(GRACE_S));
        stage.wait(2.0).await;
    }
    Ok(())
}
