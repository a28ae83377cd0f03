//! Copies and backups of a shop's wallet and a customer's run random commands at once. Some are killed, and the ledger is
//! restored halfway. Every answer is checked against the feed. `TOLLGATE_WALLET_SEED` chooses other commands.

use std::collections::HashSet;
use std::process::{Output, Stdio};
use std::time::Duration;

use rand::prelude::*;
use tollgate_client::feed::{FeedCursor, FeedReader, OwnerFilter};
use tollgate_client::index::refund_reference;
use tollgate_payment::{Payment, PublicKey, SignedPayment};

use super::*;

const COPIES: [&str; 5] = ["shop", "shop-1", "shop-2", "bob", "bob-1"];
const BACKUPS: [&str; 2] = ["shop-backup", "bob-backup"];
const DUE: u64 = 10;

#[derive(Debug, Clone, Copy)]
enum Step {
    Balance,
    Resume,
    /// Pays the invoice's request.
    Pay(usize),
    /// Pays one more than is due, by its reference, as a second customer might.
    PayAgain(usize),
    Receive(usize, PaymentId, u64),
    Refund(PaymentId, u64),
    /// The shop pays a supplier.
    Spend(u64),
}

struct Run {
    random: StdRng,
    shop: SecretKey,
    bob: PublicKey,
    /// Each with the time of its order.
    requests: Vec<(String, u64)>,
    /// The whole feed, in the order of its timestamps.
    ledger: Vec<Payment>,
    /// The invoices that `receive` has succeeded for.
    taken: HashSet<usize>,
    /// The payments that the restore has lost, once it has happened.
    lost: Option<Vec<Payment>>,
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_a_wallet_agree_with_the_feed_through_kills_backups_and_a_restore() {
    let seed = std::env::var("TOLLGATE_WALLET_SEED").map_or(1, |it| it.parse().unwrap());
    let mut cluster = TestCluster::start_as(spec(1)).await.with_index();
    let [shop, bob] = ["shop", "bob"].map(|name| WalletCli::with_1000(&cluster, name));
    for name in [&COPIES[..], &BACKUPS].concat().into_iter().filter(|name| name.contains('-')) {
        if is_shop(name) { &shop } else { &bob }.copy(name, "");
    }
    let mut run = Run {
        random: StdRng::seed_from_u64(seed),
        shop: shop.key(),
        bob: bob.key().public(),
        requests: Vec::new(),
        ledger: read_feed(&cluster).await,
        taken: HashSet::new(),
        lost: None,
    };
    run.rounds(&cluster, 12).await;
    stop_archiving(&mut cluster).await;
    run.rounds(&cluster, 3).await;
    let cluster = lose_the_disk(&mut cluster, &[&COPIES[..], &BACKUPS].concat()).await;

    let before = std::mem::replace(&mut run.ledger, read_feed(&cluster).await);
    let lost = Vec::from_iter(before.into_iter().filter(|it| !run.ledger.contains(it)));
    run.lost = Some(lost);
    for name in [&COPIES[..], &BACKUPS].concat() {
        WalletCli { cluster: &cluster, name }.run("balance --deadline 90");
    }
    after_the_loss(&cluster).await;
    run.rounds(&cluster, 8).await;
    assert!(!run.taken.is_empty());
}

impl Run {
    async fn rounds(&mut self, cluster: &TestCluster, count: usize) {
        for round in 0..count {
            if round % 2 == 0 {
                let ask = format!("address --invoice {} --due {DUE}", self.requests.len());
                self.requests.push((WalletCli { cluster, name: "shop" }.address(&ask), now()));
            }
            self.round(cluster).await;
        }
    }

