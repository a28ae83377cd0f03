//! Sending a script's turns with the workload's extras, and checking every answer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hashbrown::HashMap;
use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use tollgate_payment::{
    ClientRequest, ClientResponse, PaymentId, PaymentStatus, RejectReason, SignedPayment, Verdict,
};

use super::script::PlannedPayment;
use super::tally::Tally;
use crate::{Stock, Workload};
use tollgate_bulk::{BulkClient, BulkReply, Purpose};

const RECENT: Duration = Duration::from_secs(1);

pub(super) struct LoadTracker {
    workload: Arc<Workload>,
    stock: Arc<Stock>,
    bulk_client: BulkClient<RequestRole>,
    random: Xoshiro256PlusPlus,
    undecided: HashMap<PaymentId, Undecided>,
    /// The payments without a rival that were planned in the last second.
    recent: VecDeque<(Instant, PaymentId)>,
    /// Holds the violations, and the extras in the mix.
    tally: Tally,
}

/// A planned payment that has its final answer, as has its rival if there is one.
pub(super) struct Decision {
    pub planned: Instant,
    pub decided: Instant,
    pub accepted: Option<Instant>,
}

struct Undecided {
    planned: Instant,
    submission: Bytes,
    rival: Option<Bytes>,
    /// The answer to whichever of two rivals was answered first.
    first_answer: Option<(ClientResponse, Instant)>,
    /// A payer spends only coins that were acked, so the payment waits for this many parents. The wait counts as
    /// latency.
    parents: usize,
    children: Vec<PaymentId>,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum RequestRole {
    /// A planned payment, or its rival.
    Payment(PaymentId),
    Resubmission,
    Forgery,
    StatusAfterAck,
    StatusBeforeAck,
    StatusOfUnknown,
}

impl Purpose for RequestRole {
    fn is_forgery(&self) -> bool {
        matches!(self, Self::Forgery)
    }
}

impl LoadTracker {
    pub fn new(workload: Arc<Workload>, stock: Arc<Stock>, bulk_client: BulkClient<RequestRole>) -> Self {
        let (undecided, recent, tally) = Default::default();
        Self { workload, stock, bulk_client, random: rand::make_rng(), undecided, recent, tally }
    }

    pub fn undecided(&self) -> usize {
        self.undecided.len()
    }

    /// Questions of any kind that are waiting for a final answer.
    pub fn open(&self) -> usize {
        self.bulk_client.open()
    }

    /// How often a payment has been told to retry since the last call.
    pub fn take_retries(&mut self) -> u64 {
        std::mem::take(&mut self.bulk_client.payments_put_off)
    }

    pub fn violations(&self) -> u64 {
        self.tally.violations
    }

    pub fn play(
        &mut self,
        PlannedPayment { payment, submission, rival, forgery }: PlannedPayment,
        planned: Instant,
    ) {
        if let Some(forgery) = forgery {
            self.bulk_client.ask(RequestRole::Forgery, ClientRequest::Submit(forgery));
        }
        self.query_statuses(planned);
        if rival.is_none() {
            self.recent.push_back((planned, payment.id()));
            self.plan_resubmissions(&submission, planned);
        }

        let mut parents = 0;
        for input in payment.inputs() {
            if let Some(parent) = self.undecided.get_mut(&input.coin.payment) {
                parent.children.push(payment.id());
                parents += 1;
            }
        }
        let undecided =
            Undecided { planned, submission, rival, first_answer: None, parents, children: Vec::new() };
        undecided.submit_if_free(payment.id(), &mut self.bulk_client);
        self.undecided.insert(payment.id(), undecided);
    }

    pub fn dispatch(&mut self) {
        self.bulk_client.dispatch();
    }

    /// Checks the answers that have come.
    pub fn collect(&mut self) -> Vec<Decision> {
        self.bulk_client.collect().into_iter().filter_map(|reply| self.check(reply)).collect()
    }

    /// Everything but the seconds, and what the script knows of the mix.
    pub fn finish(mut self) -> Tally {
        self.bulk_client.give_up();
        if self.bulk_client.strays > 0 {
            self.tally.violation(format!("{} answers belonged to no open question", self.bulk_client.strays));
        }
        let left_open = self.bulk_client.open() as u64;
        Tally {
            left_open,
            retries: self.bulk_client.retries,
            failovers: self.bulk_client.failovers,
            ..self.tally
        }
    }

    fn query_statuses(&mut self, now: Instant) {
        while self.recent.front().is_some_and(|(planned, _)| now - *planned > RECENT) {
            self.recent.pop_front();
        }
        for _ in 0..self.times(self.workload.extra.status_queries) {
            let (role, id) = self.draw_status_query();
            self.bulk_client.ask(role, ClientRequest::Status(id));
            self.tally.mix.status_queries += 1;
        }
    }

