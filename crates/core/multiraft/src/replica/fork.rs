//! Stopping a replica whose history is not its group's.
//!
//! The witnesses rule that out, unless faults go beyond what they withstand or an operator has abandoned them falsely. A replica
//! that then holds a committed entry which its group lacks must not acknowledge or apply the other history on top of its own.
//! Nor may it be overwritten, since it may have the only copy of some payments.
//!
//! So it takes no more part in Raft, writes no checkpoint, and is not deleted if its group removes it. The node's other
//! replicas go on. A snapshot or a removal from beyond the end of its log is checked by the [lineage](crate::lineage).
//!
//! A later start takes part again, since this may be the true history, and the other may be gone. But it stops where another
//! replica would be deleted or take a snapshot.

use tollgate_probe::{Bug, planted};
use tollgate_topology::{Membership, NodeId, Now, ReplicaId};

use super::Replica;
use super::lifecycle::{Deletion, Fork};
use crate::StateMachine;
use crate::codec::encode;
use crate::disk::Disk;
use crate::group_entry::GroupEntry;
use crate::io::{LogWriter, Outbox};
use crate::lineage::{Attendance, HistoryEnd};
use crate::message::MessageBody;
use crate::timeouts::{ALIVE_FOR, ASK_PARTNERS_EVERY};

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

    /// Whether a replica that is no longer a member holds nothing that its group lacks. If that is unknown, it asks these nodes.
    pub fn may_be_deleted(
        &mut self,
        now: Now,
        outbox: &mut Outbox,
        members: impl Iterator<Item = NodeId>,
    ) -> bool {
        if self.is_kept_for_fork() {
            return false;
        }
        let in_doubt = self.state().filter(|it| !it.membership.has_removed(self.id));
        let Some(end) = in_doubt.map(|it| it.history_end()) else {
            return true;
        };
        match self.deletion {
            Deletion::SafeUpTo(safe) if safe == end => return true,
            Deletion::AskAt(due) if now < due => return false,
            _ => self.deletion = Deletion::AskAt(now + ASK_PARTNERS_EVERY),
        }
        members.for_each(|to| {
            outbox.send(now, to, self.group, MessageBody::HistoryQuery { removed: self.id, end })
        });
        false
    }

    /// Has a leader note in its log that a member has left or is back, one at a time. Call it at each tick.
    pub(super) fn note_attendance(&mut self, now: Now) {
        let may_note = !self.raft.is_handing_over();
        let Some((leader, state)) = self.leadership(now).zip(self.state()).filter(|_| may_note) else {
            return;
        };
        let due = leader.followers().find_map(|member| {
            let matched = self.raft.matched(member);
            match state.lineage.absent_since(member) {
                Some(noted) => {
                    (matched >= noted && leader.is_alive(member)).then_some(Attendance::Back(member))
                }
                None => leader
                    .has_been_silent(member, ALIVE_FOR)
                    .then_some(Attendance::Absent { member, matched }),
            }
        });
        if let Some(note) = due
            && leader.can_commit_from_log()
            && self.raft.unapplied_entries().iter().all(|it| GroupEntry::attendance_in(it).is_none())
        {
            // After a refusal, the next tick tries again.
            _ = self.raft.propose(encode(&GroupEntry::Attendance(note)), Vec::new());
        }
    }

    /// Says whether this history has that entry. `None` unless it has removed that replica.
    pub fn history_reply(&self, removed: ReplicaId, end: HistoryEnd) -> Option<MessageBody> {
        let state = self.state().filter(|it| it.membership.has_removed(removed))?;
        Some(match state.lineage.has((state.applied, state.hash), end) {
            None => MessageBody::HistoryUnknown(end),
            Some(has) => MessageBody::HistoryReply { end, is_lacked: !has },
        })
    }

    pub fn take_history_reply(
        &mut self,
        now: Now,
        log: &mut LogWriter,
        from: NodeId,
        end: HistoryEnd,
        has: Option<bool>,
    ) {
        if self.state().is_none_or(|state| state.history_end() != end) || self.fetcher.is_installing() {
            return;
        }
        if has == Some(false) {
            self.lifecycle.transition(|it| it.reinstate());
            self.stop_for_fork(now, log);
        } else if has.is_some() || self.may_give_way_to(from) {
            self.deletion = Deletion::SafeUpTo(end);
        }
    }

    pub fn stop_for_fork(&mut self, now: Now, log: &mut LogWriter) {
        if std::mem::replace(&mut self.fork, Fork::Stopped) != Fork::Stopped {
            tracing::error!(group = %self.group, "this replica has another history than its group, and stops");
            self.raft.step_down(self.raft.term());
            self.retire(now);
            if !self.is_removed() {
                self.save(log);
            }
        }
    }
}
