//! What a lane can be told or asked.

use tokio::sync::oneshot;
use tollgate_admission::CheckedBatch;
use tollgate_directory::{Alarm, CommandOutcome, DirectoryCommand, MemoryUsage, Traffic};
use tollgate_lane::{
    ArchiveAnswer, Inspection, LaneMessage, LaneStats, LocateCaller, Op, RecordPlace, SealOutcome,
    ShardReply, SpoolTail, UploadOutcome, WitnessRequest,
};
use tollgate_multiraft::disk::DiskDone;
use tollgate_payment::PaymentId;
use tollgate_topology::{ClientId, GroupId, NodeId, Slowness};

pub enum LaneInput {
    Requests(CheckedBatch),
    /// Still encoded, so that the work of decoding is spread over the lanes.
    FromPeer(tollgate_mesh::MeshMessage),
    FromLane(LaneMessage),
    MarkReply(tollgate_witness_rules::MarkReply),
    Disk(DiskDone),
    Command(Box<DirectoryCommand>, oneshot::Sender<CommandOutcome>),
    Inspect(NodeId, GroupId, oneshot::Sender<Option<Inspection>>),
    Abandon(NodeId, tollgate_witness_rules::LastResort, oneshot::Sender<()>),
    ReadSpool {
        group: GroupId,
        position: u64,
        max_bytes: u64,
        reply: oneshot::Sender<Option<SpoolTail>>,
    },
    AskShard(ClientId, Box<Op>, oneshot::Sender<Option<ShardReply>>),
    Stats(oneshot::Sender<LaneStats>),
    Memory(MemoryUsage),
    SavedViewVersion(u64),
    Traffic(Box<Traffic>),
    Uploaded(GroupId, UploadOutcome),
    Locate(PaymentId, oneshot::Sender<RecordPlace>),
    SpoolRead(LocateCaller, RecordPlace),
    Sealed(SealOutcome),
    Witnessed(WitnessRequest),
    ArchiveAnswer(u64, ArchiveAnswer),
    /// Also how many bytes this lane's snapshots may write until it is next told.
    DiskFull(bool, u64),
    Slowness(Slowness),
    UnfitToLead(bool),
    Alarms(Vec<Alarm>),
    HandOver,
}

impl LaneInput {
    /// Whether it moves a log entry towards its commit, and so should not wait for the next round.
    pub fn is_replication(&self) -> bool {
        match self {
            Self::FromPeer(message) => message.is_replication,
            Self::Disk(done) => matches!(done, DiskDone::Logged { .. }),
            Self::MarkReply(_) => true,
            _ => false,
        }
    }
}
