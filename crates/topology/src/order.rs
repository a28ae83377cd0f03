//! What the directory can ask of a group's leader.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{GroupId, IdRange, NodeId};

/// Void unless the group still has this range and membership version, so a late copy does nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub group: GroupId,
    pub range: IdRange,
    pub version: u32,
    pub step: Step,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// Adds a replica on `to`, and once it votes removes the one on `from`. From its first log entry on,
    /// the group's leaders finish or undo the move by themselves.
    Move { from: Option<NodeId>, to: NodeId },
    /// Removes the replica on a node that is given up for dead, if it is silent and the others are up to date.
    Drop(NodeId),
    /// Hands leadership to the voter on this node.
    Lead(NodeId),
    /// Gives the IDs from this prefix on to a new shard with the same members.
    Split(u32),
}
