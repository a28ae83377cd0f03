//! The look-ups that wait for a signature thread, apart from the payments.
//!
//! Clients take turns, and so do the streams of each. None is refused for having waited, since a client needs them most
//! when its payments are in doubt.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;
use std::vec;

use tollgate_flow::{FairQueue, TaggedRequest, cost};
use tollgate_topology::ClientId;

use super::StreamBatch;
use crate::stream::AdmittedStream;

/// The most that are taken from a stream in one step.
const RUN: usize = 64;

/// It holds only streams that have look-ups. Admission bounds their memory.
#[derive(Default)]
pub(super) struct LookUps(FairQueue<ClientId, FairQueue<u64, Waiting>>);

struct Waiting {
    stream: Arc<AdmittedStream>,
    /// None is empty.
    arrivals: VecDeque<(Instant, vec::IntoIter<TaggedRequest>)>,
}

impl LookUps {
    pub fn push(
        &mut self,
        now: Instant,
        client: ClientId,
        stream: &Arc<AdmittedStream>,
        requests: Vec<TaggedRequest>,
    ) {
        if !requests.is_empty() {
            let new = || Waiting { stream: stream.clone(), arrivals: VecDeque::new() };
            let waiting = self.0.enter(&client, FairQueue::default).enter(&stream.number, new);
            waiting.arrivals.push_back((now, requests.into_iter()));
        }
    }

    /// Adds look-ups to `parts` until they have this cost or none is left, and returns their cost.
    pub fn take(&mut self, room: u64, parts: &mut Vec<StreamBatch>) -> u64 {
        let mut taken = 0;
        while taken < room
            && let Some(streams) = self.0.current()
        {
            let Waiting { stream, arrivals } = streams.current().expect("a client here has a stream");
            let (arrived, rest) = arrivals.front_mut().expect("a stream here has look-ups");
            let (arrived, requests) = (*arrived, Vec::from_iter(rest.take(RUN)));
            arrivals.pop_front_if(|(_, rest)| rest.len() == 0);
            let charge = requests.iter().map(|(_, request)| cost(request)).sum();
            match parts.last_mut().filter(|last| last.stream.number == stream.number) {
                Some(last) => last.requests.extend(requests),
                None => {
                    let stream = stream.clone();
                    parts.push(StreamBatch { stream, arrived, requests })
                }
            }
            streams.charge(charge, |it| it.arrivals.is_empty());
            self.0.charge(charge, FairQueue::is_empty);
            taken += charge;
        }
        taken
    }
}
