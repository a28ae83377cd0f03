//! The requests that a lane is working on, and where their answers go.

use std::sync::Arc;

use hashbrown::HashMap;
use slab::Slab;
use tollgate_admission::{AdmittedStream, CheckedRequest, Meters};
use tollgate_api::Tag;
use tollgate_payment::{ClientResponse, Verdict};
use tollgate_topology::Now;

use super::shared::LaneShared;

#[derive(Default)]
pub struct OpenRequests {
    /// The keys are the tags that the lane sees.
    requests: Slab<OpenRequest>,
    streams: HashMap<u64, WaitingStream>,
    /// The streams that have answers to send.
    answered: Vec<u64>,
}

struct OpenRequest {
    stream: u64,
    tag: Tag,
    cost: u64,
    /// When the request reached the node.
    arrived: Now,
    /// When the lane got it.
    at: Now,
}

struct WaitingStream {
    stream: Arc<AdmittedStream>,
    /// Those whose responses have not been handed on.
    requests: usize,
    responses: Vec<(Tag, ClientResponse)>,
    answered_cost: u64,
}

impl OpenRequests {
    /// Expects these requests of the stream to be [added](Self::add).
    pub fn expect(&mut self, stream: Arc<AdmittedStream>, requests: &[CheckedRequest]) {
        let waiting = self.streams.entry(stream.number).or_insert_with(|| WaitingStream {
            stream,
            requests: 0,
            responses: Vec::new(),
            answered_cost: 0,
        });
        waiting.requests += requests.len();
    }

    pub fn add(&mut self, now: Now, arrived: Now, stream: u64, tag: Tag, cost: u64) -> u64 {
        self.requests.insert(OpenRequest { stream, tag, cost, arrived, at: now }) as u64
    }

    /// Hands the responses to the node, which sends each stream those of all lanes at once.
    pub fn answer(&mut self, now: Now, responses: &mut Vec<(u64, ClientResponse)>, shared: &LaneShared) {
        if !responses.is_empty() {
            self.sort(now, responses, &shared.meters);
        }
        for number in self.answered.drain(..) {
            let waiting = self.streams.get_mut(&number).expect("a stream stays while it has requests");
            waiting.requests -= waiting.responses.len();
            let cost = std::mem::take(&mut waiting.answered_cost);
            shared.responses.add(shared.started + now, &waiting.stream, &mut waiting.responses, cost);
            if waiting.requests == 0 {
                self.streams.remove(&number);
            }
        }
    }

    fn sort(&mut self, now: Now, responses: &mut Vec<(u64, ClientResponse)>, meters: &Meters) {
        let usual = responses.len().div_ceil(self.streams.len());
        let (mut times, mut accepted) = (meters.ledger.lock(), meters.accepted.lock());
        for (key, answer) in responses.drain(..) {
            let asked = self.requests.remove(key as usize);
            times.record(now - asked.at, 1);
            if answer == ClientResponse::Submit(Verdict::Accepted) {
                accepted.record(now.saturating_sub(asked.arrived), 1);
            }
            let waiting = self.streams.get_mut(&asked.stream).expect("a stream stays while it has requests");
            if waiting.responses.is_empty() {
                self.answered.push(asked.stream);
                waiting.responses.reserve(waiting.requests.min(usual));
            }
            waiting.responses.push((asked.tag, answer));
            waiting.answered_cost += asked.cost;
        }
    }
}
