//! What a replica does when the archive has lost a node's [marks](tollgate_topology::Marks::missing).
//!
//! They may have named any entry, so they count as a mark that this log lacks: a replica that [needs the marks](super::marks)
//! does not rejoin, and a leader's [round](super::release) does not pass. That ends in one of two ways.
//!
//! - The node writes new marks. If it has restarted since the loss, it does so only once each of its replicas has made up for
//!   whatever its disk may have forgotten.
//! - An operator accepts the loss. The group then begins a new era, and the replica that took the vouch does without that node's
//!   marks until it sees that they are back, or either of the two restarts.

use std::collections::BTreeSet;

use tollgate_topology::{NodeId, Position};

use super::Replica;
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::HostContext;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Those that the recovery round under way has found.
    pub(super) fn members_without_marks(&self, io: &HostContext<D>) -> Vec<NodeId> {
        let since = self.recovery.round().expect("it is in a round").marks_since;
        let nodes = BTreeSet::from_iter(self.recovery_state().membership.nodes().chain([io.node]));
        let is_missing =
            |&node: &NodeId| io.marks.read_since(node, since).is_some_and(|it| it.missing.contains(&node));
        nodes.into_iter().filter(is_missing).collect()
    }

    /// For a round that ends. Its partners may have accepted the loss first, so that this replica has not needed its own vouch.
    /// As their leader it would then use that vouch to begin a second era, whose replay undoes the last acked payments.
    ///
    /// So it does without the same marks as they do, provided that the new era is still to begin.
    pub(super) fn share_accepted_loss(&mut self, io: &HostContext<D>) {
        let (round, members) = (self.recovery.round().expect("it is in a round"), self.newest_membership());
        let ends = members.voters().filter_map(|id| round.answer(id)).map(|it| it.last);
        let last = ends.fold(self.raft.last_position(), Position::max);
        let is_between_eras = self.excused != Position::default() && last <= self.excused;
        if is_between_eras {
            let since = round.marks_since;
            self.missing_before_era = self.members_without_marks(io).into_iter().collect();
            self.missing_since = self.missing_since.max(since);
            self.excuse_shared_loss(io);
        }
    }

    /// Its own vouch may come only after it has rejoined.
    pub(super) fn excuse_shared_loss(&mut self, io: &HostContext<D>) {
        if !self.missing_before_era.is_empty()
            && io.vouches.covers(io.now, io.disk.doubts(), self.group, true)
        {
            self.excused_nodes.append(&mut self.missing_before_era);
        }
    }

    pub(super) fn excuse_nodes(&mut self, io: &mut HostContext<D>, missing: Vec<NodeId>) {
        if !missing.is_empty() {
            self.missing_since = io.token();
            self.excused_nodes.extend(missing);
        }
    }

    /// A vouch is for one loss. A follower makes no rounds, so it must read the marks to see that they are back. Otherwise it
    /// would pass over their next loss as a leader, with no new era and no replay.
    pub(super) fn watch_missing_marks(&mut self, io: &mut HostContext<D>) {
        let left = self.state().and_then(|state| state.last_removed);
        let is_needed = |&node: &NodeId| self.newest_membership().on(node).is_some() || left == Some(node);
        let watched = self.excused_nodes.union(&self.missing_before_era).copied().filter(is_needed);
        for node in Vec::from_iter(watched) {
            io.want_marks(node, self.missing_since);
            if io.marks.read_since(node, self.missing_since).is_some_and(|it| !it.missing.contains(&node)) {
                self.excused_nodes.remove(&node);
                self.missing_before_era.remove(&node);
            }
        }
    }

    /// Those of the `missing` without whose marks a round does not pass.
    pub(super) fn needed_of(&self, missing: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let state = self.state().expect("it leads");
        // Once the last change is released, a fork from before it can release nothing. The node that left may never write again.
        let left = state.last_removed.filter(|_| self.released().index < state.membership.made_by.index);
        let nodes = state.membership.nodes().chain(left);
        nodes.filter(|node| missing.contains(node) && !self.excused_nodes.contains(node)).collect()
    }

    /// Whether its [mark](Self::mark) is as good as any that its node may have written for this group. After an accepted loss that
    /// takes an entry of the new era, or the same old disk could be put back unnoticed.
    ///
    /// A replica that has no entries of its own need only have rejoined. It may get some only after a round, which needs the marks.
    pub(super) fn can_replace_marks(&self) -> bool {
        let applied = self.state().filter(|_| !self.awaits_split()).map(|state| state.applied);
        let is_current = applied.is_none_or(|applied| {
            applied.term > self.excused.term
                && self.recovery.has_caught_up(applied.index, self.raft.last_index())
        });
        self.is_removed() || self.has_forked() || (self.recovery.has_joined() && is_current)
    }
}
