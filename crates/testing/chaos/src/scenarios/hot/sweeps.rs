//! Three ways in which one merchant can be paid or spend very often. The scenario `sweep-chain` covers a fourth.

use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{StreamExt, channel::mpsc, stream};
use tokio::task::JoinSet;
use tollgate_payment::{Input, MAX_INPUTS, Placement, SignedPayment};

use super::background::{BackgroundClients, USUAL};
use super::clients::{HotClients, TimedResponse};
use super::coins::{HotSlot, WIDE, pay, scattered};
use super::{HELD, HotPace, Scenario, quantile_ms, scenario};
use crate::harness::Harness;
use crate::recording_client::outputs;
use crate::report::Limit;

pub const RIVALS: Scenario =
    scenario("sweep-rivals", "Try to spend one output, again and again", |harness| Box::pin(rivals(harness)));
pub const FAN_IN: Scenario =
    scenario("sweep-fan-in", "Pay one merchant, who gathers it all in wide sweeps", |harness| {
        Box::pin(fan_in(harness))
    });
pub const SIBLINGS: Scenario = scenario(
    "sweep-siblings",
    "Spend all the outputs of a wide payment at once, again and again",
    |harness| Box::pin(siblings(harness)),
);

async fn rivals(harness: &mut Harness) -> Result<()> {
    let (clients, mut slot) =
        (HotClients::connect(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let (pace, contested_coin) = (HotPace::of(harness), slot.coins(&clients, 1, 1).await?[0]);
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;
    harness.attack(format_args!("{} rivals a second", pace.per_s));
    let attempts = pace.spread(pace.batches(), |_| {
        let clients = clients.clone();
        async move {
            clients.submit_until_final(&take_each(&clients, vec![contested_coin; pace.batch_size()])).await
        }
    });
    let results = background.during(USUAL, attempts).await.concat();
    let winners = results.iter().filter(|it| it.is_accepted()).count();
    ensure!(winners == 1, "{winners} rivals won");
    report(harness, ["rivals_per_s", "rivals_p99_ms"], &results);
    background.report(harness).await.map(drop)
}

async fn fan_in(harness: &mut Harness) -> Result<()> {
    let (clients, mut slot) =
        (HotClients::connect(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let (merchant, pace) = (HotClients::connect(harness).await?, HotPace::of(harness));
    let (coins, head) = (scattered(&clients, pace.total()).await?, slot.coins(&clients, 1, 1).await?[0]);
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;
    harness.attack(format_args!("{} payments a second to one merchant", pace.per_s));

    let (receipt_sender, receipts) = mpsc::unbounded();
    let customers = pace.spread(coins.chunks(pace.batch_size()), move |coins| {
        let (clients, receipt_sender, coins) = (clients.clone(), receipt_sender.clone(), coins.to_vec());
        async move {
            let payments = take_each(&clients, coins);
            let results = clients.submit_until_final(&payments).await;
            let _ = receipt_sender.unbounded_send(payments);
            results
        }
    });
    let receipts = receipts.flat_map(stream::iter).map(|payment| payment.payment().spend(0));
    let both = async { tokio::join!(customers, sweep_up(merchant, head, receipts)) };
    let (paid, swept) = background.during(USUAL, both).await;
    let paid = paid.concat();
    ensure!(paid.iter().chain(&swept).all(TimedResponse::is_accepted), "an honest payment was refused");
    report(harness, ["receipts_per_s", "receipts_p99_ms"], &paid);
    let gathered_per_s = paid.len() as f64 / seconds_for(&[&paid[..], &swept].concat());
    harness.report.at_least(
        Limit::PromiseInLongRuns,
        "gathered_per_s",
        gathered_per_s.round(),
        HELD * pace.per_s as f64,
    );
    harness.report.figure("sweeps_p99_ms", quantile_ms(swept.iter().map(TimedResponse::latency), 0.99));
    background.report(harness).await.map(drop)
}

/// Each sweep also spends the one before it, without waiting for its answer.
async fn sweep_up(
    merchant: HotClients,
    mut head: Input,
    receipts: impl StreamExt<Item = Input> + Unpin,
) -> Vec<TimedResponse> {
    let (mut piles, mut sweeps) = (receipts.chunks(MAX_INPUTS - 1), JoinSet::new());
    while let Some(pile) = piles.next().await {
        let (merchant, sweep) =
            (merchant.clone(), merchant.recording_client.take([head].into_iter().chain(pile)));
        head = sweep.payment().spend(0);
        sweeps.spawn(async move { merchant.submit_until_final(&[sweep]).await[0] });
    }
    sweeps.join_all().await
}

/// Wide payments normally scatter. Here they follow, so that they and all their children meet on one shard.
async fn siblings(harness: &mut Harness) -> Result<()> {
    let (clients, mut slot) =
        (HotClients::connect(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let pace = HotPace::of(harness);
    let coins = slot.coins(&clients, pace.total().div_ceil(WIDE), WIDE as u64).await?;
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;
    harness.attack(format_args!("{} siblings a second", pace.per_s));
    let sibling_groups = pace.spread(coins.into_iter(), |coin| {
        let clients = clients.clone();
        async move {
            let parent = pay(&clients.recording_client, Placement::Follow, &[coin], [1; WIDE]);
            let children = take_each(&clients, outputs(parent.payment()));
            clients.submit_until_final(&[parent]).await;
            clients.submit_in_parallel(&children, clients.endpoints()).await
        }
    });
    let results = background.during(USUAL, sibling_groups).await.concat();
    ensure!(results.iter().all(TimedResponse::is_accepted), "an honest payment was refused");
    report(harness, ["siblings_per_s", "siblings_p99_ms"], &results);
    background.report(harness).await.map(drop)
}

fn take_each(clients: &HotClients, coins: impl IntoIterator<Item = Input>) -> Vec<SignedPayment> {
    coins.into_iter().map(|coin| clients.recording_client.take([coin])).collect()
}

fn report(harness: &mut Harness, [rate, p99]: [&'static str; 2], results: &[TimedResponse]) {
    let per_s = results.len() as f64 / seconds_for(results);
    harness.report.at_least(Limit::PromiseInLongRuns, rate, per_s.round(), HELD * harness.hot_rate as f64);
    harness.report.figure(p99, quantile_ms(results.iter().map(TimedResponse::latency), 0.99));
}

/// From the first request to the last answer.
fn seconds_for(results: &[TimedResponse]) -> f64 {
    let first = results.iter().map(|it| it.asked).min().unwrap_or_else(Instant::now);
    results.iter().map(|it| (it.ended - first).as_secs_f64()).fold(0.0, f64::max)
}
