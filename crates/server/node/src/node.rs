//! The state that a node's threads share, and the node's implementations of the API's and the mesh's traits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use parking_lot::RwLock;
use tokio::sync::watch;
use tollgate_api::{Caller, Denied, Replier, Scope, Service};
use tollgate_archive::Probe;
use tollgate_directory::View;
use tollgate_feed::{FeedBatch, FeedError, FeedRequest};
use tollgate_lane::LaneStats;
use tollgate_mesh::{Handler, Mesh, MeshMessage};
use tollgate_payment::{Ledger, PaymentId, PaymentRecord, PublicKey, Retry, RetryReason};
use tollgate_pki::Identity;
use tollgate_storage::Storage;
use tollgate_topology::{ClientId, Incarnation, NodeId};

use crate::access::{ANYONE, Keyring, refusal_of_unknown};
use crate::admission::{Admission, TaggedRequest};
use crate::archive::NodeArchive;
use crate::confirmation::{self, Confirmation};
use crate::feed::{self, NodeFeed, SpoolQuery};
use crate::lanes::Responses;
use crate::peer_views::{self, ViewQuery};
use crate::restartable::sound_replicas;
use crate::traces::RecentSpans;
use crate::{
    backpressure::Backpressure, config::NodeConfig, join, lanes::Lanes, meters::Meters, spent::SpentCoins,
};

pub struct Node {
    pub config: NodeConfig,
    pub id: NodeId,
    pub incarnation: Incarnation,
    pub ledger: Ledger,
    pub replication: u8,
    /// The zero of the lanes' clock.
    pub started: Instant,
    pub memory_limit_bytes: u64,
    pub stage: RwLock<NodeStage>,
    pub view: watch::Sender<Arc<View>>,
    pub identity: Identity,
    pub keyring: RwLock<Keyring>,
    pub confirmation: Confirmation,
    /// Set once another node has answered the search for the directory.
    pub has_compared_views: OnceLock<()>,
    /// Whether the directory was answering every lane when the search for it last looked.
    pub hears_directory: AtomicBool,
    /// Addresses from peers whose views this node cannot take. They count for nodes that its own lacks, until the directory answers.
    pub hinted_addresses: RwLock<BTreeMap<NodeId, String>>,
    pub admission: Admission,
    pub spent: RwLock<SpentCoins>,
    pub backpressure: RwLock<Backpressure>,
    pub lanes: Lanes,
    pub responses: Responses,
    pub mesh: Mesh,
    pub storage: Storage,
    pub archive: Arc<NodeArchive>,
    pub feed: NodeFeed,
    pub meters: Arc<Meters>,
    pub spans: RecentSpans,
}

/// The stage of a node's life cycle. It only moves forward.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NodeStage {
    /// Its lanes are reading their replicas from disk.
    Loading,
    /// Its lanes are applying what they missed, and a payment would wait behind that at every step.
    CatchingUp,
    /// It validates payments, but some of its replicas wait for other nodes.
    Waiting,
    /// All of its replicas have caught up. It then stays ready whatever happens to other nodes. Otherwise one
    /// failing shard would make a load balancer remove every node.
    Ready,
    Stopping,
}

impl Node {
    pub fn stage(&self) -> NodeStage {
        *self.stage.read()
    }

    /// Each lane has a view of its own, and so do other nodes. This node's is the newest that it has seen, unless former
    /// members of the directory made that.
    pub fn publish_view(&self, view: &View) {
        self.view.send_if_modified(|known| {
            if view.version <= known.version || !view.provenance.may_replace(&known.provenance) {
                return add_revocations(known, &view.revoked);
            }
            let older = std::mem::replace(known, Arc::new(view.clone()));
            add_revocations(known, &older.revoked);
            true
        });
    }

