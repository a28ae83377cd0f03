//! Children that come before their parents, first alone and then amid a flood of orphans.
//!
//! A family is a chain of payments, and an orphan is a payment whose parent is never sent. Every family starts on the
//! hot shard, and the orphans all wait there. No client in this scenario retries.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tollgate_payment::{Input, Placement, RetryReason, SignedPayment};

use super::background::{BackgroundClients, FigureNames, USUAL};
use super::coins::{HotSlot, pay, pay_anywhere, scattered};
use super::crowd::{HotClients, TimedResponse};
use super::sampler::StatsSampler;
use super::{HotPace, Scenario, scenario};
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::outputs;

pub const SCENARIO: Scenario = scenario(
    "early-children",
    "Send children before their parents, and orphans by the thousand",
    |harness| Box::pin(play(harness)),
);

const AMID_ORPHANS: FigureNames =
    [Some("orphans_bystanders_p99_ms"), Some("orphans_hot_shard_bystanders_p99_ms")];
/// Families start at this fraction of the hot rate.
const ONE_FAMILY_IN: u64 = 50;
const MOST_GENERATIONS: usize = 8;
const MOST_EARLY: Duration = Duration::from_secs(1);
const ORPHANS: usize = 1000;
/// This makes an orphan about a kilobyte.
const ORPHAN_OUTPUTS: usize = 20;

async fn play(harness: &mut Harness) -> Result<()> {
    let (crowd, mut slot) =
        (HotClients::gather(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let flood = HotPace { seconds: HotPace::of(harness).seconds.div_ceil(2), ..HotPace::of(harness) };
    let pace = HotPace { per_s: flood.per_s / ONE_FAMILY_IN, ..flood };
    let founders = slot.coins(&crowd, 2 * pace.total(), 1).await?;
    let dowries = scattered(&crowd, founders.len() * MOST_GENERATIONS).await?;
    let mut estates = founders.into_iter().zip(dowries.chunks(MOST_GENERATIONS).map(<[_]>::to_vec));
    let send = |(founder, dowries)| send_backwards(crowd.clone(), founder, dowries);
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;

    harness.fault(format_args!("{} families a second, youngest first", pace.per_s));
    let mut heard = background.during(USUAL, pace.spread(estates.by_ref().take(pace.total()), send)).await;

    let (flooder, orphans) = (HotClients::gather(harness).await?, never_born(&crowd, &mut slot).await?);
    let orphan = |&coin| pay(&crowd.recording_client, Placement::Follow, &[coin], [1; ORPHAN_OUTPUTS]);
    let (lone_orphans, flooding) = orphans.split_at(ORPHANS / 10);
    let flooding: Vec<_> = flooding.iter().map(orphan).collect();
    let orphan_flood = flood.spread(flood.batches(), |turn| {
        let batch = flooding.iter().cycle().skip(turn % flooding.len()).take(flood.batch_size());
        let (flooder, batch) = (flooder.clone(), Vec::from_iter(batch.cloned()));
        async move { _ = flooder.submit(turn, &batch).await }
    });
    harness.fault(format_args!("the same, and {} orphans a second", flood.per_s));
    let sampler = StatsSampler::watch(harness).await;
    let both = async { tokio::join!(pace.spread(estates, send), orphan_flood).0 };
    heard.extend(background.during(AMID_ORPHANS, both).await);
    sampler.report_memory(harness);

    let heard = heard.concat();
    harness.report.figure("early_payments", heard.len() as f64);
    let put_off = heard.iter().filter(|it| !it.is_accepted()).count();
    harness.report.at_most("told_to_retry", put_off as f64, 0.0);
    abandon(harness, &crowd, lone_orphans).await?;
    background.report(harness).await.map(drop)
}

/// A chain in which each child also spends a coin from elsewhere. Its links go to different endpoints.
async fn send_backwards(crowd: HotClients, mut heirloom: Input, dowries: Vec<Input>) -> Vec<TimedResponse> {
    let generations = rand::random_range(2..=MOST_GENERATIONS);
    let beget = |&dowry: &Input| {
        let payment = pay_anywhere(&crowd.recording_client, &[heirloom, dowry]);
        heirloom = payment.payment().spend(0);
        payment
    };
    let family: Vec<SignedPayment> = dowries[..generations].iter().map(beget).collect();
    let gap = MOST_EARLY.mul_f64(rand::random()) / (generations as u32 - 1);
    let (crowd, first_endpoint) = (&crowd, crowd.next_endpoint());
    let send = async |(turn, payment): (usize, SignedPayment)| {
        tokio::time::sleep(gap * turn as u32).await;
        crowd.submit(first_endpoint + turn, &[payment]).await[0]
    };
    join_all(family.into_iter().rev().enumerate().map(send)).await
}

/// The outputs of a payment in the slot that is never sent.
async fn never_born(crowd: &HotClients, slot: &mut HotSlot) -> Result<Vec<Input>> {
    let coin = slot.coins(crowd, 1, (ORPHANS * ORPHAN_OUTPUTS) as u64).await?;
    let parent = pay(&crowd.recording_client, Placement::Follow, &coin, [ORPHAN_OUTPUTS as u64; ORPHANS]);
    Ok(outputs(parent.payment()).collect())
}

/// Orphans that have claimed a real coin must be told why they fail, and give it back.
async fn abandon(harness: &mut Harness, crowd: &HotClients, unborn: &[Input]) -> Result<()> {
    let real = scattered(crowd, unborn.len()).await?;
    let orphan = |(&unborn, &real)| pay_anywhere(&crowd.recording_client, &[unborn, real]);
    let heard = crowd.submit(0, &Vec::from_iter(unborn.iter().zip(&real).map(orphan))).await;
    ensure!(
        heard.iter().all(|it| matches!(it.reply(), RecordedReply::NotNow(_))),
        "an orphan was not told to retry"
    );
    let misled =
        heard.iter().filter(|it| it.reply() != RecordedReply::NotNow(RetryReason::ParentUnseen)).count();
    harness.report.at_most("orphans_not_told_why", misled as f64, 0.0);

    let heard =
        crowd.insist(&Vec::from_iter(real.into_iter().map(|coin| crowd.recording_client.take([coin])))).await;
    ensure!(heard.iter().all(TimedResponse::is_accepted), "an orphan kept its other input");
    let slowest_ms = super::quantile_ms(heard.iter().map(TimedResponse::latency), 1.0);
    harness.report.at_most("orphans_inputs_free_ms", slowest_ms, 1000.0);
    Ok(())
}
