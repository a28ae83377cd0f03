//! Lets the threads that make messages send them too, with no hand-off to the flusher.

use std::sync::Arc;
use std::time::Duration;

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

    /// Ends the lane's turn, which took `turn`.
    pub fn finish(self, turn: Duration) -> FinishedTurn<'a> {
        FinishedTurn { hub: self.hub, is_last: self.hub.pacer.lock().finish(self.lane, turn) }
    }
}

#[must_use = "the round's packets have yet to be written"]
pub struct FinishedTurn<'a> {
    hub: &'a Arc<Hub>,
    is_last: bool,
}

impl FinishedTurn<'_> {
    /// The last lane of a round calls `if_last`, and then writes the packets of them all.
    pub fn send(self, if_last: impl FnOnce()) {
        if self.is_last {
            if_last();
            self.hub.flush(Pacer::take_prepared_round);
        }
        // Whatever is left is now up to the flusher.
        self.hub.list(self.hub.now(), &[]);
    }
}
