//! What each packet says of its sender, and the rule by which a node finds itself starved.
//!
//! A small machine's packets and wake-ups cost it more than its payments do, so a smaller share hardly relieves it. A *starved* node
//! therefore asks for no share at all. A hub compares itself mostly with other hubs, and a follower with its team.
//! A team's leader is also starved if its lane cannot keep up while the other leaders' can, whatever the cause.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::{Now, Slowness};

/// An older figure may be from before a load that has slowed every node.
const COUNTS_FOR: Duration = Duration::from_secs(2);
/// Among so few teams no node counts as starved, since its share would weigh heavily on the others.
pub const FEW_TEAMS: usize = 8;
const NOISE: Duration = Duration::from_millis(1);
/// A lane with less of a wait than this has room, however idle the others are.
const LANE_NOISE: Duration = Duration::from_millis(4);

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Condition {
    pub slowness: Slowness,
    /// The part of the slowness that is spent waiting for a processor.
    pub lateness: Slowness,
    pub lane_wait: Slowness,
    pub is_starved: bool,
}

impl Condition {
    /// The figure by which two relays are compared.
    pub fn delay(self) -> Slowness {
        Slowness(self.slowness.0.saturating_add(self.lane_wait.0))
    }
}

/// Whether this `lateness` is over twice that of most peers, each given with when it was last heard, and of at least `fewest`. So most
/// nodes are never starved.
pub fn is_starved(
    now: Now,
    lateness: Slowness,
    fewest: usize,
    peers: impl Iterator<Item = (Condition, Now)>,
) -> bool {
    let recent = peers.filter(|&(it, heard)| now < heard + COUNTS_FOR && it.lateness > Slowness::default());
    let (far_quicker, others): (Vec<_>, Vec<_>) =
        recent.partition(|(it, _)| Duration::from(lateness) > 2 * Duration::from(it.lateness) + NOISE);
    far_quicker.len() > others.len() && far_quicker.len() >= fewest
}

/// Whether this wait for a lane is over twice that of most other `hubs`. So none is in a cluster that is full throughout.
pub fn is_fuller_than_most(now: Now, wait: Slowness, hubs: impl Iterator<Item = (Condition, Now)>) -> bool {
    let recent = hubs.filter(|&(_, heard)| now < heard + COUNTS_FOR);
    let (with_room, others): (Vec<_>, Vec<_>) =
        recent.partition(|(it, _)| Duration::from(wait) > 2 * Duration::from(it.lane_wait) + LANE_NOISE);
    with_room.len() > others.len()
}

/// The delay of a peer that has lately said that it is starved, or zero.
pub fn delay_if_starved(now: Now, (peer, heard): (Condition, Now)) -> Slowness {
    if peer.is_starved && now < heard + COUNTS_FOR { peer.delay() } else { Slowness::default() }
}

/// The median of the peers that have lately been heard, or zero. Of two it takes the quicker.
pub fn usual_slowness(now: Now, peers: impl Iterator<Item = (Condition, Now)>) -> Slowness {
    let recent = peers.filter(|&(it, heard)| now < heard + COUNTS_FOR && it.slowness > Slowness::default());
    let mut stated = Vec::from_iter(recent.map(|(it, _)| it.slowness));
    stated.sort_unstable();
    stated.get(stated.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each peer has its lateness in microseconds, and the second in which it was last heard.
    fn is_starved_among(own_us: u32, peers: &[(u32, u64)]) -> bool {
        let heard = |&(us, s): &(u32, u64)| {
            (Condition { lateness: Slowness(us), ..Condition::default() }, Now::from_secs(s))
        };
        is_starved(Now::from_secs(10), Slowness(own_us), 1, peers.iter().map(heard))
    }

    #[test]
    fn a_peers_delay_counts_only_while_it_says_that_it_is_starved() {
        let sound = Condition { slowness: Slowness(5), lane_wait: Slowness(2), ..Condition::default() };
        let starved = Condition { is_starved: true, ..sound };
        let delay = |(peer, heard_s)| delay_if_starved(Now::from_secs(10), (peer, Now::from_secs(heard_s))).0;
        assert_eq!([(sound, 10), (starved, 10), (starved, 7)].map(delay), [0, 7, 0]);
    }

    #[test]
    fn only_a_node_far_behind_most_of_its_peers_is_starved() {
        assert!(is_starved_among(5_000, &[(600, 10), (700, 9), (5_000, 10)]));
        assert!(!is_starved_among(2_000, &[(600, 10), (700, 9)]));
        assert!(!is_starved_among(5_000, &[(600, 10), (5_000, 10)]));
    }

    #[test]
    fn peers_that_are_silent_or_have_yet_to_measure_themselves_do_not_count() {
        assert!(!is_starved_among(5_000, &[(600, 7), (600, 7), (4_000, 10)]));
        assert!(!is_starved_among(5_000, &[(0, 10), (0, 10)]));
    }
}
