//! Owners are frozen while a thief spends their coins as fast as it can and nodes fail. Some coins are then seized, and some owners
//! thawed. At last every node dies, and the ledger is restored.
//!
//! Once a freeze has returned, a payment of that owner that was not accepted must not be, at any node, until a thaw. The same bytes
//! must then be accepted. The offline audit must find each payment on the right side of each order.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use tokio::time::{sleep, timeout};
use tollgate_bench::endpoints_of;
use tollgate_client::Client;
use tollgate_local::LocalCluster;
use tollgate_payment::FreezeAction::{self, Freeze, Thaw};
use tollgate_payment::{
    Amount, Appointment, Asset, Charter, ClientRequest, ClientResponse, Draft, Expiry, FreezeOrder, Input,
    Issuer, Ledger, Output, Placement, Proposal, RetryReason, SecretKey, SignedOrder, SignedPayment, Verdict,
};
use tollgate_topology::IdRange;

use super::Scenario;
use super::archive_outage::exchange;
use super::issuer_rotation::{Fault, audit_archive, begin_splits, restore};
use crate::aftermath::{client_of, tollgate};
use crate::faults::disk;
use crate::harness::Harness;
use crate::operator::{Operator, numbers};
use crate::recording_client::at_once;

pub const SCENARIO: Scenario = Scenario::new(
    "freeze",
    "Freeze, seize and thaw amid a thief's payments, splits, cuts, kills and an old disk, and then restore",
    |harness| Box::pin(play(harness)),
);

/// Enough to reach every shard.
const PROBES: usize = 150;
const THIEVES: usize = 16;
const ONE_TRY: Duration = Duration::from_millis(500);

/// The ledger's founding issuer mints the asset.
struct Bank {
    ledger: Ledger,
    asset: Asset,
    founder: SecretKey,
    authority: SecretKey,
    serial: u32,
}

struct Victim {
    key: SecretKey,
    /// Payments for coins that no other payment wants, none of which is accepted.
    stopped: Vec<SignedPayment>,
}

async fn play(harness: &mut Harness) -> Result<()> {
    let (ledger, founder) = (harness.cluster.ledger()?, harness.cluster.issuer()?);
    let (asset, authority, own) = ("EUR".parse()?, new_key(harness), founder.public());
    let charter =
        Some(Charter { authority: Some(authority.public()), may_seize: true, ..Charter::new(asset, 2, own) });
    let appointment = Appointment { charter, ..Appointment::new(1, own, own) };
    harness.operator.rotate(&Issuer::from(&founder).appoint(&ledger.id, appointment)).await?;
    let (mut bank, mut frozen) =
        (Bank { ledger, asset, founder, authority, serial: 0 }, Vec::<Victim>::new());
    let client = client_of(&harness.cluster)?;

    for fault in [
        Fault::None,
        Fault::Splits,
        Fault::DirectoryCutOff,
        Fault::KillAll,
        Fault::ArchiveDown,
        Fault::OldDisk,
    ] {
        if let Fault::Splits = fault {
            begin_splits(harness).await?;
            check_stopped(&harness.cluster, &frozen).await.context("after a split")?;
        }
        let mut victim = bank.open_account(&client, new_key(harness)).await?;
        let thefts = freeze_amid(harness, &mut bank, &victim.key, fault).await?;
        victim.stopped.extend(thefts);
        frozen.push(victim);
        check_stopped(&harness.cluster, &frozen).await.with_context(|| format!("after {fault:?}"))?;
        bank.seize_some(&client, frozen.last_mut().expect("one was added")).await?;
        if frozen.len() > 2 {
            let victim = frozen.remove(1);
            bank.thaw(&harness.cluster, victim).await.with_context(|| format!("a thaw after {fault:?}"))?;
        }
    }

    // The nodes die as soon as a thaw and one more freeze have returned.
    let (thawed, last) = (frozen.remove(0), bank.open_account(&client, new_key(harness)).await?);
    wait_until_archived(harness).await?;
    harness.operator.give_order(&bank.order(Thaw, &thawed.key)).await?;
    harness.operator.give_order(&bank.order(Freeze, &last.key)).await?;
    harness.end_cluster();
    frozen.push(last);
    let new = restore(&harness.cluster).await?;
    // The load's last payments are lost, and the restore cannot know that no seizure was among them.
    Operator::new(&endpoints_of(&new)?)?.confirm(asset).await?;
    let client = client_of(&new)?;
    submit_all(&client, &thawed.stopped).await.context("an owner that was thawed before the restore")?;
    check_stopped(&new, &frozen).await.context("after the restore")?;
    for mut victim in frozen {
        bank.seize_some(&client, &mut victim).await?;
        bank.thaw(&new, victim).await.context("a thaw after the restore")?;
    }
    tollgate(&new, &["audit", "--wait", "60s"]).await?;
    audit_archive(harness, &new).await
}

