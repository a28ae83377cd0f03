//! One stream's queue of requests, and the rules for admitting and shedding them.
//!
//! New requests are refused at once while the oldest queued one has waited too long, so that clients hear of
//! overload promptly. A stream with no recent refusal is allowed a longer delay, to absorb a burst or a
//! stall. A stream with one is sending more than its share, and a long queue would only add latency.
//!
//! In the fair queue, a stream is also charged for requests that it offered and that were not served.
//! Otherwise a flood would get the same share as a client that needs nearly that much, and that client would
//! fall behind at the first stall and never catch up.

use std::collections::VecDeque;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::{Duration, Instant};

use tollgate_flow::Cause;
use tollgate_payment::{Retry, RetryReason};

use super::{AdmittedStream, StreamBatch, TaggedRequest, cost, defer};

const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
const MAX_QUEUE_DELAY_AFTER_REFUSAL: Duration = Duration::from_millis(20);
const REFUSAL_COUNTS_FOR: Duration = Duration::from_millis(250);
/// An admitted request is shed after waiting this long.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// The same limit for a flood that was recently refused. It queues far more than will be served, and should
/// hear so soon.
const LONGEST_FLOOD_WAIT: Duration = Duration::from_millis(50);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);
/// The signatures of a stream that is suspected of forgery are checked one by one, at up to this many times
/// the cost.
const SUSPECT_SURCHARGE: u64 = 4;
/// A stream is charged at most this many times the cost of what it is served, so that a backlog can drain.
const MAX_SURCHARGE: u64 = 4;
/// The counts of offered and served requests are halved at this interval.
const HALF_LIFE: Duration = Duration::from_secs(1);

pub const OVERLOADED: Retry = Retry { elsewhere: true, ..Retry::new(RetryReason::Overloaded, 100) };
const LONGEST_RETRY_MS: u64 = 1_500;
/// A stream that has offered only about this many requests is not a flood, even if none has been served.
const FEW_REQUESTS: u64 = 500;

// A queue must refuse new requests before it sheds admitted ones, and must outlive every request in it.
const _: () = {
    assert!(MAX_QUEUE_DELAY_AFTER_REFUSAL.as_millis() < MAX_QUEUE_DELAY.as_millis());
    assert!(MAX_QUEUE_DELAY_AFTER_REFUSAL.as_millis() < LONGEST_FLOOD_WAIT.as_millis());
    assert!(MAX_QUEUE_DELAY.as_millis() < LONGEST_WAIT.as_millis());
    assert!(LONGEST_WAIT.as_millis() < FORGOTTEN_AFTER.as_millis());
};

pub struct StreamQueue {
    pub stream: Arc<AdmittedStream>,
    arrivals: VecDeque<(Instant, std::vec::IntoIter<TaggedRequest>)>,
    refused_at: Option<Instant>,
    last_arrival: Instant,
    recent: DecayingRate,
}

/// Exponentially decaying counts of the requests that were offered and served.
pub struct DecayingRate {
    offered: u64,
    served: u64,
    halved_at: Instant,
}

/// The requests taken from the queues for one batch, and the cost of those that were shed meanwhile.
#[derive(Default)]
pub struct Taken {
    pub parts: Vec<StreamBatch>,
    pub served_cost: u64,
    pub shed_cost: u64,
}

impl StreamQueue {
    pub fn new(stream: AdmittedStream, now: Instant) -> Self {
        let (stream, recent) = (Arc::new(stream), DecayingRate::new(now));
        Self { stream, arrivals: VecDeque::new(), refused_at: None, last_arrival: now, recent }
    }

    /// Returns whether new requests may join the queue, and records a refusal if not.
    pub fn admits(&mut self, now: Instant, new_requests: usize) -> bool {
        self.recent.served =
            self.recent.served.saturating_sub(self.stream.refused_after_queue.swap(0, Relaxed));
        self.recent.offer(now, new_requests);
        let max_delay = if self.was_refused(now) { MAX_QUEUE_DELAY_AFTER_REFUSAL } else { MAX_QUEUE_DELAY };
        let is_behind = self.arrivals.front().is_some_and(|(arrived, _)| now > *arrived + max_delay);
        if is_behind {
            self.refused_at = Some(now);
        }
        !is_behind
    }

