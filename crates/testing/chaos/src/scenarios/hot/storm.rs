//! Thousands of rivals for one coin, at all endpoints in the same moment.
//!
//! In the second form each rival also has coins of its own on other shards. It claims them and loses, so
//! it must hand them back.

use std::time::Duration;

use anyhow::{Result, ensure};
use tollgate_payment::{Input, SignedPayment};
use tollgate_topology::IdRange;

use super::background::{BackgroundClients, FigureNames, USUAL};
use super::clients::{HotClients, TimedResponse};
use super::coins::{HotSlot, scattered};
use super::{Scenario, quantile_ms, scenario, shard_of};
use crate::harness::Harness;
use crate::recording_client::RecordingClient;
use crate::report::Limit;

pub const SCENARIO: Scenario =
    scenario("storm", "Release 20,000 rivals for one coin at once", |harness| Box::pin(play(harness)));

const WITH_CLAIMS: FigureNames =
    [Some("claims_bystanders_p99_ms"), Some("claims_hot_shard_bystanders_p99_ms")];
const OWN_INPUTS: usize = 2;
const BATCHES_PER_ENDPOINT: usize = 4;
/// This many of the losers then spend their own coins. More would be an overload in itself.
const LOSERS_WHO_RETURN: usize = 2000;

struct Storm {
    rivals: Vec<SignedPayment>,
    /// For each of the first rivals, a payment of its own coins alone.
    fallback_payments: Vec<SignedPayment>,
    hot_range: IdRange,
}

/// How long it was from the release until each stage was over.
struct Timings {
    released_ms: f64,
    answered_ms: f64,
    spent_again_ms: f64,
}

async fn play(harness: &mut Harness) -> Result<()> {
    let (clients, mut slot) =
        (HotClients::connect(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;
    loop {
        let storm = Storm::prepare(harness, &clients, &mut slot, 0).await?;
        harness.attack(format_args!("{} rivals", storm.rivals.len()));
        let timings = background.during(USUAL, storm.send_all(&clients)).await?;
        harness.report.at_most(Limit::Aim, "release_spread_ms", timings.released_ms, 5.0);
        harness.report.decided_in_ms("all_answered_ms", timings.answered_ms, 500.0);

        let storm = Storm::prepare(harness, &clients, &mut slot, OWN_INPUTS).await?;
        harness.attack(format_args!("{} rivals with coins of their own", storm.rivals.len()));
        let timings = background.during(WITH_CLAIMS, storm.send_all(&clients)).await?;
        harness.report.at_most(Limit::Aim, "claims_release_spread_ms", timings.released_ms, 5.0);
        harness.report.decided_in_ms("claims_all_answered_ms", timings.answered_ms, 500.0);
        harness.report.decided_in_ms("claims_spent_again_ms", timings.spent_again_ms, 1000.0);
        if !harness.goes_on() {
            break;
        }
    }
    background.report(harness).await?;

    // Only with the load stopped can the rivals' requests be told from all the others in the log.
    for (figure, own_inputs) in [("log_requests", 0), ("claims_log_requests", OWN_INPUTS)] {
        let storm = Storm::prepare(harness, &clients, &mut slot, own_inputs).await?;
        let before = log_requests(harness, storm.hot_range).await?;
        storm.send_all(&clients).await?;
        let added = log_requests(harness, storm.hot_range).await?.saturating_sub(before);
        harness.report.at_most(Limit::Aim, figure, added as f64, 99.0);
    }
    Ok(())
}

impl Storm {
    async fn prepare(
        harness: &Harness,
        clients: &HotClients,
        slot: &mut HotSlot,
        own_inputs: usize,
    ) -> Result<Self> {
        let (count, recording_client) = (harness.hot_rate as usize * 2 / 5, &harness.recording_client);
        let contested_coin = slot.coins(clients, 1, 1).await?[0];
        let (hot_range, _) = shard_of(harness, &contested_coin).await?;
        let mut own = Vec::new();
        while own.len() < count * own_inputs {
            own.extend(scattered(clients, count).await?);
            own.retain(|input| !hot_range.contains(&input.coin.payment));
        }
        let own_of = |rival: usize| &own[rival * own_inputs..][..own_inputs];
        let returning = if own_inputs > 0 { LOSERS_WHO_RETURN.min(count) } else { 0 };
        Ok(Self {
            rivals: (0..count).map(|n| rival(recording_client, contested_coin, own_of(n))).collect(),
            fallback_payments: (0..returning)
                .map(|n| recording_client.take(own_of(n * count / returning).to_vec()))
                .collect(),
            hot_range,
        })
    }

    async fn send_all(&self, clients: &HotClients) -> Result<Timings> {
        let (results, spread) = clients.burst(&self.rivals, BATCHES_PER_ENDPOINT * clients.endpoints()).await;
        let winners = results.iter().filter(|it| it.is_accepted()).count();
        ensure!(winners == 1, "{winners} rivals won");
        let again = match self.fallback_payments.as_slice() {
            [] => Vec::new(),
            payments => clients.submit_in_parallel(payments, clients.endpoints()).await,
        };
        let refused = again.iter().filter(|it| !it.is_accepted()).count();
        ensure!(refused <= winners, "{refused} rivals could not spend their own coins");

        let began = results.iter().map(|it| it.asked).min().expect("there are rivals");
        let last_ms = |all: &[TimedResponse]| quantile_ms(all.iter().map(|it| it.ended - began), 1.0);
        Ok(Timings {
            released_ms: spread.as_secs_f64() * 1e3,
            answered_ms: last_ms(&results),
            spent_again_ms: last_ms(&again),
        })
    }
}

/// The contested coin may be any of a rival's inputs, so some rivals commit at the hot shard and the others claim
/// there.
fn rival(recording_client: &RecordingClient, contested_coin: Input, own: &[Input]) -> SignedPayment {
    let mut inputs = own.to_vec();
    inputs.insert(rand::random_range(0..=own.len()), contested_coin);
    recording_client.take(inputs)
}

/// The number of writes that have gone into the logs of this range's shards, after a pause for late ones.
async fn log_requests(harness: &Harness, range: IdRange) -> Result<u64> {
    tokio::time::sleep(Duration::from_millis(500)).await;
    let (status, stats) = (harness.operator.status().await?, harness.operator.all_stats().await);
    let shards = status.shards.iter().filter(|shard| shard.range.overlaps(&range));
    let names: Vec<String> = shards.map(|shard| shard.group.to_string()).collect();
    Ok(stats.iter().flat_map(|node| names.iter().filter_map(|name| node.shard_writes.get(name))).sum())
}
