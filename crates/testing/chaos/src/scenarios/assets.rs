//! Assets are registered amid splits and kills, while traders mint, exchange and redeem them, and try to pass one off as another.
//! Then every node dies under that load, and the ledger is restored.
//!
//! Before and after, the traders' own record of what was accepted must give each asset's supply and coins.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::task::JoinSet;
use tollgate_admin::AssetBooks;
use tollgate_bench::endpoints_of;
use tollgate_client::{Client, CoinState, Error, PaymentState};
use tollgate_local::LocalCluster;
use tollgate_payment::{
    Amount, Appointment, Asset, Charter, ClientRequest, Draft, Expiry, Input, Issuer, Ledger, Output,
    Payment, PaymentKind, Placement, Proposal, RejectReason, Rejection, SecretKey, SignedPayment,
    TransferKey,
};
use tollgate_topology::IdRange;

use super::Scenario;
use super::issuer_rotation::{audit_archive, begin_splits, restore};
use crate::aftermath::{check_export, client_of, tollgate};
use crate::harness::Harness;
use crate::operator::Operator;
use crate::recording_client::at_once;

pub const SCENARIO: Scenario = Scenario::new(
    "assets",
    "Register, exchange and misstate several assets amid splits and kills, and then restore",
    |harness| Box::pin(play(harness)),
);

const CODES: [&str; 3] = ["EUR", "USD", "POINTS24"];
const TRADERS: usize = 24;
const PAUSE: Duration = Duration::from_millis(20);

/// An asset, with its issuer's key and its redeemer's.
#[derive(Clone)]
struct Offices(Asset, [SecretKey; 2]);

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Sent,
    Acked,
    Forbidden,
}

struct Market {
    ledger: Ledger,
    owners: [SecretKey; 2],
    assets: Mutex<Vec<Offices>>,
    payments: Mutex<Vec<(Payment, Fate)>>,
    is_open: AtomicBool,
}

async fn play(harness: &mut Harness) -> Result<()> {
    let (ledger, founder) = (harness.cluster.ledger()?, harness.cluster.issuer()?);
    let mut random = StdRng::seed_from_u64(harness.random.random());
    let mut new_key = || SecretKey::from_seed(&random.random());
    let market = Arc::new(Market {
        ledger,
        owners: [new_key(), new_key()],
        assets: Mutex::new(vec![Offices(Asset::FOUNDING, [founder.clone(), founder.clone()])]),
        payments: Mutex::default(),
        is_open: true.into(),
    });
    let traders = market.open(&harness.cluster, harness.random.random())?;
    for (number, code) in (1..).zip(CODES) {
        let (asset, keys) = (code.parse()?, [new_key(), new_key()]);
        let charter = Some(Charter::new(asset, 2, keys[1].public()));
        let appointment =
            Appointment { charter, ..Appointment::new(number, keys[0].public(), founder.public()) };
        let (operator, registration) = (
            Operator::new(&endpoints_of(&harness.cluster)?)?,
            Issuer::from(&founder).appoint(&ledger.id, appointment),
        );
        harness.note(format_args!("register {asset}"));
        tokio::try_join!(operator.rotate(&registration), strike(harness, number))?;
        market.assets.lock().push(Offices(asset, keys));
        harness.wait(2.0).await;
    }
    market.close(traders).await?;
    market.check(&harness.cluster, false).await.context("before the restore")?;

    let mut traders = market.open(&harness.cluster, harness.random.random())?;
    harness.wait(2.0).await;
    harness.end_cluster();
    traders.abort_all();
    while let Some(ended) = traders.join_next().await {
        ended.unwrap_or(Ok(()))?;
    }
    let new = restore(&harness.cluster).await?;
    let coins = market.check(&new, true).await.context("after the restore")?;
    let (traders, client) = (market.open(&new, harness.random.random())?, client_of(&new)?);
    let spend =
        async |coin: Input| market.pay(&client, Draft::transfer(vec![coin], vec![coin.output()]), None).await;
    at_once(coins, spend).await.into_iter().try_for_each(|it| it.map(drop))?;
    harness.wait(2.0).await;
    market.close(traders).await?;
    market.check(&new, true).await.context("after trading on the restored ledger")?;
    tollgate(&new, &["audit", "--wait", "60s"]).await?;
    audit_archive(harness, &new).await?;
    harness.report.figure("trades", market.payments.lock().len() as f64);
    check_export(&new).await.map(drop)
}

