//! The directory: who is in the cluster, who holds which IDs, and what should move next. It has the role of a placement
//! driver in other sharded stores.
//!
//! A cluster begins as a [`Genesis`]. From then on one Raft group replicates the [`Directory`]. Every lane of every
//! node runs an [`Agent`], which reports to that group's leader about once a second and is told in return what has
//! changed in the [`View`]. From the reports the leader plans splits, moves and repairs.
//!
//! None of this is on a payment's path, and no guarantee depends on it. Routes are hints, which shards check. Orders
//! are requests, which a group's own leader carries out if they still make sense.

mod agent;
mod alarms;
mod cluster;
mod command;
mod decide;
mod detours;
mod directory;
mod extended;
mod freezes;
mod genesis;
mod genesis_bytes;
mod giving_up;
mod horizon;
mod message;
mod monitor;
mod node;
mod planner;
mod report;
mod room;
mod rotations;
mod settings;
mod state;
mod status;
mod survey;
mod timeouts;
mod traffic;
mod view;
mod view_bytes;
mod witnesses;

pub use agent::{Agent, AgentEvent};
pub use command::{CommandError, CommandOutcome, CommandReply, DirectoryCommand, JoinInfo};
pub use directory::Directory;
pub use freezes::{Freezes, OrderError, OrderStep};
pub use genesis::{Genesis, LayoutError, Restored};
pub use horizon::horizon_behind;
pub use message::{AddressedMessage, DirectoryMessage};
pub use node::{NodeLifecycle, NodeProfile, NodeRecord, NodeRole};
pub use report::{DiskUsage, LaneReport, MemoryUsage, Origin, ReplicaReport, ReplicaState, RosterReport};
pub use rotations::{RotationError, RotationStep, Rotations};
pub use settings::{Credential, Settings, client_of};
pub use status::{
    Alarm, AlarmKind, ClusterStatus, MoveStatus, NodeState, NodeStatus, ShardStatus, WitnessProcess,
    WitnessStatus, ZoneStatus,
};
pub use tollgate_archive_rules::Doubts;
pub use tollgate_coins::TagKey;
pub use traffic::{BUCKETS_US, Buckets, Traffic, TrafficStatus};
pub use view::{Fact, View};
pub use witnesses::{WitnessError, WitnessLifecycle, WitnessProfile, WitnessRecord, Witnesses, machine_of};
