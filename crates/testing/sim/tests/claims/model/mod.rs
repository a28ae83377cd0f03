//! The model: the states of a few attempts and shards, and the transitions between them.
//!
//! A shard takes a request in one step, as its log makes it. A request once sent may arrive at any later
//! time, any number of times, or never, so a validator's crash or pause needs no step of its own. A reply
//! is heard at once or lost, since to hear it late is only to send the next request late. Grants are the exception:
//! one may be overtaken by the home's answer to an Offer, or arrive when its ticket has been given up. That covers a quiet Claim,
//! whose reply is withheld for any time or for good.
//!
//! The memory of a home's leader needs no state either. After any eviction, split or election it holds some of the
//! Offers and grants that were sent, so the home may act on those at any time.
//!
//! In a case with expiry, each shard's time may pass it at any step, whatever the other shards' times are. That
//! covers every way in which clocks can be wrong. The horizon of its home may then pass it too, as soon as every shard
//! has finished with it, and very late requests arrive after that.

pub mod batches;

use std::collections::BTreeSet;
use std::sync::Arc;

use stateright::{Model, Property};
use tollgate_ledger::{Grant, Obstacle, Offers, Op, Read, ShardReply, ShardRequest, Ticket, Waiting, Write};
use tollgate_payment::{CoinId, Expiry, Input, Payment, PaymentId, RetryReason, Verdict};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{ClientId, Now, Timestamp};
use tollgate_validator::{Attempt, AttemptContext, CallKind, Effect};

use crate::shard::ModelShard;

pub struct ModelCase {
    pub shards: Vec<ModelShard>,
    /// Each coin, with the timestamp of its parent.
    pub coins: Vec<(Input, Timestamp)>,
    /// Each validator's payment, and whether it takes the first two slots for one shard.
    pub submissions: Vec<(Payment, bool)>,
    /// How many times in all a validator may go on with a new ticket.
    pub spare_tickets: u64,
    /// Whether the first payment may expire. Its rivals outlive it unless their expiry is the same.
    pub has_expiry: bool,
    /// Whether first attempts offer their Commits.
    pub offers: bool,
    /// Whether the first validator may once go back in time with its memory.
    pub reverts: bool,
    /// Whether the validator hears no grant at all, and no shard resolves a claim. Quiet Claims must need neither.
    pub is_quiet: bool,
    /// If a bit of a Commit may flip in its validator, the leader's test of a payment.
    pub flips: Option<fn(&Payment) -> bool>,
    /// How many of the first submissions begin in a [batch](batches), and not with an attempt.
    pub batched: usize,
    /// What the shards see of a ticket. Only the shortcuts of batches change it.
    pub sent_ticket: fn(Ticket) -> Ticket,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct ModelState {
    shards: Vec<Arc<ModelShard>>,
    validators: Vec<ModelValidator>,
    /// What the first validator may go back to.
    snapshot: Option<Box<ModelValidator>>,
    has_reverted: bool,
    /// Every operation that was ever sent, encoded.
    sent: BTreeSet<Arc<[u8]>>,
    /// Every grant that an offered Claim ever got.
    grants: BTreeSet<Grant>,
    tickets_drawn: u64,
    /// A status query for the first payment could have been answered `expired`, now or earlier.
    was_expired: bool,
    /// What the sealed file says of the first payment, once there is one.
    sealed_status: Option<ShardReply>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
enum ModelValidator {
    /// An attempt in progress, with the calls that it waits for.
    Attempting(Attempt, Vec<(CallKind, Arc<[u8]>)>),
    Answered(Verdict),
    /// The validator has answered `retry`, has run out of tickets, or has the payment in a batch.
    Gone,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Action {
    /// A request arrives, and its validator hears no reply.
    Arrive(Op),
    Reply(usize, CallKind, Op),
    /// A request arrives with another owner for its payment's output, and with the checksum that was made before.
    ArriveDamaged(Op),
    /// The validator hears a reply that was given earlier, or that changes nothing at the shard.
    Hear(usize, CallKind, ShardReply),
    /// A leader proposes an offered Claim, and its entry is then lost.
    LoseEntry(Grant),
    /// The shard is too busy for this copy of the request.
    Refuse(usize, CallKind),
    /// The shard's leader favours a rival or wants a new dry run. Allowing that at any time covers every rule of
    /// priority.
    Contest(usize, CallKind),
    GiveUp(usize),
    /// A shard has seen a ticket on a claim for too long, or a validator has heard a grant late, and asks the home.
    Resolve(CoinId, PaymentId, Ticket),
    RaiseFloor(PaymentId, Ticket),
    /// This shard's time passes the first payment's expiry.
    PassExpiry(usize),
    /// The first payment's home seals it, and forgets it.
    RaiseHorizon,
    Split,
    TakeSnapshot,
    Revert,
}

/// What one validator sees, and what it does.
struct ModelContext<'a> {
    validator: usize,
    joins_slots: bool,
    offers: bool,
    tickets_drawn: &'a mut u64,
    sent_ticket: fn(Ticket) -> Ticket,
    effects: Vec<Effect>,
}

impl AttemptContext for ModelContext<'_> {
    fn ticket(&mut self) -> Ticket {
        *self.tickets_drawn += 1;
        Ticket { time_us: *self.tickets_drawn, validator: self.validator as u64 }
    }

    fn together(&self, one: &PaymentId, other: &PaymentId) -> bool {
        one.slot() == other.slot() || (self.joins_slots && one.slot().max(other.slot()) == 1)
    }

    fn may_offer(&self, _: &Payment, _: usize) -> bool {
        self.offers
    }

    fn emit(&mut self, mut effect: Effect) {
        if let Effect::Tell(write) | Effect::Ask { op: Op::Write(write) | Op::Offer(write), .. } = &mut effect
            && let Write::Claim { ticket, .. }
            | Write::Commit { ticket, .. }
            | Write::Abort { ticket, .. }
            | Write::Release { ticket, .. } = write
        {
            *ticket = (self.sent_ticket)(*ticket);
        }
        self.effects.push(effect);
    }
}

fn encode(op: &Op) -> Arc<[u8]> {
    borsh::to_vec(op).unwrap().into()
}

fn decode(bytes: &[u8]) -> Op {
    borsh::from_slice(bytes).unwrap()
}

fn with_another_payee(payment: &Payment) -> Payment {
    let mut bytes = payment.submission().to_vec();
    let owner = payment.outputs_in_place().next().unwrap().owner().as_ptr().addr();
    bytes[owner - payment.submission().as_ptr().addr()] ^= 1;
    Payment::of_parts(payment.id(), bytes.into()).with_checksum(Some(payment.compute_checksum()))
}

impl ModelState {
    fn shard(&self, prefix: u32) -> usize {
        self.shards.iter().position(|shard| shard.range.contains_prefix(prefix)).unwrap()
    }

