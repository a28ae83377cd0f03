//! Runs a validator's tasks: attempts at payments, look-ups, and the resolution of abandoned claims.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use slab::Slab;
use tollgate_flow::{Cause, Closures, Refusals};
use tollgate_ledger::{Grant, Op, Read, ShardReply, StaleTicket, Ticket, Write, prefetch};
use tollgate_payment::{ClientRequest, ClientResponse, CoinId, Payment, PaymentId, RetryReason, Verdict};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::timeouts::{
    RENEW_INTERVAL, REQUEST_DEADLINE, STATUS_DEADLINE, TIME_FOR_LAST_WRITE, VERY_SLOW_WRITE,
};
use tollgate_topology::{ClientId, ClusterFormat, Formats, GroupId, NodeId, Now, RangeMap, Route, Timestamp};

use crate::archive_queries::{ArchiveAnswer, ArchiveQueries, ForgottenTicket, OldRequest};
use crate::attempt::retry_later;
use crate::caution::Caution;
use crate::commit_order::CommitOrder;
use crate::health::restraint;
use crate::lines::{Arrival, Departure, Lines};
use crate::shard_client::{Call, ShardClient, shrink_after_burst};
use crate::task::{CallOwner, OfferedCalls, Task, TaskContext, TaskKind, is_wanted};
use crate::tickets::TicketClock;
use crate::{Attempt, AttemptContext, CallKind, Dispatch, Effect};

/// The longest that a payment delays its children's Commits. Its attempt may be stuck although the payment was
/// accepted long ago.
const LONGEST_COMMIT_ORDER: Duration = Duration::from_millis(100);
/// If this many status queries wait in vain for a shard that is down, no more are let wait in vain. They would use up
/// their streams' room for look-ups, and so hold up payments on other shards.
const MOST_FUTILE_STATUSES: usize = 256;

#[derive(Debug, Clone)]
pub struct ValidatorTuning {
    /// A request is answered within this time, if only with `retry`, unless it is a status query whose shard is
    /// answering. It must exceed the time for which a shard parks a request.
    pub deadline: Duration,
    /// The most tasks that may be under way or wait in line. Admission control should keep well below this.
    pub max_tasks: usize,
}

impl Default for ValidatorTuning {
    fn default() -> Self {
        Self { deadline: REQUEST_DEADLINE, max_tasks: 200_000 }
    }
}

#[derive(Debug, Default)]
pub struct ValidatorOutput {
    /// Each response comes with the tag of its request.
    pub responses: Vec<(u64, ClientResponse)>,
    /// Coins that a payment wanted and found spent, each with its spender.
    pub contested: Vec<(CoinId, PaymentId)>,
    /// The tag of each [request to a shard](Validator::ask_shard) that has ended, with its reply if it has succeeded.
    pub shard_replies: Vec<(u64, Option<ShardReply>)>,
}

impl ValidatorOutput {
    /// Tells a payment's client to send it again.
    fn put_off(&mut self, tag: u64, reason: RetryReason) {
        self.responses.push((tag, ClientResponse::Submit(Verdict::Retry(retry_later(reason)))));
    }
}

pub struct Validator {
    tuning: ValidatorTuning,
    format: ClusterFormat,
    tasks: Slab<Task>,
    /// From when on a tick must look at the task at each index, or `Now::MAX` if there is none. A slow task is looked at once, and again when
    /// it has moved or is near its deadline.
    slow_at: Vec<Now>,
    started: u64,
    refusals: Refusals,
    /// The slab index of the task that resolves each ticket.
    resolving: BTreeMap<(PaymentId, Ticket), usize>,
    /// The shards that are down, and have had [`MOST_FUTILE_STATUSES`] since they went down. Each has the number of
    /// queries that may still wait for it, since a follower may be able to answer those.
    swamped: BTreeMap<GroupId, usize>,
    caution: Caution,
    lines: Lines,
    closures: Closures,
    shard_client: ShardClient<CallOwner>,
    commit_order: CommitOrder<Call<CallOwner>>,
    tickets: TicketClock,
    next_renewal: Now,
    archive_queries: ArchiveQueries,
    pub output: ValidatorOutput,
}

impl Validator {
    /// Makes the numbers of later calls depend on this random number.
    pub fn stir(&mut self, entropy: u64) {
        self.shard_client.stir(entropy);
    }

    /// `id` is drawn at random at each start.
    pub fn new(now: Now, wall_clock: Timestamp, id: u64, map: RangeMap, tuning: ValidatorTuning) -> Self {
        let (tasks, resolving, output) = Default::default();
        let (shard_client, tickets) = (ShardClient::new(map), TicketClock::new(now, wall_clock, id));
        Self {
            tuning,
            format: ClusterFormat::at(Formats::OF_THIS_BUILD.oldest),
            tasks,
            slow_at: Vec::new(),
            started: 0,
            refusals: Refusals::default(),
            resolving,
            swamped: BTreeMap::new(),
            caution: Caution::default(),
            lines: Lines::default(),
            closures: Closures::default(),
            shard_client,
            commit_order: CommitOrder::new(),
            tickets,
            next_renewal: now,
            archive_queries: ArchiveQueries::default(),
            output,
        }
    }

