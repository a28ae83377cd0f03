//! Checks the rule on twins: once a later start of a replica has counted in its group, an earlier one never does.
//!
//! A breach gives a wrong answer only if a payment, a laggard and a client line up too, so random runs that waited for
//! one missed every bug of this kind. This check looks at each Raft message that a replica counts instead.
//!
//! Starts are ordered by what really happened, and not by the generations that are under test. A start dates from the
//! moment at which it rejoined the group. One that skipped the rejoin dates from the birth of its process, since it has
//! asked nobody what was promised after that.

use std::collections::BTreeMap;

use tollgate_multiraft::Participation;
use tollgate_topology::{GroupId, Incarnation, Membership, ReplicaId};

use crate::raft_checker::RaftChecker;

#[derive(Default)]
pub struct TwinChecker {
    /// Counts observations, which gives them an order even within one instant.
    clock: u64,
    processes: BTreeMap<Incarnation, Lifetime>,
    replicas: BTreeMap<(GroupId, ReplicaId), BTreeMap<Incarnation, ReplicaStart>>,
}

struct Lifetime {
    born: u64,
    last_ran: u64,
}

#[derive(Default)]
struct ReplicaStart {
    since: u64,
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
    /// Takes what the replicas of `process` have just done.
    pub fn watch(&mut self, process: Incarnation, events: Vec<Participation>, truth: &RaftChecker) {
        self.clock += 1;
        let now = self.clock;
        self.processes.entry(process).or_insert(Lifetime { born: now, last_ran: now }).last_ran = now;
        for event in events {
            match event {
                Participation::Rejoined { group, replica } => {
                    let members =
                        truth.groups.get(&group).map(|it| it.membership.clone()).unwrap_or_default();
                    let start = ReplicaStart { since: now, members, ..Default::default() };
                    self.replicas.entry((group, replica)).or_default().insert(process, start);
                }
                Participation::Answered { group, replica, by, start } => {
                    let rejoined =
                        self.replicas.get_mut(&(group, replica)).and_then(|it| it.get_mut(&process));
                    rejoined.expect("it has just rejoined").answered_by.insert(by, start);
                }
                Participation::Counted { group, by, from, start } => {
                    // No later start registers with a replica that has left the group, or that is itself replaced.
                    let has_left = truth.groups.get(&group).is_some_and(|it| it.membership.has_removed(by));
                    if !has_left && self.replacements(group, by, process).next().is_none() {
                        self.count(group, from, start);
                        assert!(
                            self.replacements(group, from, start)
                                .all(|later| self.passed_over(later, group, by, process)),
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
    /// process cannot know of `later`, but needs a third replica for a quorum, and learns of it from that one. The attacks
    /// `two-twins` and `twin-beside-silent-voter` check that.
    fn passed_over(
        &self,
        later: &ReplicaStart,
        group: GroupId,
        replica: ReplicaId,
        process: Incarnation,
    ) -> bool {
        let is_stand_in = |other| self.processes[other].born > self.processes[&process].born;
        self.since(group, replica, process) < later.since
            && (later.answered_by.get(&replica).is_some_and(is_stand_in) || later.did_without(replica))
    }

    fn since(&self, group: GroupId, replica: ReplicaId, process: Incarnation) -> u64 {
        let start = self.replicas.get(&(group, replica)).and_then(|starts| starts.get(&process));
        start.map_or(self.processes[&process].born, |start| start.since)
    }
}
