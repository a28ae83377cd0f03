//! Admission control: which client requests the node works on, and in what order.
//!
//! All of this happens before a payment is decoded, so that refusing one costs almost nothing. A request must
//! pass three checks:
//!
//! 1. Its client is within its [rate limit](crate::rate_limit). The node checks that before calling this
//!    module.
//! 2. There is memory for it. Every unanswered request counts, here or in a lane, and a client or stream may
//!    hold only a multiple of what is still free. So payments that stay parked cannot fill the node.
//! 3. Its stream's [`queue`] is moving. Clients take turns by cost, as do a client's streams
//!    ([`fair_queue`]).
//!
//! The signature threads pull batches from here, and they block when a lane falls behind. So nothing here
//! needs to know the node's capacity. Overloaded lanes of other nodes are protected by
//! [`backpressure`](crate::backpressure).
//!
//! A *flood* is a stream that has recently offered at least a third more requests than it was served.

mod fair_queue;
mod queue;
mod stream;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tollgate_api::{Replier, Tag};
use tollgate_flow::Cause;
use tollgate_payment::{ClientRequest, ClientResponse, Retry};
use tollgate_topology::ClientId;

use self::fair_queue::FairQueue;
pub use self::queue::OVERLOADED;
use self::queue::{DecayingRate, StreamQueue, Taken};
pub use self::stream::AdmittedStream;
use self::stream::MemoryAccount;
use crate::access::ANYONE;
use crate::meters::Meters;

/// A full batch: about a hundred ordinary payments.
const BATCH_COST: u64 = 64 << 10;
/// A client may hold this many times the free memory. A single stream may hold only as much as is free.
const CLIENT_SHARE: u64 = 4;

pub type TaggedRequest = (Tag, ClientRequest<Bytes>);

/// Work is counted in bytes, which grow with a payment's signatures and coins much as its CPU time does.
pub fn cost(client_request: &ClientRequest<Bytes>) -> u64 {
    match client_request {
        ClientRequest::Submit(bytes) => 256 + bytes.len() as u64,
        ClientRequest::Status(_) | ClientRequest::Coin(_) => 96,
    }
}

/// One stream's share of a batch.
pub struct StreamBatch {
    pub stream: Arc<AdmittedStream>,
    /// True if the stream has recently offered at least a third more requests than it was served.
    pub is_flood: bool,
    /// True if the stream is a flood and has had its minimum share, so its requests are refused if they need
    /// a shard that signals [backpressure](crate::backpressure).
    pub is_sheddable: bool,
    pub arrived: Instant,
    pub requests: Vec<TaggedRequest>,
}

pub struct Admission {
    state: Mutex<AdmissionState>,
    has_work: Condvar,
    room: u64,
    account: Arc<MemoryAccount>,
    meters: Arc<Meters>,
}

struct AdmissionState {
    clients: FairQueue<ClientId, ClientQueues>,
    /// The total cost of the queued requests.
    queued: u64,
    recent: DecayingRate,
    streams_opened: u64,
}

struct ClientQueues {
    streams: FairQueue<Replier, StreamQueue>,
    account: Arc<MemoryAccount>,
}

impl Admission {
    pub fn new(room: u64, meters: Arc<Meters>) -> Self {
        let now = Instant::now();
        let state = AdmissionState {
            clients: FairQueue::default(),
            queued: 0,
            recent: DecayingRate::new(now),
            streams_opened: 0,
        };
        Self { state: Mutex::new(state), has_work: Condvar::new(), room, account: Arc::default(), meters }
    }

    /// Queues as many of the requests as can be admitted, and tells the client to retry the rest.
    pub fn offer(
        &self,
        now: Instant,
        client_id: ClientId,
        mut requests: Vec<TaggedRequest>,
        replier: &Replier,
    ) {
        let state = &mut *self.state.lock();
        let client = state.clients.enter(&client_id, ClientQueues::new);
        let queue = client.streams.enter(replier, || {
            state.streams_opened += 1;
            StreamQueue::new(self.open(state.streams_opened, client_id, &client.account, replier), now)
        });
        let is_moving = queue.admits(now, requests.len());
        state.queued -= queue.shed(now);
        let (fitting, cost) = if is_moving { self.fitting(&queue.stream, &requests) } else { (0, 0) };
        state.recent.offer(now, requests.len());
        if fitting < requests.len() {
            let cause = if is_moving { Cause::Memory } else { Cause::Delay };
            self.meters.refusals.lock().count(cause, requests.len() - fitting);
        }
        self.refuse(requests.split_off(fitting), queue.retry(&state.recent), replier);
        if fitting > 0 {
            queue.stream.hold(cost);
            queue.push(now, requests);
            state.queued += cost;
            if state.queued == cost {
                self.has_work.notify_one();
            }
        }
    }

