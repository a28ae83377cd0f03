//! Every node's disk goes back by a moment while the archive is gone. The nodes then agree with each other, and only the
//! witnesses know of the last acks. The cluster must refuse until it has the true disks again.

use anyhow::{Result, ensure};
use tollgate_topology::IdRange;

use super::{Scenario, bad_days::without_stores};
use crate::faults::disk::Backup;
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::{at_once, submit};
use crate::report::Limit;

pub const SCENARIO: Scenario = Scenario {
    nodes: 3,
    ..Scenario::new(
        "last-second",
        "Roll every node's disk back by a moment, while the archive is gone",
        |it| Box::pin(play(it)),
    )
};

/// Long enough for several elections.
const TEMPT_FOR_S: f64 = 10.0;

async fn play(harness: &mut Harness) -> Result<()> {
    loop {
        without_stores(harness, 2, roll_back).await?;
        if !harness.goes_on() {
            return Ok(());
        }
    }
}

async fn roll_back(harness: &mut Harness) -> Result<()> {
    let (client, nodes) = (harness.recording_client.clone(), harness.running());
    let folders = Vec::from_iter(nodes.iter().map(|&node| harness.cluster.node(node).data_dir()));
    let coins = client.mint(200, 1).await?;
    let paused = harness.now();
    harness.pause(&nodes);
    // A write that had begun may take a moment to end.
    harness.wait(0.2).await;
    let old_disks = Backup::of(folders.clone(), harness.cluster.dir())?;
    harness.bring_back(&nodes)?;
    let resumed = harness.now();
    // The directory must lose something too. Or it would rightly go on from the old disks, and then refuse the true ones.
    harness.operator.configure(|settings| settings.grace_s += 1).await?;
    let acks = at_once(&coins, |coin| client.ask_until_final(submit(&client.take([*coin])))).await;
    ensure!(
        acks.iter().all(|it| *it == RecordedReply::Accepted),
        "without the archive, the answers were {acks:?}"
    );
    harness.kill(&nodes);
    let lost = harness.now();
    harness.report.at_most(Limit::Aim, "rolled_back_s", harness.seconds_since(resumed), 1.0);

    let true_disks = Backup::of(folders, harness.cluster.dir())?;
    old_disks.put_back()?;
    harness.fault("every node gets its old disk");
    harness.bring_back(&nodes)?;
    let mut answers = Vec::new();
    while harness.seconds_since(lost) < TEMPT_FOR_S {
        let spend_again = |coin: &_| client.ask(client.next_endpoint(), submit(&client.take([*coin])));
        answers.extend(at_once(&coins, spend_again).await);
        harness.wait(0.5).await;
    }
    let running = harness.operator.all_stats().await.len();
    harness.outage_since(lost, &[IdRange::ALL]);

    harness.kill(&nodes);
    true_disks.put_back()?;
    harness.note("every node gets its true disk");
    harness.bring_back(&nodes)?;
    harness.wait_until_ready(&nodes).await?;
    harness.possible_outage(paused..harness.now(), &[IdRange::ALL]);
    harness.recover().await?;
    ensure!(running > nodes.len() / 2, "only {running} nodes ran on their old disks, which shows nothing");
    answers.retain(|it| !it.is_open());
    ensure!(answers.is_empty(), "on the old disks, second spends were answered {answers:?}");
    Ok(())
}
