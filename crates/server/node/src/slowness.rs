//! Measures this node's [`Slowness`], and passes it to the three that use it: the API, the mesh and the lanes.
//!
//! It is the sum of two times. One is how late a thread wakes from a short sleep, which shows a processor that is taken by
//! the host or by other programs. The other is how long the log takes to sync, counting a sync that has not ended.
//! Neither is the length of a queue, so neither depends much on how many requests the node is given.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tollgate_storage::StorageStats;
use tollgate_topology::{SLOWNESS_TRIAL, Slowness};

use crate::node::Node;

const WAKE_EVERY: Duration = Duration::from_millis(10);
const WINDOW: Duration = Duration::from_millis(250);
/// Each time is the median of this many windows. One stall is over before anybody could avoid it, and so must not count.
const WINDOWS: usize = 5;

/// Runs on a thread of its own until the process ends.
pub fn measure(node: &Node) {
    let (mut lateness, mut syncs) = (RecentWindows::default(), RecentWindows::default());
    let mut before = node.storage.totals();
    loop {
        lateness.add(mean_lateness());
        let after = node.storage.totals();
        // A window with no sync says nothing of the disk, so an idle node does not seem to have recovered.
        sync_time(&before, &after, Instant::now()).into_iter().for_each(|time| syncs.add(time));
        before = after;
        if lateness.0.len() < WINDOWS {
            continue;
        }

        let slowness = Slowness::from(lateness.median() + syncs.median());
        node.meters.slowness_us.store(slowness.0, Relaxed);
        if SLOWNESS_TRIAL.for_relays {
            node.mesh.set_slowness(slowness);
        }
        if SLOWNESS_TRIAL.for_leaders {
            node.lanes.set_slowness(slowness);
        }
    }
}

/// Sleeps through one window. The wake-ups are due at fixed times, so a long stall counts for all that it has delayed.
fn mean_lateness() -> Duration {
    let (began, wakes) = (Instant::now(), WINDOW.div_duration_f32(WAKE_EVERY).round() as u32);
    let lateness = (1..=wakes).map(|wake| {
        let due = began + WAKE_EVERY * wake;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        due.elapsed()
    });
    lateness.sum::<Duration>() / wakes
}

/// The mean time of the syncs that ended in a window, or the age of the one under way if that is more.
fn sync_time(before: &StorageStats, after: &StorageStats, now: Instant) -> Option<Duration> {
    let mean =
        (after.log_sync_time - before.log_sync_time).checked_div((after.log_syncs - before.log_syncs) as u32);
    mean.max(after.log_sync_began.map(|began| now.saturating_duration_since(began)))
}

#[derive(Default)]
struct RecentWindows(VecDeque<Duration>);

impl RecentWindows {
    fn add(&mut self, time: Duration) {
        self.0.push_front(time);
        self.0.truncate(WINDOWS);
    }

    fn median(&self) -> Duration {
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort_unstable();
        sorted.get(sorted.len() * SLOWNESS_TRIAL.rank / WINDOWS).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_sync_shows_while_it_is_stuck_but_one_stall_does_not() {
        let (began, idle) = (Instant::now(), StorageStats::default());
        assert_eq!(sync_time(&idle, &idle, began), None);

        let (stuck, mut syncs) =
            (StorageStats { log_sync_began: Some(began), ..idle }, RecentWindows::default());
        (0..WINDOWS).for_each(|_| syncs.add(Duration::ZERO));
        let medians = [1, 2, 3, 4].map(|windows| {
            syncs.add(sync_time(&stuck, &stuck, began + WINDOW * windows).unwrap());
            syncs.median()
        });
        assert_eq!(medians, [Duration::ZERO, Duration::ZERO, WINDOW, 2 * WINDOW]);
    }
}
