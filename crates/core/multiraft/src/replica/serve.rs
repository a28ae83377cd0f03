//! A leader's work for its machine: proposing batches, and confirming reads with a quorum.

use std::{collections::BTreeMap, time::Duration};

use raft::{ReadState, StateRole};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{GroupChange, Now, ReplicaId};

use super::{Lifecycle, Replica};
use crate::disk::Disk;
use crate::io::{HostContext, encode};
use crate::{ReplicaTuning, StateMachine};

/// Exists from when a leader has applied an entry of its own term until it is deposed.
pub(super) struct Serving {
    term: u64,
    since: Now,
    next_proposal: Now,
    read: Option<ReadBatch>,
    /// When each member was last heard from.
    pub heard: BTreeMap<ReplicaId, Now>,
    /// An order from the directory that cannot be carried out yet, and when it arrived.
    pub order: Option<(GroupChange, Now)>,
}

/// The one batch of reads that is under way.
enum ReadBatch {
    /// A quorum has been asked. The context is never used twice, even across restarts, so a late reply to an earlier
    /// batch cannot confirm this one.
    Asked {
        context: Vec<u8>,
    },
    Confirmed {
        index: u64,
    },
}

impl Serving {
    pub fn confirm(&mut self, read: &ReadState) {
        if matches!(&self.read, Some(ReadBatch::Asked { context }) if *context == read.request_ctx) {
            self.read = Some(ReadBatch::Confirmed { index: read.index });
        }
    }

    pub fn heard_within(&self, member: ReplicaId, now: Now, limit: Duration) -> bool {
        self.heard.get(&member).is_some_and(|&heard| now <= heard + limit)
    }
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub(super) fn serve(&mut self, io: &mut HostContext<D>) {
        self.start_serving_if_elected(io);
        let may_propose =
            !io.holds_proposals && self.proposal_due(&io.tuning).is_some_and(|due| due <= io.now);
        let Lifecycle::Leading(state, serving) = &mut self.lifecycle else { return };

        if serving
            .read
            .take_if(|read| matches!(read, ReadBatch::Confirmed { index } if *index <= state.applied.index))
            .is_some()
        {
            state.machine.answer_reads(io.now);
        }
        if may_propose {
            serving.next_proposal = io.now + io.tuning.proposal_gap;
            self.raft.propose(state.machine.take_proposal()).expect("a serving leader may propose");
        }
        if serving.read.is_none() && !io.holds_proposals && state.machine.close_reads() {
            if planted(Bug::ReadWithoutQuorum) {
                return state.machine.answer_reads(io.now);
            }
            let number = if planted(Bug::ReuseRead) { 0 } else { io.token() };
            let context = encode(&(number, io.incarnation));
            self.raft.read_index(context.clone());
            serving.read = Some(ReadBatch::Asked { context });
        }
    }

    /// When the leader may make its next entry, if it has one to make and room for it.
    pub(super) fn proposal_due(&self, tuning: &ReplicaTuning) -> Option<Now> {
        let Lifecycle::Leading(state, serving) = &self.lifecycle else { return None };
        let room = self.raft.last_index() - self.raft.commit_index() < tuning.max_uncommitted_entries;
        // Propose nothing while a change of membership is pending. Each entry after a promotion then tells the new
        // voter that the promotion is committed. Rejoining relies on that to find every committed entry.
        let is_steady = !self.raft.is_changing();
        (room && is_steady && state.machine.has_proposal()).then_some(serving.next_proposal)
    }

    fn start_serving_if_elected(&mut self, io: &HostContext<D>) {
        let term = self.raft.term();
        if let Lifecycle::Following(state) = &self.lifecycle
            && self.raft.role() == StateRole::Leader
            && state.applied.term == term
        {
            tracing::info!(group = %self.group, term, "leading");
            let serving = Serving {
                term,
                since: io.now,
                next_proposal: io.now,
                read: None,
                heard: BTreeMap::new(),
                order: None,
            };
            self.lifecycle.transition(|it| it.lead(io.now, serving));
        }
    }

    pub(super) fn stop_serving_if_deposed(&mut self, io: &HostContext<D>) {
        let raft = &self.raft;
        if self
            .lifecycle
            .serving()
            .is_some_and(|it| raft.role() != StateRole::Leader || raft.term() != it.term)
        {
            self.stop_serving(io);
        }
    }

    pub fn learn_term(&mut self, io: &HostContext<D>, term: u64) {
        if self.is_serving() && term > self.raft.term() {
            self.raft.step_down(term);
            self.stop_serving(io);
            // The followers know nothing of this term, and would wait out their election timeout.
            self.campaign_eagerly(io);
        }
    }

    pub(super) fn stop_serving(&mut self, io: &HostContext<D>) {
        if self.is_serving() {
            tracing::info!(group = %self.group, "no longer leading");
            self.lifecycle.transition(|it| it.step_down(io.now));
        }
    }

    pub fn is_serving(&self) -> bool {
        self.lifecycle.serving().is_some()
    }

    /// The last index that all of a leader's followers have stored, but for those that have been silent for `limit`.
    pub(super) fn slowest_follower(&self, io: &HostContext<D>, limit: Duration) -> Option<u64> {
        let serving = self.lifecycle.serving()?;
        // One that this leader has never heard is often its predecessor, which has only just gone down.
        let is_recent = |id: &ReplicaId| io.now <= *serving.heard.get(id).unwrap_or(&serving.since) + limit;
        let followers = self.membership()?.members.iter().map(|it| it.id).filter(|&id| id != self.id);
        followers.filter(is_recent).map(|id| self.raft.matched(id)).min()
    }
}