    async fn round(&mut self, cluster: &TestCluster) {
        let wallet = |name| WalletCli { cluster, name };
        let replace = |from, to| {
            fs::remove_dir_all(cluster.local.dir().join(to)).unwrap();
            wallet(from).copy(to, "");
        };
        let (chosen, goes_back) = (*COPIES.choose(&mut self.random).unwrap(), self.random.random_bool(0.5));
        let backup = BACKUPS[usize::from(!is_shop(chosen))];
        if goes_back {
            replace(backup, chosen);
        }
        let steps = COPIES.map(|name| (name, self.draw(&wallet(name))));
        let mut children = steps.map(|(name, step)| {
            // A payment whose input is lost stays in doubt until it expires.
            let deadline = if matches!(step, Step::Resume) { 3 } else { 90 };
            let mut command = wallet(name).command(&format!("{} --deadline {deadline}", self.words(step)));
            command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
        });
        tokio::time::sleep(Duration::from_millis(self.random.random_range(0..35_u64).pow(2))).await;
        if !goes_back {
            replace(chosen, backup);
        }
        children.choose_mut(&mut self.random).unwrap().kill().unwrap();
        let ends = children.map(|child| child.wait_with_output().unwrap());

        let known = std::mem::replace(&mut self.ledger, read_feed(cluster).await);
        for ((name, step), end) in steps.into_iter().zip(ends) {
            eprintln!("{name}: {step:?}: {}: {}", end.status, String::from_utf8_lossy(&end.stderr).trim());
            self.check_answer(if is_shop(name) { self.shop.public() } else { self.bob }, step, &end, &known);
        }
        self.check_ledger();
    }

    /// The steps crowd on the latest invoices, so that they meet.
    fn draw(&mut self, wallet: &WalletCli) -> Step {
        let [kind, back, amount] = [8, 2, DUE as usize].map(|end| self.random.random_range(0..end));
        let invoice = self.requests.len().saturating_sub(1 + back);
        let record: Value = serde_json::from_slice(&fs::read(wallet.record()).unwrap()).unwrap();
        match (is_shop(wallet.name), kind, self.sales().nth_back(back)) {
            _ if record["in_doubt"] != "" => Step::Resume,
            (false, 0..6, _) => Step::Pay(invoice),
            (false, 6, _) => Step::PayAgain(invoice),
            (true, 0..4, Some((invoice, sale, paid))) => Step::Receive(invoice, sale, paid),
            (true, 4..6, Some((_, sale, _))) => Step::Refund(sale, amount as u64 + 1),
            (true, 6, _) => Step::Spend(amount as u64 + 1),
            _ => Step::Balance,
        }
    }

    fn words(&self, step: Step) -> String {
        let [shop, bob] = [self.shop.public(), self.bob].map(tollgate_payment::Address);
        match step {
            Step::Balance => "balance".into(),
            Step::Resume => "resume".into(),
            Step::Pay(invoice) => format!("pay {}", self.requests[invoice].0),
            Step::PayAgain(invoice) => format!("pay {shop} {} --reference {invoice}", DUE + 1),
            Step::Receive(invoice, sale, paid) => {
                let ordered = self.requests[invoice].1;
                format!("receive {sale}:0 {paid} --invoice {invoice} --due {DUE} --ordered-at {ordered}")
            }
            Step::Refund(sale, amount) => format!("refund {sale} {amount}"),
            Step::Spend(amount) => format!("pay {bob} {amount}"),
        }
    }

