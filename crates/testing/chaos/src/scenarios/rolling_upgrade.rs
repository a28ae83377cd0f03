//! Zone after zone takes another build of the same format, as the manual says. The first attempt meets a crash, and is rolled
//! back. No payment may fail.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::Scenario;
use crate::harness::Harness;

pub const SCENARIO: Scenario = Scenario {
    nodes: 3,
    ..Scenario::new("rolling-upgrade", "Upgrade zone by zone, with a kill and a roll-back", |harness| {
        Box::pin(play(harness))
    })
};

const STOPS_WITHIN: Duration = Duration::from_secs(30);

async fn play(harness: &mut Harness) -> Result<()> {
    let (earlier, later) = (harness.binary.clone(), harness.next_binary.clone());
    restart_zone(harness, 0, &later).await?;
    await_restartable(harness).await?;
    harness.kill(&[0]);
    harness.bring_back(&[0])?;
    restart_zone(harness, 0, &earlier).await?;
    for zone in 0..3 {
        restart_zone(harness, zone, &later).await?;
    }
    let tally = harness.stop_load().await?;
    harness.report.at_most("slowest_ms", tally.window().quantile_ms(1.0), 1000.0);
    harness.demand_no_failed_payments(&tally);
    Ok(())
}

/// Each zone has the node and the witness of its number. The status must then show their build.
async fn restart_zone(harness: &mut Harness, zone: usize, binary: &Path) -> Result<()> {
    await_restartable(harness).await?;
    let version = String::from_utf8(Command::new(binary).arg("--version").output()?.stdout)?;
    let build = version.split(' ').nth(1).context("that build gives no version")?;
    harness.fault(format_args!("restart zone {} as {build}", zone + 1));
    let (name, mut exits) = (harness.cluster.node(zone).zone.clone(), Vec::new());
    harness.cluster.processes().filter(|it| it.zone == name).for_each(|it| it.terminate());
    for process in harness.cluster.processes().filter(|it| it.zone == name) {
        exits.push(process.wait_for_exit(STOPS_WITHIN).await);
        process.binary = binary.into();
    }
    ensure!(
        exits.iter().all(|it| it.is_some_and(|it| it.success())),
        "{name} did not stop cleanly: {exits:?}"
    );
    harness.run_witnesses()?;
    harness.bring_back(&[zone])?;
    harness.wait_until_ready(&[zone]).await?;
    let shows_another = async |harness: &Harness| {
        let Ok(status) = harness.operator.status().await else { return Some("there is no status".into()) };
        let witness = status.witnesses[zone].process.as_ref().map(|it| &*it.build);
        let builds = [status.nodes[zone].build.as_deref(), witness];
        (builds != [Some(build); 2])
            .then(|| format!("the status shows {builds:?} in {name}, and not {build}"))
    };
    harness.wait_until(shows_another).await.map(drop)
}

async fn await_restartable(harness: &mut Harness) -> Result<()> {
    let why_not =
        async |it: &Harness| Some(it.operator.nodes[2].check_restartable().await.err()?.to_string());
    harness.wait_until(why_not).await.map(drop)
}
