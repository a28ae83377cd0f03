//! The requests that clients send: honest payments, and every kind of conflict and mistake.
//!
//! The workload is a series of *episodes*. Each is a few related requests, such as several rivals for one coin.

mod assets;
mod hostile;

use std::{collections::BTreeSet, time::Duration};

use tollgate_payment::{
    Amount, Asset, ClientRequest, Draft, Expiry, Input, Output, Payment, PaymentId, Placement, PublicKey,
    Sums,
};
use tollgate_topology::Timestamp;

use crate::{ledger_checker::LedgerChecker, rng::SimRng, wall_clocks::START};

/// The cluster's limit. Clocks are skewed by up to two hours, so a payment that is given half of this neither expires
/// nor is refused.
pub const MAX_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// A short life is about as long as a few retries.
const SHORT_LIFETIME: Duration = Duration::from_secs(4);

/// A request, and the delay after which a client will send it.
pub type Planned = (Duration, ClientRequest<Payment>);

/// Generates the requests of one episode, or `None` if the wallet has too few coins for it.
type Episode = fn(&mut SimWorkload) -> Option<Vec<Planned>>;

const EPISODES: &[Episode] = &[
    SimWorkload::pay,
    SimWorkload::pay,
    SimWorkload::pay_at_several_validators,
    SimWorkload::mint,
    SimWorkload::redeem,
    SimWorkload::rivals,
    SimWorkload::ring,
    SimWorkload::chain,
    SimWorkload::orphan,
    SimWorkload::misstate,
    SimWorkload::resend_eagerly,
    SimWorkload::doomed_rivals,
    SimWorkload::replay,
    SimWorkload::spend_again,
    SimWorkload::look_up,
    SimWorkload::expire_too_far_ahead,
];

/// Payments that all want the same coins.
pub struct Contest {
    pub coins: Vec<Input>,
    /// Each wants one of the coins, and has another input that it can never take.
    pub doomed: Vec<Payment>,
    /// Each wants all of the coins.
    pub valid: Vec<Payment>,
}

pub struct SimWorkload {
    rng: SimRng,
    menu: Vec<Episode>,
    scatter_share: f64,
    short_lived_share: f64,
    true_time: Timestamp,
    /// The time from which short lives count, while there are to be any.
    short_lives_from: Option<Timestamp>,
    /// Outputs of acknowledged payments, which no episode has used yet.
    wallet: Vec<Input>,
    /// Those that may be minted.
    assets: Vec<Asset>,
    made: Vec<Payment>,
    acknowledged: BTreeSet<PaymentId>,
}

impl SimWorkload {
    pub fn new(mut rng: SimRng) -> Self {
        let (menu, scatter_share) = (rng.menu(EPISODES), rng.pick(&[0.1, 0.5, 0.9]));
        Self {
            short_lived_share: rng.pick(&[0.0, 0.1, 0.4]),
            rng,
            menu,
            scatter_share,
            true_time: START,
            short_lives_from: None,
            wallet: Vec::new(),
            assets: vec![Asset::FOUNDING],
            made: Vec::new(),
            acknowledged: BTreeSet::new(),
        }
    }

    pub fn set_time(&mut self, true_time: Timestamp, short_lives_from: Option<Timestamp>) {
        (self.true_time, self.short_lives_from) = (true_time, short_lives_from);
    }

    pub fn episode(&mut self) -> Vec<Planned> {
        let episode = if self.wallet.len() < 8 { Self::mint } else { self.rng.pick(&self.menu) };
        episode(self).unwrap_or_default()
    }

    /// Adds an accepted payment's outputs to the wallet. Sometimes it returns reads that check that the payment is
    /// visible.
    pub fn acknowledged(&mut self, payment: &Payment) -> Vec<Planned> {
        if !self.acknowledged.insert(payment.id()) {
            return Vec::new();
        }
        self.wallet.extend((0..payment.output_count()).map(|index| payment.spend(index)));
        if self.rng.chance(0.3) { self.reads_about(payment) } else { Vec::new() }
    }

