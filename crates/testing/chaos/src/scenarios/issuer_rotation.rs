//! The issuer is replaced again and again, while it mints as fast as it can and nodes fail. Then the ledger is restored.
//!
//! Once a rotation has returned, a mint that no old issuer has had accepted must never be, and those that were must stay so. The
//! offline audit must find each mint on the right side of each rotation's time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use tokio::time::{sleep, timeout};
use tollgate_bench::endpoints_of;
use tollgate_client::{Client, Error};
use tollgate_local::{LocalCluster, Spec};
use tollgate_payment::{
    Address, Appointment, Draft, Issuer, Ledger, Payment, Rotation, SecretKey, SignedPayment,
};
use tollgate_topology::IdRange;

use super::Scenario;
use crate::aftermath::{client_of, lost_acks, tollgate};
use crate::faults::disk;
use crate::harness::Harness;
use crate::operator::{Operator, numbers};
use crate::record::RecordedReply;
use crate::recording_client::{RecordingClient, at_once, submit};

pub const SCENARIO: Scenario = Scenario::new(
    "issuer-rotation",
    "Replace a minting issuer amid splits, cuts, kills and an old disk, and then restore",
    |harness| Box::pin(play(harness)),
);

/// Enough to reach every shard.
const PROBES: usize = 300;
const MINTS_AT_ONCE: usize = 16;
const ONE_TRY: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy)]
pub(super) enum Fault {
    None,
    Splits,
    DirectoryCutOff,
    KillAll,
    ArchiveDown,
    OldDisk,
}

/// Every other one is a policy.
fn issuer(number: u32) -> Issuer {
    let keys = [0, 1, 2].map(|key| SecretKey::from_seed(&[3 * number as u8 + key; 32]));
    let [a, b, c] = keys.each_ref().map(|key| Address(key.public()));
    let policy = if number % 2 == 1 { a.to_string() } else { format!("at_least(2, {a}, {b}, {c})") };
    Issuer { policy: policy.parse().expect("it is a policy"), keys: keys[..2].into() }
}

fn sign(ledger: Ledger, issuer: &Issuer, mint: &Payment) -> SignedPayment {
    issuer.propose(ledger, mint.clone()).finish().expect("the issuer has enough keys")
}

fn new_mints(client: &RecordingClient, count: usize) -> Vec<Payment> {
    (0..count)
        .map(|_| client.sign(&Draft::mint(rand::random(), vec![client.output(1)])).into_payment())
        .collect()
}

async fn play(harness: &mut Harness) -> Result<()> {
    let (ledger, cold) = (harness.cluster.ledger()?, issuer(0));
    let (mut issuers, mut minted) = (vec![Issuer::from(&harness.cluster.issuer()?)], Vec::new());
    let rotation = |number, signer: &Issuer| {
        let appointment = Appointment::new(number, issuer(number).owner(), cold.owner());
        Rotation {
            appointment,
            proof: signer.prove(&ledger.id, &appointment.digest()).encode(),
            since_us: None,
        }
    };
    let faults = [
        Fault::None,
        Fault::Splits,
        Fault::DirectoryCutOff,
        Fault::KillAll,
        Fault::ArchiveDown,
        Fault::OldDisk,
    ];
    for (number, fault) in (1..).zip(faults) {
        let (old, new) = (&issuers[issuers.len() - 1], issuer(number));
        if let Fault::Splits = fault {
            begin_splits(harness).await?;
            check(harness, [&issuers[0], old], Vec::new()).await.context("after a split")?;
        }
        let mints =
            rotate(harness, old, rotation(number, if number == 1 { old } else { &cold }), fault).await?;
        minted.extend(check(harness, [old, &new], mints).await.with_context(|| format!("after {fault:?}"))?);
        issuers.push(new);
    }

    // The nodes die as soon as one more rotation has returned.
    let last = issuers.len() as u32;
    harness.operator.rotate(&rotation(last, &cold)).await?;
    harness.end_cluster();
    let new = restore(&harness.cluster).await?;
    let (client, lost) =
        (client_of(&new)?, lost_acks(&new, &Vec::from_iter(minted.iter().map(|it| it.id()))).await?);
    minted.retain(|mint| !lost.contains(&mint.id()));
    ensure!(!minted.is_empty(), "no mint of an old issuer was kept, so nothing was tested");
    at_once(&minted, |mint| client.submit(mint)).await.into_iter().collect::<Result<(), _>>()?;
    for number in last..last + 2 {
        Operator::new(&endpoints_of(&new)?)?.rotate(&rotation(number, &cold)).await?;
        let mints = new_mints(&harness.recording_client, PROBES);
        check_restored(&client, (&issuers, &issuer(number)), &mints).await.context("after the restore")?;
        issuers.push(issuer(number));
    }
    harness.report.figure("old_mints", minted.len() as f64);
    audit_archive(harness, &new).await
}

