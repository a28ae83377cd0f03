//! A leader's part in changing its group: taking the directory's orders, and completing a move.
//!
//! A move is three entries: add a learner, promote it, and remove the voter that it replaces. Between the last two the
//! membership is joint (Raft's joint consensus), so the new voter and the leaving one never count in the same majority,
//! and losing both is like losing one. The membership shows how far the move has got, so at each tick the current
//! leader takes the next step. A move can be undone until the promotion, and only goes forward after it.

use std::time::Duration;

use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{ChangeKind, GroupChange, Member, Membership, Now, ReplicaId};

use super::apply::GroupEntry;
use super::{Lifecycle, Replica};
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::HostContext;
use crate::timeouts::{ALIVE_FOR, LEARNER_TIMEOUT};

/// A member this few entries behind the commit index counts as caught up.
pub(super) const CAUGHT_UP_ENTRIES: u64 = 64;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub fn take_order(&mut self, io: &mut HostContext<D>, order: GroupChange) {
        // It may wait long for a witness, and must not hold up a move meanwhile.
        if let ChangeKind::Witnesses { from, to } = order.step {
            return self.witnessing.take_order(io.now, from, to);
        }
        self.stop_serving_if_deposed(io);
        self.keep_order(order, io.now);
        self.tick_moves(io);
    }

    fn keep_order(&mut self, order: GroupChange, since: Now) {
        if let Some(serving) = self.lifecycle.serving_mut() {
            serving.order = Some((order, since));
        }
    }

    pub(super) fn tick_moves(&mut self, io: &mut HostContext<D>) {
        self.stop_serving_if_deposed(io);
        let Lifecycle::Leading(state, serving) = &mut self.lifecycle else { return };
        if self.raft.is_changing() {
            return;
        }
        let (range, membership) = (state.range, state.membership.clone());
        let current = |order: &GroupChange| order.range == range && order.version == membership.version;
        if io.stopping {
            serving.order = None;
            self.hand_over(io, &membership);
        } else if let Some((order, since)) = serving.order.take().filter(|(order, _)| current(order)) {
            let is_done = self.carry_out(io, (order.step, since), &membership);
            if !is_done && io.now < since + ALIVE_FOR {
                self.keep_order(order, since);
            }
        } else if let Some(learner) = membership.learner() {
            self.advance_learner(io, learner, &membership);
        } else if membership.leaving == Some(self.id) {
            self.hand_over(io, &membership);
        } else if let Some(leaving) = membership.leaving {
            // A joint membership needs two majorities, so leave it as soon as possible.
            reached("move: a member removed");
            self.propose_change(GroupEntry::Remove(leaving));
        }
    }

    /// Returns false if the step has to wait for a split to close, or to hear from somebody.
    fn carry_out(
        &mut self,
        io: &mut HostContext<D>,
        (step, since): (ChangeKind, Now),
        membership: &Membership,
    ) -> bool {
        let replica_on = |node| membership.on(node).map(|member| member.id);
        let (range, is_splitting) = (self.state().expect("it leads").range, self.open_split().is_some());
        let silent_voter_on =
            |node| membership.voters().find(|&id| id.node == node && id != self.id && !self.is_alive(io, id));
        match step {
            ChangeKind::Move { .. } | ChangeKind::Drop(_) | ChangeKind::Split(_) if is_splitting => {
                return false;
            }
            // With nobody to replace, the move would add a voter, and nothing ever removes a spare one.
            ChangeKind::Move { from: Some(from), .. } if replica_on(from).is_none() => {}
            ChangeKind::Move { from, to } if !membership.is_moving() && replica_on(to).is_none() => {
                let Some(during) = io.incarnations.confirmed_since(to, io.now.saturating_sub(ALIVE_FOR))
                else {
                    io.send_hello(to, self.group);
                    return false;
                };
                self.propose_change(GroupEntry::AddLearner {
                    node: to,
                    during,
                    replaces: from.and_then(replica_on),
                });
            }
            ChangeKind::Move { from: Some(from), to }
                if membership.learner().is_some_and(|it| it.id.node == to) =>
            {
                if let Some(silent) = silent_voter_on(from).filter(|&id| Some(id) != membership.leaving) {
                    reached("move: turned into a repair");
                    self.propose_change(GroupEntry::Retarget(silent));
                }
            }
            ChangeKind::Drop(node) if !membership.is_joint() => {
                if let Some(dead) = silent_voter_on(node) {
                    // If another voter has only just died, the group may yet need the one to be dropped.
                    if !self.can_spare(io, dead, membership, io.now - since) {
                        return false;
                    }
                    reached("move: a voter dropped");
                    self.propose_change(GroupEntry::Remove(dead));
                }
            }
            ChangeKind::Lead(node) => {
                if let Some(successor) = replica_on(node).filter(|&id| self.is_caught_up(io, id)) {
                    self.raft.transfer_leader(successor);
                }
            }
            ChangeKind::Split(at) if !membership.is_moving() && range.split(at).is_some() => {
                reached("split: proposed");
                self.propose_change(GroupEntry::Split { at, starts: self.starts.clone() })
            }
            ChangeKind::Move { .. }
            | ChangeKind::Drop(_)
            | ChangeKind::Split(_)
            | ChangeKind::Witnesses { .. } => {}
        }
        true
    }

    fn advance_learner(&mut self, io: &HostContext<D>, learner: &Member, membership: &Membership) {
        let Some(serving) = self.lifecycle.serving_mut() else { return };
        serving.heard.entry(learner.id).or_insert(io.now);
        // A learner that has restarted may be on another disk, so the planner begins the move again.
        let restarted =
            io.incarnations.current(learner.id.node).is_some_and(|it| Some(it) != learner.added_during);
        if restarted || !serving.heard_within(learner.id, io.now, LEARNER_TIMEOUT) {
            reached("move: undone");
            self.propose_change(GroupEntry::Remove(learner.id));
        } else if self.is_caught_up(io, learner.id)
            && membership.leaving.is_none_or(|leaving| self.can_spare(io, leaving, membership, ALIVE_FOR))
        {
            // The next learner needs a newer checkpoint, so stop retaining the one that this learner fetched.
            self.retain_checkpoint_until = io.now;
            reached("move: a promotion proposed");
            self.propose_change(GroupEntry::Promote(learner.id));
        }
    }

    /// Whether the other voters, counting only those heard from within `lately`, can do without `leaving`.
    fn can_spare(
        &self,
        io: &HostContext<D>,
        leaving: ReplicaId,
        membership: &Membership,
        lately: Duration,
    ) -> bool {
        let is_heard = |id| self.lifecycle.serving().is_some_and(|it| it.heard_within(id, io.now, lately));
        let staying: Vec<ReplicaId> = membership.voters().filter(|&id| id != leaving).collect();
        let ready = staying
            .iter()
            .filter(|&&id| id == self.id || (is_heard(id) && self.is_caught_up(io, id)))
            .count();
        // A live voter is not removed while another is missing. One that seems dead may in fact be alive, so the voters
        // that stay must be a majority without it. Otherwise its vote could commit the change without their knowledge.
        let is_live = leaving == self.id || self.is_alive(io, leaving);
        let voters =
            if planted(Bug::CountUnheardVoter) { staying.len() } else { membership.voters().count() };
        ready >= if is_live { staying.len() } else { voters / 2 + 1 }
    }

    fn hand_over(&mut self, io: &HostContext<D>, membership: &Membership) {
        let successors =
            membership.voters().filter(|&id| self.is_caught_up(io, id) && Some(id) != membership.leaving);
        if let Some(successor) = successors.max_by_key(|&id| self.raft.matched(id)) {
            reached("move: leadership handed over");
            self.raft.transfer_leader(successor);
        }
    }

    pub(super) fn is_alive(&self, io: &HostContext<D>, member: ReplicaId) -> bool {
        self.lifecycle.serving().is_some_and(|serving| serving.heard_within(member, io.now, ALIVE_FOR))
    }

    /// Whether another member is alive, is initialized, has the last membership change, and is close behind.
    pub(super) fn is_caught_up(&self, io: &HostContext<D>, member: ReplicaId) -> bool {
        let matched = self.raft.matched(member);
        self.is_alive(io, member)
            && self.membership().is_some_and(|membership| matched >= membership.made_by.index.max(1))
            && matched + CAUGHT_UP_ENTRIES >= self.raft.commit_index()
    }
}
