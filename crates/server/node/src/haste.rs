//! Whether a node is in *haste*: it has cores to spare and little traffic, so it spends CPU on shorter waits.
//!
//! Its rounds are then several times shorter, and it gathers no signatures for a batch. That about halves a payment's wait, for
//! twice the CPU. See journal/decisions/haste.md.

use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::{Duration, Instant};

use procfs::{Current, Uptime};
use tollgate_admission::Meters;
use tollgate_mesh::Mesh;

/// A smaller machine pays for packets with the cores that its lane needs.
pub const FEWEST_CORES: usize = 4;
const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// Haste ends when the mean of what the node sends its peers and gets from them is more than this, as it is for each of six at about
/// 25,000 payments a second. What it sends would not do alone: a light client gives one node all its payments, and each waits for that node.
const MOST_BYTES_PER_S: f64 = 8e6;
/// It also ends when the node runs this late, since more turns and syncs would then only wait for the processors or the disk.
const MOST_SLOWNESS: Duration = Duration::from_millis(3);
/// And when other programs, or other nodes, keep more than this share of the machine's processors busy.
const MOST_BUSY: f64 = 0.6;
/// It begins when all three have stayed under this share of those, for so many reviews.
const BEGINS_BELOW: f64 = 0.6;
const CALM_REVIEWS: u32 = 4;

#[derive(Default)]
struct Haste {
    calm_reviews: u32,
}

impl Haste {
    fn review(
        &mut self,
        [sent_per_s, received_per_s]: [f64; 2],
        slowness: Duration,
        busy_share: f64,
    ) -> bool {
        let loads = [
            sent_per_s.midpoint(received_per_s) / MOST_BYTES_PER_S,
            slowness.div_duration_f64(MOST_SLOWNESS),
            busy_share / MOST_BUSY,
        ];
        let load = loads.into_iter().fold(0.0, f64::max);
        let limit = if self.calm_reviews == CALM_REVIEWS { 1.0 } else { BEGINS_BELOW };
        self.calm_reviews = if load < limit { CALM_REVIEWS.min(self.calm_reviews + 1) } else { 0 };
        self.calm_reviews == CALM_REVIEWS
    }
}

pub async fn keep_reviewing(mesh: Arc<Mesh>, meters: Arc<Meters>) {
    let mut haste = Haste::default();
    let processors = std::thread::available_parallelism().map_or(1, usize::from) as f64;
    let idle_s = || Uptime::current().ok().map(|it| it.idle);
    loop {
        let (began, before, idle_before) = (Instant::now(), mesh.stats(), idle_s());
        tokio::time::sleep(REVIEW_EVERY).await;
        let after = mesh.stats();
        let bytes_per_s =
            [after.bytes_sent - before.bytes_sent, after.bytes_received - before.bytes_received]
                .map(|it| it as f64 / began.elapsed().as_secs_f64());
        let idle = idle_s().zip(idle_before).map(|(now, then)| (now - then) / began.elapsed().as_secs_f64());
        let slowness = Duration::from_micros(meters.present_slowness_us.load(Relaxed).into());
        let busy_share = idle.map_or(0.0, |it| 1.0 - it / processors);
        let is_in_haste = haste.review(bytes_per_s, slowness, busy_share);
        tracing::debug!(?bytes_per_s, ?slowness, busy_share, is_in_haste, "reviewed haste");
        meters.is_in_haste.store(is_in_haste, Relaxed);
        mesh.set_haste(is_in_haste);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn haste_begins_after_a_calm_second_and_ends_at_the_first_sign_of_load() {
        let mut haste = Haste::default();
        let mut after = |reviews, megabytes: f64, slowness_ms| {
            (0..reviews).fold(false, |_, _| {
                haste.review([megabytes * 1e6; 2], Duration::from_millis(slowness_ms), 0.0)
            })
        };
        assert_eq!([after(3, 1.0, 1), after(1, 1.0, 1), after(9, 7.0, 2)], [false, true, true]);
        assert_eq!([after(1, 9.0, 1), after(9, 7.0, 1), after(4, 1.0, 1)], [false, false, true]);
        assert_eq!([after(1, 1.0, 4), after(9, 1.0, 2)], [false, false]);
    }

    #[test]
    fn the_node_that_takes_all_of_a_light_load_is_in_haste_too() {
        let mut haste = Haste::default();
        assert!((0..CALM_REVIEWS).fold(false, |_, _| haste.review([5.5e6, 2.8e6], Duration::ZERO, 0.15)));
    }

    #[test]
    fn a_quiet_node_on_a_busy_machine_is_not_in_haste() {
        let mut haste = Haste::default();
        let after = [0.4, 0.3, 0.5, 0.7]
            .map(|busy| (0..9).fold(false, |_, _| haste.review([0.0; 2], Duration::ZERO, busy)));
        assert_eq!(after, [false, true, true, false]);
    }
}
