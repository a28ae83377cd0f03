//! Every node is destroyed under load, while shards split. The restore is killed and repeated, and the old cluster wakes.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tollgate_local::{LocalCluster, Spec};
use tollgate_payment::{Input, PaymentId};

use super::Scenario;
use crate::aftermath::{check_export, check_nothing_repeats, client_of, lost_acks, tollgate};
use crate::check::Promise;
use crate::drill::drill;
use crate::harness::Harness;
use crate::record::{Micros, RecordedReply};
use crate::recording_client::submit;

pub const ARCHIVE: Scenario = Scenario {
    adjust: usual_uploads,
    ..Scenario::new("restore", "Destroy every node during splits, and restore from the archive alone", |it| {
        Box::pin(play(it, Survivor::Archive))
    })
};
pub const FOLLOWER: Scenario = Scenario {
    adjust: usual_uploads,
    ..Scenario::new("restore-with-follower", "The same, with a follower", |it| {
        Box::pin(play(it, Survivor::Follower))
    })
};
pub const DISKS: Scenario = Scenario {
    adjust: usual_uploads,
    ..Scenario::new("restore-with-disks", "The same, but the disks of two zones survive", |it| {
        Box::pin(play(it, Survivor::Disks))
    })
};

const STANDBY: &str = "standby";
/// More than one interval between uploads, so that the archive has some of the load and lacks some.
const LEAST_LOAD_S: f64 = 12.0;
const WAKE_FOR_S: f64 = 4.0;
const MOST_REPEATED: usize = 5000;

#[derive(Clone, Copy, PartialEq)]
enum Survivor {
    Archive,
    Follower,
    Disks,
}

fn usual_uploads(spec: &mut Spec) {
    spec.settings.retain(|(key, _)| key != "archive_interval_s");
}

async fn play(harness: &mut Harness, survivor: Survivor) -> Result<()> {
    let spare = harness.recording_client.mint(1, 1).await?[0];
    let _follower = (survivor == Survivor::Follower).then(|| follow(&harness.cluster)).transpose()?;
    let destroyed = destroy_during_splits(harness).await?;

    let plan = plan(harness, survivor).await?;
    let mut new = found(harness, &plan).await?;
    new.start().await?;
    harness.report.figure("restored_s", harness.seconds_since(destroyed));
    let checked = check(harness, &mut new, (survivor, destroyed), spare).await;
    if checked.is_err() {
        new.keep_files();
    }
    checked.with_context(|| format!("in the new cluster, in {}", new.dir().display()))
}

fn follow(cluster: &LocalCluster) -> Result<Child> {
    std::fs::create_dir(cluster.dir().join(STANDBY))?;
    let mut follow = Command::from(cluster.command());
    follow.current_dir(cluster.dir()).args(["follow", "--to", STANDBY]);
    Ok(follow.stderr(std::fs::File::create(cluster.dir().join("follow.log"))?).kill_on_drop(true).spawn()?)
}

/// Returns the time at which the nodes died.
async fn destroy_during_splits(harness: &mut Harness) -> Result<Micros> {
    let load_s = LEAST_LOAD_S + harness.random.random_range(0.0..=harness.seconds as f64);
    harness.wait(load_s).await;
    let shards = harness.operator.status().await?.shards.len();
    let split_coins = (harness.report.coins / shards as u64 / 4).max(1);
    harness.operator.configure(|settings| settings.split_coins = split_coins).await?;
    let is_unsplit = async |harness: &Harness| {
        let now = harness.operator.status().await.map_or(0, |it| it.shards.len());
        (now <= shards).then(|| "no shard has split".into())
    };
    harness.wait_until(is_unsplit).await?;
    let pause = harness.random.random_range(0.0..1.0);
    harness.wait(pause).await;
    let destroyed = harness.now();
    harness.end_cluster();
    Ok(destroyed)
}

/// Returns the plan's hash.
async fn plan(harness: &mut Harness, survivor: Survivor) -> Result<String> {
    let follower = if survivor == Survivor::Follower { &["--follower", STANDBY][..] } else { &[] };
    let plan = [&["restore", "plan", "--retire"], follower].concat();
    let mut first = Command::from(harness.cluster.command());
    kill_at("Retiring", first.current_dir(harness.cluster.dir()).args(&plan)).await?;
    harness.fault("kill the plan while it retires the witnesses");
    let mut printed = tollgate(&harness.cluster, &plan).await?;
    if survivor == Survivor::Disks {
        let lost_zone = harness.random.random_range(0..3);
        for node in (0..harness.cluster.nodes().len()).filter(|it| it % 3 != lost_zone) {
            let config = harness.cluster.node(node).dir().join("node.toml").display().to_string();
            tollgate(&harness.cluster, &["restore", "salvage", "--config", &config]).await?;
        }
        printed = tollgate(&harness.cluster, &plan).await?;
    }
    printed.lines().skip(1).take_while(|it| !it.is_empty()).for_each(|line| harness.note(line));
    let hash = printed.split_whitespace().skip_while(|word| *word != "--approve").nth(1);
    Ok(hash.context("the plan has no hash")?.into())
}

