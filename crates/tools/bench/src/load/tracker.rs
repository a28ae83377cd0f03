//! Sends the generator's payments and the workload's extra requests, and checks every response.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hashbrown::{HashMap, HashSet};
use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use tollgate_client::dispatch::{Purpose, Reply};
use tollgate_payment::{
    ClientRequest, ClientResponse, Expiry, Payment, PaymentId, PaymentStatus, RejectReason, SignedPayment,
    Verdict,
};

use super::answers::{Answers, is_rejection};
use super::clients::Clients;
use super::generator::{Company, PlannedPayment};
use super::impatience::{Nudge, Reminders};
use super::tally::Tally;
use crate::{LoadPart, Stock, Workload};

const RECENT: Duration = Duration::from_secs(1);
/// These bound the memory. Further payments are held back, and the wait counts in their latency.
const MOST_UNDECIDED: usize = 500_000;
const MOST_OPEN: usize = 4_000_000;
/// Impatient requests stop sooner, so that they leave room for payments.
const MOST_OPEN_FOR_NUDGES: usize = MOST_OPEN / 2;
/// How far a cluster's clocks may be ahead of this machine's before they count as wrong.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);

/// Whether it is too early, by this machine's clock, for the payment to have expired.
pub fn is_premature(expired: PaymentId) -> bool {
    Expiry::after(CLOCK_TOLERANCE) < expired.expiry()
}

pub(super) struct LoadTracker {
    workload: Arc<Workload>,
    stock: Arc<Stock>,
    /// The mints that this machine imported. It has seen no ack of the others.
    imported: LoadPart,
    clients: Clients,
    reminders: Reminders,
    decisions: Vec<Decision>,
    random: Xoshiro256PlusPlus,
    undecided: HashMap<PaymentId, Undecided>,
    /// The payments that expired, and their descendants, which can never be accepted either.
    expired: HashSet<PaymentId>,
    newly_expired: Vec<Payment>,
    trusts_clocks: bool,
    /// The payments without a rival that were planned in the last second.
    recent: VecDeque<(Instant, PaymentId)>,
    /// Holds the violations, and the mix.
    tally: Tally,
}

/// A planned payment that has its final answer, as have its rivals.
pub(super) struct Decision {
    pub id: PaymentId,
    pub planned: Instant,
    pub played: Instant,
    pub decided: Instant,
    pub accepted: Option<Instant>,
    pub had_rival: bool,
}

struct Undecided {
    planned: Instant,
    /// When the driver got to it. Any later wait is the client's or the cluster's.
    played: Instant,
    submission: Bytes,
    /// They are dropped once they are sent.
    rivals: Box<[Payment]>,
    is_sent: bool,
    /// How long after its planned time it is sent at the earliest.
    late_ms: u32,
    answers: Answers,
    /// Whether the payment was accepted, if any answer has already said.
    told_accepted: Option<bool>,
    /// A resubmission was told that an input is missing, which is true only if a parent turns out to have expired.
    lacks_an_input: bool,
    /// A payer spends only coins that were acked, so the payment waits for this many parents. The wait counts as
    /// latency. A link of a chain is sent at once, and only the check of its answer waits.
    parents: usize,
    children: Vec<PaymentId>,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum RequestRole {
    /// A planned payment, or one of its rivals.
    Payment(PaymentId),
    Resubmission(PaymentId),
    Forgery,
    /// With the time when it was due.
    Status(Asked, Instant),
}

/// What we knew of a payment when we asked for its status.
#[derive(Debug, Clone, Copy)]
pub(super) enum Asked {
    AfterAck,
    AfterExpiry,
    BeforeAck,
    OfUnknown,
}

impl Purpose for RequestRole {}

impl LoadTracker {
    pub fn new(
        workload: Arc<Workload>,
        (stock, imported): (Arc<Stock>, LoadPart),
        clients: Clients,
        trusts_clocks: bool,
    ) -> Self {
        let (undecided, expired, newly_expired, recent, tally) = Default::default();
        let random = rand::make_rng();
        Self {
            reminders: workload.impatience.map(Reminders::new).unwrap_or_default(),
            decisions: Vec::new(),
            workload,
            stock,
            imported,
            clients,
            random,
            undecided,
            expired,
            newly_expired,
            trusts_clocks,
            recent,
            tally,
        }
    }

