//! Payouts, refunds and receipts in two assets, through a restore that loses only some shards' last payments.
//!
//! Every call is repeated at the index that lived through the restore, and at one that is built from an export. No two calls
//! share a payee, so the ledger's own record says of each payee whether it has what the caller was last told.
//! `TOLLGATE_TRANSFERS_SEED` chooses the calls and the shards.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tollgate_index_rig::{Disk, IndexApi};
use tollgate_payment::{
    Address, Asset, Draft, Expiry, Output, Payment, PaymentId, PublicKey, RANDOM_NONCES, SignedPayment,
};

use super::wallets::seeded::read_feed;
use super::*;
use crate::index::earlier_keys::from_export;
use crate::index::transfers::{bodies_in, outcome, submit, transfer};
use crate::index::{balance, index_on};
use crate::support::{new_key, to, with_home};

const PART: usize = 1_000;
const SALE: u64 = 100;
/// A lost sale can be sent again for about so long, and refunds wait for that.
const LIFETIME: Duration = Duration::from_secs(90);

/// One key of one payer.
struct Call {
    payer: SecretKey,
    asset: Asset,
    payees: Vec<(PublicKey, u64)>,
    /// The payment that it refunds, and how much of that may be refunded.
    sale: Option<(PaymentId, u64)>,
    request: Value,
}

struct Run {
    random: StdRng,
    assets: [Asset; 2],
    /// A shard that keeps its last payments, and one that loses them.
    shards: [tollgate_admin::ShardStatus; 2],
    losing: Vec<tollgate_topology::IdRange>,
    calls: Vec<Call>,
    sales: Vec<SignedPayment>,
}

#[tokio::test(flavor = "multi_thread")]
async fn each_payee_is_paid_once_through_a_restore_and_an_index_from_an_export() {
    let seed = std::env::var("TOLLGATE_TRANSFERS_SEED").map_or(1, |it| it.parse().unwrap());
    let mut old = TestCluster::start_as(spec(1)).await;
    limit_lifetime(&old);
    let (mut random, mut shards) = (StdRng::seed_from_u64(seed), old.shards().await);
    rand::seq::SliceRandom::shuffle(&mut shards[..], &mut random);
    let mut run = Run {
        random,
        assets: [Asset::FOUNDING, old.register("EUR").await],
        losing: shards[..shards.len() / 2].iter().map(|it| it.range).collect(),
        shards: [shards[shards.len() - 1].clone(), shards[0].clone()],
        calls: Vec::new(),
        sales: Vec::new(),
    };
    let disks = [Disk::empty(false).await.unwrap(), Disk::empty(true).await.unwrap()];
    let [lasting, rebuilt] = disks.each_ref().map(|it| [it.location()]);
    let index = index_on(&old, 0, &lasting, &[]);
    run.trade(&old, &index.api).await;
    let stores = old.local.archive_dirs();
    wait_until_archived(&stores).await;
    let streams = stores.iter().flat_map(|store| {
        run.losing.iter().map(move |it| store.join(format!("epochs/000000/streams/{:08x}", it.first)))
    });
    let streams = Vec::from_iter(streams.map(StreamAsItWas::of));

    // The index chooses where a payment lies, so this goes on until the restore will tear calls in every way.
    let mut tears = HashSet::new();
    while tears.len() < 4 {
        tears.extend(run.trade(&old, &index.api).await);
    }
    wait_until_archived(&stores).await;
    drop(index);
    old.local.kill_all();
    streams.iter().for_each(StreamAsItWas::put_back);
    let plan = Plan::make(old.local.dir(), "--retire");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    limit_lifetime(&new);

    let (lasting, rebuilt) = (index_on(&new, 0, &lasting, &[]), from_export(&new, &stores, &rebuilt).await);
    // A sale that has expired meanwhile stays lost.
    new.submit_all(&run.sales).await;
    let payouts = Vec::from_iter(run.calls.iter().filter(|it| it.sale.is_none()));
    let all = Vec::from_iter(&run.calls);
    try_other_terms(&new, &lasting.api, &payouts).await;
    // Every other payer loses its money, so that some payouts can only say how far they have come.
    for call in payouts.iter().step_by(2) {
        call.spend_all(&new, &lasting.api).await;
    }
    repeat(&new, &lasting.api, &payouts).await;
    drop(lasting);

    try_other_terms(&new, &rebuilt.api, &all).await;
    repeat(&new, &rebuilt.api, &all).await;
    for call in &payouts {
        mint(&new, Draft::mint(0, vec![to(&call.payer, 10_000).of(call.asset)])).await;
    }
    balance(&rebuilt, new.alice.public()).await;
    let results = repeat(&new, &rebuilt.api, &payouts).await;
    assert!(results.iter().all(|it| it["state"] == "paid"), "{results:?}");
}

