//! The soak's clients. Each panics at the first answer that contradicts an earlier one.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use rand::{random_range, random_ratio};
use tokio::time::sleep;
use tollgate_client::feed::{FeedCursor, FeedReader, OwnerFilter};
use tollgate_client::{Client, CoinState, Endpoint, Error, FoundPayment, PaymentState};
use tollgate_payment::{Draft, Expiry, Input, Ledger, PaymentId, Placement, SecretKey, SignedPayment};

use crate::support::*;

pub type Timestamps = HashMap<PaymentId, u64>;

pub fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

/// A payment that has had its final answer.
#[derive(Clone)]
pub struct Outcome {
    pub signed: SignedPayment,
    pub is_accepted: bool,
}

#[derive(Default)]
pub struct Record {
    pub outcomes: Mutex<Vec<Outcome>>,
    pub is_stopping: AtomicBool,
    /// Once this is set, a reader of the feed ends when it has everything up to this time.
    pub feed_until_us: AtomicU64,
}

impl Record {
    /// Checks random payments, half of them among the most recent, where the horizon is.
    pub async fn keep_checking(self: Arc<Self>, client: Client) {
        while !self.is_stopping.load(Relaxed) {
            sleep(Duration::from_millis(40)).await;
            if let Some(outcome) = self.any_outcome() {
                outcome.check(&client, false).await;
            }
        }
    }

    fn any_outcome(&self) -> Option<Outcome> {
        let outcomes = self.outcomes.lock().unwrap();
        let first = if rand::random() { 0 } else { outcomes.len().saturating_sub(4000) };
        (!outcomes.is_empty()).then(|| outcomes[random_range(first..outcomes.len())].clone())
    }

    /// Now and then the reader stops for a while, and starts again from its saved cursor.
    pub async fn read_feed(self: Arc<Self>, endpoints: Vec<Endpoint>, cursor: FeedCursor) -> Timestamps {
        let start = |cursor| FeedReader::new(endpoints.clone(), cursor, OwnerFilter::default()).unwrap();
        let (mut reader, mut fed) = (start(cursor), Timestamps::new());
        while !(1..=reader.complete_until()).contains(&self.feed_until_us.load(Relaxed)) {
            let before = reader.cursor().clone();
            for payment in reader.next().await.unwrap() {
                assert!(!before.has_passed(&payment), "{} is fed below a watermark", payment.id);
                assert_eq!(fed.insert(payment.id, payment.timestamp), None, "{} is fed twice", payment.id);
            }
            if random_ratio(1, 3000) {
                sleep(Duration::from_millis(random_range(0..4000))).await;
                reader = start(FeedCursor::from_bytes(&reader.cursor().to_bytes()).unwrap());
            }
        }
        fed
    }
}

impl Outcome {
    /// Asks about the payment in every way. Once the faults are over, the cluster `must_answer`.
    pub async fn check(&self, client: &Client, must_answer: bool) {
        let (signed, id, is_accepted) = (&self.signed, self.signed.id(), self.is_accepted);
        match client.status(id).await {
            Ok(state) => assert_eq!(state == PaymentState::Accepted, is_accepted, "{id} is now {state:?}"),
            Err(error) => assert!(!must_answer, "{id} has no status: {error}"),
        }
        match client.submit(signed).await {
            Ok(()) => assert!(is_accepted, "{id} had failed, and is now accepted"),
            Err(Error::Rejected(why)) => assert!(!is_accepted, "{id} was accepted, and is now {why:?}"),
            Err(_) => {}
        }
        if !must_answer || random_ratio(1, 8) {
            match client.payment(id).await {
                Ok(FoundPayment::Accepted { signed: found, .. }) => {
                    assert!(is_accepted && *found == *signed, "{id} has a wrong record")
                }
                Ok(found) => assert!(!is_accepted, "{id} was accepted, and reads back as {found:?}"),
                Err(error) => assert!(!must_answer, "{id} cannot be read back: {error}"),
            }
        }
        if let Some(input) = signed.payment().inputs().next().filter(|_| is_accepted)
            && let Ok(state) = client.coin(input).await
        {
            assert_eq!(state, CoinState::SpentOrMissing, "an input of {id}");
        }
    }
}

