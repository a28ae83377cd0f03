//! The claim protocol for one payment: claim the inputs that are not at home, commit at home, then settle.
//!
//! This is two-phase commit. Claims are the prepare phase, and the decision is logged by the payment's home.
//!
//! The one rule that keeps coins safe: **a claim is released only when its ticket can never commit.** That
//! is so if the home says that the ticket is dead, or if a shard shows that the payment can never be accepted.
//! Otherwise we ask the home to abort first, since a delayed Commit may still land. That holds even if this
//! attempt remembers sending none: its machine may have been reverted or cloned with its memory.
//!
//! A first attempt **offers** its Commit: it goes out with the Claims, and the home takes it up when the inputs' shards
//! have granted them. That saves a hop. But an offered Commit may be accepted before the
//! validator has heard a single grant. Normally it is, since the shards keep the grants of [quiet](tollgate_ledger::Waiting::is_quiet) Claims to themselves.
//!
//! Once a payment has met a rival, each new ticket begins with a **dry run** of all its writes, which holds
//! nothing. A payment that cannot be accepted thus finds out without keeping a coin from one that can. Until it
//! meets a rival, a payment goes straight to its claims: a dry run waits for every parent, so with dry runs a
//! chain of payments would advance by only one payment for each round of Raft. The exception is a [cautious](Attempt::begin_cautiously) attempt.

use smallvec::SmallVec;
use tollgate_ledger::{MAX_OFFERED_CLAIMS, Obstacle, Op, Read, ShardReply, StaleTicket, Ticket, Write};
use tollgate_payment::{
    CoinId, Input, Payment, PaymentId, PaymentKind, RejectReason, Rejection, Retry, RetryReason, Verdict,
};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::Timestamp;

/// What an attempt needs from the validator that runs it.
pub trait AttemptContext {
    /// A ticket that this validator does not remember using.
    fn ticket(&mut self) -> Ticket;
    /// A guess at whether one shard has both IDs. A wrong guess costs time and nothing else.
    fn together(&self, one: &PaymentId, other: &PaymentId) -> bool;
    /// Whether the payment's first attempt, which has this many `claims`, should offer its Commit. Either answer is safe.
    fn may_offer(&self, payment: &Payment, claims: usize) -> bool;
    fn emit(&mut self, effect: Effect);
}

/// Which request a reply is to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum CallKind {
    /// The dry run of an input's Claim or, if no input is given, of the Commit.
    DryRun {
        ticket: Ticket,
        input: Option<u16>,
    },
    Claim {
        ticket: Ticket,
        input: u16,
    },
    Commit(Ticket),
    Abort(Ticket),
    Read,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Effect {
    /// Send this request until it is answered or no longer [wanted](Attempt::wants).
    Ask { call: CallKind, op: Op, empty_handed: bool, seniority: Option<Ticket>, is_slowed: bool },
    /// Every claim is granted, so the Offer is from now on an ordinary Commit with this `after`.
    CommitOffer { payment: PaymentId, ticket: Ticket, after: Timestamp },
    /// Send this once. If it is lost, the shard will resolve the claim by itself.
    Tell(Write),
    /// Ask the home what has become of this claim, and end it accordingly. That may outlast the attempt.
    Resolve(StaleTicket),
    /// The ticket is given up, but its Claim may still be waiting for this coin. Losing this costs only time.
    Withdraw { coin: CoinId, ticket: Ticket },
    /// Another payment spent this coin.
    Contested { coin: CoinId, spender: PaymentId },
    /// The attempt is over, and only the archive has the answer.
    TooOld,
    /// The attempt is over.
    Answer(Verdict),
}

/// Invariants, which are asserted after every step:
/// 1. While claiming, `awaited` is the number of inputs that are asked for, and is not zero.
/// 2. While committing, every input is granted or at home.
/// 3. Only a ticket that has met no rival is offered.
/// 4. While confirming, no input is claimed.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Attempt {
    payment: Payment,
    ticket: Ticket,
    /// True if the ticket's Commit went out with its Claims.
    is_offered: bool,
    /// The ticket under which the payment first met a rival, or passed a dry run. It is the payment's priority for a contested coin.
    seniority: Option<Ticket>,
    inputs: SmallVec<[Hold; 16]>,
    /// Claims, or their dry runs, that are asked for and not yet granted.
    awaited: u16,
    /// The highest watermark at which this ticket was granted a claim. The payment's timestamp will be above it.
    after: Timestamp,
    stage: AttemptStage,
    /// True if the attempt has lost time waiting for another payment's claim.
    met_holder: bool,
    /// True if a dry run has reported a slow log.
    is_slowed: bool,
    dry_run: DryRun,
    /// True if each ticket begins with a dry run even before the payment meets a rival.
    is_cautious: bool,
}

