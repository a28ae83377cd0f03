//! Whether a lane's thread is busy. Its shards say so in their replies, and validators then take late writes for a [queue](crate::Credit).
//!
//! Time by the clock counts, since a thread that waits for a processor can do no more either. Waiting for a disk or a peer does not.

use std::{ops::Range, time::Duration};

/// The share of the time that is spent in turns is a mean over about this long.
const MEMORY: Duration = Duration::from_millis(100);
/// A lane on a small machine may have no more than this, since the network needs the same cores.
const BUSY_SHARE: f32 = 0.6;

#[derive(Default, Clone, Copy)]
pub struct Busyness {
    share: f32,
    ended: Duration,
}

impl Busyness {
    pub fn note_turn(&mut self, turn: Range<Duration>) {
        self.share = 1.0 - (1.0 - self.share_at(turn.start)) * kept_after(turn.end - turn.start);
        self.ended = turn.end;
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        self.share_at(now) >= crate::switch!("TG_BUSY", BUSY_SHARE)
    }

    fn share_at(&self, now: Duration) -> f32 {
        self.share * kept_after(now.saturating_sub(self.ended))
    }
}

fn kept_after(time: Duration) -> f32 {
    1.0 / (1.0 + time.div_duration_f32(MEMORY))
}
