//! A cluster of the release 657d967a splits its shards and crashes under load, and is then upgraded with one node down.
//!
//! The first attempt meets a client that was not stopped, and is cancelled. The second is killed at each of its steps. The old
//! cluster is then woken, and must accept nothing. One reader of the feed keeps its cursor through all of it.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::net::unix::pipe::Receiver;
use tokio::process::{Child, Command};
use tokio::time::timeout;
use tollgate_bench::endpoints_of;
use tollgate_client::{Client, PaymentState};
use tollgate_payment::SignedPayment;
use tollgate_topology::IdRange;

use super::Scenario;
use crate::aftermath;
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::submit;

pub const SCENARIO: Scenario = Scenario {
    changes_the_cluster: true,
    witnesses: 0,
    needs_release: true,
    adjust: |spec| (spec.proxied, spec.shards) = (false, Some(6)),
    ..Scenario::new(
        "upgrade",
        "Upgrade a crashed cluster of the last release, and keep killing the upgrade",
        |harness| Box::pin(play(harness)),
    )
};

const STEP_WITHIN: Duration = Duration::from_secs(180);
/// Longer than the release takes to start and answer.
const TRY_FOR_S: f64 = 10.0;

async fn play(harness: &mut Harness) -> Result<()> {
    let (all, release) = (harness.running(), harness.cluster.spec().binary.clone());
    harness.read_feed(endpoints_of(&harness.cluster)?);
    let split = format!("split_coins={}", harness.report.coins / 10);
    ensure!(harness.cluster.command().args(["configure", &split]).output()?.status.success());
    harness.wait(harness.seconds as f64 / 2.0 + 3.0).await;
    let crashed = harness.now();
    harness.kill(&all);
    harness.bring_back(&all)?;
    harness.wait_until_ready(&all).await?;
    harness.possible_outage(crashed..harness.now(), &[IdRange::ALL]);

    let coins = harness.recording_client.mint(2, 1).await?;
    let [late, after_fence] = [0, 1].map(|it| harness.recording_client.take([coins[it]]));
    let mut upgrade = Upgrade::start(harness, &[])?;
    upgrade.says("some payments are not archived").await?;
    harness.stop_load().await?;
    let stopped = harness.now();
    upgrade.says("have yet to meet the fence").await?;
    harness.attack("a client pays during the fence");
    ensure!(!is_accepted(harness, &late, 2.0).await, "the old cluster has passed its fence");
    upgrade.says("nothing proves that the archive is complete").await?;
    Upgrade::start(harness, &["--cancel"])?.says("first, or the fence would come back").await?;
    harness.kill(&all);
    Upgrade::start(harness, &["--cancel"])?.says("There is no fence").await?;
    harness.bring_back(&all)?;
    ensure!(is_accepted(harness, &late, 60.0).await, "the old cluster does not serve after the cancel");
    harness.wait_until_ready(&all).await?;

    let down = harness.any_node();
    harness.kill(&[down]);
    let began = harness.now();
    for step in ["Fencing", "have yet to meet the fence", "Now stop every node"] {
        Upgrade::start(harness, &[])?.says(step).await?;
        harness.fault(format_args!("kill the upgrade at {step:?}"));
    }
    harness.kill(&all);
    harness.bring_back(&all)?;
    ensure!(!is_accepted(harness, &after_fence, TRY_FOR_S).await, "the old cluster has woken, and accepts");
    harness.kill(&all);

    // Most nodes start before the upgrade has finished. The one that was down runs the release beside the new cluster.
    harness.cluster.upgrade_to(harness.binary.clone());
    (harness.cluster.node_mut(down).binary, harness.epoch) = (release, 1);
    let others = Vec::from_iter(all.iter().copied().filter(|it| *it != down));
    for step in ["Counting", "Beginning epoch"] {
        Upgrade::start(harness, &[])?.says(step).await?;
        harness.fault(format_args!("kill the upgrade at {step:?}"));
    }
    harness.bring_back(&others)?;
    Upgrade::start(harness, &[])?.says("The upgrade is finished").await?;
    harness.kill(&others);
    harness.bring_back(&all)?;
    (0..harness.cluster.witnesses().len()).try_for_each(|it| harness.cluster.witness_mut(it).start())?;
    let state = Client::new(endpoints_of(&harness.cluster)?)?
        .with_deadline(STEP_WITHIN)
        .status(after_fence.id())
        .await?;
    ensure!(state == PaymentState::NotFound, "a payment that the old cluster refused is {state:?}");
    harness.report.figure("upgraded_s", harness.seconds_since(began));
    harness.possible_outage(stopped..harness.now(), &[IdRange::ALL]);
    harness.kill(&[down]);
    harness.cluster.node_mut(down).binary = harness.binary.clone();
    harness.recover().await?;

    let status = harness.operator.status().await?;
    ensure!(format!("split_coins={}", status.settings.split_coins) == split, "the settings are lost");
    let (acks, kept) = harness.recording_client.acks();
    let lost = aftermath::lost_acks(&harness.cluster, &acks).await?;
    ensure!(lost.is_empty(), "{} acks are `maybe_lost`", lost.len());
    aftermath::check_nothing_repeats(&harness.cluster, &harness.recording_client, &kept).await?;
    harness.traffic.start(harness.report.rate, None).await?;
    harness.wait(harness.seconds as f64 / 2.0 + 2.0).await;
    let coins = aftermath::check_export(&harness.cluster).await?;
    harness.report.figure("exported", coins as f64);
    Ok(())
}

/// Offers the payment to each node in turn, for at most this long.
async fn is_accepted(harness: &mut Harness, payment: &SignedPayment, seconds: f64) -> bool {
    let (client, began) = (harness.recording_client.clone(), harness.now());
    while harness.seconds_since(began) < seconds {
        if client.ask(client.next_endpoint(), submit(payment)).await == RecordedReply::Accepted {
            return true;
        }
        harness.wait(0.1).await;
    }
    false
}

/// A run of `tollgate upgrade`, which is killed when it is dropped.
struct Upgrade {
    _process: Child,
    lines: Lines<BufReader<Receiver>>,
}

impl Upgrade {
    fn start(harness: &Harness, flags: &[&str]) -> Result<Self> {
        let (mut command, (reader, writer)) = (Command::new(&harness.binary), std::io::pipe()?);
        command.args(["upgrade", "--admin-dir"]).arg(harness.cluster.admin_dir()).args(flags);
        command.arg("--scratch").arg(harness.cluster.dir());
        command.stdin(Stdio::null()).stdout(writer.try_clone()?).stderr(writer).kill_on_drop(true);
        let lines = BufReader::new(Receiver::from_owned_fd(reader.into())?).lines();
        Ok(Self { _process: command.spawn()?, lines })
    }

    async fn says(&mut self, words: &str) -> Result<()> {
        let mut said = String::new();
        let read = async {
            while let Some(line) = self.lines.next_line().await.ok()? {
                if line.contains(words) {
                    return Some(());
                }
                said += &format!("\n{line}");
            }
            None
        };
        let found = timeout(STEP_WITHIN, read).await.ok().flatten();
        found.with_context(|| format!("the upgrade has not said {words:?}, but:{said}"))
    }
}
