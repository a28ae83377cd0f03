//! Who should lead while some nodes cannot reach the archive. These rules choose leaders, and release nothing.
//!
//! Every envelope says how well its sender could make [rounds](super::release).
//!
//! 1. A leader that cannot answer for want of a round hands over to a voter that reaches every store.
//! 2. No leadership goes to a node without the archive just to gain speed or balance. The successor could answer only by
//!    [inheriting](super::inherit) the shortcut, which takes every voter and can fail.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_probe::reached;
use tollgate_topology::{NodeId, Now, ReplicaId};

use super::Replica;
use crate::archive_contact::ArchiveReach;
use crate::timeouts::{ALIVE_FOR, HAND_OVER_AGAIN_AFTER, SEEK_ARCHIVE_AFTER, SLOW_LEADER_MEMORY};
use crate::{StateMachine, disk::Disk, io::HostContext};

/// A leader that is slower than this hands over in spite of rule 2, since its claims would outlast their limit anyway.
const TOO_SLOW_TO_STAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct OutageWatch {
    /// What each other member last said, and when.
    stated: BTreeMap<NodeId, (ArchiveReach, Now)>,
    stalled_since: Option<Now>,
    /// When this replica last tried to hand over by rule 1. It then asks for no leadership for a while, since a store may
    /// pass a trial and still fail its rounds.
    gave_up: Option<Now>,
    /// The voter that it then chose.
    last_tried: Option<ReplicaId>,
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub(super) fn stated_reach(&self, io: &HostContext<D>) -> ArchiveReach {
        if self.witnessing.is_some() {
            return if self.is_fit_to_lead() { ArchiveReach::Sound } else { ArchiveReach::Down };
        }
        let OutageWatch { stalled_since, gave_up, .. } = self.outage;
        if self.is_serving() && stalled_since.is_some_and(|since| io.now >= since + SEEK_ARCHIVE_AFTER) {
            ArchiveReach::Stalled
        } else if gave_up.is_some_and(|at| io.now < at + SLOW_LEADER_MEMORY) {
            ArchiveReach::Down
        } else {
            io.archive.reach(io.now)
        }
    }

    pub fn hear_reach(&mut self, io: &mut HostContext<D>, from: ReplicaId, reach: ArchiveReach) {
        self.outage.stated.insert(from.node, (reach, io.now));
        if reach == ArchiveReach::Stalled {
            io.archive.ask();
        }
    }

    pub(super) fn reach_of(&self, member: ReplicaId) -> ArchiveReach {
        self.outage.stated.get(&member.node).map_or(ArchiveReach::Unknown, |&(reach, _)| reach)
    }

    /// Rule 1.
    pub(super) fn hand_over_if_stalled(&mut self, io: &HostContext<D>) {
        self.outage.stated.retain(|_, (_, heard)| io.now <= *heard + ALIVE_FOR);
        let since = self.outage.stalled_since.unwrap_or(io.now);
        self.outage.stalled_since = (self.is_stalled(io) && !self.awaits_holders()).then_some(since);
        let has_just_tried = self.outage.gave_up.is_some_and(|at| io.now < at + HAND_OVER_AGAIN_AFTER);
        if self.stated_reach(io) != ArchiveReach::Stalled || self.raft.is_changing() || has_just_tried {
            return;
        }
        let leaving = self.membership().and_then(|members| members.leaving);
        let is_fit = |&id: &ReplicaId| {
            self.reach_of(id) == ArchiveReach::Sound && self.is_caught_up(io, id) && Some(id) != leaving
        };
        // A voter whose disk hangs may seem fit. It falls behind, unless the log is idle, so the voters also take turns.
        let merit = |&id: &ReplicaId| (Some(id) != self.outage.last_tried, self.raft.matched(id));
        let Some(successor) = self.other_voters().filter(is_fit).max_by_key(merit) else { return };
        tracing::warn!(group = %self.group, to = %successor.node, "handing over to a node that reaches the archive");
        reached("held: handed over to a voter with the archive");
        self.raft.transfer_leader(successor);
        (self.outage.gave_up, self.outage.last_tried) = (Some(io.now), Some(successor));
    }

    /// Rule 2. A voter that has made no round lately is taken to share this node's outage.
    pub(super) fn would_lead_without_archive(&self, io: &HostContext<D>, voter: ReplicaId) -> bool {
        let is_down = match self.reach_of(voter) {
            ArchiveReach::Unknown => io.archive.reach(io.now) == ArchiveReach::Down,
            reach => reach != ArchiveReach::Sound,
        };
        let may_stay = io.slowness.is_none_or(|own| Duration::from(own) <= TOO_SLOW_TO_STAY);
        is_down && may_stay && voter != self.id && self.holds_answers()
    }
}
