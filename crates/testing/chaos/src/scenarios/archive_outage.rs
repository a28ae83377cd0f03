//! The archive goes away. Payments must go on, an alarm must rise, and nothing may be missing afterwards.
//!
//! Meanwhile the spools outgrow their memory, and nodes die and come back, so what waits for the archive passes through
//! checkpoints and snapshots. In `archive-outage` the store is back by then, and refuses only the payments. In
//! `store-and-node` it is still gone.

use std::path::Path;

use anyhow::{Result, ensure};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tollgate_admin::AlarmKind;
use tollgate_payment::{Draft, MAX_OUTPUTS, SignedPayment};
use tollgate_topology::IdRange;

use super::Scenario;
use crate::harness::Harness;
use crate::operator::numbers;
use crate::record::RecordedReply;
use crate::recording_client::{RecordingClient, at_once, submit};

pub const SCENARIO: Scenario = Scenario {
    adjust: |spec| spec.settings.push(("spool_memory".into(), "256KiB".into())),
    ..Scenario::new("archive-outage", "Take the archive away, and kill nodes meanwhile", |harness| {
        Box::pin(play(harness))
    })
};

pub const STORE_AND_NODE: Scenario = Scenario {
    adjust: SCENARIO.adjust,
    ..Scenario::new("store-and-node", "Kill nodes while a store is gone", |it| {
        Box::pin(play_without_a_store(it))
    })
};

/// Enough wide mints, of 80 KiB each, to fill a page of some shard's spool however light the load is.
const WIDE_MINTS: usize = 100;
const DOWN_S: f64 = 4.0;

async fn play(harness: &mut Harness) -> Result<()> {
    let (archive, elsewhere) = (harness.cluster.archive_dir(), harness.cluster.dir().join("elsewhere"));
    std::fs::create_dir(&elsewhere)?;
    harness.fault("put an empty directory in the archive's place, as if it were unmounted");
    exchange(&archive, &elsewhere)?;
    let outage = fill_spools(harness).await;
    let (streams, hidden) = (Path::new("epochs/000000/streams"), harness.cluster.dir().join("hidden"));
    std::fs::create_dir_all(elsewhere.join(streams))?;
    std::fs::write(&hidden, "")?;
    harness.note("restore the archive, with a file in the place of its streams");
    exchange(&elsewhere.join(streams), &hidden)?;
    exchange(&archive, &elsewhere)?;
    let outage = if outage.is_ok() { kill_nodes(harness).await } else { outage };
    harness.note("restore the streams");
    exchange(&archive.join(streams), &hidden)?;
    outage?;

    let seconds = wait_for_alarm(harness, false).await?;
    harness.report.figure("alarm_cleared_s", seconds);
    let tally = harness.stop_load().await?;
    harness.demand_no_failed_payments(&tally);
    Ok(())
}

async fn play_without_a_store(harness: &mut Harness) -> Result<()> {
    // We must be certain where the replicas are.
    harness.operator.configure(|settings| settings.balancing = false).await?;
    harness.settle().await?;
    let (archive, elsewhere) = (harness.cluster.archive_dir(), harness.cluster.dir().join("elsewhere"));
    std::fs::create_dir(&elsewhere)?;
    harness.fault("put an empty directory in the archive's place, as if it were unmounted");
    exchange(&archive, &elsewhere)?;
    let mut outage = fill_spools(harness).await;
    while outage.is_ok() {
        outage = kill_a_voter(harness).await;
        if !harness.goes_on() {
            break;
        }
    }
    let outage = if outage.is_ok() { demand_spilled_spool(harness).await } else { outage };
    harness.note("restore the archive");
    exchange(&archive, &elsewhere)?;
    outage?;
    wait_for_alarm(harness, false).await.map(drop)
}

/// The node's shards must accept payments while it is dead, and know of them when it is back, with the store still gone.
async fn kill_a_voter(harness: &mut Harness) -> Result<()> {
    let (client, status) = (harness.recording_client.clone(), harness.operator.status().await?);
    let voters = harness.any_of(&status.shards).voters;
    let victim = harness.any_of(&voters);
    let hit =
        Vec::from_iter(status.shards.iter().filter(|it| it.voters.contains(&victim)).map(|it| it.range));
    harness.kill(&numbers(&status, [victim]));
    let killed = harness.now();
    let mints = Vec::from_iter(hit.iter().map(|&range| mint_on(&client, range)));
    let early = at_once(&mints, |mint| client.ask_until_final(submit(mint))).await;
    harness.wait(DOWN_S - harness.seconds_since(killed)).await;
    harness.recover().await?;
    ensure!(
        early.iter().all(|it| *it == RecordedReply::Accepted),
        "without a voter and a store, the answers were {early:?}"
    );
    let late = at_once(&mints, |mint| client.ask_until_final(submit(mint))).await;
    ensure!(
        late.iter().all(|it| *it == RecordedReply::Accepted),
        "with every voter, the answers were {late:?}"
    );
    Ok(())
}

fn mint_on(client: &RecordingClient, home: IdRange) -> SignedPayment {
    let mint = || client.sign(&Draft::mint(rand::random(), vec![client.output(1)]));
    std::iter::repeat_with(mint).find(|it| home.contains(&it.id())).expect("the iterator is endless")
}

async fn fill_spools(harness: &mut Harness) -> Result<()> {
    let seconds = wait_for_alarm(harness, true).await?;
    harness.report.figure("alarm_raised_s", seconds);
    let client = harness.recording_client.clone();
    for _ in 0..WIDE_MINTS {
        let mint = client.sign(&Draft::mint(rand::random(), vec![client.output(1); MAX_OUTPUTS]));
        let reply = client.ask_until_final(submit(&mint)).await;
        ensure!(reply == RecordedReply::Accepted, "during the outage, a mint was answered {reply:?}");
    }
    Ok(())
}

async fn kill_nodes(harness: &mut Harness) -> Result<()> {
    loop {
        let victim = harness.any_node();
        harness.kill(&[victim]);
        harness.wait(DOWN_S).await;
        harness.recover().await?;
        if !harness.goes_on() {
            break;
        }
    }
    demand_spilled_spool(harness).await
}

async fn demand_spilled_spool(harness: &mut Harness) -> Result<()> {
    let spilled = harness.operator.all_stats().await.iter().map(|stats| stats.spool_disk_bytes).max();
    harness.report.figure("spool_disk_mib", spilled.unwrap_or(0) as f64 / f64::from(1 << 20));
    ensure!(spilled > Some(0), "no spool went to disk");
    Ok(())
}

async fn wait_for_alarm(harness: &mut Harness, is_wanted: bool) -> Result<f64> {
    let kinds = [AlarmKind::ArchiveUnusable, AlarmKind::ArchiveBehind, AlarmKind::ArchiveMismatch];
    let unmet = async |harness: &Harness| match harness.operator.status().await {
        Ok(status) if status.alarms.iter().any(|alarm| kinds.contains(&alarm.kind)) == is_wanted => None,
        Ok(status) => Some(format!("the alarms are {:?}", status.alarms)),
        Err(error) => Some(format!("{error:#}")),
    };
    harness.wait_until(unmet).await
}

pub(super) fn exchange(one: &Path, other: &Path) -> Result<()> {
    Ok(renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE)?)
}
