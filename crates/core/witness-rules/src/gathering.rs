//! How long a witness on a slow disk waits for more marks before it begins a sync.
//!
//! A leader sends its next mark when the last is chosen. If the witness has begun another sync by then, every mark takes two
//! syncs, and the leaders fall into two sets that take turns. A short pause lets them all share each sync.

use std::time::Duration;

const PAUSES_PER_SYNC: u32 = 8;
/// It allows for a round trip between zones, and for a leader's turn.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

#[derive(Debug, Clone, Copy, Default)]
pub struct Gathering {
    last_syncs: [Duration; 2],
}

impl Gathering {
    /// Below this, a pause that is long enough for a round trip would cost about as much as it saves.
    pub const SLOW_SYNC: Duration = Duration::from_millis(80);

    pub fn note_sync(&mut self, took: Duration) {
        self.last_syncs = [self.last_syncs[1], took];
    }

    /// `None` unless the last two syncs were slow, so that one stall of a quick disk causes no pause.
    pub fn pause(&self) -> Option<Duration> {
        let sync = self.last_syncs[0].min(self.last_syncs[1]);
        (sync >= Self::SLOW_SYNC).then(|| LONGEST_PAUSE.min(sync / PAUSES_PER_SYNC))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disk_that_stays_slow_pauses() {
        let mut gathering = Gathering::default();
        let pauses_ms = [1, 900, 1, 160, 200, 800, 800, 1].map(|sync_ms| {
            gathering.note_sync(Duration::from_millis(sync_ms));
            gathering.pause().map_or(0, |it| it.as_millis())
        });
        assert_eq!(pauses_ms, [0, 0, 0, 0, 20, 25, 50, 0]);
    }
}
