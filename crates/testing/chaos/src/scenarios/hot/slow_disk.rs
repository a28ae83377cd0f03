//! One node's syncs take 100, 200 and 500 ms in turn, while valid and doomed payments compete for coins that it leads.
//!
//! The node must stop leading within 3 s, and every contested coin must go to a valid payment within 10 s. The node must
//! be given shards to lead again when its disk is quick, and not before.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::time::sleep;
use tollgate_payment::{Input, SignedPayment};

use super::clients::{HotClients, TimedResponse};
use super::coins::{HotSlot, pay_anywhere, scattered};
use super::starvation::{DECIDED_WITHIN, prepare_round};
use super::{Scenario, shard_of};
use crate::faults::preload::{PreloadedFault, SLOW_SYNCS};
use crate::harness::Harness;
use crate::operator::{Operator, numbers};

pub const SCENARIO: Scenario =
    Scenario::new("slow-disk", "Make a leader's syncs slow, amid rivals and doomed payments", |harness| {
        Box::pin(play(harness))
    });

const SYNC_DELAYS_MS: [i64; 3] = [100, 200, 500];
const HANDS_OVER_WITHIN: Duration = Duration::from_secs(3);
/// Most owners begin to spend before the node has handed over.
const HEAD_START: Duration = Duration::from_secs(1);
const RIVALS_FOR_A_COIN: usize = 12;

async fn play(harness: &mut Harness) -> Result<()> {
    let node = harness.any_node();
    let disk = PreloadedFault::install(harness, SLOW_SYNCS, &[node]).await?;
    let (owner, attacker) = (HotClients::connect(harness).await?, HotClients::connect(harness).await?);
    for delay_ms in SYNC_DELAYS_MS {
        let mut slot = slot_led_by(harness, node).await?;
        let contests = prepare_round(&owner, &mut slot).await?;
        let rivals = valid_rivals(&owner, slot.coins(&owner, 1, 1).await?[0]).await?;

        harness.fault(format_args!("delay the syncs of {} by {delay_ms} ms", harness.names(&[node])));
        disk.set(node, delay_ms)?;
        let (led_for, race, outcomes) = tokio::join!(
            time_until_it_leads_nothing(&harness.operator, node),
            owner.submit_in_parallel(&rivals, rivals.len()),
            join_all(contests.iter().map(|it| it.play(&owner, &attacker, 2, HEAD_START))),
        );
        // The slowest disk lasts longest, since a node could be given its shards back when the handover is forgotten.
        let is_last = SYNC_DELAYS_MS.last() == Some(&delay_ms);
        let until = Instant::now()
            + HANDS_OVER_WITHIN
            + Duration::from_secs(if is_last { harness.seconds } else { 0 });
        let mut leads_again = false;
        while Instant::now() < until {
            harness.wait(0.2).await;
            leads_again |= harness.operator.stats(node).await.is_some_and(|stats| stats.leaders > 0);
        }
        disk.set(node, 0)?;
        harness.note("the disk is quick again");

        harness.report.worst("stopped_leading_s", led_for.as_secs_f64());
        ensure!(led_for <= HANDS_OVER_WITHIN, "with syncs of {delay_ms} ms, it led for {led_for:?} or more");
        ensure!(!leads_again, "with syncs of {delay_ms} ms, it was made a leader again");
        ensure!(race.iter().filter(|it| it.is_accepted()).count() == 1, "the valid rivals had no one winner");
        let (waits, doomed): (Vec<_>, Vec<_>) = outcomes.into_iter().unzip();
        ensure!(!doomed.concat().iter().any(TimedResponse::is_accepted), "a doomed rival was accepted");
        for wait in waits.into_iter().chain(race.iter().map(|it| Some(it.latency()))) {
            let wait = wait.unwrap_or(Duration::MAX);
            ensure!(wait <= DECIDED_WITHIN, "a valid spend was not decided within {DECIDED_WITHIN:?}");
            harness.report.worst("valid_spends_slowest_ms", wait.as_secs_f64() * 1e3);
        }
    }
    Ok(())
}

/// Waits until the node leads a shard, and returns a slot of that shard.
async fn slot_led_by(harness: &mut Harness, node: usize) -> Result<HotSlot> {
    let leads_no_shard = async |harness: &Harness| {
        let status = harness.operator.status().await.ok();
        let leaders = status.map(|status| numbers(&status, status.shards.iter().filter_map(|it| it.leader)));
        (!leaders.is_some_and(|it| it.contains(&node))).then(|| "the node has no shard to lead".to_owned())
    };
    loop {
        let seconds = harness.wait_until(leads_no_shard).await?;
        harness.report.worst("led_again_s", seconds);
        let slot = HotSlot::choose(&harness.recording_client).await?;
        if shard_of(harness, &slot.source_coin).await?.1 == node {
            return Ok(slot);
        }
    }
}

/// Payments that each spend `coin`, and another coin of their own.
async fn valid_rivals(clients: &HotClients, coin: Input) -> Result<Vec<SignedPayment>> {
    let others = scattered(clients, RIVALS_FOR_A_COIN).await?;
    Ok(others.into_iter().map(|other| pay_anywhere(&clients.recording_client, &[coin, other])).collect())
}

async fn leads_nothing(operator: &Operator, node: usize) -> bool {
    operator.stats(node).await.is_some_and(|stats| stats.leaders == 0)
}

/// Gives up once the node has led for too long.
async fn time_until_it_leads_nothing(operator: &Operator, node: usize) -> Duration {
    let began = Instant::now();
    while !leads_nothing(operator, node).await && began.elapsed() <= HANDS_OVER_WITHIN {
        sleep(Duration::from_millis(50)).await;
    }
    began.elapsed()
}
