//! Stopping a replica whose history is not its group's.
//!
//! The witnesses rule that out, unless faults go beyond what they withstand or an operator has abandoned them falsely. A replica
//! that then holds a committed entry which its group lacks must not acknowledge or apply the other history on top of its own.
//! Nor may it be overwritten, since it may have the only copy of some payments.
//!
//! So it takes no more part in Raft, writes no checkpoint, and is not deleted if its group removes it. The node's other
//! replicas go on.
//!
//! A later start takes part again, since this may be the true history, and the other may be gone. But it stops where another
//! replica would be deleted or take a snapshot.

use tollgate_probe::{Bug, planted};
use tollgate_topology::Membership;

use super::Replica;
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::HostContext;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fork {
    None,
    MetByEarlierStart,
    Stopped,
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub(super) fn has_forked(&self) -> bool {
        self.fork == Fork::Stopped
            || self.state().is_some_and(|state| state.machine.has_forked())
            || (planted(Bug::SetAsideFenced) && self.witnessing.fence(&self.raft).is_some())
    }

    /// Whether it must be neither deleted nor replaced.
    pub fn is_kept_for_fork(&self) -> bool {
        self.fork != Fork::None || self.has_forked()
    }

    /// Whether a membership that is no older than the applied one has a member that this replica's log has removed, or
    /// never added.
    pub(super) fn is_of_another_history(&self, theirs: &Membership) -> bool {
        let own = self.membership().filter(|own| !self.is_removed() && !own.is_newer_than(theirs));
        own.is_some_and(|own| theirs.members.iter().any(|member| own.has_removed(member.id)))
    }

    pub fn stop_for_fork(&mut self, io: &mut HostContext<D>) {
        if std::mem::replace(&mut self.fork, Fork::Stopped) != Fork::Stopped {
            tracing::error!(group = %self.group, "this replica has another history than its group, and stops");
            self.raft.step_down(self.raft.term());
            self.retire(io);
            if !self.is_removed() {
                self.save(io);
            }
        }
    }
}
