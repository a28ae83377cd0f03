//! Seeing one payment through: claim the inputs that are not at home, commit at home, settle.
//!
//! The one rule that keeps coins safe: **a claim is released only when its ticket can never commit.** That
//! is so if Commit was never sent for the ticket, if the home says that the ticket is dead, or if the home
//! shows that the payment can never be accepted. Any other refusal proves nothing, since a delayed copy of
//! the Commit may still land; then we ask the home to abort first.

use smallvec::SmallVec;
use tollgate_ledger::{Obstacle, Op, Read, Reply, Ticket, Write};
use tollgate_payment::{CoinId, Payment, PaymentId, RejectReason, Rejection, Retry, RetryReason, Verdict};
use tollgate_probe::{Bug, planted, reached};

/// What an attempt needs from around it.
pub trait World {
    /// A ticket that has never been used.
    fn ticket(&mut self) -> Ticket;
    /// A guess at whether one shard has both IDs. A wrong guess costs time and nothing else.
    fn together(&self, one: &PaymentId, other: &PaymentId) -> bool;
    fn emit(&mut self, effect: Effect);
}

/// Which request a reply is to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Call {
    Claim { ticket: Ticket, input: u16 },
    Commit(Ticket),
    Abort(Ticket),
    Read,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Effect {
    /// Deliver this until it is answered or no longer [wanted](Attempt::wants).
    Ask { call: Call, op: Op, empty_handed: bool },
    /// Send this once. If it is lost, the shard will resolve the claim by itself.
    Tell(Write),
    /// Another payment spent this coin.
    Contested { coin: CoinId, spender: PaymentId },
    /// The attempt is over.
    Answer(Verdict),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Attempt {
    payment: Payment,
    ticket: Ticket,
    inputs: SmallVec<[Hold; 16]>,
    /// Claims that are asked for and not yet granted.
    awaited: u16,
    stage: Stage,
    /// What to blame if the time runs out.
    delay: RetryReason,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Hold {
    /// The Commit will take it.
    AtHome,
    Wanted,
    Asked,
    Granted,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    Claiming,
    Committing,
    Aborting(Next),
    /// This input is spent. The home must say whether by this very payment.
    Confirming(u16),
    Over,
}

/// What follows letting go.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Next {
    /// Take a new ticket. If an input is named, claim it first and alone, so as to wait for it empty-handed.
    Again(Option<u16>),
    Confirm(u16),
    Answer(Verdict),
}

impl Attempt {
    pub fn begin(payment: Payment, world: &mut impl World) -> Self {
        let (ticket, inputs, delay) = (Ticket::default(), SmallVec::new(), RetryReason::NoMajority);
        let mut attempt = Self { payment, ticket, inputs, awaited: 0, stage: Stage::Claiming, delay };
        attempt.start(None, world);
        attempt
    }

    pub fn payment(&self) -> PaymentId {
        self.payment.id()
    }

    /// Whether the call is still worth sending.
    pub fn wants(&self, call: Call) -> bool {
        match (call, self.stage) {
            (Call::Claim { ticket, input }, Stage::Claiming) => {
                ticket == self.ticket && self.inputs[usize::from(input)] == Hold::Asked
            }
            (Call::Commit(ticket), Stage::Committing) | (Call::Abort(ticket), Stage::Aborting(_)) => {
                ticket == self.ticket
            }
            (Call::Read, Stage::Confirming(_)) => true,
            _ => false,
        }
    }

    /// Takes the reply to a call. One that is no longer wanted is ignored.
    pub fn hear(&mut self, call: Call, reply: Reply, world: &mut impl World) {
        if !self.wants(call) {
            return;
        }
        match (call, reply, self.stage) {
            (Call::Claim { input, .. }, Reply::Granted, _) => self.granted(input, world),
            (_, Reply::Accepted, _) => self.accepted(world),
            (Call::Claim { input, .. }, Reply::Refused { obstacle, .. }, _) => {
                let next = match obstacle {
                    Obstacle::Spent { spender: None } => Next::Confirm(input),
                    _ => self.facing(input, obstacle, world),
                };
                self.let_go(next, world);
            }
            (Call::Claim { .. }, Reply::Busy(reason), _) => self.let_go(retry(reason), world),
            (Call::Commit(_), Reply::Refused { input, obstacle }, _) => {
                match self.facing(input, obstacle, world) {
                    next if obstacle.is_final() => self.let_go(next, world),
                    next => self.abort(next, world),
                }
            }
            (Call::Commit(_), Reply::Busy(reason), _) => self.abort(retry(reason), world),
            (Call::Commit(_), Reply::Dead { .. }, _) => {
                reached("attempt: the ticket was dead");
                self.let_go(Next::Again(None), world);
            }
            (Call::Abort(_), Reply::Dead { .. }, Stage::Aborting(next)) => self.let_go(next, world),
            (Call::Read, Reply::NotFound, Stage::Confirming(input)) => {
                self.end(rejected(RejectReason::InputSpent, input), world);
            }
            (Call::Abort(_) | Call::Read, Reply::Busy(reason), _) => self.end(deferred(reason), world),
            (_, Reply::Elsewhere, _) => {}
            _ => panic!("{reply:?} is no reply to {call:?}"),
        }
    }

    /// Ends the attempt with the outcome open. Claims that may yet be committed are left to the resolver.
    pub fn give_up(&mut self, world: &mut impl World) {
        match self.stage {
            Stage::Claiming => self.let_go(retry(self.delay), world),
            Stage::Aborting(Next::Answer(verdict)) => self.end(verdict, world),
            Stage::Over => {}
            _ => self.end(deferred(self.delay), world),
        }
    }

    fn start(&mut self, first: Option<u16>, world: &mut impl World) {
        let home = self.payment.id();
        let hold = |input: tollgate_payment::Input| match world.together(&input.coin.payment, &home) {
            true => Hold::AtHome,
            false => Hold::Wanted,
        };
        self.inputs = self.payment.inputs().map(hold).collect();
        (self.ticket, self.awaited, self.stage) = (world.ticket(), 0, Stage::Claiming);
        match first {
            Some(input) => self.claim(input, true, world),
            None => self.advance(world),
        }
    }

    /// With no claim outstanding: claims the rest together, or commits.
    fn advance(&mut self, world: &mut impl World) {
        let claims = self.inputs.iter().filter(|&&hold| hold != Hold::AtHome).count();
        for input in 0..self.payment.input_count() {
            if self.inputs[usize::from(input)] == Hold::Wanted {
                self.claim(input, claims == 1, world);
            }
        }
        if self.awaited == 0 {
            self.stage = Stage::Committing;
            let (payment, ticket, claimed) =
                (self.payment.clone(), self.ticket, self.granted_inputs().collect());
            let op = Op::Write(Write::Commit { payment, ticket, claimed });
            world.emit(Effect::Ask { call: Call::Commit(ticket), op, empty_handed: claims == 0 });
        }
    }

    fn claim(&mut self, input: u16, empty_handed: bool, world: &mut impl World) {
        self.inputs[usize::from(input)] = Hold::Asked;
        self.awaited += 1;
        let (payment, ticket) = (self.payment.id(), self.ticket);
        let op = Op::Write(Write::Claim { payment, ticket, input: self.payment.input(input) });
        world.emit(Effect::Ask { call: Call::Claim { ticket, input }, op, empty_handed });
    }

    fn granted(&mut self, input: u16, world: &mut impl World) {
        self.inputs[usize::from(input)] = Hold::Granted;
        self.awaited -= 1;
        if self.awaited == 0 {
            self.advance(world);
        }
    }

    /// If another attempt got there first, these claims are spent marks all the same.
    fn accepted(&mut self, world: &mut impl World) {
        for input in self.granted_inputs() {
            world.emit(Effect::Tell(Write::Settle { coin: self.payment.input(input).coin }));
        }
        self.end(Verdict::Accepted, world);
    }

    fn facing(&mut self, input: u16, obstacle: Obstacle, world: &mut impl World) -> Next {
        match obstacle {
            Obstacle::Invalid(reason) => Next::Answer(rejected(reason, input)),
            Obstacle::Spent { spender } => {
                let coin = self.payment.input(input).coin;
                spender.into_iter().for_each(|spender| world.emit(Effect::Contested { coin, spender }));
                Next::Answer(rejected(RejectReason::InputSpent, input))
            }
            Obstacle::Stray => {
                reached("attempt: an input had left home");
                Next::Again(Some(input))
            }
            Obstacle::Held { .. } => {
                reached("attempt: gave way to a holder");
                self.delay = RetryReason::InputHeld;
                Next::Again(Some(input))
            }
            Obstacle::ParentUnseen => retry(RetryReason::ParentUnseen),
        }
    }

    /// For a ticket whose Commit was sent and may yet land.
    fn abort(&mut self, next: Next, world: &mut impl World) {
        if self.granted_inputs().next().is_none() || planted(Bug::TrustBusy) {
            return self.let_go(next, world);
        }
        reached("attempt: aborted");
        self.stage = Stage::Aborting(next);
        let op = Op::Write(Write::Abort { payment: self.payment.id(), ticket: self.ticket });
        world.emit(Effect::Ask { call: Call::Abort(self.ticket), op, empty_handed: false });
    }

    /// For a ticket that can never commit, or that has nothing to release.
    fn let_go(&mut self, next: Next, world: &mut impl World) {
        for input in self.granted_inputs() {
            world.emit(Effect::Tell(Write::Release {
                coin: self.payment.input(input).coin,
                ticket: self.ticket,
            }));
        }
        self.inputs.fill(Hold::Wanted);
        match next {
            Next::Again(first) => self.start(first, world),
            Next::Confirm(input) => {
                self.stage = Stage::Confirming(input);
                let op = Op::Read(Read::Status(self.payment.id()));
                world.emit(Effect::Ask { call: Call::Read, op, empty_handed: true });
            }
            Next::Answer(verdict) => self.end(verdict, world),
        }
    }

    fn end(&mut self, verdict: Verdict, world: &mut impl World) {
        self.stage = Stage::Over;
        world.emit(Effect::Answer(verdict));
    }

    fn granted_inputs(&self) -> impl Iterator<Item = u16> {
        (0..).zip(&self.inputs).filter(|(_, hold)| **hold == Hold::Granted).map(|(input, _)| input)
    }
}

/// When a client should come back.
pub(crate) fn retry_later(reason: RetryReason) -> Retry {
    let after_ms = match reason {
        RetryReason::InputHeld | RetryReason::ParentUnseen => 50,
        RetryReason::ShuttingDown | RetryReason::NotValidating => 50,
        RetryReason::Overloaded | RetryReason::RateLimited | RetryReason::NoMajority => 200,
        RetryReason::LedgerFull => 5000,
    };
    Retry { reason, after_ms }
}

fn deferred(reason: RetryReason) -> Verdict {
    Verdict::Retry(retry_later(reason))
}

fn retry(reason: RetryReason) -> Next {
    Next::Answer(deferred(reason))
}

fn rejected(reason: RejectReason, input: u16) -> Verdict {
    Verdict::Rejected(Rejection { reason, input: Some(input) })
}
