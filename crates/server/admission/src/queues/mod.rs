//! Admission control: which client requests the node works on, and in what order.
//!
//! All of this happens before a payment is decoded, so that refusing one costs almost nothing. The rules of the queues
//! are in `tollgate-flow`. This module adds the lock, the clock, and the bound on memory: every unanswered request counts,
//! here or in a lane, and a client or stream may hold only a multiple of what is still free. So payments that stay parked
//! cannot fill the node.
//!
//! The signature threads pull batches from here, and they block when a lane falls behind. So nothing here
//! needs to know the node's capacity. Overloaded lanes of other nodes are protected by
//! [`backpressure`](crate::backpressure).

mod look_ups;
mod overdraft;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tollgate_api::{JointStreams, Replier, Tag};
use tollgate_flow::{Cause, Demand, FairQueue, Served, StreamQueue};
pub use tollgate_flow::{TaggedRequest, cost};
use tollgate_payment::{ClientResponse, Retry, RetryReason};
use tollgate_topology::ClientId;

use self::{look_ups::LookUps, overdraft::Overdraft};
use crate::access::ANYONE;
use crate::meters::Meters;
use crate::stream::{AdmittedStream, MemoryAccount};

/// The answer when a shard is the cause, so that no other endpoint would do better.
pub const OVERLOADED: Retry = Retry::new(RetryReason::Overloaded, 100);
/// The answer when this node's own queue or memory is the cause.
const OVERLOADED_HERE: Retry = Retry { elsewhere: true, ..OVERLOADED };
/// A full batch: about a hundred ordinary payments.
const BATCH_COST: u64 = 64 << 10;
/// Look-ups may fill this much of every batch, and payments the rest. Each kind also gets what the other leaves.
const LOOK_UPS_COST: u64 = BATCH_COST / 3;
/// A smaller batch than this waits until [`BATCH_GAP`] after the last one, whichever thread took that. Every batch costs
/// wake-ups, and as much arithmetic as several more signatures. The lanes would not send it on before their next round anyway.
const WORTHWHILE_COST: u64 = BATCH_COST / 2;
const BATCH_GAP: Duration = Duration::from_micros(1_500);
/// A client may hold this many times the free memory. A single stream may hold only as much as is free.
const CLIENT_SHARE: u64 = 4;
/// What is known about a stream is kept for this long after its last request.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

/// One stream's share of a batch.
pub struct StreamBatch {
    pub stream: Arc<AdmittedStream>,
    /// True if the stream is being refused for sending too much.
    pub is_flood: bool,
    /// True if the stream is a flood and has had its minimum share, so its payments are refused if they need
    /// a shard that signals [backpressure](crate::backpressure).
    pub is_sheddable: bool,
    pub arrived: Instant,
    pub requests: Vec<TaggedRequest>,
}

pub struct Admission {
    state: Mutex<AdmissionState>,
    has_work: Condvar,
    /// The zero of the queues' clock.
    began: Instant,
    room: AtomicU64,
    account: Arc<MemoryAccount>,
    meters: Arc<Meters>,
}

#[derive(Default)]
struct AdmissionState {
    clients: FairQueue<ClientId, ClientQueues>,
    look_ups: LookUps,
    /// The total cost of the queued requests.
    queued: u64,
    /// When a batch may be taken however small it is.
    gap_ends: Duration,
    /// Whether a thread will wake by itself when the gap ends.
    is_gap_timed: bool,
    /// So much of the queue has been [called for](Admission::call_for_batch), and is taken without waiting for the gap.
    called_for: u64,
    is_call_awaited: bool,
    batches_under_way: usize,
    /// The total cost of all requests that were ever queued.
    admitted: u64,
    demand: Demand,
    overdraft: Overdraft,
    streams_opened: u64,
}

#[derive(Default)]
struct ClientQueues {
    streams: FairQueue<Replier, QueuedStream>,
    joint_streams: JointStreams,
    account: Arc<MemoryAccount>,
}

struct QueuedStream {
    stream: Arc<AdmittedStream>,
    queue: StreamQueue,
    last_arrival: Duration,
}

impl Admission {
    pub fn new(room: u64, meters: Arc<Meters>) -> Self {
        let (state, has_work, account) = Default::default();
        Self { state, has_work, began: Instant::now(), room: room.into(), account, meters }
    }

    /// What has been admitted stays, even if it no longer fits.
    pub fn set_room(&self, room: u64) {
        self.room.store(room, Relaxed);
    }