/// The victims' coins must be in the archive, or the restore could lose them.
async fn wait_until_archived(harness: &mut Harness) -> Result<()> {
    let now_us = std::time::UNIX_EPOCH.elapsed()?.as_micros() as u64;
    let is_behind = async |harness: &Harness| {
        let printed = tollgate(&harness.cluster, &["audit", "--offline", "--json"]).await;
        let audit = printed.and_then(|it| Ok(serde_json::from_str::<serde_json::Value>(&it)?));
        match audit {
            Ok(audit) => (audit["archive"]["watermark"].as_u64() < Some(now_us))
                .then(|| "the archive is behind".into()),
            Err(error) => Some(error.to_string()),
        }
    };
    harness.wait_until(is_behind).await.map(drop)
}

fn new_key(harness: &mut Harness) -> SecretKey {
    SecretKey::from_seed(&harness.random.random())
}

/// Returns the thief's payments that were not accepted when the freeze returned.
async fn freeze_amid(
    harness: &mut Harness,
    bank: &mut Bank,
    victim: &SecretKey,
    fault: Fault,
) -> Result<Vec<SignedPayment>> {
    let (client, operator) = (client_of(&harness.cluster)?, harness.operator.clone());
    let (node, backup) = (harness.any_node(), tempfile::tempdir_in(harness.cluster.dir())?);
    let loot = bank.mint(&client, victim, THIEVES).await?;
    let (archive, began) = (harness.cluster.archive_dir(), harness.now());
    let bystander = new_key(harness);
    match fault {
        Fault::ArchiveDown => {
            let second = bank.open_account(&client, bystander).await?;
            exchange(&archive, backup.path())?;
            harness.fault("unmount a store");
            check_without_a_store(harness, bank, second).await?;
        }
        Fault::OldDisk => {
            harness.kill(&[node]);
            disk::copy(&harness.cluster.node(node).data_dir(), backup.path())?;
            harness.recover().await?;
        }
        _ => {}
    }
    let (order, status) = (bank.order(Freeze, victim), harness.operator.status().await?);
    harness.note(format_args!("order {} amid {fault:?}", order.order.serial));
    let freezing = async {
        let mut thefts = Vec::from_iter(loot.iter().map(|&coin| bank.spend(coin, victim)));
        let started = Instant::now();
        tokio::select! {
            outcome = operator.give_order(&order) => outcome?,
            _ = futures::future::join_all(thefts.iter_mut().map(|it| keep_stealing(&client, bank, victim, it))) => {}
        }
        let seconds = started.elapsed().as_secs_f64();
        let look = async |it: SignedPayment| anyhow::Ok((!client.is_accepted(it.id()).await?).then_some(it));
        let open = at_once(thefts, look).await.into_iter().filter_map(Result::transpose);
        anyhow::Ok((open.collect::<Result<Vec<_>>>()?, seconds))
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
            let known = harness.operator.nodes[0].freezes().await?;
            exchange(&archive, backup.path())?;
            ensure!(known.unfinished > 0, "an order has finished without the archive");
        }
        harness.recover().await
    };
    let ((thefts, seconds), _) = tokio::try_join!(freezing, striking)?;
    harness.report.worst(if let Fault::None = fault { "freeze_s" } else { "troubled_freeze_s" }, seconds);
    match fault {
        Fault::KillAll => harness.possible_outage(began..harness.now(), &[IdRange::ALL]),
        Fault::OldDisk => {
            harness.kill(&[node]);
            disk::copy(backup.path(), &harness.cluster.node(node).data_dir())?;
            harness.recover().await?;
        }
        _ => {}
    }
    Ok(thefts)
}

/// A freeze stops its owner while a store is down, even behind an order that waits for that store.
async fn check_without_a_store(harness: &mut Harness, bank: &mut Bank, victim: Victim) -> Result<()> {
    let orders = [bank.order(Thaw, &victim.key), bank.order(Freeze, &victim.key)];
    let last = orders[1].order.serial;
    for order in &orders {
        harness.operator.begin_order(order).await?;
    }
    let is_undated = async |harness: &Harness| {
        let record = harness.operator.nodes[0].order(last).await;
        (!record.is_ok_and(|it| it.span.is_some())).then(|| "a shard has not begun the freeze".into())
    };
    harness.wait_until(is_undated).await?;
    check_stopped(&harness.cluster, &[victim]).await.context("while a store is down")
}

/// Passes one coin on and on. `theft` is always the last payment that was made.
async fn keep_stealing(client: &Client, bank: &Bank, key: &SecretKey, theft: &mut SignedPayment) {
    loop {
        if let Ok(Some(Verdict::Accepted)) = timeout(ONE_TRY, try_once(client, theft)).await {
            *theft = bank.spend(theft.payment().spend(0), key);
        }
        sleep(Duration::from_millis(20)).await;
    }
}

async fn try_once(client: &Client, payment: &SignedPayment) -> Option<Verdict> {
    let answer = client.ask_once(ClientRequest::Submit(payment.bytes().clone())).await.ok()?;
    if let ClientResponse::Submit(verdict) = answer { Some(verdict) } else { None }
}