/// The new cluster has another size and other addresses.
async fn found(harness: &mut Harness, hash: &str) -> Result<LocalCluster> {
    let plan = harness.cluster.dir().join("restore-plan.json").display().to_string();
    let found = ["restore", "found", "--plan", &plan, "--approve", hash];
    let old = harness.cluster.spec().clone();
    let spec =
        Spec { binary: old.binary, cores_per_node: old.cores_per_node, secure: old.secure, ..Spec::new(4) };
    let create = |folder: &Path, spec: Spec| {
        // The command fails for want of a plan, but the cluster is described by then.
        ensure!(LocalCluster::create_by(folder, spec.clone(), &found[..2]).is_err());
        for step in ["Counting", "Giving each store", "Beginning epoch"] {
            let mut command = Command::new(&spec.binary);
            command.current_dir(folder).args(found).args(["--from", "cluster.toml", "--out", "."]);
            // A slow store keeps each step going until the kill.
            let kill = kill_at(step, command.args(["--set", "archive_delay_ms=20"]));
            tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(kill))?;
            harness.fault(format_args!("kill the restore at {step:?}"));
        }
        LocalCluster::create_by(folder, spec, &found)
    };
    LocalCluster::temporary_by(spec, create)
}

/// Kills the command just after it has announced this step.
async fn kill_at(step: &str, command: &mut Command) -> Result<()> {
    let mut process = command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
    let (mut lines, mut said) =
        (BufReader::new(process.stderr.take().expect("it is piped")).lines(), String::new());
    while !said.contains(step) {
        said += &lines.next_line().await?.with_context(|| format!("it ended before {step:?}: {said}"))?;
    }
    tokio::time::sleep(Duration::from_millis(rand::random_range(0..30))).await;
    Ok(process.kill().await?)
}

async fn check(
    harness: &mut Harness,
    new: &mut LocalCluster,
    (survivor, destroyed): (Survivor, Micros),
    spare: Input,
) -> Result<()> {
    let signer = harness.recording_client.clone();
    let (acks, mut payments) = signer.acks();
    let lost = HashSet::<PaymentId>::from_iter(lost_acks(new, &acks).await?);
    let times: HashMap<_, _> = harness.ack_times()?;
    // A mint of the starting coins has no time.
    let earliest = lost.iter().map(|&id| times.get(&id.into()).copied().unwrap_or(0)).min();
    let lost_s = earliest.map_or(0.0, |it| destroyed.saturating_sub(it) as f64 / 1e6);
    harness.report.figure("lost_acks", lost.len() as f64);
    harness.report.figure("lost_s", lost_s);
    let is_within_promise = match survivor {
        Survivor::Archive => lost_s <= 15.0,
        Survivor::Follower => lost_s <= 1.0,
        Survivor::Disks => lost.is_empty(),
    };
    if !is_within_promise {
        harness
            .fail(Promise::AckIsSaved, format_args!("{} acks of the last {lost_s} s are lost", lost.len()));
    }

    payments.retain(|it| !lost.contains(&it.id()));
    let (mints, others): (Vec<_>, Vec<_>) = payments.into_iter().partition(|it| it.input_count() == 0);
    let latest = [mints, others].map(|it| it[it.len().saturating_sub(MOST_REPEATED)..].to_vec());
    check_nothing_repeats(new, &signer, &latest.concat()).await?;

    client_of(new)?.submit(&signer.take([spare])).await.context("spending a coin of the old cluster")?;
    wake(harness, spare).await?;
    harness.report.figure("exported_coins", check_export(new).await? as f64);
    drill(new, &signer).await
}

/// The new cluster has spent `spare`.
async fn wake(harness: &mut Harness, spare: Input) -> Result<()> {
    let (all, client) = (Vec::from_iter(0..harness.cluster.nodes().len()), harness.recording_client.clone());
    harness.all_witnesses().into_iter().for_each(|witness| harness.kill_witness(witness));
    harness.run_witnesses()?;
    harness.bring_back(&all)?;
    let is_asleep = async |harness: &Harness| {
        for (node, admin) in harness.operator.nodes.iter().enumerate() {
            if !admin.is_alive().await {
                return Some(format!("{} has not woken", harness.names(&[node])));
            }
        }
        None
    };
    harness.wait_until(is_asleep).await?;
    let (woken, rival) = (harness.now(), client.take([spare]));
    while harness.seconds_since(woken) < WAKE_FOR_S {
        let ask = client.ask(client.next_endpoint(), submit(&rival));
        if tokio::time::timeout(Duration::from_millis(500), ask).await == Ok(RecordedReply::Accepted) {
            harness.fail(Promise::NoDoubleSpend, "the old cluster has spent a coin that the new one had");
            break;
        }
        harness.wait(0.05).await;
    }
    harness.kill(&all);
    Ok(())
}