    fn plan_resubmissions(&mut self, submission: &Bytes, planned: Instant) {
        for _ in 0..self.times(self.workload.extra.resubmissions) {
            let time = planned + RECENT.mul_f64(self.random.random());
            self.bulk_client.ask_at(
                time,
                RequestRole::Resubmission,
                ClientRequest::Submit(submission.clone()),
            );
            self.tally.mix.resubmissions += 1;
        }
    }

    /// A whole number that is `mean` on average.
    fn times(&mut self, mean: f64) -> u64 {
        mean as u64 + u64::from(self.random.random_bool(mean.fract()))
    }

    fn draw_status_query(&mut self) -> (RequestRole, PaymentId) {
        let (draw, extra) = (self.random.random::<f64>(), &self.workload.extra);
        if draw < extra.status_of_unknown {
            (RequestRole::StatusOfUnknown, PaymentId(self.random.random()))
        } else if draw >= extra.status_of_unknown + extra.status_of_old && !self.recent.is_empty() {
            let (_, id) = self.recent[self.random.random_range(0..self.recent.len())];
            (
                if self.undecided.contains_key(&id) {
                    RequestRole::StatusBeforeAck
                } else {
                    RequestRole::StatusAfterAck
                },
                id,
            )
        } else {
            (RequestRole::StatusAfterAck, self.stock.mint_id(self.random.random_range(0..self.stock.mints())))
        }
    }

    fn check(&mut self, reply: BulkReply<RequestRole>) -> Option<Decision> {
        let is_right = match (reply.purpose, reply.answer) {
            (RequestRole::Payment(id), answer) => return self.decide(id, answer, reply.at),
            (RequestRole::Forgery, answer) => is_rejection(answer, RejectReason::BadSignature),
            (RequestRole::Resubmission, ClientResponse::Submit(Verdict::Accepted))
            | (RequestRole::StatusAfterAck, ClientResponse::Status(PaymentStatus::Accepted))
            | (RequestRole::StatusBeforeAck, ClientResponse::Status(_))
            | (RequestRole::StatusOfUnknown, ClientResponse::Status(PaymentStatus::NotFound)) => true,
            _ => false,
        };
        if !is_right {
            let subject = describe(reply.question);
            self.tally.violation(format!("{:?} of {subject} was answered {:?}", reply.purpose, reply.answer));
        }
        None
    }

    fn decide(&mut self, id: PaymentId, answer: ClientResponse, at: Instant) -> Option<Decision> {
        let undecided = self.undecided.get_mut(&id).expect("a payment stays until it is decided");
        if undecided.rival.is_some() && undecided.first_answer.is_none() {
            undecided.first_answer = Some((answer, at));
            return None;
        }
        let Undecided { planned, first_answer, children, .. } = self.undecided.remove(&id)?;
        for id in children {
            let child =
                self.undecided.get_mut(&id).expect("a child is not sent before its parents are decided");
            child.parents -= 1;
            child.submit_if_free(id, &mut self.bulk_client);
        }

        let answers = || first_answer.into_iter().chain([(answer, at)]);
        let accepted = answers().find(|(answer, _)| *answer == ClientResponse::Submit(Verdict::Accepted));
        let losers =
            answers().filter(|(answer, _)| is_rejection(*answer, RejectReason::SpentOrMissing)).count();
        if accepted.is_none() || losers != answers().count() - 1 {
            self.tally.violation(match first_answer {
                None => format!("the honest payment {id} was answered {answer:?}"),
                Some((first, _)) => format!("{id} and its rival were answered {first:?} and {answer:?}"),
            });
        }
        let decided = answers().map(|(_, at)| at).max()?;
        Some(Decision { planned, decided, accepted: accepted.map(|(_, at)| at) })
    }
}

impl Undecided {
    fn submit_if_free(&self, id: PaymentId, bulk_client: &mut BulkClient<RequestRole>) {
        if self.parents == 0 {
            bulk_client.ask(RequestRole::Payment(id), ClientRequest::Submit(self.submission.clone()));
            if let Some(rival) = &self.rival {
                bulk_client.ask_apart(RequestRole::Payment(id), ClientRequest::Submit(rival.clone()));
            }
        }
    }
}

fn is_rejection(answer: ClientResponse, reason: RejectReason) -> bool {
    matches!(answer, ClientResponse::Submit(Verdict::Rejected(rejection)) if rejection.reason == reason)
}

fn describe(question: ClientRequest<Bytes>) -> String {
    match question {
        ClientRequest::Submit(bytes) => SignedPayment::decode(bytes).expect("we encoded it").id().to_string(),
        ClientRequest::Status(id) => id.to_string(),
        ClientRequest::Coin(input) => input.coin.to_string(),
    }
}
