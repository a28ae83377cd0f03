//! A node is destroyed, and the cluster must repair itself with no operator. Then a second node is destroyed, to show
//! that the rebuilt replicas hold the data.

use anyhow::Result;

use super::Scenario;
use crate::harness::Harness;

pub const SCENARIO: Scenario = Scenario {
    changes_the_cluster: true,
    ..Scenario::new("heal", "Destroy nodes, and let the cluster repair itself", |harness| {
        Box::pin(play(harness))
    })
};

/// A short grace period. The default of a minute would only make the run longer.
const GRACE_S: u32 = 5;

async fn play(harness: &mut Harness) -> Result<()> {
    harness.operator.configure(|settings| settings.grace_s = GRACE_S).await?;
    let first = harness.any_node();
    let second = harness.any_of(&harness.all_but(&harness.zone_of(first)));
    for node in [first, second] {
        harness.destroy(&[node])?;
        let seconds = harness.recover().await?;
        harness.report.worst("repair_s", seconds - f64::from(GRACE_S));
        harness.wait(2.0).await;
    }
    Ok(())
}
