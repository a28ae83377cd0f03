//! What the API needs from a node.

use std::{
    collections::BTreeSet,
    hash::{Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::mpsc;
use tollgate_feed::{FeedBatch, FeedError, FeedRequest};
use tollgate_payment::{
    AssetInfo, ClientRequest, ClientResponse, Expiry, Ledger, PaymentId, PaymentRecord, PublicKey, Retry,
    RetryReason,
};
use tollgate_proto::Tag;
use tollgate_proto::v1::LockerReply;
use tollgate_proto::v1::{Reservation, Watermark};
use tollgate_topology::{ClientId, FeedShare, Scopes};

use crate::{Caller, Denied};

/// Its methods run on the server's async threads, and must not block.
pub trait Service: Send + Sync + 'static {
    fn ledger(&self) -> Ledger;

    /// It rises with each restore.
    fn epoch(&self) -> u32 {
        0
    }

    /// The ledger's time when a restore began this epoch. `None` if the node cannot say yet.
    fn opened_us(&self) -> Option<u64> {
        None
    }

    /// No payment that a restore has lost had a later timestamp. `None` if the node cannot say yet.
    fn last_loss_us(&self) -> Option<u64> {
        None
    }

    /// No payment that a restore has lost expires later.
    fn last_lost_expiry(&self) -> Expiry {
        Expiry(0)
    }

    /// The last second whose payments may have a refund that a restore has covered. `None` if the node cannot say yet.
    fn covered_until(&self) -> Option<Expiry> {
        Some(Expiry(0))
    }

    /// The founding asset and then the registered ones, as far as the node has heard.
    fn assets(&self) -> Vec<AssetInfo> {
        vec![AssetInfo::founding(self.ledger().issuer)]
    }

    /// Who leads each range, and the teams in their grid.
    fn leaders(&self) -> crate::Leaders {
        Default::default()
    }

    /// How late the node runs, in microseconds. Each batch of answers says so, and clients choose endpoints by it.
    fn slowness_us(&self) -> u32 {
        0
    }

    /// For how long clients are asked to gather a small batch, in microseconds.
    fn gather_us(&self) -> u32 {
        0
    }

    /// False while the service is stuck, which gRPC's health check then reports.
    fn is_alive(&self) -> bool {
        true
    }

    /// Whether the node has yet to catch up after its start. It then opens no stream.
    fn is_starting(&self) -> bool {
        false
    }

    /// Called for each request, and twice a second for each open stream.
    fn authenticate(&self, bearer_token: Option<&str>) -> Result<Caller, Denied>;

    /// Whether [`authenticate`](Self::authenticate) might have to check a signature for this token.
    fn is_newly_signed(&self, _bearer_token: &str) -> bool {
        false
    }

    /// Whether the node knows that it has missed no revocation. It goes by its lease.
    fn are_credentials_confirmed(&self) -> bool {
        true
    }

    /// Waits for a renewal of the lease, if a step of the clock has just ended it.
    fn await_credentials(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Whether it has missed no revocation, by asking a shard now. Unlike a lease, that holds even if the machine has been paused with its clocks.
    fn confirm_credentials(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }

    /// Until when the credentials count as confirmed, in Unix microseconds by the node's clock.
    fn lease_end_us(&self) -> u64 {
        u64::MAX
    }

    /// The owners whose payments this token may see, in the feed or by a look-up. An empty set means all owners.
    fn visible_owners(&self, _bearer_token: Option<&str>) -> Result<BTreeSet<PublicKey>, Denied> {
        Ok(BTreeSet::new())
    }

    /// The scopes and the owners of the token that has this hash.
    fn grant(&self, _token_sha256: Option<[u8; 32]>) -> Result<(Scopes, BTreeSet<PublicKey>), Denied> {
        Err(Denied::Unknown)
    }

    /// If the token is valid after this call, it neither expires for so long, nor is a revocation of it acknowledged.
    fn grant_holds_for(&self, _token_sha256: Option<[u8; 32]>) -> Duration {
        Duration::ZERO
    }

    fn feed_share(&self, _client: ClientId) -> FeedShare {
        FeedShare::Ordinary
    }

    /// The batches that follow the request's cursor. They must be made no faster than they are taken.
    fn feed(
        self: Arc<Self>,
        _client: ClientId,
        _request: FeedRequest,
    ) -> BoxStream<'static, Result<FeedBatch, FeedError>> {
        Box::pin(futures::stream::iter([Err(FeedError::Unavailable("this server has no feed".into()))]))
    }

    /// Each request must get exactly one answer, within seconds, even if that is "retry". Tags are the
    /// client's and may repeat. A submission's bytes count against its stream until they are dropped.
    fn ask(&self, caller: Caller, requests: Vec<(Tag, ClientRequest<Bytes>)>, replier: Replier);

    /// Charges the least cost to the caller's rate limit, for a request that does not go through [`ask`](Self::ask).
    fn charge_one(&self, _caller: Caller) -> Result<(), Retry> {
        Ok(())
    }

    /// The watermark of the shard that has this ID, as of some moment during the call. `None` means "retry".
    fn watermark(&self, _caller: Caller, _id: PaymentId) -> BoxFuture<'_, Option<Watermark>> {
        Box::pin(async { None })
    }

    /// Gives the key this value, unless it has one or has expired. `None` means "retry".
    fn reserve(
        &self,
        _caller: Caller,
        _key: PaymentId,
        _value: [u8; 32],
    ) -> BoxFuture<'_, Option<Reservation>> {
        Box::pin(async { None })
    }

    fn has_rate_limit(&self, _caller: Caller) -> bool {
        false
    }

    /// Uses this token's locker in the archive. `None` means "retry".
    fn use_locker<'a>(
        &'a self,
        _token: Option<&'a str>,
        _call: LockerCall,
    ) -> BoxFuture<'a, Option<LockerReply>> {
        Box::pin(async { None })
    }

    /// Finds a payment that is known to be accepted.
    fn record(self: Arc<Self>, _client: ClientId, _payment: PaymentId) -> RecordRead {
        Box::pin(async { Err(RetryReason::ArchiveUnavailable) })
    }

    /// The same read, if this node knows by itself that the payment is accepted. It then counts as a look-up.
    /// `None` says nothing of the payment, and leaves any refusal to a status query.
    fn accepted_here(&self, _caller: Caller, _payment: PaymentId) -> BoxFuture<'_, Option<RecordRead>> {
        Box::pin(async { None })
    }
}

