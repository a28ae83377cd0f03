//! `tollgate demo`: a short tour of the promises, on a real cluster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use tokio::{process::Child, time::sleep};
use tollgate_client::{Client, Endpoint, Error, index::Index};
use tollgate_local::{LocalCluster, Spec};
use tollgate_payment::{
    Address, Amount, DEFAULT_LIFETIME, Draft, Expiry, Input, Ledger, Output, PaymentRequest, RejectReason,
    SecretKey, SignedPayment,
};

use crate::display::{millis, whole};
use crate::target::{connection_to, unless_interrupted};
use crate::{Load, LoadPart, Plan, Stock, Workload, audit_when_quiet, demo_shop, endpoints_of, mint_stock};

const NODES: usize = 3;
const COINS: u64 = 100_000;
const RATE_PER_CORE: u64 = 1000;
const HIGHEST_RATE: u64 = 20_000;
const LOAD_SECONDS: u64 = 9;
const KILL_AFTER_S: u64 = 3;

/// Start a cluster, pay, tell a merchant, race a double spend, kill a node under load, and audit
#[derive(clap::Args)]
pub struct Args {}

struct Demo {
    cluster: LocalCluster,
    endpoints: Vec<Endpoint>,
    /// One for each node, which talks to no other.
    clients: Vec<Client>,
    ledger: Ledger,
    issuer: SecretKey,
}

/// `start_index` runs an index of the cluster for as long as its result is kept.
pub async fn run(Args {}: Args, start_index: fn(&LocalCluster) -> Result<Child>) -> Result<()> {
    unless_interrupted(async {
        let started = Instant::now();
        let mut demo = Demo::start().await?;
        let index = start_index(&demo.cluster)?;
        let (bob, coin) = demo.pay().await?;
        demo.tell_a_merchant().await?;
        drop(index);
        demo.race(&bob, coin).await?;
        demo.kill_a_node().await?;
        demo.audit().await?;
        drop(demo);
        println!(
            "\nAll promises held. That took {:.0} s, and the cluster is gone again.",
            started.elapsed().as_secs_f64()
        );
        println!("Next: `tollgate up` starts one to keep, and `tollgate bench` measures this machine.");
        Ok(())
    })
    .await
}

impl Demo {
    async fn start() -> Result<Self> {
        println!("1. A cluster");
        let started = Instant::now();
        let mut cluster = LocalCluster::temporary(Spec::new(NODES))?;
        cluster.start().await?;
        let seconds = started.elapsed().as_secs_f64();
        println!(
            "   {NODES} nodes and 3 witnesses came up in {seconds:.1} s: a process each, with its own disk and TLS."
        );
        let endpoints = endpoints_of(&cluster)?;
        let clients =
            endpoints.iter().map(|endpoint| Client::new([endpoint.clone()])).collect::<Result<_, _>>()?;
        Ok(Self { ledger: cluster.ledger()?, issuer: cluster.issuer()?, cluster, endpoints, clients })
    }

    /// Returns Bob's key, and the coin that he is paid.
    async fn pay(&self) -> Result<(SecretKey, Input)> {
        println!("\n2. A payment");
        let (alice, bob) = (new_key(), new_key());
        let mint = self.sign(Draft::mint(0, vec![to(&alice, 100)]), &self.issuer)?;
        self.clients[0].submit(&mint).await?;
        println!("   The issuer mints a coin of 100 for Alice.");

        let draft = Draft::transfer(vec![mint.payment().spend(0)], vec![to(&bob, 30), to(&alice, 70)]);
        let (payment, sent) = (self.sign(draft, &alice)?, Instant::now());
        self.clients[0].submit(&payment).await?;
        let took = millis(sent.elapsed().as_secs_f64() * 1e3);
        println!(
            "   Alice pays Bob 30 and keeps 70. node-1 accepts in {took}, with the payment on a majority of disks."
        );
        ensure!(self.clients[2].is_accepted(payment.id()).await?, "node-3 does not know an accepted payment");
        println!("   Bob asks node-3 about payment {:.12}… at once: accepted.", payment.id());
        Ok((bob, payment.payment().spend(0)))
    }

    async fn tell_a_merchant(&self) -> Result<()> {
        println!("\n3. A merchant is told");
        let (alice, shop) = (new_key(), new_key());
        let mint = self.sign(Draft::mint(1, vec![to(&alice, 25)]), &self.issuer)?;
        self.clients[0].submit(&mint).await?;
        let request =
            PaymentRequest::new(self.ledger.id, Address(shop.public()), Amount::new(25), "order-42")?;
        let draft = Draft::transfer(vec![mint.payment().spend(0)], vec![to(&shop, 25)]);
        let payment =
            self.sign(Draft { reference: request.reference().as_bytes().into(), ..draft }, &alice)?;
        let index = Index::new(connection_to(&self.cluster)?.endpoint(&self.cluster.index_url())?)?;
        demo_shop::tell(&index, &self.clients[0], &request, &payment).await
    }

