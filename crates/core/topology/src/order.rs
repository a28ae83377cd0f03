//! What the directory can ask of a group's leader.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{GroupId, IdRange, NodeId, WitnessId};

/// An order is ignored unless the group still has this range and membership version, so a late copy does
/// nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupChange {
    pub group: GroupId,
    pub range: IdRange,
    pub version: u32,
    pub step: ChangeKind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChangeKind {
    /// Adds a replica on `to`, and once it has caught up swaps it for the replica on `from`. After the move's first log
    /// entry, the group's leaders finish or undo it by themselves. If a move to `to` is already under way, that move is
    /// changed to replace `from`, provided that `from` is silent.
    Move { from: Option<NodeId>, to: NodeId },
    /// Removes a voter without a successor, if it is silent and the others are up to date. Only for a node that
    /// has been removed: any other may come back with a copy that the group needs. If the node has a learner, this undoes that move.
    Drop(NodeId),
    /// Hands leadership to the voter on this node.
    Lead(NodeId),
    /// Gives the IDs from this prefix on to a new shard with the same members.
    Split(u32),
    /// Gives the group these witnesses, once each new one has answered. It holds whatever the range and the members are,
    /// but only while the group's roster has the number `from`.
    Witnesses { from: u64, to: WitnessSet },
}

/// Up to five witnesses.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessSet([Option<WitnessId>; 5]);

impl WitnessSet {
    /// In ascending order.
    pub fn iter(self) -> impl Iterator<Item = WitnessId> + Clone {
        self.0.into_iter().flatten()
    }
}

impl FromIterator<WitnessId> for WitnessSet {
    /// # Panics
    /// If there are more than five.
    fn from_iter<I: IntoIterator<Item = WitnessId>>(ids: I) -> Self {
        let mut set = Self::default();
        for (place, id) in BTreeSet::from_iter(ids).into_iter().enumerate() {
            set.0[place] = Some(id);
        }
        set
    }
}