    pub fn set_format(&mut self, format: ClusterFormat) {
        self.format = format;
    }

    /// Starts a request. Exactly one response with this tag follows, by its deadline.
    pub fn ask(&mut self, now: Now, tag: u64, client: ClientId, client_request: ClientRequest<Payment>) {
        if let Err(reason) = self.admit(&client_request) {
            return self.output.responses.push((tag, client_request.deferred(retry_later(reason))));
        }
        let (read, work) = match client_request {
            ClientRequest::Submit(payment) => {
                self.use_new_room(now);
                let arrival = Arrival { at: now, tag, client, payment };
                if let Some(departure) = self.lines.enter(arrival, &mut self.shard_client) {
                    self.begin_or_refuse(now, departure);
                }
                return;
            }
            ClientRequest::Status(payment) => (Read::Status(payment), TaskKind::Status(payment)),
            ClientRequest::Coin(coin) => (Read::Coin(coin), TaskKind::Coin),
        };
        self.start(now, Some((tag, now)), client, |world| world.read(read, work));
    }

    fn admit(&mut self, client_request: &ClientRequest<Payment>) -> Result<(), RetryReason> {
        if self.tasks() >= self.tuning.max_tasks {
            self.refusals.count(Cause::Memory, 1);
            return Err(RetryReason::Overloaded);
        }
        let home = match client_request {
            ClientRequest::Submit(_) => return Ok(()),
            // A status may need no leader.
            ClientRequest::Status(payment) if self.take_room(payment) => return Ok(()),
            ClientRequest::Status(payment) => payment,
            ClientRequest::Coin(input) => &input.coin.payment,
        };
        // A full shard is no obstacle: it is its writes that are slow, and a look-up adds none.
        self.shard_client
            .obstacle(home.prefix())
            .filter(|&it| it != RetryReason::Overloaded)
            .map_or(Ok(()), Err)
    }

    fn begin_or_refuse(&mut self, now: Now, (Arrival { at, tag, client, payment }, outcome): Departure) {
        let is_cautious = self.caution.is_due(now, self.shard_client.last_very_slow_write);
        // A limit on a shard follows its replies, so while there is one they must all come.
        // A link's children wait for its grants. Without those they would wait until it is accepted.
        let is_quiet =
            !self.shard_client.limits_a_shard_of(&payment) && !self.commit_order.is_in_a_chain(&payment.id());
        match outcome {
            Ok(()) => self.start(now, Some((tag, at)), client, |it| {
                it.is_quiet = is_quiet;
                TaskKind::Submit(if is_cautious {
                    Attempt::begin_cautiously(payment, it)
                } else {
                    Attempt::begin(payment, it)
                })
            }),
            Err(reason) => self.output.put_off(tag, reason),
        }
    }

    /// The room that replies have made goes to those in line, and not to a newcomer.
    #[inline]
    fn use_new_room(&mut self, now: Now) {
        if std::mem::take(&mut self.shard_client.has_new_room) {
            self.advance_lines(now);
        }
    }

    fn advance_lines(&mut self, now: Now) {
        for departure in self.lines.advance(&mut self.shard_client) {
            self.begin_or_refuse(now, departure);
        }
    }

    fn review_lines(&mut self, now: Now) {
        self.advance_lines(now);
        for (tag, cause) in self.lines.shed(now, &self.shard_client) {
            self.refusals.count(cause, 1);
            self.output.put_off(tag, RetryReason::Overloaded);
        }
        self.closures = self.lines.closures(&self.shard_client);
    }

    /// Returns whether a status query may wait for the payment's home, and if so counts it.
    fn take_room(&mut self, payment: &PaymentId) -> bool {
        let home = self.map().route(payment.prefix()).group;
        self.swamped.get_mut(&home).is_none_or(|room| std::mem::replace(room, room.saturating_sub(1)) > 0)
    }

    /// Asks the home to abort the ticket, then settles or releases according to its reply. A timer only starts
    /// this; the outcome is always the home's decision.
    pub fn resolve(&mut self, now: Now, StaleTicket { coin, payment, ticket }: StaleTicket) {
        let task = self.resolving.get(&(payment, ticket)).map(|&place| &mut self.tasks[place].work);
        if let Some(TaskKind::Resolve { coins, .. }) = task {
            coins.insert(coin);
        } else if !self.shard_client.is_down(now, payment.prefix()) {
            self.resolving.insert((payment, ticket), self.tasks.vacant_key());
            // A claim is often left because a node has died, and that node may have led the home too.
            self.shard_client.probe_unless_heard(now, payment.prefix());
            self.start(now, None, ClientId(0), |world| {
                let op = Op::Write(Write::Abort { payment, ticket });
                world.emit(Effect::Ask {
                    call: CallKind::Abort(ticket),
                    op,
                    empty_handed: true,
                    seniority: None,
                    is_slowed: false,
                });
                TaskKind::Resolve { payment, ticket, coins: [coin].into() }
            });
        }
    }

