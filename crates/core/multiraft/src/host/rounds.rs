//! The host's one exchange with the archive at a time, which serves the [rounds](crate::replica) of all its leaders.

use std::collections::BTreeMap;

use tollgate_topology::{GroupId, Marks, NodeId, Now, ReplicaId, Timestamp};

use super::MultiRaft;
use crate::StateMachine;
use crate::disk::Disk;
use crate::timeouts::{JOIN_ROUND_WITHIN, LEAST_ROUND_GAP, ROUND_GAP};

/// The caller must durably add `marks` to its node's, and *then* read the marks of `nodes`. It does so in each store.
#[derive(Debug, Clone, Default)]
pub struct RoundRequest {
    pub marks: Marks,
    pub nodes: Vec<NodeId>,
    /// If not, the stores that answer promptly are likely to be enough.
    pub needs_every_store: bool,
    /// The exchange is to show whether the stores take writes, so it must write even if they have all of `marks`.
    pub is_trial: bool,
    /// Last of all, it must look in every node's marks for these groups. There are seldom any.
    pub searched: Vec<GroupId>,
}

impl RoundRequest {
    /// For a caller that has every node's marks at hand.
    pub fn search(&self, marks: &BTreeMap<NodeId, Marks>) -> BTreeMap<GroupId, Vec<ReplicaId>> {
        let holders = |group| marks.iter().filter_map(|(&node, it)| it.latest_replica(node, group)).collect();
        self.searched.iter().map(|&group| (group, holders(group))).collect()
    }

    pub fn writes(&self) -> bool {
        self.is_trial || self.marks.iter().next().is_some()
    }
}

#[derive(Debug, Clone, Default)]
pub struct RoundOutcome {
    /// All that was read, in the stores that finished.
    pub marks: Marks,
    pub is_from_every_store: bool,
    /// For each group whose search has succeeded, each node's [latest replica](Marks::latest_replica) of it.
    pub holders: BTreeMap<GroupId, Vec<ReplicaId>>,
}

impl<M: StateMachine, D: Disk> MultiRaft<M, D> {
    pub(super) fn round_due(&self) -> Option<Now> {
        let earliest = self.next_round?;
        let wanted = self
            .replicas
            .values()
            .filter_map(|it| it.wants_search().then_some(Now::ZERO).or(it.round_due(&self.io)));
        Some(wanted.chain(self.io.archive.trial_due()).min()?.max(earliest))
    }

    /// Call it after each poll. A request must be answered by one call of [`Self::finish_round`].
    pub fn take_round(&mut self) -> Option<RoundRequest> {
        let now = self.io.now;
        self.round_due().filter(|&due| due <= now)?;
        let is_trial = self.io.archive.trial_due().is_some_and(|due| due <= now);
        let mut request =
            RoundRequest { needs_every_store: self.io.archive.is_asked(), is_trial, ..Default::default() };
        for replica in self.replicas.values_mut() {
            request.searched.extend(replica.begin_search().then_some(replica.group));
            if replica.round_due(&self.io).is_some_and(|due| due <= now + JOIN_ROUND_WITHIN) {
                let (mark, nodes, is_lacked) = replica.begin_round(&mut self.io);
                request.marks.raise(mark.map(|mark| (replica.group, mark)));
                request.nodes.extend(nodes);
                request.searched.extend(replica.is_provisional().then_some(replica.group));
                request.needs_every_store |= is_lacked;
            }
        }
        request.nodes.sort_unstable();
        request.nodes.dedup();
        (self.next_round, self.round_began) = (None, now);
        self.io.archive.begin_round(now, !request.writes());
        self.io.outage.begin_exchange(request.writes());
        Some(request)
    }

    /// Call it just before [`Self::finish_round`] if no store has finished, with the marks that could be read all the same.
    /// They release nothing. But they stop a leader that lacks one, which might otherwise go on to take the shortcut.
    pub fn notice_marks(&mut self, now: Now, marks: &Marks) {
        self.io.now = now;
        self.replicas.values_mut().for_each(|replica| replica.notice_marks(&mut self.io, marks));
    }

    /// Call it before [`Self::finish_round`] as soon as some store is known to work. However the exchange goes on, it
    /// then opens no shortcut.
    pub fn excuse_round(&mut self) {
        self.io.outage.end_exchange(false);
    }

    /// Time in which the thread that makes the exchange does not run says nothing about the archive.
    pub fn set_round_stalled(&mut self, is_stalled: bool) {
        self.io.outage.is_caller_stalled = is_stalled;
    }

    /// Call it before each poll. Only its jumps matter here, as signs that the machine has been reverted.
    pub fn set_wall_clock(&mut self, wall_clock: Timestamp) {
        self.io.revert_signs.wall_clock = wall_clock;
    }

    /// Names the connection on which a peer's message has come, for the same purpose. A later one has a higher number.
    pub fn note_link(&mut self, peer: NodeId, link: u64) {
        self.io.revert_signs.note_link(peer, link);
    }

    /// `None` if no store has finished.
    pub fn finish_round(&mut self, now: Now, outcome: Option<RoundOutcome>) {
        self.io.now = now;
        self.io.archive.note_round(self.round_began, now, outcome.as_ref());
        self.io.outage.end_exchange(outcome.is_none());
        let gap = (4 * (now - self.round_began)).clamp(LEAST_ROUND_GAP, ROUND_GAP);
        assert!(self.next_round.replace(self.round_began + gap).is_none(), "a round ends once");
        for replica in self.replicas.values_mut() {
            replica.finish_search(outcome.as_ref());
            replica.finish_round(&self.io, outcome.as_ref());
        }
    }
}
