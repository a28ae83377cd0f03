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
use crate::record::Reply;
use crate::stage::Stage;
use crate::witness::{at_once, submit};

pub const OLD: Scenario = Scenario {
    nodes: 3,
    ..Scenario::new("old-disk", "Roll a disk back, also while the only other copy is cut off", |stage| {
        Box::pin(play(stage, Disk::Old))
    })
};

pub const EMPTY: Scenario = Scenario {
    nodes: 3,
    ..Scenario::new("empty-disk", "Wipe a disk, also while the only other copy is cut off", |stage| {
        Box::pin(play(stage, Disk::Empty))
    })
};

#[derive(Clone, Copy, Debug)]
enum Disk {
    Old,
    Empty,
}

async fn play(stage: &mut Stage, disk: Disk) -> Result<()> {
    loop {
        easy_case(stage, disk).await?;
        hard_case(stage, disk).await?;
        if !stage.goes_on() {
            return Ok(());
        }
    }
}

async fn easy_case(stage: &mut Stage, disk: Disk) -> Result<()> {
    let forgetful = stage.any_node();
    let backup = back_up(stage, forgetful, disk).await?;
    stage.wait(3.0).await;
    stage.kill(&[forgetful]);
    restore(stage, forgetful, backup.path(), disk)?;
    let seconds = stage.recover().await?;
    stage.report.worst("recovery_s", seconds);
    stage.wait(2.0).await;
    Ok(())
}

async fn hard_case(stage: &mut Stage, disk: Disk) -> Result<()> {
    let (witness, mut nodes) = (stage.witness.clone(), [0, 1, 2]);
    nodes.shuffle(&mut stage.random);
    let [holder, forgetful, ignorant] = nodes;
    let backup = back_up(stage, forgetful, disk).await?;
    stage.isolate(&[ignorant]);
    // What is sent at first waits in the sockets, and would reach the ignorant node when the cut heals.
    stage.wait(3.0).await;
    let coins = witness.mint(200, 1).await?;
    let payments: Vec<_> = coins.iter().map(|coin| witness.take([*coin])).collect();
    let replies = at_once(&payments, |payment| witness.insist(submit(payment))).await;
    ensure!(replies.iter().all(|reply| *reply == Reply::Accepted), "two of three nodes did not serve");

    stage.kill(&[forgetful]);
    stage.isolate(&[holder]);
    let lost = stage.now();
    restore(stage, forgetful, backup.path(), disk)?;
    stage.reconnect(&[forgetful, ignorant]);
    stage.bring_back(&[forgetful])?;
    while stage.seconds_since(lost) < 10.0 {
        for endpoint in [forgetful, ignorant] {
            at_once(&coins, |coin| witness.ask(endpoint, submit(&witness.take([*coin])))).await;
        }
        stage.wait(0.5).await;
    }
    stage.outage_since(lost, &[IdRange::ALL]);
    stage.end_faults()?;
    stage.wait_until_ready(&[holder, ignorant]).await?;
    stage.possible_outage(lost..stage.now(), &[IdRange::ALL]);
    stage.recover().await?;
    stage.wait(2.0).await;
    Ok(())
}

/// What the node's disk will be put back to.
async fn back_up(stage: &mut Stage, node: usize, disk: Disk) -> Result<tempfile::TempDir> {
    let backup = tempfile::tempdir_in(stage.cluster.dir())?;
    if let Disk::Old = disk {
        stage.pause(&[node]);
        // A write that had begun may take a moment to end.
        stage.wait(0.2).await;
        disk::copy(&stage.cluster.node(node).data_dir(), backup.path())?;
        stage.recover().await?;
    }
    Ok(backup)
}

fn restore(stage: &mut Stage, node: usize, backup: &Path, disk: Disk) -> Result<()> {
    disk::copy(backup, &stage.cluster.node(node).data_dir())?;
    stage.fault(format_args!("{} gets its disk back: {disk:?}", stage.names(&[node])));
    Ok(())
}
