//! A leader's part in changing its group: taking the directory's orders, and completing a move.
//!
//! A move is three entries: add a learner, promote it, and remove the voter that it replaces. Between the last two the
//! membership is joint (Raft's joint consensus), so the new voter and the leaving one never count in the same majority,
//! and losing both is like losing one. The membership shows how far the move has got, so at each tick the current
//! leader takes the next step. A move can be undone until the promotion, and only goes forward after it, but for
//! a [rebuild](super::rebuild).

use std::time::Duration;

use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{ChangeKind, GroupChange, GroupId, Member, Now, ReplicaId};

use super::leadership::{Heard, Leadership};
use crate::disk::Disk;
use crate::group_entry::GroupEntry;
use crate::incarnations::Incarnations;
use crate::io::{Draws, Outbox};
use crate::raft_node::RaftNode;
use crate::state::AppliedState;
use crate::timeouts::{ALIVE_FOR, LEARNER_TIMEOUT};

/// It lasts for as long as a leader serves.
pub(super) struct Mover {
    group: GroupId,
    id: ReplicaId,
    /// An order from the directory that has yet to be carried out, and when it arrived.
    order: Option<(GroupChange, Now)>,
    /// The last move that lapsed because its new node did not answer.
    lapsed: Option<GroupChange>,
}

pub(super) enum MoveStep {
    Propose(GroupEntry),
    Split(u32),
    HandOver(ReplicaId),
}

/// An order has to wait for a split to close, or to hear from somebody.
struct NotYet;

impl Mover {
    pub fn new(group: GroupId, id: ReplicaId) -> Self {
        Self { group, id, order: None, lapsed: None }
    }

    pub fn take_order(&mut self, now: Now, order: GroupChange) {
        self.order = Some((order, now));
    }

    pub fn next_step<M, D: Disk>(
        &mut self,
        now: Now,
        is_stopping: bool,
        (outbox, draws): (&mut Outbox, &mut Draws),
        (raft, state): (&RaftNode<D>, &AppliedState<M>),
        heard: &mut Heard,
    ) -> Option<MoveStep> {
        if raft.is_changing() {
            return None;
        }
        let membership = &state.membership;
        let current = |order: &GroupChange| order.range == state.range && order.version == membership.version;
        let order = self.order.take().filter(|(order, _)| current(order));
        if let Some(learner) = membership.learner().filter(|_| !is_stopping && order.is_none()) {
            heard.expect(learner.id, now);
        }
        let leader = Leadership { id: self.id, now, raft, membership, heard };
        if is_stopping {
            hand_over(&leader, membership.leaving)
        } else if let Some((order, since)) = order {
            let step = self.carry_out(outbox, draws, (order.step, since), &leader, state);
            self.order = (step.is_err() && now < since + ALIVE_FOR).then_some((order, since));
            let has_lapsed = step.is_err() && self.order.is_none() && state.open_split.is_none();
            if let (true, ChangeKind::Move { from, .. }) = (has_lapsed, order.step) {
                // The directory still hears that node if it orders the same again, so another voter may reach it.
                let is_repeated = self.lapsed.replace(order) == Some(order);
                // The planner would take the leadership straight back from the voter that is to leave.
                let leaving = from.and_then(|it| membership.on(it)).map(|it| it.id);
                return is_repeated.then(|| hand_over(&leader, leaving.or(membership.leaving))).flatten();
            }
            step.ok()?
        } else if let Some(learner) = membership.learner() {
            advance_learner(outbox.peers(), learner, &leader).map(MoveStep::Propose)
        } else if membership.leaving? == self.id {
            hand_over(&leader, membership.leaving)
        } else {
            // A joint membership needs two majorities, so leave it as soon as possible.
            reached("move: a member removed");
            Some(MoveStep::Propose(GroupEntry::Remove(membership.leaving?)))
        }
    }

