//! A node comes back having forgotten what it acked: with an old disk, or an empty one.
//!
//! In the hard case only one other node holds those payments, and that one is cut off. The forgetful node
//! and the third, which never saw them, would make a majority. They must not act as one.

use std::path::Path;

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use tollgate_topology::IdRange;

use super::Scenario;
use crate::faults::disk;
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::{at_once, submit};

pub const OLD: Scenario = Scenario {
    nodes: 3,
    ..Scenario::new("old-disk", "Roll a disk back, also while the only other copy is cut off", |harness| {
        Box::pin(play(harness, DiskLoss::Old))
    })
};

pub const EMPTY: Scenario = Scenario {
    changes_the_cluster: true,
    nodes: 3,
    ..Scenario::new("empty-disk", "Wipe a disk, also while the only other copy is cut off", |harness| {
        Box::pin(play(harness, DiskLoss::Empty))
    })
};

#[derive(Clone, Copy, Debug)]
enum DiskLoss {
    Old,
    Empty,
}

async fn play(harness: &mut Harness, disk: DiskLoss) -> Result<()> {
    loop {
        easy_case(harness, disk).await?;
        hard_case(harness, disk).await?;
        if !harness.goes_on() {
            return Ok(());
        }
    }
}

async fn easy_case(harness: &mut Harness, disk: DiskLoss) -> Result<()> {
    let forgetful = harness.any_node();
    let backup = back_up(harness, forgetful, disk).await?;
    harness.wait(3.0).await;
    harness.kill(&[forgetful]);
    restore(harness, forgetful, backup.path(), disk)?;
    let seconds = harness.recover().await?;
    harness.report.worst("recovery_s", seconds);
    harness.wait(2.0).await;
    Ok(())
}

async fn hard_case(harness: &mut Harness, disk: DiskLoss) -> Result<()> {
    let (recording_client, mut nodes) = (harness.recording_client.clone(), [0, 1, 2]);
    nodes.shuffle(&mut harness.random);
    let [holder, forgetful, ignorant] = nodes;
    let backup = back_up(harness, forgetful, disk).await?;
    harness.isolate(&[ignorant]);
    // The first messages wait in socket buffers, and would reach the third node when the cut heals.
    harness.wait(3.0).await;
    let coins = recording_client.mint(200, 1).await?;
    let payments: Vec<_> = coins.iter().map(|coin| recording_client.take([*coin])).collect();
    let replies = at_once(&payments, |payment| recording_client.ask_until_final(submit(payment))).await;
    ensure!(
        replies.iter().all(|reply| *reply == RecordedReply::Accepted),
        "two of three nodes did not serve"
    );

    harness.kill(&[forgetful]);
    harness.isolate(&[holder]);
    let lost = harness.now();
    restore(harness, forgetful, backup.path(), disk)?;
    harness.reconnect(&[forgetful, ignorant]);
    harness.bring_back(&[forgetful])?;
    while harness.seconds_since(lost) < 10.0 {
        for endpoint in [forgetful, ignorant] {
            at_once(&coins, |coin| recording_client.ask(endpoint, submit(&recording_client.take([*coin]))))
                .await;
        }
        harness.wait(0.5).await;
    }
    harness.outage_since(lost, &[IdRange::ALL]);
    harness.end_faults()?;
    harness.wait_until_ready(&[holder, ignorant]).await?;
    harness.possible_outage(lost..harness.now(), &[IdRange::ALL]);
    harness.recover().await?;
    harness.wait(2.0).await;
    Ok(())
}

/// What the node's disk will be put back to.
async fn back_up(harness: &mut Harness, node: usize, disk: DiskLoss) -> Result<tempfile::TempDir> {
    let backup = tempfile::tempdir_in(harness.cluster.dir())?;
    if let DiskLoss::Old = disk {
        harness.pause(&[node]);
        // A write that had begun may take a moment to end.
        harness.wait(0.2).await;
        disk::copy(&harness.cluster.node(node).data_dir(), backup.path())?;
        harness.recover().await?;
    }
    Ok(backup)
}

fn restore(harness: &mut Harness, node: usize, backup: &Path, disk: DiskLoss) -> Result<()> {
    disk::copy(backup, &harness.cluster.node(node).data_dir())?;
    harness.fault(format_args!("{} gets its disk back: {disk:?}", harness.names(&[node])));
    Ok(())
}
