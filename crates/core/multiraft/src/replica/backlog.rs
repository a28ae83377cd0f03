//! The committed entries that a replica has yet to apply.
//!
//! Usually they are applied in the same poll. But applying takes most of the time of catching up, and a commit needs only a
//! follower's disk. So one that its leader cannot commit without stores all that it has missed first, and then applies that in
//! steps so short that its acknowledgements stay quick. Nothing is applied while the disk is choked with pages.

use std::collections::VecDeque;
use std::time::Duration;

use raft::StateRole;
use tollgate_probe::reached;
use tollgate_topology::Now;

use crate::disk::Entry;

/// It applies again once its leader has sent no urgent entries for this long.
const URGENT_FOR: Duration = Duration::from_millis(200);
/// What a poll applies of a backlog, beyond twice the new bytes that have just come.
const STEP_BYTES: usize = 64 << 10;
/// More than Raft hands over in one poll, and far less than the room for pages that a disk has left when it is choked.
const LONGEST_STEP_BYTES: usize = 6 << 20;

#[derive(Default)]
pub(super) struct Backlog {
    entries: VecDeque<Entry>,
    bytes: usize,
    /// Set from an urgent append until the backlog is gone. Nothing need be applied before then.
    put_off_until: Option<Now>,
    /// The bytes that have come since the last step, and were not urgent.
    appended: usize,
}

impl Backlog {
    /// Takes note of an append, which `is_urgent` if the leader waits for this replica, and has much more to send.
    pub fn hear_append(&mut self, now: Now, entries: &[Entry], is_urgent: bool) {
        if is_urgent {
            self.put_off_until = Some(now + URGENT_FOR);
        } else if let Some(until) = &mut self.put_off_until {
            *until = now;
            self.appended += size_of(entries);
        }
    }

    pub fn extend(&mut self, committed: Vec<Entry>) {
        self.bytes += size_of(&committed);
        self.entries.extend(committed);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn deadline(&self) -> Option<Now> {
        (!self.entries.is_empty()).then(|| self.put_off_until.unwrap_or(Now::ZERO))
    }

    /// The entries to apply now. Only a follower puts them off. If memory `is_short`, the backlog no longer grows.
    pub fn take(&mut self, now: Now, role: StateRole, is_short: bool) -> Vec<Entry> {
        let appended = std::mem::take(&mut self.appended);
        let mut allowed = match self.put_off_until.filter(|_| role == StateRole::Follower) {
            None if role == StateRole::Leader => usize::MAX,
            None => LONGEST_STEP_BYTES,
            Some(_) if is_short => LONGEST_STEP_BYTES,
            Some(until) if now < until => return Vec::new(),
            Some(_) => LONGEST_STEP_BYTES.min(STEP_BYTES + 2 * appended),
        };
        let mut due = Vec::new();
        while let Some(entry) = self.entries.pop_front_if(|_| allowed > 0) {
            (allowed, self.bytes) = (allowed.saturating_sub(entry.data.len()), self.bytes - entry.data.len());
            due.push(entry);
        }
        if self.entries.is_empty() && self.put_off_until.take_if(|until| now >= *until).is_some() {
            reached("rejoin: entries were stored before they were applied");
            self.entries.shrink_to_fit();
        }
        due
    }
}

fn size_of(entries: &[Entry]) -> usize {
    entries.iter().map(|it| it.data.len()).sum()
}
