//! Applying committed entries: the machine's own, splits, and changes of membership.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use raft::eraftpb::{ConfChange, ConfChangeType};
use tollgate_probe::reached;
use tollgate_topology::{GroupId, Incarnation, Member, Membership, NodeId, Now, ReplicaId};

use super::{Replica, State};
use crate::Machine;
use crate::disk::{Disk, Entry, Position};
use crate::io::{Io, decode, encode};

/// Longer than two elections. A child that starts blank needs a snapshot, which takes longer than a birth.
const OVERDUE_AFTER: Duration = Duration::from_millis(2500);

/// An entry that is about the group itself. It travels in the entry's context, which is otherwise empty.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Change {
    Split { at: u32 },
    AddLearner { node: NodeId, during: Incarnation, replaces: Option<ReplicaId> },
    Promote(ReplicaId),
    Remove(ReplicaId),
}

impl Change {
    pub fn of(entry: &Entry) -> Option<Self> {
        (!entry.context.is_empty()).then(|| decode(&entry.context))
    }
}

/// A group that comes into being with its state whole: a founding one, or the child of a split.
pub(crate) struct Birth<M> {
    pub group: GroupId,
    pub parent: Option<(GroupId, u64)>,
    pub state: State<M>,
    /// No earlier start of this node can have known the group, so there is nothing to rejoin.
    pub is_first: bool,
    pub should_lead: bool,
}

impl<M: Machine, D: Disk> Replica<M, D> {
    pub(super) fn propose_change(&mut self, change: Change) {
        tracing::info!(group = %self.group, ?change, "proposing");
        // A refusal is like a lost order: the planner or the next tick tries again.
        let _ = match change {
            Change::Split { .. } => self.raft.propose(encode(&change), Vec::new()),
            _ => self.raft.propose_conf_change(encode(&change), ConfChange::default()),
        };
    }

    pub(super) fn apply(&mut self, io: &mut Io<D>, entries: &[Entry]) {
        for entry in entries {
            if self.removed.is_some() {
                return;
            }
            let state = self.state.as_mut().expect("a blank replica commits nothing");
            assert_eq!(entry.index, state.applied.index + 1, "entries are applied in order");
            state.applied = Position { term: entry.term, index: entry.index };
            state.log_bytes += entry.data.len() as u64;
            io.recent_log_bytes += entry.data.len() as f64;
            match Change::of(entry) {
                Some(Change::Split { at }) => self.split(io, at),
                Some(change) => self.change_membership(io, change),
                None if entry.data.is_empty() => {}
                None => state.machine.apply(io.now, &entry.data, self.serving.is_some()),
            }
            self.raft.advance_apply_to(entry.index);
        }
        let applied = self.raft.raft.raft_log.applied;
        let copied = self.slowest_live_follower(io).unwrap_or(applied);
        self.raft.mut_store().evict(applied, copied, io.tuning.log_cache_bytes);
    }

    /// Applies all that the disk knows to be committed, so that children are born before anything else happens.
    pub fn replay(&mut self, io: &mut Io<D>) {
        while self.removed.is_none() && self.raft.has_ready() {
            let mut ready = self.raft.ready();
            let (committed, number) = (ready.take_committed_entries(), ready.number());
            self.raft.advance_append_async(ready);
            self.raft.on_persist_ready(number);
            self.apply(io, &committed);
        }
    }

    /// Notes that others have a child that this replica has yet to split off. Returns whether it has had no leader
    /// since it first heard so, and that is too long ago.
    pub fn is_child_overdue(&mut self, now: Now) -> bool {
        now > *self.child_awaited_since.get_or_insert(now) + OVERDUE_AFTER
    }

    /// If so, no earlier start of this node can have known a child that it has yet to split off.
    pub fn has_applied_all_old_entries(&self) -> bool {
        self.standing.is_news(self.raft.raft.raft_log.applied + 1)
    }

    /// For a child that was here before its birth. If it is still blank, this may be the last copy of its state.
    pub fn take_birth(&mut self, io: &mut Io<D>, birth: Birth<M>) {
        self.parent = birth.parent;
        let is_blank = self.state.is_none() && self.removed.is_none() && !self.is_installing();
        if is_blank && birth.state.membership.includes(self.id) {
            self.abandon_fetch(io);
            self.created = io.sequence;
            self.begin_anew(io, birth.state, None);
        }
    }

    /// Whether `parent` must stay able to give birth to this shard: here, until it has a checkpoint, and on
    /// other nodes, until an entry of its own shows that a majority holds it.
    pub fn pins(&self, parent: GroupId) -> bool {
        self.parent.is_some_and(|(group, born_at)| {
            group == parent
                && (self.raft.store().checkpoint.is_none() || self.raft.raft.raft_log.applied <= born_at)
        })
    }

    fn split(&mut self, io: &mut Io<D>, at: u32) {
        let state = self.state.as_ref().expect("it applies entries");
        let Some((lower, upper)) = state.range.split(at).filter(|_| !state.membership.is_moving()) else {
            return reached("split: void");
        };
        reached("split: applied");
        self.abandon_capture(io);
        let state = self.state.as_mut().expect("it applies entries");
        state.range = lower;
        self.births.push(Birth {
            group: self.group.child(at),
            parent: Some((self.group, state.applied.index)),
            state: State::new(state.machine.split(at), upper, state.membership.clone(), state.applied),
            is_first: self.standing.is_news(state.applied.index),
            should_lead: self.serving.is_some(),
        });
        self.raft.store().checkpoint_wanted.set(true);
        // A restart finds the child by replaying this entry, so the disk must know that it is committed.
        self.save(io);
        if self.serving.is_some() {
            // The child can elect no leader until the followers have split too.
            self.raft.raft.bcast_append();
        }
    }

    fn change_membership(&mut self, io: &mut Io<D>, change: Change) {
        let state = self.state.as_mut().expect("it applies entries");
        let (change_type, replica) = changed(&mut state.membership, change, state.applied);
        if change_type == ConfChangeType::AddLearnerNode {
            reached("move: a learner added");
        }
        let membership = state.membership.clone();
        self.heed(io, &membership);
        if self.removed.is_none() {
            let change = ConfChange { change_type, node_id: replica.to_raft(), ..ConfChange::default() };
            self.raft.apply_conf_change(&change).expect("the leader checked the change");
            // Otherwise a restart would bring back the old members, who may no longer have a majority.
            self.save(io);
        }
    }
}

pub(super) fn changed(
    membership: &mut Membership,
    change: Change,
    at: Position,
) -> (ConfChangeType, ReplicaId) {
    membership.version += 1;
    membership.made_by = at;
    match change {
        Change::AddLearner { node, during, replaces } => {
            let id = ReplicaId { serial: membership.version, node };
            membership.members.push(Member { id, voter: false, added_during: Some(during) });
            membership.leaving = replaces;
            (ConfChangeType::AddLearnerNode, id)
        }
        Change::Promote(id) => {
            membership.members.iter_mut().for_each(|member| member.voter |= member.id == id);
            (ConfChangeType::AddNode, id)
        }
        Change::Remove(id) => {
            membership.members.retain(|member| member.id != id);
            // Whoever went, the move is over: the group cannot spare another member.
            membership.leaving = None;
            (ConfChangeType::RemoveNode, id)
        }
        Change::Split { .. } => unreachable!("a split keeps the members"),
    }
}
