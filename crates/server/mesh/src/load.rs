//! Whether a node is *busy*. A busy node sends its requests through relays and keeps to the beat, which both save packets and add waits.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tollgate_topology::Now;

/// The packets that direct links would need are counted in rounds of this length.
const SLOWEST_ROUND: Duration = Duration::from_millis(5);
/// Direct links may use this share of the packet budget for requests. Replication needs the rest.
const REQUESTS_SHARE: f64 = 0.5;
/// A node with few links is busy from this many bytes a second, which is about 1,700 payments for its team.
const BUSY_BYTES_PER_S: f64 = 1_400_000.0;
const WINDOW: Duration = Duration::from_millis(500);
/// Becoming busy takes this much more load than staying so, so that a node does not flap.
const MARGIN: f64 = 1.25;

/// The last round in which a direct link to one destination would have been flushed.
#[derive(Default)]
pub struct DirectRound(AtomicU64);

#[derive(Default)]
pub struct Load {
    packets_per_s: u32,
    is_busy: AtomicBool,
    window_start: Mutex<Now>,
    /// What this node's own requests need in this window, if they go direct in the slowest rounds.
    direct_packets: AtomicU64,
    /// Those of the requests and replies that it sends or relays, and of the replication that it receives. A leader has more of the
    /// first and its followers more of the second, so a team becomes busy together.
    bytes: AtomicU64,
}

impl Load {
    pub fn new(packets_per_s: u32) -> Self {
        Self { packets_per_s, ..Self::default() }
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy.load(Relaxed)
    }

    /// Notes a message of this node that may be relayed.
    pub fn count_message(&self, now: Now, destination: &DirectRound) {
        let round = now.as_micros() as u64 / SLOWEST_ROUND.as_micros() as u64;
        if destination.0.load(Relaxed) < round {
            destination.0.store(round, Relaxed);
            self.direct_packets.fetch_add(1, Relaxed);
        }
    }

    pub fn count_bytes(&self, bytes: usize) {
        self.bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Judges afresh, if a window has ended.
    pub fn review(&self, now: Now) {
        let mut start = self.window_start.lock();
        if now < *start + WINDOW {
            return;
        }
        let seconds = (now - std::mem::replace(&mut *start, now)).as_secs_f64();
        let [packets_per_s, bytes_per_s] =
            [&self.direct_packets, &self.bytes].map(|it| (it.swap(0, Relaxed) as f64 / seconds).round());
        let load = f64::max(
            packets_per_s / (f64::from(self.packets_per_s) * REQUESTS_SHARE),
            bytes_per_s / BUSY_BYTES_PER_S,
        );
        let is_busy = if self.is_busy() { load > 1.0 } else { load > MARGIN };
        if self.is_busy.swap(is_busy, Relaxed) != is_busy {
            tracing::info!(is_busy, packets_per_s, bytes_per_s, "the load on the links has changed");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each second of short requests, spread evenly over the nodes.
    fn verdicts<const N: usize>(nodes: u32, requests_per_s: [u32; N]) -> [bool; N] {
        let (load, mut now) = (Load::new(3_000), Now::ZERO);
        let others = Vec::from_iter((1..nodes).map(|_| DirectRound::default()));
        requests_per_s.map(|rate| {
            for destination in others.iter().cycle().take(rate as usize) {
                now += Duration::from_secs(1) / rate;
                load.count_message(now, destination);
            }
            load.review(now);
            load.is_busy()
        })
    }

    #[test]
    fn a_node_is_busy_if_direct_links_would_need_too_many_packets() {
        assert_eq!(verdicts(6, [200_000]), [false]);
        assert_eq!(verdicts(64, [1_000, 1_700, 20_000, 1_700, 1_000]), [false, false, true, true, false]);
    }

    #[test]
    fn many_bytes_make_a_node_busy() {
        let load = Load::new(3_000);
        let seconds = [(1, 1_500_000), (2, 2_000_000), (3, 1_500_000), (4, 1_000_000)];
        let verdicts = seconds.map(|(second, bytes)| {
            load.count_bytes(bytes);
            load.review(Now::from_secs(second));
            load.is_busy()
        });
        assert_eq!(verdicts, [false, true, true, false]);
    }
}