/// The fault that meets a registration. The shards that split at the second must inherit the first.
async fn strike(harness: &mut Harness, number: u32) -> Result<()> {
    let (began, pause) = (harness.now(), harness.random.random_range(0.0..0.8));
    harness.wait(pause).await;
    match number {
        1 => {
            let victim = harness.any_node();
            harness.kill(&[victim]);
        }
        2 => begin_splits(harness).await?,
        _ => harness.kill(&harness.running()),
    }
    harness.wait(2.0).await;
    harness.recover().await?;
    if number == 3 {
        harness.possible_outage(began..harness.now(), &[IdRange::ALL]);
    }
    Ok(())
}

impl Market {
    fn open(self: &Arc<Self>, cluster: &LocalCluster, seed: u64) -> Result<JoinSet<Result<()>>> {
        self.is_open.store(true, Relaxed);
        let (client, mut seeds) = (client_of(cluster)?, StdRng::seed_from_u64(seed));
        Ok((0..TRADERS).map(|_| self.clone().trade(client.clone(), StdRng::from_rng(&mut seeds))).collect())
    }

    async fn close(&self, traders: JoinSet<Result<()>>) -> Result<()> {
        self.is_open.store(false, Relaxed);
        traders.join_all().await.into_iter().collect()
    }

    async fn trade(self: Arc<Self>, client: Client, mut random: StdRng) -> Result<()> {
        let mut coins = Vec::<Input>::new();
        while self.is_open.load(Relaxed) {
            let assets = self.assets.lock().clone();
            let Offices(asset, [issuer, redeemer]) = assets.choose(&mut random).expect("there is one");
            let output = |owner: &SecretKey| {
                Output::new(owner.public(), Amount::new(1000).expect("positive")).of(*asset)
            };
            let mint = Draft::mint(random.random(), self.owners.iter().map(output).collect());
            let (action, at) = (random.random_range(0..10), random.random_range(0..coins.len().max(1)));
            match action {
                _ if coins.len() < 4 || action == 0 => {
                    coins.extend(self.pay(&client, mint, Some(issuer)).await?)
                }
                1 | 2 => {
                    let coin = coins.swap_remove(at);
                    let Offices(_, [_, redeemer]) =
                        assets.iter().find(|it| it.0 == coin.asset).expect("it was minted");
                    self.pay(&client, Draft::redeem(vec![coin], Vec::new()), Some(redeemer)).await?;
                }
                3 if !asset.is_founding() => {
                    let by_redeemer = self.sign(mint, Some(redeemer), Fate::Forbidden).1;
                    _ = client.ask_once(ClientRequest::Submit(by_redeemer.bytes().clone())).await;
                }
                4 | 5 if coins[at].asset != *asset => {
                    // As the first input it is at home, and as the second it is usually claimed.
                    let (mut inputs, lie) = (vec![coins[(at + 1) % coins.len()]], action - 4);
                    inputs.insert(lie, coins[at].of(*asset));
                    let draft = Draft::transfer(inputs.clone(), inputs.iter().map(Input::output).collect());
                    match client.submit(&self.sign(draft, None, Fate::Forbidden).1).await {
                        Err(Error::Rejected(Rejection { reason: RejectReason::SpentOrMissing, input }))
                            if input == Some(lie as u16) => {}
                        answer => bail!("{:?} was passed off as {asset}, and answered {answer:?}", coins[at]),
                    }
                }
                _ => {
                    let [one, other] = [coins.swap_remove(at), coins.remove(0)];
                    let outputs = vec![
                        Output { owner: other.owner, ..one.output() },
                        Output { owner: one.owner, ..other.output() },
                    ];
                    let placement =
                        *[Placement::Follow, Placement::Scatter].choose(&mut random).expect("there are two");
                    let key = TransferKey::new([random.random_range(0..2); 16]);
                    coins.extend(
                        self.pay(
                            &client,
                            Draft { placement, key, ..Draft::transfer(vec![one, other], outputs) },
                            None,
                        )
                        .await?,
                    );
                }
            }
            tokio::time::sleep(PAUSE).await;
        }
        Ok(())
    }

