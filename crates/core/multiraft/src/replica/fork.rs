//! Stopping a replica whose history is not its group's.
//!
//! Raft rules that out while no disk forgets. But a group may have gone on without a committed entry, because an operator
//! accepted a loss or vouched falsely, and then a replica that holds the entry comes back. It must not acknowledge or apply
//! the other history on top of its own. Nor may it be overwritten, since it may have the only copy of some payments.
//!
//! So it takes no more part in Raft, writes no checkpoint, and is not deleted if its group removes it. The node's other
//! replicas go on.
//!
//! A later start tries to rejoin, since this may be the true history, and the other may be gone. But until it is current
//! again, it stops where another replica would be deleted or take a snapshot.

use raft::eraftpb::{Message, MessageType};
use tollgate_topology::Membership;

use super::Replica;
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::HostContext;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub(super) fn has_forked(&self) -> bool {
        self.is_stopped_by_fork || self.state().is_some_and(|state| state.machine.has_forked())
    }

    /// Whether it must be neither deleted nor replaced.
    pub fn is_kept_for_fork(&self) -> bool {
        self.has_met_fork || self.has_forked()
    }

    /// Whether a leader's log has another entry where this replica has a committed one. `raft` would acknowledge such a
    /// message unseen. Two histories may also have the same terms, and then only the machine can tell.
    pub(super) fn is_contradicted_by(&self, message: &Message) -> bool {
        let differs = |(index, term)| {
            index <= self.raft.commit_index() && self.raft.term_at(index).is_some_and(|own| own != term)
        };
        let entries = message.entries.iter().map(|entry| (entry.index, entry.term));
        message.msg_type == MessageType::MsgAppend
            && message.term >= self.raft.term()
            && entries.chain([(message.index, message.log_term)]).any(differs)
    }

    /// Whether a membership that is no older than the applied one has a member that this replica's log has removed, or
    /// never added. Former members that have revived the group make such memberships.
    pub(super) fn is_of_another_history(&self, theirs: &Membership) -> bool {
        let own = self.membership().filter(|own| !self.is_removed() && !own.is_newer_than(theirs));
        own.is_some_and(|own| theirs.members.iter().any(|member| own.has_removed(member.id)))
    }

    pub fn stop_for_fork(&mut self, io: &mut HostContext<D>) {
        self.kin.has_only_heard = false;
        if !std::mem::replace(&mut self.is_stopped_by_fork, true) {
            tracing::error!(group = %self.group, "this replica has another history than its group, and stops");
            self.raft.step_down(self.raft.term());
            self.retire(io);
            self.count_break();
            if !self.is_removed() {
                self.has_met_fork = true;
                self.save(io);
            }
        }
    }
}
