//! What the directory can ask of a group's leader.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{GroupId, IdRange, NodeId};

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
    /// has been removed: any other may come back with a copy that the group needs.
    Drop(NodeId),
    /// Hands leadership to the voter on this node.
    Lead(NodeId),
    /// Gives the IDs from this prefix on to a new shard with the same members.
    Split(u32),
}
