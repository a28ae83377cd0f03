//! Which questions the node works on, and in what order.
//!
//! All of this happens before a payment is even decoded, so that turning one away costs next to nothing.
//! A question passes three tests:
//!
//! 1. Its client is within its [rate limit](crate::rate_limit). The node has checked that before it comes here.
//! 2. There is room. Whatever is unanswered takes room, here or in a lane, and nobody may hold more than a
//!    multiple of what is still free. So a flood of payments that sit parked cannot fill the node.
//! 3. Its stream's queue is moving (`queue`). Clients take turns by cost, as do a client's streams (`rota`).
//!
//! Turns come as fast as the signature threads ask for work, and those wait when a lane falls behind. So
//! nothing here needs to know the node's capacity. The lanes of other nodes have their say through `strain`.

mod fair_queue;
mod queue;
mod stream;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tollgate_api::{Replier, Tag};
use tollgate_payment::{ClientRequest, ClientResponse, Retry};
use tollgate_topology::ClientId;

use self::fair_queue::FairQueue;
pub use self::queue::OVERLOADED;
use self::queue::{DecayingRate, StreamQueue, Taken};
pub use self::stream::AdmittedStream;
use self::stream::MemoryAccount;
use crate::access::ANYONE;
use crate::{meters::Meters, pace::BatchPacer};

/// A full batch: about a hundred ordinary payments.
const BATCH_COST: u64 = 64 << 10;
/// A client may hold this many times the free room, and one of its streams just the free room.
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
    /// Lately its stream has asked for a third more than it was served, or worse.
    pub is_flood: bool,
    /// It is a flood's, and that has had enough to be kept off [strained](crate::strain) shards.
    pub gives_way: bool,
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
    /// The cost of all that waits its turn.
    queued: u64,
    decaying_rate: DecayingRate,
    pace: BatchPacer,
    /// A batch that is not full starts no sooner.
    next_batch: Instant,
    streams_opened: u64,
}

struct ClientQueues {
    streams: FairQueue<Replier, StreamQueue>,
    account: Arc<MemoryAccount>,
}

impl Admission {
    pub fn new(room: u64, lanes: usize, meters: Arc<Meters>) -> Self {
        let now = Instant::now();
        let state = AdmissionState {
            clients: FairQueue::default(),
            queued: 0,
            decaying_rate: DecayingRate::new(now),
            pace: BatchPacer::new(now, lanes),
            next_batch: now,
            streams_opened: 0,
        };
        Self { state: Mutex::new(state), has_work: Condvar::new(), room, account: Arc::default(), meters }
    }

    /// Queues as many of the questions as may come in, and answers the rest.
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
        state.decaying_rate.offer(now, requests.len());
        self.refuse(requests.split_off(fitting), queue.retry(&state.decaying_rate), replier);
        if fitting > 0 {
            queue.stream.hold(cost);
            queue.push(now, requests);
            state.queued += cost;
            if state.queued == cost || state.queued >= BATCH_COST {
                self.has_work.notify_one();
            }
        }
    }

    /// Answers questions that were never let in.
    pub fn refuse(&self, requests: Vec<TaggedRequest>, retry: Retry, replier: &Replier) {
        if !requests.is_empty() {
            let responses = defer(requests, retry);
            self.meters.count(&responses);
            replier.send(responses);
        }
    }

    /// Waits for the next batch.
    pub fn next_batch(&self) -> Vec<StreamBatch> {
        let mut state = self.state.lock();
        loop {
            let (now, next_batch) = (Instant::now(), state.next_batch);
            if state.queued == 0 {
                self.has_work.wait(&mut state);
            } else if state.queued < BATCH_COST && now < next_batch {
                self.has_work.wait_until(&mut state, next_batch);
            } else {
                let batch = state.take_batch(now);
                if state.queued > 0 {
                    self.has_work.notify_one();
                }
                return batch;
            }
        }
    }

    /// Sheds from queues that nobody has looked at, and forgets those that are no longer used.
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

    /// The cost of all that waits its turn.
    pub fn queued(&self) -> u64 {
        self.state.lock().queued
    }

    /// The cost of all that is unanswered.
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
            turned_away: 0.into(),
            client: account.clone(),
            node: self.account.clone(),
            meters: self.meters.clone(),
        };
        stream.inherit_distrust();
        stream
    }

    /// How many of the first questions there is room for, and their cost.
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
                let least_share = self.decaying_rate.least_share(clients * streams.len());
                streams.turn(|queue| queue.serve(now, least_share, &mut taken))
            };
            if self.clients.turn(serve).is_none() {
                break;
            }
        }
        self.decaying_rate.serve(taken.parts.iter().map(|part| part.requests.len()).sum());
        self.queued -= taken.served_cost + taken.shed_cost;
        self.next_batch = self.pace.next_round(now, taken.served_cost);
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
