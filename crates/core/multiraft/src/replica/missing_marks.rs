//! What a replica does when the archive has lost a node's [marks](tollgate_topology::Marks::missing).
//!
//! They may have named any entry, so they count as a mark that this log lacks: a replica that [needs the marks](super::marks)
//! does not rejoin, and a leader's [round](super::release) does not pass. That ends in one of two ways.
//!
//! - The node writes new marks. If it has restarted since the loss, it does so only once each of its replicas has made up for
//!   whatever its disk may have forgotten.
//! - An operator accepts the loss. The group then begins a new era, and the replica that took the vouch does without that node's
//!   marks until it sees that they are back, or either of the two restarts. The vouch is for the loss with that
//!   [number](Losses), so it does not cover a later one even if the replica never saw the marks in between.

use std::collections::BTreeSet;

use tollgate_topology::{Losses, NodeId, Position};

use super::Replica;
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::HostContext;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Those that the recovery round under way has found.
    pub(super) fn members_without_marks(&self, io: &HostContext<D>) -> Losses {
        let since = self.recovery.round().expect("it is in a round").marks_since;
        let nodes = BTreeSet::from_iter(self.recovery_state().membership.nodes().chain([io.node]));
        let loss = |node| Some((node, *io.marks.read_since(node, since)?.missing.get(&node)?));
        nodes.into_iter().filter_map(loss).collect()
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
        let since = round.marks_since;
        if is_between_eras {
            self.missing_before_era = self.members_without_marks(io);
            self.missing_since = self.missing_since.max(since);
            self.excuse_shared_loss(io);
        } else if !self.recovery.has_joined()
            && last == self.raft.last_position()
            && self.can_judge_own_tail()
        {
            self.missing_at_rejoin = self.members_without_marks(io);
            self.missing_since = self.missing_since.max(since);
        }
    }

    /// For the longest log: whether a majority has all of it that is not [lone](Self::is_lone). With more than three voters, two
    /// may share an entry that the others have replaced.
    fn can_judge_own_tail(&self) -> bool {
        let (round, members) = (self.recovery.round().expect("it is in a round"), self.newest_membership());
        let end = |id| round.answer(id).map(|it| it.last);
        let shared = members.voters().filter_map(end).max();
        members.has_quorum(|node| members.on(node).is_some_and(|it| it.id == self.id || end(it.id) == shared))
    }

    /// A replica that has forgotten nothing rejoins without the marks, perhaps before anybody has accepted their loss. If it then
    /// begins the era, it shares that loss too, since its rejoin has shown it which of its entries are [lone](Self::is_lone).
    ///
    /// One that did not see the loss when it rejoined cannot tell that. It must begin a second era, whose replay trusts none of its tail.
    pub(super) fn share_loss_as_first_leader(&mut self) {
        if !self.missing_at_rejoin.is_empty() && self.end_of_earlier_era().is_some() {
            self.missing_before_era.append(&mut self.missing_at_rejoin);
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

    pub(super) fn excuse_nodes(&mut self, io: &mut HostContext<D>, missing: Losses) {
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
        let losses = [&self.excused_nodes, &self.missing_before_era, &self.missing_at_rejoin];
        let watched = losses.into_iter().flat_map(Losses::keys).copied().filter(is_needed);
        for node in BTreeSet::from_iter(watched) {
            io.want_marks(node, self.missing_since);
            if let Some(marks) = io.marks.read_since(node, self.missing_since) {
                self.retain_losses(|of, number| of != node || marks.missing.get(&node) == Some(&number));
            }
        }
    }

    pub(super) fn retain_losses(&mut self, lasts: impl Fn(NodeId, u64) -> bool) {
        for losses in [&mut self.excused_nodes, &mut self.missing_before_era, &mut self.missing_at_rejoin] {
            losses.retain(|&node, &mut number| lasts(node, number));
        }
    }

    /// Those of the `missing` without whose marks a round does not pass.
    pub(super) fn needed_of(&self, missing: &Losses) -> Losses {
        let state = self.state().expect("it leads");
        // Once the last change is released, a fork from before it can release nothing. The node that left may never write again.
        let left = state.last_removed.filter(|_| self.released().index < state.membership.made_by.index);
        let nodes = state.membership.nodes().chain(left);
        let losses = nodes.filter_map(|node| Some((node, *missing.get(&node)?)));
        losses.filter(|(node, number)| self.excused_nodes.get(node) != Some(number)).collect()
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