/// The actions of `UseLocker`, which `tollgate.proto` describes.
pub enum LockerCall {
    List { from: u128 },
    Get { key: u128 },
    Put { key: u128, value: Bytes, seen: Vec<Bytes> },
    Read { marks: Vec<[u8; 40]>, waits_for_all: bool },
    Append { marks: Vec<[u8; 40]>, value: Bytes, waits_for_all: bool },
}

/// Gives a whole payment within seconds, or says why it cannot be read now.
pub type RecordRead = BoxFuture<'static, Result<PaymentRecord, RetryReason>>;

/// Takes answers back to one stream or request, from any thread. Clones are equal, and hash alike.
#[derive(Debug, Clone)]
pub struct Replier(Arc<Destination>);

type Answers = Vec<(Tag, ClientResponse)>;

#[derive(Debug)]
enum Destination {
    Stream(mpsc::UnboundedSender<Answers>),
    SingleCall(mpsc::UnboundedSender<Answers>),
    BatchCall(mpsc::UnboundedSender<Answers>),
    /// Each unanswered request's own tag and replier, under the tag that it was given here.
    Joint(Mutex<Slab<(Tag, Replier)>>),
}

impl Replier {
    /// The channel needs no bound of its own, since it holds at most one response for each admitted request.
    pub fn channel() -> (Self, mpsc::UnboundedReceiver<Answers>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(Arc::new(Destination::Stream(sender))), receiver)
    }

    /// The same for a call that makes only one request.
    pub fn single_call() -> (Self, mpsc::UnboundedReceiver<Answers>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(Arc::new(Destination::SingleCall(sender))), receiver)
    }

    /// The same for a call that makes several requests at once, and no more after those.
    pub fn batch_call() -> (Self, mpsc::UnboundedReceiver<Answers>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(Arc::new(Destination::BatchCall(sender))), receiver)
    }

    /// Never blocks. Answers to a client that has left are dropped.
    pub fn send(&self, answers: Answers) {
        match &*self.0 {
            _ if answers.is_empty() => {}
            Destination::Stream(sender)
            | Destination::SingleCall(sender)
            | Destination::BatchCall(sender) => _ = sender.send(answers),
            Destination::Joint(calls) => {
                let take = |(place, answer): (Tag, _)| (calls.lock().remove(place as usize), answer);
                let answers = Vec::from_iter(answers.into_iter().map(take));
                for run in answers.chunk_by(|((_, one), _), ((_, other), _)| one == other) {
                    run[0].0.1.send(run.iter().map(|&((tag, _), answer)| (tag, answer)).collect());
                }
            }
        }
    }
}