    pub fn expired(&self) -> &HashSet<PaymentId> {
        &self.expired
    }

    /// The payments that have been added to [`LoadTracker::expired`] since the last call.
    pub fn take_newly_expired(&mut self) -> Vec<Payment> {
        std::mem::take(&mut self.newly_expired)
    }

    pub fn undecided(&self) -> usize {
        self.undecided.len()
    }

    /// Whether it is one of this run's payments, and has not been accepted.
    pub fn may_have_failed(&self, id: PaymentId) -> bool {
        self.undecided.contains_key(&id) || self.expired.contains(&id)
    }

    pub fn has_room(&self) -> bool {
        self.undecided.len() < MOST_UNDECIDED && self.clients.open() < MOST_OPEN
    }

    pub fn requests_made(&self) -> u64 {
        self.clients.requests_made()
    }

    /// Requests of any kind that are waiting for a final answer.
    pub fn open(&self) -> usize {
        self.clients.open()
    }

    /// How often a payment has been told to retry since the last call.
    pub fn take_retries(&mut self) -> u64 {
        self.clients.take_retries()
    }

    pub fn violations(&self) -> u64 {
        self.tally.violations
    }

    pub fn play(&mut self, turn: PlannedPayment, planned: Instant, played: Instant) {
        turn.count_in(&mut self.tally.mix);
        let PlannedPayment { payment, company, drawn } = turn;
        let Company { rivals, forgeries } = company.map_or_else(Company::default, |company| *company);
        let submission = payment.submission().clone();
        for forgery in forgeries {
            self.clients.any().ask(RequestRole::Forgery, ClientRequest::Submit(forgery.submission().clone()));
        }
        self.query_statuses(planned, payment.expiry());
        if rivals.is_empty() {
            self.recent.push_back((planned, payment.id()));
            self.plan_resubmissions(payment.id(), &submission, planned);
            self.reminders.watch(payment.id(), planned);
        }

        let mut parents = 0;
        for input in payment.inputs() {
            if let Some(parent) = self.undecided.get_mut(&input.coin.payment) {
                parent.children.push(payment.id());
                parents += 1;
            }
        }
        let mut undecided = Undecided {
            planned,
            played,
            submission,
            answers: Answers::new(rivals.len(), planned),
            rivals: rivals.into(),
            is_sent: false,
            late_ms: self.workload.chains.filter(|_| drawn.late).map_or(0, |chains| chains.late_ms),
            told_accepted: None,
            lacks_an_input: false,
            parents,
            children: Vec::new(),
        };
        if parents == 0 || drawn.chained {
            undecided.submit(payment.id(), &mut self.clients);
        }
        self.undecided.insert(payment.id(), undecided);
    }

    pub fn dispatch(&mut self, now: Instant) {
        self.nudge(now);
        self.clients.dispatch();
    }

    pub fn wait_until(&self, time: Instant) {
        self.clients.wait_until(time);
    }

    /// Checks the answers that have come.
    pub fn collect(&mut self) -> Vec<Decision> {
        self.clients.collect().into_iter().flatten().for_each(|reply| self.check(reply));
        std::mem::take(&mut self.decisions)
    }

    /// Returns the tally. The caller adds the figures for each second.
    pub fn finish(mut self) -> Tally {
        (self.tally.left_open, self.tally.expired) = (self.clients.open() as u64, self.expired.len() as u64);
        self.tally.look_ups.planned = self.tally.mix.status_queries;
        for setbacks in self.clients.give_up() {
            if setbacks.strays > 0 {
                self.tally.violation(format!("{} answers belonged to no open request", setbacks.strays));
            }
            self.tally +=
                &Tally { retries: setbacks.retries, failovers: setbacks.failovers, ..Tally::default() };
        }
        self.tally
    }

    fn query_statuses(&mut self, now: Instant, expiry: Expiry) {
        while self.recent.front().is_some_and(|(planned, _)| now - *planned > RECENT) {
            self.recent.pop_front();
        }
        for _ in 0..self.times(self.workload.extra.status_queries) {
            let (asked, id) = self.draw_status_query(expiry);
            self.clients.any().ask(RequestRole::Status(asked, now), ClientRequest::Status(id));
            self.tally.mix.status_queries += 1;
        }
    }

