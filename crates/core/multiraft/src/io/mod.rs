//! The parts that the replicas of one host share. Each owns its state, and none knows of a replica.

mod catch_up;
mod condition;
mod draws;
mod log_writer;
mod outbox;
mod pace;
mod standing;

use std::collections::BTreeSet;

use tollgate_topology::{ClusterFormat, Incarnation, NodeId, Now};

pub(crate) use self::catch_up::CatchUpPace;
pub(crate) use self::condition::{DiskRoom, NodeCondition};
pub(crate) use self::draws::Draws;
pub(crate) use self::log_writer::LogWriter;
pub(crate) use self::outbox::Outbox;
pub(crate) use self::pace::{AwaitedBy, CheckpointPace};
pub(crate) use self::standing::Standing;
pub use self::standing::Superseded;
use crate::witnessing::Contacts;

/// The host lends this to a replica for one event. Only a method of the replica that sends, or that joins more than two of these
/// parts, takes it whole. Every other function takes the parts that it needs.
pub(crate) struct HostParts {
    pub now: Now,
    pub incarnation: Incarnation,
    pub format: ClusterFormat,
    pub outbox: Outbox,
    pub log: LogWriter,
    pub witnesses: Contacts,
    pub draws: Draws,
    pub standing: Standing,
    pub condition: NodeCondition,
    pub room: DiskRoom,
    pub pace: CheckpointPace,
    pub catch_up: CatchUpPace,
    /// Whether the replicas' unapplied entries take all the memory that they may.
    pub has_long_backlogs: bool,
    /// The nodes that an operator has declared lost, and that have been silent since.
    pub lost_nodes: BTreeSet<NodeId>,
}