/// While one part of a dry run waits, the other coins may change hands. On a slow log a Claim that is made in vain
/// costs seconds, so such a dry run is repeated once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum DryRun {
    Prompt,
    HasWaited,
    Repeated,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Hold {
    /// The input is at home, so the Commit will take it without a claim.
    AtHome,
    InDryRun,
    Wanted,
    Asked,
    Granted,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum AttemptStage {
    DryRun {
        home_passed: bool,
    },
    Claiming,
    Committing,
    Aborting(Next),
    /// An input's shard has refused for good, but perhaps only because this very payment was accepted, so the home is
    /// being asked. The verdict here is given if the payment has neither been accepted nor expired there.
    Confirming(Verdict),
    Over,
}

/// What the attempt does after it has released its claims.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Next {
    /// Take a new ticket. If an input is named, it turned out not to be on the home shard, and must be claimed.
    Again(Option<u16>),
    Confirm(Verdict),
    Answer(Verdict),
}

impl Attempt {
    #[inline(always)]
    fn new(payment: Payment, world: &mut impl AttemptContext) -> Self {
        let (ticket, inputs, stage) = (Ticket::default(), SmallVec::new(), AttemptStage::Claiming);
        let mut attempt = Self {
            payment,
            ticket,
            is_offered: false,
            seniority: None,
            inputs,
            awaited: 0,
            after: Timestamp::ZERO,
            stage,
            met_holder: false,
            is_slowed: false,
            dry_run: DryRun::Prompt,
            is_cautious: false,
        };
        attempt.take_ticket(None, world);
        attempt
    }

    /// Begins with a dry run if the payment could hold one coin while it waits for another. That dry run makes no coin contested, so the
    /// attempt can still go straight to its claims if a parent is missing.
    pub fn begin_cautiously(payment: Payment, world: &mut impl AttemptContext) -> Self {
        let mut attempt = Self::new(payment, world);
        attempt.is_cautious =
            attempt.is_seizure() || (attempt.inputs.len() > 1 && attempt.inputs.contains(&Hold::Wanted));
        match attempt.is_cautious {
            true => attempt.start_with_dry_run(DryRun::Prompt, world),
            false => attempt.claim_at_once(world),
        }
        attempt
    }

    /// No owner signs a seizure, so anybody can send one for anybody's coins. It claims none until its home has passed a dry run.
    pub fn begin(payment: Payment, world: &mut impl AttemptContext) -> Self {
        if payment.kind() == PaymentKind::Seize {
            return Self::begin_cautiously(payment, world);
        }
        let mut attempt = Self::new(payment, world);
        attempt.claim_at_once(world);
        attempt
    }

    #[inline(always)]
    fn claim_at_once(&mut self, world: &mut impl AttemptContext) {
        let claims = self.inputs_that_are(Hold::Wanted).count();
        if (1..=MAX_OFFERED_CLAIMS).contains(&claims) && world.may_offer(&self.payment, claims) {
            self.is_offered = true;
            self.ask(CallKind::Commit(self.ticket), Op::Offer(self.commit(Hold::Wanted)), false, world);
        }
        self.advance(world);
    }

    fn is_seizure(&self) -> bool {
        self.payment.kind() == PaymentKind::Seize
    }

    pub fn payment(&self) -> PaymentId {
        self.payment.id()
    }

    /// Whether the present ticket's Commit went out with its Claims.
    pub(crate) fn is_offered(&self) -> bool {
        self.is_offered
    }

    /// Starts to fetch the payment into the cache, if settling its claims will read it.
    pub(crate) fn prefetch_payment(&self) {
        if self.is_offered || (self.stage == AttemptStage::Committing && self.inputs.contains(&Hold::Granted))
        {
            tollgate_ledger::prefetch(&self.payment.submission()[..]);
        }
    }