    /// Sends one request to the shard that it is for. Exactly one outcome follows.
    pub fn ask_shard(&mut self, now: Now, tag: u64, client: ClientId, op: Op) {
        self.start(now, None, client, |world| {
            let call = if let Op::Read(_) = op { CallKind::Read } else { CallKind::Abort(world.ticket()) };
            world.emit(Effect::Ask { call, op, empty_handed: true, seniority: None, is_slowed: false });
            TaskKind::Direct { tag, reply: None }
        });
    }

    /// Sends the home a grant that one of this lane's shards has made. Returns false if the home has no known leader.
    pub fn send_grant(&mut self, client: ClientId, grant: Grant) -> bool {
        self.shard_client.try_to_tell(client, Op::Grant(grant))
    }

    /// Asks who leads the shards with these prefixes, if the leader in the map `is_silent`. No reply is owed to a grant, so a lane that
    /// sends a shard nothing else would otherwise hear of a new leader only from the directory.
    pub fn doubt_leaders(&mut self, now: Now, prefixes: &[u32], is_silent: impl Fn(NodeId) -> bool) {
        for &prefix in prefixes {
            if self.map().route(prefix).serving_node().is_none_or(&is_silent) {
                self.shard_client.probe(now, prefix);
            }
        }
    }

    /// `request` has the tag of the client's request, if there is one, and when that came.
    fn start(
        &mut self,
        now: Now,
        request: Option<(u64, Now)>,
        client: ClientId,
        begin: impl FnOnce(&mut TaskContext) -> TaskKind,
    ) {
        self.started += 1;
        self.caution.note_task(now, self.started);
        let Self { shard_client, commit_order, tickets, output: ValidatorOutput { contested, .. }, .. } =
            self;
        let (task, deadline) = ((self.tasks.vacant_key(), self.started), now + self.tuning.deadline);
        let mut offered = OfferedCalls::default();
        let work = begin(&mut TaskContext {
            now,
            deadline,
            task,
            client,
            offered: &mut offered,
            is_quiet: false,
            format: self.format,
            shard_client,
            commit_order,
            tickets,
            contested,
            answer: None,
            unresolved: Vec::new(),
            is_too_old: false,
        });
        let (tag, arrived) = request.map_or((None, now), |(tag, arrived)| (Some(tag), arrived));
        let place =
            self.tasks.insert(Task { number: self.started, tag, client, arrived, began: now, offered, work });
        self.slow_at.resize(self.slow_at.len().max(place + 1), Now::MAX);
        self.slow_at[place] = now + LONGEST_COMMIT_ORDER.min(self.tuning.deadline);
    }

    /// Brings into cache what these replies will need: their calls, then those calls' tasks, and then the payments. The
    /// misses of a loop like this overlap, whereas each reply would wait for its own.
    pub fn warm(&self, batches: &[(GroupId, Vec<(u64, ShardReply)>)]) {
        let calls = || batches.iter().flat_map(|(_, replies)| replies).map(|&(call, _)| call);
        let tasks = || calls().filter_map(|call| self.tasks.get(self.shard_client.purpose(call)?.place));
        self.shard_client.prefetch(batches.iter().map(|(group, _)| *group), calls());
        tasks().for_each(prefetch);
        for task in tasks() {
            if let TaskKind::Submit(attempt) = &task.work {
                attempt.prefetch_payment();
                self.shard_client.prefetch([].into_iter(), task.offered.quiet_claims.iter().copied());
            }
        }
    }

    pub fn take_replies(&mut self, now: Now, group: GroupId, replies: Vec<(u64, ShardReply)>) {
        let from_leader = replies.iter().any(|(_, reply)| *reply != ShardReply::Elsewhere);
        for (call, reply) in replies {
            if reply.is_parked() {
                self.note_wait(now, call, reply);
            }
            let is_wanted = self.shard_client.purpose(call).is_some_and(|it| is_wanted(&self.tasks, it));
            let unwanted = if is_wanted { None } else { self.shard_client.op(call) };
            let Some(purpose) = self.shard_client.take_reply(now, call, &reply) else { continue };
            if let ShardReply::Dead { floor } = reply {
                self.tickets.pass(now, floor);
            }
            if is_wanted {
                if reply == ShardReply::Busy(RetryReason::Overloaded) {
                    self.refusals.count(Cause::ShardQueue, 1);
                }
                self.advance(now, purpose.place, |work, world| work.hear(purpose.call, reply, world));
            } else if let ShardReply::Claimed { .. } = reply {
                let Some(
                    Op::Write(Write::Claim { payment, ticket, input })
                    | Op::Offer(Write::Claim { payment, ticket, input }),
                ) = unwanted
                else {
                    panic!("only a Claim is granted")
                };
                reached("validator: a late grant resolved");
                match planted(Bug::LateGrant) {
                    true => self
                        .shard_client
                        .tell(ClientId(0), Op::Write(Write::Release { coin: input.coin, ticket })),
                    false => self.resolve(now, StaleTicket { coin: input.coin, payment, ticket }),
                }
            }
        }
        if from_leader {
            self.shard_client.heard(now, group);
        }
    }