    /// Also records the payment, and returns its place in the record.
    fn sign(&self, draft: Draft, office: Option<&SecretKey>, fate: Fate) -> (usize, SignedPayment) {
        let payment =
            draft.expiring(Expiry::after(Duration::from_secs(600))).seal().expect("it obeys the rules");
        let mut proposal = Proposal::new(self.ledger, payment.clone(), Vec::new());
        proposal.issuer = office.map_or(self.ledger.issuer, SecretKey::public);
        self.owners.iter().chain(office).for_each(|key| _ = proposal.sign(key));
        let mut payments = self.payments.lock();
        payments.push((payment, fate));
        (payments.len() - 1, proposal.finish().expect("all have signed"))
    }

    async fn pay(&self, client: &Client, draft: Draft, office: Option<&SecretKey>) -> Result<Vec<Input>> {
        let (place, signed) = self.sign(draft, office, Fate::Sent);
        client.submit(&signed).await.with_context(|| format!("{:?}", signed.payment()))?;
        self.payments.lock()[place].1 = Fate::Acked;
        Ok(signed.payment().coins().collect())
    }

    /// Compares the ledger with the record, and returns the unspent coins.
    async fn check(&self, cluster: &LocalCluster, is_restored: bool) -> Result<Vec<Input>> {
        let (client, payments) = (client_of(cluster)?, self.payments.lock().clone());
        let judge = async |(payment, fate): (Payment, Fate)| match (client.status(payment.id()).await?, fate)
        {
            (PaymentState::Accepted, Fate::Forbidden) => bail!("{payment:?} is accepted, though forbidden"),
            (PaymentState::Accepted, _) => Ok(Some(payment)),
            (PaymentState::MaybeLost { .. }, _) if is_restored => Ok(None),
            (state, Fate::Acked) => bail!("{payment:?} was acked, and is now {state:?}"),
            _ => Ok(None),
        };
        let accepted: Vec<Payment> = at_once(payments, judge)
            .await
            .into_iter()
            .filter_map(Result::transpose)
            .collect::<Result<_>>()?;
        let spent = HashSet::<_>::from_iter(accepted.iter().flat_map(Payment::inputs));
        let coins = Vec::from_iter(accepted.iter().flat_map(Payment::coins).filter(|it| !spent.contains(it)));

        let mut books = BTreeMap::<Asset, AssetBooks>::new();
        let mut count = |coin: Input, column: fn(&mut AssetBooks) -> &mut u128| {
            *column(books.entry(coin.asset).or_default()) += u128::from(coin.amount.get())
        };
        for payment in &accepted {
            match payment.kind() {
                PaymentKind::Mint => payment.coins().for_each(|it| count(it, |it| &mut it.minted)),
                PaymentKind::Redeem => payment.inputs().for_each(|it| count(it, |it| &mut it.redeemed)),
                PaymentKind::Transfer | PaymentKind::Seize => {}
            }
        }
        coins.iter().for_each(|it| count(*it, |it| &mut it.unspent));
        // The load mints that one too.
        books.remove(&Asset::FOUNDING);
        ensure!(!books.is_empty(), "no asset was minted, so nothing was tested");
        let operator = Operator::new(&endpoints_of(cluster)?)?;
        let mut audit = operator.audit().await?;
        // Under load, a look may miss a shard that is splitting or electing.
        for _ in 0..60 {
            if audit.problems.len() > audit.unsettled {
                tokio::time::sleep(Duration::from_secs(1)).await;
                audit = operator.audit().await?;
            }
        }
        ensure!(audit.assets == books, "the traders have {books:?}, but the audit is {audit:?}");

        let look = async |coin: &Input| {
            let other = coin.of(if coin.asset.is_founding() { CODES[0].parse()? } else { Asset::FOUNDING });
            let states = [client.coin(*coin).await?, client.coin(other).await?];
            ensure!(
                states == [CoinState::Unspent(coin.output()), CoinState::SpentOrMissing],
                "{coin:?} is {states:?}"
            );
            Ok(())
        };
        at_once(&coins, look).await.into_iter().collect::<Result<()>>().map(|()| coins)
    }
}