    async fn race(&self, bob: &SecretKey, coin: Input) -> Result<()> {
        println!("\n4. A double spend");
        println!(
            "   Bob sends his one coin to Carol through node-1 and to Dave through node-2, at the same moment."
        );
        let pay_someone = || self.sign(Draft::transfer(vec![coin], vec![to(&new_key(), 30)]), bob);
        let (to_carol, to_dave) = (pay_someone()?, pay_someone()?);
        let (winner, loser, why) =
            match tokio::join!(self.clients[0].submit(&to_carol), self.clients[1].submit(&to_dave)) {
                (Ok(()), Err(Error::Rejected(why))) => ("Carol", "Dave", why.reason),
                (Err(Error::Rejected(why)), Ok(())) => ("Dave", "Carol", why.reason),
                responses => bail!("there should be exactly one winner, but the answers are {responses:?}"),
            };
        ensure!(why == RejectReason::SpentOrMissing, "the loser was rejected because {why}");
        println!("   {winner} is paid. The payment to {loser} is rejected: {why}.");
        Ok(())
    }

    async fn kill_a_node(&mut self) -> Result<()> {
        println!("\n5. A crash under load");
        let stock = Arc::new(Stock::new(self.ledger, &Workload::retail(), COINS, rand::random())?);
        mint_stock(&self.endpoints, &self.issuer, &stock, LoadPart::WHOLE, &ProgressBar::hidden()).await?;
        let rate = HIGHEST_RATE.min(RATE_PER_CORE * std::thread::available_parallelism()?.get() as u64);
        let [coins, shown_rate] = [COINS, rate].map(|number| whole(number as f64));
        println!(
            "   Shoppers with {coins} coins make {shown_rate} payments a second, among forgeries and double spends."
        );

        let load = Load::new(Workload::retail(), stock, LoadPart::WHOLE, 1)?;
        let plan = Plan { patience: Duration::from_secs(20), ..Plan::new(rate, LOAD_SECONDS) };
        let run = load.start(&self.endpoints, plan).await?;
        for second in 1..=LOAD_SECONDS {
            sleep(run.window_starts() + Duration::from_millis(1000 * second + 20) - Instant::now()).await;
            let accepted = run.progress().latest.accepted;
            let bar = "█".repeat(((accepted * 20 + rate / 2) / rate).min(60) as usize);
            if second < LOAD_SECONDS {
                println!("   {second} s {:>7} accepted  {bar}", whole(accepted as f64).to_string());
            }
            if second == KILL_AFTER_S {
                self.cluster.node_mut(1).kill();
                println!("       kill -9 node-2");
            }
        }

        let (_, tally) = run.finish().await?;
        ensure!(tally.violations == 0, "there were wrong answers: {:#?}", tally.examples);
        ensure!(tally.left_open == 0, "{} requests got no answer", tally.left_open);
        let (window, mix) = (tally.window(), tally.mix);
        let (accepted, [median, slowest]) =
            (whole(tally.accepted as f64), [0.5, 1.0].map(|q| millis(window.quantile_ms(q))));
        println!(
            "   All {accepted} payments were accepted: half within {median}, and the slowest in {slowest}."
        );
        println!(
            "   All {} forgeries were rejected, and each of {} double spends had one winner.",
            mix.forgeries, mix.rivals
        );
        Ok(())
    }

    async fn audit(&mut self) -> Result<()> {
        println!("\n6. The audit");
        self.cluster.start().await.context("node-2 did not come back")?;
        println!("   node-2 starts again, and catches up.");
        let audit = audit_when_quiet(&self.endpoints[1]).await?;
        ensure!(audit.problems.is_empty(), "the audit failed: {:#?}", audit.problems);
        let [unspent, coins] = [audit.unspent as f64, audit.coins as f64].map(whole);
        println!("   The {coins} unspent coins add up to {unspent}, which is exactly what was minted.");
        println!(
            "   No claim is left, and the {} replicas of {} shards agree.",
            audit.replicas, audit.shards
        );
        Ok(())
    }

    fn sign(&self, draft: Draft, key: &SecretKey) -> Result<SignedPayment> {
        Ok(draft.expiring(Expiry::after(DEFAULT_LIFETIME)).seal()?.sign(&self.ledger, &[key])?)
    }
}

fn new_key() -> SecretKey {
    SecretKey::from_seed(&rand::random())
}

fn to(owner: &SecretKey, amount: u64) -> Output {
    Output::new(owner.public(), Amount::new(amount).expect("it is not zero"))
}