    /// Tries to spend every coin that ever existed, and asks for the status of every payment. Without this, no response
    /// might reveal a spent coin that became spendable again, or an unspent one that was lost.
    pub fn spend_everything(&mut self, ledger_checker: &LedgerChecker) -> Vec<Planned> {
        let (spent, unspent): (Vec<_>, Vec<_>) = ledger_checker.coins().partition(|(_, spent)| *spent);
        let mut plan: Vec<_> =
            ledger_checker.submitted().map(|payment| now(ClientRequest::Status(payment.id()))).collect();
        for coins in spent.chunks(1).chain(unspent.chunks(12)) {
            let inputs = coins.iter().map(|(input, _)| *input).collect();
            plan.push(submit(self.transfer(inputs)));
        }
        plan.iter_mut().for_each(|(delay, _)| *delay = self.rng.up_to(Duration::from_millis(50)));
        plan
    }

    pub fn new_mint(&mut self) -> Payment {
        let count = self.rng.number(1..=12);
        let (outputs, asset) = (self.share_out(1 << 32, count), self.any_asset());
        self.seal(Draft::mint(0, outputs.into_iter().map(|it| it.of(asset)).collect()))
    }

    fn mint(&mut self) -> Option<Vec<Planned>> {
        Some(vec![submit(self.new_mint())])
    }

    fn pay(&mut self) -> Option<Vec<Planned>> {
        let count = self.rng.pick(&[1, 1, 2, 2, 3, 5]);
        let inputs = self.take(count)?;
        Some(vec![submit(self.transfer(inputs))])
    }

    fn pay_at_several_validators(&mut self) -> Option<Vec<Planned>> {
        let (_, client_request) = self.pay()?.pop()?;
        let spread = self.rng.millis(0.1..=2000.0);
        Some((0..self.rng.number(2..=5)).map(|_| (self.rng.up_to(spread), client_request.clone())).collect())
    }

    fn redeem(&mut self) -> Option<Vec<Planned>> {
        let mut inputs = self.take(2)?;
        let count = self.rng.number(0..=1);
        let mut change = self.outputs_for(&inputs[..1], count);
        if inputs[0].asset != inputs[1].asset {
            self.wallet.extend(inputs.pop());
            change.clear();
        }
        Some(vec![submit(self.seal(Draft::repeatable_redeem(inputs, change)))])
    }

    /// Payments for one coin, some with coins of their own, and some sent twice.
    fn rivals(&mut self) -> Option<Vec<Planned>> {
        let contested_coin = self.take(1)?;
        let spread = self.rng.millis(0.1..=4000.0);
        let mut plan = Vec::new();
        for _ in 0..self.rng.pick(&[2, 2, 2, 3, 3, 5, 16]) {
            let own = self.rng.number(0..=2);
            let mut inputs = [contested_coin.clone(), self.take(own).unwrap_or_default()].concat();
            self.rng.shuffle(&mut inputs);
            let rival = ClientRequest::Submit(self.transfer(inputs));
            plan.extend((0..self.rng.number(1..=2)).map(|_| (self.rng.up_to(spread), rival.clone())));
        }
        Some(plan)
    }

    /// A cycle of payments, each of which shares an input with the next. This invites a deadlock.
    fn ring(&mut self) -> Option<Vec<Planned>> {
        let size = self.rng.number(2..=6);
        let coins = self.take(size)?;
        Some((0..size).map(|n| submit(self.transfer(vec![coins[n], coins[(n + 1) % size]]))).collect())
    }

    /// A chain of payments, each spending an output of the one before without waiting for it to be accepted. They are
    /// sent in order, reversed or shuffled.
    fn chain(&mut self) -> Option<Vec<Planned>> {
        let mut tip = self.take(1)?;
        let mut links = Vec::new();
        for _ in 0..self.rng.pick(&[2, 2, 3, 5, 12]) {
            let receipts = self.rng.number(0..=1);
            let inputs = [tip, self.take(receipts).unwrap_or_default()].concat();
            let link = self.transfer(inputs);
            tip = vec![link.spend(0)];
            links.push(link);
        }
        match self.rng.number(0..=2) {
            0 => links.reverse(),
            1 => self.rng.shuffle(&mut links),
            _ => {}
        }
        let gap = self.rng.millis(0.01..=500.0);
        Some(links.into_iter().zip(0..).map(|(link, n)| (gap * n, ClientRequest::Submit(link))).collect())
    }

    /// A child whose parent is never sent. It must not keep its other input from a later payment.
    fn orphan(&mut self) -> Option<Vec<Planned>> {
        let own = self.take(1)?[0];
        let mut inputs = vec![self.coin_without_parent(), own];
        self.rng.shuffle(&mut inputs);
        self.wallet.push(own);
        Some(vec![submit(self.transfer(inputs))])
    }

