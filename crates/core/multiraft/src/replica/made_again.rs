//! A shard that a replay of the archive has made again, and that may still exist on other nodes.
//!
//! The archive records splits and no moves. So a source shard that has gone back to before its split makes the new shard again,
//! on its own nodes. The first one may since have moved, and serve there without ever having lost anything. The operator has
//! accepted a loss of the source, and not of that shard.
//!
//! So this shard is *provisional* until a [round](super::release) has looked in every node's marks for it, and each *holder*, a
//! node that has some and is no member, has said that it knows of the shard on no other nodes. After a restore of the whole cluster
//! they all do. A holder that is silent is waited for, unless an operator accepts the loss of this very shard.
//!
//! A provisional shard releases nothing. Its era would outrank the first one, so it also keeps its marks, its term and the version of its
//! membership to itself, and its [lineage](super::kin) stops nobody. It gives way to any replica of the first one that it meets.

use std::collections::BTreeSet;

use tollgate_topology::{Membership, NodeId};

use super::Replica;
use crate::StateMachine;
use crate::disk::Disk;
use crate::io::HostContext;
use crate::message::MessageBody;

/// What a provisional replica knows of the nodes that may hold the first shard.
#[derive(Default)]
pub(super) struct Holders {
    /// It asks them for their lineages, which only a replica with a state can give.
    asked: BTreeSet<NodeId>,
    /// These know of the shard on no other nodes.
    former: BTreeSet<NodeId>,
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// An entry of its own that is released shows that the holders have been asked.
    pub fn is_provisional(&self) -> bool {
        self.state()
            .is_some_and(|state| state.machine.is_made_again() && self.released().index <= state.birth)
    }

    fn non_members(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        nodes.filter(|&node| self.membership().is_some_and(|own| own.on(node).is_none())).collect()
    }

    /// Returns those of the holders that a round has found for which it must still wait.
    pub(super) fn await_holders(&mut self, io: &HostContext<D>, holders: &[NodeId]) -> Vec<NodeId> {
        let awaited =
            self.non_members(holders.iter().copied().filter(|it| !self.holders.former.contains(it)));
        if !awaited.is_empty() && io.vouches.chooses(io.now, io.disk.doubts(), self.group) {
            tracing::warn!(group = %self.group, ?awaited, "giving up this shard's other replicas on the operator's word");
            return Vec::new();
        }
        self.holders.asked.extend(&awaited);
        awaited
    }

    /// Returns whether this replica is provisional, and the membership is that of the first shard. Its members may all be gone,
    /// so they are asked.
    pub(super) fn note_first_shard(&mut self, theirs: &Membership) -> bool {
        let others = if self.is_provisional() { self.non_members(theirs.nodes()) } else { Vec::new() };
        self.holders.asked.extend(&others);
        !others.is_empty()
    }

    pub(super) fn ask_holders(&mut self, io: &mut HostContext<D>) {
        if self.is_provisional() && !self.is_removed() {
            self.ask_for_lineages(io, &Vec::from_iter(self.holders.asked.iter().copied()));
        }
    }

    pub fn hear_from_holder(&mut self, node: NodeId, known: &Membership) {
        self.search.answered.insert(node);
        if self.is_provisional() && self.non_members(known.nodes()).is_empty() {
            self.holders.former.insert(node);
        }
    }

    /// For a membership that a replica has applied. Returns whether it is the first shard's. Nobody has been told of anything that
    /// this replica has, so it can be deleted at once.
    pub(super) fn give_way_to(&mut self, io: &mut HostContext<D>, theirs: &Membership) -> bool {
        let is_first_shard = self.note_first_shard(theirs);
        if is_first_shard && !self.is_removed() {
            // Only a leader finds the holders, and the first shard may have kept this replica and removed the others.
            for partner in self.other_voters() {
                io.send(partner.node, self.group, MessageBody::MembershipQuery(theirs.clone()));
            }
        }
        if is_first_shard && !self.is_removed() && theirs.has_removed(self.id) {
            tracing::warn!(group = %self.group, "this shard still exists on other nodes, so its second making is undone");
            self.retire(io);
            self.lifecycle.transition(|it| it.remove(theirs.clone()));
            self.kin.is_dispensable = true;
        }
        is_first_shard
    }
}