    /// Whether the call is still worth sending.
    pub fn wants(&self, call: CallKind) -> bool {
        match (call, self.stage) {
            (CallKind::DryRun { ticket, input }, AttemptStage::DryRun { home_passed }) => {
                let is_open = |input: u16| self.inputs[usize::from(input)] == Hold::InDryRun;
                ticket == self.ticket && input.map_or(!home_passed, is_open)
            }
            (CallKind::Claim { ticket, input }, AttemptStage::Claiming) => {
                ticket == self.ticket && self.inputs[usize::from(input)] == Hold::Asked
            }
            (CallKind::Commit(ticket), AttemptStage::Claiming) => ticket == self.ticket && self.is_offered,
            (CallKind::Commit(ticket), AttemptStage::Committing)
            | (CallKind::Abort(ticket), AttemptStage::Aborting(_)) => ticket == self.ticket,
            (CallKind::Read, AttemptStage::Confirming(_)) => true,
            _ => false,
        }
    }

    /// Handles the reply to a call. The reply to a call that is no longer wanted is ignored.
    pub fn hear(&mut self, call: CallKind, reply: ShardReply, world: &mut impl AttemptContext) {
        if !self.wants(call) {
            return;
        }
        match (call, self.discreet(reply), self.stage) {
            (_, ShardReply::NoOffer, _) if planted(Bug::TrustDrop) => self.let_go(Next::Again(None), world),
            (_, ShardReply::Elsewhere | ShardReply::NoOffer, _) => {}
            // The home answers an Offer only when it has every grant, and may do so before they have all arrived here.
            (CallKind::Commit(_), _, AttemptStage::Claiming) => {
                reached("attempt: the home answered before a grant arrived");
                self.overtaken(world);
                self.hear(call, reply, world);
            }
            (CallKind::DryRun { input, .. }, ShardReply::Granted | ShardReply::GrantedSlowly, _) => {
                self.is_slowed |= reply == ShardReply::GrantedSlowly;
                self.passed(input, world)
            }
            (CallKind::Claim { input, .. }, ShardReply::Claimed { watermark }, _) => {
                self.granted(input, watermark, world)
            }
            (_, ShardReply::Accepted, _) => self.accepted(world),
            // Only a shard that is far behind can have granted this ticket a claim, and it will resolve that itself.
            (_, ShardReply::TooOld, _) => {
                self.stage = AttemptStage::Over;
                world.emit(Effect::TooOld);
            }
            (_, ShardReply::Expired, _) => {
                reached("attempt: expired at home");
                self.let_go(Next::Answer(Verdict::EXPIRED), world);
            }
            (
                CallKind::Claim { input, .. } | CallKind::DryRun { input: Some(input), .. },
                ShardReply::Refused { obstacle, .. },
                _,
            )
            | (CallKind::DryRun { input: None, .. }, ShardReply::Refused { input, obstacle }, _) => {
                let next = match obstacle {
                    Obstacle::Spent { spender: None } => {
                        Next::Confirm(rejected(RejectReason::SpentOrMissing, input))
                    }
                    _ => self.facing(input, obstacle, world),
                };
                match obstacle {
                    // Only a spender's name shows that the payment can never be accepted.
                    Obstacle::Spent { spender: Some(_) } => self.let_go(next, world),
                    Obstacle::Spent { .. } if planted(Bug::TrustSpent) => self.let_go(next, world),
                    Obstacle::Held { .. } if planted(Bug::TrustRefusal) => self.let_go(next, world),
                    _ => self.abort(next, world),
                }
            }
            (CallKind::Claim { .. } | CallKind::DryRun { .. }, ShardReply::Busy(reason), _) => {
                self.abort(retry(reason), world)
            }
            (CallKind::Commit(_), ShardReply::Refused { input, obstacle }, _) => {
                match self.facing(input, obstacle, world) {
                    next if obstacle.is_final() => self.let_go(next, world),
                    next => self.abort(next, world),
                }
            }
            (CallKind::Commit(_), ShardReply::Busy(reason), _) => self.abort(retry(reason), world),
            (CallKind::Commit(_) | CallKind::DryRun { .. }, ShardReply::Dead { .. }, _) => {
                reached("attempt: the ticket was dead");
                self.let_go(Next::Again(None), world);
            }
            (CallKind::Abort(_), ShardReply::Dead { .. }, AttemptStage::Aborting(next)) => {
                self.let_go(next, world)
            }
            (CallKind::Read, ShardReply::NotFound, AttemptStage::Confirming(verdict)) => {
                self.end(verdict, world)
            }
            (CallKind::Abort(_) | CallKind::Read, ShardReply::Busy(reason), _) => {
                self.end(deferred(reason), world)
            }
            _ => panic!("{reply:?} is no reply to {call:?}"),
        }
        self.assert_invariants();
    }

