//! What a lane knows of wall clocks: its own node's, and those of its groups' voters and witnesses.
//!
//! Their messages carry their clocks, so a leader knows those of a majority from the moment it is elected, and no message is sent
//! for the purpose. For a median, a reading is never extrapolated. A delayed reading is therefore too early, which can hold ledger
//! time back but never push it ahead.

use std::{collections::BTreeMap, time::Duration};

use tollgate_ledger::VoterClocks;
use tollgate_multiraft::disk::{Disk, History};
use tollgate_probe::{Bug, planted};
use tollgate_topology::timeouts::{
    CLOCK_AGREEMENT, CLOCK_MEMORY, CLOCK_READING_LIFE, CLOCK_TOLERANCE, DOUBT_JUMP_FOR, doubt_after_start,
};
use tollgate_topology::{Membership, NodeId, Now, Timestamp, WitnessId};

use crate::group::{GroupMachine, Host};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Machine {
    Node(NodeId),
    Witness(WitnessId),
}

pub(crate) struct WallClocks {
    me: Machine,
    own: Timestamp,
    /// The last reading of this node's clock that was no jump, and when it was taken.
    steady: Option<(Timestamp, Now)>,
    first_tick: Option<Now>,
    /// The last reading from each machine that was heard lately, and when it arrived.
    others: BTreeMap<Machine, (Timestamp, Now)>,
}

impl WallClocks {
    pub fn new(me: NodeId, own: Timestamp) -> Self {
        Self { me: Machine::Node(me), own, steady: None, first_tick: None, others: BTreeMap::new() }
    }

    pub fn set_own(&mut self, reading: Timestamp) {
        self.own = reading;
    }

    pub fn own(&self) -> Timestamp {
        self.own
    }

    pub fn hear(&mut self, now: Now, from: Machine, reading: Timestamp) {
        self.others.insert(from, (reading, now));
    }

    /// Tells each shard that the host leads what its voters' clocks read.
    pub fn tell_shards<D: Disk + History>(&mut self, now: Now, host: &mut Host<D>, max_lifetime_s: u32) {
        self.tick(now);
        for group in Vec::from_iter(host.machines_mut().map(|(group, _)| group)) {
            let machines = host.leads(group).then(|| (host.membership(group), host.witnesses_of(group)));
            if let (Some((members, witnesses)), Some(GroupMachine::Shard(shard))) =
                (machines, host.machine_mut(group))
            {
                let clocks = self.of_shard(now, (&members, &witnesses), shard.state().ledger_time());
                shard.read_clocks(now, clocks, Duration::from_secs(max_lifetime_s.into()));
            }
        }
    }

    fn tick(&mut self, now: Now) {
        self.first_tick.get_or_insert(now);
        self.others.retain(|_, (_, heard)| now < *heard + CLOCK_MEMORY);
        let has_jumped = |&steady: &(Timestamp, Now)| {
            let expected = run_on(steady, now);
            now < steady.1 + DOUBT_JUMP_FOR
                && self.own.since(expected).max(expected.since(self.own)) > CLOCK_TOLERANCE
        };
        self.steady = self.steady.filter(has_jumped).or(Some((self.own, now)));
    }

