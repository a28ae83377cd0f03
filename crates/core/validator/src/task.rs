//! One task of a validator, and how its effects become calls to shards and a response.

use std::collections::BTreeSet;
use std::time::Duration;

use slab::Slab;
use smallvec::SmallVec;
use tollgate_ledger::{Op, Read, ShardReply, StaleTicket, Ticket, Waiting, Write};
use tollgate_payment::{
    self as payment, ClientResponse, CoinId, CoinStatus, Payment, PaymentId, PaymentStatus, RetryReason,
};
use tollgate_probe::reached;
use tollgate_topology::timeouts::{TIME_FOR_REPLY, TIME_TO_FINISH};
use tollgate_topology::{ClientId, ClusterFormat, Now};

use crate::attempt::retry_later;
use crate::commit_order::CommitOrder;
use crate::shard_client::{Call, ShardClient};
use crate::tickets::TicketClock;
use crate::{Attempt, AttemptContext, CallKind, Effect};

/// A shard is always allowed to wait this long, however near the deadline is. Otherwise the last moments before the
/// deadline would be spent on a rapid series of attempts.
const SHORTEST_WAIT: Duration = Duration::from_millis(100);
/// The first format whose homes take an Offer with more claims than [`NARROW_OFFER_CLAIMS`].
const WIDE_OFFERS_FORMAT: u16 = 28;
const NARROW_OFFER_CLAIMS: usize = 16;

pub(crate) struct Task {
    /// Tells this task from earlier ones that had the same slab index.
    pub number: u64,
    /// The tag of the request, until it has been answered.
    pub tag: Option<u64>,
    pub client: ClientId,
    /// When the request came. A payment may have waited in line before its task `began`.
    pub arrived: Now,
    pub began: Now,
    pub offered: OfferedCalls,
    pub work: TaskKind,
}

/// The numbers of the calls that carry a task's offered writes, if it made any.
#[derive(Default)]
pub(crate) struct OfferedCalls {
    pub commit: Option<u64>,
    pub quiet_claims: SmallVec<[u64; 4]>,
}

pub(crate) enum TaskKind {
    Submit(Attempt),
    Status(PaymentId),
    Coin,
    /// The coin is claimed, so it is spent if and only if its holder is accepted.
    Holder(payment::Output),
    /// One Abort to the home resolves all the coins that the ticket has claimed.
    Resolve {
        payment: PaymentId,
        ticket: Ticket,
        coins: BTreeSet<CoinId>,
    },
    /// See [`crate::Validator::ask_shard`].
    Direct {
        tag: u64,
        reply: Option<ShardReply>,
    },
}

#[derive(Clone, Copy)]
pub(crate) struct CallOwner {
    pub place: usize,
    pub number: u64,
    pub call: CallKind,
}

/// The parts of the validator that a task may use while it runs.
pub(crate) struct TaskContext<'a> {
    pub now: Now,
    pub deadline: Now,
    pub task: (usize, u64),
    pub client: ClientId,
    pub offered: &'a mut OfferedCalls,
    /// Whether writes that are offered now are [quiet](Waiting::is_quiet).
    pub is_quiet: bool,
    pub format: ClusterFormat,
    pub shard_client: &'a mut ShardClient<CallOwner>,
    pub commit_order: &'a mut CommitOrder<Call<CallOwner>>,
    pub tickets: &'a mut TicketClock,
    pub contested: &'a mut Vec<(CoinId, PaymentId)>,
    pub answer: Option<ClientResponse>,
    pub unresolved: Vec<StaleTicket>,
    pub is_too_old: bool,
}

pub(crate) fn is_wanted(tasks: &Slab<Task>, purpose: &CallOwner) -> bool {
    tasks.get(purpose.place).filter(|task| task.number == purpose.number).is_some_and(|task| {
        match &task.work {
            TaskKind::Submit(attempt) => attempt.wants(purpose.call),
            _ => true,
        }
    })
}

impl Task {
    /// Whether the task may go on after its deadline. A contested coin goes to the oldest attempt, which is the one
    /// nearest its deadline. If that ended the attempt, then on a slow log every attempt would waste its turn.
    pub fn may_finish(&self, now: Now, deadline: Duration) -> bool {
        matches!(&self.work, TaskKind::Submit(attempt) if attempt.needs_more_time())
            && now < self.began + deadline + TIME_TO_FINISH
    }
}

