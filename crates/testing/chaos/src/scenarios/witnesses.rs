//! Faults of the witnesses themselves.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tollgate_admin::{AbandonWitnesses, Alarm, AlarmKind, WitnessLifecycle};
use tollgate_topology::IdRange;

use super::bad_days::{demand_prompt_payments, without_stores};
use super::{Scenario, zone_loss::demand_service};
use crate::faults::disk;
use crate::harness::Harness;

pub const FAULTS: Scenario = Scenario {
    changes_the_cluster: true,
    nodes: 3,
    ..Scenario::new(
        "witness-faults",
        "Strike one witness in each way, cut a node off from all, and cut the power",
        |it| Box::pin(play_faults(it)),
    )
};

pub const OLD_DISK: Scenario = Scenario {
    changes_the_cluster: true,
    nodes: 3,
    ..Scenario::new(
        "witness-old-disk",
        "Roll back a witness's disk and a node's, while the archive is gone",
        |it| Box::pin(play_old_disk(it)),
    )
};

pub const LOSS: Scenario = Scenario {
    changes_the_cluster: true,
    nodes: 3,
    witnesses: 4,
    ..Scenario::new("witness-loss", "Kill one witness, and a second once the spare is in", |it| {
        Box::pin(play_loss(it))
    })
};

/// Longer than a node waits before it replaces a silent channel.
const DOWN_S: f64 = 3.0;
const SPARE_WITHIN: Duration = Duration::from_secs(60);
const STOPS_WITHIN: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    Isolate,
    EmptyDisk,
    FlippedBit,
    FailedWrite,
}

async fn play_faults(harness: &mut Harness) -> Result<()> {
    use Fault::*;
    loop {
        for fault in [Kill, Pause, Isolate, EmptyDisk, FlippedBit, FailedWrite] {
            let witness = harness.any_of(&harness.all_witnesses());
            strike(harness, witness, fault).await?;
            serve_and_recover(harness).await?;
        }
        // Its followers still hear it, so only the node itself can tell that it must give up its shards.
        let node = harness.any_node();
        harness.all_witnesses().into_iter().for_each(|witness| harness.cut_witness(witness, &[node]));
        serve_and_recover(harness).await?;
        cut_power(harness, false).await?;
        cut_power(harness, true).await?;
        if !harness.goes_on() {
            return Ok(());
        }
    }
}

async fn play_loss(harness: &mut Harness) -> Result<()> {
    let listed = harness.operator.status().await?.witnesses;
    let mut trio = harness.all_witnesses();
    trio.retain(|&it| listed[it].lifecycle != WitnessLifecycle::Spare);
    let began = Instant::now();
    harness.kill_witness(trio[0]);
    let others = Vec::from_iter(harness.all_witnesses().into_iter().filter(|&it| it != trio[0]));
    while let Err(why) = harness.check_rosters_of(&others).await {
        ensure!(began.elapsed() < SPARE_WITHIN, "the spare is not in: {why}");
        harness.wait(0.2).await;
    }
    harness.report.worst("spare_s", began.elapsed().as_secs_f64());
    harness.kill_witness(trio[1]);
    harness.wait(DOWN_S).await;
    demand_service(harness).await?;
    harness.recover().await?;
    demand_prompt_payments(harness).await
}

async fn strike(harness: &mut Harness, witness: usize, fault: Fault) -> Result<()> {
    let data = harness.cluster.witness(witness).data_dir();
    harness.note(format_args!("next: {fault:?}"));
    match fault {
        Fault::Kill => harness.kill_witness(witness),
        Fault::Pause => harness.pause_witness(witness),
        Fault::Isolate => harness.cut_witness(witness, &harness.running()),
        Fault::EmptyDisk => {
            harness.kill_witness(witness);
            disk::wipe(&data)?;
        }
        Fault::FlippedBit => {
            harness.kill_witness(witness);
            disk::flip_a_bit(&data.join("marks"), &mut harness.random)?;
        }
        Fault::FailedWrite => {
            let process = harness.cluster.witness_mut(witness);
            // Its log stays below the limit, and its marks soon pass it.
            disk::limit_files(
                process.pid().context("it is down")?,
                data.join("marks").metadata()?.len() / 2,
            )?;
            let (exit, last_words) = (process.wait_for_exit(STOPS_WITHIN).await, process.log_tail(8));
            harness.kill_witness(witness);
            let is_clear = exit.and_then(|it| it.code()) == Some(1) && last_words.contains("cannot sync");
            ensure!(is_clear, "the witness did not stop with a clear error ({exit:?}):\n{last_words}");
        }
    }
    Ok(())
}