    /// What the clocks say to the leader of a shard whose time is `ledger_time`.
    fn of_shard(
        &self,
        now: Now,
        (membership, witnesses): (&Membership, &[WitnessId]),
        ledger_time: Timestamp,
    ) -> VoterClocks {
        if planted(Bug::LeadersClock) {
            return VoterClocks {
                slowest: self.own,
                earliest: self.own,
                latest: self.own,
                fastest: self.own,
                ..VoterClocks::default()
            };
        }
        let voters = || membership.voters().map(|voter| Machine::Node(voter.node));
        let machines = || voters().chain(witnesses.iter().copied().map(Machine::Witness));
        let readings = || voters().filter_map(|voter| self.reading(now, voter));
        let majority_reads = |test: &dyn Fn(Timestamp) -> bool| {
            membership.has_quorum(|node| self.reading(now, Machine::Node(node)).is_some_and(test))
        };
        let earliest = readings().filter(|&time| majority_reads(&|other| other >= time)).max();
        let latest = readings().filter(|&time| majority_reads(&|other| other <= time)).min();

        let heard = in_order(machines().filter_map(|machine| self.reading(now, machine)));
        let of_cluster = heard.get(heard.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        // While most of all the clocks are right, any half of them has a right one, whichever are silent.
        let half = machines().count().div_ceil(2);
        let reached_by_half = heard.iter().rev().nth(half - 1).copied().unwrap_or_default();
        // Slow voters do not stop ledger time if the witnesses side with another voter.
        let vouched = readings().max().unwrap_or_default().min(of_cluster);

        // One clock at ledger time may have stood still in an outage, so it takes two to show that the others have jumped.
        let is_not_behind = |&time: &Timestamp| time + CLOCK_AGREEMENT >= ledger_time;
        let remembered = machines().filter_map(|machine| self.last_heard(now, machine));
        let remembered = in_order(remembered.map(|it| run_on(it, now)).filter(is_not_behind));
        let steady = self.steady.map(|it| run_on(it, now)).filter(|&it| it + CLOCK_TOLERANCE < self.own);
        let doubted = self.doubts_gap(now, of_cluster.since(ledger_time)).then_some(ledger_time);
        let slowest =
            remembered.get(1).copied().into_iter().chain(steady.filter(is_not_behind)).chain(doubted).min();
        VoterClocks {
            slowest: slowest.unwrap_or_default(),
            earliest: earliest.unwrap_or_default().min(reached_by_half).min(of_cluster + CLOCK_TOLERANCE),
            latest: latest.unwrap_or(self.own).max(vouched),
            of_cluster,
            fastest: heard.last().copied().unwrap_or(self.own),
        }
    }

    /// A node that has just started cannot tell an outage from clocks that jumped while it was down. It leaves time to correct them,
    /// but no more than catching up takes. A short gap is most likely a reboot, and a lead of that size would soon be over.
    fn doubts_gap(&self, now: Now, gap: Duration) -> bool {
        self.first_tick.is_some_and(|started| now.saturating_sub(started) < doubt_after_start(gap))
    }

    fn reading(&self, now: Now, machine: Machine) -> Option<Timestamp> {
        self.last_heard(now, machine)
            .filter(|&(_, at)| now < at + CLOCK_READING_LIFE)
            .map(|(reading, _)| reading)
    }

    fn last_heard(&self, now: Now, machine: Machine) -> Option<(Timestamp, Now)> {
        if machine == self.me { Some((self.own, now)) } else { self.others.get(&machine).copied() }
    }
}

fn run_on((reading, at): (Timestamp, Now), now: Now) -> Timestamp {
    reading + now.saturating_sub(at)
}

fn in_order(times: impl Iterator<Item = Timestamp>) -> Vec<Timestamp> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first reading is the leader's own. The rest of the voters are silent.
    fn bounds(voters: u32, readings: &[u64]) -> (u64, u64) {
        let mut clocks = WallClocks::new(NodeId(0), Timestamp(readings[0]));
        for (node, &reading) in (0..).zip(readings).skip(1) {
            clocks.hear(Now::ZERO, Machine::Node(NodeId(node)), Timestamp(reading));
        }
        let VoterClocks { earliest, latest, .. } = clocks.of_shard(
            Now::ZERO,
            (&Membership::founding((0..voters).map(NodeId)), &[]),
            Timestamp::ZERO,
        );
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
    fn a_shard_whose_voters_are_all_ahead_stays_near_its_witnesses() {
        let (right, wrong, witnesses) = (Timestamp(1 << 50), Timestamp(1 << 51), [1, 2, 3].map(WitnessId));
        let mut clocks = WallClocks::new(NodeId(0), wrong);
        (1..3).for_each(|node| clocks.hear(Now::ZERO, Machine::Node(NodeId(node)), wrong));
        witnesses.iter().for_each(|&it| clocks.hear(Now::ZERO, Machine::Witness(it), right));
        let read = clocks.of_shard(Now::ZERO, (&Membership::founding((0..3).map(NodeId)), &witnesses), right);
        assert_eq!(read.earliest, right + CLOCK_TOLERANCE);
    }

    #[test]
    fn two_clocks_of_six_are_not_followed_whichever_others_are_silent() {
        let (right, wrong, witnesses) = (Timestamp(1 << 50), Timestamp(1 << 51), [1, 2, 3].map(WitnessId));
        let members = Membership::founding((0..3).map(NodeId));
        let mut clocks = WallClocks::new(NodeId(0), wrong);
        clocks.hear(Now::ZERO, Machine::Node(NodeId(1)), wrong);
        for witness in witnesses {
            clocks.hear(Now::ZERO, Machine::Witness(witness), right);
            assert_eq!(clocks.of_shard(Now::ZERO, (&members, &witnesses), right).earliest, right);
        }
    }

    #[test]
    fn a_right_zone_that_falls_silent_still_shows_that_the_others_have_jumped() {
        let (right, wrong, now) = (Timestamp(1 << 50), Timestamp(1 << 51), Now::from_secs(60));
        let mut clocks = WallClocks::new(NodeId(0), wrong);
        clocks.hear(Now::ZERO, Machine::Node(NodeId(1)), right);
        clocks.hear(Now::ZERO, Machine::Witness(WitnessId(1)), right);
        clocks.hear(now, Machine::Node(NodeId(2)), wrong);
        let read =
            clocks.of_shard(now, (&Membership::founding((0..3).map(NodeId)), &[WitnessId(1)]), right + now);
        assert_eq!(
            read,
            VoterClocks {
                slowest: right + now,
                earliest: wrong,
                latest: wrong,
                of_cluster: wrong,
                fastest: wrong
            }
        );
    }

    #[test]
    fn the_clock_of_a_silent_voter_is_unknown() {
        assert_eq!(bounds(3, &[999, 50]), (50, 999));
        assert_eq!(bounds(3, &[50]), (0, 50));
    }
}
