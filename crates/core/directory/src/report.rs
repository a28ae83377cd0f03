//! What a lane tells the directory about itself.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_payment::Expiry;
use tollgate_topology::{Incarnation, NodeId, Route, Timestamp, WitnessSet};

use crate::{Alarm, Traffic, extended::encode_extended};

/// One lane, during one start of its node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Below `lanes`.
    pub lane: u8,
    pub lanes: u8,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct LaneReport {
    /// The version and commit that the node runs.
    pub build: String,
    /// The memory of the whole node, not only of this lane.
    pub memory: MemoryUsage,
    /// The traffic of the whole node. It is boxed, since it is large beside the other messages.
    pub traffic: Box<Traffic>,
    /// The node's disk has what it needs of the view of this version.
    pub saved_view_version: u64,
    /// The node is handing over its leaderships, and wants no more.
    pub stopping: bool,
    /// What is wrong at the node that the directory cannot see for itself. At most one of each kind.
    pub alarms: Vec<Alarm>,
    pub wall_clock: Timestamp,
    /// The replicas of this lane, including the directory's if it is here, and any of a shard that is removed but not yet deleted.
    pub replicas: Vec<ReplicaReport>,
    /// Since format 27.
    pub disk: Option<DiskUsage>,
}

encode_extended!(
    LaneReport { build, memory, traffic, saved_view_version, [stopping], alarms, wall_clock, replicas } + disk
);

/// The disk of the whole node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiskUsage {
    pub free_bytes: u64,
    /// With less free than this, the node's shards refuse payments.
    pub reserve_bytes: u64,
    /// What a replica needs for each byte of its checkpoint. That counts its next checkpoint, or the growth of the reserve.
    pub bytes_per_checkpoint_byte: u8,
    /// The log, spool and history of an average replica.
    pub other_bytes_per_replica: u64,
}

impl DiskUsage {
    /// What the reserve gains for each byte of a checkpoint, even an unfinished one. A fixed reserve gains nothing, and a replica
    /// then needs just two checkpoints.
    pub(crate) fn reserve_per_checkpoint_byte(&self) -> u64 {
        if self.bytes_per_checkpoint_byte > 2 { u64::from(self.bytes_per_checkpoint_byte) - 1 } else { 0 }
    }
}

#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct MemoryUsage {
    pub used_bytes: u64,
    /// Zero for no limit.
    pub limit_bytes: u64,
}

impl MemoryUsage {
    /// Whether `bytes` are within `percent` of the limit.
    pub(crate) fn allows(&self, bytes: u64, percent: u64) -> bool {
        self.limit_bytes == 0 || bytes <= self.limit_bytes / 100 * percent
    }

    pub(crate) fn is_nearly_full(&self) -> bool {
        !self.allows(self.used_bytes, 85)
    }

    /// The node's shards then refuse payments that add coins.
    pub fn is_full(&self) -> bool {
        self.free_bytes() == 0
    }

    /// How much more the node may use before it is full.
    pub fn free_bytes(&self) -> u64 {
        match self.limit_bytes {
            0 => u64::MAX,
            limit_bytes => (limit_bytes / 100 * 90).saturating_sub(self.used_bytes),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaReport {
    /// The range and membership that the replica has applied. A replica that knows neither yet names no members.
    pub route: Route,
    pub state: ReplicaState,
    /// It has caught up with a leader since its node started. Its log does not
    /// hang, and it has not stopped for having another history than its group or the archive.
    pub is_dependable: bool,
    pub coins: u64,
    /// Roughly the memory that the replica takes.
    pub bytes: u64,
    /// Requests a second, lately. Only a leader's load and split points are read.
    pub load: u32,
    /// Zero for the directory, and for a shard that has never had a leader.
    pub ledger_time: Timestamp,
    /// No payment that expires below this will ever again be accepted, hold a claim or wait in the spool here. Only a
    /// leader's is read.
    pub finished_below: Expiry,
    pub horizon: Expiry,
    /// The prefix that halves its coins. Without one, the range is halved.
    pub split_by_coins: Option<u32>,
    /// The prefix that best halves its load; none unless each side gets at least a quarter. It is a slot boundary if one will do.
    pub split_by_load: Option<u32>,
    /// The voters that a leader finds too slow to lead. One that was given the leadership would hand it on.
    pub slow_voters: Vec<NodeId>,
    pub roster: Option<RosterReport>,
}

/// The last roster that a replica has applied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterReport {
    pub number: u64,
    pub witnesses: WitnessSet,
    /// The replica leads, has a chosen mark on these witnesses, and does not wait for them, nor for the archive in their stead.
    pub is_marked: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReplicaState {
    Leading,
    /// The replica follows a leader, or is standing for election.
    Following {
        /// The number of entries that it knows of and has not applied.
        lag: u64,
    },
    /// It asks its partners what it may have forgotten.
    Starting,
    /// A learner, or a voter that has fallen behind, which has received this much of a snapshot so far.
    Receiving {
        bytes: u64,
    },
}
