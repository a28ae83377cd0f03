//! How long a store has lately taken to answer. A call that hangs never ends, and so does not count.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// After this long, a quicker call replaces the figure.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// The slowest recent call, and when it ended.
#[derive(Debug, Default)]
pub(super) struct Latency(Mutex<Option<(Duration, Instant)>>);

impl Latency {
    pub fn note(&self, took: Duration) {
        let slowest = &mut *self.0.lock();
        if slowest.is_none_or(|(longest, ended)| took >= longest || ended.elapsed() > REMEMBERED_FOR) {
            *slowest = Some((took, Instant::now()));
        }
    }

    pub fn lately(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |(took, _)| took)
    }
}
