//! The signature threads. Each takes a batch from admission, decodes and verifies it, and distributes it to
//! the lanes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::watch;
use tollgate_api::Tag;
use tollgate_directory::View;
use tollgate_flow::Refusals;
use tollgate_payment::{
    ClientRequest, ClientResponse, Payment, PaymentId, Rejection, Retry, RetryReason, SignedPayment, Verdict,
    Verifier,
};
use tollgate_topology::RangeMap;

use crate::queues::{Admission, StreamBatch, cost};
use crate::{screen::Screen, spent::SpentCoins, stream::AdmittedStream};

const DOUBTED_RETRY_MS: u32 = 1000;

/// The lanes, as the signature threads see them.
pub trait LaneQueues: Send {
    fn count(&self) -> usize;

    /// The lane that holds the replicas with this key.
    fn index_of(&self, lane_key: u8) -> usize;

    /// Blocks while the lane is behind.
    fn ask(&self, lane: usize, batch: CheckedBatch);

    /// The lanes now have all that was [called for](Admission::call_for_batch).
    fn note_called_batch(&self);
}

/// What one signature thread works with.
pub struct SignatureChecker {
    pub admission: Arc<Admission>,
    pub screen: Arc<Screen>,
    pub view: watch::Receiver<Arc<View>>,
    pub lanes: Box<dyn LaneQueues>,
}

/// All that one lane gets of a batch, with its signatures checked. The payments still lie in their clients' messages.
pub struct CheckedBatch {
    /// When they left the admission queue.
    pub started: Instant,
    /// Whose the requests are, in their order.
    pub runs: Vec<StreamRun>,
    pub requests: Vec<CheckedRequest>,
}

/// Requests in a row that came from one stream.
pub struct StreamRun {
    pub stream: Arc<AdmittedStream>,
    /// When the first of them reached the node.
    pub arrived: Instant,
    pub length: usize,
}

pub struct CheckedRequest<P = Payment> {
    pub tag: Tag,
    pub cost: u64,
    pub client_request: ClientRequest<P>,
}

/// A batch on its way through the checks. It is empty between batches, and kept for its memory.
#[derive(Default)]
struct Checking {
    senders: Vec<Sender>,
    /// Those that have passed so far, each with its place in `senders`.
    requests: Vec<(usize, CheckedRequest<SignedPayment>)>,
}

struct Sender {
    stream: Arc<AdmittedStream>,
    arrived: Instant,
    refused: Vec<(Tag, ClientResponse)>,
    refused_cost: u64,
    /// The signatures of its genuine payments, and of its forged ones.
    signatures: [usize; 2],
}

impl SignatureChecker {
    /// Runs until the process ends.
    pub fn serve(&self, mut verifier: Verifier) {
        // These threads start new payments, so they get a lower priority than the lanes, which finish them.
        tollgate_process::yield_to_other_threads();
        let mut batch = Checking::default();
        loop {
            self.screen.wait_for_credit();
            let mut parts = self.admission.next_batch();
            let started = Instant::now();
            let mut waits = self.admission.meters().queue.lock();
            parts.iter().for_each(|part| waits.record(started - part.arrived, part.requests.len()));
            drop(waits);
            // Each stream counts once, so that one flood does not drive the other clients away.
            let waited = parts.iter().map(|part| started - part.arrived).sum::<Duration>();
            self.admission.meters().recent_queue.lock().note(started, waited / parts.len().max(1) as u32);

            let mut check = |parts: Vec<StreamBatch>, forged_share| {
                batch.decode(parts, started, &self.screen.spent.read());
                self.screen.hot_slots.note(batch.payments().map(SignedPayment::id));
                self.spare_closed_shards(&mut batch);
                batch.drop_forgeries(&mut verifier, forged_share);
                self.hold_doubted_assets(&mut batch);
                self.distribute(&mut batch, started);
            };
            // The others' payments go on before a suspect's are even read, and so never wait for those.
            let forged_share = |part: &StreamBatch| part.stream.suspicion().forged_share();
            let suspects = Vec::from_iter(parts.extract_if(.., |part| forged_share(part).is_some()));
            check(parts, 0.0);
            if self.admission.finish_batch() {
                self.lanes.note_called_batch();
            }
            for part in suspects {
                let share = forged_share(&part).unwrap_or_default();
                check(vec![part], share);
            }
        }
    }

    /// Refuses the payments that need a closed shard.
    fn spare_closed_shards(&self, batch: &mut Checking) {
        let closed = self.screen.closed.read();
        if closed.is_empty() {
            return;
        }
        let (view, mut refusals) = (self.view.borrow().clone(), Refusals::default());
        batch.turn_away(|sender, request| {
            let ClientRequest::Submit(payment) = request else { return None };
            let (closures, client) =
                (closed.get(&self.lane_for(&view.shards, payment.id()))?, sender.stream.party);
            let closure =
                closures.refusal(client, payment.id().expiry(), view.shards.prefixes_needed_by(request))?;
            refusals.count(closure.cause, usize::from(closure.answer.reason == RetryReason::Overloaded));
            Some(request.deferred(closure.answer))
        });
        *self.admission.meters().refusals.lock() += refusals;
    }