    fn query_at_ack(&mut self, id: PaymentId, at: Instant) {
        for _ in 0..self.times(self.workload.extra.status_at_ack) {
            self.clients.any().ask_apart(RequestRole::Status(Asked::AfterAck, at), ClientRequest::Status(id));
            self.tally.mix.status_queries += 1;
        }
    }

    fn plan_resubmissions(&mut self, id: PaymentId, submission: &Bytes, planned: Instant) {
        for _ in 0..self.times(self.workload.extra.resubmissions) {
            let time = planned + RECENT.mul_f64(self.random.random());
            self.clients.any().ask_at(
                time,
                RequestRole::Resubmission(id),
                ClientRequest::Submit(submission.clone()),
            );
            self.tally.mix.resubmissions += 1;
        }
    }

    /// A client stops polling and resending as soon as any answer has told it the outcome.
    fn nudge(&mut self, now: Instant) {
        let Self { reminders, undecided, clients, tally: Tally { mix, .. }, .. } = self;
        reminders.send_due(now, |nudge, id| {
            let Some(waiting) = undecided.get(&id).filter(|it| it.told_accepted.is_none()) else {
                return false;
            };
            match nudge {
                // It waits for its parents, and its client knows that it has not sent it.
                _ if !waiting.is_sent => {}
                _ if clients.open() >= MOST_OPEN_FOR_NUDGES => mix.impatience_skipped += 1,
                Nudge::Poll => {
                    clients.any().ask(RequestRole::Status(Asked::BeforeAck, now), ClientRequest::Status(id));
                    mix.status_queries += 1;
                    mix.impatient_polls += 1;
                }
                Nudge::Resend => {
                    let copy = ClientRequest::Submit(waiting.submission.clone());
                    clients.any().ask(RequestRole::Resubmission(id), copy);
                    mix.resubmissions += 1;
                    mix.impatient_resends += 1;
                }
            }
            true
        });
    }

    /// A whole number that is `mean` on average.
    fn times(&mut self, mean: f64) -> u64 {
        mean as u64 + u64::from(self.random.random_bool(mean.fract()))
    }

    /// An invented ID gets the `expiry` of present payments. With a random expiry it would be looked for in the
    /// archive.
    fn draw_status_query(&mut self, expiry: Expiry) -> (Asked, PaymentId) {
        let (draw, extra) = (self.random.random::<f64>(), &self.workload.extra);
        if draw < extra.status_of_unknown {
            (Asked::OfUnknown, PaymentId(self.random.random()).with_expiry(expiry))
        } else if draw >= extra.status_of_unknown + extra.status_of_old && !self.recent.is_empty() {
            let (_, id) = self.recent[self.random.random_range(0..self.recent.len())];
            match self.undecided.get(&id) {
                Some(undecided) if undecided.told_accepted != Some(true) => (Asked::BeforeAck, id),
                None if self.expired.contains(&id) => (Asked::AfterExpiry, id),
                _ => (Asked::AfterAck, id),
            }
        } else {
            let nth = self.random.random_range(0..self.imported.among(self.stock.mints()));
            (Asked::AfterAck, self.stock.mint_id(self.imported.nth(nth)))
        }
    }

    fn check(&mut self, reply: Reply<RequestRole>) {
        let is_right = match (reply.purpose, &reply.request, reply.response) {
            (RequestRole::Payment(id), _, response) => self.hear(id, response, reply.at),
            (RequestRole::Forgery, _, response) => is_rejection(response, RejectReason::BadSignature),
            (RequestRole::Resubmission(id), _, ClientResponse::Submit(verdict)) => match verdict {
                Verdict::Accepted => self.agrees(id, true),
                Verdict::EXPIRED => self.agrees(id, false),
                _ => is_rejection(reply.response, RejectReason::SpentOrMissing) && self.may_lack_an_input(id),
            },
            (RequestRole::Status(asked, due), &ClientRequest::Status(id), ClientResponse::Status(status)) => {
                self.tally.look_ups.latencies.record(reply.at - due);
                match (asked, status) {
                    (Asked::AfterAck, status) => status == PaymentStatus::Accepted,
                    (Asked::OfUnknown, PaymentStatus::Expired) => self.may_have_expired(id),
                    (Asked::OfUnknown, status) => status == PaymentStatus::NotFound,
                    (_, PaymentStatus::Accepted) => self.agrees(id, true),
                    (_, PaymentStatus::Expired) => self.agrees(id, false),
                    // The descendant of an expired payment is not found until its own expiry.
                    _ => true,
                }
            }
            _ => false,
        };
        if !is_right {
            let role = match reply.purpose {
                RequestRole::Status(asked, _) => format!("Status{asked:?}"),
                role => format!("{role:?}"),
            };
            let subject = describe(reply.request);
            self.tally.violation(format!("{role} of {subject} was answered {:?}", reply.response));
        }
    }

