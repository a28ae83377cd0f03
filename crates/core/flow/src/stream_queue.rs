//! One stream's queue of payments, and the rule for refusing them.
//!
//! A long queue is good after a burst or a stall, since it will drain. It is bad when the stream keeps sending too
//! much, since it then only adds latency. The two look alike at first, so the node is patient until the queue is plainly
//! too old. From then on the stream is a *flood*. What it had queued is still served, but its new payments may wait only
//! briefly, until it has stopped being refused.

use std::{collections::VecDeque, ops::Range, time::Duration, vec};

use bytes::Bytes;
use tollgate_payment::{ClientRequest, Header};

use crate::{Cause, demand::Demand};

/// No payment waits for longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// A stream becomes a flood when its newest payment can expect to wait this long. That is well below [`LONGEST_WAIT`], so
/// what it has queued by then can still be served.
const PATIENCE: Duration = Duration::from_millis(600);
/// In a stall nothing is served, so any stream seems to offer far too much. With this bound, 100 ms never make a flood.
const MOST_CREDIBLE_PERCENT: u64 = 600;
/// The limit for a payment that arrives as part of a flood.
const LONGEST_FLOOD_WAIT: Duration = Duration::from_millis(50);
/// A stream is a flood for this long after each refusal.
const FLOOD_LASTS: Duration = Duration::from_millis(250);
/// Refusals after the queue make a flood only of a stream that offers this much of what it is served.
const HEAVY_PERCENT: u64 = 133;
/// A P-256 signature cannot join a batch, so a byte of a proof may cost this many others.
const PROOF_BYTE_COST: u64 = 12;
/// An input may lie on another shard. It is then a call, a queued write and a claim on every replica, which hold this much.
const CLAIM_COST: u64 = 2048;
/// The least cost of a payment covers this many inputs. Signatures already bound how fast such payments can begin.
const ORDINARY_INPUTS: u16 = 8;

/// A request, with the tag that its client chose.
pub type TaggedRequest = (u64, ClientRequest<Bytes>);

/// Work is counted in bytes, which grow with a payment's signatures and coins much as its CPU time does.
/// Proofs and claims cost far more than their bytes.
pub fn cost(request: &ClientRequest<Bytes>) -> u64 {
    match request {
        ClientRequest::Submit(bytes) => {
            let beyond_bytes = Header::read(bytes).map_or(0, |Header { inputs, proof_bytes, .. }| {
                PROOF_BYTE_COST * u64::from(proof_bytes)
                    + CLAIM_COST * u64::from(inputs.saturating_sub(ORDINARY_INPUTS))
            });
            256 + bytes.len() as u64 + beyond_bytes
        }
        ClientRequest::Status(_) | ClientRequest::Coin(_) => 96,
    }
}

/// Requests that arrived together, and when. It is never empty.
type Arrival = (Duration, vec::IntoIter<TaggedRequest>);

/// The node bounds the memory of what it pushes.
#[derive(Default)]
pub struct StreamQueue {
    payments: VecDeque<Arrival>,
    demand: Demand,
    flood: Range<Duration>,
}

/// A request whose turn has come.
pub struct Served {
    pub request: TaggedRequest,
    pub arrived: Duration,
    /// What the fair queue should charge. It includes a surcharge for requests that were offered and not served.
    /// Otherwise a flood would get the same share as a client that needs nearly that much, and that client would fall
    /// behind at the first stall and never catch up.
    pub charge: u64,
}

impl StreamQueue {
    /// Queues payments that were admitted, out of so many that were `offered`.
    pub fn push(&mut self, now: Duration, offered: usize, admitted: Vec<TaggedRequest>) {
        self.demand.offer(now, offered);
        self.payments.extend((!admitted.is_empty()).then(|| (now, admitted.into_iter())));
    }

    pub fn pop(&mut self) -> Option<Served> {
        let (arrived, requests) = self.payments.front_mut()?;
        let (arrived, request) = (*arrived, requests.next().expect("an arrival is never empty"));
        self.payments.pop_front_if(|(_, rest)| rest.len() == 0);
        self.demand.serve(1);
        Some(Served { charge: self.demand.charge(cost(&request.1)), request, arrived })
    }

    /// Takes out some payments that have waited too long. Call it until it returns `None`.
    pub fn shed(&mut self, now: Duration) -> Option<(Cause, vec::IntoIter<TaggedRequest>)> {
        let longest = now.saturating_sub(self.payments.front()?.0);
        // What arrived during that wait takes longer to serve, by the ratio of offered to served requests.
        if longest * self.demand.percent().clamp(100, MOST_CREDIBLE_PERCENT) as u32 / 100 > PATIENCE {
            self.prolong_flood(now);
        }
        let (cause, position) = if longest > LONGEST_WAIT {
            (Cause::Expired, 0)
        } else if self.is_flood(now) {
            let first = self.payments.partition_point(|(arrived, _)| *arrived < self.flood.start);
            self.payments.get(first).filter(|(arrived, _)| now > *arrived + LONGEST_FLOOD_WAIT)?;
            (Cause::Flood, first)
        } else {
            return None;
        };
        self.prolong_flood(now);
        self.payments.remove(position).map(|(_, requests)| (cause, requests))
    }

    fn prolong_flood(&mut self, now: Duration) {
        self.flood = if self.is_flood(now) { self.flood.start } else { now }..now + FLOOD_LASTS;
    }

    /// Requests that were refused after leaving the queue do not count as served. Otherwise a flood that is refused
    /// quickly would look like a stream that is served in full.
    pub fn note_refused_later(&mut self, now: Duration, requests: u64) {
        self.demand.unserve(requests);
        if requests > 0 && self.demand.percent() > HEAVY_PERCENT {
            self.prolong_flood(now);
        }
    }

    pub fn is_flood(&self, now: Duration) -> bool {
        now < self.flood.end
    }
}