async fn serve_and_recover(harness: &mut Harness) -> Result<()> {
    harness.wait(DOWN_S).await;
    demand_service(harness).await?;
    let seconds = harness.recover().await?;
    harness.report.worst("recovery_s", seconds);
    Ok(())
}

/// Every process dies at once. If one witness comes back empty, either of the others might have an old disk. So the cluster must
/// then refuse, and say why, until the operator states that neither has.
async fn cut_power(harness: &mut Harness, empties_one: bool) -> Result<()> {
    let (nodes, witness) = (harness.running(), harness.any_of(&harness.all_witnesses()));
    harness.cluster.cut_power();
    harness.kill(&nodes);
    let killed = harness.now();
    strike(harness, witness, if empties_one { Fault::EmptyDisk } else { Fault::Kill }).await?;
    harness.end_faults()?;
    if empties_one {
        abandon_on_alarm(harness, &nodes).await?;
    }
    let seconds = harness.wait_until_ready(&nodes).await?;
    harness.possible_outage(killed..harness.now(), &[IdRange::ALL]);
    harness.report.worst("ready_after_power_cut_s", seconds);
    harness.recover().await.map(drop)
}

async fn abandon_on_alarm(harness: &mut Harness, nodes: &[usize]) -> Result<()> {
    let (began, admin) = (Instant::now(), harness.operator.nodes[nodes[0]].clone());
    let is_cause = |it: &Alarm| it.kind == AlarmKind::AwaitingWitnesses && it.message.contains("lost a disk");
    while !admin.own_alarms().await.is_ok_and(|alarms| alarms.iter().any(is_cause)) {
        ensure!(began.elapsed() < STOPS_WITHIN, "no alarm names the lost disk");
        harness.wait(0.2).await;
    }
    harness.note(format_args!("the operator abandons the witnesses' earlier starts"));
    let statement = AbandonWitnesses::default();
    let authority = tollgate_pki::Authority::load(&harness.cluster.admin_dir())?;
    while !admin.declare(&statement, Some(&authority)).await.is_ok_and(|it| it.silent_nodes.is_empty()) {
        ensure!(began.elapsed() < STOPS_WITHIN, "the nodes do not take the operator's statement");
        harness.wait(0.2).await;
    }
    Ok(())
}

async fn play_old_disk(harness: &mut Harness) -> Result<()> {
    loop {
        // Without the archive, the witness cannot take its marks back from its copies.
        without_stores(harness, 2, roll_back).await?;
        roll_back(harness).await?;
        if !harness.goes_on() {
            return demand_prompt_payments(harness).await;
        }
    }
}

async fn roll_back(harness: &mut Harness) -> Result<()> {
    let (node, witness) = (harness.any_node(), harness.any_of(&harness.all_witnesses()));
    let folders = [harness.cluster.node(node).data_dir(), harness.cluster.witness(witness).data_dir()];
    harness.pause(&[node]);
    harness.pause_witness(witness);
    // A write that had begun may take a moment to end.
    harness.wait(0.2).await;
    let backup = disk::Backup::of(folders, harness.cluster.dir())?;
    harness.recover().await?;
    harness.wait(2.0).await;

    harness.kill(&[node]);
    harness.kill_witness(witness);
    backup.put_back()?;
    harness.fault("both get their old disks");
    let seconds = harness.recover().await?;
    harness.report.worst("recovery_s", seconds);
    demand_service(harness).await
}
