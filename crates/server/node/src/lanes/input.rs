//! What a lane can be told or asked.

use tokio::sync::oneshot;
use tollgate_admission::CheckedBatch;
use tollgate_directory::{CommandOutcome, DirectoryCommand};
use tollgate_lane::{
    HomeReplica, Inspection, LaneEvent, LaneMessage, LaneStats, Op, RecordPlace, ShardReply, SpoolTail,
};
use tollgate_multiraft::disk::DiskDone;
use tollgate_payment::{Payment, PaymentId};
use tollgate_topology::{ClientId, GroupId, NodeId};

pub enum LaneInput {
    Requests(CheckedBatch),
    /// Still encoded, so that the work of decoding is spread over the lanes.
    FromPeer(tollgate_mesh::MeshMessage),
    FromLane(LaneMessage),
    Event(LaneEvent),
    Command(Box<DirectoryCommand>, oneshot::Sender<CommandOutcome>),
    Inspect(NodeId, GroupId, oneshot::Sender<Option<Inspection>>),
    Abandon(NodeId, tollgate_witness_rules::LastResort, oneshot::Sender<()>),
    ReadSpool {
        group: GroupId,
        position: u64,
        max_bytes: u64,
        reply: oneshot::Sender<Option<SpoolTail>>,
    },
    Forgotten(GroupId, Vec<Payment>, oneshot::Sender<Option<Vec<PaymentId>>>),
    AskShard(ClientId, Box<Op>, oneshot::Sender<Option<ShardReply>>),
    Stats(oneshot::Sender<LaneStats>),
    Locate(PaymentId, HomeReplica, oneshot::Sender<RecordPlace>),
}

impl LaneInput {
    pub fn is_finished_sync(&self) -> bool {
        matches!(self, Self::Event(LaneEvent::Disk(DiskDone::Logged { .. })))
    }

    /// Whether it moves a log entry towards its commit, or a follower's reply towards its client, and so should not wait for the next round.
    pub fn is_replication(&self) -> bool {
        match self {
            Self::FromPeer(message) => message.is_hurried,
            Self::Event(LaneEvent::MarkReply(_)) => true,
            _ => self.is_finished_sync(),
        }
    }
}
