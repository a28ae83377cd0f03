//! A leader's work for its machine: proposing batches, confirming reads with a quorum, and taking the steps of moves.

use raft::StateRole;
use tollgate_probe::{Bug, planted};
use tollgate_topology::{ChangeKind, GroupChange, NodeId, Now, OwnSlowness, Slowness};

use super::leadership::Leadership;
use super::moves::MoveStep;
use super::serving::Serving;
use super::{Lifecycle, Replica};
use crate::StateMachine;
use crate::codec::encode;
use crate::disk::Disk;
use crate::group_entry::GroupEntry;
use crate::io::HostParts;

/// With each `max_uncommitted_entries` that are under way, a leader waits a tick longer between entries, up to this many. If it
/// stopped at the first, a write to a slow log would wait for one commit before its own.
const MOST_WINDOWS: u64 = 4;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub(super) fn serve(&mut self, io: &mut HostParts) {
        let may_propose =
            !io.condition.holds_proposals() && self.proposal_due().is_some_and(|due| due <= io.now);
        let Lifecycle::Leading(state, serving) = &mut self.lifecycle else { return };

        let applied = self.raft.applied_index();
        if serving.finish_read(applied, || self.witnessing.confirms_read(applied)) {
            state.machine.answer_reads(io.now);
        }
        if may_propose {
            serving.next_proposal = io.now + self.tuning.proposal_gap;
            let proposal = state.machine.take_proposal();
            self.raft.propose(proposal.context(), proposal.data).expect("a serving leader may propose");
        }
        if !serving.is_reading() && !io.condition.holds_proposals() && state.machine.close_reads() {
            if planted(Bug::ReadWithoutQuorum) {
                return state.machine.answer_reads(io.now);
            }
            let token = io.draws.token();
            let context = encode(&(if planted(Bug::ReuseRead) { 0 } else { token }, io.incarnation));
            self.raft.read_index(context.clone());
            self.witnessing.begin_read();
            serving.begin_read(context);
        }
    }

    /// When the leader may make its next entry, if it has one to make and room for it.
    pub(super) fn proposal_due(&self) -> Option<Now> {
        let Lifecycle::Leading(state, serving) = &self.lifecycle else { return None };
        let windows =
            (self.raft.last_index() - self.raft.commit_index()) / self.tuning.max_uncommitted_entries;
        let room = windows < MOST_WINDOWS;
        // A mark stops at a change of the group, so the entries after one could not commit any sooner.
        let is_steady = !self.raft.is_changing();
        (room && is_steady && state.machine.has_proposal())
            .then(|| serving.next_proposal + self.tuning.tick * windows as u32)
    }

    pub(super) fn start_serving_if_elected(&mut self, now: Now, own: Option<OwnSlowness>) {
        let term = self.raft.term();
        if let Lifecycle::Following(state) = &self.lifecycle
            && self.raft.role() == StateRole::Leader
            && state.applied.term == term
            && state.applied.index == self.raft.last_index()
        {
            let staying = state.membership.voters().filter(|&id| Some(id) != state.membership.leaving);
            let level = staying.filter(|&id| id != self.id && self.raft.matched(id) == state.applied.index);
            // A busy team's backlog grows with every handover, so a winner that is as quick as other teams' leaders stays.
            let usual = own.and_then(|it| it.of_busy_leaders).filter(|_| self.election.is_in_team);
            let own = own.map(|it| it.stated).filter(|own| {
                !self.team.is_led_by(self.id.node) && usual.is_none_or(|it| own.is_clearly_above(it))
            });
            if let Some(successor) = self.slowness.successor_of_winner((term, self.stake()), own, level) {
                tracing::info!(group = %self.group, to = %successor.node, "elected, but handing over to a quicker node");
                self.raft.transfer_leader(successor);
            }
            if self.raft.is_handing_over() {
                return;
            }
            tracing::info!(group = %self.group, term, "leading");
            self.lifecycle.transition(|it| it.lead(now, Serving::new(now, self.group, self.id, term)));
        }
    }

    pub(super) fn stop_serving_if_deposed(&mut self, now: Now) {
        let raft = &self.raft;
        if self
            .lifecycle
            .serving()
            .is_some_and(|it| raft.role() != StateRole::Leader || raft.term() != it.term)
        {
            self.stop_serving(now);
        }
    }

    pub fn learn_term(&mut self, now: Now, term: u64) {
        if self.is_serving() && term > self.raft.term() {
            self.raft.step_down(term);
            self.stop_serving(now);
            // The followers know nothing of this term, and would wait out their election timeout.
            self.election.campaign_eagerly();
        }
    }

    pub(super) fn stop_serving(&mut self, now: Now) {
        if self.is_serving() {
            tracing::info!(group = %self.group, "no longer leading");
            self.lifecycle.transition(|it| it.step_down(now));
        }
    }

    pub fn is_serving(&self) -> bool {
        self.lifecycle.serving().is_some()
    }

    /// `None` unless it serves.
    pub(super) fn leadership(&self, now: Now) -> Option<Leadership<'_, D>> {
        self.lifecycle.leadership(self.id, &self.raft, now)
    }

    pub fn take_order(&mut self, io: &mut HostParts, order: GroupChange) {
        // It may wait long for a witness, and must not hold up a move meanwhile.
        if let ChangeKind::Witnesses { from, to } = order.step {
            return self.witnessing.take_order(io.now, from, to);
        }
        self.stop_serving_if_deposed(io.now);
        self.lifecycle.serving_mut().into_iter().for_each(|it| it.mover.take_order(io.now, order));
        self.tick_moves(io);
    }

    pub(super) fn tick_moves(&mut self, io: &mut HostParts) {
        self.stop_serving_if_deposed(io.now);
        // A change would stop the group until the annex's owner has caught up.
        if self.annex_feeds.is_feeding(self.raft.term()) {
            return;
        }
        let Lifecycle::Leading(state, serving) = &mut self.lifecycle else { return };
        let Serving { mover, heard, .. } = &mut **serving;
        let peers = (&mut io.outbox, &mut io.draws);
        match mover.next_step(io.now, io.condition.is_stopping(), peers, (&self.raft, state), heard) {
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
    pub fn slow_voters(&self, now: Now, own: Slowness) -> Vec<NodeId> {
        self.leadership(now).map_or_else(Vec::new, |leader| self.slowness.slow_voters(&leader, own))
    }
}
