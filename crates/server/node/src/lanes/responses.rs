//! The responses of all lanes, gathered so that a client stream gets few and full packets.
//!
//! A write to a client costs a small node as much as several payments, however few responses it carries. Responses leave
//! at once, but within a budget of writes. On the beat, a node with many busy streams also keeps to a slower [`Pace`], and
//! asks its clients to do the same. See journal/decisions/small-clients.md.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hashbrown::{HashMap, HashSet};
use parking_lot::Mutex;
use tollgate_admission::{AdmittedStream, Meters};
use tollgate_api::Tag;
use tollgate_payment::ClientResponse;

/// What a write to one stream costs of the budget.
const WRITE_COST: Duration = Duration::from_micros(200);
/// A node with many streams overspends rather than wait for longer than this.
const LONGEST_WAIT: Duration = Duration::from_millis(10);
/// How long responses that are due wait for the other lanes of their round.
const ROUND_GRACE: Duration = Duration::from_millis(2);
/// With more streams than these that have responses in one beat, the pace is the next slower one.
const FEW_STREAMS: f32 = 3.5;
const SOME_STREAMS: f32 = 8.5;
/// Their number is a mean over about so many rounds.
const ROUNDS_REMEMBERED: f32 = 16.0;
/// So many responses are worth a write in every round, and twice as many are worth one at once.
const WORTHWHILE_RESPONSES: usize = 16;
/// The longest beat.
const BEAT_US: u32 = 9_000;

/// How many rounds a stream waits for if it has few responses.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Pace {
    AtOnce = 0,
    EachRound = 1,
    EveryOtherRound = 2,
}

impl Pace {
    fn rounds_for(self, responses: usize) -> usize {
        (self as usize).min(2_usize.saturating_sub(responses / WORTHWHILE_RESPONSES))
    }
}

/// Counts the streams that have responses between one round on the beat and the next.
#[derive(Default)]
struct BusyStreams {
    seen: HashSet<u64>,
    usual: f32,
}

impl BusyStreams {
    fn end_round(&mut self) {
        self.usual += (self.seen.len() as f32 - self.usual) / ROUNDS_REMEMBERED;
        self.seen.clear();
    }

    fn pace(&self) -> Pace {
        match self.usual.min([0.0, 5.0, 1e9][({ static V: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("TG_PACE").map_or(2, |it| it.parse().unwrap())); *V })]) {
            ..FEW_STREAMS => Pace::AtOnce,
            ..SOME_STREAMS => Pace::EachRound,
            _ => Pace::EveryOtherRound,
        }
    }
}

pub struct Responses(Mutex<Gathered>);

struct Gathered {
    streams: HashMap<u64, StreamResponses>,
    /// When the writes so far are paid for, or when the first response was gathered if that is later.
    due: Instant,
    /// `None` unless the node keeps to the beat.
    busy: Option<BusyStreams>,
}

struct StreamResponses {
    stream: Arc<AdmittedStream>,
    responses: Vec<(Tag, ClientResponse)>,
    cost: u64,
    rounds_waited: usize,
}

impl Gathered {
    fn pace(&self) -> Pace {
        self.busy.as_ref().map_or(Pace::AtOnce, BusyStreams::pace)
    }
}

impl Default for Responses {
    fn default() -> Self {
        Self(Mutex::new(Gathered { streams: HashMap::new(), due: Instant::now(), busy: None }))
    }
}

impl Responses {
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
        gathered.busy.iter_mut().for_each(|it| _ = it.seen.insert(stream.number));
        let new = || StreamResponses { stream: stream.clone(), responses: Vec::new(), cost: 0, rounds_waited: 0 };
        let waiting = gathered.streams.entry(stream.number).or_insert_with(new);
        waiting.responses.append(responses);
        waiting.cost += cost;
    }

    /// When an idle lane must call [`Responses::send_overdue`], and join a round.
    pub fn deadline(&self) -> Option<Instant> {
        let gathered = self.0.lock();
        (!gathered.streams.is_empty()).then_some(gathered.due + ROUND_GRACE)
    }

    /// Call it when the last lane has had its turn of a round.
    pub fn end_round(&self, is_on_beat: bool, meters: &Meters) {
        let mut gathered = self.0.lock();
        gathered.busy = is_on_beat.then(|| gathered.busy.take().unwrap_or_default());
        gathered.busy.iter_mut().for_each(BusyStreams::end_round);
        gathered.streams.values_mut().for_each(|it| it.rounds_waited += 1);
        meters.gather_us.store(gathered.pace() as u32 * BEAT_US, Relaxed);
        drop(gathered);
        self.send_due();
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
        let pace = gathered.pace();
        if gathered.streams.is_empty() || (pace == Pace::AtOnce && now < gathered.due + grace) {
            return;
        }
        let is_due = |_: &u64, it: &mut StreamResponses| it.rounds_waited >= pace.rounds_for(it.responses.len());
        let streams: Vec<_> = gathered.streams.extract_if(is_due).map(|(_, it)| it).collect();
        gathered.due = now + (WRITE_COST * streams.len() as u32).min(LONGEST_WAIT);
        drop(gathered);
        streams.into_iter().for_each(|it| it.stream.answer(it.responses, it.cost));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_more_streams_are_busy_the_longer_a_few_responses_wait() {
        let mut busy = BusyStreams::default();
        let waits = [3, 8, 9, 500, 1].map(|streams| {
            for _ in 0..200 {
                busy.seen.extend(0..streams);
                busy.end_round();
            }
            [1, 16, 32].map(|responses| busy.pace().rounds_for(responses))
        });
        assert_eq!(waits, [[0, 0, 0], [1, 1, 0], [2, 1, 0], [2, 1, 0], [0, 0, 0]]);
    }
}
