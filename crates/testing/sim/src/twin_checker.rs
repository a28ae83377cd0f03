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
use tollgate_topology::{GroupId, Incarnation, ReplicaId};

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

struct ReplicaStart {
    since: u64,
    has_counted: bool,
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
                    let start = ReplicaStart { since: now, has_counted: false };
                    self.replicas.entry((group, replica)).or_default().insert(process, start);
                }
                Participation::Counted { group, by, from, start } => {
                    // No later start registers with a replica that has left the group, or that is itself replaced.
                    let has_left = truth.groups.get(&group).is_some_and(|it| it.membership.has_removed(by));
                    if !has_left && !self.is_replaced(group, by, process) {
                        self.count(group, from, start);
                        assert!(
                            !self.is_replaced(group, from, start),
                            "{by} counted a start of {from} in {group}, though a later one has counted"
                        );
                    }
                }
            }
        }
    }

    fn count(&mut self, group: GroupId, replica: ReplicaId, process: Incarnation) {
        let skipped = ReplicaStart { since: self.processes[&process].born, has_counted: false };
        self.replicas.entry((group, replica)).or_default().entry(process).or_insert(skipped).has_counted =
            true;
    }

    /// A process that had ended before the later start began is not a twin. Its late messages tell only of promises
    /// that it really made, and reach a voter only if a vouch let the later start rejoin without that voter.
    fn is_replaced(&self, group: GroupId, replica: ReplicaId, process: Incarnation) -> bool {
        let Some(starts) = self.replicas.get(&(group, replica)) else { return false };
        let Lifetime { born, last_ran } = self.processes[&process];
        let since = starts.get(&process).map_or(born, |start| start.since);
        starts.values().any(|later| later.has_counted && since < later.since && later.since < last_ran)
    }
}
