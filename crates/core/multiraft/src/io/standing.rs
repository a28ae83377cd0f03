//! Whether this process still counts as its node, or another has superseded it.
//!
//! Each group [orders the starts](crate::starts) of its members by itself. A process that has hung may wake and join a
//! new shard, which outranks its stand-in there, while its older groups already refuse it. Both would then exit.
//!
//! So what a replica learns as the process starts holds for every group of the host: the process outranks an earlier one wherever
//! it meets it. And a replica that is about to outrank an unknown start first stays silent, while the replicas here that have joined
//! ask their voters once more. A voter that knows of a higher start says so, and the process exits alone. Safety does not depend on
//! any of this, so the wait is bounded: those other groups may have no majority.
//!
//! After a long hang no older group is left to ask, since each has replaced the process's replica. A process that has been absent
//! in that way, and finds that an unknown start has held replicas meanwhile, takes that for its stand-in.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_probe::reached;
use tollgate_topology::{GroupId, Incarnation, NodeId, Now};

use crate::timeouts::{CHECK_STANDING_FOR, OUTRANK_EARLIER_START_FOR};

/// Evidence that another process has started as this node, after this one had joined its groups.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Superseded {
    pub group: GroupId,
    /// The node that said so.
    pub reported_by: NodeId,
}

#[derive(Default)]
pub(crate) struct Standing {
    superseded: Option<Superseded>,
    /// The starts of this node that came before this process, each with the time at which it first outranked it, if it has.
    earlier: BTreeMap<Incarnation, Option<Now>>,
    has_been_absent: bool,
    check: Option<Check>,
}

#[derive(Default)]
struct Check {
    /// The groups whose replicas here send nothing meanwhile.
    silent: BTreeSet<GroupId>,
    /// Only answers to this request count, since a hung process wakes to find old ones.
    round: u64,
    answered: BTreeSet<(GroupId, NodeId)>,
    /// Counted in ticks, so that a pause does not use it up.
    waited: Duration,
    /// Another process that has run one of the silent replicas, and may have started after this one.
    rival: Option<(Incarnation, Superseded)>,
}

impl Standing {
    pub fn superseded(&self) -> Option<Superseded> {
        self.superseded
    }

    pub fn give_way(&mut self, evidence: Superseded) {
        self.superseded.get_or_insert(evidence);
    }

    pub fn note_earlier(&mut self, start: Incarnation) {
        self.earlier.entry(start).or_default();
    }

    /// Two processes that start together may each take the other for the earlier. The lower incarnation then gives way first.
    pub fn must_outrank(&mut self, now: Now, own: Incarnation, rival: Incarnation) -> bool {
        let patience = OUTRANK_EARLIER_START_FOR * if own > rival { 2 } else { 1 };
        self.earlier.get_mut(&rival).is_some_and(|since| now < *since.get_or_insert(now) + patience)
    }

    /// A replica that was current in this process has been replaced, all without its hearing of that.
    pub fn note_absence(&mut self) {
        self.has_been_absent = true;
    }

    /// Keeps the group's replica silent until voters have answered this new `round`. A `rival` has run that replica.
    pub fn begin_check(&mut self, group: GroupId, round: u64, rival: Option<(Incarnation, Superseded)>) {
        let check = self.check.get_or_insert_default();
        check.silent.insert(group);
        (check.round, check.answered) = (round, BTreeSet::new());
        check.rival = rival.filter(|(start, _)| !self.earlier.contains_key(start)).or(check.rival);
    }

    /// `None` unless a check is under way.
    pub fn round(&self) -> Option<u64> {
        self.check.as_ref().map(|check| check.round)
    }

    pub fn silences(&self, group: GroupId) -> bool {
        self.check.as_ref().is_some_and(|check| check.silent.contains(&group))
    }

    pub fn take_answer(&mut self, round: u64, group: GroupId, voter: NodeId) {
        if let Some(check) = self.check.as_mut().filter(|check| check.round == round) {
            check.answered.insert((group, voter));
        }
    }

    pub fn has_answered(&self, group: GroupId, voter: NodeId) -> bool {
        self.check.as_ref().is_some_and(|check| check.answered.contains(&(group, voter)))
    }

    pub fn pass_check(&mut self) {
        self.check = None;
    }

    /// A tick after which no quorum has answered. `groups` are all those of the host.
    pub fn wait(&mut self, tick: Duration, has_asked: bool, mut groups: impl Iterator<Item = GroupId>) {
        let Some(check) = &mut self.check else { return };
        check.waited += tick;
        let rival = check.rival.filter(|(start, _)| !self.earlier.contains_key(start));
        // A lane with no other replica cannot tell whether its process has been absent, so it gives the other lanes time.
        let mut is_blind = || groups.all(|group| check.silent.contains(&group));
        if (has_asked || (rival.is_some() && !self.has_been_absent && is_blind()))
            && check.waited < CHECK_STANDING_FOR
        {
            reached("starts: a replica waited for its process's standing");
        } else if let Some((_, evidence)) = rival.filter(|_| self.has_been_absent && !has_asked) {
            // The replicas stay silent until the process has ended.
            self.give_way(evidence);
        } else {
            self.check = None;
        }
    }
}

#[test]
fn a_process_that_was_absent_gives_way_to_an_unknown_start_but_not_to_an_earlier_one() {
    let (group, rival) = (GroupId::DIRECTORY, Incarnation(2));
    let evidence = Superseded { group, reported_by: NodeId(3) };
    for is_earlier in [false, true] {
        let mut standing = Standing::default();
        standing.note_absence();
        standing.begin_check(group, 1, Some((rival, evidence)));
        if is_earlier {
            standing.note_earlier(rival);
        }
        standing.wait(CHECK_STANDING_FOR, false, [group].into_iter());
        assert_eq!(standing.superseded(), (!is_earlier).then_some(evidence));
        assert_eq!(standing.silences(group), !is_earlier);
    }
}
