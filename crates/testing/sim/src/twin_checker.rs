//! Checks the rule on twins: once a later start of a replica has counted in its group, an earlier one never does.
//!
//! A breach gives a wrong answer only if a payment, a laggard and a client line up too, so random runs that waited for
//! one missed every bug of this kind. This check looks at each Raft message that a replica counts instead.
//!
//! Starts are ordered by what really happened, and not by the generations that are under test. A start dates from the
//! moment at which it rejoined the group. One that skipped the rejoin dates from the birth of its process, since it has
//! asked nobody what was promised after that.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_multiraft::Participation;
use tollgate_topology::{GroupId, Incarnation, Membership, ReplicaId};

use crate::raft_checker::RaftChecker;

#[derive(Default)]
pub struct TwinChecker {
    /// Counts observations, which gives them an order even within one instant.
    clock: u64,
    processes: BTreeMap<Incarnation, Lifetime>,
    /// When the newest message that each process has taken had reached it. A paused one takes its messages late.
    last_arrivals: BTreeMap<Incarnation, Arrival>,
    replicas: BTreeMap<(GroupId, ReplicaId), BTreeMap<Incarnation, ReplicaStart>>,
    /// The starts of each replica that envelopes have named to each process, with their generations.
    heard: BTreeMap<(GroupId, ReplicaId, Incarnation), BTreeSet<(Incarnation, u64)>>,
}

/// The checker's clock when an input reached a process.
#[derive(Clone, Copy)]
pub struct Arrival(u64);

struct Lifetime {
    born: u64,
    last_ran: u64,
}

#[derive(Default)]
struct ReplicaStart {
    since: u64,
    /// Its process, and the generation with which it rejoined. It may have sent envelopes with lower ones before that.
    rejoined_as: Option<(Incarnation, u64)>,
    /// When the newest message had arrived that its process had taken by the rejoin.
    last_arrival: Option<Arrival>,
    has_counted: bool,
    /// The process that answered for each other replica when this start rejoined.
    answered_by: BTreeMap<ReplicaId, Incarnation>,
    /// The group's true membership when this start rejoined.
    members: Membership,
}

impl ReplicaStart {
    /// Whether `voter` was silent, and the voters that answered were a majority by themselves, as three of five are.
    fn did_without(&self, voter: ReplicaId) -> bool {
        let has_answered =
            |node| self.members.on(node).is_some_and(|it| self.answered_by.contains_key(&it.id));
        self.members.voters().any(|it| it == voter)
            && !self.answered_by.contains_key(&voter)
            && self.members.has_quorum(has_answered)
    }
}

impl TwinChecker {
    pub fn arrival(&self) -> Arrival {
        Arrival(self.clock)
    }

    /// A process takes its messages in the order of their arrival.
    pub fn note_message(&mut self, process: Incarnation, arrival: Arrival) {
        self.last_arrivals.insert(process, arrival);
    }

    /// Takes what the replicas of `process` have just done.
    pub fn watch(&mut self, process: Incarnation, events: Vec<Participation>, truth: &RaftChecker) {
        if truth.is_witnessed {
            return;
        }
        self.check(process, events, |group| truth.groups.get(&group).map(|it| &it.membership));
    }

