//! A replica's writes to the log that have yet to be synced, and the envelopes that wait for them.

use std::collections::VecDeque;

use crate::message::Envelope;

pub(super) struct PendingWrites {
    /// The log job that first recorded the replica with its present source of state.
    created: u64,
    /// True until the first write of a replica that this start has created is synced.
    is_first_write: bool,
    unsynced: VecDeque<Unsynced>,
}

struct Unsynced {
    sequence: u64,
    /// The last of Raft's batches that is on disk with it.
    ready: u64,
    envelopes: Vec<Envelope>,
}

impl PendingWrites {
    /// For a replica that is saved in log job number `created`. Nothing is sent on its word before that is synced.
    pub fn new(created: u64) -> Self {
        let mut writes = Self { created, is_first_write: false, unsynced: VecDeque::new() };
        writes.add(created);
        writes
    }

    pub fn add(&mut self, sequence: u64) {
        self.unsynced.push_back(Unsynced { sequence, ready: 0, envelopes: Vec::new() });
    }

    pub fn is_empty(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub fn note_initialized(&mut self, sequence: u64) {
        self.created = sequence;
    }

    /// Whether a restart would find the replica, and so any checkpoint that it writes.
    pub fn is_recorded(&self, logged: u64) -> bool {
        self.created <= logged
    }

    /// Has Raft's batch `ready` wait for the last write. Returns false if there is none.
    pub fn hold_ready(&mut self, ready: u64) -> bool {
        self.unsynced.back_mut().map(|write| write.ready = ready).is_some()
    }

    /// Raft has been started again, and knows nothing of its batches. But a vote that waits for a write is still valid.
    pub fn forget_readies(&mut self) {
        self.unsynced.iter_mut().for_each(|write| write.ready = 0);
    }

    /// Has the envelope wait for the last write, or gives it back if there is none.
    pub fn hold(&mut self, envelope: Envelope) -> Option<Envelope> {
        let Some(write) = self.unsynced.back_mut() else { return Some(envelope) };
        write.envelopes.push(envelope);
        None
    }

    pub fn held(&self) -> impl Iterator<Item = &Envelope> {
        self.unsynced.iter().flat_map(|write| &write.envelopes)
    }

    /// Makes a new replica's first vote or acknowledgement wait for a second write. The last write of a log may be cut
    /// off as torn. If that were the write that created the replica, the node would not know that it has this group to
    /// catch up in.
    pub fn require_second_write(&mut self) {
        self.is_first_write = true;
    }

    /// Returns whether that second write is due. The caller must then save the replica in log job number `next`.
    pub fn begin_second_write(&mut self, logged: u64, next: u64) -> bool {
        let is_due = self.unsynced.front().is_some_and(|write| write.sequence <= logged)
            && std::mem::take(&mut self.is_first_write);
        if is_due {
            self.unsynced.iter_mut().for_each(|write| write.sequence = next);
        }
        is_due
    }

    /// The next write that is synced: Raft's batch, and the envelopes that may now be sent.
    pub fn pop_synced(&mut self, logged: u64) -> Option<(u64, Vec<Envelope>)> {
        self.unsynced.pop_front_if(|write| write.sequence <= logged).map(|it| (it.ready, it.envelopes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_replica_waits_for_a_second_write() {
        let mut writes = PendingWrites::new(4);
        writes.require_second_write();
        assert!(writes.hold_ready(9) && !writes.begin_second_write(3, 5));
        assert!(writes.begin_second_write(4, 5) && writes.pop_synced(4).is_none());
        assert!(!writes.begin_second_write(5, 6));
        assert_eq!(writes.pop_synced(5), Some((9, Vec::new())));
        assert!(!writes.hold_ready(10));
    }
}
