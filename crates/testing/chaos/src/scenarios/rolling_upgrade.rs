//! Zone after zone takes a build with the next format, as the manual says, and the format is raised. The first attempt meets a
//! crash, and is rolled back. After the raise, the earlier build must refuse to run, and an asset is registered. No payment may fail.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tollgate_local::LocalNode;
use tollgate_payment::{Draft, Issuer};
use tollgate_topology::ClusterFormat;

use super::Scenario;
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::report::Limit;

pub const SCENARIO: Scenario = Scenario {
    changes_the_cluster: true,
    nodes: 3,
    ..Scenario::new(
        "rolling-upgrade",
        "Upgrade by zones and raise the format, with a kill and a roll-back",
        |harness| Box::pin(play(harness)),
    )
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
        if zone == 1 {
            let said = upgrade(harness).await?;
            let names_both =
                ["node-3", "witness-3"].iter().all(|it| said.contains(&format!("{it} offers format ")));
            ensure!(said.contains("the format stays") && names_both, "with one zone to go: {said}");
        }
    }
    raise_format(harness).await?;
    stop_zone(harness, 0).await?;
    assert_zone_refuses(harness, 0, &earlier).await?;
    start_zone(harness, 0, &later).await?;
    exchange_an_asset(harness).await?;
    let tally = harness.stop_load().await?;
    harness.report.at_most(Limit::Aim, "slowest_ms", tally.window().quantile_ms(1.0), 1000.0);
    harness.demand_no_failed_payments(&tally);
    Ok(())
}

async fn raise_format(harness: &mut Harness) -> Result<()> {
    let (before, began) = (harness.operator.status().await?.format, harness.now());
    harness.fault(format_args!("raise the format"));
    let said = upgrade(harness).await?;
    harness.report.figure("raise_s", harness.seconds_since(began));
    let after = harness.operator.status().await?.format;
    ensure!(after == ClusterFormat::at(before.in_use + 1), "the format is {after:?}: {said}");
    Ok(())
}

async fn exchange_an_asset(harness: &mut Harness) -> Result<()> {
    let (euro, issuer) = ("EUR".parse()?, Issuer::from(&harness.cluster.issuer()?));
    harness.operator.register_own(&issuer, euro).await?;
    let client = &harness.recording_client;
    let (mint, minted) =
        client.submit_signing_again(|| client.sign(&Draft::mint(0, vec![client.output(7).of(euro)]))).await;
    let inputs = [client.mint(1, 5).await?[0], mint.payment().spend(0)];
    let (_, exchanged) = client.submit_signing_again(|| client.take(inputs)).await;
    ensure!(
        [minted, exchanged] == [RecordedReply::Accepted; 2],
        "the mint was {minted:?}, and the exchange {exchanged:?}"
    );
    Ok(())
}

/// All that `tollgate upgrade` says.
async fn upgrade(harness: &Harness) -> Result<String> {
    let mut command = harness.cluster.command();
    let output = tokio::task::spawn_blocking(move || command.arg("upgrade").output()).await??;
    Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
}

async fn assert_zone_refuses(harness: &mut Harness, zone: usize, binary: &Path) -> Result<()> {
    for process in processes_in(harness, zone) {
        process.binary = binary.into();
        process.start()?;
        let (exit, log) = (process.wait_for_exit(STOPS_WITHIN).await, process.log_tail(1));
        let has_refused =
            exit.is_some_and(|it| !it.success()) && log.contains("Install the newer build again");
        ensure!(has_refused, "{} has not refused the earlier build: {log}", process.name);
    }
    Ok(())
}

async fn restart_zone(harness: &mut Harness, zone: usize, binary: &Path) -> Result<()> {
    stop_zone(harness, zone).await?;
    start_zone(harness, zone, binary).await
}

/// Each zone has the node and the witness of its number.
fn processes_in(harness: &mut Harness, zone: usize) -> impl Iterator<Item = &mut LocalNode> {
    let name = harness.cluster.node(zone).zone.clone();
    harness.cluster.processes().filter(move |it| it.zone == name)
}

pub(super) async fn stop_zone(harness: &mut Harness, zone: usize) -> Result<()> {
    await_restartable(harness).await?;
    harness.fault(format_args!("stop zone {}", zone + 1));
    processes_in(harness, zone).for_each(|it| it.terminate());
    for process in processes_in(harness, zone) {
        let exit = process.wait_for_exit(STOPS_WITHIN).await;
        ensure!(exit.is_some_and(|it| it.success()), "{} did not stop cleanly: {exit:?}", process.name);
    }
    Ok(())
}

/// The status must then show the build.
pub(super) async fn start_zone(harness: &mut Harness, zone: usize, binary: &Path) -> Result<()> {
    let version = String::from_utf8(Command::new(binary).arg("--version").output()?.stdout)?;
    let build = version.split(' ').nth(1).context("that build gives no version")?;
    processes_in(harness, zone).for_each(|it| it.binary = binary.into());
    harness.run_witnesses()?;
    harness.bring_back(&[zone])?;
    harness.wait_until_ready(&[zone]).await?;
    let shows_another = async |harness: &Harness| {
        let Ok(status) = harness.operator.status().await else { return Some("there is no status".into()) };
        let witness = status.witnesses[zone].process.as_ref().map(|it| &*it.build);
        let builds = [status.nodes[zone].build.as_deref(), witness];
        (builds != [Some(build); 2])
            .then(|| format!("the status shows {builds:?} in zone {}, and not {build}", zone + 1))
    };
    harness.wait_until(shows_another).await.map(drop)
}

pub(super) async fn await_restartable(harness: &mut Harness) -> Result<()> {
    let why_not =
        async |it: &Harness| Some(it.operator.nodes[2].check_restartable().await.err()?.to_string());
    harness.wait_until(why_not).await.map(drop)
}
