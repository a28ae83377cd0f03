//! Some shards lose two of their three replicas. They must not guess, and the others must go on.

use anyhow::{Result, ensure};
use tollgate_payment::{Input, SignedPayment};
use tollgate_topology::IdRange;

use super::Scenario;
use crate::harness::Harness;
use crate::operator::numbers;
use crate::record::RecordedReply;
use crate::recording_client::{at_once, submit};

pub const SCENARIO: Scenario =
    Scenario::new("no-majority", "Take some shards' majority away, while the others serve", |harness| {
        Box::pin(play(harness))
    });

/// Longer than a claim may otherwise last.
const OUTAGE_S: f64 = 12.0;
/// By now the other shards have elected leaders, and work for the dead ones has piled up.
const TEST_OTHERS_AFTER_S: f64 = 5.0;

async fn play(harness: &mut Harness) -> Result<()> {
    // We must be certain where the replicas are.
    harness.operator.configure(|settings| settings.balancing = false).await?;
    loop {
        harness.settle().await?;
        take_a_majority(harness).await?;
        if !harness.goes_on() {
            return Ok(());
        }
    }
}

async fn take_a_majority(harness: &mut Harness) -> Result<()> {
    let (recording_client, status) = (harness.recording_client.clone(), harness.operator.status().await?);
    let victims = harness.any_of(&status.shards).voters[..2].to_vec();
    let hit = status.shards.iter().filter(|shard| victims.iter().all(|node| shard.voters.contains(node)));
    let dead: Vec<IdRange> = hit.map(|shard| shard.range).collect();
    let is_spared = |coin: &Input| !dead.iter().any(|range| range.contains(&coin.coin.payment));
    let spared = Vec::from_iter(recording_client.mint(400, 1).await?.into_iter().filter(is_spared));
    ensure!(!spared.is_empty(), "every shard would lose its majority");

    let victims = numbers(&status, victims);
    harness.kill(&victims);
    let killed = harness.now();
    harness.wait(TEST_OTHERS_AFTER_S).await;
    let payments: Vec<SignedPayment> = spared.into_iter().map(|coin| recording_client.take([coin])).collect();
    let began = harness.now();
    let replies = at_once(&payments, |payment| recording_client.ask_until_final(submit(payment))).await;
    harness.report.worst("other_shards_answer_s", harness.seconds_since(began));
    harness.report.figure("shards_without_majority", dead.len() as f64);
    harness.wait(OUTAGE_S - harness.seconds_since(killed)).await;
    harness.outage_since(killed, &dead);

    harness.bring_back(&victims)?;
    harness.wait_until_ready(&victims).await?;
    harness.possible_outage(killed..harness.now(), &dead);
    ensure!(
        replies.iter().all(|reply| *reply == RecordedReply::Accepted),
        "the other shards did not keep serving"
    );
    harness.wait(3.0).await;
    Ok(())
}