    /// Queues the requests for which there is memory, and tells the client to retry the rest.
    pub fn offer(
        &self,
        now: Instant,
        client_id: ClientId,
        mut requests: Vec<TaggedRequest>,
        replier: &Replier,
    ) {
        let mut guard = self.state.lock();
        let offered = requests.iter().filter(|(_, request)| !request.is_look_up()).count();
        let (arrived, now, state) = (now, now - self.began, &mut *guard);
        let client = state.clients.enter(&client_id, ClientQueues::default);
        let replier = &client.joint_streams.join(replier, &mut requests);
        let queued = client.streams.enter(replier, || {
            state.streams_opened += 1;
            let stream = Arc::new(self.open(state.streams_opened, client_id, &client.account, replier));
            QueuedStream { stream, queue: StreamQueue::default(), last_arrival: now }
        });
        let held = self.account.held().saturating_sub(state.overdraft.drawn(now));
        let overdraw = |cost| state.overdraft.draw(now, client_id, &queued.stream, cost);
        let (cost, excess) = self.fit(&queued.stream, held, &mut requests, overdraw);
        if !excess.is_empty() {
            self.meters.refusals.lock().count(Cause::Memory, excess.len());
            self.refuse(excess, OVERLOADED_HERE, replier);
        }
        queued.last_arrival = now;
        queued.stream.hold(cost);
        queued.queue.note_refused_later(now, queued.stream.refused_after_queue.swap(0, Relaxed));
        let look_ups = requests.extract_if(.., |(_, request)| request.is_look_up()).collect();
        state.look_ups.push(arrived, client_id, &queued.stream, look_ups);
        queued.queue.push(now, offered, requests);
        state.demand.offer(now, offered);
        let becomes_worthwhile = { let w = (WORTHWHILE_COST as f64 * big()) as u64; state.queued < w && state.queued + cost >= w };
        let must_wake = state.queued == 0 && !state.is_gap_timed || becomes_worthwhile;
        state.queued += cost;
        state.admitted += cost;
        state.queued -= queued.shed(now);
        self.unlock_and_wake(guard, must_wake);
    }

