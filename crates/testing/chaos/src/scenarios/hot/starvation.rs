//! Payments that can never be accepted keep asking for a coin, and then its owner spends it.
//!
//! Each contested coin has its own kind of doomed rivals, or all kinds at once. They go to every node, and are sent
//! again without waiting for answers until the owner's payment is accepted. That must take at most 10 s.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};
use tollgate_payment::{Amount, Draft, Input, RetryReason, SignedPayment};

use super::background::{BackgroundClients, USUAL};
use super::clients::{HotClients, TimedResponse};
use super::coins::{HotSlot, pay_anywhere, scattered};
use super::{HotPace, Scenario, quantile_ms, scenario};
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::RecordingClient;
use crate::report::Limit;

pub const SCENARIO: Scenario =
    scenario("starvation", "Keep coins from their owners with rivals that can never win", |harness| {
        Box::pin(play(harness))
    });

pub(super) const DECIDED_WITHIN: Duration = Duration::from_secs(10);
/// The rivals have the coins to themselves for up to this long.
const HEAD_START: Duration = Duration::from_secs(3);
/// Rivals are sent at this fraction of the hot rate, over all contests.
const ONE_RIVAL_IN: u64 = 10;
const SEND_EVERY: Duration = Duration::from_millis(20);
const MANY: usize = 300;
/// Each rival is the one with the lowest ID among this many, in case that buys priority.
const TRIES_FOR_A_LOW_ID: usize = 4;

/// What is wrong with a rival's other input.
#[derive(Clone, Copy)]
enum Flaw {
    NoParent,
    Spent,
    Misstated,
}

/// Contests that run side by side: the rivals' flaws, how many rivals there are, and how many coins the owner spends.
const CONTESTS: [(&[Flaw], usize, usize); 6] = [
    (&[Flaw::NoParent], 1, 1),
    (&[Flaw::NoParent], MANY, 1),
    (&[Flaw::Spent], MANY, 1),
    (&[Flaw::Misstated], MANY, 1),
    (&[Flaw::NoParent, Flaw::Spent, Flaw::Misstated], MANY, 1),
    (&[Flaw::NoParent, Flaw::Spent, Flaw::Misstated], MANY, 5),
];

pub(super) struct ContestedSpend {
    valid: SignedPayment,
    rivals: Vec<SignedPayment>,
}

async fn play(harness: &mut Harness) -> Result<()> {
    let (owner, attacker) = (HotClients::connect(harness).await?, HotClients::connect(harness).await?);
    let (mut slot, pace) = (HotSlot::choose(&harness.recording_client).await?, HotPace::of(harness));
    let mut rounds = Vec::new();
    for _ in 0..pace.seconds.div_ceil(HEAD_START.as_secs()) {
        rounds.push(prepare_round(&owner, &mut slot).await?);
    }
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;

    let per_s = pace.per_s / ONE_RIVAL_IN;
    harness.attack(format_args!("{per_s} doomed rivals a second"));
    let batch = (per_s as f64 * SEND_EVERY.as_secs_f64() / CONTESTS.len() as f64).ceil() as usize;
    let head_start = HEAD_START.min(Duration::from_secs(pace.seconds));
    let attack = async {
        let mut outcomes = Vec::new();
        for round in &rounds {
            outcomes
                .extend(join_all(round.iter().map(|it| it.play(&owner, &attacker, batch, head_start))).await);
        }
        outcomes
    };
    let (waits, results): (Vec<_>, Vec<_>) = background.during(USUAL, attack).await.into_iter().unzip();
    let (spent, results) = (Vec::from_iter(waits.iter().flatten().copied()), results.concat());

    harness.report.figure("doomed_rivals", results.len() as f64);
    harness.report.figure("valid_spends", spent.len() as f64);
    harness.report.figure("valid_spends_p50_ms", quantile_ms(spent.clone(), 0.5));
    harness.report.figure("valid_spends_slowest_ms", quantile_ms(spent.clone(), 1.0));
    let wrong_reasons =
        results.iter().filter(|it| it.reply() == RecordedReply::NotNow(RetryReason::NoMajority)).count();
    harness.report.at_most(Limit::PromiseInLongRuns, "told_no_majority", wrong_reasons as f64, 0.0);
    let (tally, _) = background.report(harness).await?;

    let starved = waits.len() - spent.len();
    ensure!(
        starved == 0,
        "{starved} of {} valid spends were not accepted within {DECIDED_WITHIN:?}",
        waits.len()
    );
    ensure!(!results.iter().any(TimedResponse::is_accepted), "a doomed rival was accepted");
    ensure!(tally.window().unanswered() == 0, "other clients lost payments");
    Ok(())
}

