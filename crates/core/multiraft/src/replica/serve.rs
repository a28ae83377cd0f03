//! A leader's work for its machine: proposing batches, confirming reads with a quorum, and taking the steps of moves.

use raft::eraftpb::{Message, MessageType};
use raft::{ReadState, StateRole};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{ChangeKind, GroupChange, NodeId, Now, Position, ReplicaId};

use super::leadership::{Heard, Leadership};
use super::moves::{MoveStep, Mover};
use super::{GroupEntry, Lifecycle, Replica};
use crate::codec::encode;
use crate::disk::Disk;
use crate::io::HostContext;
use crate::{ReplicaTuning, StateMachine};

/// With each `max_uncommitted_entries` that are under way, a leader waits a tick longer between entries, up to this many. If it
/// stopped at the first, a write to a slow log would wait for one commit before its own.
const MOST_WINDOWS: u64 = 4;

/// Exists from when a leader has applied an entry of its own term until it is deposed.
pub(super) struct Serving {
    term: u64,
    next_proposal: Now,
    read: Option<ReadBatch>,
    heard: Heard,
    mover: Mover,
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
    pub fn heard(&self) -> &Heard {
        &self.heard
    }

    pub fn confirm(&mut self, read: &ReadState) {
        if let Some(batch) = self.read.as_mut().filter(|batch| batch.context == read.request_ctx) {
            batch.index.get_or_insert(read.index);
        }
    }

    /// Takes a member's message, and the `last` entry that it names.
    pub fn hear(&mut self, now: Now, message: &Message, last: Option<Position>) {
        self.heard.note(ReplicaId::from_raft(message.from), now);
        let is_reply = message.msg_type == MessageType::MsgHeartbeatResponse && message.term == self.term;
        if let Some(batch) = self.read.as_mut().filter(|batch| is_reply && batch.context == message.context)
            && let Some(last) =
                last.filter(|last| last.term == self.term && !planted(Bug::ReadBehindFollower))
        {
            batch.followers_last = batch.followers_last.max(last.index);
        }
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
        let windows = (self.raft.last_index() - self.raft.commit_index()) / tuning.max_uncommitted_entries;
        let room = windows < MOST_WINDOWS;
        // A mark stops at a change of the group, so the entries after one could not commit any sooner.
        let is_steady = !self.raft.is_changing();
        (room && is_steady && state.machine.has_proposal())
            .then(|| serving.next_proposal + tuning.tick * windows as u32)
    }

    pub(super) fn start_serving_if_elected(&mut self, io: &HostContext<D>) {
        let term = self.raft.term();
        if let Lifecycle::Following(state) = &self.lifecycle
            && self.raft.role() == StateRole::Leader
            && state.applied.term == term
            && state.applied.index == self.raft.last_index()
        {
            let staying = state.membership.voters().filter(|&id| Some(id) != state.membership.leaving);
            let level = staying.filter(|&id| id != self.id && self.raft.matched(id) == state.applied.index);
            if let Some(successor) = self.slowness.successor_of_winner(term, io.slowness, level) {
                tracing::info!(group = %self.group, to = %successor.node, "elected, but handing over to a quicker node");
                self.raft.transfer_leader(successor);
            }
            if self.raft.is_handing_over() {
                return;
            }
            tracing::info!(group = %self.group, term, "leading");
            let serving = Serving {
                term,
                next_proposal: io.now,
                read: None,
                heard: Heard::new(io.now),
                mover: Mover::new(self.group, self.id),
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
            self.election.campaign_eagerly(io);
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

    /// `None` unless it serves.
    pub(super) fn leadership(&self, now: Now) -> Option<Leadership<'_, D>> {
        self.lifecycle.leadership(self.id, &self.raft, now)
    }

    pub(super) fn is_alive(&self, io: &HostContext<D>, member: ReplicaId) -> bool {
        self.leadership(io.now).is_some_and(|it| it.is_alive(member))
    }

    pub fn take_order(&mut self, io: &mut HostContext<D>, order: GroupChange) {
        // It may wait long for a witness, and must not hold up a move meanwhile.
        if let ChangeKind::Witnesses { from, to } = order.step {
            return self.witnessing.take_order(io.now, from, to);
        }
        self.stop_serving_if_deposed(io);
        self.lifecycle.serving_mut().into_iter().for_each(|it| it.mover.take_order(io.now, order));
        self.tick_moves(io);
    }

    pub(super) fn tick_moves(&mut self, io: &mut HostContext<D>) {
        self.stop_serving_if_deposed(io);
        let Lifecycle::Leading(state, serving) = &mut self.lifecycle else { return };
        let Serving { mover, heard, .. } = &mut **serving;
        match mover.next_step(io, (&self.raft, state), heard) {
            Some(MoveStep::Propose(change)) => {
                if matches!(change, GroupEntry::Promote(_)) {
                    // The next learner needs a newer checkpoint than the one that this learner has fetched.
                    self.checkpoints.stop_retaining(io.now);
                }
                self.propose_change(change);
            }
            Some(MoveStep::Split(at)) => {
                self.propose_change(GroupEntry::Split { at, starts: self.starts.latest().clone() })
            }
            Some(MoveStep::HandOver(successor)) => self.raft.transfer_leader(successor),
            None => {}
        }
    }

    /// Empty unless it serves.
    pub fn slow_voters(&self, io: &HostContext<D>) -> Vec<NodeId> {
        let leader = self.leadership(io.now).zip(io.slowness);
        leader.map_or_else(Vec::new, |(leader, own)| self.slowness.slow_voters(&leader, own))
    }
}