impl TaskKind {
    /// Handles a reply, and returns true if that ends the task. A task that has produced a response is over whatever
    /// this returns.
    pub fn hear(&mut self, call: CallKind, reply: ShardReply, world: &mut TaskContext) -> bool {
        world.answer = Some(match (&mut *self, reply) {
            (Self::Submit(attempt), reply) => {
                // A home may be too busy for an Offer that has no grant, but gives no other answer without them all.
                if attempt.is_offered()
                    && matches!(call, CallKind::Commit(_))
                    && !matches!(reply, ShardReply::Busy(_))
                {
                    world.end_quiet_claims();
                }
                attempt.hear(call, reply, world);
                return false;
            }
            (_, ShardReply::Busy(reason)) => return self.give_up(reason, world),
            (Self::Direct { reply: outcome, .. }, reply) => {
                *outcome = Some(reply);
                return true;
            }
            (Self::Status(_), ShardReply::Accepted) => ClientResponse::Status(PaymentStatus::Accepted),
            (Self::Status(_), ShardReply::NotFound) => ClientResponse::Status(PaymentStatus::NotFound),
            (Self::Status(_), ShardReply::Expired) => ClientResponse::Status(PaymentStatus::Expired),
            (Self::Status(_) | Self::Resolve { .. }, ShardReply::TooOld) => {
                world.is_too_old = true;
                return false;
            }
            // The claim was seen on a replica that is behind, or the archive is about to resolve it.
            (Self::Holder(_), ShardReply::TooOld) => return self.give_up(RetryReason::Overloaded, world),
            (Self::Coin, ShardReply::NotFound) => ClientResponse::Coin(CoinStatus::NotFound),
            (Self::Coin, ShardReply::Spent) | (Self::Holder(_), ShardReply::Accepted) => {
                ClientResponse::Coin(CoinStatus::SpentOrMissing)
            }
            (Self::Coin, ShardReply::Present { output, holder: None })
            | (&mut Self::Holder(output), ShardReply::NotFound | ShardReply::Expired) => {
                ClientResponse::Coin(CoinStatus::Unspent(output))
            }
            (Self::Coin, ShardReply::Present { output, holder: Some(holder) }) => {
                reached("validator: read a claimed coin");
                *self = world.read(Read::Status(holder), Self::Holder(output));
                return false;
            }
            (Self::Resolve { coins, .. }, ShardReply::Accepted) => {
                reached("resolver: settled");
                coins.iter().for_each(|&coin| world.emit(Effect::Tell(Write::Settle { coin })));
                return true;
            }
            (&mut Self::Resolve { ticket, ref coins, .. }, ShardReply::Dead { .. }) => {
                reached("resolver: released");
                coins.iter().for_each(|&coin| world.emit(Effect::Tell(Write::Release { coin, ticket })));
                return true;
            }
            _ => panic!("{reply:?} is no reply to {call:?}"),
        });
        true
    }

    /// The payment that is below its home's horizon, and whether it was submitted.
    pub fn old_payment(&self) -> (PaymentId, bool) {
        let (payment, is_submission) = match self {
            Self::Submit(attempt) => (attempt.payment(), true),
            Self::Status(payment) => (*payment, false),
            _ => unreachable!("only a payment can be too old"),
        };
        reached(if is_submission {
            "horizon: an old payment sent again"
        } else {
            "horizon: an old status asked"
        });
        (payment, is_submission)
    }

    pub fn give_up(&mut self, reason: RetryReason, world: &mut TaskContext) -> bool {
        match self {
            Self::Submit(attempt) => attempt.give_up(reason, world),
            Self::Status(_) => {
                world.answer = Some(ClientResponse::Status(PaymentStatus::Unavailable(retry_later(reason))))
            }
            Self::Coin | Self::Holder(_) => {
                world.answer = Some(ClientResponse::Coin(CoinStatus::Unavailable(retry_later(reason))))
            }
            Self::Resolve { .. } | Self::Direct { .. } => {}
        }
        true
    }
}