/// Sends each payment to every node. None may give a final answer, and one must say why.
async fn check_refused(
    cluster: &LocalCluster,
    payments: Vec<&SignedPayment>,
    reason: RetryReason,
) -> Result<()> {
    let nodes =
        endpoints_of(cluster)?.into_iter().map(|it| Client::new([it])).collect::<Result<Vec<_>, _>>()?;
    let (client, deadline) = (client_of(cluster)?, Instant::now() + Duration::from_secs(60));
    let check = async |payment: &SignedPayment| {
        let (id, mut is_explained) = (payment.id(), false);
        while !is_explained {
            ensure!(Instant::now() < deadline, "{id} is never told `{}`", reason.code());
            for node in &nodes {
                match try_once(node, payment).await {
                    Some(Verdict::Retry(retry)) if retry.reason == reason => is_explained = true,
                    Some(Verdict::Retry(_)) | None => sleep(Duration::from_millis(50)).await,
                    Some(verdict) => {
                        anyhow::bail!("{id} was answered {verdict:?}, and not `{}`", reason.code())
                    }
                }
            }
        }
        ensure!(!client.is_accepted(id).await?, "{id} is accepted, though it was told `{}`", reason.code());
        Ok(())
    };
    at_once(payments, check).await.into_iter().collect()
}

async fn check_stopped(cluster: &LocalCluster, victims: &[Victim]) -> Result<()> {
    check_refused(cluster, victims.iter().flat_map(|it| &it.stopped).collect(), RetryReason::Frozen).await
}

async fn submit_all(client: &Client, payments: &[SignedPayment]) -> Result<()> {
    Ok(at_once(payments, |it| client.submit(it)).await.into_iter().collect::<Result<(), _>>()?)
}

impl Bank {
    fn order(&mut self, action: FreezeAction, owner: &SecretKey) -> SignedOrder {
        self.serial += 1;
        let owners = vec![owner.public()].try_into().expect("one is allowed");
        let order =
            FreezeOrder { asset: self.asset, serial: self.serial, action, reference: String::new(), owners };
        Issuer::from(&self.authority).give(&self.ledger.id, order)
    }

    /// Half of the payments have their input at home, and the others must claim it.
    fn sign(&self, draft: Draft, signer: &SecretKey) -> SignedPayment {
        let placement = if draft.nonce.is_multiple_of(2) { Placement::Scatter } else { draft.placement };
        let payment = Draft { placement, ..draft }
            .expiring(Expiry::after(Duration::from_secs(1800)))
            .seal()
            .expect("it obeys the rules");
        let mut proposal =
            Proposal { issuer: signer.public(), ..Proposal::new(self.ledger, payment, Vec::new()) };
        proposal.sign(signer).finish().expect("it has one signer")
    }

    fn spend(&self, coin: Input, owner: &SecretKey) -> SignedPayment {
        self.sign(Draft::transfer(vec![coin], vec![coin.output()]), owner)
    }

    fn seize(&self, coin: Input, signer: &SecretKey) -> SignedPayment {
        self.sign(
            Draft::seize(vec![coin], vec![Output { owner: self.founder.public(), ..coin.output() }]),
            signer,
        )
    }

    async fn mint(&self, client: &Client, owner: &SecretKey, count: usize) -> Result<Vec<Input>> {
        let output = Output::new(owner.public(), Amount::new(100).expect("positive")).of(self.asset);
        let mints = Vec::from_iter(
            (0..count).map(|_| self.sign(Draft::mint(rand::random(), vec![output]), &self.founder)),
        );
        submit_all(client, &mints).await.map(|()| mints.iter().map(|it| it.payment().spend(0)).collect())
    }

    async fn open_account(&self, client: &Client, key: SecretKey) -> Result<Victim> {
        let stopped =
            self.mint(client, &key, PROBES).await?.into_iter().map(|coin| self.spend(coin, &key)).collect();
        Ok(Victim { key, stopped })
    }

    /// What is seized is no longer frozen money, and its new owner spends it at once.
    async fn seize_some(&self, client: &Client, victim: &mut Victim) -> Result<()> {
        let coins = Vec::from_iter(victim.stopped.drain(..PROBES / 5).map(|it| it.payment().input(0)));
        let seize = async |coin| {
            let (forged, seizure) = (self.seize(coin, &victim.key), self.seize(coin, &self.authority));
            let answer = try_once(client, &forged).await;
            ensure!(
                matches!(answer, None | Some(Verdict::Retry(_))),
                "the thief's own seizure was answered {answer:?}"
            );
            client.submit(&seizure).await.context("a seizure")?;
            client
                .submit(&self.spend(seizure.payment().spend(0), &self.founder))
                .await
                .context("spending what was seized")
        };
        at_once(coins, seize).await.into_iter().collect()
    }

    async fn thaw(&mut self, cluster: &LocalCluster, victim: Victim) -> Result<()> {
        Operator::new(&endpoints_of(cluster)?)?.give_order(&self.order(Thaw, &victim.key)).await?;
        let seizures = Vec::from_iter(
            victim.stopped.iter().map(|it| self.seize(it.payment().input(0), &self.authority)),
        );
        check_refused(cluster, seizures.iter().collect(), RetryReason::NotFrozen).await?;
        submit_all(&client_of(cluster)?, &victim.stopped).await
    }
}
