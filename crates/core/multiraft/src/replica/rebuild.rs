//! Rebuilding a group that has lost most of its voters, from a survivor that has every committed entry.
//!
//! An operator names the lost nodes. The survivor then answers for their replicas: they vote for it, and acknowledge whatever it has
//! synced. Real replicas that forget all they hear would do the same, and the witnesses withstand those. So the survivor cannot seal
//! unless its log is complete, and a false statement costs only time. Witnesses that were once abandoned may lack marks, so its
//! [quorum](tollgate_witness_rules::Quorum) must include those that went on without them.
//!
//! As leader it removes the lost members by ordinary entries, which are applied only once their marks are chosen. The planner then
//! adds new ones. A shard takes no request while it has only one copy.

use std::collections::BTreeSet;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{NodeId, ReplicaId};

use super::Replica;
use crate::StateMachine;
use crate::disk::{Disk, Entry};
use crate::group_entry::GroupEntry;
use crate::witnessing::Contacts;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// The lost voters, if the others are no majority.
    fn missed_voters(&self, lost: &BTreeSet<NodeId>) -> Vec<ReplicaId> {
        let members =
            self.membership().filter(|it| !lost.is_empty() && !it.has_quorum(|node| !lost.contains(&node)));
        members.into_iter().flat_map(|it| it.voters()).filter(|id| lost.contains(&id.node)).collect()
    }

    pub(super) fn answer_for_the_lost(&mut self, lost_nodes: &BTreeSet<NodeId>, witnesses: &mut Contacts) {
        let missed = self.missed_voters(lost_nodes);
        // The first entry of a term that it won alone may bring it real votes too.
        let is_unproven = (!self.is_serving() && !missed.is_empty())
            || self.alone_in_term > self.state().map_or(0, |it| it.applied.term);
        witnesses.set_rebuilding(self.group, is_unproven);
        if missed.is_empty() || !self.drop_own_removal(witnesses) {
            return;
        }
        if self.raft.role() != StateRole::Leader
            && !self.witnessing.may_stand_alone(witnesses, &self.raft, self.state())
        {
            return;
        }
        for from in &missed {
            let (term, to) = (self.raft.term(), self.id.to_raft());
            let answer =
                |msg_type| Message { msg_type, from: from.to_raft(), to, term, ..Message::default() };
            match self.raft.role() {
                StateRole::PreCandidate => self
                    .raft
                    .step(Message { term: term + 1, ..answer(MessageType::MsgRequestPreVoteResponse) }),
                StateRole::Candidate if self.writes.is_empty() => {
                    reached("rebuild: a survivor voted for the lost");
                    self.alone_in_term = term;
                    self.raft.step(answer(MessageType::MsgRequestVoteResponse));
                }
                // A leader that real voters have elected may have payments under way.
                StateRole::Leader if self.alone_in_term == term => {
                    let index = self.raft.persisted_index();
                    self.raft.step(Message { index, ..answer(MessageType::MsgAppendResponse) });
                    if planted(Bug::RebuildUnmarked) {
                        self.raft.commit_marked(index);
                    }
                    if let Some(context) = self.raft.last_pending_read() {
                        self.raft.step(Message {
                            context: context.into(),
                            ..answer(MessageType::MsgHeartbeatResponse)
                        });
                    }
                }
                _ => {}
            }
        }
    }

    /// Returns whether its log is free of its own removal. As leader it would commit that, and delete what may be the only copy.
    ///
    /// It forgets the entry only if a quorum shows no mark of it. Should it be marked later, this replica can no longer seal. No
    /// entry after the removal counts on this copy.
    fn drop_own_removal(&mut self, witnesses: &Contacts) -> bool {
        let removes_it =
            |entry: &Entry| matches!(GroupEntry::of(entry), Some(GroupEntry::Remove(id)) if id == self.id);
        self.raft.unapplied_entries().into_iter().find(removes_it).is_none_or(|Entry { index, .. }| {
            matches!(self.raft.role(), StateRole::Follower | StateRole::PreCandidate)
                && self.writes.is_empty()
                && self.witnessing.is_unmarked(witnesses, (&self.raft, self.state()), index)
                && self.raft.drop_uncommitted_from(index)
        })
    }

    /// Call it at each tick. A joint membership must first lose its leaving voter, which an ordinary move does. If that would
    /// trade a survivor for a lost newcomer, the move is undone instead.
    pub(super) fn remove_the_lost(&mut self, lost_nodes: &BTreeSet<NodeId>) {
        let may_change = self.is_serving()
            && self.alone_in_term == self.raft.term()
            && !self.raft.is_changing()
            && self.open_split().is_none();
        let Some(members) = self.membership().filter(|_| may_change) else { return };
        let lost = match members.newcomer() {
            Some(newcomer) => {
                let is_lost = |id: ReplicaId| lost_nodes.contains(&id.node);
                (is_lost(newcomer) && !members.leaving.is_some_and(is_lost)).then_some(newcomer)
            }
            None => self.missed_voters(lost_nodes).first().copied(),
        };
        lost.into_iter().for_each(|id| self.propose_change(GroupEntry::Remove(id)));
    }

    /// Whether an entry could now commit on this disk alone, in a cluster that keeps several copies.
    pub(super) fn has_only_one_copy(&self, lost_nodes: &BTreeSet<NodeId>) -> bool {
        (self.tuning.is_replicated && self.other_voters().next().is_none())
            || (self.alone_in_term == self.raft.term() && !self.missed_voters(lost_nodes).is_empty())
    }
}
