//! The requests that a lane is working on, and where their answers go.

use std::{sync::Arc, time::Duration};

use hashbrown::HashMap;
use slab::Slab;
use tollgate_admission::{AdmittedStream, CheckedRequest, Meters};
use tollgate_api::Tag;
use tollgate_payment::{ClientResponse, Verdict};
use tollgate_topology::Now;

use super::shared::LaneShared;

/// On the beat, the answer to a look-up waits for so long at most, to share a packet with a verdict that its stream is owed.
const LOOK_UP_WAIT: Duration = Duration::from_millis(15);

#[derive(Default)]
pub struct OpenRequests {
    /// The keys are the tags that the lane sees.
    requests: Slab<OpenRequest>,
    streams: HashMap<u64, WaitingStream>,
    /// The streams that have answers to send, and since when.
    answered: Vec<(u64, Now)>,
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
    undecided_payments: usize,
    responses: Vec<(Tag, ClientResponse)>,
    has_verdict: bool,
    answered_cost: u64,
}

impl OpenRequests {
    /// Expects these requests of the stream to be [added](Self::add).
    pub fn expect(&mut self, stream: Arc<AdmittedStream>, requests: &[CheckedRequest]) {
        let waiting = self.streams.entry(stream.number).or_insert_with(|| WaitingStream {
            stream,
            requests: 0,
            undecided_payments: 0,
            responses: Vec::new(),
            has_verdict: false,
            answered_cost: 0,
        });
        waiting.requests += requests.len();
        waiting.undecided_payments += requests.iter().filter(|it| !it.client_request.is_look_up()).count();
    }

    pub fn add(&mut self, now: Now, arrived: Now, stream: u64, tag: Tag, cost: u64) -> u64 {
        self.requests.insert(OpenRequest { stream, tag, cost, arrived, at: now }) as u64
    }

    /// Hands the responses to the node, which sends each stream those of all lanes at once.
    pub fn answer(&mut self, now: Now, responses: &mut Vec<(u64, ClientResponse)>, shared: &LaneShared) {
        if !responses.is_empty() {
            self.sort(now, responses, &shared.meters);
        }
        if self.answered.is_empty() {
            return;
        }
        let is_on_beat = shared.mesh.next_entries(shared.started + now).is_some();
        self.answered.retain(|&(number, since)| {
            let waiting = self.streams.get_mut(&number).expect("a stream stays while it has requests");
            if is_on_beat
                && !waiting.has_verdict
                && waiting.undecided_payments > 0
                && now < since + LOOK_UP_WAIT
            {
                return true;
            }
            (waiting.requests, waiting.has_verdict) = (waiting.requests - waiting.responses.len(), false);
            let cost = std::mem::take(&mut waiting.answered_cost);
            shared.responses.add(shared.started + now, &waiting.stream, &mut waiting.responses, cost);
            if waiting.requests == 0 {
                self.streams.remove(&number);
            }
            false
        });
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
                self.answered.push((asked.stream, now));
                waiting.responses.reserve(waiting.requests.min(usual));
            }
            if matches!(answer, ClientResponse::Submit(_)) {
                (waiting.undecided_payments, waiting.has_verdict) = (waiting.undecided_payments - 1, true);
            }
            waiting.responses.push((asked.tag, answer));
            waiting.answered_cost += asked.cost;
        }
    }
}