/// Every contest has a coin on the hot shard. The other inputs of all payments lie anywhere.
pub(super) async fn prepare_round(clients: &HotClients, slot: &mut HotSlot) -> Result<Vec<ContestedSpend>> {
    let (recording_client, coins) = (&clients.recording_client, scattered(clients, 2 * MANY).await?);
    let (spent, unspent) = coins.split_at(MANY);
    ensure!(
        clients.submit_until_final(&[pay_anywhere(recording_client, spent)]).await[0].is_accepted(),
        "spending coins failed"
    );

    let mut contests = Vec::new();
    for (flaws, rivals, width) in CONTESTS {
        let mut wanted = slot.coins(clients, 1, 1).await?;
        if width > 1 {
            wanted.extend(scattered(clients, width - 1).await?);
        }
        let rival = |number: usize| {
            let flaw = flaws[number % flaws.len()];
            let other = match flaw {
                Flaw::NoParent => coin_of_unsent_parent(recording_client),
                Flaw::Spent => spent[number],
                Flaw::Misstated => {
                    Input { amount: Amount::new(2).expect("it is positive"), ..unspent[number] }
                }
            };
            let inputs = if rand::random() {
                [wanted[number % width], other]
            } else {
                [other, wanted[number % width]]
            };
            let tries = (0..TRIES_FOR_A_LOW_ID).map(|_| pay_anywhere(recording_client, &inputs));
            let rival = tries.min_by_key(SignedPayment::id).expect("there are some");
            if matches!(flaw, Flaw::Misstated) {
                recording_client.note_misstated(&rival, unspent[number]);
            }
            rival
        };
        contests.push(ContestedSpend {
            rivals: (0..rivals).map(rival).collect(),
            valid: pay_anywhere(recording_client, &wanted),
        });
    }
    Ok(contests)
}

fn coin_of_unsent_parent(recording_client: &RecordingClient) -> Input {
    recording_client.sign(&Draft::mint(rand::random(), vec![recording_client.output(1)])).payment().spend(0)
}

impl ContestedSpend {
    /// Returns how long the valid payment took, if it was accepted in time, and all that the rivals heard.
    pub(super) async fn play(
        &self,
        owner: &HotClients,
        attacker: &HotClients,
        batch: usize,
        head_start: Duration,
    ) -> (Option<Duration>, Vec<TimedResponse>) {
        let mut sent = JoinSet::new();
        let attack = async {
            let (mut rivals, mut ticks) = (self.rivals.iter().cycle().cloned(), interval(SEND_EVERY));
            for endpoint in 0.. {
                ticks.tick().await;
                let (attacker, rivals) = (attacker.clone(), Vec::from_iter(rivals.by_ref().take(batch)));
                sent.spawn(async move { attacker.submit(endpoint, &rivals).await });
            }
        };
        let (owner, valid) = (owner.clone(), self.valid.clone());
        // The spend runs as its own task, so that it is completed and recorded even if it takes too long.
        let mut spend = tokio::spawn(async move {
            sleep(head_start.mul_f64(rand::random_range(0.3..1.0))).await;
            let began = Instant::now();
            owner.submit_until_final(&[valid]).await[0].is_accepted().then(|| began.elapsed())
        });
        let in_time = tokio::select! {
            () = attack => unreachable!("the attack has no end"),
            in_time = timeout(head_start + DECIDED_WITHIN, &mut spend) => in_time,
        };
        let waited = match in_time {
            Ok(waited) => waited,
            Err(_) => spend.await,
        };
        let waited = waited.expect("asking does not panic").filter(|&waited| waited <= DECIDED_WITHIN);
        (waited, sent.join_all().await.concat())
    }
}
