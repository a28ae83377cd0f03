//! One stream's questions that wait their turn, and when more may join them.
//!
//! Newcomers are turned away at the door while the oldest question has waited too long, so a refusal is
//! prompt. A stream that has had none lately is given time to ride out a burst or a stall. One that has is
//! sending more than its share, and a long queue would only add delay.
//!
//! A stream also pays for what it offered and was not served. Otherwise a flood would get as large a share as
//! a client that needs nearly that much, who would fall behind at the first stall and never catch up.

use std::collections::VecDeque;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::{Duration, Instant};

use tollgate_payment::{Retry, RetryReason};

use super::{AdmittedStream, StreamBatch, TaggedRequest, cost, defer};

const PATIENCE: Duration = Duration::from_millis(100);
const PATIENCE_AFTER_REFUSAL: Duration = Duration::from_millis(20);
const REFUSAL_COUNTS_FOR: Duration = Duration::from_millis(250);
/// Even a question that was let in is turned away after this long.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// A flood brings far more within its patience than it will be served, and should soon be told.
const LONGEST_FLOOD_WAIT: Duration = Duration::from_millis(50);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);
/// A suspect's signatures are checked one by one, at up to this many times the cost.
const SUSPECT_SURCHARGE: u64 = 4;
/// A stream is charged at most this many times the cost of what it is served, so that a backlog can drain.
const MOST_SURCHARGE: u64 = 4;
/// What a stream has offered and was served counts half as much after each of these.
const HALF_LIFE: Duration = Duration::from_secs(1);

pub const OVERLOADED: Retry = Retry { reason: RetryReason::Overloaded, after_ms: 100 };
const LONGEST_RETRY_MS: u64 = 1_500;
/// A stream that has offered little is no flood, even if none of it has been served.
const FEW_REQUESTS: u64 = 500;

pub struct StreamQueue {
    pub stream: Arc<AdmittedStream>,
    arrivals: VecDeque<(Instant, std::vec::IntoIter<TaggedRequest>)>,
    refused_at: Option<Instant>,
    last_arrival: Instant,
    decaying_rate: DecayingRate,
}

/// Counts of questions, which fade.
pub struct DecayingRate {
    offered: u64,
    served: u64,
    halved_at: Instant,
}

/// What has been taken out of queues, to be worked on or turned away.
#[derive(Default)]
pub struct Taken {
    pub parts: Vec<StreamBatch>,
    pub served_cost: u64,
    pub shed_cost: u64,
}

impl StreamQueue {
    pub fn new(stream: AdmittedStream, now: Instant) -> Self {
        let (stream, decaying_rate) = (Arc::new(stream), DecayingRate::new(now));
        Self { stream, arrivals: VecDeque::new(), refused_at: None, last_arrival: now, decaying_rate }
    }

    /// Whether these newcomers may join. A no counts as a refusal.
    pub fn admits(&mut self, now: Instant, newcomers: usize) -> bool {
        self.decaying_rate.served =
            self.decaying_rate.served.saturating_sub(self.stream.turned_away.swap(0, Relaxed));
        self.decaying_rate.offer(now, newcomers);
        let patience = if self.was_refused(now) { PATIENCE_AFTER_REFUSAL } else { PATIENCE };
        let is_behind = self.arrivals.front().is_some_and(|(arrived, _)| now > *arrived + patience);
        if is_behind {
            self.refused_at = Some(now);
        }
        !is_behind
    }

    fn was_refused(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now < at + REFUSAL_COUNTS_FOR)
    }

    /// What to tell those who are refused. A backlog that came back every 100 ms would leave the node no time
    /// to work it off, so the delay grows with the square of the excess. A stream that gets little only
    /// because others go first is no such burden, so the excess of the whole `node` counts if it is less.
    pub fn retry(&self, node: &DecayingRate) -> Retry {
        let excess = self.decaying_rate.excess().min(node.excess());
        let after_ms = u64::from(OVERLOADED.after_ms) * excess.clamp(1, 10).pow(2);
        Retry { after_ms: after_ms.min(LONGEST_RETRY_MS) as u32, ..OVERLOADED }
    }

    pub fn push(&mut self, now: Instant, requests: Vec<TaggedRequest>) {
        self.last_arrival = now;
        self.arrivals.push_back((now, requests.into_iter()));
    }

    /// Moves the oldest question that is still worth answering, and returns what to charge for it.
    pub fn serve(&mut self, now: Instant, least_share: u64, taken: &mut Taken) -> Option<u64> {
        taken.shed_cost += self.shed(now);
        let (arrived, requests) = self.arrivals.front_mut()?;
        let asked = requests.next().expect("an empty arrival is removed");
        let (cost, is_flood) = (cost(&asked.1), self.decaying_rate.is_flood());
        match taken.parts.last_mut() {
            Some(part) if part.stream.number == self.stream.number => part.requests.push(asked),
            _ => {
                let mut part = Vec::with_capacity(requests.len().min(64) + 1);
                part.push(asked);
                taken.parts.push(StreamBatch {
                    stream: self.stream.clone(),
                    is_flood,
                    gives_way: is_flood && self.decaying_rate.served >= least_share,
                    arrived: *arrived,
                    requests: part,
                });
            }
        }
        if requests.len() == 0 {
            self.arrivals.pop_front();
        }
        taken.served_cost += cost;
        self.decaying_rate.serve(1);
        Some(self.decaying_rate.charge(if self.stream.is_suspect() {
            cost * SUSPECT_SURCHARGE
        } else {
            cost
        }))
    }

    /// Turns away what has waited too long, and returns its cost.
    pub fn shed(&mut self, now: Instant) -> u64 {
        let is_excess = self.decaying_rate.is_flood() && self.was_refused(now);
        let (longest, mut shed) = (if is_excess { LONGEST_FLOOD_WAIT } else { LONGEST_WAIT }, 0);
        while let Some((_, requests)) = self.arrivals.pop_front_if(|(arrived, _)| now > *arrived + longest) {
            let cost = requests.as_slice().iter().map(|(_, client_request)| cost(client_request)).sum();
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

    /// What one of so many `streams` may have, however much it asks for.
    pub fn least_share(&self, streams: usize) -> u64 {
        self.served / streams as u64 / MOST_SURCHARGE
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

    /// The cost of a question that is served, and of its share of those that were not.
    fn charge(&self, cost: u64) -> u64 {
        (cost * self.offered / (self.served + FEW_REQUESTS)).clamp(cost, MOST_SURCHARGE * cost)
    }
}
