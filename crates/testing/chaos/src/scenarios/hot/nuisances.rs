//! Clients whose payments are good, but who send much else: polls and resends, or forgeries.
//!
//! They have tokens of their own, and a third of the load. In the calm half of the run they send only their payments.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tollgate_bench::{Conduct, Extra, Impatience, LoadPart, Observer, Plan, Second, Tally, Tokens, Workload};

use super::{HotPace, Scenario, scenario};
use crate::harness::Harness;
use crate::report::Limit;

pub const POLLS: Scenario = Scenario {
    adjust: |spec| spec.secure = true,
    ..scenario("polls", "Many small clients poll each payment ten times, and resend it twice", |harness| {
        Box::pin(polls(harness))
    })
};

pub const FORGER: Scenario = Scenario {
    adjust: |spec| spec.secure = true,
    ..scenario("forger", "A gateway passes on one forgery in ten payments", |harness| {
        Box::pin(forger(harness))
    })
};

/// There is one for each payment that they send in a second, up to this many.
const MOST_POLLERS: u64 = 2000;
const POLLERS_PER_TOKEN: u64 = 20;
const TOKENS_LAST: Duration = Duration::from_secs(86_400);

fn rate_of_nuisances(harness: &Harness) -> u64 {
    harness.report.rate.div_ceil(3)
}

async fn polls(harness: &mut Harness) -> Result<()> {
    let (count, mut calm) = (rate_of_nuisances(harness).min(MOST_POLLERS), Workload::find("gateways")?);
    calm.gateways.iter_mut().for_each(|gateways| (gateways.count, gateways.spread) = (count as u32, 10.0));
    (calm.tokens, calm.extra) = (Some(count.div_ceil(POLLERS_PER_TOKEN) as u32), Extra::default());
    let extra =
        Extra { status_queries: 10.0, status_of_unknown: 0.05, resubmissions: 2.0, ..Extra::default() };
    let impatience = Some(Impatience { poll_ms: Some(100), resend_ms: Some(500), for_ms: 5000 });
    let polling = Workload { extra, impatience, ..calm.clone() };
    let mix = compare(harness, format!("{count} clients poll and resend"), [calm, polling]).await?.mix;
    harness.report.figure("polls", (mix.status_queries + mix.impatient_polls) as f64);
    harness.report.figure("resends", (mix.resubmissions + mix.impatient_resends) as f64);
    Ok(())
}

async fn forger(harness: &mut Harness) -> Result<()> {
    let calm = Workload { extra: Extra::default(), ..Workload::retail() };
    let forging = Workload { extra: Extra { forgeries: 1.0 / 9.0, ..Extra::default() }, ..calm.clone() };
    let mix = compare(harness, "a gateway forges".into(), [calm, forging]).await?.mix;
    harness.report.figure("forgeries", mix.forgeries as f64);
    Ok(())
}

/// Runs the calm workload and then the other beside the rest of the load. Returns the tally of the second.
async fn compare(harness: &mut Harness, attack: String, workloads: [Workload; 2]) -> Result<Tally> {
    harness.traffic.stop().await?;
    let (mut load, rate) = (harness.traffic.lend()?, rate_of_nuisances(harness));
    let (endpoints, seconds) = (harness.traffic.endpoints.clone(), HotPace::of(harness).seconds.div_ceil(2));
    let tokens = Tokens::issue(&endpoints, &workloads[0], LoadPart::WHOLE, TOKENS_LAST).await?;
    let conduct = Conduct::Sdk { nodes: endpoints.len(), links: None };
    harness.traffic.start_as((harness.report.rate - rate).max(1), None, conduct, None).await?;
    let began = harness.traffic.run().expect("it has just started").window_starts();

    let mut halves = Vec::new();
    for workload in workloads {
        if !halves.is_empty() {
            harness.attack(&attack);
        }
        load.switch_to(workload);
        let recording_client = harness.recording_client.clone();
        let observer: Observer = Arc::new(move |exchanges| recording_client.observe(exchanges));
        // The warm-up makes every one of the others' measured seconds a whole one of this load.
        let (observer, tokens) = (Some(observer), tokens.clone());
        let plan = Plan { conduct, tokens, observer, warm_up_s: 1, ..Plan::new(rate, seconds) };
        let run = load.start(&endpoints, plan).await?;
        let first = (run.window_starts() - began).as_secs() as usize;
        let tally;
        (load, tally) = run.finish().await?;
        harness.recording_client.record_violations(&tally);
        ensure!(tally.window().unanswered() == 0, "some of these clients' payments had no answer");
        halves.push((first..first + seconds as usize, tally));
    }

    let others = harness.stop_load().await?;
    harness.demand_no_failed_payments(&others);
    let [(calm, own_calm), (during, own)] = <[_; 2]>::try_from(halves).expect("there are two");
    let [calm, during] = [calm, during].map(|seconds| Second::sum(&others.seconds[seconds]));
    let (report, calm_ms) = (&mut harness.report, calm.quantile_ms(0.99));
    report.figure("calm_p99_ms", calm_ms);
    report.at_most(
        Limit::PromiseInLongRuns,
        "others_p99_ms",
        during.quantile_ms(0.99),
        (2.0 * calm_ms).ceil(),
    );
    report.at_least(
        Limit::PromiseInLongRuns,
        "others_goodput",
        during.accepted as f64 / calm.accepted.max(1) as f64,
        0.95,
    );
    let own_calm_ms = own_calm.window().quantile_ms(0.99);
    report.figure("own_calm_p99_ms", own_calm_ms);
    report.at_most(Limit::Aim, "own_p99_ms", own.window().quantile_ms(0.99), (2.0 * own_calm_ms).ceil());
    report.at_least(
        Limit::Aim,
        "own_goodput",
        own.accepted_per_s() / own_calm.accepted_per_s().max(1.0),
        0.95,
    );
    Ok(own)
}