    /// No owner signs a seizure, so its sender may only be guessing who owns a coin. A right guess must fare like a wrong one.
    #[inline]
    fn discreet(&self, reply: ShardReply) -> ShardReply {
        match reply {
            ShardReply::Refused { input, obstacle: Obstacle::Invalid(RejectReason::WrongAmount) }
                if self.is_seizure() =>
            {
                ShardReply::Refused { input, obstacle: Obstacle::Spent { spender: None } }
            }
            reply => reply,
        }
    }

    fn assert_invariants(&self) {
        // Counting at every grant would be quadratic for a wide payment.
        let is_narrow = self.inputs.len() <= MAX_OFFERED_CLAIMS;
        let count = |hold| self.inputs_that_are(hold).count();
        match self.stage {
            AttemptStage::Claiming => {
                assert!(self.awaited > 0, "an attempt with all its grants must commit");
                assert!(
                    !is_narrow || count(Hold::Asked) == usize::from(self.awaited),
                    "a claim was miscounted"
                );
                assert!(!self.is_offered || self.seniority.is_none(), "only a first attempt is offered");
            }
            AttemptStage::Committing => {
                assert_eq!(
                    count(Hold::Granted) + count(Hold::AtHome),
                    self.inputs.len(),
                    "an input is not granted"
                )
            }
            AttemptStage::Confirming(_) => assert_eq!(count(Hold::Granted), 0, "a claim was not released"),
            AttemptStage::DryRun { .. } | AttemptStage::Aborting(_) | AttemptStage::Over => {}
        }
    }

    /// Whether the ticket has passed a dry run that met a slow log, and is now claiming or committing.
    pub(crate) fn needs_more_time(&self) -> bool {
        self.is_slowed && matches!(self.stage, AttemptStage::Claiming | AttemptStage::Committing)
    }

    /// The messages that keep such a ticket's claims from being resolved early. A claim that is only asked for may have
    /// been made long ago, since its reply waits for a round in the archive.
    pub(crate) fn renewals(&self) -> impl Iterator<Item = Op> {
        let claims = self
            .needs_more_time()
            .then(|| self.inputs_that_are(Hold::Granted).chain(self.inputs_that_are(Hold::Asked)));
        let renew = |input| Op::Renew { coin: self.payment.input(input).coin, ticket: self.ticket };
        claims.into_iter().flatten().map(renew)
    }

    /// Handles a shard's notice that it has parked one of the attempt's writes, and may not answer before the deadline.
    pub(crate) fn note_wait(&mut self, notice: ShardReply, world: &mut impl AttemptContext) {
        self.met_holder |= notice == ShardReply::Parked { for_parent: false };
        if !matches!(self.stage, AttemptStage::DryRun { .. }) {
            return;
        }
        if notice == (ShardReply::Parked { for_parent: true })
            && self.seniority.is_none()
            && !self.is_seizure()
        {
            // Mere caution must not slow a chain down.
            self.is_cautious = false;
            self.let_go(Next::Again(None), world);
        } else if self.dry_run == DryRun::Prompt {
            self.dry_run = DryRun::HasWaited;
        }
    }

    /// What to tell the client of an attempt that has run out of time.
    pub(crate) fn cause_of_delay(&self, reason: RetryReason) -> RetryReason {
        match reason {
            RetryReason::Overloaded if self.met_holder => RetryReason::InputHeld,
            reason => reason,
        }
    }

    /// Ends the attempt with the outcome open. The home decides what becomes of its claims.
    pub fn give_up(&mut self, reason: RetryReason, world: &mut impl AttemptContext) {
        let reason = self.cause_of_delay(reason);
        if self.stage != AttemptStage::Over {
            let (payment, ticket) = (self.payment.id(), self.ticket);
            for input in self.inputs_that_are(Hold::Granted) {
                world.emit(Effect::Resolve(StaleTicket {
                    coin: self.payment.input(input).coin,
                    payment,
                    ticket,
                }));
            }
            self.withdraw(world);
        }
        match self.stage {
            AttemptStage::Aborting(Next::Answer(verdict)) => self.end(verdict, world),
            AttemptStage::Over => {}
            _ => self.end(deferred(reason), world),
        }
    }