    /// `None` if the order no longer makes sense.
    fn carry_out<M, D: Disk>(
        &self,
        outbox: &mut Outbox,
        draws: &mut Draws,
        (step, since): (ChangeKind, Now),
        leader: &Leadership<D>,
        state: &AppliedState<M>,
    ) -> Result<Option<MoveStep>, NotYet> {
        let membership = leader.membership;
        let replica_on = |node| membership.on(node).map(|member| member.id);
        let silent_voter_on =
            |node| membership.voters().find(|&id| id.node == node && id != self.id && !leader.is_alive(id));
        Ok(match step {
            ChangeKind::Move { .. } | ChangeKind::Drop(_) | ChangeKind::Split(_)
                if state.open_split.is_some() =>
            {
                return Err(NotYet);
            }
            // With nobody to replace, the move would add a voter, and nothing ever removes a spare one.
            ChangeKind::Move { from: Some(from), .. } if replica_on(from).is_none() => None,
            ChangeKind::Move { from, to } if !membership.is_moving() && replica_on(to).is_none() => {
                let Some(during) = outbox.peers().confirmed_since(to, leader.now.saturating_sub(ALIVE_FOR))
                else {
                    outbox.send_hello(leader.now, draws, to, self.group);
                    return Err(NotYet);
                };
                let replaces = from.and_then(replica_on);
                Some(MoveStep::Propose(GroupEntry::AddLearner { node: to, during, replaces }))
            }
            ChangeKind::Move { from: Some(from), to }
                if membership.learner().is_some_and(|it| it.id.node == to) =>
            {
                silent_voter_on(from).filter(|&id| Some(id) != membership.leaving).map(|silent| {
                    reached("move: turned into a repair");
                    MoveStep::Propose(GroupEntry::Retarget(silent))
                })
            }
            ChangeKind::Drop(node) if membership.learner().is_some_and(|it| it.id.node == node) => {
                replica_on(node).map(|learner| MoveStep::Propose(GroupEntry::Remove(learner)))
            }
            ChangeKind::Drop(node) if !membership.is_joint() => match silent_voter_on(node) {
                // If another voter has only just died, the group may yet need the one to be dropped.
                Some(dead) if !can_spare(leader, dead, leader.now - since) => return Err(NotYet),
                dead => dead.map(|dead| {
                    reached("move: a voter dropped");
                    MoveStep::Propose(GroupEntry::Remove(dead))
                }),
            },
            ChangeKind::Lead(node) => {
                replica_on(node).filter(|&id| leader.can_soon_succeed(id)).map(MoveStep::HandOver)
            }
            ChangeKind::Split(at) if !membership.is_moving() && state.range.split(at).is_some() => {
                reached("split: proposed");
                Some(MoveStep::Split(at))
            }
            ChangeKind::Move { .. }
            | ChangeKind::Drop(_)
            | ChangeKind::Split(_)
            | ChangeKind::Witnesses { .. } => None,
        })
    }
}

fn advance_learner<D: Disk>(
    peers: &Incarnations,
    learner: &Member,
    leader: &Leadership<D>,
) -> Option<GroupEntry> {
    // A learner that has restarted may be on another disk, so the planner begins the move again.
    let restarted = peers.current(learner.id.node).is_some_and(|it| Some(it) != learner.added_during);
    if restarted || !leader.has_heard(learner.id, LEARNER_TIMEOUT) {
        reached("move: undone");
        return Some(GroupEntry::Remove(learner.id));
    }
    let is_ready = leader.is_caught_up(learner.id)
        && leader.membership.leaving.is_none_or(|leaving| can_spare(leader, leaving, ALIVE_FOR));
    is_ready.then(|| {
        reached("move: a promotion proposed");
        GroupEntry::Promote(learner.id)
    })
}

/// Whether the other voters, counting only those heard from within `lately`, can do without `leaving`.
fn can_spare<D: Disk>(leader: &Leadership<D>, leaving: ReplicaId, lately: Duration) -> bool {
    let staying = Vec::from_iter(leader.membership.voters().filter(|&id| id != leaving));
    let is_ready =
        |&&id: &&ReplicaId| id == leader.id || (leader.has_heard(id, lately) && leader.is_caught_up(id));
    // A live voter is not removed while another is missing. One that seems dead may in fact be alive, so the voters
    // that stay must be a majority without it. Otherwise its vote could commit the change without their knowledge.
    let is_live = leaving == leader.id || leader.is_alive(leaving);
    let voters =
        if planted(Bug::CountUnheardVoter) { staying.len() } else { leader.membership.voters().count() };
    staying.iter().filter(is_ready).count() >= if is_live { staying.len() } else { voters / 2 + 1 }
}

fn hand_over<D: Disk>(leader: &Leadership<D>, leaving: Option<ReplicaId>) -> Option<MoveStep> {
    let is_fit = |&id: &ReplicaId| leader.is_caught_up(id) && Some(id) != leaving;
    let successor = leader.membership.voters().filter(is_fit).max_by_key(|&id| leader.raft.matched(id))?;
    reached("move: leadership handed over");
    Some(MoveStep::HandOver(successor))
}
