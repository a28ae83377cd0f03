//! The operator's side of a node's API: the JSON that its routes take and give, and a client for them.
//!
//! [`Admin`] talks to one node. Any node answers for the whole cluster, and only [`Admin::stats`], [`Admin::is_ready`],
//! and [`Admin::own_alarms`] are about the node itself.

mod client;

pub use client::{Admin, Error};
pub use tollgate_admin_api::{
    AbandonWitnesses, Abandoned, AddWitness, AssetBooks, Audit, Authorities, CredentialInfo, FormatRaise,
    FreezeSummary, Issued, Issuers, LostNodes, NodeStats, OldClaimReport, RaiseSchedule, Removed, RollCall,
    Signer, Statement, WitnessList,
};
pub use tollgate_directory::{
    Alarm, AlarmKind, ClusterStatus, Doubts, MoveStatus, NodeState, NodeStatus, Settings, ShardStatus,
    TrafficStatus, WitnessLifecycle, WitnessProcess, WitnessStatus, ZoneStatus,
};
pub use tollgate_topology::Scope;