    fn check<'a>(
        &mut self,
        process: Incarnation,
        events: Vec<Participation>,
        true_members: impl Fn(GroupId) -> Option<&'a Membership>,
    ) {
        self.clock += 1;
        let now = self.clock;
        self.processes.entry(process).or_insert(Lifetime { born: now, last_ran: now }).last_ran = now;
        for event in events {
            match event {
                Participation::Rejoined { group, replica, generation } => {
                    let members = true_members(group).cloned().unwrap_or_default();
                    let last_arrival = self.last_arrivals.get(&process).copied();
                    let rejoined_as = Some((process, generation));
                    let start =
                        ReplicaStart { since: now, rejoined_as, last_arrival, members, ..Default::default() };
                    self.replicas.entry((group, replica)).or_default().insert(process, start);
                }
                Participation::Answered { group, replica, by, start } => {
                    let rejoined =
                        self.replicas.get_mut(&(group, replica)).and_then(|it| it.get_mut(&process));
                    rejoined.expect("it has just rejoined").answered_by.insert(by, start);
                }
                Participation::Heard { group, of, start, generation } => {
                    self.heard.entry((group, of, process)).or_default().insert((start, generation));
                }
                Participation::Counted { group, by, from, start } => {
                    // No later start registers with a replica that has left the group, or that is itself replaced.
                    let has_left = true_members(group).is_some_and(|it| it.has_removed(by));
                    if !has_left && self.replacements(group, by, process).next().is_none() {
                        self.count(group, from, start);
                        let heard = self.heard.get(&(group, from, process));
                        let cannot_know = |later: &ReplicaStart| {
                            self.passed_over(later, group, by, process)
                                && !heard.zip(later.rejoined_as).is_some_and(|(all, it)| all.contains(&it))
                        };
                        assert!(
                            self.replacements(group, from, start).all(cannot_know),
                            "{by} counted a start of {from} in {group}, though a later one has counted"
                        );
                    }
                }
            }
        }
    }

    fn count(&mut self, group: GroupId, replica: ReplicaId, process: Incarnation) {
        let skipped = ReplicaStart { since: self.processes[&process].born, ..Default::default() };
        self.replicas.entry((group, replica)).or_default().entry(process).or_insert(skipped).has_counted =
            true;
    }

    /// A process that had ended before the later start began is not a twin. Its late messages tell only of promises
    /// that it really made, and reach a voter only if a vouch let the later start rejoin without that voter.
    fn replacements(
        &self,
        group: GroupId,
        replica: ReplicaId,
        process: Incarnation,
    ) -> impl Iterator<Item = &ReplicaStart> {
        let (since, last_ran) = (self.since(group, replica, process), self.processes[&process].last_ran);
        let starts = self.replicas.get(&(group, replica)).into_iter().flat_map(BTreeMap::values);
        starts.filter(move |later| later.has_counted && since < later.since && later.since < last_ran)
    }

    /// Whether `later` rejoined on the answer of a stand-in for `process`, or on those of a majority without it. Such a
    /// process cannot know of `later` until an envelope names it. But it needs a third replica for a quorum, and learns of it
    /// from that one. The attacks `two-twins` and `twin-beside-silent-voter` check that.
    ///
    /// A silent voter may also have been paused, and rejoin after `later` on messages that had all arrived before it. No
    /// node can tell that from a rejoin which came first.
    fn passed_over(
        &self,
        later: &ReplicaStart,
        group: GroupId,
        replica: ReplicaId,
        process: Incarnation,
    ) -> bool {
        let is_stand_in = |other| self.processes[other].born > self.processes[&process].born;
        let start = self.replicas.get(&(group, replica)).and_then(|starts| starts.get(&process));
        let is_earlier = self.since(group, replica, process) < later.since;
        let has_only_earlier_messages =
            start.and_then(|it| it.last_arrival).is_some_and(|at| at.0 < later.since);
        (is_earlier && later.answered_by.get(&replica).is_some_and(is_stand_in))
            || ((is_earlier || has_only_earlier_messages) && later.did_without(replica))
    }

    fn since(&self, group: GroupId, replica: ReplicaId, process: Incarnation) -> u64 {
        let start = self.replicas.get(&(group, replica)).and_then(|starts| starts.get(&process));
        start.map_or(self.processes[&process].born, |start| start.since)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_topology::NodeId;

    use super::*;

    /// Node 1 hangs, and its stand-in rejoins while the last voter is paused. That one then rejoins, and counts the hung process.
    /// It may first hear of the stand-in, which has rejoined with the second generation.
    fn resume_last_of(voters: u32, takes_a_later_message: bool, heard_generation: Option<u64>) {
        let (group, members) = (GroupId::DIRECTORY, Membership::founding((1..=voters).map(NodeId)));
        let id = |node| members.on(NodeId(node)).unwrap().id;
        let (hung, paused, stand_in) = (Incarnation(1), Incarnation(voters.into()), Incarnation(10));
        let rejoined = |node| Participation::Rejoined { group, replica: id(node), generation: 2 };
        let answered = |by: u32| Participation::Answered {
            group,
            replica: id(1),
            by: id(by),
            start: Incarnation(by.into()),
        };
        let counted = |by, start| vec![Participation::Counted { group, by: id(by), from: id(1), start }];
        let truth = |_| Some(&members);

        let mut checker = TwinChecker::default();
        (1..voters).for_each(|node| checker.check(Incarnation(node.into()), vec![rejoined(node)], truth));
        checker.check(paused, Vec::new(), truth);
        let earlier = checker.arrival();
        checker.check(stand_in, [rejoined(1)].into_iter().chain((2..voters).map(answered)).collect(), truth);
        let later = checker.arrival();
        checker.check(Incarnation(2), counted(2, stand_in), truth);
        checker.check(hung, Vec::new(), truth);

        checker.note_message(paused, if takes_a_later_message { later } else { earlier });
        checker.check(paused, vec![rejoined(voters)], truth);
        let heard = |generation| Participation::Heard { group, of: id(1), start: stand_in, generation };
        checker.check(paused, Vec::from_iter(heard_generation.map(heard)), truth);
        checker.check(paused, counted(voters, hung), truth);
    }

    #[test]
    fn a_fifth_voter_that_rejoins_on_its_backlog_cannot_know_of_a_stand_in() {
        resume_last_of(5, false, None);
    }

    #[test]
    #[should_panic(expected = "though a later one has counted")]
    fn a_fifth_voter_that_has_heard_of_the_stand_in_must_know() {
        resume_last_of(5, false, Some(2));
    }

    #[test]
    fn a_generation_that_the_stand_in_has_since_raised_tells_a_fifth_voter_nothing() {
        resume_last_of(5, false, Some(1));
    }

    #[test]
    #[should_panic(expected = "though a later one has counted")]
    fn a_fifth_voter_that_rejoins_on_later_messages_must_know() {
        resume_last_of(5, true, None);
    }

    #[test]
    #[should_panic(expected = "though a later one has counted")]
    fn a_backlog_does_not_excuse_a_voter_that_the_stand_in_needed() {
        resume_last_of(4, false, None);
    }
}