    /// A Release names only a coin and a ticket, and a validator that is reverted or cloned with its memory can draw a ticket again.
    /// So a keyed hash of the payment goes into it, or a late Release could free a rival's claim.
    fn draw_ticket(&self, world: &mut impl AttemptContext) -> Ticket {
        // These take four bytes in a log entry.
        const HASH_BITS: u32 = 28;
        let Ticket { time_us, validator } = world.ticket();
        let id = u64::from_le_bytes(self.payment.id().0[8..16].try_into().expect("eight bytes"));
        Ticket { time_us, validator: validator ^ (id.wrapping_mul(validator | 1) >> (u64::BITS - HASH_BITS)) }
    }

    fn take_ticket(&mut self, stray: Option<u16>, world: &mut impl AttemptContext) {
        let home = self.payment.id();
        let hold = |(position, input): (u16, Input)| {
            let is_at_home = stray != Some(position) && world.together(&input.coin.payment, &home);
            if is_at_home { Hold::AtHome } else { Hold::Wanted }
        };
        self.inputs = (0..).zip(self.payment.inputs()).map(hold).collect();
        (self.ticket, self.awaited, self.stage) = (self.draw_ticket(world), 0, AttemptStage::Claiming);
    }

    fn start_with_dry_run(&mut self, kind: DryRun, world: &mut impl AttemptContext) {
        self.dry_run = kind;
        let (ticket, count) = (self.draw_ticket(world), self.payment.input_count());
        (self.ticket, self.awaited, self.stage) =
            (ticket, count, AttemptStage::DryRun { home_passed: false });
        self.inputs.fill(Hold::InDryRun);
        for input in 0..count {
            self.ask(
                CallKind::DryRun { ticket, input: Some(input) },
                Op::DryRun(self.claim_of(input)),
                true,
                world,
            );
        }
        self.ask(
            CallKind::DryRun { ticket, input: None },
            Op::DryRun(self.commit(Hold::InDryRun)),
            true,
            world,
        );
    }

    /// Handles a dry run that succeeded. Afterwards even the inputs at home are claimed, since otherwise the Commit
    /// would need them all to be free at one moment.
    fn passed(&mut self, input: Option<u16>, world: &mut impl AttemptContext) {
        match input {
            Some(input) => (self.inputs[usize::from(input)], self.awaited) = (Hold::Wanted, self.awaited - 1),
            None => self.stage = AttemptStage::DryRun { home_passed: true },
        }
        if self.awaited == 0 && self.stage == (AttemptStage::DryRun { home_passed: true }) {
            if self.is_slowed && self.dry_run == DryRun::HasWaited {
                return self.start_with_dry_run(DryRun::Repeated, world);
            }
            reached("attempt: passed a dry run");
            self.seniority.get_or_insert(self.ticket);
            self.stage = AttemptStage::Claiming;
            self.advance(world);
        }
    }

    /// Sends all the claims that are still needed, or the Commit if there are none. No claim may be
    /// outstanding.
    fn advance(&mut self, world: &mut impl AttemptContext) {
        let claims = self.inputs.iter().filter(|&&hold| hold != Hold::AtHome).count();
        for input in 0..self.payment.input_count() {
            if self.inputs[usize::from(input)] == Hold::Wanted {
                self.claim(input, claims == 1, world);
            }
        }
        if self.awaited == 0 {
            self.stage = AttemptStage::Committing;
            if self.is_offered {
                world.emit(Effect::CommitOffer {
                    payment: self.payment.id(),
                    ticket: self.ticket,
                    after: self.after,
                });
            } else {
                self.ask(
                    CallKind::Commit(self.ticket),
                    Op::Write(self.commit(Hold::Granted)),
                    claims == 0,
                    world,
                );
            }
        }
    }

    /// The Commit that names as claimed the inputs that are in this state.
    fn commit(&self, claimed: Hold) -> Write {
        let (payment, claimed) = (self.payment.clone(), self.inputs_that_are(claimed).collect());
        Write::Commit { payment, ticket: self.ticket, claimed, after: self.after }
    }