    fn was_refused(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now < at + REFUSAL_COUNTS_FOR)
    }

    /// The retry delay for refused requests. A large backlog that came back every 100 ms would leave the node
    /// no time for useful work, so the delay grows with the square of the overload. A stream may be served
    /// little only because others go first, so the overload of the whole `node` is used if it is lower.
    pub fn retry(&self, node: &DecayingRate) -> Retry {
        let excess = self.recent.excess().min(node.excess());
        let after_ms = u64::from(OVERLOADED.after_ms) * excess.clamp(1, 10).pow(2);
        Retry { after_ms: after_ms.min(LONGEST_RETRY_MS) as u32, ..OVERLOADED }
    }

    pub fn push(&mut self, now: Instant, requests: Vec<TaggedRequest>) {
        self.last_arrival = now;
        self.arrivals.push_back((now, requests.into_iter()));
    }

    /// Moves the oldest request that has not expired into `taken`, and returns what the fair queue should
    /// charge for it.
    pub fn serve(&mut self, now: Instant, minimum_share: u64, taken: &mut Taken) -> Option<u64> {
        taken.shed_cost += self.shed(now);
        let (arrived, requests) = self.arrivals.front_mut()?;
        let asked = requests.next().expect("an empty arrival is removed");
        let (cost, is_flood) = (cost(&asked.1), self.recent.is_flood());
        match taken.parts.last_mut() {
            Some(part) if part.stream.number == self.stream.number => part.requests.push(asked),
            _ => {
                let mut part = Vec::with_capacity(requests.len().min(64) + 1);
                part.push(asked);
                taken.parts.push(StreamBatch {
                    stream: self.stream.clone(),
                    is_flood,
                    is_sheddable: is_flood && self.recent.served >= minimum_share,
                    arrived: *arrived,
                    requests: part,
                });
            }
        }
        if requests.len() == 0 {
            self.arrivals.pop_front();
        }
        taken.served_cost += cost;
        self.recent.serve(1);
        Some(self.recent.charge(if self.stream.is_suspect() { cost * SUSPECT_SURCHARGE } else { cost }))
    }

    /// Sheds the requests that have waited too long, and returns their cost.
    pub fn shed(&mut self, now: Instant) -> u64 {
        let is_excess = self.recent.is_flood() && self.was_refused(now);
        let (longest, cause) =
            if is_excess { (LONGEST_FLOOD_WAIT, Cause::Flood) } else { (LONGEST_WAIT, Cause::Expired) };
        let mut shed = 0;
        while let Some((_, requests)) = self.arrivals.pop_front_if(|(arrived, _)| now > *arrived + longest) {
            let cost = requests.as_slice().iter().map(|(_, client_request)| cost(client_request)).sum();
            self.stream.meters.refusals.lock().count(cause, requests.len());
            self.stream.dismiss(defer(requests, OVERLOADED), cost);
            shed += cost;
        }
        shed
    }

    pub fn is_in_use(&self, now: Instant) -> bool {
        self.stream.own.held() > 0 || now < self.last_arrival + FORGOTTEN_AFTER
    }
}

impl DecayingRate {
    pub fn new(now: Instant) -> Self {
        Self { offered: 0, served: 0, halved_at: now }
    }

    pub fn offer(&mut self, now: Instant, requests: usize) {
        self.fade(now);
        self.offered += requests as u64;
    }

    pub fn serve(&mut self, requests: usize) {
        self.served += requests as u64;
    }

    /// The number of recent requests that each of `streams` streams is entitled to, even as a flood.
    pub fn minimum_share(&self, streams: usize) -> u64 {
        self.served / streams as u64 / MAX_SURCHARGE
    }

    fn excess(&self) -> u64 {
        self.offered / self.served.max(FEW_REQUESTS) / 2
    }

    fn fade(&mut self, now: Instant) {
        let halvings = now.duration_since(self.halved_at).div_duration_f32(HALF_LIFE) as u32;
        if halvings > 0 {
            let [offered, served] = [self.offered, self.served].map(|it| it.unbounded_shr(halvings));
            *self = Self { offered, served, halved_at: now };
        }
    }

    fn is_flood(&self) -> bool {
        3 * self.offered > 4 * (self.served + FEW_REQUESTS)
    }

    /// The cost of a served request, scaled up by the ratio of offered to served requests.
    fn charge(&self, cost: u64) -> u64 {
        (cost * self.offered / (self.served + FEW_REQUESTS)).clamp(cost, MAX_SURCHARGE * cost)
    }
}
