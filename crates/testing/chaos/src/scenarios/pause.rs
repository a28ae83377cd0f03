//! A leader freezes, and wakes believing that it still leads, with old requests waiting in its sockets.

use anyhow::Result;

use super::Scenario;
use crate::harness::Harness;
use crate::operator::numbers;

pub const SCENARIO: Scenario =
    Scenario::new("pause", "Freeze leaders for longer than every timeout", |harness| Box::pin(play(harness)));

/// The longest timeout is the directory's grace period, so it is shortened to this.
const GRACE_S: u32 = 10;
/// Two lengths of pause: just over an election timeout, and so long that the node's replicas are being rebuilt
/// elsewhere.
const PAUSES_S: [f64; 2] = [2.0, 16.0];

async fn play(harness: &mut Harness) -> Result<()> {
    harness.operator.configure(|settings| settings.grace_s = GRACE_S).await?;
    loop {
        for seconds in PAUSES_S {
            let status = harness.operator.status().await?;
            let leader = harness.any_of(&status.shards).leader;
            harness.pause(&numbers(&status, leader));
            harness.wait(seconds).await;
            harness.recover().await?;
            harness.wait(1.0).await;
        }
        if !harness.goes_on() {
            return Ok(());
        }
    }
}