impl TaskContext<'_> {
    /// Sends the request, and returns the task state that awaits the reply.
    pub fn read(&mut self, read: Read, work: TaskKind) -> TaskKind {
        self.emit(Effect::Ask {
            call: CallKind::Read,
            op: Op::Read(read),
            empty_handed: true,
            seniority: None,
            is_slowed: false,
        });
        work
    }

    fn end_quiet_claims(&mut self) {
        self.offered
            .quiet_claims
            .drain(..)
            .for_each(|call| self.shard_client.end_quiet_claim(self.now, call));
    }

    fn waiting(&self, empty_handed: bool, seniority: Option<Ticket>, is_slowed: bool) -> Waiting {
        // Such an attempt goes on after its deadline, and should keep the claims that it has until then.
        let extra = if is_slowed && !empty_handed { TIME_TO_FINISH } else { Duration::ZERO };
        let limit = (self.deadline + extra).saturating_sub(self.now + TIME_FOR_REPLY).max(SHORTEST_WAIT);
        Waiting {
            empty_handed,
            seniority,
            is_slowed,
            limit_ms: limit.as_millis().try_into().unwrap_or(u16::MAX),
            is_quiet: false,
        }
    }
}

/// The payment that this one follows in a chain.
fn first_parent(payment: &Payment) -> Option<PaymentId> {
    payment.inputs().next().map(|input| input.coin.payment)
}

impl AttemptContext for TaskContext<'_> {
    fn ticket(&mut self) -> Ticket {
        self.tickets.draw(self.now)
    }

    fn together(&self, one: &PaymentId, other: &PaymentId) -> bool {
        self.shard_client.map().range(other.prefix()).contains(one)
    }

    fn may_offer(&self, payment: &Payment, claims: usize) -> bool {
        (claims <= NARROW_OFFER_CLAIMS || self.format.uses(WIDE_OFFERS_FORMAT))
            && !first_parent(payment).is_some_and(|parent| self.commit_order.holds_up_children(&parent))
    }

    #[inline(always)]
    fn emit(&mut self, effect: Effect) {
        match effect {
            Effect::Ask { call, op, empty_handed, seniority, is_slowed } => {
                let is_quiet = self.is_quiet && matches!(op, Op::Offer(_));
                let waiting = Waiting { is_quiet, ..self.waiting(empty_handed, seniority, is_slowed) };
                let purpose = CallOwner { place: self.task.0, number: self.task.1, call };
                let call = Call { purpose, client: self.client, waiting, op };
                let mut send = |call: &_| _ = self.shard_client.ask(self.now, call);
                match &call.op {
                    Op::Write(Write::Claim { payment, .. }) | Op::Offer(Write::Claim { payment, .. }) => {
                        self.commit_order.expect(*payment);
                        let number = self.shard_client.ask(self.now, &call);
                        self.offered.quiet_claims.extend(is_quiet.then_some(number));
                    }
                    Op::Write(Write::Commit { payment, .. }) => {
                        self.commit_order.join(payment.id(), first_parent(payment), call, send);
                    }
                    Op::Offer(_) => {
                        let number = self.shard_client.ask(self.now, &call);
                        assert_eq!(self.offered.commit.replace(number), None, "a task offers once");
                    }
                    _ => send(&call),
                }
            }
            Effect::CommitOffer { payment, ticket, after } => {
                let offer = self.offered.commit.expect("the attempt made an Offer");
                let waiting = self.waiting(false, None, false);
                self.shard_client.commit_offer(
                    self.now,
                    offer,
                    self.client,
                    waiting,
                    (payment, ticket, after),
                );
                self.commit_order.step_aside(payment, |child| _ = self.shard_client.ask(self.now, child));
            }
            Effect::Tell(write) => self.shard_client.tell(ClientId(0), Op::Write(write)),
            Effect::Resolve(ticket) => self.unresolved.push(ticket),
            Effect::Withdraw { coin, ticket } => {
                self.shard_client.tell(self.client, Op::Withdraw { coin, ticket })
            }
            Effect::Contested { coin, spender } => self.contested.push((coin, spender)),
            Effect::TooOld => self.is_too_old = true,
            Effect::Answer(verdict) => {
                assert_eq!(
                    self.answer.replace(ClientResponse::Submit(verdict)),
                    None,
                    "a request has one response"
                )
            }
        }
    }
}