    fn note_wait(&mut self, now: Now, call: u64, notice: ShardReply) {
        let Some(purpose) = self.shard_client.purpose(call).filter(|it| is_wanted(&self.tasks, it)) else {
            return;
        };
        self.advance(now, purpose.place, |work, world| {
            if let TaskKind::Submit(attempt) = work {
                attempt.note_wait(notice, world);
            }
            false
        });
    }

    /// Takes the final statuses that a member of a shard has given, and `Elsewhere` for those that it cannot tell.
    pub fn take_recalled(&mut self, now: Now, member: NodeId, replies: Vec<(u64, ShardReply)>) {
        for (call, reply) in replies {
            if reply == ShardReply::Elsewhere {
                self.take_denial(now, member, call);
            } else if let Some(purpose) = self.shard_client.take_recalled(now, member, call)
                && is_wanted(&self.tasks, &purpose)
            {
                reached("validator: a member gave a status");
                self.advance(now, purpose.place, |work, world| work.hear(purpose.call, reply, world));
            }
        }
    }

    /// A query that no member can answer would wait for a leader until its deadline. A swamped shard has no room for that.
    fn take_denial(&mut self, now: Now, member: NodeId, call: u64) {
        if let Some((group, purpose)) = self.shard_client.take_denial(now, member, call)
            && self.swamped.contains_key(&group)
            && is_wanted(&self.tasks, &purpose)
        {
            self.advance(now, purpose.place, |work, world| work.give_up(RetryReason::NoMajority, world));
        }
    }

    /// Runs one step of a task. The step returns whether the task is over.
    fn advance(&mut self, now: Now, place: usize, act: impl FnOnce(&mut TaskKind, &mut TaskContext) -> bool) {
        let Self {
            shard_client,
            commit_order,
            tickets,
            output: ValidatorOutput { contested, responses, shard_replies },
            ..
        } = self;
        let Task { number, tag, client, began, offered, work, .. } = &mut self.tasks[place];
        let mut world = TaskContext {
            now,
            deadline: *began + self.tuning.deadline,
            task: (place, *number),
            client: *client,
            offered,
            is_quiet: false,
            format: self.format,
            shard_client,
            commit_order,
            tickets,
            contested,
            answer: None,
            unresolved: Vec::new(),
            is_too_old: false,
        };
        let is_over = act(work, &mut world);
        let unresolved = std::mem::take(&mut world.unresolved);
        if let (true, &mut TaskKind::Resolve { payment, ticket, ref mut coins }) =
            (world.is_too_old, &mut *work)
        {
            let old = ForgottenTicket { payment, ticket, coins: std::mem::take(coins) };
            self.archive_queries.ask_about_claims(*number, old);
        } else if world.is_too_old
            && let Some(tag) = tag.take()
        {
            let (payment, is_submission) = work.old_payment();
            let request = OldRequest { tag, client: *client, is_submission };
            if !self.archive_queries.ask(*number, request, payment) {
                responses.push(request.answer(ArchiveAnswer::TooMany));
            }
        }
        let over = is_over || world.is_too_old || world.answer.is_some();
        responses.extend(world.answer.and_then(|answer| Some((tag.take()?, answer))));
        if over {
            assert_eq!(*tag, None, "a request must be answered before its task ends");
            self.slow_at[place] = Now::MAX;
            match self.tasks.remove(place).work {
                TaskKind::Submit(attempt) => {
                    commit_order.step_aside(attempt.payment(), |it| _ = shard_client.ask(now, it))
                }
                TaskKind::Resolve { payment, ticket, .. } => {
                    assert_eq!(
                        self.resolving.remove(&(payment, ticket)),
                        Some(place),
                        "one task resolves a ticket"
                    )
                }
                TaskKind::Direct { tag, reply } => shard_replies.push((tag, reply)),
                _ => {}
            }
        } else {
            self.slow_at[place] = self.slow_at[place].min(*began + LONGEST_COMMIT_ORDER);
        }
        unresolved.into_iter().for_each(|ticket| self.resolve(now, ticket));
    }

