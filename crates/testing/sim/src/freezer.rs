//! Freezes and thaws owners during the storm, by taking each order to every shard as a node does, and checks what shards accept.
//!
//! After the storm it thaws everybody. So a payment that was told `frozen` must be decided in the end, like any other.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tollgate_lane::{FreezeStep, Op, ShardReply, Write};
use tollgate_payment::{Asset, FreezeAction, FreezeOrder, Input, Payment, PaymentKind, PublicKey};

use crate::script::Condition;
use crate::server::SimInput;
use crate::world::{Event, World};

const REPEAT_AFTER: Duration = Duration::from_millis(300);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// It tells the freezer's tags from the registrar's.
pub const FIRST_TAG: u64 = 1 << 63;
/// The only asset that allows seizure.
pub const SEIZABLE: &str = "EUR";

#[derive(Default)]
pub struct Freezer {
    orders: Vec<FreezeOrder>,
    /// The first is on its way, and the shards below `at` have taken it.
    steps: VecDeque<FreezeStep>,
    at: u32,
    /// It changes with each of those, which tells a late answer from one to the present request.
    answers: u64,
    /// The number of the last order that every shard has begun, and of the last that any may have finished.
    begun_everywhere: usize,
    finished_somewhere: usize,
    has_thawed_everybody: bool,
}

impl Freezer {
    /// # Panics
    /// If an order forbids the payment, which a shard has just accepted.
    pub fn check_accepted(&self, payment: &Payment) {
        let is_seizure = payment.kind() == PaymentKind::Seize;
        let allowing = if is_seizure { FreezeAction::Freeze } else { FreezeAction::Thaw };
        assert!(
            !is_seizure || payment.first_asset().code() == SEIZABLE.as_bytes(),
            "{payment:?} is in an asset that allows none"
        );
        for Input { owner, asset, .. } in payment.inputs() {
            let counts = |&(number, it): &(usize, &FreezeOrder)| {
                let last =
                    if it.action == allowing { self.finished_somewhere } else { self.begun_everywhere };
                number < last && it.asset == asset && it.owners.contains(&owner)
            };
            let last = self.orders.iter().enumerate().rfind(counts);
            let is_allowed = last.map_or(!is_seizure, |(_, it)| it.action == allowing);
            assert!(is_allowed, "{payment:?} took a coin of {owner}, whose last order is {last:?}");
        }
    }

    /// A deposed leader may know nothing of a thaw, so this is all that `frozen` proves.
    pub fn has_named(&self, payment: &Payment) -> bool {
        let freezes = || self.orders.iter().filter(|it| it.action == FreezeAction::Freeze);
        payment
            .inputs()
            .any(|input| freezes().any(|it| it.asset == input.asset && it.owners.contains(&input.owner)))
    }

    /// Returns its number.
    fn begin(&mut self, action: FreezeAction, asset: Asset, owners: impl Iterator<Item = u8>) -> u32 {
        let owners = Vec::from_iter(owners.map(|it| PublicKey([it; 32]))).try_into().expect("there are some");
        let serial = self.orders.len() as u32 + 1;
        self.orders.push(FreezeOrder { asset, serial, action, reference: String::new(), owners });
        self.steps.push_back(FreezeStep::Begin(serial, self.orders[serial as usize - 1].clone()));
        serial
    }
}

impl World {
    pub fn start_freezing(&mut self) {
        self.plan_freezer(Duration::ZERO);
    }

    fn plan_freezer(&mut self, after: Duration) {
        self.freezer.answers += 1;
        self.event_queue.plan(after, Event::Freeze(self.freezer.answers));
    }

    /// Sends the present step, unless it has been answered since this was planned.
    pub fn run_freezer(&mut self, answers: u64) {
        if answers != self.freezer.answers || !(self.is_in_storm || self.freezer.has_thawed_everybody) {
            return;
        }
        if self.is_in_storm && self.freezer.steps.is_empty() {
            self.draw_orders();
        }
        let Some(step) = self.freezer.steps.front().cloned() else { return };
        if let Some(server) = self.any_running() {
            if let FreezeStep::Finish(number) = step {
                self.freezer.finished_somewhere = number as usize;
            }
            let write = Op::Write(Write::Freeze { at: self.freezer.at, step: Box::new(step) });
            self.feed(server, 0, SimInput::AskShard(FIRST_TAG + answers, Box::new(write)));
        }
        self.event_queue.plan(REPEAT_AFTER, Event::Freeze(answers));
    }

    /// Several may be begun before the first is finished.
    fn draw_orders(&mut self) {
        let (mut last, assets) = (0, [Asset::FOUNDING, SEIZABLE.parse().expect("it is a code")]);
        for _ in 0..self.rng.pick(&[1, 1, 2, 3]) {
            let (action, most) = self.rng.pick(&[(FreezeAction::Freeze, 80), (FreezeAction::Thaw, 160)]);
            let (asset, count) = (self.rng.pick(&assets), self.rng.number(1..=most));
            last = self.freezer.begin(action, asset, (0..count).map(|_| self.rng.bits() as u8));
        }
        self.freezer.steps.push_back(FreezeStep::Finish(last));
    }

    pub fn freezer_is_answered(&mut self, tag: u64, reply: Option<ShardReply>) {
        let Some(ShardReply::Freezes { up_to, progress, .. }) =
            reply.filter(|_| tag == FIRST_TAG + self.freezer.answers)
        else {
            return;
        };
        let (freezer, mut pause) = (&mut self.freezer, Duration::ZERO);
        freezer.at = up_to.wrapping_add(1);
        match *freezer.steps.front().expect("one was sent") {
            FreezeStep::Begin(number, _) if freezer.at == 0 => freezer.begun_everywhere = number as usize,
            FreezeStep::Begin(..) => {}
            FreezeStep::Finish(number) => {
                let mut frozen = BTreeSet::new();
                freezer.orders[..number as usize].iter().for_each(|it| it.apply_to(&mut frozen));
                assert_eq!(
                    (progress.finished, progress.frozen as usize),
                    (number, frozen.len()),
                    "a shard has missed an order"
                );
            }
        }
        if freezer.at == 0 {
            freezer.steps.pop_front();
            self.note("freezes: every shard took a step");
            pause = if self.is_in_storm { self.rng.up_to(LONGEST_PAUSE) } else { pause };
        }
        self.plan_freezer(pause);
    }

    pub fn everybody_thawed(&mut self) -> Condition {
        if !self.freezer.orders.is_empty() && !std::mem::replace(&mut self.freezer.has_thawed_everybody, true)
        {
            for asset in BTreeSet::from_iter(self.freezer.orders.iter().map(|it| it.asset)) {
                self.freezer.begin(FreezeAction::Thaw, asset, 0..=u8::MAX);
            }
            self.freezer.steps.push_back(FreezeStep::Finish(self.freezer.orders.len() as u32));
            self.plan_freezer(Duration::ZERO);
        }
        self.freezer.steps.front().map_or(Ok(()), |step| Err(format!("a shard has not taken {step:?}")))
    }
}