    fn read_shard(&self, read: Read) -> ShardReply {
        self.shards[self.shard(read.address().prefix())].state().read(&read)
    }

    /// Reads from the shard, or from the archive if the shard has forgotten the payment.
    fn read(&self, read: Read) -> ShardReply {
        match self.read_shard(read) {
            ShardReply::TooOld => self.sealed_status.expect("only what is sealed is forgotten"),
            reply => reply,
        }
    }

    fn write(&mut self, prefix: u32, write: &Write) -> ShardReply {
        let shard = self.shard(prefix);
        Arc::make_mut(&mut self.shards[shard]).change(|shard_state| shard_state.apply(write))
    }

    /// The Commit that the home makes of an Offer, if it is given every grant so far, each of them twice.
    fn gather(&self, offered: &Write) -> Option<Write> {
        let (mut offers, now, client) = (Offers::new(usize::MAX), Now::ZERO, ClientId(0));
        let waiting = Waiting { is_quiet: true, ..Waiting::default() };
        let request = ShardRequest { call: 0, client, waiting, op: Op::Offer(offered.clone()) };
        assert!(offers.offer(now, [request].into_iter().collect(), ()).is_none());
        let mut grants = self.grants.iter().flat_map(|&grant| [grant; 2]);
        grants.find_map(|grant| offers.grant(now, client, grant)).map(|it| it.commit())
    }