    /// The payments to look up in the archive, each with a tag. Each must end in one [`Self::take_archive_answer`].
    pub fn take_archive_queries(&mut self) -> Vec<(u64, ClientId, PaymentId)> {
        std::mem::take(&mut self.archive_queries.unsent)
    }

    pub fn take_archive_answer(&mut self, tag: u64, answer: ArchiveAnswer) {
        self.output.responses.extend(self.archive_queries.finish(tag).map(|request| request.answer(answer)));
        for write in self.archive_queries.claims.remove(&tag).into_iter().flat_map(|it| it.resolve(answer)) {
            self.shard_client.tell(ClientId(0), Op::Write(write));
        }
    }

    pub fn learn(&mut self, route: &Route) {
        self.shard_client.learn(route);
    }

    /// `serving` says that the node which answers is the shard's leader.
    pub fn take_probe_answer(&mut self, now: Now, from: NodeId, route: &Route, serving: bool) {
        self.shard_client.take_probe_answer(now, from, route, serving);
    }

    /// The payments that are not worth sending here until the next tick.
    pub fn closures(&self) -> &Closures {
        &self.closures
    }

    /// False while further payments would only wait in line. They are better left in the node's fair queue, unchecked.
    pub fn has_credit(&self) -> bool {
        !self.lines.are_general(&self.shard_client)
    }

    /// Records that the shard's leader is busy.
    pub fn hear_that_leader_is_busy(&mut self, now: Now, group: GroupId) {
        self.caution.note_busy_leader(now);
        self.shard_client.hear_that_leader_is_busy(group);
    }

    /// The shards that have long been silent.
    pub fn missing(&self, now: Now) -> impl Iterator<Item = GroupId> {
        self.shard_client.down(now)
    }

    /// How much longer than a small cluster this one should leave between probes.
    pub fn restraint(&self) -> Duration {
        restraint(self.map().routes().len())
    }

    pub fn map(&self) -> &RangeMap {
        self.shard_client.map()
    }

    /// It includes the payments that wait in line.
    pub fn tasks(&self) -> usize {
        self.tasks.len() + self.lines.waiting()
    }

    pub fn refusals(&self) -> Refusals {
        self.refusals
    }

    /// Tells it how long a write takes on its own node. The writes of cautious attempts say nothing of that, since each is parked.
    pub fn note_write_time(&mut self, now: Now, write_time: Duration) {
        self.shard_client.usual_write.local = write_time;
        if write_time > VERY_SLOW_WRITE {
            self.shard_client.last_very_slow_write = Some(now);
        }
    }

    /// Call it every few tens of milliseconds.
    pub fn tick(&mut self, now: Now) {
        self.caution.note_tick(now);
        shrink_after_burst(&mut self.tasks);
        self.slow_at.truncate(self.tasks.capacity());
        let mut late = Vec::new();
        let must_renew = now >= self.next_renewal;
        if must_renew {
            self.next_renewal = now + RENEW_INTERVAL;
        }
        for (place, slow_at) in self.slow_at.iter_mut().enumerate().filter(|(_, slow_at)| **slow_at <= now) {
            let task = &mut self.tasks[place];
            if !matches!(&task.work, TaskKind::Submit(attempt) if attempt.needs_more_time()) {
                *slow_at = task.arrived + self.tuning.deadline;
            }
            let is_due = task.began + self.tuning.deadline <= now;
            if let TaskKind::Submit(attempt) = &task.work {
                self.commit_order.step_aside(attempt.payment(), |it| _ = self.shard_client.ask(now, it));
                if must_renew {
                    attempt.renewals().for_each(|renewal| self.shard_client.tell(task.client, renewal));
                }
                // The wait in line has used up the client's time. To end the attempt for that would waste its turn.
                let is_answer_due = !is_due && task.arrived + self.tuning.deadline <= now;
                if let Some(tag) = task.tag.take_if(|_| is_answer_due) {
                    self.refusals.count(Cause::Deadline, 1);
                    self.output.put_off(tag, attempt.cause_of_delay(RetryReason::Overloaded));
                }
            }
            let is_finishing = task.tag.is_none() && task.may_finish(now, self.tuning.deadline);
            let is_patient = matches!(task.work, TaskKind::Status(payment)
                if now < task.began + STATUS_DEADLINE && !self.shard_client.is_down(now, payment.prefix()));
            late.extend((is_due && !is_finishing && !is_patient).then_some(place));
        }
        self.find_swamped(now, &late);
        if !late.is_empty() {
            self.give_up(now, late);
        }
        self.shard_client.review(now, true, |purpose| is_wanted(&self.tasks, purpose));
        self.review_lines(now);
    }

