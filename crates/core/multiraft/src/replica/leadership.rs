//! What a serving leader knows of its followers.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_topology::{Membership, Now, ReplicaId};

use crate::disk::Disk;
use crate::raft_node::RaftNode;
use crate::timeouts::{ALIVE_FOR, SUCCESSOR_HEARD_WITHIN};

/// A member this few entries behind the commit index counts as caught up.
pub(super) const CAUGHT_UP_ENTRIES: u64 = 64;

/// When a leader last heard from each member.
pub(super) struct Heard {
    serving_since: Now,
    last: BTreeMap<ReplicaId, Now>,
    /// The commit index at the tick before last, and at the last.
    commits: [u64; 2],
}

impl Heard {
    pub fn new(serving_since: Now) -> Self {
        Self { serving_since, last: BTreeMap::new(), commits: [0; 2] }
    }

    pub fn tick(&mut self, commit_index: u64) {
        self.commits = [self.commits[1], commit_index];
    }

    pub fn note(&mut self, member: ReplicaId, now: Now) {
        self.last.insert(member, now);
    }

    /// Counts the silence of a member that has never been heard from now on.
    pub fn expect(&mut self, member: ReplicaId, now: Now) {
        self.last.entry(member).or_insert(now);
    }
}

/// A view that changes nothing.
pub(super) struct Leadership<'a, D: Disk> {
    pub id: ReplicaId,
    pub now: Now,
    pub raft: &'a RaftNode<D>,
    pub membership: &'a Membership,
    pub heard: &'a Heard,
}

impl<D: Disk> Leadership<'_, D> {
    pub fn has_heard(&self, member: ReplicaId, within: Duration) -> bool {
        self.heard.last.get(&member).is_some_and(|&heard| self.now <= heard + within)
    }

    pub fn is_alive(&self, member: ReplicaId) -> bool {
        self.has_heard(member, ALIVE_FOR)
    }

    /// Whether the member has answered the last heartbeats, and so is unlikely to have only just died.
    pub fn is_answering(&self, member: ReplicaId) -> bool {
        self.has_heard(member, SUCCESSOR_HEARD_WITHIN)
    }

    /// Whether another member is alive, is initialized, has the last membership change, and is close behind.
    pub fn is_caught_up(&self, member: ReplicaId) -> bool {
        let matched = self.raft.matched(member);
        self.is_alive(member)
            && matched >= self.membership.made_by.index.max(1)
            && matched + CAUGHT_UP_ENTRIES >= self.raft.commit_index()
    }

    /// Whether a handover to this member would be short. The shard pauses until its successor has the whole log, so that one must be
    /// answering, and have all that was committed a tick ago.
    pub fn can_soon_succeed(&self, member: ReplicaId) -> bool {
        self.is_answering(member)
            && self.is_caught_up(member)
            && self.raft.matched(member) >= self.heard.commits[0]
    }

    pub fn followers(&self) -> impl Iterator<Item = ReplicaId> {
        self.membership.members.iter().map(|it| it.id).filter(|&id| id != self.id)
    }

    /// One that this leader has never heard is often its predecessor, which has only just gone down.
    pub fn has_been_silent(&self, member: ReplicaId, limit: Duration) -> bool {
        self.now > *self.heard.last.get(&member).unwrap_or(&self.heard.serving_since) + limit
    }

    /// The last index that all followers have stored, but for those that have been silent for `limit`.
    pub fn slowest_follower(&self, limit: Duration) -> Option<u64> {
        self.followers().filter(|&id| !self.has_been_silent(id, limit)).map(|id| self.raft.matched(id)).min()
    }

    /// Whether a majority is caught up, so that no commit waits for any other member.
    pub fn has_current_majority(&self) -> bool {
        self.has_current_majority_without(None)
    }

    /// Whether commits wait for this member.
    pub fn needs(&self, member: ReplicaId) -> bool {
        !self.has_current_majority_without(Some(member))
    }

    fn has_current_majority_without(&self, member: Option<ReplicaId>) -> bool {
        let members = self.membership;
        members.has_quorum(|node| {
            let is_current = |id| Some(id) != member && self.is_answering(id) && self.is_caught_up(id);
            node == self.id.node || members.on(node).is_some_and(|it| is_current(it.id))
        })
    }

    /// Whether a majority is alive, and needs no snapshot.
    pub fn can_commit_from_log(&self) -> bool {
        let follows = |id| self.is_alive(id) && self.raft.matched(id) >= self.raft.store().base().index;
        let members = self.membership;
        members.has_quorum(|node| node == self.id.node || members.on(node).is_some_and(|it| follows(it.id)))
    }
}
