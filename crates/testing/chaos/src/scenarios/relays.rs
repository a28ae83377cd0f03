//! Requests travel by the grid, so every node relays for others, and relays fail.

use anyhow::Result;

use super::{Scenario, mixed::MixedFault};
use crate::harness::Harness;

pub const SCENARIO: Scenario = Scenario {
    nodes: 9,
    adjust: |spec| spec.settings.push(("mesh.routing".into(), "grid".into())),
    ..Scenario::new("relays", "Force requests through relays, and make relays fail", |harness| {
        Box::pin(play(harness))
    })
};

async fn play(harness: &mut Harness) -> Result<()> {
    loop {
        for fault in [MixedFault::Kill, MixedFault::Pause, MixedFault::Mute] {
            let relay = harness.any_node();
            fault.strike(harness, relay)?;
            harness.wait(4.0).await;
            harness.recover().await?;
        }
        // With nine nodes a zone is a whole column of the grid, so some requests lose both of their possible relays.
        let node = harness.any_node();
        harness.kill(&harness.zone_of(node));
        harness.wait(4.0).await;
        harness.recover().await?;
        if !harness.goes_on() {
            return Ok(());
        }
    }
}
