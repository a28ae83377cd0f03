//! Payments in a ring, each of which wants a coin that the next wants too.
//!
//! If all waited for each other it would be a deadlock, and if all gave way a livelock. Every one must be
//! decided; and since the checker wants a cause for each rejection, as many win as can.

use anyhow::Result;
use tollgate_payment::Input;

use super::bystanders::{Bystanders, USUAL};
use super::coins::{HotSlot, pay_anywhere, scattered};
use super::crowd::{Crowd, Heard};
use super::{Pace, Scenario, quantile_ms, scenario};
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    scenario("conflict-rings", "Send payments that want each other's coins, in rings", |stage| {
        Box::pin(play(stage))
    });

/// Rings start at this fraction of the hot rate.
const ONE_RING_IN: u64 = 50;
const LARGEST_RING: usize = 16;

async fn play(stage: &mut Stage) -> Result<()> {
    let (crowd, mut slot) = (Crowd::gather(stage).await?, HotSlot::choose(&stage.witness).await?);
    let pace = Pace { per_s: stage.hot_rate / ONE_RING_IN, ..Pace::of(stage) };
    // Every ring passes through the hot shard.
    let clasps = slot.coins(&crowd, pace.total(), 1).await?;
    let others = scattered(&crowd, pace.total() * LARGEST_RING).await?;
    let mut bystanders = Bystanders::watch(stage, &mut slot).await?;

    stage.fault(format_args!("{} rings a second", pace.per_s));
    let rings = pace.spread(clasps.iter().zip(others.chunks(LARGEST_RING)), |(&clasp, others)| {
        contend(crowd.clone(), [&[clasp], &others[..rand::random_range(1..LARGEST_RING)], &[clasp]].concat())
    });
    let heard = bystanders.during(USUAL, rings).await.concat();
    let latencies = || heard.iter().map(Heard::latency);
    stage.report.figure("ring_payments", heard.len() as f64);
    stage.report.figure("ring_winners", heard.iter().filter(|it| it.is_accepted()).count() as f64);
    stage.report.figure("rings_p50_ms", quantile_ms(latencies(), 0.5));
    stage.report.figure("rings_p99_ms", quantile_ms(latencies(), 0.99));
    // A wait that ends only because a shard's patience has run out was a deadlock.
    stage.report.at_most("rings_slowest_ms", quantile_ms(latencies(), 1.0), 2000.0);
    bystanders.report(stage).await.map(drop)
}

async fn contend(crowd: Crowd, coins: Vec<Input>) -> Vec<Heard> {
    let ring: Vec<_> = coins.windows(2).map(|pair| pay_anywhere(&crowd.witness, pair)).collect();
    crowd.release(&ring, ring.len()).await
}