fn limit_lifetime(cluster: &TestCluster) {
    let setting = format!("configure max_lifetime_s={}", LIFETIME.as_secs());
    assert!(crate::commands::tollgate(cluster, &setting).output().unwrap().status.success());
}

fn soon() -> Expiry {
    Expiry::after(LIFETIME - Duration::from_secs(5))
}

async fn mint(cluster: &TestCluster, draft: Draft) -> SignedPayment {
    let mint = cluster.sign(&draft.expiring(soon()));
    cluster.via(0).submit(&mint).await.map(|()| mint).unwrap()
}

/// The files of one shard's stream in one store.
struct StreamAsItWas {
    folder: PathBuf,
    files: Vec<PathBuf>,
    watermark: Vec<u8>,
}

impl StreamAsItWas {
    fn of(folder: PathBuf) -> Self {
        Self { watermark: fs::read(folder.join("watermark")).unwrap(), files: files_in(&folder), folder }
    }

    fn put_back(&self) {
        let later = files_in(&self.folder).into_iter().filter(|it| !self.files.contains(it));
        later.for_each(|it| fs::remove_file(it).unwrap());
        fs::write(self.folder.join("watermark"), &self.watermark).unwrap();
    }
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    paths.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }).collect()
}

impl Run {
    /// Makes some calls, and says in which ways a restore would tear them.
    async fn trade(&mut self, cluster: &TestCluster, api: &IndexApi) -> Vec<&'static str> {
        let first = self.calls.len();
        for asset in self.assets {
            self.add_payout(cluster, asset).await;
            self.add_payout(cluster, asset).await;
            self.add_refunds(cluster, asset).await;
        }
        let calls = Vec::from_iter(&self.calls[first..]);
        let results = repeat(cluster, api, &calls).await;
        let is_kept = |id: &PaymentId| !self.losing.iter().any(|it| it.contains(id));
        let tears = calls.iter().zip(results).filter_map(|(call, result)| {
            let ids: Vec<PaymentId> = serde_json::from_value(result["payments"].clone()).ok()?;
            match Vec::from_iter(ids.iter().map(is_kept))[..] {
                [true] if !is_kept(&call.sale?.0) => Some("a refund without its sale"),
                [false, true, ..] => Some("a payout without its first part"),
                [true, false, true] => Some("a payout without its middle"),
                [true, .., false] => Some("a payout without its end"),
                _ => None,
            }
        });
        tears.collect()
    }

    /// Each part has a coin of its own that no restore loses, so none depends on another.
    async fn add_payout(&mut self, cluster: &TestCluster, asset: Asset) {
        let (payer, count) = (new_key(), 2 * PART + self.random.random_range(1..PART));
        let payees = Vec::from_iter((0..count).map(|_| self.payee(1..4)));
        let coins = payees.chunks(PART).map(|part| to(&payer, part.iter().map(|it| it.1).sum()).of(asset));
        self.mint_on(cluster, true, coins.collect()).await;
        let mut request = transfer(&payer, "wages", &payees);
        request["asset"] = json!(asset);
        self.calls.push(Call { payer, asset, payees, sale: None, request });
    }

    /// More is asked back than the sale was, and the shop's receipt is asked back too.
    async fn add_refunds(&mut self, cluster: &TestCluster, asset: Asset) {
        let shop = new_key();
        let invoice = shop.for_invoice("1");
        let mut coins = vec![to(&shop, 60).of(asset); 2];
        coins.extend([to(&shop, 30), to(&shop, 1_000), to(&invoice, SALE)].map(|it| it.of(asset)));
        let at_invoice = self.mint_on(cluster, true, coins).await.payment().spend(4);
        let is_kept = self.random.random_ratio(1, 4);
        let sale = self.mint_on(cluster, is_kept, vec![to(&shop, SALE).of(asset)]).await;
        let receipt = Draft {
            reference: invoice.public().to_string().into(),
            nonce: RANDOM_NONCES.end,
            ..Draft::transfer(vec![at_invoice], vec![to(&shop, SALE).of(asset)])
        };
        let receipt = receipt.expiring(soon()).seal().unwrap();
        assert!(submit(cluster, &invoice, &receipt).await);
        let asked =
            [(sale.id(), SALE, 60), (sale.id(), SALE, 60), (sale.id(), SALE, 30), (receipt.id(), 0, 30)];
        for (number, (id, most, amount)) in asked.into_iter().enumerate() {
            let payee = self.payee(amount..amount + 1);
            let terms = json!({ "payment": id, "amount": amount.to_string(), "address": Address(payee.0) });
            let request = json!({ "from": Address(shop.public()), "key": number.to_string(), "asset": asset, "refund": terms });
            let payer = shop.clone();
            self.calls.push(Call { payer, asset, payees: vec![payee], sale: Some((id, most)), request });
        }
        self.sales.push(sale);
    }

    fn payee(&mut self, amounts: Range<u64>) -> (PublicKey, u64) {
        (SecretKey::from_seed(&self.random.random()).public(), self.random.random_range(amounts))
    }

    async fn mint_on(&self, cluster: &TestCluster, is_kept: bool, outputs: Vec<Output>) -> SignedPayment {
        let draft = with_home(&self.shards[usize::from(!is_kept)], Draft::mint(0, outputs).expiring(soon()));
        let mint = cluster.sign(&draft);
        cluster.via(0).submit(&mint).await.map(|()| mint).unwrap()
    }
}