    /// Whether a final answer about a payment without a rival agrees with every other so far.
    fn agrees(&mut self, id: PaymentId, accepted: bool) -> bool {
        let known = match self.undecided.get_mut(&id) {
            Some(undecided) => *undecided.told_accepted.get_or_insert(accepted),
            None => !self.expired.contains(&id),
        };
        known == accepted && (accepted || self.may_have_expired(id))
    }

    /// The inputs of an expired payment are spent again, and a node may name either fault. A parent may also pass the
    /// horizon before we hear that it has expired. [`Self::settle`] then checks that not every parent is accepted.
    fn may_lack_an_input(&mut self, id: PaymentId) -> bool {
        let Some(undecided) = self.undecided.get(&id) else { return self.expired.contains(&id) };
        let signed = SignedPayment::decode(undecided.submission.clone()).expect("we encoded it");
        let may_have_lapsed = |parent| self.undecided.contains_key(&parent) && !is_premature(parent);
        let may_lack = signed.payment().inputs().any(|input| may_have_lapsed(input.coin.payment));
        let undecided = self.undecided.get_mut(&id).expect("it was just found");
        undecided.lacks_an_input |= may_lack;
        may_lack && !*undecided.told_accepted.get_or_insert(false)
    }

    fn may_have_expired(&self, id: PaymentId) -> bool {
        !(self.trusts_clocks && is_premature(id))
    }

    /// Takes an answer to a planned payment or a rival. Returns false if it is wrong by itself.
    fn hear(&mut self, id: PaymentId, response: ClientResponse, at: Instant) -> bool {
        let Some(undecided) = self.undecided.get_mut(&id) else {
            // A link of a chain was given up while it was out, because an earlier one had expired.
            let is_refused = |reason| is_rejection(response, reason);
            return is_refused(RejectReason::SpentOrMissing)
                || is_refused(RejectReason::Expired) && self.may_have_expired(id);
        };
        undecided.answers.hear(response, at, || !(self.trusts_clocks && is_premature(id)));
        if undecided.answers.accepted_at.is_some() {
            undecided.told_accepted.get_or_insert(true);
        }
        let is_ready = undecided.parents == 0 && undecided.answers.are_complete();
        if self.workload.extra.status_at_ack > 0.0
            && undecided.answers.accepted_at.is_some()
            && !undecided.answers.has_rivals()
        {
            self.query_at_ack(id, at);
        }
        if is_ready {
            // A chain can be long, so this is no recursion.
            let mut ready = Vec::new();
            self.settle(id, &mut ready);
            while let Some(id) = ready.pop() {
                self.settle(id, &mut ready);
            }
        }
        true
    }

    /// Judges a payment that has all its answers, and whose parents are accepted. Adds the children that are then
    /// `ready` for the same.
    fn settle(&mut self, id: PaymentId, ready: &mut Vec<PaymentId>) {
        let Some(undecided) = self.undecided.remove(&id) else { return };
        if undecided.answers.have_all_expired() {
            return self.expire(id, undecided);
        }
        let Undecided { planned, played, told_accepted, children, answers, .. } = undecided;
        for id in children {
            // A child is gone if another of its parents has expired.
            let Some(child) = self.undecided.get_mut(&id) else { continue };
            child.parents -= 1;
            if child.parents == 0 {
                if child.lacks_an_input {
                    self.tally.violation(format!("{id} was said to lack an input, but no parent expired"));
                }
                child.submit(id, &mut self.clients);
                ready.extend(child.answers.are_complete().then_some(id));
            }
        }

        if answers.accepted_at.is_some() && told_accepted == Some(false) {
            self.tally.violation(format!("{id} was both expired and accepted"));
        }
        answers.complaint(id).into_iter().for_each(|complaint| self.tally.violation(complaint));
        let (decided, accepted, had_rival) = (answers.latest_at, answers.accepted_at, answers.has_rivals());
        self.decisions.push(Decision { id, planned, played, decided, accepted, had_rival });
    }

