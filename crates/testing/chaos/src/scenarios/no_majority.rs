//! Some shards lose two of their three replicas. They must not guess, and the others must go on.

use anyhow::{Result, ensure};
use tollgate_payment::{Input, SignedPayment};
use tollgate_topology::IdRange;

use super::Scenario;
use crate::operator::numbers;
use crate::record::Reply;
use crate::stage::Stage;
use crate::witness::{at_once, submit};

pub const SCENARIO: Scenario =
    Scenario::new("no-majority", "Take some shards' majority away, while the others serve", |stage| {
        Box::pin(play(stage))
    });

/// Longer than a claim may otherwise last.
const OUTAGE_S: f64 = 12.0;
/// By now the other shards have elected leaders, and work for the dead ones has piled up.
const TEST_OTHERS_AFTER_S: f64 = 5.0;

async fn play(stage: &mut Stage) -> Result<()> {
    // We must be certain where the replicas are.
    stage.operator.configure(|settings| settings.balancing = false).await?;
    loop {
        stage.settle().await?;
        take_a_majority(stage).await?;
        if !stage.goes_on() {
            return Ok(());
        }
    }
}

async fn take_a_majority(stage: &mut Stage) -> Result<()> {
    let (witness, status) = (stage.witness.clone(), stage.operator.status().await?);
    let victims = stage.any_of(&status.shards).voters[..2].to_vec();
    let hit = status.shards.iter().filter(|shard| victims.iter().all(|node| shard.voters.contains(node)));
    let dead: Vec<IdRange> = hit.map(|shard| shard.range).collect();
    let is_spared = |coin: &Input| !dead.iter().any(|range| range.contains(&coin.coin.payment));
    let spared = witness.mint(400, 1).await?.into_iter().filter(is_spared);
    let payments: Vec<SignedPayment> = spared.map(|coin| witness.take([coin])).collect();
    ensure!(!payments.is_empty(), "every shard would lose its majority");

    let victims = numbers(&status, victims);
    stage.kill(&victims);
    let killed = stage.now();
    stage.wait(TEST_OTHERS_AFTER_S).await;
    let began = stage.now();
    let replies = at_once(&payments, |payment| witness.insist(submit(payment))).await;
    stage.report.worst("other_shards_answer_s", stage.seconds_since(began));
    stage.report.figure("shards_without_majority", dead.len() as f64);
    stage.wait(OUTAGE_S - stage.seconds_since(killed)).await;
    stage.outage_since(killed, &dead);

    stage.bring_back(&victims)?;
    stage.wait_until_ready(&victims).await?;
    stage.possible_outage(killed..stage.now(), &dead);
    ensure!(replies.iter().all(|reply| *reply == Reply::Accepted), "the other shards did not keep serving");
    stage.wait(3.0).await;
    Ok(())
}