/// Goes on until it is paid or refused, or waits for money.
async fn carry_out(cluster: &TestCluster, api: &IndexApi, payer: &SecretKey, request: &Value) -> Value {
    let (mut request, began) = (request.clone(), Instant::now());
    loop {
        let result = api.transfer(&request).await.unwrap();
        assert!(began.elapsed() < 2 * LIFETIME + PATIENCE, "{result}");
        match result["state"].as_str().unwrap() {
            "sign" => _ = join_all(bodies_in(&result).iter().map(|it| submit(cluster, payer, it))).await,
            "wait" if named_payees(&result).is_none() => request["after"] = result["after"].clone(),
            _ => return result,
        }
    }
}

/// The payees that a payout which waits for money has paid, counting from 0.
fn named_payees(result: &Value) -> Option<Vec<Range<usize>>> {
    let list = result["reason"].as_str()?.split_once("exactly its payees ")?.1.split_once(", counting")?.0;
    let ends = list.split(", ").map(|it| it.split_once(" to ").unwrap());
    Some(ends.map(|(first, last)| first.parse::<usize>().unwrap() - 1..last.parse().unwrap()).collect())
}

/// Makes the calls at once, and holds every answer against the ledger.
async fn repeat(cluster: &TestCluster, api: &IndexApi, calls: &[&Call]) -> Vec<Value> {
    let results = join_all(calls.iter().map(|it| carry_out(cluster, api, &it.payer, &it.request))).await;
    let ledger = Ledger::of(cluster).await;
    calls.iter().zip(&results).for_each(|(call, result)| call.check(result, &ledger));
    results
}

