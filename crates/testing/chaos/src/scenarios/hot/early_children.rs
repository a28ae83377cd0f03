//! Children that come before their parents, first alone and then amid a flood of orphans.
//!
//! A *family* is a chain of payments, and an *orphan* is a payment whose parent is never sent. Every family starts on
//! the hot shard, and the orphans all wait there. No client in this scenario retries.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tollgate_payment::{Input, Placement, RetryReason, SignedPayment};

use super::background::{BackgroundClients, FigureNames, USUAL};
use super::clients::{HotClients, TimedResponse};
use super::coins::{HotSlot, pay, pay_anywhere, scattered};
use super::sampler::StatsSampler;
use super::{HotPace, Scenario, scenario};
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::outputs;
use crate::report::Limit;

pub const SCENARIO: Scenario = scenario(
    "early-children",
    "Send children before their parents, and orphans by the thousand",
    |harness| Box::pin(play(harness)),
);

const AMID_ORPHANS: FigureNames =
    [Some("orphans_bystanders_p99_ms"), Some("orphans_hot_shard_bystanders_p99_ms")];
/// Families start at this fraction of the hot rate.
const ONE_CHAIN_IN: u64 = 50;
const MOST_LINKS: usize = 8;
const MOST_EARLY: Duration = Duration::from_secs(1);
const ORPHANS: usize = 1000;
/// This makes an orphan about a kilobyte.
const ORPHAN_OUTPUTS: usize = 20;

async fn play(harness: &mut Harness) -> Result<()> {
    let (clients, mut slot) =
        (HotClients::connect(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let flood = HotPace { seconds: HotPace::of(harness).seconds.div_ceil(2), ..HotPace::of(harness) };
    let pace = HotPace { per_s: flood.per_s / ONE_CHAIN_IN, ..flood };
    let first_coins = slot.coins(&clients, 2 * pace.total(), 1).await?;
    let extra_inputs = scattered(&clients, first_coins.len() * MOST_LINKS).await?;
    let mut chain_inputs = first_coins.into_iter().zip(extra_inputs.chunks(MOST_LINKS).map(<[_]>::to_vec));
    let send = |(first_coin, extra_inputs)| send_backwards(clients.clone(), first_coin, extra_inputs);
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;

    harness.attack(format_args!("{} families a second, youngest first", pace.per_s));
    let mut results =
        background.during(USUAL, pace.spread(chain_inputs.by_ref().take(pace.total()), send)).await;

    let (flooder, orphans) =
        (HotClients::connect(harness).await?, outputs_of_unsent_parent(&clients, &mut slot).await?);
    let orphan = |&coin| pay(&clients.recording_client, Placement::Follow, &[coin], [1; ORPHAN_OUTPUTS]);
    let (lone_orphans, flooding) = orphans.split_at(ORPHANS / 10);
    let flooding: Vec<_> = flooding.iter().map(orphan).collect();
    let orphan_flood = flood.spread(flood.batches(), |turn| {
        let batch = flooding.iter().cycle().skip(turn % flooding.len()).take(flood.batch_size());
        let (flooder, batch) = (flooder.clone(), Vec::from_iter(batch.cloned()));
        async move { _ = flooder.submit(turn, &batch).await }
    });
    harness.attack(format_args!("the same, and {} orphans a second", flood.per_s));
    let sampler = StatsSampler::watch(harness).await;
    let both = async { tokio::join!(pace.spread(chain_inputs, send), orphan_flood).0 };
    results.extend(background.during(AMID_ORPHANS, both).await);
    sampler.report_memory(harness);

    let results = results.concat();
    harness.report.figure("early_payments", results.len() as f64);
    let put_off = results.iter().filter(|it| !it.is_accepted()).count();
    harness.report.at_most(Limit::Aim, "told_to_retry", put_off as f64, 0.0);
    abandon(harness, &clients, lone_orphans).await?;
    background.report(harness).await.map(drop)
}

/// A chain in which each child also spends a coin from elsewhere. Its links go to different endpoints.
async fn send_backwards(
    clients: HotClients,
    mut head: Input,
    extra_inputs: Vec<Input>,
) -> Vec<TimedResponse> {
    let length = rand::random_range(2..=MOST_LINKS);
    let next_link = |&extra_input: &Input| {
        let payment = pay_anywhere(&clients.recording_client, &[head, extra_input]);
        head = payment.payment().spend(0);
        payment
    };
    let linked: Vec<SignedPayment> = extra_inputs[..length].iter().map(next_link).collect();
    let gap = MOST_EARLY.mul_f64(rand::random()) / (length as u32 - 1);
    let (clients, first_endpoint) = (&clients, clients.next_endpoint());
    let send = async |(turn, payment): (usize, SignedPayment)| {
        tokio::time::sleep(gap * turn as u32).await;
        clients.submit(first_endpoint + turn, &[payment]).await[0]
    };
    join_all(linked.into_iter().rev().enumerate().map(send)).await
}

/// The outputs of a payment in the slot that is never sent.
async fn outputs_of_unsent_parent(clients: &HotClients, slot: &mut HotSlot) -> Result<Vec<Input>> {
    let coin = slot.coins(clients, 1, (ORPHANS * ORPHAN_OUTPUTS) as u64).await?;
    let parent = pay(&clients.recording_client, Placement::Follow, &coin, [ORPHAN_OUTPUTS as u64; ORPHANS]);
    Ok(outputs(parent.payment()).collect())
}

/// Orphans that have claimed a real coin must be told why they fail, and give it back.
async fn abandon(harness: &mut Harness, clients: &HotClients, missing: &[Input]) -> Result<()> {
    let real = scattered(clients, missing.len()).await?;
    let orphan = |(&missing, &real)| pay_anywhere(&clients.recording_client, &[missing, real]);
    let results = clients.submit(0, &Vec::from_iter(missing.iter().zip(&real).map(orphan))).await;
    ensure!(
        results.iter().all(|it| matches!(it.reply(), RecordedReply::NotNow(_))),
        "an orphan was not told to retry"
    );
    let wrong_reasons =
        results.iter().filter(|it| it.reply() != RecordedReply::NotNow(RetryReason::ParentUnseen)).count();
    harness.report.at_most(Limit::PromiseInLongRuns, "orphans_not_told_why", wrong_reasons as f64, 0.0);

    let results = clients
        .submit_until_final(&Vec::from_iter(
            real.into_iter().map(|coin| clients.recording_client.take([coin])),
        ))
        .await;
    ensure!(results.iter().all(TimedResponse::is_accepted), "an orphan kept its other input");
    let slowest_ms = super::quantile_ms(results.iter().map(TimedResponse::latency), 1.0);
    harness.report.decided_in_ms("orphans_inputs_free_ms", slowest_ms, 1000.0);
    Ok(())
}
