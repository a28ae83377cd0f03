//! The signature threads. Each takes a batch from admission, decodes and verifies it, and distributes it to
//! the lanes.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::watch;
use tollgate_api::Tag;
use tollgate_directory::View;
use tollgate_flow::Refusals;
use tollgate_payment::{
    Backend, ClientRequest, ClientResponse, Payment, PaymentId, Rejection, Retry, RetryReason, SignedPayment,
    Verdict, Verifier,
};
use tollgate_topology::RangeMap;

use crate::queues::{Admission, StreamBatch, cost};
use crate::{screen::Screen, spent::SpentCoins, stream::AdmittedStream};

/// The lanes, as the signature threads see them.
pub trait LaneQueues: Send {
    fn count(&self) -> usize;

    /// The lane that holds the replicas with this key.
    fn index_of(&self, lane_key: u8) -> usize;

    /// Blocks while the lane is behind.
    fn ask(&self, lane: usize, requests: Vec<CheckedBatch>);
}

/// What one signature thread works with.
pub struct SignatureChecker {
    pub admission: Arc<Admission>,
    pub screen: Arc<Screen>,
    pub view: watch::Receiver<Arc<View>>,
    pub lanes: Box<dyn LaneQueues>,
}

/// Requests of one stream, with their signatures checked.
pub struct CheckedBatch {
    pub stream: Arc<AdmittedStream>,
    /// When the first of them reached the node.
    pub arrived: Instant,
    /// When they left the admission queue.
    pub started: Instant,
    pub requests: Vec<CheckedRequest>,
}

pub struct CheckedRequest {
    pub tag: Tag,
    pub cost: u64,
    pub client_request: ClientRequest<Payment>,
}

/// A [`StreamBatch`] on its way through the checks.
struct Checking {
    stream: Arc<AdmittedStream>,
    arrived: Instant,
    /// What to expect, if its stream is checked apart.
    forged_share: Option<f32>,
    passed: Vec<(Tag, u64, ClientRequest<SignedPayment>)>,
    refused: Vec<(Tag, ClientResponse)>,
    refused_cost: u64,
}

impl SignatureChecker {
    /// Runs until the process ends.
    pub fn serve(&self, mut verifier: Verifier) {
        // These threads start new payments, so they get a lower priority than the lanes, which finish them.
        tollgate_process::yield_to_other_threads();
        loop {
            self.screen.wait_for_credit();
            let parts = self.admission.next_batch();
            let started = Instant::now();
            let mut waits = self.admission.meters().queue.lock();
            parts.iter().for_each(|part| waits.record(started - part.arrived, part.requests.len()));
            drop(waits);

            let spent = self.screen.spent.read();
            let mut batch: Vec<Checking> =
                parts.into_iter().map(|part| Checking::decode(part, started, &spent)).collect();
            drop(spent);
            batch.iter().for_each(|part| self.screen.hot_slots.note(part.payments().map(SignedPayment::id)));
            batch.iter_mut().for_each(|part| spare_closed_shards(self, part));
            // The others' payments go on before a suspect's are checked, and so never wait for those.
            let mut suspects = Vec::from_iter(batch.extract_if(.., |part| part.forged_share.is_some()));
            verify(&mut verifier, 0.0, &mut batch);
            distribute(self, batch, started);
            if !suspects.is_empty() {
                for part in suspects.chunks_mut(1) {
                    verify(&mut verifier, part[0].forged_share.unwrap_or_default(), part);
                }
                distribute(self, suspects, started);
            }
        }
    }
}

/// Refuses the payments that need a closed shard.
fn spare_closed_shards(checker: &SignatureChecker, part: &mut Checking) {
    let closed = checker.screen.closed.read();
    if closed.is_empty() {
        return;
    }
    let (view, mut refusals) = (checker.view.borrow().clone(), Refusals::default());
    let client = part.stream.party;
    part.turn_away(|request| {
        let ClientRequest::Submit(payment) = request else { return None };
        let closures = closed.get(&lane_for(checker, &view.shards, payment.id()))?;
        let closure =
            closures.refusal(client, payment.id().expiry(), view.shards.prefixes_needed_by(request))?;
        refusals.count(closure.cause, usize::from(closure.answer.reason == RetryReason::Overloaded));
        Some(closure.answer)
    });
    *checker.admission.meters().refusals.lock() += refusals;
}

fn verify(verifier: &mut Verifier, forged_share: f32, parts: &mut [Checking]) {
    let payments = parts.iter().flat_map(Checking::payments);
    let mut results = verifier.verify_expecting(forged_share, payments).into_iter();
    parts.iter_mut().for_each(|part| part.drop_forgeries(&mut results, verifier.backend()));
}

