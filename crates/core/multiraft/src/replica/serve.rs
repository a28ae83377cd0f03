//! A leader's work for its machine: proposing batches, and confirming reads with a quorum.

use std::{collections::BTreeMap, time::Duration};

use raft::eraftpb::{Message, MessageType};
use raft::{ReadState, StateRole};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{GroupChange, Now, Position, ReplicaId};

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
struct ReadBatch {
    /// It is never used twice, even across restarts, so a late reply to an earlier batch cannot confirm this one.
    context: Vec<u8>,
    /// What was committed then. It is set once a majority has confirmed the batch.
    index: Option<u64>,
    /// The last entry of this term that a confirming follower has. A leader that was reverted with its memory may have
    /// committed that entry, and forgotten so.
    followers_last: u64,
}

impl Serving {
    pub fn confirm(&mut self, read: &ReadState) {
        if let Some(batch) = self.read.as_mut().filter(|batch| batch.context == read.request_ctx) {
            batch.index.get_or_insert(read.index);
        }
    }

    /// Takes a member's message, and the `last` entry that it names.
    pub fn note_confirmation(&mut self, message: &Message, last: Option<Position>) {
        let is_reply = message.msg_type == MessageType::MsgHeartbeatResponse && message.term == self.term;
        if let Some(batch) = self.read.as_mut().filter(|batch| is_reply && batch.context == message.context)
            && let Some(last) =
                last.filter(|last| last.term == self.term && !planted(Bug::ReadBehindFollower))
        {
            batch.followers_last = batch.followers_last.max(last.index);
        }
    }

    /// A member that this leader has never heard counts as heard when it began to serve.
    pub fn last_heard(&self, member: ReplicaId) -> Now {
        *self.heard.get(&member).unwrap_or(&self.since)
    }

    pub fn heard_within(&self, member: ReplicaId, now: Now, limit: Duration) -> bool {
        self.heard.get(&member).is_some_and(|&heard| now <= heard + limit)
    }
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub(super) fn serve(&mut self, io: &mut HostContext<D>) {
        let is_answerable = |batch: &ReadBatch| {
            batch.index.is_some_and(|index| index.max(batch.followers_last) <= self.raft.applied_index())
                && self.witnessing.confirms_read(self.raft.applied_index())
        };
        let may_answer = self.lifecycle.serving().and_then(|it| it.read.as_ref()).is_some_and(is_answerable);
        let may_propose =
            !io.holds_proposals && self.proposal_due(&io.tuning).is_some_and(|due| due <= io.now);
        let Lifecycle::Leading(state, serving) = &mut self.lifecycle else { return };

        if may_answer {
            serving.read = None;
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
            let token = io.token();
            let context = encode(&(if planted(Bug::ReuseRead) { 0 } else { token }, io.incarnation));
            self.raft.read_index(context.clone());
            self.witnessing.begin_read();
            serving.read = Some(ReadBatch { context, index: None, followers_last: 0 });
        }
    }

    /// When the leader may make its next entry, if it has one to make and room for it.
    pub(super) fn proposal_due(&self, tuning: &ReplicaTuning) -> Option<Now> {
        let Lifecycle::Leading(state, serving) = &self.lifecycle else { return None };
        let room = self.raft.last_index() - self.raft.commit_index() < tuning.max_uncommitted_entries;
        // A mark stops at a change of the group, so the entries after one could not commit any sooner.
        let is_steady = !self.raft.is_changing();
        (room && is_steady && state.machine.has_proposal()).then_some(serving.next_proposal)
    }

    pub(super) fn start_serving_if_elected(&mut self, io: &HostContext<D>) {
        let term = self.raft.term();
        if let Lifecycle::Following(state) = &self.lifecycle
            && self.raft.role() == StateRole::Leader
            && state.applied.term == term
            && state.applied.index == self.raft.last_index()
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
        let is_recent = |id: &ReplicaId| io.now <= serving.last_heard(*id) + limit;
        let followers = self.membership()?.members.iter().map(|it| it.id).filter(|&id| id != self.id);
        followers.filter(is_recent).map(|id| self.raft.matched(id)).min()
    }
}
