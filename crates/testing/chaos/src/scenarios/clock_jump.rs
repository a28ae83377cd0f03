//! Wall clocks jump: first one leader's, and then every node's.
//!
//! One wrong clock must change nothing but an alarm. When all are a year ahead, ledger time may go only a little past
//! the witnesses' clocks, so the load's payments, which live for five minutes, still succeed.

use std::time::Duration;

use anyhow::{Result, ensure};
use tollgate_admin::{AlarmKind, ClusterStatus};
use tollgate_payment::{ClientRequest, Draft, Expiry, SignedPayment};
use tollgate_topology::timeouts::CLOCK_TOLERANCE;

use super::Scenario;
use crate::faults::preload::{PreloadedFault, SHIFTED_CLOCK};
use crate::harness::Harness;
use crate::operator::numbers;
use crate::record::RecordedReply;
use crate::recording_client::submit;

pub const SCENARIO: Scenario = Scenario::new(
    "clock-jump",
    "Make one node's wall clock jump by a year, and then every node's",
    |harness| Box::pin(play(harness)),
);

const YEAR_S: i64 = 365 * 24 * 3600;
/// How far a clock is set back. It is less than a day, since a node would then take the other nodes' certificates for
/// not yet valid.
const BACK_S: i64 = -12 * 3600;
/// Longer than an idle shard takes to log the time.
const ONE_WRONG_FOR_S: f64 = 6.0;
/// Long enough for ledger time to pass `SHORT_LIFETIME`, and far too short for it to pass the load's.
const ALL_WRONG_FOR_S: f64 = 8.0;
const SHORT_LIFETIME: Duration = Duration::from_secs(14);
/// The directory compares times from reports that took a while to arrive.
const MEASURING_ERROR_S: i64 = 3;

async fn play(harness: &mut Harness) -> Result<()> {
    let clocks = PreloadedFault::install(harness, SHIFTED_CLOCK, &harness.running()).await?;
    loop {
        for offset_s in [YEAR_S, BACK_S] {
            jump_one(harness, &clocks, offset_s).await?;
        }
        if !harness.goes_on() {
            break;
        }
    }
    // This comes once and last, since ledger time then stays ahead for some seconds.
    jump_all(harness, &clocks).await?;
    let tally = harness.stop_load().await?;
    harness.demand_no_failed_payments(&tally);
    Ok(())
}

async fn jump_one(harness: &mut Harness, clocks: &PreloadedFault, offset_s: i64) -> Result<()> {
    let status = harness.operator.status().await?;
    let leaders = Vec::from_iter(status.shards.iter().filter_map(|shard| shard.leader));
    let leader = harness.any_of(&leaders);
    let nodes = numbers(&status, [leader]);
    shift(harness, clocks, &nodes, offset_s)?;
    harness.wait(ONE_WRONG_FOR_S).await;
    let blames_it = |status: &ClusterStatus| {
        status.alarms.iter().any(|alarm| alarm.kind == AlarmKind::ClockWrong && alarm.node == Some(leader))
    };
    let status = wait_for_status(harness, "no alarm names the wrong clock", blames_it).await?;
    ensure!(lead_s(&status) <= MEASURING_ERROR_S, "one clock moved ledger time by {} s", lead_s(&status));
    ensure!(!has_alarm(&status, AlarmKind::LedgerTimeWrong), "one clock stopped ledger time");

    shift(harness, clocks, &nodes, 0)?;
    wait_for_status(harness, "the alarm has not ended", |it| !has_alarm(it, AlarmKind::ClockWrong))
        .await
        .map(drop)
}

async fn jump_all(harness: &mut Harness, clocks: &PreloadedFault) -> Result<()> {
    let [accepted, unsent] = [(); 2].map(|()| short_lived_mint(harness));
    let reply = harness.recording_client.ask_until_final(submit(&accepted)).await;
    ensure!(reply == RecordedReply::Accepted, "a mint was answered {reply:?}");

    harness.recording_client.distrust_clocks();
    let nodes = harness.running();
    shift(harness, clocks, &nodes, YEAR_S)?;
    harness.wait(ALL_WRONG_FOR_S).await;
    wait_for_status(harness, "no alarm tells of the jump", |it| has_alarm(it, AlarmKind::LedgerTimeWrong))
        .await?;
    shift(harness, clocks, &nodes, 0)?;
    let allowed_s = CLOCK_TOLERANCE.as_secs_f64() + MEASURING_ERROR_S as f64;

    let is_ahead = |status: &ClusterStatus| !has_alarm(status, AlarmKind::ClockWrong) && lead_s(status) > 0;
    let lead_s = lead_s(&wait_for_status(harness, "ledger time is not ahead", is_ahead).await?) as f64;
    harness.report.figure("ledger_time_ahead_s", lead_s);
    ensure!(lead_s <= allowed_s, "ledger time gained {lead_s} s, and may gain {allowed_s:.0} s");

    // By true time neither payment has expired yet. The earlier answers must still hold, now that the clocks are right
    // again.
    for (payment, expected) in [(accepted, RecordedReply::Accepted), (unsent, RecordedReply::Expired)] {
        for request in [ClientRequest::Status(payment.id()), submit(&payment)] {
            let reply = harness.recording_client.ask_until_final(request).await;
            ensure!(reply == expected, "{} was answered {reply:?}, and not {expected:?}", payment.id());
        }
    }
    Ok(())
}

fn shift(harness: &mut Harness, clocks: &PreloadedFault, nodes: &[usize], offset_s: i64) -> Result<()> {
    nodes.iter().try_for_each(|&node| clocks.set(node, offset_s))?;
    match offset_s {
        0 => harness.note(format_args!("correct the clock of {}", harness.names(nodes))),
        _ => harness.fault(format_args!("shift the clock of {} by {offset_s} s", harness.names(nodes))),
    }
    Ok(())
}

async fn wait_for_status(
    harness: &mut Harness,
    otherwise: &str,
    is_met: impl Fn(&ClusterStatus) -> bool,
) -> Result<ClusterStatus> {
    let unmet = async |harness: &Harness| match harness.operator.status().await {
        Ok(status) => (!is_met(&status)).then(|| otherwise.to_owned()),
        Err(error) => Some(format!("{error:#}")),
    };
    harness.wait_until(unmet).await?;
    harness.operator.status().await
}

fn short_lived_mint(harness: &Harness) -> SignedPayment {
    let draft = Draft::mint(rand::random(), vec![harness.recording_client.output(1)]);
    harness.recording_client.sign(&draft.expiring(Expiry::after(SHORT_LIFETIME)))
}

fn has_alarm(status: &ClusterStatus, kind: AlarmKind) -> bool {
    status.alarms.iter().any(|alarm| alarm.kind == kind)
}

/// How far the foremost shard's ledger time is ahead of the median clock.
fn lead_s(status: &ClusterStatus) -> i64 {
    status.shards.iter().map(|shard| shard.time_offset_s).max().unwrap_or(0)
}
