//! When a follower on the beat reads its clients and checks their signatures: in one batch, just before it writes to its leader.
//!
//! Requests cannot leave before that stop, so they lose no time, and the threads of the API and of signatures wake once for them all.
//! The reading begins as long before the stop as it usually takes, and the lane's round [waits a little](super::mailbox) if it takes longer.
//! Any other node reads each packet as it comes. See journal/decisions/reading-on-the-beat.md.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::timeout;
use tollgate_admission::Admission;
use tollgate_api::StreamReader;
use tollgate_mesh::Mesh;

use super::{bell::FineTimer, handle::Lanes};

const LOOK_FOR_THE_BEAT_EVERY: Duration = Duration::from_millis(100);
/// A beat's requests are read in several parts if they cost more than this, which is about 60 ordinary payments. All but the
/// last are then checked while the others are still arriving.
const COST_OF_A_PART: u64 = 40 << 10;
const MOST_PARTS: u64 = 4;
/// It covers the timer's lateness, and the usual spread of a reading's length.
const MARGIN: Duration = Duration::from_micros(200);
const LONGEST_LEAD: Duration = Duration::from_micros(3_500);
/// The signature threads stop waiting for a reading that is so late.
const OVERDUE: Duration = Duration::from_millis(3);

/// What the last few beats took.
#[derive(Default)]
struct Usual {
    /// From the start of the last reading until its requests were in the mailbox.
    time: Duration,
    cost: u64,
}

impl Usual {
    fn note(&mut self, time: Duration, cost: u64) {
        self.time = (7 * self.time + time.min(LONGEST_LEAD)) / 8;
        self.cost = (7 * self.cost + cost) / 8;
    }

    /// When to read for the stop at `stop`, if the one before it was at `previous`.
    fn readings(&self, previous: Instant, stop: Instant) -> impl Iterator<Item = Instant> + use<> {
        let parts = self.cost.div_ceil(COST_OF_A_PART).clamp(1, MOST_PARTS) as u32;
        let (last, step) = (stop - (self.time + MARGIN).min(LONGEST_LEAD), (stop - previous) / parts);
        (0..parts).rev().map(move |before| last - step * before)
    }
}

/// Run it on the API's runtime.
pub async fn read_on_the_beat(
    mut streams: StreamReader,
    admission: Arc<Admission>,
    mesh: Arc<Mesh>,
    lanes: Lanes,
) {
    let mut timer = FineTimer::new().expect("a starting node has a file to spare");
    let (mut usual, mut previous, mut admitted) = (Usual::default(), Instant::now(), 0);
    loop {
        // The common clock may have jumped a little, which must not bring the same stop back.
        let Some(stop) = mesh.next_team_stop(Instant::now().max(previous + MARGIN)) else {
            lanes.0.iter().for_each(|it| it.expect_no_batches());
            if let Ok(Err(error)) = timeout(LOOK_FOR_THE_BEAT_EVERY, streams.read_promptly()).await {
                tracing::warn!(%error, "cannot watch the clients' streams, so they are read on a timer");
                timer.sleep_until(Instant::now() + LONGEST_LEAD).await;
                streams.read_once().await;
            }
            (previous, admitted) = (Instant::now(), admission.admitted());
            continue;
        };
        let mut readings = usual.readings(std::mem::replace(&mut previous, stop), stop).peekable();
        while let Some(time) = readings.next() {
            admission.gather_until(time + OVERDUE);
            timer.sleep_until(time).await;
            let is_last = readings.peek().is_none();
            let took = lanes.0.iter().filter(|_| is_last).map(|it| it.expect_batch(stop)).max();
            streams.read_once().await;
            if !admission.call_for_batch(is_last) && is_last {
                lanes.0.iter().for_each(|it| it.note_batch());
            }
            if let Some(took) = took {
                let earlier = std::mem::replace(&mut admitted, admission.admitted());
                usual.note(took, admitted - earlier);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavier_beat_is_read_in_more_parts_and_a_stall_cannot_move_the_last_far_from_the_stop() {
        let (previous, beat) = (Instant::now(), Duration::from_millis(8));
        let leads_us = |time_us, cost| {
            let mut usual = Usual::default();
            (0..200).for_each(|_| usual.note(Duration::from_micros(time_us), cost));
            let lead =
                |time| ((previous + beat).duration_since(time).as_secs_f64() * 1e4).round() as u32 * 100;
            Vec::from_iter(usual.readings(previous, previous + beat).map(lead))
        };
        assert_eq!(leads_us(800, COST_OF_A_PART / 2), [1_000]);
        assert_eq!(leads_us(800, 2 * COST_OF_A_PART), [5_000, 1_000]);
        assert_eq!(leads_us(900_000, 900 * COST_OF_A_PART), [9_500, 7_500, 5_500, 3_500]);
    }
}
