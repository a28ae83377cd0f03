//! Many tasks at once: attempts, look-ups, and the resolving of claims that others left behind.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use slab::Slab;
use tollgate_ledger::{Op, Read, Reply, Stale, Ticket, Waiting, Write};
use tollgate_payment::{
    self as payment, Answer, CoinId, CoinStatus, Payment, PaymentId, Question, RetryReason, Status,
};
use tollgate_probe::reached;
use tollgate_topology::{ClientId, GroupId, NodeId, Now, RangeMap, Route};

use crate::attempt::retry_later;
use crate::contact::restraint;
use crate::courier::{Courier, Errand, shrink_after_burst};
use crate::lineup::Lineup;
use crate::tickets::Tickets;
use crate::{Attempt, Call, Dispatch, Effect, World};

/// A payment holds up its children's Commits for no longer. It may be stuck, and yet accepted long ago.
const LONGEST_LINEUP: Duration = Duration::from_millis(100);
/// A shard is to stop waiting this long before the deadline, so that the client hears the true reason.
const TIME_FOR_REPLY: Duration = Duration::from_millis(300);
/// But it always waits this long, or the last moments would be spent on one attempt after another.
const SHORTEST_WAIT: Duration = Duration::from_millis(100);

#[derive(Debug, Clone)]
pub struct Tuning {
    /// Every question is answered within this time, if only with `retry`. It outlasts a shard's patience.
    pub deadline: Duration,
    /// Tasks under way. Admission should keep well below this.
    pub max_tasks: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { deadline: Duration::from_secs(3), max_tasks: 200_000 }
    }
}

#[derive(Debug, Default)]
pub struct Output {
    /// Each with the tag of its question.
    pub answers: Vec<(u64, Answer)>,
    /// Coins that a payment wanted and found spent, each with its spender.
    pub contested: Vec<(CoinId, PaymentId)>,
}

pub struct Validator {
    tuning: Tuning,
    tasks: Slab<Task>,
    started: u64,
    /// The place of the task that resolves each ticket.
    resolving: BTreeMap<(PaymentId, Ticket), usize>,
    courier: Courier<Purpose>,
    lineup: Lineup<Errand<Purpose>>,
    tickets: Tickets,
    pub output: Output,
}

struct Task {
    /// Tells it from earlier tenants of its place.
    number: u64,
    tag: u64,
    client: ClientId,
    began: Now,
    work: Work,
}

enum Work {
    Submit(Attempt),
    Status,
    Coin,
    /// The coin is claimed, so it is spent if and only if its holder is accepted.
    Holder(payment::Output),
    /// One question to the home does for all the coins that the ticket has claimed.
    Resolve {
        payment: PaymentId,
        ticket: Ticket,
        coins: BTreeSet<CoinId>,
    },
}

#[derive(Clone, Copy)]
struct Purpose {
    place: usize,
    number: u64,
    call: Call,
}

/// The world as one task sees it.
struct Surroundings<'a> {
    now: Now,
    deadline: Now,
    task: (usize, u64),
    client: ClientId,
    courier: &'a mut Courier<Purpose>,
    lineup: &'a mut Lineup<Errand<Purpose>>,
    tickets: &'a mut Tickets,
    contested: &'a mut Vec<(CoinId, PaymentId)>,
    answer: Option<Answer>,
}

impl Validator {
    /// `id` is drawn at random at each start. `wall_clock` is the time since the Unix epoch.
    pub fn new(now: Now, wall_clock: Duration, id: u64, map: RangeMap, tuning: Tuning) -> Self {
        let (tasks, resolving, output) = Default::default();
        let (courier, tickets) = (Courier::new(map), Tickets::new(now, wall_clock, id));
        Self { tuning, tasks, started: 0, resolving, courier, lineup: Lineup::new(), tickets, output }
    }

    /// Gives exactly one answer with this tag, by the deadline.
    pub fn ask(&mut self, now: Now, tag: u64, client: ClientId, question: Question<Payment>) {
        if let Err(reason) = self.admit(&question) {
            return self.output.answers.push((tag, question.deferred(retry_later(reason))));
        }
        self.start(now, tag, client, |world| match question {
            Question::Submit(payment) => Work::Submit(Attempt::begin(payment, world)),
            Question::Status(payment) => world.read(Read::Status(payment), Work::Status),
            Question::Coin(coin) => world.read(Read::Coin(coin), Work::Coin),
        });
    }

    fn admit(&mut self, question: &Question<Payment>) -> Result<(), RetryReason> {
        if self.tasks.len() >= self.tuning.max_tasks {
            return Err(RetryReason::Overloaded);
        }
        self.courier.admit(self.map().prefixes_needed_by(question))
    }

