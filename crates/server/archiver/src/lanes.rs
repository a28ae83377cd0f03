//! The lanes, as the archiver sees them.

use futures::future::BoxFuture;
use tollgate_archive::StreamCursor;
use tollgate_lane::{
    ArchiveAnswer, HomeReplica, LocateCaller, RecordPlace, ReplicaStats, SealOutcome, SearchPurpose,
    SpoolTail, UploadOutcome, WitnessRequest,
};
use tollgate_payment::{Payment, PaymentId};
use tollgate_topology::GroupId;

/// No method blocks. Those that return nothing report the outcome of work that a lane has handed out.
pub trait ArchivingLanes: Send + Sync {
    /// Waits while the lanes are loading.
    fn replicas(&self) -> BoxFuture<'_, Vec<ReplicaStats>>;

    /// `None` if this node has no replica of the shard, has yet to load it, or has only an uninitialized one.
    fn read_spool(&self, group: GroupId, position: u64, max_bytes: u64) -> BoxFuture<'_, Option<SpoolTail>>;

    /// Those of these accepted payments that the shard's replica here has forgotten. `None` if there is no such replica.
    fn forgotten(&self, group: GroupId, payments: Vec<Payment>) -> BoxFuture<'_, Option<Vec<PaymentId>>>;

    /// Asks a replica of the payment's home where its record is. The caller needs a timeout.
    fn locate(&self, payment: PaymentId, whom: HomeReplica) -> BoxFuture<'_, Option<RecordPlace>>;

    fn finish_upload(&self, group: GroupId, outcome: UploadOutcome);
    fn finish_seal(&self, group: GroupId, outcome: SealOutcome);
    fn finish_spool_read(&self, group: GroupId, caller: LocateCaller, place: RecordPlace);
    fn finish_cursor_search(&self, purpose: SearchPurpose, found: Option<StreamCursor>);
    fn bear_witness(&self, request: WitnessRequest);
    fn give_archive_answer(&self, lane: usize, tag: u64, answer: ArchiveAnswer);

    /// A node that cannot archive must not lead while others can.
    fn set_unfit_to_lead(&self, is_unfit: bool);
}
