//! Checking that this process has not been superseded, before one of its replicas outranks another start.
//!
//! Each group [orders the starts](crate::starts) of its members by itself. A process that has hung may wake and join a
//! new shard, which outranks its stand-in there, while its older groups already refuse it. Both would then exit.
//!
//! So a replica that is about to outrank an unknown start first stays silent, while the replicas here that have joined ask
//! their voters once more. A voter that knows of a higher start says so, and the process exits alone. Safety does not depend on
//! any of this, so the wait is bounded: those other groups may have no majority.
//!
//! After a long hang no older group is left to ask, since each has replaced the process's replica. A process that has been absent
//! in that way, and finds that an unknown start has held replicas meanwhile, takes that for its stand-in.

use tollgate_probe::reached;

use super::MultiRaft;
use crate::StateMachine;
use crate::disk::Disk;
use crate::timeouts::CHECK_STANDING_FOR;

impl<M: StateMachine, D: Disk> MultiRaft<M, D> {
    pub(super) fn tick_standing(&mut self) {
        let Some(mut check) = self.io.standing.take() else { return };
        let mut has_asked = false;
        for replica in self.replicas.values() {
            let Some(members) = replica.joined_membership() else { continue };
            let has_answered = |node| node == self.io.node || check.answered.contains(&(replica.group, node));
            if members.has_quorum(has_answered) {
                return;
            }
            replica.ask_voters(&mut self.io, check.round);
            has_asked = true;
        }
        check.waited += self.io.tuning.tick;
        let rival = check.rival.filter(|&(start, _)| !self.io.earlier_starts.contains(start));
        // A lane with no other replica cannot tell whether its process has been absent, so it gives the other lanes time.
        let is_blind = || self.replicas.keys().all(|group| check.silent.contains(group));
        if (has_asked || (rival.is_some() && !self.io.has_been_absent && is_blind()))
            && check.waited < CHECK_STANDING_FOR
        {
            reached("starts: a replica waited for its process's standing");
            self.io.standing = Some(check);
        } else if let Some((_, evidence)) = rival.filter(|_| self.io.has_been_absent && !has_asked) {
            self.io.superseded.get_or_insert(evidence);
            // The replicas stay silent until the process has ended.
            self.io.standing = Some(check);
        }
    }
}