    /// Asks the home to abort the ticket, then settles or releases by its reply. A timer starts the question;
    /// it never gives the answer.
    pub fn resolve(&mut self, now: Now, Stale { coin, payment, ticket }: Stale) {
        let task = self.resolving.get(&(payment, ticket)).map(|&place| &mut self.tasks[place].work);
        if let Some(Work::Resolve { coins, .. }) = task {
            coins.insert(coin);
        } else if !self.courier.is_down(now, payment.prefix()) {
            self.resolving.insert((payment, ticket), self.tasks.vacant_key());
            self.start(now, 0, ClientId(0), |world| {
                let op = Op::Write(Write::Abort { payment, ticket });
                world.emit(Effect::Ask {
                    call: Call::Abort(ticket),
                    op,
                    empty_handed: true,
                    seniority: None,
                });
                Work::Resolve { payment, ticket, coins: [coin].into() }
            });
        }
    }

    fn start(&mut self, now: Now, tag: u64, client: ClientId, begin: impl FnOnce(&mut Surroundings) -> Work) {
        self.started += 1;
        let Self { courier, lineup, tickets, output: Output { contested, .. }, .. } = self;
        let (task, deadline) = ((self.tasks.vacant_key(), self.started), now + self.tuning.deadline);
        let work = begin(&mut Surroundings {
            now,
            deadline,
            task,
            client,
            courier,
            lineup,
            tickets,
            contested,
            answer: None,
        });
        self.tasks.insert(Task { number: self.started, tag, client, began: now, work });
    }

    pub fn take_replies(&mut self, now: Now, group: GroupId, replies: Vec<(u64, Reply)>) {
        let from_leader = replies.iter().any(|(_, reply)| *reply != Reply::Elsewhere);
        for (call, reply) in replies {
            let Some((purpose, op)) = self.courier.take_reply(now, call, &reply) else { continue };
            if let Reply::Dead { floor } = reply {
                self.tickets.pass(now, floor);
            }
            if is_wanted(&self.tasks, &purpose) {
                self.advance(now, purpose.place, |work, world| work.hear(purpose.call, reply, world));
            } else if let (Op::Write(Write::Claim { ticket, input, .. }), Reply::Granted) = (op, reply) {
                // The ticket was let go while this claim was outstanding, so before any Commit.
                reached("validator: a late grant released");
                self.courier.tell(Op::Write(Write::Release { coin: input.coin, ticket }));
            }
        }
        if from_leader {
            self.courier.heard(now, group);
        }
    }

    /// Lets a task act. It returns whether it is over.
    fn advance(&mut self, now: Now, place: usize, act: impl FnOnce(&mut Work, &mut Surroundings) -> bool) {
        let Self { courier, lineup, tickets, output: Output { contested, answers }, .. } = self;
        let Task { number, tag, client, began, work } = &mut self.tasks[place];
        let mut world = Surroundings {
            now,
            deadline: *began + self.tuning.deadline,
            task: (place, *number),
            client: *client,
            courier,
            lineup,
            tickets,
            contested,
            answer: None,
        };
        let over = act(work, &mut world) || world.answer.is_some();
        answers.extend(world.answer.map(|answer| (*tag, answer)));
        if over {
            match self.tasks.remove(place).work {
                Work::Submit(attempt) => lineup.step_aside(attempt.payment(), |it| courier.ask(now, it)),
                Work::Resolve { payment, ticket, .. } => _ = self.resolving.remove(&(payment, ticket)),
                _ => {}
            }
        }
    }

    pub fn learn(&mut self, route: &Route) {
        self.courier.learn(route);
    }

    /// `serving` says that the node which answers is the shard's leader.
    pub fn take_probe_answer(&mut self, now: Now, from: NodeId, route: &Route, serving: bool) {
        self.courier.take_probe_answer(now, from, route, serving);
    }

    /// The shards that have long been silent.
    pub fn missing(&self, now: Now) -> impl Iterator<Item = GroupId> {
        self.courier.down(now)
    }

    /// How much longer than a small cluster this one should leave between probes.
    pub fn restraint(&self) -> Duration {
        restraint(self.map().routes().len())
    }

    pub fn map(&self) -> &RangeMap {
        &self.courier.map
    }

    pub fn tasks(&self) -> usize {
        self.tasks.len()
    }

    /// Call it every few tens of milliseconds.
    pub fn tick(&mut self, now: Now) {
        shrink_after_burst(&mut self.tasks);
        let (mut late, slow_after) = (Vec::new(), LONGEST_LINEUP.min(self.tuning.deadline));
        for (place, task) in self.tasks.iter().filter(|(_, task)| task.began + slow_after <= now) {
            if let Work::Submit(attempt) = &task.work {
                self.lineup.step_aside(attempt.payment(), |it| self.courier.ask(now, it));
            }
            late.extend((task.began + self.tuning.deadline <= now).then_some(place));
        }
        if !late.is_empty() {
            self.give_up(now, late);
        }
        self.courier.review(now, true, |purpose| is_wanted(&self.tasks, purpose));
    }

    fn give_up(&mut self, now: Now, late: Vec<usize>) {
        let stranded = self.courier.stranded(now).filter(|purpose| is_wanted(&self.tasks, purpose));
        let stranded: BTreeSet<usize> = stranded.map(|purpose| purpose.place).collect();
        for place in late {
            reached("validator: a deadline passed");
            let reason =
                if stranded.contains(&place) { RetryReason::NoMajority } else { RetryReason::Overloaded };
            self.advance(now, place, |work, world| work.give_up(reason, world));
        }
    }