    /// Looks at each shard that is down, and none of whose members has answered a status query by its deadline.
    fn find_swamped(&mut self, now: Now, late: &[usize]) {
        let home = |task: &Task| match task.work {
            TaskKind::Status(payment) => Some(self.shard_client.map().route(payment.prefix()).group),
            _ => None,
        };
        let futile: BTreeSet<_> = late.iter().filter_map(|&place| home(&self.tasks[place])).collect();
        if futile.is_empty() && self.swamped.is_empty() {
            return;
        }
        let mut waiting = BTreeMap::<GroupId, usize>::new();
        for group in self.tasks.iter().filter_map(|(_, task)| home(task)) {
            *waiting.entry(group).or_default() += 1;
        }
        let with_room = |group: GroupId| {
            let room = MOST_FUTILE_STATUSES.saturating_sub(waiting.get(&group).copied().unwrap_or(0));
            let is_swamped = self.swamped.contains_key(&group) || (futile.contains(&group) && room == 0);
            // While a member is heard, no query waits for long.
            let is_heard = self.shard_client.hears_a_member(now, group);
            is_swamped.then_some((group, if is_heard { usize::MAX } else { room }))
        };
        self.swamped = self.shard_client.down(now).filter_map(with_room).collect();
    }

    fn give_up(&mut self, now: Now, late: Vec<usize>) {
        let stranded = self.shard_client.stranded(now).filter(|purpose| is_wanted(&self.tasks, purpose));
        let stranded: BTreeSet<usize> = stranded.map(|purpose| purpose.place).collect();
        for place in late {
            reached("validator: a deadline passed");
            let reason =
                if stranded.contains(&place) { RetryReason::NoMajority } else { RetryReason::Overloaded };
            let task = &mut self.tasks[place];
            self.refusals
                .count(Cause::Deadline, usize::from(reason == RetryReason::Overloaded && task.tag.is_some()));
            match &task.work {
                // An attempt that outwaited an election could be granted a claim too late for that to end in time.
                // Any other stays for a Claim that was logged in its last moments: to undo that would cost its rivals two writes.
                TaskKind::Submit(attempt)
                    if task.may_finish(now, self.tuning.deadline + TIME_FOR_LAST_WRITE)
                        && reason != RetryReason::NoMajority =>
                {
                    reached("validator: an attempt went on after its deadline");
                    if let Some(tag) = task.tag.take() {
                        self.output.put_off(tag, attempt.cause_of_delay(reason));
                    }
                }
                _ => self.advance(now, place, |work, world| work.give_up(reason, world)),
            }
        }
    }

    /// Sends the probes, and the requests for the shards that `leader` leads, or else for all shards.
    pub fn dispatch(&mut self, now: Now, leader: Option<NodeId>, send: impl FnMut(NodeId, Dispatch)) {
        self.use_new_room(now);
        self.shard_client.review(now, false, |purpose| is_wanted(&self.tasks, purpose));
        self.shard_client.dispatch(leader, send);
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Draft, Output, PaymentStatus, SecretKey};
    use tollgate_topology::{IdRange, Membership};

    use super::*;
    use crate::backlog_tests::beside_two_shards;

    fn beside_one_shard() -> Validator {
        let (group, leader, membership) =
            (GroupId::shard(0, 0), Some(NodeId(1)), Membership::founding([NodeId(1)]));
        let map = RangeMap::new([Route { group, range: IdRange::ALL, membership, term: 1, leader }]);
        Validator::new(Now::ZERO, Timestamp::default(), 1, map, ValidatorTuning::default())
    }

    /// Gives this reply to every request that is waiting to be sent.
    fn reply_to_all(validator: &mut Validator, now: Now, reply: ShardReply) {
        let mut sent = Vec::new();
        validator.dispatch(now, None, |_, dispatch| sent.push(dispatch));
        for dispatch in sent {
            if let Dispatch::Requests { group, requests, .. } = dispatch {
                validator.take_replies(now, group, requests.iter().map(|it| (it.call, reply)).collect());
            }
        }
    }

    /// Asks for a status that the home has forgotten, and returns the tag of the query that goes to the archive.
    fn ask_about_an_old_payment(validator: &mut Validator, now: Now, tag: u8) -> u64 {
        validator.ask(now, tag.into(), ClientId(1), ClientRequest::Status(PaymentId([tag; 32])));
        reply_to_all(validator, now, ShardReply::TooOld);
        validator.take_archive_queries().pop().expect("the archive is asked").0
    }

    /// What a client is told if its payment's shard gives this reply just before the deadline, and no other.
    fn reason_at_the_deadline(parked: ShardReply) -> Option<RetryReason> {
        let output = Output::new(SecretKey::from_seed(&[1; 32]).public(), Amount::new(1).unwrap());
        let coin = Draft::mint(0, vec![output]).seal().unwrap().spend(0);
        let payment = Draft::repeatable_transfer(vec![coin], vec![output]).seal().unwrap();
        let mut validator = beside_one_shard();
        validator.ask(Now::ZERO, 1, ClientId(1), ClientRequest::Submit(payment));
        reply_to_all(&mut validator, REQUEST_DEADLINE - Duration::from_millis(100), parked);
        validator.tick(REQUEST_DEADLINE);
        validator.output.responses[0].1.retry().map(|retry| retry.reason)
    }