/// Makes one stream of a client's single calls, and another of its batches, so that a node can tell when together they are
/// a flood. They are two, so that a single call does not wait behind a large batch.
pub struct JointStreams {
    single_calls: Replier,
    batch_calls: Replier,
}

impl Default for JointStreams {
    fn default() -> Self {
        let joint = || Replier(Arc::new(Destination::Joint(Mutex::default())));
        Self { single_calls: joint(), batch_calls: joint() }
    }
}

impl JointStreams {
    /// The replier through which to answer the requests. Those of a call get new tags, and a joint replier.
    pub fn join(&self, replier: &Replier, requests: &mut [(Tag, ClientRequest<Bytes>)]) -> Replier {
        let joint = match *replier.0 {
            Destination::SingleCall(_) => &self.single_calls,
            Destination::BatchCall(_) => &self.batch_calls,
            Destination::Stream(_) | Destination::Joint(_) => return replier.clone(),
        };
        let Destination::Joint(calls) = &*joint.0 else { unreachable!("both were made so") };
        for (tag, _) in requests {
            *tag = calls.lock().insert((*tag, replier.clone())) as Tag;
        }
        joint.clone()
    }
}

impl PartialEq for Replier {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Replier {}

impl Hash for Replier {
    fn hash<H: Hasher>(&self, state: &mut H) {
        Arc::as_ptr(&self.0).hash(state);
    }
}

impl dyn Service {
    /// One answer for each request, in order.
    pub(crate) async fn ask_all(
        &self,
        caller: Caller,
        requests: Vec<ClientRequest<Bytes>>,
    ) -> Vec<ClientResponse> {
        // This is the response if the node stops and drops a request without answering it.
        let stopped = Retry::new(RetryReason::ShuttingDown, 100);
        let mut answers: Vec<ClientResponse> =
            requests.iter().map(|request| request.deferred(stopped)).collect();

        let (replier, mut replies) =
            if requests.len() == 1 { Replier::single_call() } else { Replier::batch_call() };
        self.ask(caller, (0..).zip(requests).collect(), replier);
        let mut unanswered = answers.len();
        while unanswered > 0
            && let Some(reply) = replies.recv().await
        {
            unanswered -= reply.len();
            reply.into_iter().for_each(|(tag, answer)| answers[tag as usize] = answer);
        }
        answers
    }

    pub(crate) async fn ask_one(&self, caller: Caller, request: ClientRequest<Bytes>) -> ClientResponse {
        self.ask_all(caller, vec![request]).await[0]
    }
}