    /// `None` if the request is an Offer that still waits for a grant.
    fn perform(&mut self, op: &Op) -> Option<ShardReply> {
        Some(match op {
            &Op::Offer(Write::Claim { payment, ticket, input }) => {
                let reply = self.write(op.prefix(), &Write::Claim { payment, ticket, input });
                if let ShardReply::Claimed { watermark } = reply {
                    self.grants.insert(Grant { payment, ticket, coin: input.coin, watermark });
                }
                reply
            }
            Op::Offer(commit) => self.write(op.prefix(), &self.gather(commit)?),
            Op::Grant(_) | Op::CommitOffer { .. } | Op::Renew { .. } | Op::Withdraw { .. } => {
                unreachable!("an attempt sends none of these")
            }
            Op::Read(read) => self.read_shard(*read),
            Op::Write(write) => self.write(op.prefix(), write),
            Op::DryRun(write) => match self.shards[self.shard(op.prefix())].state().judge(write, |_| false) {
                Ok(()) | Err(ShardReply::Refused { obstacle: Obstacle::Held { .. }, .. }) => {
                    ShardReply::Granted
                }
                Err(reply) => reply,
            },
        })
    }

    fn is_accepted(&self, payment: &Payment) -> bool {
        self.read(Read::Status(payment.id())) == ShardReply::Accepted
    }
}

impl ModelCase {
    /// Lets a validator act, perhaps on the reply to a call, and sends what it asks.
    fn act(
        &self,
        state: &mut ModelState,
        validator: usize,
        answered: Option<CallKind>,
        act: impl FnOnce(&mut Attempt, &mut ModelContext),
    ) {
        let ModelValidator::Attempting(mut attempt, mut calls) = state.validators[validator].clone() else {
            return;
        };
        let mut world = self.context(validator, &mut state.tickets_drawn);
        act(&mut attempt, &mut world);
        let effects = world.effects;
        // Any Claim that is left unanswered may be granted late. The validator then resolves it, which is `Action::Resolve`.
        for (call, op) in calls.extract_if(.., |(call, _)| !attempt.wants(*call)) {
            if let Op::Offer(Write::Claim { ticket, input, .. }) = decode(&op)
                && Some(call) != answered
                && planted(Bug::LateGrant)
            {
                state.sent.insert(encode(&Op::Write(Write::Release { coin: input.coin, ticket })));
            }
        }
        state.validators[validator] = ModelValidator::Attempting(attempt, calls);
        self.carry_out(state, validator, effects);
    }

    fn hear(&self, state: &mut ModelState, validator: usize, call: CallKind, reply: ShardReply) {
        self.act(state, validator, Some(call), |attempt, world| attempt.hear(call, reply, world));
    }

