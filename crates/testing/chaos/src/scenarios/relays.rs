//! Requests travel by the grid, so every node relays for others, and relays fail.

use anyhow::Result;

use super::{Scenario, mixed::Fault};
use crate::stage::Stage;

pub const SCENARIO: Scenario = Scenario {
    nodes: 9,
    adjust: |spec| spec.settings.push(("mesh.routing".into(), "grid".into())),
    ..Scenario::new("relays", "Force requests through relays, and make relays fail", |stage| {
        Box::pin(play(stage))
    })
};

async fn play(stage: &mut Stage) -> Result<()> {
    loop {
        for fault in [Fault::Kill, Fault::Pause, Fault::Mute] {
            let relay = stage.any_node();
            fault.strike(stage, relay)?;
            stage.wait(4.0).await;
            stage.recover().await?;
        }
        // A zone is a whole column of a grid of nine, so some requests lose both of their corners.
        let node = stage.any_node();
        stage.kill(&stage.zone_of(node));
        stage.wait(4.0).await;
        stage.recover().await?;
        if !stage.goes_on() {
            return Ok(());
        }
    }
}
