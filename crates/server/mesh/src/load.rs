//! Whether a team is *busy*. Its nodes then send their requests through relays and keep to the beat, which both save packets and add waits.
//!
//! The hub alone judges, and its packets tell the others. It goes by figures that hardly change with its own verdict.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tollgate_topology::Now;

use crate::timetable::SHORTEST_BEAT;

/// A hub stays busy while direct links would need this share of the packet budget for its requests and replies.
const REQUESTS_SHARE: f64 = 0.4;
/// One with few links stays busy while it is asked this many bytes a second, which is about 5,000 payments.
const BUSY_BYTES_PER_S: f64 = 2_700_000.0;
/// Becoming busy takes this many times as much.
const MARGIN: f64 = 1.5;
const WINDOW: Duration = Duration::from_millis(500);
/// A lull must last this long, so that a stall or an election does not send a busy team dialling every other.
const QUIET_AFTER: Duration = Duration::from_secs(3);

/// The last beat in which a direct link to one destination would have been flushed.
#[derive(Default)]
pub struct DirectRound(AtomicU64);

#[derive(Default)]
pub struct Load {
    packets_per_s: u32,
    is_busy: AtomicBool,
    times: Mutex<Times>,
    /// What the requests and replies of this window need, if they go direct once a beat.
    direct_packets: AtomicU64,
    /// Those of the requests and replies that end here.
    bytes: AtomicU64,
}

#[derive(Default)]
struct Times {
    window_start: Now,
    /// When the team was last found busy.
    busy: Now,
}

impl Load {
    pub fn new(packets_per_s: u32) -> Self {
        Self { packets_per_s, ..Self::default() }
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy.load(Relaxed)
    }

    /// Notes a request or a reply that this node sends or relays.
    pub fn count_message(&self, now: Now, destination: &DirectRound) {
        let round = now.as_micros() as u64 / SHORTEST_BEAT.as_micros() as u64;
        if destination.0.load(Relaxed) < round {
            destination.0.store(round, Relaxed);
            self.direct_packets.fetch_add(1, Relaxed);
        }
    }

    pub fn count_bytes(&self, bytes: usize) {
        self.bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Takes the hub's verdict. A follower's window begins anew with each, so it ends only if the hub falls silent or this node takes over.
    pub fn adopt(&self, now: Now, is_busy: bool) {
        *self.times.lock() = Times { window_start: now, busy: now };
        self.is_busy.store(is_busy, Relaxed);
        self.take_counts();
    }

    /// Judges afresh, if a window has ended.
    pub fn review(&self, now: Now) {
        let mut times = self.times.lock();
        if now < times.window_start + WINDOW {
            return;
        }
        let seconds = (now - std::mem::replace(&mut times.window_start, now)).as_secs_f64();
        let [packets_per_s, bytes_per_s] = self.take_counts().map(|it| (it as f64 / seconds).round());
        let load = f64::max(
            packets_per_s / (f64::from(self.packets_per_s) * REQUESTS_SHARE),
            bytes_per_s / BUSY_BYTES_PER_S,
        );
        if load > 1.0 {
            times.busy = now;
        }
        let is_busy = if self.is_busy() { now < times.busy + QUIET_AFTER } else { load > MARGIN };
        if self.is_busy.swap(is_busy, Relaxed) != is_busy {
            tracing::info!(is_busy, packets_per_s, bytes_per_s, "the load on the links has changed");
        }
    }

    fn take_counts(&self) -> [u64; 2] {
        [&self.direct_packets, &self.bytes].map(|it| it.swap(0, Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each few seconds of short requests, spread evenly over the nodes.
    fn verdicts<const N: usize>(nodes: u32, requests_per_s: [u32; N]) -> [bool; N] {
        let (load, mut now) = (Load::new(3_000), Now::ZERO);
        let others = Vec::from_iter((1..nodes).map(|_| DirectRound::default()));
        requests_per_s.map(|rate| {
            for destination in others.iter().cycle().take(4 * rate as usize) {
                now += Duration::from_secs(1) / rate;
                load.count_message(now, destination);
                load.review(now);
            }
            load.is_busy()
        })
    }

    #[test]
    fn a_hub_is_busy_if_direct_links_would_need_too_many_packets() {
        assert_eq!(verdicts(9, [200_000]), [false]);
        assert_eq!(verdicts(64, [1_000, 1_700, 20_000, 1_700, 1_000]), [false, false, true, true, false]);
    }

    #[test]
    fn many_bytes_make_a_hub_busy_and_a_short_lull_does_not_end_that() {
        let (load, mut seconds) = (Load::new(3_000), (1..).map(Now::from_secs));
        let verdicts = [3, 5, 3, 0, 0, 3, 0, 0, 0].map(|megabytes| {
            load.count_bytes(megabytes * 1_000_000);
            load.review(seconds.next().unwrap());
            u8::from(load.is_busy())
        });
        assert_eq!(verdicts, [0, 1, 1, 1, 1, 1, 1, 1, 0]);
    }

    #[test]
    fn a_follower_goes_by_its_hubs_word_whatever_it_sees_itself() {
        for (is_busy, bytes) in [(true, 0), (false, 9_000_000)] {
            let load = Load::new(3_000);
            for now in (0..100).map(|it| Now::from_millis(100 * it)) {
                load.count_bytes(bytes);
                load.review(now);
                assert!(now.is_zero() || load.is_busy() == is_busy);
                load.adopt(now, is_busy);
            }
        }
    }
}