    fn context<'a>(&self, validator: usize, tickets_drawn: &'a mut u64) -> ModelContext<'a> {
        ModelContext {
            validator,
            joins_slots: self.submissions[validator].1,
            offers: self.offers,
            tickets_drawn,
            sent_ticket: self.sent_ticket,
            effects: Vec::new(),
        }
    }

    fn carry_out(&self, state: &mut ModelState, number: usize, effects: Vec<Effect>) {
        let (validator, most_tickets) =
            (&mut state.validators[number], self.submissions.len() as u64 + self.spare_tickets);
        if state.tickets_drawn > most_tickets {
            (state.tickets_drawn, *validator) = (most_tickets, ModelValidator::Gone);
        }
        for effect in effects {
            match (effect, &mut *validator) {
                (Effect::Ask { call, op, .. }, ModelValidator::Attempting(_, calls)) => {
                    calls.push((call, encode(&op)));
                    state.sent.extend(matches!(op, Op::Write(_) | Op::Offer(_)).then(|| encode(&op)));
                }
                (Effect::CommitOffer { after, .. }, ModelValidator::Attempting(_, calls)) => {
                    let [(_, op)] = &mut calls[..] else { panic!("only the Offer is outstanding") };
                    let Op::Offer(Write::Commit { payment, ticket, claimed, .. }) = decode(op) else {
                        panic!("the outstanding call is no Offer")
                    };
                    *op = encode(&Op::Write(Write::Commit { payment, ticket, claimed, after }));
                    state.sent.insert(op.clone());
                }
                (Effect::Tell(write), _) => _ = state.sent.insert(encode(&Op::Write(write))),
                (Effect::Answer(Verdict::Retry(_)), _) => *validator = ModelValidator::Gone,
                (Effect::Answer(verdict), _) => *validator = ModelValidator::Answered(verdict),
                (Effect::TooOld, _) => {
                    let is_listed = state.sealed_status == Some(ShardReply::Accepted);
                    *validator = ModelValidator::Answered(if is_listed {
                        Verdict::Accepted
                    } else {
                        Verdict::EXPIRED
                    });
                }
                (
                    Effect::Ask { .. }
                    | Effect::CommitOffer { .. }
                    | Effect::Contested { .. }
                    | Effect::Resolve(_)
                    | Effect::Withdraw { .. },
                    _,
                ) => {}
            }
        }
    }

    fn accepted<'a>(&'a self, state: &ModelState) -> Vec<&'a Payment> {
        let mut payments: Vec<_> = self.submissions.iter().map(|(payment, _)| payment).collect();
        payments.dedup();
        payments.retain(|payment| state.is_accepted(payment));
        payments
    }

    fn coins_are_sound(&self, state: &ModelState) -> bool {
        let accepted = self.accepted(state);
        let mut present = accepted.len() as u64;
        let all_or_nothing = self.coins.iter().all(|&(coin, _)| {
            let spends = |payment: &&&Payment| payment.inputs().any(|input| input == coin);
            let spenders: Vec<PaymentId> =
                accepted.iter().filter(spends).map(|payment| payment.id()).collect();
            let found = state.read(Read::Coin(coin));
            present += u64::from(found != ShardReply::Spent);
            match (&spenders[..], found) {
                ([], ShardReply::Present { .. }) | ([_], ShardReply::Spent) => true,
                (&[spender], ShardReply::Present { holder, .. }) => holder == Some(spender),
                _ => false,
            }
        });
        all_or_nothing && present == state.shards.iter().map(|shard| shard.state().coin_count()).sum::<u64>()
    }

    /// At the step that accepts a payment, its home's watermark is its timestamp.
    fn parents_come_first(&self, state: &ModelState) -> bool {
        self.accepted(state).iter().all(|payment| {
            let watermark = state.shards[state.shard(payment.id().prefix())].state().watermark();
            let is_spent = |coin| payment.inputs().any(|input| input == coin);
            self.coins.iter().all(|&(coin, parent)| !is_spent(coin) || parent < watermark)
        })
    }

    fn first_status(&self, state: &ModelState) -> ShardReply {
        state.read(Read::Status(self.submissions[0].0.id()))
    }

    fn answers_are_true(&self, state: &ModelState) -> bool {
        state.validators.iter().zip(&self.submissions).all(|(validator, (payment, _))| match validator {
            ModelValidator::Answered(Verdict::EXPIRED) => {
                state.read(Read::Status(payment.id())) == ShardReply::Expired && !state.is_accepted(payment)
            }
            ModelValidator::Answered(Verdict::Rejected(rejection)) => {
                let coin = payment.input(rejection.input.unwrap()).coin;
                let spends =
                    |rival: &&Payment| *rival != payment && rival.inputs().any(|input| input.coin == coin);
                self.accepted(state).iter().any(spends)
            }
            ModelValidator::Answered(_) => state.is_accepted(payment),
            ModelValidator::Attempting(..) | ModelValidator::Gone => true,
        })
    }
}

impl Model for ModelCase {
    type State = ModelState;
    type Action = Action;

    fn init_states(&self) -> Vec<ModelState> {
        let shards = self.shards.iter().cloned().map(Arc::new).collect();
        let mut state = ModelState {
            shards,
            validators: vec![ModelValidator::Gone; self.batched],
            snapshot: None,
            has_reverted: false,
            sent: BTreeSet::new(),
            grants: BTreeSet::new(),
            tickets_drawn: self.batched as u64,
            was_expired: false,
            sealed_status: None,
        };
        for (validator, (payment, _)) in self.submissions.iter().enumerate().skip(self.batched) {
            let mut world = self.context(validator, &mut state.tickets_drawn);
            let attempt = Attempt::begin(payment.clone(), &mut world);
            let effects = world.effects;
            state.validators.push(ModelValidator::Attempting(attempt, Vec::new()));
            self.carry_out(&mut state, validator, effects);
        }
        vec![state]
    }

