//! Which accepted loss lets a replica override the marks, given that its shard may have moved away since the disk was copied.
//!
//! It may then serve on other nodes without ever having lost anything, and its rounds no longer read the marks of those that it
//! left. An operator who accepts the loss of a whole disk may not know that. So such a vouch counts for a shard only once every
//! node's marks have been searched, and each node that holds a later replica than this one knows of has answered. The answer
//! names the members that it knows, which ends this replica if the shard has left it.
//!
//! The vouch also waits for the directory's present routes. They show the era of an earlier accepted loss, even if its marks are gone.
//!
//! All this comes before the new era, which would outrank the shard where it has moved to. A vouch that names the shard waits
//! for nobody. Nor does the directory, which must start without the archive. A [provisional](super::made_again) shard has its own wait.

use std::collections::BTreeSet;

use tollgate_topology::{GroupId, Membership, NodeId, ReplicaId};

use super::Replica;
use crate::disk::Disk;
use crate::io::HostContext;
use crate::message::MessageBody;
use crate::{RoundOutcome, StateMachine};

/// The search of every node's marks that a vouch for the whole disk has begun.
#[derive(Default)]
pub(super) struct Search {
    is_wanted: bool,
    is_under_way: bool,
    has_failed: bool,
    found: Option<Vec<ReplicaId>>,
    pub answered: BTreeSet<NodeId>,
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    fn needs_search(&self, io: &HostContext<D>) -> bool {
        io.vouches.covers(io.now, io.disk.doubts(), self.group, true)
            && !io.vouches.chooses(io.now, io.disk.doubts(), self.group)
            && self.group != GroupId::DIRECTORY
            && !self.is_provisional()
    }

    /// Call it for as long as the marks refuse this replica.
    pub(super) fn may_override_marks(&mut self, io: &HostContext<D>) -> bool {
        if !self.needs_search(io) {
            return io.vouches.covers(io.now, io.disk.doubts(), self.group, true);
        }
        self.search.is_wanted = self.search.found.is_none() && !self.search.is_under_way;
        self.search.found.is_some() && self.silent_holders().is_empty() && !self.awaits_directory(io)
    }

    pub(super) fn awaits_directory(&self, io: &HostContext<D>) -> bool {
        self.needs_search(io) && io.are_routes_stale
    }

    fn silent_holders(&self) -> Vec<NodeId> {
        let (Some(found), known) = (&self.search.found, self.newest_membership()) else { return Vec::new() };
        let later = found.iter().filter(|it| known.on(it.node).is_none() && !known.has_removed(**it));
        later
            .map(|it| it.node)
            .filter(|it| *it != self.id.node && !self.search.answered.contains(it))
            .collect()
    }

    /// The nodes for which a vouch waits, if it does. There are none if the search has failed.
    pub(super) fn may_have_moved_to(&self) -> Option<Vec<NodeId>> {
        Some(self.silent_holders()).filter(|silent| !silent.is_empty() || self.search.has_failed)
    }

    pub(super) fn tick_search(&mut self, io: &mut HostContext<D>) {
        if !self.needs_search(io) {
            self.search = Search::default();
        }
        for node in self.silent_holders() {
            io.send(node, self.group, MessageBody::MembershipQuery(Membership::default()));
        }
    }

    pub fn wants_search(&self) -> bool {
        self.search.is_wanted
    }

    /// Returns whether the host's next exchange is to search for this group.
    pub fn begin_search(&mut self) -> bool {
        self.search.is_under_way = std::mem::take(&mut self.search.is_wanted);
        self.search.is_under_way
    }

    pub fn finish_search(&mut self, outcome: Option<&RoundOutcome>) {
        if std::mem::take(&mut self.search.is_under_way) {
            self.search.found = outcome.and_then(|it| it.holders.get(&self.group)).cloned();
            self.search.has_failed = self.search.found.is_none();
        }
    }
}
