//! The states that a replica passes through.
//!
//! ```text
//!                  split or snapshot              elected
//! Uninitialized --------------------> Following <---------> Leading
//!       |                                 |       deposed      |
//!       +-----------------------------> Removed <--------------+
//! ```
//!
//! Two other things vary independently of this, and have their own types: how far the replica has got in starting
//! ([`crate::witnessing::Startup`]), and whether it is writing a checkpoint ([`CheckpointJob`]).

use tollgate_topology::{Membership, Now};

use super::AppliedState;
use super::checkpoint::Capture;
use super::serve::Serving;
use super::snapshot::Fetch;
use crate::StateMachine;

#[derive(Default)]
pub(super) enum Lifecycle<M> {
    /// It can vote, but needs a split or a snapshot to give it a state before it can take entries.
    #[default]
    Uninitialized,
    /// It applies committed entries. This includes candidates, and a leader that is not yet ready to serve.
    Following(AppliedState<M>),
    /// It leads, has applied an entry of its own term, and serves its state machine.
    Leading(AppliedState<M>, Serving),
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
        Self::Leading(state, serving)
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

    pub fn serving_mut(&mut self) -> Option<&mut Serving> {
        if let Self::Leading(_, serving) = self { Some(serving) } else { None }
    }
}

/// What is being written to the group's next checkpoint. The disk has room for only one unfinished checkpoint.
#[derive(Default)]
pub(crate) enum CheckpointJob<M> {
    #[default]
    Idle,
    /// The replica's own state.
    Capturing(Capture),
    /// A snapshot from another replica.
    Fetching(Fetch<M>),
}

impl<M> CheckpointJob<M> {
    pub fn begin(&mut self, job: Self) {
        assert!(matches!(self, Self::Idle), "a replica writes one checkpoint at a time");
        *self = job;
    }

    pub fn capture(&self) -> Option<&Capture> {
        if let Self::Capturing(capture) = self { Some(capture) } else { None }
    }

    pub fn capture_mut(&mut self) -> Option<&mut Capture> {
        if let Self::Capturing(capture) = self { Some(capture) } else { None }
    }

    pub fn fetch(&self) -> Option<&Fetch<M>> {
        if let Self::Fetching(fetch) = self { Some(fetch) } else { None }
    }

    pub fn fetch_mut(&mut self) -> Option<&mut Fetch<M>> {
        if let Self::Fetching(fetch) = self { Some(fetch) } else { None }
    }

    /// Ends the job and returns it, if it is a capture for which `condition` holds.
    pub fn end_capture_if(&mut self, condition: impl FnOnce(&Capture) -> bool) -> Option<Capture> {
        match std::mem::take(self) {
            Self::Capturing(capture) if condition(&capture) => return Some(capture),
            other => *self = other,
        }
        None
    }

    /// Ends the job and returns it, if it is a fetch for which `condition` holds.
    pub fn end_fetch_if(&mut self, condition: impl FnOnce(&Fetch<M>) -> bool) -> Option<Fetch<M>> {
        match std::mem::take(self) {
            Self::Fetching(fetch) if condition(&fetch) => return Some(fetch),
            other => *self = other,
        }
        None
    }
}
