//! Spreading large uploads over time.
//!
//! Load is even, so all shards fill a segment at the same moment. Uploading those together takes the cores from the lanes, and
//! the disk from the log (journal/decisions/steady-uploads.md).

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const WINDOW: Duration = Duration::from_secs(10);
const LONGEST_GAP: Duration = Duration::from_millis(250);

/// Lets uploads begin at twice their recent rate, so that a burst is spread out and a backlog drains ever faster.
#[derive(Default)]
pub(crate) struct Spacing {
    recent_starts: Mutex<VecDeque<Instant>>,
}

impl Spacing {
    pub async fn wait_for_turn(&self) {
        let starts = &mut *self.recent_starts.lock().await;
        starts.retain(|start| start.elapsed() < WINDOW);
        if let Some(&last) = starts.back() {
            sleep_until(last + LONGEST_GAP.min(WINDOW / (2 * starts.len() as u32))).await;
        }
        starts.push_back(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    async fn time_to_begin(spacing: &Spacing, uploads: usize) -> Duration {
        let began = Instant::now();
        join_all((0..uploads).map(|_| spacing.wait_for_turn())).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn regular_bursts_are_spread_over_about_half_of_their_period() {
        let (spacing, period) = (Spacing::default(), Duration::from_secs(2));
        let mut bursts = tokio::time::interval(period);
        for burst in 0..30 {
            bursts.tick().await;
            let took = time_to_begin(&spacing, 10).await;
            assert!(burst < 15 || (period / 3..period * 2 / 3).contains(&took), "{took:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_upload_does_not_wait_and_a_backlog_speeds_up() {
        let spacing = Spacing::default();
        assert_eq!(time_to_begin(&spacing, 1).await, Duration::ZERO);
        assert!(time_to_begin(&spacing, 1_000).await < 4 * WINDOW);
    }
}
