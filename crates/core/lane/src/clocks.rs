//! What a lane knows of wall clocks: its own node's, and those of the nodes that it shares groups with.
//!
//! Every message between replicas carries its sender's clock, so a leader knows the clocks of a majority from the
//! moment it is elected, and no message is sent for the purpose. For the median, a reading is never extrapolated.
//! A delayed reading is therefore too early, which can hold ledger time back but never push it ahead.

use std::collections::BTreeMap;

use tollgate_ledger::VoterClocks;
use tollgate_probe::{Bug, planted};
use tollgate_topology::timeouts::{CLOCK_MEMORY, CLOCK_READING_LIFE, CLOCK_TOLERANCE, MEDIAN_CLOCK_LIFE};
use tollgate_topology::{Membership, NodeId, Now, Timestamp};

pub(crate) struct WallClocks {
    me: NodeId,
    pub own: Timestamp,
    /// The last reading from each node that was heard lately, and when it arrived.
    others: BTreeMap<NodeId, (Timestamp, Now)>,
}

impl WallClocks {
    pub fn new(me: NodeId, own: Timestamp) -> Self {
        Self { me, own, others: BTreeMap::new() }
    }

    pub fn hear(&mut self, now: Now, from: NodeId, reading: Timestamp) {
        self.others.insert(from, (reading, now));
    }

    pub fn forget_silent_nodes(&mut self, now: Now) {
        self.others.retain(|_, (_, heard)| now < *heard + CLOCK_MEMORY);
    }

    /// The median of the voters' clocks, or the two bounds on it if some voters are silent.
    pub fn of_voters(&self, now: Now, membership: &Membership) -> VoterClocks {
        if planted(Bug::LeadersClock) {
            return VoterClocks {
                slowest: self.own,
                earliest: self.own,
                latest: self.own,
                ..VoterClocks::default()
            };
        }
        let readings = || membership.voters().filter_map(|voter| self.reading(now, voter.node));
        let majority_reads = |test: &dyn Fn(Timestamp) -> bool| {
            membership.has_quorum(|node| self.reading(now, node).is_some_and(test))
        };
        let earliest = readings().filter(|&time| majority_reads(&|other| other >= time)).max();
        let latest = readings().filter(|&time| majority_reads(&|other| other <= time)).min();
        VoterClocks {
            slowest: membership
                .voters()
                .filter_map(|voter| self.run_on(now, voter.node))
                .min()
                .unwrap_or_default(),
            earliest: earliest.unwrap_or_default(),
            latest: latest.unwrap_or(self.own),
            of_cluster: Timestamp::ZERO,
        }
    }

    fn reading(&self, now: Now, node: NodeId) -> Option<Timestamp> {
        self.last_heard(now, node)
            .filter(|&(_, at)| now < at + CLOCK_READING_LIFE)
            .map(|(reading, _)| reading)
    }

    fn run_on(&self, now: Now, node: NodeId) -> Option<Timestamp> {
        self.last_heard(now, node).map(|(reading, at)| reading + now.saturating_sub(at))
    }

    fn last_heard(&self, now: Now, node: NodeId) -> Option<(Timestamp, Now)> {
        if node == self.me { Some((self.own, now)) } else { self.others.get(&node).copied() }
    }
}

/// Believes a shard's clocks only a little beyond the median of all nodes' clocks, given with the time of its arrival. A
/// few wrong clocks can be all of one shard's, and must not take it ahead of the others.
pub(crate) fn limit_to_median(
    clocks: VoterClocks,
    median: Option<(Timestamp, Now)>,
    now: Now,
) -> VoterClocks {
    let Some((median, at)) = median.filter(|&(_, at)| now < at + MEDIAN_CLOCK_LIFE) else { return clocks };
    VoterClocks { earliest: clocks.earliest.min(median + now.saturating_sub(at) + CLOCK_TOLERANCE), ..clocks }
}

/// Disregards a voter's slow clock if no other in the cluster agrees with it. After an outage it could otherwise pass for
/// the one right clock, and keep ledger time from catching up.
pub(crate) fn outvote_lone_clock(
    clocks: VoterClocks,
    second_slowest: Option<(Timestamp, Now)>,
    now: Now,
) -> VoterClocks {
    let Some((time, _)) = second_slowest.filter(|&(_, at)| now < at + MEDIAN_CLOCK_LIFE) else {
        return clocks;
    };
    VoterClocks { slowest: clocks.slowest.max(time), ..clocks }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first reading is the leader's own. The rest of the voters are silent.
    fn bounds(voters: u32, readings: &[u64]) -> (u64, u64) {
        let mut clocks = WallClocks::new(NodeId(0), Timestamp(readings[0]));
        for (node, &reading) in (0..).zip(readings).skip(1) {
            clocks.hear(Now::ZERO, NodeId(node), Timestamp(reading));
        }
        let VoterClocks { earliest, latest, .. } =
            clocks.of_voters(Now::ZERO, &Membership::founding((0..voters).map(NodeId)));
        (earliest.0, latest.0)
    }

    #[test]
    fn a_minority_of_wrong_clocks_counts_for_nothing() {
        assert_eq!(bounds(3, &[999, 50, 51]), (51, 51));
        assert_eq!(bounds(3, &[1, 50, 51]), (50, 50));
        assert_eq!(bounds(5, &[999, 999, 50, 51, 52]), (52, 52));
        assert_eq!(bounds(1, &[50]), (50, 50));
    }

    #[test]
    fn a_shard_whose_clocks_are_all_ahead_stays_near_the_median_of_the_cluster() {
        let (right, wrong) = (Timestamp(1 << 50), Timestamp(1 << 51));
        let clocks = VoterClocks { slowest: wrong, earliest: wrong, latest: wrong, of_cluster: right };
        let earliest = |now| limit_to_median(clocks, Some((right, Now::ZERO)), now).earliest;
        assert_eq!(earliest(Now::from_secs(2)), right + Now::from_secs(2) + CLOCK_TOLERANCE);
        assert_eq!(earliest(MEDIAN_CLOCK_LIFE), wrong, "a shard does not depend on the directory");
    }

    #[test]
    fn a_right_clock_that_falls_silent_still_shows_that_the_others_have_jumped() {
        let (right, wrong, now) = (Timestamp(1 << 50), Timestamp(1 << 51), Now::from_secs(60));
        let mut clocks = WallClocks::new(NodeId(0), wrong);
        clocks.hear(Now::ZERO, NodeId(1), right);
        clocks.hear(now, NodeId(2), wrong);
        clocks.forget_silent_nodes(now);
        let read = clocks.of_voters(now, &Membership::founding((0..3).map(NodeId)));
        assert_eq!(
            read,
            VoterClocks { slowest: right + now, earliest: wrong, latest: wrong, of_cluster: Timestamp::ZERO }
        );
    }

    #[test]
    fn the_clock_of_a_silent_voter_is_unknown() {
        assert_eq!(bounds(3, &[999, 50]), (50, 999));
        assert_eq!(bounds(3, &[50]), (0, 50));
    }
}
