//! Payments in a ring, each of which wants a coin that the next wants too.
//!
//! If all waited for each other it would be a deadlock, and if all gave way a livelock. Every one must be decided; and
//! since the checker demands a cause for each rejection, a payment may lose only to a neighbour that was accepted.

use anyhow::Result;
use tollgate_payment::Input;

use super::background::{BackgroundClients, USUAL};
use super::clients::{HotClients, TimedResponse};
use super::coins::{HotSlot, pay_anywhere, scattered};
use super::{HotPace, Scenario, quantile_ms, scenario};
use crate::harness::Harness;

pub const SCENARIO: Scenario =
    scenario("conflict-rings", "Send payments that want each other's coins, in rings", |harness| {
        Box::pin(play(harness))
    });

/// Rings start at this fraction of the hot rate.
const ONE_RING_IN: u64 = 50;
const LARGEST_RING: usize = 16;

async fn play(harness: &mut Harness) -> Result<()> {
    let (clients, mut slot) =
        (HotClients::connect(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let pace = HotPace { per_s: harness.hot_rate / ONE_RING_IN, ..HotPace::of(harness) };
    // Every ring passes through the hot shard.
    let hot_coins = slot.coins(&clients, pace.total(), 1).await?;
    let others = scattered(&clients, pace.total() * LARGEST_RING).await?;
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;

    harness.attack(format_args!("{} rings a second", pace.per_s));
    let rings = pace.spread(hot_coins.iter().zip(others.chunks(LARGEST_RING)), |(&hot_coin, others)| {
        contend(
            clients.clone(),
            [&[hot_coin], &others[..rand::random_range(1..LARGEST_RING)], &[hot_coin]].concat(),
        )
    });
    let results = background.during(USUAL, rings).await.concat();
    let latencies = || results.iter().map(TimedResponse::latency);
    harness.report.figure("ring_payments", results.len() as f64);
    harness.report.figure("ring_winners", results.iter().filter(|it| it.is_accepted()).count() as f64);
    harness.report.figure("rings_p50_ms", quantile_ms(latencies(), 0.5));
    harness.report.figure("rings_p99_ms", quantile_ms(latencies(), 0.99));
    // If a payment had to wait until a shard resolved its rival's claim by timeout, the ring was deadlocked.
    harness.report.decided_in_ms("rings_slowest_ms", quantile_ms(latencies(), 1.0), 2000.0);
    background.report(harness).await.map(drop)
}

async fn contend(clients: HotClients, coins: Vec<Input>) -> Vec<TimedResponse> {
    let ring: Vec<_> = coins.windows(2).map(|pair| pay_anywhere(&clients.recording_client, pair)).collect();
    clients.submit_in_parallel(&ring, ring.len()).await
}
