//! What a bad link adds to this node's slowness, and for how long.
//!
//! A narrow link looks sound as soon as the node leads nothing. So it is remembered, and for twice as long after each relapse.

use std::time::Duration;

use tollgate_mesh::LinkFault;
use tollgate_topology::Now;

/// Enough to move any leadership, the directory's too. If every node has it, none is yet too slow to take one over.
const ADDED_SLOWNESS: Duration = Duration::from_millis(100);
/// When all links fill up, the nodes notice within about this time of each other.
const AWAIT_COMPLAINTS_FOR: Duration = Duration::from_secs(1);
const SHORTEST_MEMORY: Duration = Duration::from_secs(30);
const LONGEST_MEMORY: Duration = Duration::from_secs(960);
/// It is a relapse if the link is bad this soon after it was forgotten. The planner has by then given the node its share.
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct BadLinkMemory {
    own_fault_since: Option<Now>,
    /// When the link was last bad, and how long that is remembered.
    last: Option<(Now, Duration)>,
}

impl BadLinkMemory {
    pub fn added_slowness(&mut self, now: Now, fault: LinkFault) -> Duration {
        self.own_fault_since = (fault == LinkFault::Own).then(|| self.own_fault_since.unwrap_or(now));
        if fault == LinkFault::Shared {
            self.last = None;
        } else if self.own_fault_since.is_some_and(|since| now >= since + AWAIT_COMPLAINTS_FOR) {
            let memory = self.remembered(now).unwrap_or_else(|| {
                let memory = self.next_memory(now);
                tracing::warn!(
                    at_least_s = memory.as_secs(),
                    "the links to most partners are lossy or full, so this node counts as slow"
                );
                memory
            });
            self.last = Some((now, memory));
        }
        self.remembered(now).map_or(Duration::ZERO, |_| ADDED_SLOWNESS)
    }

    fn remembered(&self, now: Now) -> Option<Duration> {
        self.last.filter(|&(at, memory)| now < at + memory).map(|(_, memory)| memory)
    }

    fn next_memory(&self, now: Now) -> Duration {
        let relapse = self.last.filter(|&(at, memory)| now < at + memory + RELAPSE_WITHIN);
        relapse.map_or(SHORTEST_MEMORY, |(_, memory)| LONGEST_MEMORY.min(2 * memory))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_that_proves_to_be_shared_is_forgotten() {
        use LinkFault::{None, Own, Shared};
        let mut memory = BadLinkMemory::default();
        let is_slow = [(0, Own), (1, Own), (2, Shared), (3, None)]
            .map(|(s, fault)| !memory.added_slowness(Now::from_secs(s), fault).is_zero());
        assert_eq!(is_slow, [false, true, false, false]);
    }

    #[test]
    fn a_link_that_is_bad_whenever_the_node_leads_is_tried_ever_more_seldom() {
        let (mut memory, mut now_s) = (BadLinkMemory::default(), 0);
        let slow_for_s = [5, 5, 5, 5, 5, 5, 5, 100].map(|sound_for_s| {
            let bad_at_s = now_s + sound_for_s;
            now_s = bad_at_s;
            (now_s - 1..=now_s).for_each(|s| _ = memory.added_slowness(Now::from_secs(s), LinkFault::Own));
            while !memory.added_slowness(Now::from_secs(now_s), LinkFault::None).is_zero() {
                now_s += 1;
            }
            now_s - bad_at_s
        });
        assert_eq!(slow_for_s, [30, 60, 120, 240, 480, 960, 960, 30]);
    }
}
