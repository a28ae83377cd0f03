//! A reader of the feed keeps crashing, while shards split and move and nodes fail. It must end with exactly the accepted
//! payments, and none may arrive at or below a watermark that it was given before.

use anyhow::{Result, ensure};
use rand::RngExt;
use tollgate_bench::endpoints_of;

use super::{Scenario, mixed::MixedFault};
use crate::harness::Harness;

pub const SCENARIO: Scenario = Scenario {
    changes_the_cluster: true,
    nodes: 3,
    spare_nodes: 3,
    ..Scenario::new("feed", "Read the feed, and keep crashing, through faults, splits and moves", |harness| {
        Box::pin(play(harness))
    })
};

async fn play(harness: &mut Harness) -> Result<()> {
    harness.read_feed(endpoints_of(&harness.cluster)?);
    let founding_shards = harness.operator.status().await?.shards.len();
    let split_coins = (harness.report.coins / (3 * founding_shards as u64)).max(1);
    harness.operator.configure(|settings| settings.split_coins = split_coins).await?;
    let newcomers = [3, 4, 5];
    harness.bring_back(&newcomers)?;
    harness.wait_until_ready(&newcomers).await?;

    // Every kind of fault comes at least once.
    for (round, fault) in MixedFault::ALL.into_iter().cycle().enumerate() {
        if round >= MixedFault::ALL.len() && !harness.goes_on() {
            break;
        }
        let (node, seconds) = (harness.any_node(), harness.random.random_range(1.0..4.0));
        fault.strike(harness, node)?;
        harness.wait(seconds).await;
        harness.end_faults()?;
        harness.wait_until_ready(&[node]).await?;
    }
    harness.settle().await?;

    let shards = harness.operator.status().await?.shards.len();
    let stats = futures::future::join_all(newcomers.map(|node| harness.operator.stats(node))).await;
    harness.report.figure("shards", shards as f64);
    ensure!(shards > founding_shards, "no shard split, so that was not tested");
    ensure!(stats.iter().flatten().any(|stats| stats.replicas > 0), "no shard moved, so that was not tested");
    Ok(())
}