    fn claim(&mut self, input: u16, empty_handed: bool, world: &mut impl AttemptContext) {
        self.inputs[usize::from(input)] = Hold::Asked;
        self.awaited += 1;
        let op = if self.is_offered { Op::Offer } else { Op::Write }(self.claim_of(input));
        self.ask(CallKind::Claim { ticket: self.ticket, input }, op, empty_handed, world);
    }

    fn claim_of(&self, input: u16) -> Write {
        Write::Claim { payment: self.payment.id(), ticket: self.ticket, input: self.payment.input(input) }
    }

    fn ask(&self, call: CallKind, op: Op, empty_handed: bool, world: &mut impl AttemptContext) {
        let is_cautious = matches!(call, CallKind::DryRun { .. }) && self.seniority.is_none();
        world.emit(Effect::Ask {
            call,
            op,
            empty_handed,
            seniority: self.seniority,
            is_slowed: self.is_slowed || is_cautious,
        });
    }

    fn granted(&mut self, input: u16, watermark: Timestamp, world: &mut impl AttemptContext) {
        if !planted(Bug::IgnoreGrants) {
            self.after = self.after.max(watermark);
        }
        self.inputs[usize::from(input)] = Hold::Granted;
        self.awaited -= 1;
        if self.awaited == 0 {
            self.advance(world);
        }
    }

    /// Counts every outstanding claim as granted, since the home has shown that it is.
    fn overtaken(&mut self, world: &mut impl AttemptContext) {
        for (input, hold) in self.payment.inputs().zip(&mut self.inputs).filter(|(_, it)| **it == Hold::Asked)
        {
            *hold = Hold::Granted;
            if planted(Bug::EarlyAnswer) {
                world.emit(Effect::Tell(Write::Release { coin: input.coin, ticket: self.ticket }));
            }
        }
        (self.awaited, self.stage) = (0, AttemptStage::Committing);
    }

    /// Ends the attempt as accepted. Even if it was another attempt that succeeded, the coins claimed here are spent
    /// and must be settled.
    fn accepted(&mut self, world: &mut impl AttemptContext) {
        for input in self.inputs_that_are(Hold::Granted) {
            world.emit(Effect::Tell(Write::Settle { coin: self.payment.input(input).coin }));
        }
        self.end(Verdict::Accepted, world);
    }

    fn facing(&mut self, input: u16, obstacle: Obstacle, world: &mut impl AttemptContext) -> Next {
        match obstacle {
            Obstacle::Invalid(reason) => Next::Answer(rejected(reason, input)),
            Obstacle::Spent { spender } => {
                let coin = self.payment.input(input).coin;
                spender.into_iter().for_each(|spender| world.emit(Effect::Contested { coin, spender }));
                Next::Answer(rejected(RejectReason::SpentOrMissing, input))
            }
            Obstacle::Stray => {
                reached("attempt: an input had left home");
                Next::Again(Some(input))
            }
            Obstacle::Held { holder } if holder == self.payment.id() => Next::Again(None),
            Obstacle::Held { .. } | Obstacle::Contested => {
                reached("attempt: gave way to a holder");
                self.seniority.get_or_insert(self.ticket);
                self.met_holder |= obstacle != Obstacle::Contested;
                Next::Again(None)
            }
            Obstacle::ParentUnseen => retry(RetryReason::ParentUnseen),
            Obstacle::PastExpiry if planted(Bug::TrustExpiredClaim) => Next::Answer(Verdict::EXPIRED),
            Obstacle::PastExpiry if planted(Bug::SkipHomeWhenExpiring) => {
                Next::Answer(deferred(RetryReason::Expiring))
            }
            Obstacle::PastExpiry => {
                reached("attempt: expired at an input's shard");
                retry(RetryReason::Expiring)
            }
        }
    }

