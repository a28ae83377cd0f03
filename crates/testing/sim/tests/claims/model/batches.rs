//! The model with batches: a validator sends many first attempts as one, and keeps no [`Attempt`] for any of them.
//!
//! A batch's Claims and Offers are those that the attempts would have sent. But a grant names only the batch, a place in it and an
//! input, and a Settle names only a tag. The batch understands one reply, `Accepted`. At any time it may hand a payment over to a real
//! attempt under the same ticket, which covers every refusal and timeout.
//!
//! Each part of a batch arrives by itself, so this also covers batches that a link or a split has torn apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stateright::{Model, Property};
use tollgate_ledger::{Op, ShardReply, Ticket, Write};
use tollgate_payment::{Input, Verdict};
use tollgate_topology::Timestamp;
use tollgate_validator::{Attempt, CallKind, Effect};

use super::{Action, ModelCase, ModelContext, ModelState, ModelValidator, decode, encode};
use crate::shard::TAG_KEY;

pub struct BatchCase {
    pub attempts: ModelCase,
    /// The submissions of the first batch, by place.
    pub first: Vec<usize>,
    pub second: Option<(SecondBatch, Vec<usize>)>,
    /// A batch is named by a hash of its contents. Otherwise it is named by its ticket.
    pub is_named_by_hash: bool,
    /// An attempt that takes over knows that its Commit was offered.
    pub hands_over_as_offered: bool,
}

/// Why a second batch has the ticket of the first.
#[derive(Clone, Copy, PartialEq)]
pub enum SecondBatch {
    /// The validator has learnt of a split, and cuts what is still open again. Each payment keeps its ticket.
    CutAgain,
    /// The validator has gone back with its memory to before the first batch, and other payments have come.
    Reverted,
}

