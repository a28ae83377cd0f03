//! Nine small nodes form three teams, each with one leader. Those leaders are slowed, stopped, killed and cut off.
//!
//! Each time, all the team's shards must end up under one of its other nodes. A slow disk or a stop may fail no payment.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;

use super::Scenario;
use crate::faults::preload::{PreloadedFault, SLOW_SYNCS};
use crate::harness::Harness;
use crate::operator::numbers;
use crate::report::Limit;

pub const SCENARIO: Scenario = Scenario {
    nodes: 9,
    adjust: |spec| spec.cores_per_node = Some(2),
    ..Scenario::new("team-leaders", "Slow, stop, kill and cut off the leaders of whole teams", |harness| {
        Box::pin(play(harness))
    })
};

const SYNC_DELAY_MS: i64 = 200;
const STOPS_WITHIN: Duration = Duration::from_secs(30);
const GATHERS_WITHIN_S: f64 = 10.0;

#[derive(Clone)]
pub(super) struct Team {
    pub leader: usize,
    followers: Vec<usize>,
    shards: usize,
}

async fn play(harness: &mut Harness) -> Result<()> {
    // Installing the fault restarts the nodes, so one team has it.
    let team = any_team(harness, None).await?;
    let members = [&team.followers[..], &[team.leader]].concat();
    let disk = PreloadedFault::install(harness, SLOW_SYNCS, &members).await?;
    harness.traffic.stop().await?;
    harness.traffic.start(harness.report.rate, None).await?;

    let team = any_team(harness, Some(team.leader)).await?;
    harness.fault(format_args!("delay the syncs of {} by {SYNC_DELAY_MS} ms", harness.names(&[team.leader])));
    disk.set(team.leader, SYNC_DELAY_MS)?;
    let seconds = time_to_gather(harness, &team).await?;
    harness.report.at_most(Limit::Aim, "slow_handover_s", seconds, 1.0);
    harness.report.at_most(Limit::PromiseInLongRuns, "slow_handover_s", seconds, 3.0);
    harness.wait(1.0).await;
    disk.set(team.leader, 0)?;
    judge_handover(harness, "slow_slowest_ms").await?;

    let team = any_team(harness, None).await?;
    harness.fault(format_args!("terminate {}", harness.names(&[team.leader])));
    harness.cluster.node_mut(team.leader).terminate();
    let seconds = time_to_gather(harness, &team).await?;
    harness.report.at_most(Limit::Aim, "stop_handover_s", seconds, 0.5);
    let exit = harness.cluster.node_mut(team.leader).wait_for_exit(STOPS_WITHIN).await;
    ensure!(exit.is_some_and(|exit| exit.success()), "the leader did not stop cleanly: {exit:?}");
    harness.bring_back(&[team.leader])?;
    judge_handover(harness, "stop_slowest_ms").await?;

    loop {
        for strike in [Harness::kill, Harness::isolate] {
            let team = any_team(harness, None).await?;
            strike(harness, &[team.leader]);
            let seconds = time_to_gather(harness, &team).await?;
            harness.report.worst("election_s", seconds);
            harness.wait(2.0).await;
            harness.recover().await?;
        }
        if !harness.goes_on() {
            return Ok(());
        }
    }
}

/// Reports the slowest payment since the load began, and begins it again.
async fn judge_handover(harness: &mut Harness, figure: &'static str) -> Result<()> {
    harness.recover().await?;
    let tally = harness.stop_load().await?;
    harness.report.at_most(Limit::Aim, figure, tally.window().quantile_ms(1.0), 1000.0);
    harness.demand_no_failed_payments(&tally);
    harness.traffic.start(harness.report.rate, None).await
}

/// Waits until each team has one leader, and picks a team: that of `member`, if there is one.
pub(super) async fn any_team(harness: &mut Harness, member: Option<usize>) -> Result<Team> {
    loop {
        harness.settle().await?;
        harness.wait_until(async |harness| teams(harness).await.err().map(|it| format!("{it:#}"))).await?;
        let Ok(mut teams) = teams(harness).await else { continue };
        teams.retain(|team| member.is_none_or(|it| team.leader == it || team.followers.contains(&it)));
        return Ok(harness.any_of(&teams));
    }
}

async fn teams(harness: &Harness) -> Result<Vec<Team>> {
    let status = harness.operator.status().await?;
    let mut leaders: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for shard in &status.shards {
        let voters = BTreeSet::from_iter(numbers(&status, shard.voters.clone()));
        leaders.entry(voters).or_default().push(numbers(&status, shard.leader));
    }
    let team = |(voters, leaders): (BTreeSet<usize>, Vec<Vec<usize>>)| {
        ensure!(leaders.iter().all(|it| it.len() == 1 && *it == leaders[0]), "a team is led by {leaders:?}");
        let followers = voters.into_iter().filter(|&it| it != leaders[0][0]).collect();
        Ok(Team { leader: leaders[0][0], followers, shards: leaders.len() })
    };
    leaders.into_iter().map(team).collect()
}

/// How long it takes until one follower leads all the team's shards. The nodes are asked, since the directory may be down.
/// Their counts include the directory, so [`any_team`] has the last word.
async fn time_to_gather(harness: &Harness, team: &Team) -> Result<f64> {
    let began = harness.now();
    loop {
        let mut led = Vec::new();
        for &node in &team.followers {
            led.push(harness.operator.stats(node).await.map_or(0, |stats| stats.leaders as usize));
        }
        let seconds = harness.seconds_since(began);
        if led.iter().any(|&it| it >= team.shards) {
            return Ok(seconds);
        }
        ensure!(
            seconds < GATHERS_WITHIN_S,
            "the followers lead {led:?} of the team's {} shards",
            team.shards
        );
        sleep(Duration::from_millis(20)).await;
    }
}
