//! A node returns too far behind for the log, and a partner dies. Its snapshots are held up for as long as the scenario likes, as if the shards were huge.
//!
//! Payments must go on meanwhile. Then the only node that has them in its log dies too, and the partner returns.

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use tollgate_topology::IdRange;

use super::Scenario;
use crate::faults::preload::{HELD_FILES, PreloadedFault};
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::{at_once, submit};

pub const SCENARIO: Scenario = Scenario {
    nodes: 3,
    ..Scenario::new(
        "needed-laggard",
        "Kill a node whose partner waits for snapshots, and then the third",
        |harness| Box::pin(play(harness)),
    )
};

/// Three checkpoints of a light load take about this long.
const FIRST_ABSENCE_S: f64 = 12.0;

async fn play(harness: &mut Harness) -> Result<()> {
    let mut nodes = [0, 1, 2];
    nodes.shuffle(&mut harness.random);
    let laggard = nodes[0];
    let files = PreloadedFault::install(harness, HELD_FILES, &[laggard]).await?;
    let outcome = pay_beside_held_snapshots(harness, &files, nodes).await;
    files.set(laggard, 0)?;
    let installed = outcome?;
    harness.recover().await?;
    ensure!(logged(harness, laggard, "installed a snapshot") > installed, "no snapshot was needed");
    Ok(())
}

/// Returns how many snapshots the laggard has installed.
async fn pay_beside_held_snapshots(
    harness: &mut Harness,
    files: &PreloadedFault,
    [laggard, partner, holder]: [usize; 3],
) -> Result<usize> {
    for absence_s in [1.0, 2.0, 4.0, 8.0].map(|it| it * FIRST_ABSENCE_S) {
        harness.kill(&[laggard]);
        harness.wait(absence_s).await;
        let fetches = logged(harness, laggard, "fetching a snapshot");
        files.set(laggard, 1)?;
        harness.bring_back(&[laggard])?;
        let is_fetching = |harness: &Harness| logged(harness, laggard, "fetching a snapshot") > fetches;
        let is_decided = async |harness: &Harness| {
            let is_decided = is_fetching(harness) || harness.operator.is_ready(laggard).await;
            (!is_decided).then(|| "the node is neither ready nor fetching".to_string())
        };
        harness.wait_until(is_decided).await?;
        if is_fetching(harness) {
            break;
        }
    }
    let installed = logged(harness, laggard, "installed a snapshot");

    harness.kill(&[partner]);
    let seconds = seconds_to_pay(harness).await?;
    harness.report.figure("partner_dead_s", seconds);
    harness.wait(2.0).await;

    harness.kill(&[holder]);
    let lost = harness.now();
    harness.bring_back(&[partner])?;
    let seconds = seconds_to_pay(harness).await?;
    harness.report.figure("partner_back_s", seconds);
    harness.possible_outage(lost..harness.now(), &[IdRange::ALL]);
    ensure!(logged(harness, laggard, "installed a snapshot") == installed, "the snapshots were not held up");
    Ok(installed)
}

fn logged(harness: &Harness, node: usize, text: &str) -> usize {
    harness.cluster.node(node).log_tail(usize::MAX).matches(text).count()
}

/// So many payments land on every shard.
async fn seconds_to_pay(harness: &Harness) -> Result<f64> {
    let (client, began) = (harness.recording_client.clone(), harness.now());
    let payments = Vec::from_iter(client.mint(200, 1).await?.into_iter().map(|coin| client.take([coin])));
    let replies = at_once(&payments, |payment| client.ask_until_final(submit(payment))).await;
    ensure!(
        replies.iter().all(|reply| *reply == RecordedReply::Accepted),
        "two of three nodes did not serve"
    );
    Ok(harness.seconds_since(began))
}