    /// Gives up the ticket. If it has claims to release, the home must abort it first.
    fn abort(&mut self, next: Next, world: &mut impl AttemptContext) {
        let is_trusting = planted(Bug::TrustBusy)
            || (planted(Bug::TrustUnsent) && !self.is_offered && self.stage == AttemptStage::Claiming);
        if self.inputs_that_are(Hold::Granted).next().is_none() || is_trusting {
            if !self.is_offered && self.inputs_that_are(Hold::Asked).count() > 1 {
                // Another claim may be in a log already. Its release will need the Abort, so both are written at once.
                world.emit(Effect::Tell(Write::Abort { payment: self.payment.id(), ticket: self.ticket }));
            }
            return self.let_go(next, world);
        }
        reached("attempt: aborted");
        self.withdraw(world);
        self.stage = AttemptStage::Aborting(next);
        let op = Op::Write(Write::Abort { payment: self.payment.id(), ticket: self.ticket });
        self.ask(CallKind::Abort(self.ticket), op, false, world);
    }

    /// Gives up the claims that are only asked for.
    fn withdraw(&mut self, world: &mut impl AttemptContext) {
        for (input, hold) in self.payment.inputs().zip(&mut self.inputs).filter(|(_, it)| **it == Hold::Asked)
        {
            *hold = Hold::Wanted;
            if self.is_slowed {
                world.emit(Effect::Withdraw { coin: input.coin, ticket: self.ticket });
            }
        }
    }

    /// Releases the claims. The ticket must be unable ever to commit, or have nothing to release.
    fn let_go(&mut self, next: Next, world: &mut impl AttemptContext) {
        for input in self.inputs_that_are(Hold::Granted) {
            world.emit(Effect::Tell(Write::Release {
                coin: self.payment.input(input).coin,
                ticket: self.ticket,
            }));
        }
        self.withdraw(world);
        self.inputs.fill(Hold::Wanted);
        (self.after, self.is_offered) = (Timestamp::ZERO, false);
        match next {
            Next::Again(_) if self.seniority.is_some() || self.is_cautious => {
                self.start_with_dry_run(DryRun::Prompt, world)
            }
            Next::Again(stray) => {
                // Only a dry run that has passed earns more time.
                self.is_slowed = false;
                self.take_ticket(stray, world);
                self.advance(world);
            }
            Next::Confirm(verdict) => {
                self.stage = AttemptStage::Confirming(verdict);
                let op = Op::Read(Read::Status(self.payment.id()));
                self.ask(CallKind::Read, op, true, world);
            }
            Next::Answer(verdict) => self.end(verdict, world),
        }
    }

    fn end(&mut self, verdict: Verdict, world: &mut impl AttemptContext) {
        assert_ne!(self.stage, AttemptStage::Over, "an attempt answers once");
        self.stage = AttemptStage::Over;
        // The shards have judged Claims that were made of this copy, and the client's own may be sound.
        let is_damaged = || self.payment.checksum().is_some() && !self.payment.is_intact();
        world.emit(Effect::Answer(match verdict {
            Verdict::Rejected(_) if is_damaged() => deferred(RetryReason::Overloaded),
            verdict => verdict,
        }));
    }

    fn inputs_that_are(&self, wanted: Hold) -> impl Iterator<Item = u16> {
        (0..).zip(&self.inputs).filter(move |(_, hold)| **hold == wanted).map(|(input, _)| input)
    }
}

/// The `retry` answer for this reason, with how long the client should wait.
pub(crate) fn retry_later(reason: RetryReason) -> Retry {
    let after_ms = match reason {
        RetryReason::InputHeld | RetryReason::ParentUnseen => 50,
        RetryReason::ShuttingDown | RetryReason::NotValidating => 50,
        RetryReason::Overloaded | RetryReason::RateLimited | RetryReason::NoMajority => 200,
        RetryReason::Expiring | RetryReason::TooEarly | RetryReason::NotIssuer => 500,
        RetryReason::ArchiveUnavailable => 200,
        RetryReason::Frozen | RetryReason::NotFrozen => 1000,
        RetryReason::LedgerFull | RetryReason::ExpiryTooFar | RetryReason::NotUpgraded => 5000,
    };
    Retry::new(reason, after_ms)
}

fn deferred(reason: RetryReason) -> Verdict {
    Verdict::Retry(retry_later(reason))
}

fn retry(reason: RetryReason) -> Next {
    match reason {
        // A deposed leader may say this of a payment whose outcome is already final.
        RetryReason::Expiring => Next::Confirm(deferred(reason)),
        _ => Next::Answer(deferred(reason)),
    }
}

fn rejected(reason: RejectReason, input: u16) -> Verdict {
    Verdict::Rejected(Rejection { reason, input: Some(input) })
}
