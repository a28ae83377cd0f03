//! Signs that this machine may have been reverted to a snapshot of its memory.
//!
//! A revert leaves no trace in the memory itself. But the time since the snapshot shows in a clock that has been set right, and
//! connections to other nodes break. A pause, a step of the clock or a peer's restart looks the same, so a sign must cost little:
//! it only makes the host [judge the archive afresh](crate::archive_outage). A revert need not show any sign.

use std::collections::BTreeMap;

use tollgate_topology::{NodeId, Now, Timestamp};

use crate::timeouts::{CLOCK_JUMP, NEW_LINKS_COUNT_EVERY};

#[derive(Default)]
pub(crate) struct RevertSigns {
    pub wall_clock: Timestamp,
    /// Both clocks at the last poll.
    last_poll: Option<(Now, Timestamp)>,
    /// The newest link on which each node has sent something.
    links: BTreeMap<NodeId, u64>,
    has_new_link: bool,
    ignores_links_until: Now,
}

impl RevertSigns {
    pub fn note_link(&mut self, peer: NodeId, link: u64) {
        let newest = self.links.entry(peer).or_insert(link);
        self.has_new_link |= link > *newest;
        *newest = link.max(*newest);
    }

    /// Whether there has been a sign since the last call.
    pub fn take(&mut self, now: Now) -> bool {
        let has_jumped = self.last_poll.replace((now, self.wall_clock)).is_some_and(|(then, wall_clock)| {
            let step = self.wall_clock.since(wall_clock).max(wall_clock.since(self.wall_clock));
            now.saturating_sub(then).max(step) >= CLOCK_JUMP
        });
        let has_new_link = std::mem::take(&mut self.has_new_link) && now >= self.ignores_links_until;
        if has_new_link {
            self.ignores_links_until = now + NEW_LINKS_COUNT_EVERY;
        }
        has_jumped || has_new_link
    }
}
