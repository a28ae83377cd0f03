//! The responses of all lanes, gathered so that a client stream gets few and full packets.
//!
//! A write to a client costs a wake-up, a system call and a packet, however few responses it carries. Responses leave
//! at once, but within a budget of writes, which only a node with many busy streams reaches. A node that is falling behind also
//! [pauses](crate::steering::pause) between them.

use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use parking_lot::Mutex;
use tollgate_admission::{AdmittedStream, Meters};
use tollgate_api::Tag;
use tollgate_payment::ClientResponse;

use crate::steering;

/// What a write to one stream costs of the budget.
const WRITE_COST: Duration = Duration::from_micros(200);
/// A node with many streams overspends rather than wait for longer than this.
const LONGEST_WAIT: Duration = Duration::from_millis(10);
/// How long responses that are due wait for the other lanes of their round.
const ROUND_GRACE: Duration = Duration::from_millis(2);

pub struct Responses(Mutex<Gathered>, Arc<Meters>);

struct Gathered {
    streams: HashMap<u64, StreamResponses>,
    /// When the writes so far are paid for, or when the first response was gathered if that is later.
    due: Instant,
}

struct StreamResponses {
    stream: Arc<AdmittedStream>,
    responses: Vec<(Tag, ClientResponse)>,
    cost: u64,
}

impl Responses {
    pub fn new(meters: Arc<Meters>) -> Self {
        Self(Mutex::new(Gathered { streams: HashMap::new(), due: Instant::now() }), meters)
    }

    /// Takes the responses to requests of `stream` whose costs add up to `cost`.
    pub fn add(
        &self,
        now: Instant,
        stream: &Arc<AdmittedStream>,
        responses: &mut Vec<(Tag, ClientResponse)>,
        cost: u64,
    ) {
        let gathered = &mut *self.0.lock();
        if gathered.streams.is_empty() {
            gathered.due = gathered.due.max(now);
        }
        let new = || StreamResponses { stream: stream.clone(), responses: Vec::new(), cost: 0 };
        let waiting = gathered.streams.entry(stream.number).or_insert_with(new);
        waiting.responses.append(responses);
        waiting.cost += cost;
    }

    /// When an idle lane must call [`Responses::send_overdue`].
    pub fn deadline(&self) -> Option<Instant> {
        let gathered = self.0.lock();
        (!gathered.streams.is_empty()).then_some(gathered.due + ROUND_GRACE)
    }

    /// Call it when no other lane is about to add responses.
    pub fn send_due(&self) {
        self.send_after(Duration::ZERO);
    }

    pub fn send_overdue(&self) {
        self.send_after(ROUND_GRACE);
    }

    fn send_after(&self, grace: Duration) {
        let (now, mut gathered) = (Instant::now(), self.0.lock());
        if gathered.streams.is_empty() || now < gathered.due + grace {
            return;
        }
        let streams: Vec<_> = gathered.streams.drain().map(|(_, it)| it).collect();
        self.1.streams_answered.store(streams.len() as u32, Relaxed);
        gathered.due =
            now + (WRITE_COST * streams.len() as u32).min(LONGEST_WAIT).max(steering::pause(&self.1, now));
        drop(gathered);
        streams.into_iter().for_each(|it| it.stream.answer(it.responses, it.cost));
    }
}