/// Returns once the first shard has split.
pub(super) async fn begin_splits(harness: &mut Harness) -> Result<()> {
    let (shards, split_coins) =
        (harness.operator.status().await?.shards.len(), (harness.report.coins / 32).max(1));
    harness.operator.configure(|settings| settings.split_coins = split_coins).await?;
    let is_unsplit = async |harness: &Harness| {
        let now = harness.operator.status().await.map_or(0, |it| it.shards.len());
        (now <= shards).then(|| "no shard has split".into())
    };
    harness.wait_until(is_unsplit).await.map(drop)
}

/// Returns the old issuer's mints, each with whether it was accepted when the rotation returned.
async fn rotate(
    harness: &mut Harness,
    old: &Issuer,
    rotation: Rotation,
    fault: Fault,
) -> Result<Vec<(Payment, bool)>> {
    let (client, ledger, old) = (harness.recording_client.clone(), harness.cluster.ledger()?, old.clone());
    let (operator, statuses) =
        (Operator::new(&endpoints_of(&harness.cluster)?)?, client_of(&harness.cluster)?);
    let (victim, backup) = (harness.any_node(), tempfile::tempdir_in(harness.cluster.dir())?);
    let (archive, began) = (harness.cluster.archive_dir(), harness.now());
    match fault {
        Fault::ArchiveDown => {
            super::archive_outage::exchange(&archive, backup.path())?;
            harness.fault("unmount a store");
        }
        Fault::OldDisk => {
            harness.kill(&[victim]);
            disk::copy(&harness.cluster.node(victim).data_dir(), backup.path())?;
            harness.recover().await?;
        }
        _ => {}
    }
    harness.note(format_args!("rotation {} amid {fault:?}", rotation.appointment.number));
    let status = harness.operator.status().await?;
    let rotating = async {
        let (mut mints, started) = (Vec::new(), std::time::Instant::now());
        tokio::select! {
            outcome = operator.rotate(&rotation) => outcome?,
            () = keep_minting(client, ledger, &old, &mut mints) => {}
        }
        let seconds = started.elapsed().as_secs_f64();
        let look = async |mint: Payment| anyhow::Ok((statuses.is_accepted(mint.id()).await?, mint));
        let mints = at_once(mints, look).await.into_iter().map(|it| it.map(|(was, mint)| (mint, was)));
        anyhow::Ok((mints.collect::<Result<Vec<_>>>()?, seconds))
    };
    let striking = async {
        let pause = harness.random.random_range(0.0..0.8);
        harness.wait(pause).await;
        match fault {
            Fault::DirectoryCutOff => harness.isolate(&numbers(&status, status.directory.leader)),
            Fault::KillAll => harness.kill(&harness.running()),
            _ => {}
        }
        harness.wait(3.0).await;
        if let Fault::ArchiveDown = fault {
            let known = harness.operator.nodes[0].issuers().await?;
            super::archive_outage::exchange(&archive, backup.path())?;
            ensure!(known.is_unfinished, "a rotation has finished without the archive");
        }
        harness.recover().await
    };
    let ((mints, seconds), _) = tokio::try_join!(rotating, striking)?;
    harness.report.worst(if let Fault::None = fault { "rotation_s" } else { "troubled_rotation_s" }, seconds);
    match fault {
        Fault::KillAll => harness.possible_outage(began..harness.now(), &[IdRange::ALL]),
        Fault::OldDisk => {
            harness.kill(&[victim]);
            disk::copy(backup.path(), &harness.cluster.node(victim).data_dir())?;
            harness.recover().await?;
        }
        _ => {}
    }
    Ok(mints)
}

