//! Six teams of small machines carry 60% of their capacity. A leader is killed, another freezes, and then a whole zone falls silent.
//!
//! The silent zone's processes are stopped, witness and all, which resets no connection. The clients behave as the SDK does.

use std::ops::Range;

use anyhow::{Context, Result};
use tollgate_bench::{Conduct, Second};

use super::Scenario;
use super::team_leaders::any_team;
use crate::harness::Harness;
use crate::report::Limit;

pub const SCENARIO: Scenario = Scenario {
    nodes: 18,
    adjust: |spec| spec.cores_per_node = Some(2),
    seconds: 15,
    is_timed: true,
    ..Scenario::new(
        "zone-at-peak",
        "Kill and freeze team leaders, then silence a zone, near the peak",
        |harness| Box::pin(play(harness)),
    )
};

const CALM_S: f64 = 4.0;
/// How long a single leader is away, and the least for the zone.
const AWAY_S: f64 = 3.0;
const HELD_P99_MS: f64 = 100.0;

/// Seconds of the load. A payment counts in the second in which it was to be sent.
type Seconds = Range<usize>;

async fn play(harness: &mut Harness) -> Result<()> {
    // The harness has begun at half of the capacity.
    harness.traffic.stop().await?;
    harness.report.rate = harness.report.rate * 6 / 5;
    let sdk = Conduct::Sdk { nodes: SCENARIO.nodes, links: None };
    harness.traffic.start_as(harness.report.rate, None, sdk, None).await?;
    harness.wait(CALM_S).await;
    let calm = 1..second(harness)?;

    let mut leaders_away = Vec::new();
    for strike in [Harness::kill, Harness::pause] {
        let leader = any_team(harness, None).await?.leader;
        leaders_away.push(seconds_of(harness, AWAY_S, |harness| strike(harness, &[leader])).await?);
        harness.recover().await?;
    }

    let leader = any_team(harness, None).await?.leader;
    let silence = |harness: &mut Harness| {
        harness.pause(&harness.zone_of(leader));
        for witness in harness.all_witnesses() {
            if harness.cluster.witness(witness).zone == harness.cluster.node(leader).zone {
                harness.pause_witness(witness);
            }
        }
    };
    let zone_away = seconds_of(harness, AWAY_S.max(harness.seconds as f64), silence).await?;
    harness.recover().await?;
    harness.wait(CALM_S).await;
    let zone_back = zone_away.end..second(harness)?;

    let tally = harness.stop_load().await?;
    harness.demand_no_failed_payments(&tally);
    let (report, of) =
        (&mut harness.report, |seconds: &Seconds| Second::sum(&tally.seconds[seconds.clone()]));
    report.figure("calm_p99_ms", of(&calm).quantile_ms(0.99));
    for (figure, seconds, limit_s) in [
        ("killed_slowest_s", &leaders_away[0], 0.7),
        ("frozen_slowest_s", &leaders_away[1], 0.7),
        ("zone_slowest_s", &zone_away, 2.0),
        ("return_slowest_s", &zone_back, 0.5),
    ] {
        report.at_most(Limit::Aim, figure, of(seconds).quantile_ms(1.0) / 1e3, limit_s);
    }
    let is_slow = |second: &Second| second.quantile_ms(0.99) > HELD_P99_MS;
    let last_slow = tally.seconds[zone_away].iter().rposition(is_slow);
    report.at_most(Limit::Aim, "p99_back_after_s", last_slow.map_or(0, |it| it + 1) as f64, 10.0);
    // The closing checks of so many payments take a while.
    harness.note(format_args!("{:?}", harness.report.figures.clone()));
    Ok(())
}

/// Causes a fault and waits. Returns the seconds from the one in which it came, to the last that has ended.
async fn seconds_of(
    harness: &mut Harness,
    wait_s: f64,
    strike: impl FnOnce(&mut Harness),
) -> Result<Seconds> {
    // The last fault's payments must have a second of their own.
    harness.wait(1.0).await;
    let first = second(harness)?;
    strike(harness);
    harness.wait(wait_s).await;
    Ok(first..second(harness)?)
}

fn second(harness: &Harness) -> Result<usize> {
    Ok(harness.traffic.run().context("the load is not running")?.window_starts().elapsed().as_secs() as usize)
}
