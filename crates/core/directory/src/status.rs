//! The cluster as an operator sees it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_topology::{ClusterFormat, Formats, GroupId, IdRange, NodeId, WitnessId};

use crate::{MemoryUsage, NodeRole, Settings, TrafficStatus, WitnessLifecycle, WitnessProfile};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct ClusterStatus {
    pub replication: u8,
    pub settings: Settings,
    pub format: ClusterFormat,
    /// The traffic of all nodes together.
    pub traffic: TrafficStatus,
    /// The nodes, except those that were removed or replaced and hold nothing any more.
    pub nodes: Vec<NodeStatus>,
    pub zones: Vec<ZoneStatus>,
    /// The node that serves the status asks them, and adds their alarms. The directory leaves this empty.
    pub witnesses: Vec<WitnessStatus>,
    pub directory: ShardStatus,
    /// In ID order.
    pub shards: Vec<ShardStatus>,
    /// The busiest active node's load divided by the mean load. On an idle cluster, it is computed from the load that
    /// each node would get. The nodes of a team with one leader each count at the team's mean.
    pub balance: f64,
    /// The moves that are under way.
    pub moves: Vec<MoveStatus>,
    /// Replicas yet to be copied, those under way included.
    pub moves_left: u32,
    /// Whether the planner has looked at the present nodes and has nothing left to do, and every shard serves and has
    /// all its replicas.
    pub settled: bool,
    pub alarms: Vec<Alarm>,
}

impl ClusterStatus {
    /// The shards, and then the directory.
    pub fn groups(&self) -> impl Iterator<Item = &ShardStatus> {
        self.shards.iter().chain([&self.directory])
    }

    /// How many groups use this witness.
    pub fn groups_of(&self, witness: WitnessId) -> usize {
        self.groups().filter(|group| group.witnesses.contains(&witness)).count()
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct WitnessStatus {
    pub id: WitnessId,
    #[serde(flatten)]
    pub profile: WitnessProfile,
    #[serde(flatten)]
    pub lifecycle: WitnessLifecycle,
    /// Whether it has just answered. If so there is a `process`, and otherwise a `trouble`.
    pub up: bool,
    pub trouble: Option<String>,
    pub process: Option<WitnessProcess>,
}

/// Counts run from the start of the process.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct WitnessProcess {
    /// Its version and commit.
    pub build: String,
    pub formats: Formats,
    /// A random number in hex, which it draws at each start.
    pub incarnation: String,
    pub uptime_s: u64,
    /// Until it has, it counts only for groups whose rosters name this start.
    pub has_read_archive: bool,
    /// How long its recent syncs took.
    pub sync_us: u64,
    pub cpu_us: u64,
    pub resident_bytes: u64,
    pub disk_written_bytes: u64,
    pub packets_sent: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub name: String,
    pub zone: String,
    pub peer_address: String,
    pub api_address: String,
    pub role: NodeRole,
    pub state: NodeState,
    /// Whether it has reported in the last few seconds.
    pub up: bool,
    pub silent_s: u64,
    /// How far its wall clock is ahead of the median node's. It is zero while the node is down.
    pub clock_offset_s: i64,
    pub replicas: u32,
    pub leaders: u32,
    /// The nodes with which it shares a group.
    pub partners: u32,
    pub coins: u64,
    /// Its shards' requests a second, counted twice where it leads.
    pub load: u64,
    /// The version and commit that it last reported.
    pub build: Option<String>,
    pub memory: MemoryUsage,
    pub traffic: TrafficStatus,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Active,
    Draining,
    /// The node holds nothing, and can be switched off.
    Drained,
    GivenUp,
    Replaced,
    Removed,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct ZoneStatus {
    pub name: String,
    pub nodes: u32,
    pub up: u32,
    pub load: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct ShardStatus {
    pub group: GroupId,
    pub range: IdRange,
    /// `None` unless some node has lately reported that it leads this group.
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    /// As its last leader reported them.
    pub witnesses: Vec<WitnessId>,
    pub coins: u64,
    pub bytes: u64,
    /// Requests a second.
    pub load: u32,
    /// Entries that its slowest follower has yet to apply.
    pub lag: u64,
    /// How far its ledger time is ahead of the median node's clock. An idle shard is a few seconds behind.
    pub time_offset_s: i64,
    /// Only the archive answers for its payments that expire below this Unix time.
    pub horizon: u32,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct MoveStatus {
    pub group: GroupId,
    /// None for a repair.
    pub from: Option<NodeId>,
    pub to: NodeId,
    pub copied_bytes: u64,
    /// An estimate.
    pub total_bytes: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Alarm {
    pub kind: AlarmKind,
    pub node: Option<NodeId>,
    pub group: Option<GroupId>,
    /// What is wrong, and what to do about it.
    pub message: String,
}

/// Ordered by severity, the most severe first.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AlarmKind {
    /// Most of a trio is down.
    NoWitnessQuorum,
    /// A group cannot commit or elect, because of what its witnesses say or because they are silent.
    AwaitingWitnesses,
    /// A replica has stopped, because its group contradicts an entry that it has committed.
    TwoHistories,
    NoLeader,
    /// The archive and a shard disagree about what was accepted.
    ArchiveMismatch,
    /// A file that a shard has archived is no longer there, or is damaged.
    ArchiveDamaged,
    /// Payments are refused, because the disk has no room for more of the spool.
    DiskNearlyFull,
    NodeDown,
    WitnessDown,
    /// The archive is missing, unwritable, damaged, another ledger's or not shared.
    ArchiveUnusable,
    /// Accepted payments have waited for the archive for too long, or its files to be read back.
    ArchiveBehind,
    MemoryNearLimit,
    UnderReplicated,
    /// Nodes cannot free old history, so their memory and disk grow.
    HorizonStuck,
    LedgerTimeWrong,
    ClockWrong,
    /// `tollgate export` is not running, or does not keep up.
    ExportBehind,
    /// A node is up, but a partner cannot reach it at its peer address. The alarm's `node` is the one that is not reached.
    PeerUnreachable,
    /// A zone lacks the memory or disk to rebuild the replicas of one of its nodes. Since format 27.
    NoRoomForRepair,
    /// Some assets' payments wait for an admin, since a restore may have given a power back. Since format 28.
    RestoreUnconfirmed,
}

impl AlarmKind {
    /// Whether some group cannot commit.
    pub fn stops_shards(self) -> bool {
        matches!(self, Self::NoWitnessQuorum | Self::AwaitingWitnesses | Self::NoLeader)
    }
}