    fn actions(&self, state: &ModelState, actions: &mut Vec<Action>) {
        for (number, validator) in state.validators.iter().enumerate() {
            let ModelValidator::Attempting(_, calls) = validator else { continue };
            actions.push(Action::GiveUp(number));
            for (call, op) in calls {
                actions.extend([Action::Reply(number, *call, decode(op)), Action::Refuse(number, *call)]);
                let wants_coins = !matches!(call, CallKind::Abort(_) | CallKind::Read);
                actions.extend(wants_coins.then_some(Action::Contest(number, *call)));
                match decode(op) {
                    Op::Offer(Write::Claim { ticket, input, .. }) => {
                        let grants =
                            state.grants.iter().filter(|it| (it.ticket, it.coin) == (ticket, input.coin));
                        let replies = grants.map(|grant| ShardReply::Claimed { watermark: grant.watermark });
                        actions.extend(replies.map(|reply| Action::Hear(number, *call, reply)));
                    }
                    // A leader says so of a ticket that is alive, if it is about to raise its floor.
                    Op::DryRun(Write::Commit { ticket, .. }) => {
                        actions.push(Action::Hear(number, *call, ShardReply::Dead { floor: ticket }))
                    }
                    Op::Write(Write::Commit { .. }) if self.offers => {
                        actions.push(Action::Hear(number, *call, ShardReply::NoOffer))
                    }
                    _ => {}
                }
            }
        }
        for op in state.sent.iter().map(|op| decode(op)) {
            if let Op::Write(Write::Claim { payment, ticket, input }) = op {
                let found = state.read(Read::Coin(input));
                let is_held = matches!(found, ShardReply::Present { holder, .. } if holder == Some(payment));
                actions.extend(is_held.then_some(Action::Resolve(input.coin, payment, ticket)));
            }
            if let Op::Offer(Write::Claim { payment, ticket, input }) = op {
                let (coin, watermark) =
                    (input.coin, state.shards[state.shard(op.prefix())].state().watermark());
                let grant = Grant { payment, ticket, coin, watermark };
                actions.extend(planted(Bug::EarlyGrant).then_some(Action::LoseEntry(grant)));
                let was_granted = state.grants.iter().any(|it| (it.ticket, it.coin) == (ticket, coin));
                actions.extend(was_granted.then_some(Action::Resolve(coin, payment, ticket)));
            }
            if let Op::Write(Write::Commit { ref payment, ticket, .. })
            | Op::Offer(Write::Commit { ref payment, ticket, .. }) = op
            {
                actions.push(Action::RaiseFloor(payment.id(), ticket));
            }
            if let (Op::Write(Write::Commit { .. }) | Op::Offer(Write::Commit { .. }), Some(_)) =
                (&op, self.flips)
            {
                actions.push(Action::ArriveDamaged(op.clone()));
            }
            actions.push(Action::Arrive(op));
        }
        if self.is_quiet {
            actions.retain(|action| {
                use {Action::*, CallKind::Claim};
                !matches!(action, Reply(_, Claim { .. }, _) | Hear(_, Claim { .. }, _) | Resolve(..))
            });
        }
        actions.extend((0..state.shards.len()).filter(|_| self.has_expiry).map(Action::PassExpiry));
        let is_finished = |shard: &Arc<ModelShard>| shard.finished_below() > self.submissions[0].0.expiry();
        if self.has_expiry && state.sealed_status.is_none() && state.shards.iter().all(is_finished) {
            actions.push(Action::RaiseHorizon);
        }
        actions.extend(state.shards[0].range.contains_prefix(1 << 16).then_some(Action::Split));
        if self.reverts && !state.has_reverted {
            actions.push(if state.snapshot.is_some() { Action::Revert } else { Action::TakeSnapshot });
        }
    }

