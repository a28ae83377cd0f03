//! Lets the threads that make messages send them too, with no hand-off to the flusher.

use std::{sync::Arc, time::Instant};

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

    /// Sends the messages of replication now. The next round comes later for it.
    pub fn flush_replication(&self) {
        self.hub.flush(Pacer::take_replication);
    }

    /// Ends the lane's turn. The last lane of a round calls `if_last`, and then writes the packets of them all.
    pub fn finish(self, took: std::time::Duration, if_last: impl FnOnce()) {
        self.hub.pacer.lock().note_turn(took);
        if self.hub.pacer.lock().finish(self.lane) {
            if_last();
            self.hub.flush(Pacer::take_prepared_round);
        }
        // Whatever is left is now up to the flusher.
        self.hub.list(self.hub.now(), &[]);
    }
}
