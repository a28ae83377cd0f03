//! Three ways in which one merchant can be paid or spend very often. The scenario `chain` covers a fourth.

use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{StreamExt, channel::mpsc, stream};
use tokio::task::JoinSet;
use tollgate_payment::{Input, MAX_INPUTS, Placement, SignedPayment};

use super::background::{BackgroundClients, USUAL};
use super::coins::{HotSlot, WIDE, pay, scattered};
use super::crowd::{HotClients, TimedResponse};
use super::{HELD, HotPace, Scenario, quantile_ms, scenario};
use crate::harness::Harness;
use crate::recording_client::outputs;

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
    let (crowd, mut slot) =
        (HotClients::gather(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let (pace, prize) = (HotPace::of(harness), slot.coins(&crowd, 1, 1).await?[0]);
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;
    harness.fault(format_args!("{} rivals a second", pace.per_s));
    let attempts = pace.spread(pace.batches(), |_| {
        let crowd = crowd.clone();
        async move { crowd.insist(&take_each(&crowd, vec![prize; pace.batch_size()])).await }
    });
    let heard = background.during(USUAL, attempts).await.concat();
    let winners = heard.iter().filter(|it| it.is_accepted()).count();
    ensure!(winners == 1, "{winners} rivals won");
    report(harness, ["rivals_per_s", "rivals_p99_ms"], &heard);
    background.report(harness).await.map(drop)
}

async fn fan_in(harness: &mut Harness) -> Result<()> {
    let (crowd, mut slot) =
        (HotClients::gather(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let (merchant, pace) = (HotClients::gather(harness).await?, HotPace::of(harness));
    let (coins, head) = (scattered(&crowd, pace.total()).await?, slot.coins(&crowd, 1, 1).await?[0]);
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;
    harness.fault(format_args!("{} payments a second to one merchant", pace.per_s));

    let (till, receipts) = mpsc::unbounded();
    let customers = pace.spread(coins.chunks(pace.batch_size()), move |coins| {
        let (crowd, till, coins) = (crowd.clone(), till.clone(), coins.to_vec());
        async move {
            let payments = take_each(&crowd, coins);
            let heard = crowd.insist(&payments).await;
            let _ = till.unbounded_send(payments);
            heard
        }
    });
    let receipts = receipts.flat_map(stream::iter).map(|payment| payment.payment().spend(0));
    let both = async { tokio::join!(customers, sweep_up(merchant, head, receipts)) };
    let (paid, swept) = background.during(USUAL, both).await;
    let paid = paid.concat();
    ensure!(paid.iter().chain(&swept).all(TimedResponse::is_accepted), "an honest payment was refused");
    report(harness, ["receipts_per_s", "receipts_p99_ms"], &paid);
    let gathered_per_s = paid.len() as f64 / seconds_for(&[&paid[..], &swept].concat());
    harness.report.at_least("gathered_per_s", gathered_per_s.round(), HELD * pace.per_s as f64);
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
        sweeps.spawn(async move { merchant.insist(&[sweep]).await[0] });
    }
    sweeps.join_all().await
}

/// Wide payments normally scatter. Here they follow, so that they and all their children meet on one shard.
async fn siblings(harness: &mut Harness) -> Result<()> {
    let (crowd, mut slot) =
        (HotClients::gather(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let pace = HotPace::of(harness);
    let coins = slot.coins(&crowd, pace.total().div_ceil(WIDE), WIDE as u64).await?;
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;
    harness.fault(format_args!("{} siblings a second", pace.per_s));
    let families = pace.spread(coins.into_iter(), |coin| {
        let crowd = crowd.clone();
        async move {
            let parent = pay(&crowd.recording_client, Placement::Follow, &[coin], [1; WIDE]);
            let children = take_each(&crowd, outputs(parent.payment()));
            crowd.insist(&[parent]).await;
            crowd.release(&children, crowd.endpoints()).await
        }
    });
    let heard = background.during(USUAL, families).await.concat();
    ensure!(heard.iter().all(TimedResponse::is_accepted), "an honest payment was refused");
    report(harness, ["siblings_per_s", "siblings_p99_ms"], &heard);
    background.report(harness).await.map(drop)
}

fn take_each(crowd: &HotClients, coins: impl IntoIterator<Item = Input>) -> Vec<SignedPayment> {
    coins.into_iter().map(|coin| crowd.recording_client.take([coin])).collect()
}

fn report(harness: &mut Harness, [rate, p99]: [&'static str; 2], heard: &[TimedResponse]) {
    let per_s = heard.len() as f64 / seconds_for(heard);
    harness.report.at_least(rate, per_s.round(), HELD * harness.hot_rate as f64);
    harness.report.figure(p99, quantile_ms(heard.iter().map(TimedResponse::latency), 0.99));
}

/// From the first question to the last answer.
fn seconds_for(heard: &[TimedResponse]) -> f64 {
    let first = heard.iter().map(|it| it.asked).min().unwrap_or_else(Instant::now);
    heard.iter().map(|it| (it.ended - first).as_secs_f64()).fold(0.0, f64::max)
}
