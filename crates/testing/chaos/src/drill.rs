//! The last act of a scenario that has changed nodes, witnesses or stores: a full stop and start, and the loss of each zone in turn.
//!
//! Such a change can leave a cluster that serves, and yet would not start again or would not survive a zone. The drill comes after
//! the closing checks, with payments of its own, so it excuses nothing in the record.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tollgate_bench::endpoints_of;
use tollgate_local::LocalCluster;
use tollgate_payment::{Draft, Input, SignedPayment};

use crate::aftermath::client_of;
use crate::harness::check_rosters;
use crate::operator::Operator;
use crate::recording_client::{RecordingClient, at_once};

/// Enough for every shard to get some.
const COINS: usize = 500;
const WHOLE_WITHIN: Duration = Duration::from_secs(180);

/// Processes that are not running stay off.
pub async fn drill(cluster: &mut LocalCluster, signer: &RecordingClient) -> Result<()> {
    let running = cluster.processes().filter(|it| it.pid().is_some());
    let (names, zones): (BTreeSet<_>, BTreeSet<_>) =
        running.map(|it| (it.name.clone(), it.zone.clone())).unzip();
    let mints = (0..COINS).map(|_| signer.sign(&Draft::mint(rand::random(), vec![signer.output(1)])));
    let spends = |coins: Vec<Input>| coins.into_iter().map(|coin| signer.take([coin]));
    let mut coins = pay(cluster, mints).await.context("before the full stop")?;

    cluster.stop().await;
    start(cluster, &names).await.context("after a full stop")?;
    coins = pay(cluster, spends(coins)).await.context("after a full stop and start")?;
    for zone in zones {
        start(cluster, &names).await.with_context(|| format!("before the loss of {zone}"))?;
        cluster.processes().filter(|it| it.zone == zone).for_each(|it| it.kill());
        coins = pay(cluster, spends(coins)).await.with_context(|| format!("without {zone}"))?;
    }
    Ok(())
}

/// Returns each payment's first output.
async fn pay(cluster: &LocalCluster, payments: impl Iterator<Item = SignedPayment>) -> Result<Vec<Input>> {
    let client = client_of(cluster)?;
    let submit = async |payment: SignedPayment| {
        client.submit(&payment).await.context("a payment has failed")?;
        Ok(payment.payment().spend(0))
    };
    at_once(payments, submit).await.into_iter().collect()
}

/// Starts those that are down, and waits until the rosters name the witnesses' new starts.
async fn start(cluster: &mut LocalCluster, names: &BTreeSet<String>) -> Result<()> {
    cluster
        .processes()
        .filter(|it| it.pid().is_none() && names.contains(&it.name))
        .try_for_each(|it| it.start())?;
    cluster.wait_until_ready().await?;
    let node = cluster.nodes().iter().position(|it| it.pid().is_some()).context("no node runs")?;
    let epoch = Operator::new(&endpoints_of(cluster)?)?.nodes[node].witnesses().await?.epoch;
    let witnesses =
        Vec::from_iter((0..cluster.witnesses().len()).filter(|&it| cluster.witness(it).pid().is_some()));
    let began = Instant::now();
    while let Err(why) = check_rosters(cluster, epoch, &witnesses).await {
        ensure!(began.elapsed() < WHOLE_WITHIN, "the witnesses are not whole: {why:#}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}