async fn keep_minting(
    client: Arc<RecordingClient>,
    ledger: Ledger,
    issuer: &Issuer,
    sent: &mut Vec<Payment>,
) {
    loop {
        let mints = new_mints(&client, MINTS_AT_ONCE);
        sent.extend(mints.clone());
        let send =
            |mint| timeout(ONE_TRY, client.ask(client.next_endpoint(), submit(&sign(ledger, issuer, mint))));
        tokio::join!(at_once(&mints, send), sleep(Duration::from_millis(20)));
    }
}

/// Returns the mints that the old issuer has had accepted.
async fn check(
    harness: &Harness,
    [old, new]: [&Issuer; 2],
    mut mints: Vec<(Payment, bool)>,
) -> Result<Vec<SignedPayment>> {
    let (client, ledger) = (&harness.recording_client, harness.cluster.ledger()?);
    mints.extend(new_mints(client, PROBES).into_iter().map(|mint| (mint, false)));
    let check_one = async |(mint, was_accepted): &(Payment, bool)| {
        let stale = sign(ledger, old, mint);
        for endpoint in (0..client.endpoints()).filter(|_| !was_accepted) {
            let reply = client.ask(endpoint, submit(&stale)).await;
            ensure!(reply.is_open(), "the old issuer's mint {} was answered {reply:?}", mint.id());
        }
        let valid = if *was_accepted { stale.clone() } else { sign(ledger, new, mint) };
        let reply = client.ask_until_final(submit(&valid)).await;
        ensure!(reply == RecordedReply::Accepted, "the valid mint {} was answered {reply:?}", mint.id());
        Ok(was_accepted.then_some(stale))
    };
    at_once(&mints, check_one).await.into_iter().filter_map(Result::transpose).collect()
}

pub(super) async fn restore(old: &LocalCluster) -> Result<LocalCluster> {
    let printed = tollgate(old, &["restore", "plan", "--retire"]).await?;
    let hash = printed.split_whitespace().skip_while(|word| *word != "--approve").nth(1);
    let plan = old.dir().join("restore-plan.json").display().to_string();
    let found = ["restore", "found", "--plan", &plan, "--approve", hash.context("the plan has no hash")?];
    let Spec { binary, cores_per_node, secure, .. } = old.spec().clone();
    let settings = vec![("archive_interval_s".into(), "1".into())];
    let spec = Spec { binary, cores_per_node, secure, settings, ..Spec::new(3) };
    let mut new =
        LocalCluster::temporary_by(spec, |folder, spec| LocalCluster::create_by(folder, spec, &found))?;
    new.start().await?;
    Ok(new)
}

async fn check_restored(
    client: &Client,
    (past, current): (&[Issuer], &Issuer),
    mints: &[Payment],
) -> Result<()> {
    let (ledger, impatient) = (client.ledger().await?, client.with_deadline(3 * ONE_TRY));
    let stale = past.iter().flat_map(|old| mints.iter().map(move |mint| sign(ledger, old, mint)));
    for outcome in at_once(stale, async |mint| impatient.submit(&mint).await).await {
        ensure!(
            !matches!(outcome, Ok(()) | Err(Error::Rejected(_))),
            "an old issuer was answered {outcome:?}"
        );
    }
    let mint = async |mint: &Payment| {
        ensure!(!client.is_accepted(mint.id()).await?, "an old issuer has minted");
        Ok(client.submit(&sign(ledger, current, mint)).await?)
    };
    at_once(mints, mint).await.into_iter().collect()
}

/// Audits until the archive's lowest watermark has passed every mint.
pub(super) async fn audit_archive(harness: &mut Harness, cluster: &LocalCluster) -> Result<()> {
    let (began, end_us) = (harness.now(), std::time::UNIX_EPOCH.elapsed()?.as_micros() as u64);
    loop {
        let audit: serde_json::Value =
            serde_json::from_str(&tollgate(cluster, &["audit", "--offline", "--json"]).await?)?;
        if audit["archive"]["watermark"].as_u64() >= Some(end_us) {
            return Ok(());
        }
        ensure!(harness.seconds_since(began) < 60.0, "the archive does not catch up");
        harness.wait(1.0).await;
    }
}
