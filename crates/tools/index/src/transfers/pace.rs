//! How often batches may be logged. Each keeps a reservation, and a shard has only so many for the index's token.
//!
//! A lane that is held back gathers a larger batch, so this bounds no rate of transfers.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::fence::LONGEST_RESERVATION_S;

/// Of 1,024. Shards of unequal ranges, and other processes, need the rest.
const RESERVATIONS_PER_SHARD: u32 = 700;
const BURST: Duration = Duration::from_secs(1);

/// It holds the time until which the batches so far have used up the allowance.
#[derive(Default)]
pub(super) struct Pace(Mutex<Option<Instant>>);

impl Pace {
    /// Counts batches, whichever process has logged them. Returns when the lane may go on.
    pub fn count(&self, batches: u32, shards: u32) -> Instant {
        let (mut used, now) = (self.0.lock(), Instant::now());
        let gap =
            Duration::from_secs(LONGEST_RESERVATION_S.into()) / (RESERVATIONS_PER_SHARD * shards.max(1));
        let until = (used.unwrap_or(now).max(now) + gap * batches).min(now + 2 * BURST);
        *used = Some(until);
        now + until.saturating_duration_since(now + BURST)
    }
}