/// Spends its own coins in payments that expire within seconds. Half of its transfers race a rival.
pub struct Payer {
    /// One for a payment, and one for its rival.
    clients: [Client; 2],
    ledger: Ledger,
    owner: SecretKey,
    issuer: SecretKey,
    coins: Vec<Input>,
}

impl Payer {
    pub fn new(cluster: &TestCluster, clients: [Client; 2]) -> Self {
        let (owner, issuer) = (cluster.alice.clone(), cluster.issuer.clone());
        Self { clients, ledger: cluster.ledger, owner, issuer, coins: Vec::new() }
    }

    pub async fn pay(mut self, record: Arc<Record>) {
        while !record.is_stopping.load(Relaxed) {
            sleep(Duration::from_millis(random_range(0..120))).await;
            let rivals = self.next_rivals();
            let answers = join_all(rivals.iter().zip(&self.clients).map(decide)).await;
            let (first, winners) = (rivals[0].payment(), answers.iter().flatten().count());
            assert!(winners <= 1, "both {} and its rival were accepted", first.id());
            if winners == 0 {
                let is_expired = |answer: &Result<(), Error>| answer.as_ref().is_err_and(Error::is_expired);
                assert!(answers.iter().all(is_expired), "{} failed for no cause: {answers:?}", first.id());
                self.coins.extend(first.inputs());
            }
            for (signed, answer) in rivals.into_iter().zip(answers) {
                let outputs = if answer.is_ok() { signed.payment().output_count() } else { 0 };
                self.coins.extend((0..outputs).map(|index| signed.payment().spend(index)));
                record.outcomes.lock().unwrap().push(Outcome { signed, is_accepted: answer.is_ok() });
            }
        }
    }

    /// One mint, or one or two transfers of the same coins.
    fn next_rivals(&mut self) -> Vec<SignedPayment> {
        if self.coins.len() < 10 || random_ratio(1, 40) {
            let outputs = vec![to(&self.owner, 1000); random_range(1..40)];
            return vec![self.sign(Draft::mint(rand::random(), outputs))];
        }
        let count = if random_ratio(1, 15) { self.coins.len().min(400) } else { random_range(1..5) };
        let take = |_| self.coins.swap_remove(random_range(0..self.coins.len()));
        let inputs = Vec::from_iter((0..count).map(take));
        let reversed = Vec::from_iter(inputs.iter().rev().copied());
        [inputs, reversed].into_iter().take(random_range(1..=2)).map(|it| self.transfer(it)).collect()
    }

    fn transfer(&self, inputs: Vec<Input>) -> SignedPayment {
        let sum: u64 = inputs.iter().map(|input| input.amount.get()).sum();
        let count = sum.min(random_range(if random_ratio(1, 15) { 100..400 } else { 1..4 }));
        let mut outputs = vec![to(&self.owner, sum / count); count as usize];
        outputs[0] = to(&self.owner, sum / count + sum % count);
        let placement = if rand::random() { Placement::Scatter } else { Placement::Follow };
        self.sign(Draft { nonce: rand::random(), placement, ..Draft::repeatable_transfer(inputs, outputs) })
    }

    /// Some payments have expired before they are sent.
    fn sign(&self, draft: Draft) -> SignedPayment {
        let lifetime_s = [0, 1, 1, 2, 4, 8, 30][random_range(0..7)];
        let expiry = Expiry((now_us() / 1_000_000) as u32 + lifetime_s - random_range(0..=1));
        draft.expiring(expiry).seal().unwrap().sign(&self.ledger, &[&self.owner, &self.issuer]).unwrap()
    }
}

async fn decide((payment, client): (&SignedPayment, &Client)) -> Result<(), Error> {
    loop {
        match client.submit(payment).await {
            Err(Error::InDoubt(_)) => {}
            answer => return answer,
        }
    }
}