    fn next_state(&self, before: &ModelState, action: Action) -> Option<ModelState> {
        let mut state = before.clone();
        match action {
            Action::Arrive(op) => _ = state.perform(&op),
            Action::ArriveDamaged(mut op) => {
                let (Op::Write(Write::Commit { payment, .. }) | Op::Offer(Write::Commit { payment, .. })) =
                    &mut op
                else {
                    unreachable!("only a Commit is damaged")
                };
                *payment = with_another_payee(payment);
                self.flips?(payment).then(|| state.perform(&op));
            }
            Action::Reply(validator, call, op) => {
                let reply = state.perform(&op)?;
                self.hear(&mut state, validator, call, reply);
            }
            Action::Hear(validator, call, reply) => self.hear(&mut state, validator, call, reply),
            Action::LoseEntry(grant) => _ = state.grants.insert(grant),
            Action::Refuse(validator, call) => {
                self.hear(&mut state, validator, call, ShardReply::Busy(RetryReason::Overloaded))
            }
            Action::Contest(validator, call) => {
                let refusal = ShardReply::Refused { input: 0, obstacle: Obstacle::Contested };
                self.hear(&mut state, validator, call, refusal);
            }
            Action::GiveUp(validator) => self.act(&mut state, validator, None, |attempt, world| {
                attempt.give_up(RetryReason::Overloaded, world)
            }),
            Action::Resolve(coin, _, ticket) if planted(Bug::Timer) => {
                state.sent.insert(encode(&Op::Write(Write::Release { coin, ticket })));
            }
            Action::Resolve(coin, payment, ticket) => {
                let write = match state.write(payment.prefix(), &Write::Abort { payment, ticket }) {
                    ShardReply::Accepted => Write::Settle { coin },
                    ShardReply::TooOld => return None,
                    _ => Write::Release { coin, ticket },
                };
                state.sent.insert(encode(&Op::Write(write)));
            }
            Action::RaiseFloor(payment, ticket) => {
                _ = state.write(payment.prefix(), &Write::RaiseFloor(ticket))
            }
            Action::PassExpiry(shard) => {
                let time = Timestamp((u64::from(self.submissions[0].0.expiry().0) + 1) * 1_000_000);
                state.write(state.shards[shard].range.first, &Write::AdvanceTime(time));
            }
            Action::RaiseHorizon => {
                let (first, status) = (self.submissions[0].0.id(), self.first_status(&state));
                let home = state.shard(first.prefix());
                state.sealed_status = Some(status);
                Arc::make_mut(&mut state.shards[home]).raise_horizon(Expiry(first.expiry().0 + 1));
            }
            Action::TakeSnapshot => {
                let is_attempting = matches!(state.validators[0], ModelValidator::Attempting(..));
                state.snapshot = is_attempting.then(|| state.validators[0].clone().into());
            }
            Action::Revert => (state.validators[0], state.has_reverted) = (*state.snapshot.take()?, true),
            Action::Split => {
                let new_shard = Arc::make_mut(&mut state.shards[0]).split(1 << 16);
                state.shards.push(Arc::new(new_shard));
            }
        }
        state.was_expired |= self.has_expiry && self.first_status(&state) == ShardReply::Expired;
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("a coin is free, or marked for its one spender", Self::coins_are_sound),
            Property::always("final answers are true", Self::answers_are_true),
            Property::always("a payment is later than its parents", Self::parents_come_first),
            Property::sometimes("the first wins", |case: &Self, state: &ModelState| {
                state.is_accepted(&case.submissions[0].0)
            }),
            Property::sometimes("the first is rejected", |_, state: &ModelState| {
                matches!(state.validators[0], ModelValidator::Answered(Verdict::Rejected(_)))
            }),
        ];
        if self.is_quiet {
            properties.push(Property::sometimes(
                "the first is answered and settled",
                |_, state: &ModelState| {
                    state.validators[0] == ModelValidator::Answered(Verdict::Accepted)
                        && state.shards.iter().all(|shard| shard.state().claim_count() == 0)
                },
            ));
        }
        if self.flips.is_some() {
            properties.push(Property::always(
                "outputs are as they were signed",
                |case: &Self, state: &ModelState| {
                    let is_paid = |it: &&Payment| {
                        matches!(state.read(Read::Coin(it.spend(0))), ShardReply::Present { .. })
                    };
                    case.accepted(state).iter().all(is_paid)
                },
            ));
        }
        if self.has_expiry {
            properties.extend([
                Property::always("`expired` is final", |case: &Self, state: &ModelState| {
                    !state.was_expired || case.first_status(state) == ShardReply::Expired
                }),
                Property::always("no claim is below the horizon", |case: &Self, state: &ModelState| {
                    let holds = |shard: &Arc<ModelShard>| {
                        shard.state().claims().any(|(_, holder)| holder == case.submissions[0].0.id())
                    };
                    state.sealed_status.is_none() || !state.shards.iter().any(holds)
                }),
                Property::sometimes("an accepted payment is forgotten", |_, state: &ModelState| {
                    state.sealed_status == Some(ShardReply::Accepted)
                }),
                Property::sometimes("the first expires", |_, state: &ModelState| {
                    state.validators[0] == ModelValidator::Answered(Verdict::EXPIRED)
                }),
            ]);
        }
        properties
    }
}