    /// Makes the keyring agree with this view of the node's.
    pub fn update_keyring(&self, view: &View) {
        let mut keyring = self.keyring.write();
        // After a restore, the saved credentials may have no admin but one that has since been revoked.
        if !self.config.trust_saved_credentials {
            keyring.ban(view.revoked.iter().copied());
        }
        keyring.follow(view);
    }

    /// Takes the revocations of a view that is not taken itself.
    pub fn publish_revocations(&self, hashes: &BTreeSet<[u8; 32]>) {
        self.view.send_if_modified(|known| add_revocations(known, hashes));
    }

    /// Empty while the lanes are loading, since they could not respond.
    pub async fn lane_stats(&self) -> LaneStats {
        if self.stage() == NodeStage::Loading { LaneStats::default() } else { self.lanes.stats().await }
    }

    /// Whether it has joined in the place of a lost disk, and some group has yet to make up for that.
    pub fn is_being_rebuilt(&self) -> bool {
        let (view, name) = (self.view.borrow().clone(), self.identity.certificate().name);
        let is_lost = |id| id != self.id && view.node(id).is_some_and(|it| it.profile.name == name);
        let is_short =
            |voters: Vec<NodeId>| voters.len() < self.replication.into() || voters.into_iter().any(is_lost);
        view.nodes.iter().any(|it| is_lost(it.id))
            && view.routes().any(|route| is_short(route.membership.voters().map(|it| it.node).collect()))
    }

    /// The token was judged when the request began, which may have been before the node heard of its revocation. If so,
    /// the retry is told that.
    fn can_stand_by(&self, caller: Caller) -> bool {
        !self.config.secure
            || confirmation::has_tried(self)
                && self.keyring.read().knows(caller.client)
                && !self.is_in_dispute(caller)
    }

    /// Whether a peer's history of the directory lacks the token, and the directory's voters have not confirmed this node's.
    fn is_in_dispute(&self, caller: Caller) -> bool {
        let is_disputed = self.keyring.read().is_disputed(caller.client);
        is_disputed && !confirmation::is_confirmed(self)
    }

    fn why_not_now(&self, caller: Caller) -> Option<RetryReason> {
        match self.stage() {
            _ if !self.config.role.validates() => Some(RetryReason::NotValidating),
            NodeStage::Loading | NodeStage::CatchingUp => Some(RetryReason::NotValidating),
            NodeStage::Waiting | NodeStage::Ready => {
                (!self.can_stand_by(caller)).then_some(RetryReason::NotValidating)
            }
            NodeStage::Stopping => Some(RetryReason::ShuttingDown),
        }
    }
}

impl Service for Node {
    fn ledger(&self) -> Ledger {
        self.ledger
    }

    fn leaders(&self) -> Vec<(u32, Option<String>)> {
        let view = self.view.borrow().clone();
        let url = |leader| {
            let profile = &view.node(leader)?.profile;
            profile.role.validates().then(|| profile.api_address.clone())
        };
        view.shards
            .routes()
            .iter()
            .map(|route| (route.range.first, route.serving_node().and_then(url)))
            .collect()
    }

    fn slowness_us(&self) -> u32 {
        self.meters.slowness_us.load(Relaxed)
    }

    fn is_starting(&self) -> bool {
        matches!(self.stage(), NodeStage::Loading | NodeStage::CatchingUp) || !confirmation::has_tried(self)
    }

    fn are_credentials_confirmed(&self) -> bool {
        confirmation::is_confirmed(self)
    }

    fn authenticate(&self, bearer_token: Option<&str>) -> Result<Caller, Denied> {
        if !self.config.secure {
            return Ok(Caller { client: ANYONE, scopes: Scope::Admin.into() });
        }
        let authenticate = || self.keyring.read().authenticate(bearer_token);
        match (authenticate(), bearer_token) {
            (Err(Denied::Unknown), Some(token)) => {
                let refusal = refusal_of_unknown(token, || confirmation::is_confirmed(self));
                // The token may have arrived with the confirmation.
                authenticate().or(Err(refusal))
            }
            (Ok(caller), _) if self.is_in_dispute(caller) => Err(Denied::Unconfirmed),
            (caller, _) => caller,
        }
    }