    /// `known` is the ledger before the step began.
    fn check_answer(&mut self, key: PublicKey, step: Step, end: &Output, known: &[Payment]) {
        let says = |words| String::from_utf8_lossy(&end.stderr).contains(words);
        let answer = || serde_json::from_slice::<Value>(&end.stdout).unwrap();
        let new = || self.ledger.iter().filter(|it| !known.contains(it));
        match (step, end.status.code()) {
            (Step::Resume, Some(0)) if !answer()["id"].is_null() => {
                assert!(self.ledger.iter().any(|it| answer()["id"] == it.id().to_string()));
            }
            (_, None) | (Step::Resume, _) => {}
            (Step::Balance, Some(0)) => {
                let mut had = vec![known.iter().map(|it| gain(key, it)).sum::<i128>()];
                new().for_each(|it| had.push(had[had.len() - 1] + gain(key, it)));
                let said = answer()["balance"].as_str().unwrap().parse().unwrap();
                assert!(
                    answer()["complete"] == true && had.contains(&said),
                    "{} is not of {had:?}",
                    answer()
                );
            }
            (Step::Receive(invoice, sale, paid), Some(0)) => {
                let receipt = self.receipts(invoice).last().expect("a receipt").id();
                let earlier = self.ledger.iter().take_while(|it| it.id() != receipt);
                assert!(paid - self.refunded(sale, earlier) >= DUE, "a refunded payment was taken");
                assert!(self.taken.insert(invoice), "invoice {invoice} was taken twice");
            }
            (_, Some(0)) => assert!(new().any(|it| answer()["id"] == it.id().to_string()), "{}", answer()),
            (Step::Pay(invoice), _) if says("already paid") => {
                assert!(self.payments_of_request(invoice).next().is_some())
            }
            (Step::Refund(sale, amount), _) if says("left to refund") => {
                let paid = self.sales().find(|it| it.1 == sale).unwrap().2;
                assert!(self.refunded(sale, self.ledger.iter()) + amount > paid);
            }
            (Step::Receive(invoice, ..), _) if says("do not deliver again") || says("deliver only if") => {
                assert!(self.receipts(invoice).next().is_some(), "nobody has taken invoice {invoice}");
            }
            (Step::Receive(_, sale, paid), _) if says("refunds have left") => {
                assert!(paid - self.refunded(sale, self.ledger.iter()) < DUE);
            }
            _ => assert!(self.lost.is_some() && says("yet be sent again"), "{step:?} failed: {end:?}"),
        }
    }

    fn check_ledger(&self) {
        for (invoice, sale, paid) in self.sales() {
            assert!(self.payments_of_request(invoice).count() <= 1, "request {invoice} was paid twice");
            assert!(self.refunded(sale, self.ledger.iter()) <= paid, "the refunds exceed {sale}");
        }
    }

    /// The invoice, ID and amount of each of the customer's payments.
    fn sales(&self) -> impl DoubleEndedIterator<Item = (usize, PaymentId, u64)> {
        self.ledger.iter().filter_map(|it| {
            Some((
                str::from_utf8(it.reference()).ok()?.parse().ok()?,
                it.id(),
                it.paid_to(self.shop.public(), tollgate_payment::Asset::FOUNDING),
            ))
        })
    }

    fn payments_of_request(&self, invoice: usize) -> impl Iterator<Item = PaymentId> {
        self.sales().filter(move |it| (it.0, it.2) == (invoice, DUE)).map(|it| it.1)
    }

    fn receipts(&self, invoice: usize) -> impl Iterator<Item = &Payment> {
        let reference = self.shop.for_invoice(&invoice.to_string()).public().to_string();
        self.lost
            .iter()
            .flatten()
            .chain(&self.ledger)
            .filter(move |it| it.reference() == reference.as_bytes())
    }

    fn refunded<'a>(&self, sale: PaymentId, payments: impl Iterator<Item = &'a Payment>) -> u64 {
        payments
            .filter(|it| it.reference() == refund_reference(sale).as_bytes())
            .map(|it| it.paid_to(self.bob, tollgate_payment::Asset::FOUNDING))
            .sum()
    }
}

fn is_shop(name: &str) -> bool {
    name.starts_with("shop")
}

fn gain(key: PublicKey, payment: &Payment) -> i128 {
    let own = |coin: tollgate_payment::Input| i128::from(coin.amount.get()) * i128::from(coin.owner == key);
    payment.coins().map(own).sum::<i128>() - payment.inputs().map(own).sum::<i128>()
}

pub async fn read_feed(cluster: &TestCluster) -> Vec<Payment> {
    let (present, mut all) = (cluster.via(0).present().await.unwrap(), Vec::new());
    let mut feed =
        FeedReader::new(cluster.endpoints.clone(), FeedCursor::default(), OwnerFilter::default()).unwrap();
    let started = std::time::Instant::now();
    while !present.is_reached_by(feed.cursor()) {
        assert!(started.elapsed() < PATIENCE, "{:?}", feed.trouble());
        all.extend(feed.next().await.unwrap());
    }
    all.sort_by_key(|it| it.timestamp);
    all.into_iter().map(|it| SignedPayment::decode(it.signed).unwrap().into_payment()).collect()
}