    /// Gives up the payment and its descendants, none of which can be accepted.
    fn expire(&mut self, id: PaymentId, undecided: Undecided) {
        let mut doomed = vec![(id, undecided)];
        while let Some((id, undecided)) = doomed.pop() {
            if undecided.told_accepted == Some(true) {
                self.tally.violation(format!("{id} was both expired and accepted"));
            }
            doomed.extend(undecided.children.iter().filter_map(|child| self.undecided.remove_entry(child)));
            self.expired.insert(id);
            let signed = SignedPayment::decode(undecided.submission).expect("we encoded it");
            self.newly_expired.push(signed.into_payment());
        }
    }
}

impl Undecided {
    /// Sends the payment and its rivals, unless that has been done.
    fn submit(&mut self, id: PaymentId, clients: &mut Clients) {
        if std::mem::replace(&mut self.is_sent, true) {
            return;
        }
        let (role, request) = (RequestRole::Payment(id), ClientRequest::Submit(self.submission.clone()));
        match self.late_ms {
            0 => clients.any().ask(role, request),
            late_ms => {
                clients.any().ask_at(self.planned + Duration::from_millis(late_ms.into()), role, request)
            }
        }
        for rival in std::mem::take(&mut self.rivals) {
            clients.any().ask_apart(role, ClientRequest::Submit(rival.submission().clone()));
        }
    }
}

fn describe(request: ClientRequest<Bytes>) -> String {
    match request {
        ClientRequest::Submit(bytes) => SignedPayment::decode(bytes).expect("we encoded it").id().to_string(),
        ClientRequest::Status(id) => id.to_string(),
        ClientRequest::Coin(input) => input.coin.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Draft, Ledger, LedgerId, PublicKey, Rejection};

    use super::*;

    /// Counts the violations when a child is told `spent_or_missing`, and its parent then gets its verdict.
    fn violations(parent_expiry: Expiry, parent_verdict: Verdict) -> u64 {
        let (workload, ledger) =
            (Workload::pairs(), Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) });
        let stock = Stock::new(ledger, &workload, 100, 7).unwrap().expiring(parent_expiry);
        let parent = stock.mint(0);
        let child = Draft::repeatable_transfer(vec![parent.spend(0)], vec![parent.output(0)]);
        let child = child.expiring(parent_expiry).seal().unwrap();
        let mut tracker =
            LoadTracker::new(workload.into(), (stock.into(), LoadPart::WHOLE), Clients::unconnected(), true);
        let at = Instant::now();
        let [to_parent, to_child] = [&parent, &child].map(|payment| {
            let submission = Bytes::from([payment.body(), &[0; 64]].concat());
            let planned = PlannedPayment {
                payment: Payment::of_valid_bytes(submission.clone()),
                drawn: Default::default(),
                company: None,
            };
            tracker.play(planned, at, at);
            ClientRequest::Submit(submission)
        });

        let missing = Verdict::Rejected(Rejection { reason: RejectReason::SpentOrMissing, input: Some(0) });
        for (purpose, request, verdict) in [
            (RequestRole::Resubmission(child.id()), to_child, missing),
            (RequestRole::Payment(parent.id()), to_parent, parent_verdict),
        ] {
            tracker.check(Reply { purpose, request, response: ClientResponse::Submit(verdict), at });
        }
        tracker.violations()
    }

    #[tokio::test]
    async fn a_child_may_lack_an_input_only_if_its_parent_has_expired() {
        let (past, future) = (Expiry(1_000), Expiry::after(Duration::from_secs(600)));
        assert_eq!(violations(past, Verdict::EXPIRED), 0);
        assert_eq!(violations(past, Verdict::Accepted), 1);
        assert_eq!(violations(future, Verdict::Accepted), 1);
    }
}