/// All requests with the same home shard go to the same lane. So each lane builds batches for only some
/// shards, and a chain of payments stays in order. It is the lane that holds the shard's replica, so at the home's leader a
/// Commit changes no thread. A hot slot goes to the next lane, so that its work is spread over two.
fn lane_for(checker: &SignatureChecker, shards: &RangeMap, home: PaymentId) -> usize {
    let own = checker.lanes.index_of(shards.route(home.prefix()).group.lane_key());
    if checker.screen.hot_slots.contains(home) { (own + 1) % checker.lanes.count() } else { own }
}

fn distribute(checker: &SignatureChecker, batch: Vec<Checking>, started: Instant) {
    let view = checker.view.borrow().clone();
    let mut by_lane: Vec<Vec<CheckedBatch>> = (0..checker.lanes.count()).map(|_| Vec::new()).collect();
    for Checking { stream, arrived, passed, refused, refused_cost, .. } in batch {
        stream.answer(refused, refused_cost);
        let expected = passed.len().div_ceil(by_lane.len());
        for (tag, cost, client_request) in passed {
            let (home, client_request) = match client_request {
                ClientRequest::Submit(signed) => (signed.id(), ClientRequest::Submit(signed.into_payment())),
                ClientRequest::Status(id) => (id, ClientRequest::Status(id)),
                ClientRequest::Coin(coin) => (coin.coin.payment, ClientRequest::Coin(coin)),
            };
            let lane_batches = &mut by_lane[lane_for(checker, &view.shards, home)];
            if lane_batches.last().is_none_or(|last| last.stream.number != stream.number) {
                lane_batches.push(CheckedBatch {
                    stream: stream.clone(),
                    arrived,
                    started,
                    requests: Vec::with_capacity(expected),
                });
            }
            lane_batches.last_mut().expect("it was just made").requests.push(CheckedRequest {
                tag,
                cost,
                client_request,
            });
        }
    }
    by_lane.into_iter().enumerate().for_each(|(lane, lane_batches)| checker.lanes.ask(lane, lane_batches));
}

impl Checking {
    fn decode(
        StreamBatch { stream, arrived, requests }: StreamBatch,
        now: Instant,
        spent: &SpentCoins,
    ) -> Self {
        let (forged_share, passed) = (stream.suspicion().forged_share(), Vec::with_capacity(requests.len()));
        let mut part = Self { stream, arrived, forged_share, passed, refused: Vec::new(), refused_cost: 0 };
        for (tag, client_request) in requests {
            let cost = cost(&client_request);
            match decode(client_request, now, spent) {
                Ok(client_request) => part.passed.push((tag, cost, client_request)),
                Err(rejection) => {
                    part.refused.push((tag, ClientResponse::Submit(Verdict::Rejected(rejection))));
                    part.refused_cost += cost;
                }
            }
        }
        part
    }

    fn turn_away(&mut self, mut refusal: impl FnMut(&ClientRequest<SignedPayment>) -> Option<Retry>) {
        self.passed.retain(|(tag, cost, client_request)| {
            let Some(retry) = refusal(client_request) else { return true };
            self.refused.push((*tag, client_request.deferred(retry)));
            self.refused_cost += cost;
            false
        });
    }

    fn payments(&self) -> impl Iterator<Item = &SignedPayment> {
        self.passed.iter().filter_map(|(_, _, client_request)| match client_request {
            ClientRequest::Submit(payment) => Some(payment),
            ClientRequest::Status(_) | ClientRequest::Coin(_) => None,
        })
    }

    fn drop_forgeries(
        &mut self,
        results: &mut impl Iterator<Item = Result<(), Rejection>>,
        backend: Backend,
    ) {
        let (mut genuine, mut forged) = (0, 0);
        self.passed.retain(|(tag, cost, client_request)| {
            let ClientRequest::Submit(payment) = client_request else { return true };
            let signatures = payment.signatures().len() + payment.proofs().len();
            let Err(rejection) = results.next().expect("there is a result for each payment") else {
                genuine += signatures;
                return true;
            };
            forged += signatures;
            self.refused.push((*tag, ClientResponse::Submit(Verdict::Rejected(rejection))));
            self.refused_cost += cost;
            false
        });
        self.stream.judge(genuine, forged, backend);
    }
}

fn decode(
    client_request: ClientRequest<Bytes>,
    now: Instant,
    spent: &SpentCoins,
) -> Result<ClientRequest<SignedPayment>, Rejection> {
    Ok(match client_request {
        ClientRequest::Submit(bytes) => {
            let signed = SignedPayment::decode(bytes)?;
            spent.screen(now, signed.payment())?;
            ClientRequest::Submit(signed)
        }
        ClientRequest::Status(id) => ClientRequest::Status(id),
        ClientRequest::Coin(coin) => ClientRequest::Coin(coin),
    })
}
