//! Keeping a replica's state while it may have the only copy of something.
//!
//! **A replica gives up its state only to a history that is shown to have all of it.** The [lineage](crate::lineage) mostly shows that,
//! or the opposite. But it cannot place every entry: a replica that came back only for a moment, or on an old disk, may end anywhere. If such a
//! replica's machine has [something that is kept nowhere else](StateMachine::may_have_only_copy), it is *in doubt*. It is then neither replaced
//! nor deleted, until the host's owner has compared the two machines' contents and settled the doubt.

use tollgate_probe::{Bug, planted};
use tollgate_topology::{NodeId, Now};

use super::Replica;
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::LogWriter;
use crate::lineage::HistoryEnd;

/// The `context` of every offer has this byte. It tells a node whose disk is older than format 27 that doubts can be settled.
pub(super) const SETTLES_DOUBTS: u8 = b'?';

/// Does the replica on `member` have all that this one has, with so many entries applied?
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Doubt {
    pub applied: u64,
    pub member: NodeId,
}

/// It lapses when the replica applies another entry.
pub(super) struct Inquiry {
    end: HistoryEnd,
    /// The last one whose history would have taken the place of this one.
    member: NodeId,
    /// Those that have all of it.
    holders: Vec<NodeId>,
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    fn inquiry(&self) -> Option<&Inquiry> {
        self.inquiry.as_ref().filter(|it| self.state().is_some_and(|state| state.history_end() == it.end))
    }

    pub fn doubt(&self) -> Option<Doubt> {
        let open = self.inquiry().filter(|it| !it.holders.contains(&it.member) && !self.has_forked())?;
        Some(Doubt { applied: self.state()?.applied.index, member: open.member })
    }

    /// For a member whose lineage cannot place this replica's end. Unless the state may be given up, this raises a doubt.
    pub(super) fn may_give_way_to(&mut self, member: NodeId) -> bool {
        let Some(state) =
            self.state().filter(|it| it.machine.may_have_only_copy() && !planted(Bug::ReplaceInDoubt))
        else {
            return true;
        };
        if self.inquiry().is_none() {
            tracing::info!(group = %self.group, %member, "comparing this replica's payments with its shard's");
            self.inquiry = Some(Inquiry { end: state.history_end(), member, holders: Vec::new() });
        }
        !self.still_doubts(member)
    }

    /// Turns an open doubt to this member. Returns false if there is none, or that member has settled it.
    pub(super) fn still_doubts(&mut self, member: NodeId) -> bool {
        self.inquiry.iter_mut().for_each(|it| it.member = member);
        self.inquiry().is_some_and(|it| !it.holders.contains(&member))
    }

    pub fn settle_doubt(
        &mut self,
        now: Now,
        log: &mut LogWriter,
        Doubt { applied, member }: Doubt,
        is_held: bool,
    ) {
        if self.doubt().is_none_or(|it| it.applied != applied) || self.fetcher.is_installing() {
            return;
        }
        if is_held {
            tracing::info!(group = %self.group, %member, "its shard has all of this replica's payments");
            let holders = &mut self.inquiry.as_mut().expect("it has a doubt").holders;
            holders.extend((!holders.contains(&member)).then_some(member));
        } else {
            self.lifecycle.transition(|it| it.reinstate());
            self.stop_for_fork(now, log);
        }
    }
}