/// A key that has paid anybody takes no other list, however short that is.
async fn try_other_terms(cluster: &TestCluster, api: &IndexApi, calls: &[&Call]) {
    let ledger = Ledger::of(cluster).await;
    let used = calls.iter().filter(|call| call.payees.iter().any(|it| ledger.received.contains_key(&it.0)));
    let tries = used.map(async |call| {
        let mut request = transfer(&call.payer, call.request["key"].as_str().unwrap(), &call.payees[..1]);
        request["asset"] = json!(call.asset);
        assert_eq!(outcome(&carry_out(cluster, api, &call.payer, &request).await), "key_reused key");
    });
    join_all(tries).await;
}

struct Ledger {
    payments: HashMap<PaymentId, Payment>,
    received: HashMap<PublicKey, Vec<(Asset, u64)>>,
}

impl Ledger {
    async fn of(cluster: &TestCluster) -> Self {
        let (payments, mut received) = (read_feed(cluster).await, HashMap::<_, Vec<_>>::new());
        for output in payments.iter().flat_map(Payment::outputs) {
            received.entry(output.owner).or_default().push((output.asset, output.amount.get()));
        }
        Self { payments: payments.into_iter().map(|it| (it.id(), it)).collect(), received }
    }

    fn refunded(&self, sale: PaymentId) -> u64 {
        let reference = tollgate_client::index::refund_reference(sale);
        let refunds = self.payments.values().filter(|it| it.reference() == reference.as_bytes());
        refunds.map(|it| it.output(0).amount.get()).sum()
    }
}

impl Call {
    async fn spend_all(&self, cluster: &TestCluster, api: &IndexApi) {
        let answer =
            api.get(self.payer.public(), &format!("balance?wait_for=now&asset={}", self.asset)).await;
        let all = tollgate_index_rig::number(&answer.unwrap()["balance"]) as u64;
        if all > 0 {
            let mut request = transfer(&self.payer, "rent", &[(new_key().public(), all)]);
            request["asset"] = json!(self.asset);
            assert_eq!(outcome(&carry_out(cluster, api, &self.payer, &request).await), "paid");
        }
    }

    fn check(&self, result: &Value, ledger: &Ledger) {
        let count = if result["state"] == "paid" {
            Some(self.payees.len() as u64)
        } else {
            result["payees_paid"].as_u64()
        };
        let said =
            count.map(|it| Vec::from_iter(std::iter::once(0..it as usize))).or(named_payees(result)).unwrap();
        for (number, (payee, amount)) in self.payees.iter().enumerate() {
            let due = said.iter().any(|it| it.contains(&number)).then(|| vec![(self.asset, *amount)]);
            assert_eq!(ledger.received.get(payee), due.as_ref(), "payee {number} after {result}");
        }
        let ids: Vec<PaymentId> = serde_json::from_value(result["payments"].clone()).unwrap_or_default();
        for (id, part) in ids.iter().zip(self.payees.chunks(PART)) {
            assert_eq!(ledger.payments[id].output(0).owner, part[0].0);
        }
        let is_true = match (outcome(result).as_str(), self.sale) {
            (_, Some((sale, most))) if ledger.refunded(sale) > most => false,
            ("paid", _) => true,
            ("no_such_sale refund.payment", Some((sale, most))) => {
                most == 0 || !ledger.payments.contains_key(&sale)
            }
            ("refund_exceeds_sale", Some((sale, most))) => ledger.refunded(sale) + self.payees[0].1 > most,
            ("insufficient_funds" | "", None) => self.is_short(ledger),
            _ => false,
        };
        assert!(is_true, "{result} for {:?}", self.sale);
    }

    /// A payer has just what its payout takes, unless it has paid its rent.
    fn is_short(&self, ledger: &Ledger) -> bool {
        let (payer, payees) =
            (self.payer.public(), HashSet::<_>::from_iter(self.payees.iter().map(|it| it.0)));
        let own = ledger.payments.values().filter(|it| it.inputs().any(|input| input.owner == payer));
        own.map(|it| it.output(0).owner).any(|it| !payees.contains(&it))
    }
}
