//! Comparing [lineages](crate::lineage) before a replica gives up its state, and when two sets of members claim one group.
//!
//! 1. A replica that hears of its removal stops at once, but is deleted only when a member that has applied the removal
//!    shows a lineage that contains its own. If that lineage does not, the replica [stops for a fork](super::fork).
//! 2. The same goes for a replica that is offered a snapshot, which carries the lineage.
//! 3. A replica that a membership has stopped keeps showing its lineage to those members, so that they can stop too.
//!
//! A group goes on beside the holder of entries that an operator has given up. But another history is a *rival* if it has changed
//! its members since the two parted, and could have a majority of its own. A replica that meets one goes on only if its own history is
//! provably the original, and has the higher version, which is what range maps follow. So between two rivals, one stops or both do.
//!
//! If only one of the two has begun a new era, an operator has given the other up. That one always stops, original or not.
//! The new era has raised the version, so the other goes on.
//!
//! Routes may keep a rival's membership after the rival is gone, and it then stops the other side at every start. So a replica that has
//! only heard of such members, and met none, goes on if an operator names its group and accepts the loss. It begins a new era.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{Membership, NodeId, Now, Position, era};

use super::{Lifecycle, Replica};
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::HostContext;
use crate::lineage::{Kinship, Lineage};
use crate::message::{Ancestry, MessageBody};
use crate::timeouts::SHOW_LINEAGE_EVERY;

#[derive(Default)]
pub(super) struct Kin {
    /// The group has removed this replica, and has every entry that it has applied.
    pub is_dispensable: bool,
    /// The members of the other history, if this replica has stopped for one.
    rivals: Vec<NodeId>,
    /// It has stopped for nothing but a membership that it has heard of.
    pub has_only_heard: bool,
    /// The nodes that have lately been asked for their lineages, and when.
    asked: BTreeMap<NodeId, Now>,
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Whether it has applied no entry that it helped to commit and that its group may lack. A learner has helped with none,
    /// and a move is usually undone because the group cannot reach it.
    pub fn may_be_deleted(&self) -> bool {
        let is_voter = self.membership().is_some_and(|own| own.learner().is_none_or(|it| it.id != self.id));
        !self.is_kept_for_fork() && (self.kin.is_dispensable || !is_voter || planted(Bug::DeleteUnasked))
    }

    pub fn ancestry(&self) -> Option<Box<Ancestry>> {
        let state = self.state()?;
        Some(Box::new(Ancestry {
            membership: state.membership.clone(),
            lineage: state.lineage.clone(),
            is_provisional: self.is_provisional(),
        }))
    }

    /// Shows its lineage to those of these nodes that it has not lately asked, and asks for theirs.
    pub fn ask_for_lineages(&mut self, io: &mut HostContext<D>, nodes: &[NodeId]) {
        self.kin.asked.retain(|_, at| io.now < *at + SHOW_LINEAGE_EVERY);
        for &node in nodes {
            if node != self.id.node
                && !self.kin.asked.contains_key(&node)
                && let Some(ancestry) = self.ancestry()
            {
                self.kin.asked.insert(node, io.now);
                io.send(node, self.group, MessageBody::LineageQuery(ancestry));
            }
        }
    }

    pub(super) fn tick_kin(&mut self, io: &mut HostContext<D>) {
        self.resume_if_chosen(io);
        self.ask_holders(io);
        if self.is_removed() && !self.may_be_deleted() {
            self.ask_for_lineages(io, &Vec::from_iter(self.heard.nodes()));
        } else if !self.kin.rivals.is_empty() {
            self.ask_for_lineages(io, &self.kin.rivals.clone());
        }
    }

    /// Seeks out the members of a membership that this log never had. A higher version would not be needed to serve.
    pub fn check_membership(&mut self, io: &mut HostContext<D>, theirs: &Membership) {
        let Some(state) = self.state() else { return };
        let is_late = theirs.made_by.index > state.applied.index && !theirs.is_newer_than(&state.membership);
        if is_late || state.lineage.contradicts(theirs) {
            self.ask_for_lineages(io, &Vec::from_iter(theirs.nodes()));
        }
    }

    fn kinship(&self, io: &HostContext<D>, theirs: &Lineage) -> Option<Kinship> {
        // A term's first entry does not count towards the limit.
        Some(self.state()?.lineage.compare(theirs, io.tuning.max_uncommitted_entries + 1))
    }

    pub fn has_forked_from(&self, io: &HostContext<D>, theirs: &Lineage) -> bool {
        matches!(self.kinship(io, theirs), Some(Kinship::Forked { .. }))
    }

