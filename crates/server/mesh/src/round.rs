//! Lets the threads that make messages send them too, with no hand-off to the flusher.

use std::{sync::Arc, time::Instant};

use crate::{hub::Hub, pacer::Pacer};

/// A thread's place in the next round of packets. Dropping it ends the thread's turn.
pub struct Round<'a> {
    hub: &'a Arc<Hub>,
    on_last: &'a dyn Fn(),
}

impl<'a> Round<'a> {
    pub(crate) fn join(hub: &'a Arc<Hub>, on_last: &'a dyn Fn()) -> Self {
        hub.pacer.lock().join();
        Self { hub, on_last }
    }

    /// When the round may go. Messages that are made sooner would only wait in their outboxes.
    pub fn due(&self) -> Instant {
        self.hub.started.into_std() + self.hub.pacer.lock().paid()
    }

    /// Sends the messages of replication now. The next round comes later for it.
    pub fn flush_replication(&self) {
        self.hub.flush(Pacer::take_replication);
    }
}

impl Drop for Round<'_> {
    fn drop(&mut self) {
        if self.hub.pacer.lock().leave() {
            (self.on_last)();
        }
        self.hub.flush(Pacer::take_round);
        self.hub.list(self.hub.now(), &[]);
    }
}
