//! Two of three nodes lose their disks under load, so every shard and the directory lose their majority.
//!
//! While the survivor lags, a rebuild must change nothing. When it is complete, the rebuild must lose nothing, and the old disks must
//! accept nothing if they turn up again.

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use tollgate_admin::LostNodes;
use tollgate_payment::Input;
use tollgate_topology::IdRange;

use super::Scenario;
use crate::aftermath::{check_export, check_nothing_repeats, lost_acks, tollgate};
use crate::faults::disk;
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::{at_once, submit};

pub const SCENARIO: Scenario = Scenario {
    changes_the_cluster: true,
    nodes: 3,
    ..Scenario::new("lost-majority", "Lose two disks of three, and rebuild from the third", |it| {
        Box::pin(play(it))
    })
};

const TEMPT_FOR_S: f64 = 4.0;
const MOST_REPEATED: usize = 5000;

async fn play(harness: &mut Harness) -> Result<()> {
    let mut nodes = [0, 1, 2];
    nodes.shuffle(&mut harness.random);
    let [survivor, lost @ ..] = nodes;
    rebuild_from_a_laggard(harness, survivor, lost).await?;
    rebuild(harness, survivor, lost).await?;

    harness.wait(2.0).await;
    harness.stop_load().await?;
    let signer = harness.recording_client.clone();
    let (acks, payments) = signer.acks();
    let missing = lost_acks(&harness.cluster, &acks).await?;
    ensure!(missing.is_empty(), "{} acks may be lost", missing.len());
    let (mints, others): (Vec<_>, Vec<_>) = payments.into_iter().partition(|it| it.input_count() == 0);
    let latest = [mints, others].map(|it| it[it.len().saturating_sub(MOST_REPEATED)..].to_vec());
    check_nothing_repeats(&harness.cluster, &signer, &latest.concat()).await?;
    let coins = check_export(&harness.cluster).await?;
    harness.report.figure("exported_coins", coins as f64);
    Ok(())
}

async fn rebuild_from_a_laggard(harness: &mut Harness, survivor: usize, lost: [usize; 2]) -> Result<()> {
    let client = harness.recording_client.clone();
    let coins = client.mint(100, 1).await?;
    harness.isolate(&[survivor]);
    // The first messages wait in socket buffers.
    harness.wait(3.0).await;
    let spends = Vec::from_iter(coins.iter().map(|coin| client.take([*coin])));
    let replies = at_once(&spends, |payment| client.ask_until_final(submit(payment))).await;
    ensure!(replies.iter().all(|it| *it == RecordedReply::Accepted), "two of three nodes did not serve");
    harness.kill(&lost);
    let killed = harness.now();
    harness.reconnect(&[survivor]);
    let nodes = lost.map(|it| harness.cluster.node(it).name.clone()).to_vec();
    let authority = tollgate_pki::Authority::load(&harness.cluster.admin_dir())?;
    harness.operator.nodes[survivor].declare(&LostNodes { nodes }, Some(&authority)).await?;
    harness.fault("rebuild from a survivor that lags");
    demand_refusal(harness, &[survivor], &coins).await?;
    harness.end_faults()?;
    harness.wait_until_ready(&lost).await?;
    harness.possible_outage(killed..harness.now(), &[IdRange::ALL]);
    harness.recover().await.map(drop)
}

async fn rebuild(harness: &mut Harness, survivor: usize, lost: [usize; 2]) -> Result<()> {
    let unspent = harness.recording_client.mint(100, 1).await?;
    // The survivor has all that is committed only if the last commits have needed it.
    harness.kill(&lost[..1]);
    harness.wait(3.0).await;
    harness.kill(&lost[1..]);
    let killed = harness.now();
    let [first, second] = lost.map(|it| harness.cluster.node(it).name.clone());
    tollgate(&harness.cluster, &["node", "rebuild", &first, &second]).await?;
    harness.report.figure("rebuilt_s", harness.seconds_since(killed));
    demand_refusal(harness, &[survivor], &unspent).await?;

    // The old majority reaches the witnesses, and not the survivor.
    harness.isolate(&[survivor]);
    harness.bring_back(&lost)?;
    demand_refusal(harness, &lost, &unspent).await?;
    harness.kill(&lost);
    for node in lost {
        disk::wipe(&harness.cluster.node(node).data_dir())?;
    }
    let wiped = harness.now();
    harness.end_faults()?;
    harness.recover().await?;
    harness.possible_outage(killed..harness.now(), &[IdRange::ALL]);
    harness.report.figure("repaired_s", harness.seconds_since(wiped));
    Ok(())
}

async fn demand_refusal(harness: &mut Harness, nodes: &[usize], coins: &[Input]) -> Result<()> {
    let (client, began) = (harness.recording_client.clone(), harness.now());
    while harness.seconds_since(began) < TEMPT_FOR_S {
        for &node in nodes {
            let replies = at_once(coins, |coin| client.ask(node, submit(&client.take([*coin])))).await;
            ensure!(
                !replies.contains(&RecordedReply::Accepted),
                "{} accepted a payment",
                harness.names(&[node])
            );
        }
        harness.wait(0.5).await;
    }
    Ok(())
}
