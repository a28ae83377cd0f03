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

use super::clients::Clients;
use super::generator::PlannedPayment;
use super::tally::Tally;
use crate::{Stock, Workload};

const RECENT: Duration = Duration::from_secs(1);
/// How far a cluster's clocks may be ahead of this machine's before they count as wrong.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);

/// Whether it is too early, by this machine's clock, for the payment to have expired.
pub fn is_premature(expired: PaymentId) -> bool {
    Expiry::after(CLOCK_TOLERANCE) < expired.expiry()
}

pub(super) struct LoadTracker {
    workload: Arc<Workload>,
    stock: Arc<Stock>,
    clients: Clients,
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

/// A planned payment that has its final answer, as has its rival if there is one.
pub(super) struct Decision {
    pub id: PaymentId,
    pub planned: Instant,
    pub decided: Instant,
    pub accepted: Option<Instant>,
    pub had_rival: bool,
}

struct Undecided {
    planned: Instant,
    submission: Bytes,
    rival: Option<Box<Payment>>,
    /// The answer to whichever of two rivals was answered first.
    first_answer: Option<(ClientResponse, Instant)>,
    /// Whether the payment was accepted, if a resubmission or a status query has already said.
    told_accepted: Option<bool>,
    /// A resubmission was told that an input is missing, which is true only if a parent turns out to have expired.
    lacks_an_input: bool,
    /// A payer spends only coins that were acked, so the payment waits for this many parents. The wait counts as
    /// latency.
    parents: usize,
    children: Vec<PaymentId>,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum RequestRole {
    /// A planned payment, or its rival.
    Payment(PaymentId),
    Resubmission(PaymentId),
    Forgery,
    StatusAfterAck,
    StatusAfterExpiry,
    StatusBeforeAck,
    StatusOfUnknown,
}

impl Purpose for RequestRole {}

impl LoadTracker {
    pub fn new(workload: Arc<Workload>, stock: Arc<Stock>, clients: Clients, trusts_clocks: bool) -> Self {
        let (undecided, expired, newly_expired, recent, tally) = Default::default();
        let random = rand::make_rng();
        Self {
            workload,
            stock,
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

    pub fn play(&mut self, turn: PlannedPayment, planned: Instant) {
        turn.count_in(&mut self.tally.mix);
        let PlannedPayment { payment, rival, forgery, .. } = turn;
        let submission = payment.submission().clone();
        if let Some(forgery) = forgery {
            self.clients.any().ask(RequestRole::Forgery, ClientRequest::Submit(forgery.submission().clone()));
        }
        self.query_statuses(planned, payment.expiry());
        if rival.is_none() {
            self.recent.push_back((planned, payment.id()));
            self.plan_resubmissions(payment.id(), &submission, planned);
        }

        let mut parents = 0;
        for input in payment.inputs() {
            if let Some(parent) = self.undecided.get_mut(&input.coin.payment) {
                parent.children.push(payment.id());
                parents += 1;
            }
        }
        let undecided = Undecided {
            planned,
            submission,
            rival,
            first_answer: None,
            told_accepted: None,
            lacks_an_input: false,
            parents,
            children: Vec::new(),
        };
        undecided.submit_if_free(payment.id(), &mut self.clients);
        self.undecided.insert(payment.id(), undecided);
    }

    pub fn dispatch(&mut self) {
        self.clients.dispatch();
    }

    pub fn wait_until(&self, time: Instant) {
        self.clients.wait_until(time);
    }

    /// Checks the answers that have come.
    pub fn collect(&mut self) -> Vec<Decision> {
        self.clients.collect().into_iter().flatten().filter_map(|reply| self.check(reply)).collect()
    }

    /// Returns the tally. The caller adds the figures for each second.
    pub fn finish(mut self) -> Tally {
        (self.tally.left_open, self.tally.expired) = (self.clients.open() as u64, self.expired.len() as u64);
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
            let (role, id) = self.draw_status_query(expiry);
            self.clients.any().ask(role, ClientRequest::Status(id));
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

    /// A whole number that is `mean` on average.
    fn times(&mut self, mean: f64) -> u64 {
        mean as u64 + u64::from(self.random.random_bool(mean.fract()))
    }

    /// An invented ID gets the `expiry` of present payments. With a random expiry it would be looked for in the
    /// archive.
    fn draw_status_query(&mut self, expiry: Expiry) -> (RequestRole, PaymentId) {
        let (draw, extra) = (self.random.random::<f64>(), &self.workload.extra);
        if draw < extra.status_of_unknown {
            (RequestRole::StatusOfUnknown, PaymentId(self.random.random()).with_expiry(expiry))
        } else if draw >= extra.status_of_unknown + extra.status_of_old && !self.recent.is_empty() {
            let (_, id) = self.recent[self.random.random_range(0..self.recent.len())];
            (
                if self.undecided.contains_key(&id) {
                    RequestRole::StatusBeforeAck
                } else if self.expired.contains(&id) {
                    RequestRole::StatusAfterExpiry
                } else {
                    RequestRole::StatusAfterAck
                },
                id,
            )
        } else {
            (RequestRole::StatusAfterAck, self.stock.mint_id(self.random.random_range(0..self.stock.mints())))
        }
    }

    fn check(&mut self, reply: Reply<RequestRole>) -> Option<Decision> {
        let is_right = match (reply.purpose, &reply.request, reply.response) {
            (RequestRole::Payment(id), _, response) => return self.decide(id, response, reply.at),
            (RequestRole::Forgery, _, response) => is_rejection(response, RejectReason::BadSignature),
            (RequestRole::Resubmission(id), _, ClientResponse::Submit(verdict)) => match verdict {
                Verdict::Accepted => self.agrees(id, true),
                Verdict::EXPIRED => self.agrees(id, false),
                _ => is_rejection(reply.response, RejectReason::SpentOrMissing) && self.may_lack_an_input(id),
            },
            (role, &ClientRequest::Status(id), ClientResponse::Status(status)) => match (role, status) {
                (RequestRole::StatusAfterAck, status) => status == PaymentStatus::Accepted,
                (RequestRole::StatusOfUnknown, PaymentStatus::Expired) => self.may_have_expired(id),
                (RequestRole::StatusOfUnknown, status) => status == PaymentStatus::NotFound,
                (_, PaymentStatus::Accepted) => self.agrees(id, true),
                (_, PaymentStatus::Expired) => self.agrees(id, false),
                // The descendant of an expired payment is not found until its own expiry.
                _ => true,
            },
            _ => false,
        };
        if !is_right {
            let subject = describe(reply.request);
            self.tally
                .violation(format!("{:?} of {subject} was answered {:?}", reply.purpose, reply.response));
        }
        None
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
    /// horizon before we hear that it has expired. [`Self::decide`] then checks that not every parent is accepted.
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

    fn decide(&mut self, id: PaymentId, response: ClientResponse, at: Instant) -> Option<Decision> {
        let undecided = self.undecided.get_mut(&id).expect("a payment stays until it is decided");
        if undecided.rival.is_some() && undecided.first_answer.is_none() {
            undecided.first_answer = Some((response, at));
            return None;
        }
        let first_answer = undecided.first_answer;
        let responses = || first_answer.into_iter().chain([(response, at)]);
        let has_expired = |response| is_rejection(response, RejectReason::Expired);
        let is_premature =
            responses().any(|(response, _)| has_expired(response)) && !self.may_have_expired(id);
        if !is_premature && responses().all(|(response, _)| has_expired(response)) {
            self.expire(id);
            return None;
        }
        let Undecided { planned, told_accepted, children, .. } = self.undecided.remove(&id)?;
        for id in children {
            // A child is gone if another of its parents has expired.
            if let Some(child) = self.undecided.get_mut(&id) {
                child.parents -= 1;
                if child.parents == 0 && child.lacks_an_input {
                    self.tally.violation(format!("{id} was said to lack an input, but no parent expired"));
                }
                child.submit_if_free(id, &mut self.clients);
            }
        }

        let accepted =
            responses().find(|(response, _)| *response == ClientResponse::Submit(Verdict::Accepted));
        let has_lost =
            |response| is_rejection(response, RejectReason::SpentOrMissing) || has_expired(response);
        let losers = responses().filter(|(response, _)| has_lost(*response)).count();
        if accepted.is_some() && told_accepted == Some(false) {
            self.tally.violation(format!("{id} was both expired and accepted"));
        }
        if accepted.is_none() || losers != responses().count() - 1 || is_premature {
            self.tally.violation(match first_answer {
                None => format!("the honest payment {id} was answered {response:?}"),
                Some((first, _)) => format!("{id} and its rival were answered {first:?} and {response:?}"),
            });
        }
        let decided = responses().map(|(_, at)| at).max()?;
        Some(Decision {
            id,
            planned,
            decided,
            accepted: accepted.map(|(_, at)| at),
            had_rival: first_answer.is_some(),
        })
    }

    /// Gives up the payment and its descendants, which have been waiting for it.
    fn expire(&mut self, id: PaymentId) {
        let mut doomed = vec![id];
        while let Some(id) = doomed.pop() {
            let Some(undecided) = self.undecided.remove(&id) else { continue };
            if undecided.told_accepted == Some(true) {
                self.tally.violation(format!("{id} was both expired and accepted"));
            }
            doomed.extend(undecided.children);
            self.expired.insert(id);
            let signed = SignedPayment::decode(undecided.submission).expect("we encoded it");
            self.newly_expired.push(signed.into_payment());
        }
    }
}

impl Undecided {
    fn submit_if_free(&self, id: PaymentId, clients: &mut Clients) {
        if self.parents == 0 {
            clients.any().ask(RequestRole::Payment(id), ClientRequest::Submit(self.submission.clone()));
            if let Some(rival) = &self.rival {
                clients
                    .any()
                    .ask_apart(RequestRole::Payment(id), ClientRequest::Submit(rival.submission().clone()));
            }
        }
    }
}

fn is_rejection(response: ClientResponse, reason: RejectReason) -> bool {
    matches!(response, ClientResponse::Submit(Verdict::Rejected(rejection)) if rejection.reason == reason)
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
        let mut tracker = LoadTracker::new(workload.into(), stock.into(), Clients::unconnected(), true);
        let at = Instant::now();
        let [to_parent, to_child] = [&parent, &child].map(|payment| {
            let submission = Bytes::from([payment.body(), &[0; 64]].concat());
            let planned = PlannedPayment {
                payment: Payment::of_valid_bytes(submission.clone()),
                drawn: Default::default(),
                rival: None,
                forgery: None,
            };
            tracker.play(planned, at);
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