    /// The order matters. A thread that is notified while the lock is held may be handed the lock before it runs. The
    /// public port's thread would then wait for it at its next offer, and on a busy core lose its turn after every one.
    fn unlock_and_wake(&self, state: MutexGuard<AdmissionState>, must_wake: bool) {
        drop(state);
        if must_wake {
            self.has_work.notify_one();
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
        while state.queued < (WORTHWHILE_COST as f64 * big()) as u64 {
            let gap_left = state.gap_ends.saturating_sub(self.began.elapsed());
            if (gap_left.is_zero() || state.called_for > 0) && state.queued > 0 {
                break;
            } else if gap_left.is_zero() || state.is_gap_timed {
                self.has_work.wait(&mut state);
            } else {
                state.is_gap_timed = true;
                self.has_work.wait_for(&mut state, gap_left);
                state.is_gap_timed = false;
            }
        }
        let (now, queued) = (Instant::now(), state.queued);
        let batch = self.take_batch(&mut state, now);
        state.gap_ends = state.gap_ends.max(now - self.began + BATCH_GAP.mul_f64(gap()));
        state.called_for = state.called_for.min(queued).saturating_sub(queued - state.queued);
        state.batches_under_way += 1;
        let has_more = state.queued > 0;
        self.unlock_and_wake(state, has_more);
        batch
    }

    /// Says that a batch has reached the lanes. Returns whether it was the last that an awaited call needed.
    pub(crate) fn finish_batch(&self) -> bool {
        let state = &mut *self.state.lock();
        state.batches_under_way -= 1;
        state.batches_under_way == 0 && state.called_for == 0 && std::mem::take(&mut state.is_call_awaited)
    }

    /// Lets a small batch wait until this time, unless it is called for.
    pub fn gather_until(&self, time: Instant) {
        self.state.lock().gap_ends = time.saturating_duration_since(self.began);
    }

    /// Has all that is queued checked now. Returns whether any request is on its way to the lanes. If so and the call `is_awaited`,
    /// they are [told](crate::LaneQueues::note_called_batch) when they have the last.
    pub fn call_for_batch(&self, is_awaited: bool) -> bool {
        let mut state = self.state.lock();
        let (queued, has_work) = (state.queued, state.queued > 0 || state.batches_under_way > 0);
        (state.called_for, state.is_call_awaited) = (queued, is_awaited && has_work);
        self.unlock_and_wake(state, queued > 0);
        has_work
    }

    /// The total cost of all requests that were ever queued.
    pub fn admitted(&self) -> u64 {
        self.state.lock().admitted
    }

    /// Sheds expired requests from all queues, even while no batch is taken, and removes unused queues.
    pub fn sweep(&self, now: Instant) {
        let (AdmissionState { clients, queued, .. }, now) = (&mut *self.state.lock(), now - self.began);
        clients.retain(|client| {
            client.streams.retain(|it| {
                *queued -= it.shed(now);
                it.stream.own.held() > 0 || now < it.last_arrival + FORGOTTEN_AFTER
            });
            !client.streams.is_empty()
        });
    }

    pub fn meters(&self) -> &Meters {
        &self.meters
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

    /// Takes out the requests for which there is no memory. Returns the cost of the others, and those.
    /// `all` is how much of the room is taken.
    fn fit(
        &self,
        stream: &AdmittedStream,
        all: u64,
        requests: &mut Vec<TaggedRequest>,
        mut overdraw: impl FnMut(u64) -> bool,
    ) -> (u64, Vec<TaggedRequest>) {
        let (own, client) = (stream.own.held(), stream.client.held());
        let (room, mut total, mut excess) = (self.room.load(Relaxed), 0, Vec::new());
        // Look-ups go first, may use a quarter more room, and are bounded only by the client's share. So payments are
        // refused long before they are.
        for is_look_up in [true, false] {
            excess.extend(requests.extract_if(.., |(_, request)| {
                if request.is_look_up() != is_look_up {
                    return false;
                }
                let room = if is_look_up { room + room / 4 } else { room };
                let (free, cost) = (room.saturating_sub(all + total), cost(request));
                let has_share = client + total < CLIENT_SHARE * free && (is_look_up || own + total < free);
                // A wide payment leaves some room for ordinary ones. Unless it is its client's first, it leaves half,
                // for the first ones of other clients.
                let is_first = client + total <= BATCH_COST;
                let to_leave = if is_first { room / 32 } else { room / 2 };
                let fits = has_share
                    && (cost <= BATCH_COST || cost + to_leave <= free || (is_first && overdraw(cost)));
                total += if fits { cost } else { 0 };
                !fits
            }));
        }
        (total, excess)
    }

    fn take_batch(&self, state: &mut AdmissionState, now: Instant) -> Vec<StreamBatch> {
        let (AdmissionState { clients, look_ups, queued, demand, .. }, now) = (state, now - self.began);
        let (mut batch, mut parts, client_count) = (Vec::new(), Vec::<StreamBatch>::new(), clients.len());
        let mut taken = look_ups.take(LOOK_UPS_COST, &mut batch);
        while taken < BATCH_COST {
            let serve_client = |ClientQueues { streams, .. }: &mut ClientQueues| {
                let minimum_share = demand.minimum_share(client_count * streams.len());
                let mut suspicion = None;
                streams.turn(|it| {
                    *queued -= it.shed(now);
                    let Served { request, arrived, charge } = it.queue.pop()?;
                    taken += cost(&request.1);
                    if parts.last().is_none_or(|part| part.stream.number != it.stream.number) {
                        parts.push(StreamBatch {
                            stream: it.stream.clone(),
                            is_flood: it.queue.is_flood(now),
                            is_sheddable: it.queue.is_sheddable(now, arrived, minimum_share),
                            arrived: self.began + arrived,
                            requests: Vec::with_capacity(32),
                        });
                    }
                    let part = parts.last_mut().expect("it was just made");
                    part.arrived = part.arrived.min(self.began + arrived);
                    part.requests.push(request);
                    Some(suspicion.get_or_insert_with(|| it.stream.suspicion()).charge(charge))
                })
            };
            if clients.turn(serve_client).is_none() {
                break;
            }
        }
        demand.serve(parts.iter().map(|part| part.requests.len()).sum());
        *queued -= taken + look_ups.take(BATCH_COST.saturating_sub(taken), &mut batch);
        batch.append(&mut parts);
        batch
    }
}

impl QueuedStream {
    /// Refuses the payments that have waited too long, and returns their cost.
    fn shed(&mut self, now: Duration) -> u64 {
        let mut total = 0;
        while let Some((cause, requests)) = self.queue.shed(now) {
            let cost = requests.as_slice().iter().map(|(_, request)| cost(request)).sum();
            self.stream.meters.refusals.lock().count(cause, requests.len());
            self.stream.dismiss(defer(requests, OVERLOADED_HERE), cost);
            total += cost;
        }
        total
    }
}

fn defer(requests: impl IntoIterator<Item = TaggedRequest>, retry: Retry) -> Vec<(Tag, ClientResponse)> {
    requests.into_iter().map(|(tag, client_request)| (tag, client_request.deferred(retry))).collect()
}

fn gap() -> f64 { static K: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var("TG_GAP").map_or(1.0, |it| it.parse().unwrap())); *K }

fn big() -> f64 { static K: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var("TG_BIG").map_or(1.0, |it| it.parse().unwrap())); *K }