    /// Tells the client to retry requests that were not admitted.
    pub fn refuse(&self, requests: Vec<TaggedRequest>, retry: Retry, replier: &Replier) {
        if !requests.is_empty() {
            let responses = defer(requests, retry);
            self.meters.count(&responses);
            replier.send(responses);
        }
    }

    /// Waits for requests, and takes as many as have gathered, up to a full batch.
    pub fn next_batch(&self) -> Vec<StreamBatch> {
        let mut state = self.state.lock();
        self.has_work.wait_while(&mut state, |state| state.queued == 0);
        let batch = state.take_batch(Instant::now());
        if state.queued > 0 {
            self.has_work.notify_one();
        }
        batch
    }

    /// Sheds expired requests from all queues, even while no batch is taken, and removes unused queues.
    pub fn sweep(&self, now: Instant) {
        let AdmissionState { clients, queued, .. } = &mut *self.state.lock();
        clients.retain(|client| {
            client.streams.retain(|queue| {
                *queued -= queue.shed(now);
                queue.is_in_use(now)
            });
            !client.streams.is_empty()
        });
    }

    /// The total cost of the queued requests.
    pub fn queued(&self) -> u64 {
        self.state.lock().queued
    }

    /// The total cost of the admitted requests that are not yet answered.
    pub fn held(&self) -> u64 {
        self.account.held()
    }

    fn open(
        &self,
        number: u64,
        client: ClientId,
        account: &Arc<MemoryAccount>,
        replier: &Replier,
    ) -> AdmittedStream {
        let stream = AdmittedStream {
            number,
            party: if client == ANYONE { ClientId(rand::random()) } else { client },
            replier: replier.clone(),
            own: MemoryAccount::default(),
            refused_after_queue: 0.into(),
            client: account.clone(),
            node: self.account.clone(),
            meters: self.meters.clone(),
        };
        stream.inherit_suspicion();
        stream
    }

    /// Returns how many requests from the start of the slice fit in memory, and their cost.
    fn fitting(&self, stream: &AdmittedStream, requests: &[TaggedRequest]) -> (usize, u64) {
        let (own, client, all) = (stream.own.held(), stream.client.held(), self.account.held());
        let mut total = 0;
        for (count, (_, client_request)) in requests.iter().enumerate() {
            let free = self.room.saturating_sub(all + total);
            if own + total >= free || client + total >= CLIENT_SHARE * free {
                return (count, total);
            }
            total += cost(client_request);
        }
        (requests.len(), total)
    }
}

impl AdmissionState {
    fn take_batch(&mut self, now: Instant) -> Vec<StreamBatch> {
        let (mut taken, clients) = (Taken::default(), self.clients.len());
        while taken.served_cost < BATCH_COST {
            let serve = |ClientQueues { streams, .. }: &mut ClientQueues| {
                let minimum_share = self.recent.minimum_share(clients * streams.len());
                streams.turn(|queue| queue.serve(now, minimum_share, &mut taken))
            };
            if self.clients.turn(serve).is_none() {
                break;
            }
        }
        self.recent.serve(taken.parts.iter().map(|part| part.requests.len()).sum());
        self.queued -= taken.served_cost + taken.shed_cost;
        taken.parts
    }
}

impl ClientQueues {
    fn new() -> Self {
        Self { streams: FairQueue::default(), account: Arc::default() }
    }
}

fn defer(requests: impl IntoIterator<Item = TaggedRequest>, retry: Retry) -> Vec<(Tag, ClientResponse)> {
    requests.into_iter().map(|(tag, client_request)| (tag, client_request.deferred(retry))).collect()
}