    #[test]
    fn a_payment_that_waits_for_a_claim_until_its_deadline_is_told_input_held() {
        let reason = reason_at_the_deadline(ShardReply::Parked { for_parent: false });
        assert_eq!(reason, Some(RetryReason::InputHeld));
    }

    #[test]
    fn a_payment_that_waits_only_for_its_own_copy_blames_no_rival() {
        assert_eq!(reason_at_the_deadline(ShardReply::ParkedBehindCopy), Some(RetryReason::Overloaded));
    }

    /// Submits a payment that has one input away from home, and returns the request that claims it.
    fn claim_of(validator: &mut Validator, payment: &Payment) -> tollgate_ledger::ShardRequest {
        validator.ask(Now::ZERO, 1, ClientId(1), ClientRequest::Submit(payment.clone()));
        let mut sent = Vec::new();
        validator.dispatch(Now::ZERO, None, |_, dispatch| {
            if let Dispatch::Requests { requests, .. } = dispatch {
                sent.extend(requests.iter());
            }
        });
        let is_claim =
            |op: &Op| matches!(op, Op::Write(Write::Claim { .. }) | Op::Offer(Write::Claim { .. }));
        sent.into_iter().find(|it| is_claim(&it.op)).expect("an input is claimed")
    }

    #[test]
    fn a_wide_payment_is_offered_only_once_every_home_takes_that() {
        let output = Output::new(SecretKey::from_seed(&[1; 32]).public(), Amount::new(1).unwrap());
        let coins = (0..).map(|number| Draft::mint(number, vec![output]).seal().unwrap().spend(0));
        let is_offered = |(format, claims): (u16, usize)| {
            let half = |half, count| {
                coins.clone().filter(move |it| it.coin.payment.prefix() >> 31 == half).take(count)
            };
            let total = Output { amount: Amount::new(2 * claims as u64).unwrap(), ..output };
            let inputs = half(0, claims).chain(half(1, claims)).collect();
            let payment = Draft::repeatable_transfer(inputs, vec![total]).seal().unwrap();
            let mut validator = beside_two_shards();
            validator.set_format(ClusterFormat::at(format));
            matches!(claim_of(&mut validator, &payment).op, Op::Offer(_))
        };
        assert_eq!([(27, 16), (27, 17), (28, 32), (28, 33)].map(is_offered), [true, false, true, false]);
    }

    #[test]
    fn a_link_that_overtakes_its_parent_asks_for_its_grant_but_other_payments_stay_quiet() {
        let output = Output::new(SecretKey::from_seed(&[1; 32]).public(), Amount::new(1).unwrap());
        let coins = (0..).map(|number| Draft::mint(number, vec![output]).seal().unwrap().spend(0));
        let [mut heads, mut receipts] =
            [0, 1].map(|half| coins.clone().filter(move |it| it.coin.payment.prefix() >> 31 == half));
        let mut link = |head: tollgate_payment::Input| {
            let total = Output { amount: Amount::new(head.amount.get() + 1).unwrap(), ..output };
            Draft::repeatable_transfer(vec![head, receipts.next().unwrap()], vec![total]).seal().unwrap()
        };
        let [other, first] = [(); 2].map(|()| link(heads.next().unwrap()));
        let chain = Vec::from_iter(std::iter::successors(Some(first), |it| Some(link(it.spend(0)))).take(40));

        let mut validator = beside_two_shards();
        let claims = Vec::from_iter(chain[..30].iter().map(|link| claim_of(&mut validator, link)));
        let grant = ShardReply::Claimed { watermark: Timestamp::ZERO };
        let grants = claims[1..].iter().map(|claim| (claim.call, grant)).collect();
        validator.take_replies(Now::ZERO, GroupId::shard(1 << 31, 0), grants);
        let are_quiet = [&chain[39], &other].map(|it| claim_of(&mut validator, it).waiting.is_quiet);
        assert_eq!(are_quiet, [false, true]);
    }

    /// How long an attempt lasts whose Claim is never granted, at a slow shard that answers for this long.
    fn life_of_a_slowed_attempt(answers_for: Duration) -> Duration {
        let output = Output::new(SecretKey::from_seed(&[1; 32]).public(), Amount::new(1).unwrap());
        let coin = Draft::mint(0, vec![output]).seal().unwrap().spend(0);
        let payment = Draft::repeatable_transfer(vec![coin], vec![output]).seal().unwrap();
        let (mut validator, mut now) = (beside_one_shard(), Now::ZERO);
        validator.ask(now, 1, ClientId(1), ClientRequest::Submit(payment));
        let obstacle = tollgate_ledger::Obstacle::Contested;
        reply_to_all(&mut validator, now, ShardReply::Refused { input: 0, obstacle });
        reply_to_all(&mut validator, now, ShardReply::GrantedSlowly);
        while validator.tasks() > 0 {
            now += RENEW_INTERVAL;
            if now <= answers_for {
                validator.shard_client.heard(now, GroupId::shard(0, 0));
            }
            validator.tick(now);
        }
        now
    }