    fn record(
        self: Arc<Self>,
        client: ClientId,
        payment: PaymentId,
    ) -> BoxFuture<'static, Option<PaymentRecord>> {
        Box::pin(crate::archive::find_record(self, client, payment))
    }

    fn visible_owners(&self, bearer_token: Option<&str>) -> Result<BTreeSet<PublicKey>, Denied> {
        match self.config.secure {
            true => self.keyring.read().credential(bearer_token).map(|credential| credential.owners.clone()),
            false => Ok(BTreeSet::new()),
        }
    }

    fn feed(
        self: Arc<Self>,
        client: ClientId,
        request: FeedRequest,
    ) -> BoxStream<'static, Result<FeedBatch, FeedError>> {
        feed::start_call(self, client, request)
    }

    fn ask(&self, caller: Caller, mut requests: Vec<TaggedRequest>, replier: Replier) {
        if let Some(reason) = self.why_not_now(caller) {
            return self.admission.refuse(requests, Retry::new(reason, 50), &replier);
        }
        let excess = self.keyring.read().rate_limit(caller.client).and_then(|limit| {
            // Look-ups are charged first, so that they are refused last.
            requests.sort_by_key(|(_, request)| !request.is_look_up());
            limit.charge(&requests)
        });
        if let Some((allowed, retry)) = excess {
            self.admission.refuse(requests.split_off(allowed), retry, &replier);
        }
        if !requests.is_empty() {
            self.admission.offer(Instant::now(), caller.client, requests, &replier);
        }
    }
}

/// What one node may ask of another without a link.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum PeerCall {
    Join(join::JoinRequest),
    /// The number of a store of the archive, and what the caller has left in it.
    CheckProbe(u32, Option<Probe>),
    SoundReplicas,
    ReadSpool(SpoolQuery),
    View(ViewQuery),
}

pub struct PeerHandler {
    pub lanes: Lanes,
    pub archive: Arc<NodeArchive>,
    /// Set just after the mesh has started, since the node holds the mesh.
    pub node: OnceLock<Arc<Node>>,
}

impl Handler for PeerHandler {
    fn deliver(&self, messages: std::vec::Drain<'_, MeshMessage>) {
        self.lanes.post_from_peers(messages);
    }

    fn answer(&self, caller: String, request: Bytes) -> BoxFuture<'_, Vec<u8>> {
        Box::pin(async move {
            match borsh::from_slice(&request) {
                Ok(PeerCall::Join(request)) => join::answer(&self.lanes, &caller, request).await,
                Ok(PeerCall::CheckProbe(store, probe)) => {
                    borsh::to_vec(&self.archive.sees(store, probe).await).expect("a vector takes any bytes")
                }
                Ok(PeerCall::SoundReplicas) => match self.node.get() {
                    Some(node) => {
                        borsh::to_vec(&sound_replicas(node).await).expect("a vector takes any bytes")
                    }
                    None => Vec::new(),
                },
                Ok(PeerCall::ReadSpool(query)) => match self.node.get() {
                    Some(node) => feed::answer_peer(node.clone(), query).await,
                    None => Vec::new(),
                },
                Ok(PeerCall::View(query)) => {
                    let answer = self.node.get().and_then(|node| peer_views::answer(node, &query));
                    borsh::to_vec(&answer).expect("a vector takes any bytes")
                }
                Err(_) => Vec::new(),
            }
        })
    }
}

/// Returns whether any was new.
fn add_revocations(view: &mut Arc<View>, hashes: &BTreeSet<[u8; 32]>) -> bool {
    let has_news = !hashes.is_subset(&view.revoked);
    if has_news {
        Arc::make_mut(view).revoked.extend(hashes);
    }
    has_news
}
