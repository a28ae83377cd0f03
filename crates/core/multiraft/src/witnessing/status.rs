//! What an operator is shown of witnesses.

use std::time::Duration;

use tollgate_topology::{NodeId, Position};
use tollgate_witness_rules::{Roster, Standing, WitnessId, WitnessStart};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WitnessingStatus {
    /// The last one that this replica has applied.
    pub roster: Roster,
    /// This replica leads, and a quorum of that roster has one of its marks.
    pub is_roster_marked: bool,
    /// Set once the witnesses have for some time kept this replica from committing, or from standing for election.
    pub wait: Option<WitnessWait>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum WitnessWait {
    /// Those that answer are no quorum. If none is `silent`, too many have yet to read the archive.
    NoQuorum { silent: Vec<WitnessId> },
    /// All answer, but these have lost their disks. So a restart of another, whose disk may be old, has left no quorum.
    NewDisks(Vec<WitnessId>),
    /// A quorum answers, but late.
    Slow,
    /// They have marked this entry, and this log lacks it. The group needs a replica that has it, or a restore.
    Lacks(Position),
    /// Most of them are abandoned, so the leader must see the log of every voter. It has yet to hear from these.
    Voters(Vec<NodeId>),
    /// Most of them are abandoned, and no other voter can show that this log has forgotten nothing.
    OnlyVoter,
    /// A restore has ended this cluster.
    Retired,
}

/// How one witness has been answering one lane.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WitnessContact {
    pub id: WitnessId,
    /// The sender of the last reply, if there has been one.
    pub last: Option<(WitnessStart, Standing)>,
    /// The time since the first request after that reply.
    pub silent_for: Duration,
}