    pub fn dispatch(&mut self, now: Now) -> impl Iterator<Item = (NodeId, Dispatch)> {
        self.courier.review(now, false, |purpose| is_wanted(&self.tasks, purpose));
        self.courier.dispatch()
    }
}

fn is_wanted(tasks: &Slab<Task>, purpose: &Purpose) -> bool {
    tasks.get(purpose.place).filter(|task| task.number == purpose.number).is_some_and(|task| {
        match &task.work {
            Work::Submit(attempt) => attempt.wants(purpose.call),
            _ => true,
        }
    })
}

impl Work {
    /// Returns whether the task is over even if it gave no answer.
    fn hear(&mut self, call: Call, reply: Reply, world: &mut Surroundings) -> bool {
        world.answer = Some(match (&mut *self, reply) {
            (Self::Submit(attempt), reply) => {
                attempt.hear(call, reply, world);
                return false;
            }
            (_, Reply::Busy(reason)) => return self.give_up(reason, world),
            (Self::Status, Reply::Accepted) => Answer::Status(Status::Accepted),
            (Self::Status, Reply::NotFound) => Answer::Status(Status::NotFound),
            (Self::Coin, Reply::NotFound) => Answer::Coin(CoinStatus::NotFound),
            (Self::Coin, Reply::Spent) | (Self::Holder(_), Reply::Accepted) => {
                Answer::Coin(CoinStatus::Spent)
            }
            (Self::Coin, Reply::Present { output, holder: None })
            | (&mut Self::Holder(output), Reply::NotFound) => Answer::Coin(CoinStatus::Unspent(output)),
            (Self::Coin, Reply::Present { output, holder: Some(holder) }) => {
                reached("validator: read a claimed coin");
                *self = world.read(Read::Status(holder), Self::Holder(output));
                return false;
            }
            (Self::Resolve { coins, .. }, Reply::Accepted) => {
                reached("resolver: settled");
                coins.iter().for_each(|&coin| world.emit(Effect::Tell(Write::Settle { coin })));
                return true;
            }
            (&mut Self::Resolve { ticket, ref coins, .. }, Reply::Dead { .. }) => {
                reached("resolver: released");
                coins.iter().for_each(|&coin| world.emit(Effect::Tell(Write::Release { coin, ticket })));
                return true;
            }
            _ => panic!("{reply:?} is no reply to {call:?}"),
        });
        true
    }

    fn give_up(&mut self, reason: RetryReason, world: &mut Surroundings) -> bool {
        match self {
            Self::Submit(attempt) => attempt.give_up(reason, world),
            Self::Status => world.answer = Some(Answer::Status(Status::Unavailable(retry_later(reason)))),
            Self::Coin | Self::Holder(_) => {
                world.answer = Some(Answer::Coin(CoinStatus::Unavailable(retry_later(reason))))
            }
            Self::Resolve { .. } => {}
        }
        true
    }
}

impl Surroundings<'_> {
    /// Asks, and returns the work that awaits the reply.
    fn read(&mut self, read: Read, work: Work) -> Work {
        self.emit(Effect::Ask { call: Call::Read, op: Op::Read(read), empty_handed: true, seniority: None });
        work
    }
}

impl World for Surroundings<'_> {
    fn ticket(&mut self) -> Ticket {
        self.tickets.draw(self.now)
    }

    fn together(&self, one: &PaymentId, other: &PaymentId) -> bool {
        self.courier.map.route(other.prefix()).range.contains(one)
    }

    fn emit(&mut self, effect: Effect) {
        match effect {
            Effect::Ask { call, op, empty_handed, seniority } => {
                let limit = self.deadline.saturating_sub(self.now + TIME_FOR_REPLY).max(SHORTEST_WAIT);
                let limit_ms = limit.as_millis().try_into().unwrap_or(u16::MAX);
                let waiting = Waiting { empty_handed, seniority, limit_ms };
                let purpose = Purpose { place: self.task.0, number: self.task.1, call };
                let errand = Errand { purpose, client: self.client, waiting, op };
                let mut send = |errand| self.courier.ask(self.now, errand);
                match &errand.op {
                    Op::Write(Write::Claim { payment, .. }) => {
                        self.lineup.expect(*payment);
                        send(errand);
                    }
                    Op::Write(Write::Commit { payment, .. }) => {
                        let parent = payment.inputs().next().map(|input| input.coin.payment);
                        self.lineup.join(payment.id(), parent, errand, send);
                    }
                    _ => send(errand),
                }
            }
            Effect::Tell(write) => self.courier.tell(Op::Write(write)),
            Effect::Contested { coin, spender } => self.contested.push((coin, spender)),
            Effect::Answer(verdict) => self.answer = Some(Answer::Submit(verdict)),
        }
    }
}