    /// Refuses the payments that a restore's [doubts](tollgate_directory::Doubts) forbid.
    fn hold_doubted_assets(&self, batch: &mut Checking) {
        if self.view.borrow().doubts.is_empty() {
            return;
        }
        let view = self.view.borrow().clone();
        batch.turn_away(|_, request| {
            let ClientRequest::Submit(signed) = request else { return None };
            Some(request.deferred(Retry::new(view.doubts.refusal(signed.payment())?, DOUBTED_RETRY_MS)))
        });
    }

    /// All requests with the same home shard go to the same lane. So each lane builds batches for only some
    /// shards, and a chain of payments stays in order. It is the lane that holds the shard's replica, so at the home's leader a
    /// Commit changes no thread. A hot slot goes to the next lane, so that its work is spread over two.
    fn lane_for(&self, shards: &RangeMap, home: PaymentId) -> usize {
        if self.lanes.count() == 1 {
            return 0;
        }
        let own = self.lanes.index_of(shards.route(home.prefix()).group.lane_key());
        if self.screen.hot_slots.contains(home) { (own + 1) % self.lanes.count() } else { own }
    }

    fn distribute(&self, Checking { senders, requests }: &mut Checking, started: Instant) {
        let (view, lanes) = (self.view.borrow().clone(), self.lanes.count());
        let empty = |_| CheckedBatch {
            started,
            runs: Vec::with_capacity(senders.len()),
            requests: Vec::with_capacity(requests.len().div_ceil(lanes)),
        };
        let mut by_lane = Vec::from_iter((0..lanes).map(empty));
        for (sender, CheckedRequest { tag, cost, client_request }) in requests.drain(..) {
            let (home, client_request) = match client_request {
                ClientRequest::Submit(signed) => (signed.id(), ClientRequest::Submit(signed.into_payment())),
                ClientRequest::Status(id) => (id, ClientRequest::Status(id)),
                ClientRequest::Coin(coin) => (coin.coin.payment, ClientRequest::Coin(coin)),
            };
            let (batch, Sender { stream, arrived, .. }) =
                (&mut by_lane[self.lane_for(&view.shards, home)], &senders[sender]);
            match batch.runs.last_mut().filter(|run| Arc::ptr_eq(&run.stream, stream)) {
                Some(run) => (run.length, run.arrived) = (run.length + 1, run.arrived.min(*arrived)),
                None => batch.runs.push(StreamRun { stream: stream.clone(), arrived: *arrived, length: 1 }),
            }
            batch.requests.push(CheckedRequest { tag, cost, client_request });
        }
        senders.drain(..).for_each(|it| it.stream.answer(it.refused, it.refused_cost));
        by_lane.into_iter().enumerate().for_each(|(lane, batch)| self.lanes.ask(lane, batch));
    }
}

impl Sender {
    fn refuse(&mut self, tag: Tag, cost: u64, response: ClientResponse) {
        self.refused.push((tag, response));
        self.refused_cost += cost;
    }
}

impl Checking {
    fn decode(&mut self, parts: Vec<StreamBatch>, now: Instant, spent: &SpentCoins) {
        for StreamBatch { stream, arrived, requests } in parts {
            let mut sender =
                Sender { stream, arrived, refused: Vec::new(), refused_cost: 0, signatures: [0; 2] };
            for (tag, client_request) in requests {
                let cost = cost(&client_request);
                match decode(client_request, now, spent) {
                    Ok(client_request) => {
                        self.requests.push((self.senders.len(), CheckedRequest { tag, cost, client_request }))
                    }
                    Err(rejection) => sender.refuse(tag, cost, rejected(rejection)),
                }
            }
            self.senders.push(sender);
        }
    }

    fn turn_away(
        &mut self,
        mut refusal: impl FnMut(&mut Sender, &ClientRequest<SignedPayment>) -> Option<ClientResponse>,
    ) {
        self.requests.retain(|(sender, CheckedRequest { tag, cost, client_request })| {
            let sender = &mut self.senders[*sender];
            refusal(sender, client_request).map(|response| sender.refuse(*tag, *cost, response)).is_none()
        });
    }

    fn payments(&self) -> impl Iterator<Item = &SignedPayment> {
        self.requests.iter().filter_map(|(_, request)| match &request.client_request {
            ClientRequest::Submit(payment) => Some(payment),
            ClientRequest::Status(_) | ClientRequest::Coin(_) => None,
        })
    }

    fn drop_forgeries(&mut self, verifier: &mut Verifier, forged_share: f32) {
        let mut results = verifier.verify_expecting(forged_share, self.payments()).into_iter();
        self.turn_away(|sender, request| {
            let ClientRequest::Submit(payment) = request else { return None };
            let rejection = results.next().expect("there is a result for each payment").err();
            sender.signatures[usize::from(rejection.is_some())] +=
                payment.signatures().len() + payment.proofs().len();
            rejection.map(rejected)
        });
        for Sender { stream, signatures: [genuine, forged], .. } in &self.senders {
            stream.judge(*genuine, *forged, verifier.backend());
        }
    }
}

fn rejected(rejection: Rejection) -> ClientResponse {
    ClientResponse::Submit(Verdict::Rejected(rejection))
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
