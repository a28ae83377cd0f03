//! A leader freezes, and wakes believing that it still leads, with old requests waiting in its sockets.

use anyhow::Result;

use super::Scenario;
use crate::operator::numbers;
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    Scenario::new("pause", "Freeze leaders for longer than every timeout", |stage| Box::pin(play(stage)));

/// The longest timeout is the directory's grace period, so it is shortened to this.
const GRACE_S: u32 = 10;
/// Just past an election, and past everything: by then its replicas are being rebuilt elsewhere.
const PAUSES_S: [f64; 2] = [2.0, 16.0];

async fn play(stage: &mut Stage) -> Result<()> {
    stage.operator.configure(|settings| settings.grace_s = GRACE_S).await?;
    loop {
        for seconds in PAUSES_S {
            let status = stage.operator.status().await?;
            let leader = stage.any_of(&status.shards).leader;
            stage.pause(&numbers(&status, leader));
            stage.wait(seconds).await;
            stage.recover().await?;
            stage.wait(1.0).await;
        }
        if !stage.goes_on() {
            return Ok(());
        }
    }
}
