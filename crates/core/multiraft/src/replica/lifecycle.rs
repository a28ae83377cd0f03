//! The states that a replica passes through.
//!
//! ```text
//!                  split or snapshot              elected
//! Uninitialized --------------------> Following <---------> Leading
//!       |                                 |       deposed      |
//!       +-----------------------------> Removed <--------------+
//! ```

use tollgate_topology::{Membership, Now, ReplicaId};

use super::leadership::Leadership;
use super::serving::Serving;
use crate::StateMachine;
use crate::disk::Disk;
use crate::lineage::HistoryEnd;
use crate::raft_node::RaftNode;
use crate::state::AppliedState;

#[derive(Default)]
pub(super) enum Lifecycle<M> {
    /// It can vote, but needs a split or a snapshot to give it a state before it can take entries.
    #[default]
    Uninitialized,
    /// It applies committed entries. This includes candidates, and a leader that is not yet ready to serve.
    Following(AppliedState<M>),
    /// It leads, has applied an entry of its own term, and serves its state machine.
    Leading(AppliedState<M>, Box<Serving>),
    /// The committed membership `by` has removed it. It takes no more part in Raft, and the host will destroy it.
    Removed { by: Membership, state: Option<AppliedState<M>> },
}

impl<M: StateMachine> Lifecycle<M> {
    /// Replaces the state by the result of a transition, which consumes it.
    pub fn transition(&mut self, step: impl FnOnce(Self) -> Self) {
        *self = step(std::mem::take(self));
    }

    /// Takes the state from a split or a snapshot, in place of any earlier one.
    pub fn initialize(self, state: AppliedState<M>) -> Self {
        match self {
            Self::Uninitialized | Self::Following(_) => Self::Following(state),
            Self::Leading(..) | Self::Removed { .. } => panic!("only a follower's state is replaced"),
        }
    }

    pub fn lead(self, now: Now, serving: Serving) -> Self {
        let Self::Following(mut state) = self else { panic!("only a follower becomes leader") };
        state.machine.lead(now, true);
        Self::Leading(state, Box::new(serving))
    }

    pub fn step_down(self, now: Now) -> Self {
        let Self::Leading(mut state, _) = self else { panic!("only a leader steps down") };
        state.machine.lead(now, false);
        Self::Following(state)
    }

    pub fn remove(self, by: Membership) -> Self {
        match self {
            Self::Uninitialized => Self::Removed { by, state: None },
            Self::Following(state) => Self::Removed { by, state: Some(state) },
            Self::Leading(..) => panic!("a leader steps down before it is removed"),
            Self::Removed { .. } => panic!("a replica is removed only once"),
        }
    }

    /// Takes back a removal that has turned out to be of another history.
    pub fn reinstate(self) -> Self {
        if let Self::Removed { state: Some(state), .. } = self { Self::Following(state) } else { self }
    }

    pub fn state(&self) -> Option<&AppliedState<M>> {
        match self {
            Self::Uninitialized => None,
            Self::Following(state) | Self::Leading(state, _) => Some(state),
            Self::Removed { state, .. } => state.as_ref(),
        }
    }

    pub fn state_mut(&mut self) -> Option<&mut AppliedState<M>> {
        match self {
            Self::Uninitialized => None,
            Self::Following(state) | Self::Leading(state, _) => Some(state),
            Self::Removed { state, .. } => state.as_mut(),
        }
    }

    pub fn serving(&self) -> Option<&Serving> {
        if let Self::Leading(_, serving) = self { Some(serving) } else { None }
    }

    pub fn leadership<'a, D: Disk>(
        &'a self,
        id: ReplicaId,
        raft: &'a RaftNode<D>,
        now: Now,
    ) -> Option<Leadership<'a, D>> {
        let Self::Leading(state, serving) = self else { return None };
        Some(Leadership { id, now, raft, membership: &state.membership, heard: &serving.heard })
    }

    pub fn serving_mut(&mut self) -> Option<&mut Serving> {
        if let Self::Leading(_, serving) = self { Some(serving) } else { None }
    }
}

/// Whether the replica has met another history.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fork {
    None,
    MetByEarlierStart,
    Stopped,
}

/// How far a replica has got in making sure that the history which has removed it has all its entries.
pub(super) enum Deletion {
    AskAt(Now),
    SafeUpTo(HistoryEnd),
}