/// The name of a batch, and a place in it.
type Place = (usize, usize);

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct BatchState {
    attempts: ModelState,
    /// The submissions that the validator still has in a batch.
    open: BTreeMap<usize, Member>,
    /// Every Claim and Offer that a batch ever sent, encoded.
    parts: BTreeSet<(Place, Arc<[u8]>)>,
    /// Every grant by place, with the position of its input and its watermark.
    grants: BTreeSet<(Place, u16, Timestamp)>,
    /// The coins whose tags were sent as Settles, by their positions in the case.
    settles: BTreeSet<usize>,
    has_second: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Member {
    place: Place,
    /// What its ticket adds to the batch's.
    ticket_step: u64,
    joins_slots: bool,
}

#[derive(Debug, Clone, PartialEq)]
pub enum BatchAction {
    OfAttempts(Action),
    /// A part arrives. If it is an Offer that is accepted, the validator may hear that.
    Arrive {
        place: Place,
        op: Op,
        is_heard: bool,
    },
    Settle(usize),
    HandOver(usize),
    SendSecond,
}

impl BatchCase {
    /// The attempt that the batch stands for, and the requests with which it begins.
    fn begin(&self, submission: usize, member: Member, offers: bool) -> (Attempt, Vec<Effect>) {
        let mut drawn = member.ticket_step;
        let world = self.attempts.context(0, &mut drawn);
        let mut world = ModelContext { joins_slots: member.joins_slots, offers, ..world };
        (Attempt::begin(self.attempts.submissions[submission].0.clone(), &mut world), world.effects)
    }

    fn ops(&self, submission: usize, member: Member) -> impl Iterator<Item = Op> {
        self.begin(submission, member, true).1.into_iter().map(|effect| match effect {
            Effect::Ask { op, .. } => op,
            other => panic!("an attempt does not begin with {other:?}"),
        })
    }

    fn send(&self, state: &mut BatchState, submission: usize, member: Member) {
        state.parts.extend(self.ops(submission, member).map(|op| (member.place, encode(&op))));
        state.open.insert(submission, member);
    }

    fn send_new(&self, state: &mut BatchState, name: usize, submissions: &[usize]) {
        for (place, &submission) in submissions.iter().enumerate() {
            let joins_slots = self.attempts.submissions[submission].1;
            self.send(
                state,
                submission,
                Member { place: (name, place), ticket_step: place as u64, joins_slots },
            );
        }
    }

    fn send_second(&self, state: &mut BatchState) -> Option<()> {
        let ((why, submissions), name) = (self.second.as_ref()?, usize::from(self.is_named_by_hash));
        state.has_second = true;
        if *why == SecondBatch::Reverted {
            state.open.clear();
            self.first.iter().for_each(|&it| state.attempts.validators[it] = ModelValidator::Gone);
            self.send_new(state, name, submissions);
            return Some(());
        }
        for (place, &submission) in submissions.iter().enumerate() {
            let member = Member { place: (name, place), joins_slots: false, ..*state.open.get(&submission)? };
            self.send(state, submission, member);
        }
        Some(())
    }

    /// `None` if the part is an Offer that still waits for a grant.
    fn perform(&self, state: &mut BatchState, place: Place, op: Op) -> Option<ShardReply> {
        let prefix = op.prefix();
        let (Op::Offer(mut write) | Op::Write(mut write)) = op else { panic!("a batch has only writes") };
        if let Write::Commit { claimed, after, .. } = &mut write {
            for &input in claimed.iter() {
                let (.., watermark) = state.grants.iter().find(|it| (it.0, it.1) == (place, input))?;
                *after = (*after).max(*watermark);
            }
        }
        let reply = state.attempts.write(prefix, &write);
        if let (Write::Claim { payment, input, .. }, ShardReply::Claimed { watermark }) = (write, reply) {
            let (payment, _) = self.attempts.submissions.iter().find(|it| it.0.id() == payment)?;
            state.grants.insert((place, payment.inputs().position(|it| it == input)? as u16, watermark));
        }
        Some(reply)
    }

    /// Answers whichever payment has this place now, and settles all its claims, heard of or not.
    fn hear_accepted(&self, state: &mut BatchState, place: Place) -> Option<()> {
        let (submission, member) = state.open.extract_if(.., |_, it| it.place == place).next()?;
        state.attempts.validators[submission] = ModelValidator::Answered(Verdict::Accepted);
        let tag = |input: &Input| TAG_KEY.tag(&input.coin, &input.owner, input.asset);
        for op in self.ops(submission, member) {
            if let Op::Offer(Write::Claim { input, .. }) = op {
                state.settles.extend(self.attempts.coins.iter().position(|it| tag(&it.0) == tag(&input)));
            }
        }
        Some(())
    }

    /// An attempt that has itself sent no Commit might skip its Abort. That would be safe with no batch before it, if no validator were
    /// ever reverted.
    fn skipped_aborts(&self, state: &ModelState) -> Vec<Action> {
        let has_sent_commit = |submission: usize| {
            state.sent.iter().any(|op| {
                matches!(decode(op), Op::Write(Write::Commit { payment, .. }) | Op::Offer(Write::Commit { payment, .. })
                    if payment == self.attempts.submissions[submission].0)
            })
        };
        let mut actions = Vec::new();
        for &submission in self.first.iter().filter(|&&it| !has_sent_commit(it)) {
            let ModelValidator::Attempting(_, calls) = &state.validators[submission] else { continue };
            let aborts = calls.iter().filter(|(call, _)| matches!(call, CallKind::Abort(_)));
            let dead = ShardReply::Dead { floor: Ticket::default() };
            actions.extend(aborts.map(|(call, _)| Action::Hear(submission, *call, dead)));
        }
        actions
    }
}

impl Model for BatchCase {
    type State = BatchState;
    type Action = BatchAction;

    fn init_states(&self) -> Vec<BatchState> {
        let (open, parts, grants, settles) = Default::default();
        let attempts = self.attempts.init_states().remove(0);
        let mut state = BatchState { attempts, open, parts, grants, settles, has_second: false };
        self.send_new(&mut state, 0, &self.first);
        vec![state]
    }

    fn actions(&self, state: &BatchState, actions: &mut Vec<BatchAction>) {
        let mut of_attempts = self.skipped_aborts(&state.attempts);
        self.attempts.actions(&state.attempts, &mut of_attempts);
        for (place, op) in state.parts.iter().map(|(place, op)| (*place, decode(op))) {
            if let Op::Offer(Write::Claim { payment, ticket, input }) = op {
                let is_held = state.attempts.shards[state.attempts.shard(op.prefix())].state().holder(&input);
                of_attempts.extend(
                    (is_held == Some(payment)).then_some(Action::Resolve(input.coin, payment, ticket)),
                );
            } else {
                actions.push(BatchAction::Arrive { place, op: op.clone(), is_heard: true });
            }
            actions.push(BatchAction::Arrive { place, op, is_heard: false });
        }
        let has_split = !of_attempts.contains(&Action::Split);
        let is_due = |(why, _): &(SecondBatch, _)| has_split || *why == SecondBatch::Reverted;
        actions.extend(
            (!state.has_second && self.second.as_ref().is_some_and(is_due))
                .then_some(BatchAction::SendSecond),
        );
        actions.extend(of_attempts.into_iter().map(BatchAction::OfAttempts));
        actions.extend(state.settles.iter().copied().map(BatchAction::Settle));
        actions.extend(state.open.keys().copied().map(BatchAction::HandOver));
    }

    fn next_state(&self, before: &BatchState, action: BatchAction) -> Option<BatchState> {
        let mut state = before.clone();
        match action {
            BatchAction::OfAttempts(action) => {
                state.attempts = self.attempts.next_state(&before.attempts, action)?
            }
            BatchAction::Arrive { place, op, is_heard } => {
                if self.perform(&mut state, place, op)? == ShardReply::Accepted && is_heard {
                    self.hear_accepted(&mut state, place)?;
                }
            }
            BatchAction::Settle(coin) => {
                let coin = self.attempts.coins[coin].0.coin;
                state.attempts.write(coin.payment.prefix(), &Write::Settle { coin });
            }
            BatchAction::HandOver(submission) => {
                let member = state.open.remove(&submission)?;
                let (attempt, effects) = self.begin(submission, member, self.hands_over_as_offered);
                state.attempts.validators[submission] = ModelValidator::Attempting(attempt, Vec::new());
                self.attempts.carry_out(&mut state.attempts, submission, effects);
            }
            BatchAction::SendSecond => self.send_second(&mut state)?,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "a coin is free, or marked for its one spender",
                |case: &Self, state: &BatchState| case.attempts.coins_are_sound(&state.attempts),
            ),
            Property::always("final answers are true", |case: &Self, state: &BatchState| {
                case.attempts.answers_are_true(&state.attempts)
            }),
            Property::always("a payment is later than its parents", |case: &Self, state: &BatchState| {
                case.attempts.parents_come_first(&state.attempts)
            }),
            Property::sometimes("a batch settles by tag", |_, state: &BatchState| !state.settles.is_empty()),
            Property::sometimes("an attempt that took over is accepted", |_, state: &BatchState| {
                let is_accepted = state.attempts.validators[0] == ModelValidator::Answered(Verdict::Accepted);
                is_accepted && !state.attempts.sent.is_empty() && state.settles.is_empty()
            }),
        ]
    }
}