    fn misstate(&mut self) -> Option<Vec<Planned>> {
        let count = self.rng.number(1..=3);
        let mut inputs = self.take(count)?;
        self.wallet.extend(&inputs);
        let lie = self.rng.number(0..=count - 1);
        inputs[lie] = self.misstated(inputs[lie]);
        Some(vec![submit(self.transfer(inputs))])
    }

    /// Runs another episode, whose clients resend their requests without waiting for responses.
    fn resend_eagerly(&mut self) -> Option<Vec<Planned>> {
        let episode = self.rng.pick(&[Self::pay as Episode, Self::orphan, Self::ring]);
        let (plan, gap, copies) = (episode(self)?, self.rng.millis(2.0..=500.0), self.rng.pick(&[3, 6, 12]));
        let copy = |n: u32| {
            plan.iter().map(move |(delay, client_request)| (*delay + gap * n, client_request.clone()))
        };
        Some((0..copies).flat_map(copy).collect())
    }

    fn doomed_rivals(&mut self) -> Option<Vec<Planned>> {
        // Most of these are spent. A rival that wins with one that is not does no harm.
        let used: Vec<Input> = self.earlier_payment()?.inputs().collect();
        let coins = self.take(3)?;
        self.wallet.push(coins[2]);
        let Contest { doomed, valid, .. } = self.contest(coins, &used, 8);
        let spread = self.rng.millis(1.0..=3000.0);
        let payments = doomed.into_iter().chain(valid);
        Some(payments.map(|payment| (self.rng.up_to(spread), ClientRequest::Submit(payment))).collect())
    }

    /// Builds a contest for one to three of the unspent coins, or `None` if there are too few.
    pub fn contest_for(&mut self, mut unspent: Vec<Input>, spent: &[Input]) -> Option<Contest> {
        self.rng.shuffle(&mut unspent);
        unspent.truncate(self.rng.number(2..=4));
        (unspent.len() >= 2).then(|| self.contest(unspent, spent, 100))
    }

    /// The last of the coins is not contested. Doomed payments misstate its owner, amount or index.
    fn contest(&mut self, mut coins: Vec<Input>, spent: &[Input], most_doomed: usize) -> Contest {
        let (other, kinds) = (coins.pop().expect("there are two or more"), self.rng.menu(&[0, 1, 2]));
        let mut doomed = Vec::new();
        for _ in 0..self.rng.pick(&[1, 3, most_doomed]) {
            let flaw = match (self.rng.pick(&kinds), self.rng.try_pick(spent)) {
                (0, Some(spent)) => spent,
                (1, _) => self.misstated(other),
                _ => self.coin_without_parent(),
            };
            let mut inputs = vec![self.rng.pick(&coins), flaw];
            self.rng.shuffle(&mut inputs);
            // Take the lowest ID of several, in case a low ID gives a payment priority.
            doomed.extend((0..4).map(|_| self.transfer(inputs.clone())).min_by_key(Payment::id));
        }
        let spend = |_| {
            let mut inputs = coins.clone();
            self.rng.shuffle(&mut inputs);
            self.transfer(inputs)
        };
        let valid = (0..coins.len()).map(spend).collect();
        Contest { coins, doomed, valid }
    }

    /// Returns an output of a payment that is never submitted.
    fn coin_without_parent(&mut self) -> Input {
        let (nonce, outputs) = (self.rng.bits(), self.share_out(100, 1));
        Draft::mint(nonce, outputs).seal().expect("a mint is valid").spend(0)
    }

    fn misstated(&mut self, mut input: Input) -> Input {
        match self.rng.number(0..=2) {
            0 => input.owner.0[31] ^= 1,
            1 => input.amount = Amount::new(input.amount.get() + 1).expect("it is positive"),
            _ => input.coin.index += 100,
        }
        input
    }

    /// The payment is refused unless clocks are far ahead, and must then leave its coins to a later one.
    fn expire_too_far_ahead(&mut self) -> Option<Vec<Planned>> {
        let inputs = self.take(2)?;
        self.wallet.extend(&inputs);
        let outputs = self.outputs_for(&inputs, 1);
        let expiry = Expiry((self.true_time + 2 * MAX_LIFETIME).seconds() as u32);
        Some(vec![submit(self.seal_expiring(Draft::repeatable_transfer(inputs, outputs), expiry))])
    }