    #[test]
    fn a_slowed_attempt_stays_for_its_last_write_only_while_its_shards_answer() {
        let finish = REQUEST_DEADLINE + tollgate_topology::timeouts::TIME_TO_FINISH;
        let lives = [REQUEST_DEADLINE, Duration::MAX].map(life_of_a_slowed_attempt);
        assert_eq!(lives, [finish, finish + TIME_FOR_LAST_WRITE]);
    }

    #[test]
    fn clones_that_jump_past_one_floor_give_rivals_different_tickets() {
        let output = Output::new(SecretKey::from_seed(&[1; 32]).public(), Amount::new(1).unwrap());
        let coin = Draft::mint(0, vec![output]).seal().unwrap().spend(0);
        let floor = Ticket { time_us: 60_000_000, validator: 0 };
        let [first, second] = [1, 2].map(|clone| {
            let (mut validator, now) = (beside_one_shard(), Duration::from_millis(clone.into()));
            let payee = Output { owner: SecretKey::from_seed(&[clone; 32]).public(), ..output };
            let rival = Draft::repeatable_transfer(vec![coin], vec![payee]).seal().unwrap();
            validator.ask(now, 1, ClientId(1), ClientRequest::Submit(rival));
            reply_to_all(&mut validator, now, ShardReply::Dead { floor });
            let mut sent = Vec::new();
            validator.dispatch(now, None, |_, dispatch| {
                if let Dispatch::Requests { requests, .. } = dispatch {
                    sent.extend(requests.iter());
                }
            });
            let Op::Write(Write::Commit { ticket, .. }) = sent[0].op else { panic!("{sent:?}") };
            ticket
        });
        assert_eq!(first.time_us, second.time_us);
        assert_ne!(first, second);
    }

    #[test]
    fn a_claim_whose_home_has_forgotten_its_payment_is_resolved_by_the_archive() {
        let (coin, ticket) = (PaymentId([1; 32]).coin(0), Default::default());
        let ends =
            [ArchiveAnswer::Accepted, ArchiveAnswer::NeverAccepted, ArchiveAnswer::Unknown].map(|answer| {
                let (mut validator, mut sent) = (beside_one_shard(), Vec::new());
                validator.resolve(Now::ZERO, StaleTicket { coin, payment: PaymentId([2; 32]), ticket });
                reply_to_all(&mut validator, Now::ZERO, ShardReply::TooOld);
                let (tag, ..) = validator.take_archive_queries().pop().expect("the archive is asked");
                validator.take_archive_answer(tag, answer);
                validator.dispatch(Now::ZERO, None, |_, dispatch| {
                    if let Dispatch::Requests { requests, .. } = dispatch {
                        sent.extend(requests.iter().map(|it| it.op));
                    }
                });
                sent
            });
        let [settle, release] = [Write::Settle { coin }, Write::Release { coin, ticket }].map(Op::Write);
        assert_eq!(ends, [vec![settle], vec![release], vec![]]);
    }

    #[test]
    fn a_client_with_too_many_old_statuses_is_told_that_and_not_that_the_archive_has_failed() {
        let mut validator = beside_one_shard();
        while validator.output.responses.is_empty() {
            validator.ask(Now::ZERO, 0, ClientId(1), ClientRequest::Status(PaymentId([1; 32])));
            reply_to_all(&mut validator, Now::ZERO, ShardReply::TooOld);
        }
        let reason = validator.output.responses[0].1.retry().map(|retry| retry.reason);
        assert_eq!(reason, Some(RetryReason::RateLimited));
        assert!(validator.take_archive_queries().len() > 130_000);
    }

    #[test]
    fn a_late_answer_from_the_archive_does_not_go_to_another_payment() {
        let mut validator = beside_one_shard();
        let first = ask_about_an_old_payment(&mut validator, Now::ZERO, 1);
        let later = Duration::from_secs(3600);
        validator.tick(later);
        assert_eq!((validator.tasks(), validator.output.responses.drain(..).len()), (0, 0));

        let second = ask_about_an_old_payment(&mut validator, later, 2);
        validator.take_archive_answer(first, ArchiveAnswer::NeverAccepted);
        let responses = std::mem::take(&mut validator.output.responses);
        assert_eq!(responses, [(1, ClientResponse::Status(PaymentStatus::Expired))]);
        validator.take_archive_answer(second, ArchiveAnswer::Accepted);
        assert_eq!(validator.output.responses, [(2, ClientResponse::Status(PaymentStatus::Accepted))]);
    }
}
