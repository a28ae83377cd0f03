//! What a lane asks of the world.

use tollgate_directory::CommandOutcome;
use tollgate_ledger::{ShardReply, Upload};
use tollgate_multiraft::{Superseded, disk::ExpiredRows};
use tollgate_payment::{ClientResponse, CoinId, PaymentId};
use tollgate_topology::{ClientId, GroupId, NodeId};
use tollgate_trace::Span;
use tollgate_witness_rules::{MarkRequest, WitnessId};

#[cfg(doc)]
use crate::LaneEvent;
use crate::{CursorSearch, Inspection, LaneMessage, RecordPlace, SpoolRead, WitnessRequest};

/// [`Lane::poll`](super::Lane::poll) appends to it, and the caller drains it. What payments cause comes in batches of its own.
#[derive(Debug, Default)]
pub struct LaneOutput {
    /// Messages to send. Some may be for another lane of this same node.
    pub messages: Vec<(NodeId, LaneMessage)>,
    /// At most one for each witness in each poll. Commits wait for them, so send them at once, or else drop them.
    pub mark_requests: Vec<(WitnessId, MarkRequest)>,
    pub responses: Vec<(u64, ClientResponse)>,
    /// Coins that a payment wanted and found spent, each with its spender.
    pub contested: Vec<(CoinId, PaymentId)>,
    /// The spans of sampled payments that have ended.
    pub spans: Vec<Span>,
    pub effects: Vec<LaneEffect>,
    /// Another process has taken this node's place. This one must end, and act on nothing else here.
    pub superseded: Option<Superseded>,
}

/// A `u64` that comes first is a tag, which pairs a question with its answer.
#[derive(Debug)]
pub enum LaneEffect {
    /// It must be answered by one [`LaneEvent::Uploaded`], however long that takes.
    Upload(GroupId, Upload),
    /// It must be answered by one [`LaneEvent::Sealed`].
    Seal(ExpiredRows),
    /// A file to look for in the archive. Answer with [`LaneEvent::Witnessed`] if it is there.
    Witness(WitnessRequest),
    /// A payment below the horizon. It must be answered by one [`LaneEvent::ArchiveAnswer`].
    QueryArchive(u64, ClientId, PaymentId),
    /// To be done on another thread, and answered by [`LaneEvent::SpoolRead`].
    ReadSpool(SpoolRead),
    /// It must be answered by one [`LaneEvent::CursorFound`].
    FindCursor(Box<CursorSearch>),
    /// The other voters did not find a file that this node has written.
    LackedWitnesses,
    ViewChanged,

    Outcome(u64, Box<CommandOutcome>),
    /// See [`tollgate_validator::ValidatorOutput::shard_replies`].
    ShardReply(u64, Option<ShardReply>),
    /// `None` if the node has no such replica, or only an uninitialized one.
    Inspected(u64, Option<Box<Inspection>>),
    Located(u64, RecordPlace),
    Abandoned(u64),
    /// An operator has declared these nodes lost. It is answered by [`crate::LaneEvent::Rebuild`], once the archive has been read.
    PrepareRebuild(Vec<tollgate_topology::NodeId>),
}
