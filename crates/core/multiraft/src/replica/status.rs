//! What a replica says of itself.

use tollgate_topology::{GroupId, LogHash, Membership, Now, Route};

use super::{Lifecycle, Replica};
use crate::disk::Disk;
use crate::io::LogWriter;
use crate::witnessing::Contacts;
use crate::{StateMachine, WitnessingStatus};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Phase {
    /// Asks its partners what it may have forgotten, for a second at most.
    Starting,
    /// Has no state yet, or is replacing it; this much of a snapshot has arrived.
    Receiving {
        bytes: u64,
    },
    Following,
    Leading,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub group: GroupId,
    /// `None` while the replica is uninitialized.
    pub route: Option<Route>,
    pub phase: Phase,
    pub applied: u64,
    /// The term of the entry at `applied`.
    pub applied_term: u64,
    /// The hash of the log up to there.
    pub applied_hash: LogHash,
    /// For a leader, the entries that its slowest voter lacks. For a follower, those that it knows of and has not
    /// applied.
    pub lag: u64,
    /// It has applied all that some leader had at a time since this process started, has not forked, and has no annex.
    pub has_caught_up: bool,
    /// It has stopped, because it has another history than its group.
    pub has_forked: bool,
    /// It has waited for seconds for a sync of its log.
    pub is_hung: bool,
    /// `None` while the replica is uninitialized.
    pub witnessing: Option<WitnessingStatus>,
}

impl ReplicaStatus {
    /// Whether its group may count on it to make up for another replica. One that has stopped or hangs still
    /// follows its leader's term, but stores nothing.
    pub fn is_dependable(&self) -> bool {
        self.has_caught_up && !self.is_hung
    }
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub fn route(&self) -> Option<Route> {
        let state = self.state()?;
        let membership = match &self.lifecycle {
            Lifecycle::Removed { by, .. } => by.clone(),
            _ => state.membership.clone(),
        };
        Some(Route {
            group: self.group,
            range: state.range,
            membership,
            term: self.raft.term(),
            leader: self.raft.leader().map(|leader| leader.node),
        })
    }

    pub fn has_caught_up(&self) -> bool {
        self.witnessing.startup().has_caught_up() && !self.has_forked()
    }

    pub fn status(&self, now: Now, log: &LogWriter, witnesses: &Contacts) -> ReplicaStatus {
        let (applied, last_index) = (self.raft.applied_index(), self.raft.last_index());
        let phase = match self.fetcher.bytes() {
            _ if !self.has_joined() => Phase::Starting,
            Some(bytes) => Phase::Receiving { bytes },
            _ if self.state().is_none() => Phase::Receiving { bytes: 0 },
            _ if self.is_serving() => Phase::Leading,
            _ => Phase::Following,
        };
        let voters = self.membership().into_iter().flat_map(Membership::voters);
        let (known, reached) = match self.lifecycle.serving() {
            Some(_) => (last_index, voters.map(|voter| self.raft.matched(voter)).min().unwrap_or(0)),
            None => (last_index.max(self.leaders_word.commit), applied),
        };
        let lag = known.saturating_sub(reached);
        ReplicaStatus {
            group: self.group,
            route: self.route(),
            phase,
            applied,
            applied_term: self.state().map_or(0, |state| state.applied.term),
            applied_hash: self.state().map(|state| state.hash).unwrap_or_default(),
            lag,
            has_caught_up: self.has_caught_up() && self.annex.is_none(),
            has_forked: self.has_forked(),
            is_hung: self.disk_watch.is_hung(now, log.synced()),
            witnessing: self.state().map(|state| self.witnessing.status((witnesses, now), &self.raft, state)),
        }
    }
}
