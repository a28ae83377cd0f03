//! Lets the threads that make messages send them too, with no hand-off to the flusher.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::{hub::Hub, pacer::Pacer};

/// A lane's place in the next round of packets. The round waits for the lane, though only briefly.
#[must_use = "every round waits for this lane until it finishes"]
pub struct Round<'a> {
    hub: &'a Arc<Hub>,
    lane: usize,
}

impl<'a> Round<'a> {
    pub(crate) fn join(hub: &'a Arc<Hub>, lane: usize) -> Self {
        hub.pacer.lock().join(lane);
        Self { hub, lane }
    }

    /// When the lane should make its messages. Sooner than that, they would only wait in their outboxes.
    pub fn due(&self) -> Instant {
        self.hub.started.into_std() + self.hub.pacer.lock().turn_due(self.lane)
    }

    /// Sends the messages of replication now. The coming round pays for them.
    pub fn flush_replication(&self) {
        self.hub.flush(Pacer::take_replication);
    }

    /// Ends the lane's turn, which took `turn`. The last lane of a round calls `if_last`, and then writes the packets of them all.
    pub fn finish(self, turn: Duration, if_last: impl FnOnce()) {
        if self.hub.pacer.lock().finish(self.lane, turn) {
            if_last();
            self.hub.flush(Pacer::take_prepared_round);
        }
        // Whatever is left is now up to the flusher.
        self.hub.list(self.hub.now(), &[]);
    }
}
