//! When a replica's unapplied entries were appended and synced.

use std::collections::VecDeque;
use std::ops::Range;

use tollgate_topology::Now;

/// A replica that is further behind with applying forgets the times of its oldest entries.
const MAX_APPENDS: usize = 1024;

#[derive(Default)]
pub(super) struct SyncTimes(VecDeque<Append>);

struct Append {
    first_index: u64,
    sequence: u64,
    appended: Now,
    synced: Option<Now>,
}

impl SyncTimes {
    /// The entries from `first_index` on go into log job number `sequence`, and replace any that were there.
    pub fn append(&mut self, now: Now, first_index: u64, sequence: u64) {
        while self.0.pop_back_if(|append| append.first_index >= first_index).is_some() {}
        if self.0.len() == MAX_APPENDS {
            self.0.pop_front();
        }
        self.0.push_back(Append { first_index, sequence, appended: now, synced: None });
    }

    pub fn logged(&mut self, now: Now, sequence: u64) {
        let unsynced = self.0.iter_mut().rev().take_while(|append| append.synced.is_none());
        unsynced.filter(|append| append.sequence <= sequence).for_each(|append| append.synced = Some(now));
    }

    /// The times of the entry that is being applied. Those of earlier entries are forgotten.
    pub fn apply(&mut self, index: u64) -> Option<Range<Now>> {
        while self.0.get(1).is_some_and(|next| next.first_index <= index) {
            self.0.pop_front();
        }
        let append = self.0.front().filter(|append| append.first_index <= index)?;
        Some(append.appended..append.synced?)
    }
}