    /// Whether a state of this lineage may lack an entry that this replica has applied, and will never get it.
    pub(super) fn would_lose_entries_to(&self, io: &HostContext<D>, theirs: &Lineage) -> bool {
        matches!(self.kinship(io, theirs), Some(Kinship::Forked { .. } | Kinship::Unknown))
            && !planted(Bug::SnapshotOverFork)
    }

    pub fn meet(
        &mut self,
        io: &mut HostContext<D>,
        from: NodeId,
        Ancestry { membership, lineage, is_provisional }: &Ancestry,
    ) {
        if *is_provisional || self.give_way_to(io, membership) {
            return;
        }
        let Some(kinship) = self.kinship(io, lineage).filter(|_| !self.kin.is_dispensable) else { return };
        let is_removed_by_them = membership.has_removed(self.id);
        match kinship {
            Kinship::Behind if is_removed_by_them => {
                self.learn_membership(io, membership);
                self.kin.is_dispensable = self.is_removed();
            }
            Kinship::Unknown if is_removed_by_them => self.stop_for_rivals(io, membership),
            Kinship::Forked { ours, theirs } => {
                let is_ours = |id| self.membership().is_some_and(|own| own.includes(id));
                let is_theirs = |node| node == from || membership.on(node).is_some_and(|it| !is_ours(it.id));
                let is_rival = theirs.changes > 0 && membership.has_quorum(is_theirs);
                let has_more_changes = ours.changes > theirs.changes;
                let prevails = match self.state().map(|own| own.lineage.era()).cmp(&Some(lineage.era())) {
                    Ordering::Less => planted(Bug::GivenUpGoesOn),
                    Ordering::Equal if planted(Bug::HigherVersionWins) => !is_rival || has_more_changes,
                    Ordering::Equal => !is_rival || (ours.is_original && has_more_changes),
                    Ordering::Greater => {
                        !is_rival || self.membership().is_some_and(|own| own.is_newer_than(membership))
                    }
                };
                if !prevails || self.is_removed() {
                    reached("fork: found by comparing lineages");
                    self.stop_for_rivals(io, membership);
                }
            }
            Kinship::Behind | Kinship::Ahead | Kinship::Unknown => {}
        }
    }

    /// Stops for a membership of another history, whose members may or may not still exist.
    pub(super) fn stop_for_membership(&mut self, io: &mut HostContext<D>, theirs: &Membership) {
        let has_only_heard = self.kin.has_only_heard || !self.has_forked();
        self.stop_for_rivals(io, theirs);
        self.kin.has_only_heard = has_only_heard;
    }

    /// To Raft, a replica that has been stopped has only been cut off. The new era raises the version beyond the other side's, even
    /// if that has left no marks, so routes follow this history again. Meeting a rival before then stops the replica as usual.
    fn resume_if_chosen(&mut self, io: &mut HostContext<D>) {
        let is_member = self.membership().is_some_and(|own| own.includes(self.id));
        if !(self.kin.has_only_heard && is_member && io.vouches.chooses(io.now, io.disk.doubts(), self.group))
        {
            return;
        }
        tracing::warn!(group = %self.group, "giving up the other history on the operator's word");
        self.ask_for_lineages(io, &self.kin.rivals.clone());
        (self.is_stopped_by_fork, self.kin.has_only_heard, self.kin.rivals) = (false, false, Vec::new());
        if self.heard.has_removed(self.id) {
            self.heard = self.membership().cloned().unwrap_or_default();
        }
        // Partners that were chosen first have told it of the loss. The era that they have begun is not given up in its turn.
        if era(self.heard_term) <= era(self.excused.term + 1) {
            self.heard_term = 0;
        }
        self.excuse_marks(io, Position::default());
    }

    /// Stops for a fork, and tells these members of the other history so for as long as the process runs.
    pub(super) fn stop_for_rivals(&mut self, io: &mut HostContext<D>, theirs: &Membership) {
        if std::mem::replace(&mut self.kin.rivals, theirs.nodes().collect()).is_empty() {
            // Its partners would otherwise elect a leader, and serve until that one had found out for itself.
            let partners = self.membership().into_iter().flat_map(Membership::nodes);
            for node in partners.filter(|&node| node != self.id.node) {
                io.send(node, self.group, MessageBody::MembershipQuery(theirs.clone()));
            }
        }
        self.lifecycle.transition(Lifecycle::reinstate);
        self.stop_for_fork(io);
    }
}
