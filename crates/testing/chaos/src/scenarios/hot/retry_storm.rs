//! A busy cluster stalls for a moment, and must work off the backlog instead of drowning in its retries.
//!
//! The stall is played with clients of the SDK, and then with clients that resend everything at once. In between, the
//! SDK's clients offer twice the capacity.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{hint, thread};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tollgate_bench::{Conduct, Exchange, Observer, Second, Tally};
use tollgate_payment::{ClientResponse, PaymentStatus, RetryReason, Verdict};

use super::{Scenario, background::ALWAYS_FINE_MS, scenario};
use crate::harness::Harness;
use crate::report::Limit;

/// The nodes are small, so that the rest of one machine can offer twice their capacity.
pub const SCENARIO: Scenario = Scenario {
    nodes: 3,
    adjust: |spec| spec.cores_per_node = Some(2),
    seconds: 60,
    ..scenario(
        "retry-storm",
        "Starve the machine at four fifths of capacity, and offer twice the capacity",
        |harness| Box::pin(play(harness)),
    )
};

/// The parts of a stall, in seconds. A run of less than a minute shortens each in proportion.
const QUIET_S: u64 = 4;
const STARVED_S: u64 = 3;
const WATCHED_S: u64 = 16;
const NORMAL_WITHIN_S: f64 = 10.0;
/// This many busy threads for each core leave any other thread about a fifth of one.
const HOGS_PER_CORE: usize = 4;

/// The names of a stall's figures: the time until p99 is normal, the slowest payment, and the retries for each payment.
type StallFigures = [&'static str; 3];

const WITH_SDK: StallFigures = ["sdk_normal_after_s", "sdk_slowest_ms", "sdk_retries_per_payment"];
const RESENDING: StallFigures =
    ["resending_normal_after_s", "resending_slowest_ms", "resending_retries_per_payment"];

async fn play(harness: &mut Harness) -> Result<()> {
    harness.traffic.stop().await?;
    let (capacity, look_ups) = (2 * harness.report.rate, Arc::new(Mutex::new(LookUps::default())));
    let sdk = Conduct::Sdk { nodes: harness.running().len(), links: None };
    let seen = look_ups.clone();
    let watch: Observer = Arc::new(move |exchanges| seen.lock().note(exchanges));

    harness.traffic.start_as(capacity * 4 / 5, None, sdk, Some(watch.clone())).await?;
    stall(harness, "clients of the SDK", WITH_SDK).await?;

    harness.attack("twice the capacity");
    harness.traffic.start_as(2 * capacity, None, sdk, Some(watch.clone())).await?;
    harness.wait(harness.seconds.max(1) as f64).await;
    let tally = harness.traffic.stop().await?;
    harness.report.at_least(
        Limit::Aim,
        "accepted_to_capacity",
        tally.accepted_per_s() / capacity as f64,
        0.9,
    );
    harness.report.at_least(
        Limit::PromiseInLongRuns,
        "accepted_to_capacity",
        tally.accepted_per_s() / capacity as f64,
        0.5,
    );
    harness.report.figure("overload_retries_per_payment", retries_per_payment(&tally));

    harness.traffic.start_as(capacity * 4 / 5, None, Conduct::InTurn, Some(watch)).await?;
    stall(harness, "clients that resend everything at once", RESENDING).await?;
    let refused = look_ups.lock().refused_beside_payments();
    harness.report.at_most(Limit::PromiseInLongRuns, "statuses_refused_beside_payments", refused as f64, 0.0);

    // The harness watches the recovery under load.
    harness.traffic.start(capacity / 2, None).await
}

/// Starves the machine under the running load, watches the recovery, and ends the load.
async fn stall(
    harness: &mut Harness,
    clients: &str,
    [normal_after, slowest, retries]: StallFigures,
) -> Result<()> {
    let began = harness.traffic.run().context("the load is not running")?.window_starts();
    let [quiet_s, starved_s, watched_s] = [QUIET_S, STARVED_S, WATCHED_S]
        .map(|part_s| (part_s * harness.seconds).div_ceil(60).clamp(1, part_s));
    let at = |second| began + Duration::from_secs(second);
    tokio::time::sleep_until(at(quiet_s).into()).await;
    harness.fault(format_args!("the machine is starved, under {clients}"));
    let until = at(quiet_s + starved_s);
    tokio::task::spawn_blocking(move || starve(until)).await?;
    harness.wait(watched_s as f64).await;
    let tally = harness.traffic.stop().await?;
    let p99s_ms = Vec::from_iter(tally.seconds.iter().map(|second| second.quantile_ms(0.99).ceil()));
    harness.note(format_args!("p99 of each second, in ms: {p99s_ms:?}"));

    let quiet_ms = Second::sum(&tally.seconds[..quiet_s as usize]).quantile_ms(0.99);
    let (normal_ms, after) = (ALWAYS_FINE_MS.max(2.0 * quiet_ms), &p99s_ms[(quiet_s + starved_s) as usize..]);
    // One good second could be luck, so three in a row count as normal.
    let normal = after.windows(after.len().min(3)).position(|span| span.iter().all(|&ms| ms <= normal_ms));
    harness.report.worst("quiet_p99_ms", quiet_ms);
    harness.report.at_most(
        Limit::Aim,
        normal_after,
        normal.unwrap_or(WATCHED_S as usize) as f64,
        NORMAL_WITHIN_S,
    );
    harness.report.figure(slowest, tally.window().quantile_ms(1.0));
    harness.report.figure(retries, retries_per_payment(&tally));
    Ok(())
}

fn starve(until: Instant) {
    let hog = || {
        while Instant::now() < until {
            hint::spin_loop();
        }
    };
    let hogs = HOGS_PER_CORE * thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..hogs).for_each(|_| _ = scope.spawn(hog)));
}

fn retries_per_payment(tally: &Tally) -> f64 {
    tally.retries.values().sum::<u64>() as f64 / tally.accepted.max(1) as f64
}

/// What became of each batch, which is named by its endpoint and the time at which it was sent.
#[derive(Default)]
struct LookUps {
    refused: HashMap<(usize, Instant), u64>,
    with_accepted_payments: HashSet<(usize, Instant)>,
}

impl LookUps {
    fn note(&mut self, exchanges: &[Exchange]) {
        for &Exchange { endpoint, asked, response, .. } in exchanges {
            match response {
                Some(ClientResponse::Submit(Verdict::Accepted)) => {
                    self.with_accepted_payments.insert((endpoint, asked));
                }
                Some(ClientResponse::Status(PaymentStatus::Unavailable(retry)))
                    if retry.reason == RetryReason::Overloaded =>
                {
                    *self.refused.entry((endpoint, asked)).or_default() += 1;
                }
                _ => {}
            }
        }
    }

    /// How many status queries were refused for overload, though a payment that was sent with them was accepted.
    fn refused_beside_payments(&self) -> u64 {
        self.with_accepted_payments.iter().filter_map(|batch| self.refused.get(batch)).sum()
    }
}