    fn replay(&mut self) -> Option<Vec<Planned>> {
        Some(vec![submit(self.earlier_payment()?)])
    }

    fn spend_again(&mut self) -> Option<Vec<Planned>> {
        let used: Vec<Input> = self.earlier_payment()?.inputs().collect();
        let input = self.rng.try_pick(&used)?;
        Some(vec![submit(self.transfer(vec![input]))])
    }

    fn look_up(&mut self) -> Option<Vec<Planned>> {
        let payment = self.earlier_payment()?;
        Some(self.reads_about(&payment))
    }

    fn reads_about(&mut self, payment: &Payment) -> Vec<Planned> {
        // One of the outputs, and the same with its index, its owner or its amount misstated.
        let output = (payment.output_count() > 0)
            .then(|| payment.spend(self.rng.number(0..=2) as u16 % payment.output_count()));
        let misstated = output.map(|it| match self.rng.number(0..=2) {
            0 => Input { coin: payment.id().coin(it.coin.index + 1), ..it },
            1 => Input { owner: PublicKey(it.owner.0.map(|byte| !byte)), ..it },
            _ => Input { amount: Amount::new(it.amount.get() ^ 1).unwrap_or(it.amount), ..it },
        });
        let coins = payment.inputs().take(2).chain(output).chain(misstated);
        coins.map(ClientRequest::Coin).chain([ClientRequest::Status(payment.id())]).map(now).collect()
    }

    /// Picks an earlier payment. It is usually a recent one, which may still be in flight.
    fn earlier_payment(&mut self) -> Option<Payment> {
        let reach = self.rng.pick(&[3, 20, usize::MAX]);
        self.rng.try_pick(&self.made[self.made.len().saturating_sub(reach)..])
    }

    fn take(&mut self, count: usize) -> Option<Vec<Input>> {
        (self.wallet.len() >= count).then(|| (0..count).map(|_| self.take_one()).collect())
    }

    fn take_one(&mut self) -> Input {
        let newest = self.wallet.len() - 1;
        let place = if self.rng.chance(0.2) { newest } else { self.rng.number(0..=newest) };
        self.wallet.swap_remove(place)
    }

    fn transfer(&mut self, mut inputs: Vec<Input>) -> Payment {
        let mut seen = BTreeSet::new();
        inputs.retain(|input| seen.insert(input.coin));
        let count = self.rng.pick(&[1, 2, 2, 2, 3]);
        let outputs = self.outputs_for(&inputs, count);
        let scatters = self.rng.chance(self.scatter_share);
        let placement = if scatters { Placement::Scatter } else { Placement::Follow };
        self.seal(Draft { placement, ..Draft::repeatable_transfer(inputs, outputs) })
    }

    /// Shares out each asset of the inputs.
    fn outputs_for(&mut self, inputs: &[Input], count: usize) -> Vec<Output> {
        let sums = Sums::from_iter(inputs.iter().map(Input::money));
        sums.iter()
            .flat_map(|(asset, sum)| {
                self.share_out(sum as u64, count).into_iter().map(move |it| it.of(asset))
            })
            .collect()
    }

    fn share_out(&mut self, total: u64, count: usize) -> Vec<Output> {
        let shares = (0..count as u64).filter_map(|n| Amount::new((total + n) / count as u64));
        shares.map(|amount| Output::new(PublicKey([self.rng.bits() as u8; 32]), amount)).collect()
    }

    fn seal(&mut self, draft: Draft) -> Payment {
        let end = match self.short_lives_from.filter(|_| self.rng.chance(self.short_lived_share)) {
            Some(from) => from + self.rng.up_to(SHORT_LIFETIME),
            None => self.true_time + MAX_LIFETIME / 2,
        };
        self.seal_expiring(draft, Expiry(end.seconds() as u32))
    }

    fn seal_expiring(&mut self, draft: Draft, expiry: Expiry) -> Payment {
        let payment =
            Draft { nonce: self.rng.bits(), expiry, ..draft }.seal().expect("the draft obeys the rules");
        self.made.push(payment.clone());
        payment
    }
}

fn now(client_request: ClientRequest<Payment>) -> Planned {
    (Duration::ZERO, client_request)
}

fn submit(payment: Payment) -> Planned {
    now(ClientRequest::Submit(payment))
}
