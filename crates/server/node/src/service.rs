//! The node, as the public API sees it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{FutureExt, future::BoxFuture, stream::BoxStream};
use tokio::sync::watch;
use tollgate_admission::{Admission, TaggedRequest};
use tollgate_api::{
    Caller, Denied, LockerCall, LockerReply, RecordRead, Replier, Reservation, Service, Watermark,
};
use tollgate_archiver::feed::{self, Feed};
use tollgate_archiver::{Archiver, find_record, locate_here, read_record};
use tollgate_directory::{NodeRole, View};
use tollgate_feed::{FeedBatch, FeedError, FeedRequest};
use tollgate_lane::{Op, Read, ShardReply, Write};
use tollgate_operator::{Readiness, Tokens};
use tollgate_payment::{
    Appointment, AssetInfo, ClientRequest, Expiry, Ledger, PaymentId, PublicKey, Retry, RetryReason,
};
use tollgate_topology::{ClientId, FeedShare, Scope, Scopes};

use crate::catching_up::{NodeStage, Progress};
use crate::lanes::Lanes;
use crate::steering;
use crate::tokens::Access;

#[derive(Clone)]
pub struct PublicService {
    pub ledger: Ledger,
    pub last_lost_expiry: Expiry,
    /// Whether any restore has covered a coin.
    pub has_cover: bool,
    pub role: NodeRole,
    pub view: watch::Receiver<Arc<View>>,
    pub progress: Arc<Progress>,
    pub access: Arc<Access>,
    pub admission: Arc<Admission>,
    pub archiver: Arc<Archiver>,
    pub feed: Arc<Feed>,
    pub lanes: Lanes,
}

impl PublicService {
    fn why_not_now(&self, caller: Caller) -> Option<RetryReason> {
        match self.progress.stage() {
            _ if !self.role.validates() => Some(RetryReason::NotValidating),
            NodeStage::Loading | NodeStage::CatchingUp => Some(RetryReason::NotValidating),
            NodeStage::Waiting | NodeStage::Ready if !self.access.is_current() => {
                Some(RetryReason::NoMajority)
            }
            NodeStage::Waiting | NodeStage::Ready => {
                (!self.access.can_stand_by(caller)).then_some(RetryReason::NotValidating)
            }
            NodeStage::Stopping => Some(RetryReason::ShuttingDown),
        }
    }

    fn offer(&self, caller: Caller, mut requests: Vec<TaggedRequest>, replier: Replier) {
        if let Some(reason) = self.why_not_now(caller) {
            return self.admission.refuse(requests, Retry::new(reason, 50), &replier);
        }
        let excess = self.access.keyring().rate_limit(caller.client).and_then(|limit| {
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

    /// Charges the caller for one look-up, and returns whether it may be answered.
    fn admit_look_up(&self, caller: Caller) -> bool {
        self.charge_one(caller).is_ok() && self.why_not_now(caller).is_none()
    }

    async fn ask_shard(&self, caller: Caller, op: Op) -> Option<ShardReply> {
        self.access.renew_if_cut_short().await;
        self.admit_look_up(caller).then_some(())?;
        self.lanes.ask_shard(caller.client, op).await
    }
}

impl Service for PublicService {
    fn ledger(&self) -> Ledger {
        self.ledger
    }

    fn epoch(&self) -> u32 {
        self.feed.epoch
    }

    fn opened_us(&self) -> Option<u64> {
        Some(
            self.archiver
                .epochs()?
                .iter()
                .filter_map(|it| Some(it.opening.as_ref()?.time))
                .max()
                .unwrap_or(0),
        )
    }

    fn last_loss_us(&self) -> Option<u64> {
        Some(crate::losses::last_loss_us(self.archiver.epochs()?.iter().filter_map(|it| it.opening.as_ref())))
    }

    fn last_lost_expiry(&self) -> Expiry {
        // A payment that was still in doubt is in no hole, and may have been signed after all that are.
        match self.last_lost_expiry {
            Expiry(0) => Expiry(0),
            Expiry(last) => Expiry(last.saturating_add(self.view.borrow().settings.max_lifetime_s)),
        }
    }

    fn covered_until(&self) -> Option<Expiry> {
        if !self.has_cover {
            return Some(Expiry(0));
        }
        // The newest comes first. Its holes reach past its own time, and past any payment that it lost and that was sent again.
        let mut openings = self.archiver.epochs()?.iter().filter_map(|it| it.opening.as_ref());
        openings.find(|it| !it.cover.is_empty())?.losses.last_expiry()
    }

    fn assets(&self) -> Vec<AssetInfo> {
        let view = self.view.borrow().clone();
        let begun = view.rotations.all.iter().filter(|it| it.since_us.is_some());
        Appointment::of_each_asset(&self.ledger, begun).iter().map(Appointment::info).collect()
    }

    fn leaders(&self) -> tollgate_api::Leaders {
        let view = self.view.borrow().clone();
        steering::leaders(&view)
    }

    fn slowness_us(&self) -> u32 {
        steering::slowness_us(self.admission.meters(), Instant::now())
    }

    fn gather_us(&self) -> u32 {
        steering::pause(self.admission.meters(), Instant::now()).as_micros() as u32
    }

    fn is_alive(&self) -> bool {
        self.progress.is_alive()
    }

    fn is_starting(&self) -> bool {
        matches!(self.progress.stage(), NodeStage::Loading | NodeStage::CatchingUp)
    }

    fn are_credentials_confirmed(&self) -> bool {
        self.access.is_current()
    }

    fn await_credentials(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.access.renew_if_cut_short())
    }

    fn confirm_credentials(&self) -> BoxFuture<'_, bool> {
        Box::pin(self.access.confirm())
    }

    fn lease_end_us(&self) -> u64 {
        self.access.lease_end_us()
    }

    fn authenticate(&self, bearer_token: Option<&str>) -> Result<Caller, Denied> {
        self.access.authenticate(bearer_token)
    }

    fn is_newly_signed(&self, bearer_token: &str) -> bool {
        self.access.keyring().is_newly_signed(bearer_token)
    }

    fn record(self: Arc<Self>, client: ClientId, payment: PaymentId) -> RecordRead {
        Box::pin(find_record(self.archiver.clone(), client, payment))
    }

    fn accepted_here(&self, caller: Caller, payment: PaymentId) -> BoxFuture<'_, Option<RecordRead>> {
        Box::pin(async move {
            self.access.renew_if_cut_short().await;
            self.why_not_now(caller).is_none().then_some(())?;
            let place = locate_here(&self.archiver, caller.client, payment).await?;
            let read = read_record(self.archiver.clone(), caller.client, payment, place);
            self.access.renew_if_cut_short().await;
            self.admit_look_up(caller).then(|| read.boxed())
        })
    }

    fn watermark(&self, caller: Caller, id: PaymentId) -> BoxFuture<'_, Option<Watermark>> {
        Box::pin(async move {
            match self.ask_shard(caller, Op::Read(Read::Watermark(id))).await? {
                ShardReply::Watermark { up_to, watermark } => {
                    Some(Watermark { epoch: self.feed.epoch, last_prefix: up_to, timestamp_us: watermark.0 })
                }
                _ => None,
            }
        })
    }

    fn reserve(&self, caller: Caller, key: PaymentId, value: [u8; 32]) -> BoxFuture<'_, Option<Reservation>> {
        Box::pin(async move {
            let write = Write::Reserve { key, value, client: caller.client };
            match self.ask_shard(caller, Op::Write(write)).await? {
                ShardReply::Reserved(first) => Some(Reservation { value: first.to_vec().into() }),
                ShardReply::Expired => Some(Reservation::default()),
                _ => None,
            }
        })
    }

    fn has_rate_limit(&self, caller: Caller) -> bool {
        self.access.keyring().rate_limit(caller.client).is_some()
    }

    fn use_locker<'a>(
        &'a self,
        token: Option<&'a str>,
        call: LockerCall,
    ) -> BoxFuture<'a, Option<LockerReply>> {
        Box::pin(async move {
            self.access.renew_if_cut_short().await;
            self.authenticate(token).ok().filter(|it| self.admit_look_up(*it))?;
            crate::lockers::answer(&self.archiver, token, call).await
        })
    }

    fn visible_owners(&self, bearer_token: Option<&str>) -> Result<BTreeSet<PublicKey>, Denied> {
        match self.access.are_required() {
            true => self.access.keyring().owners(bearer_token),
            false => Ok(BTreeSet::new()),
        }
    }

    fn grant(&self, token_sha256: Option<[u8; 32]>) -> Result<(Scopes, BTreeSet<PublicKey>), Denied> {
        if !self.access.are_required() {
            return Ok((Scope::Admin.into(), BTreeSet::new()));
        }
        let keyring = self.access.keyring();
        let credential = keyring.credential_by_hash(token_sha256)?;
        Ok((credential.scopes.iter().copied().collect(), credential.owners.clone()))
    }

    fn grant_holds_for(&self, token_sha256: Option<[u8; 32]>) -> Duration {
        self.access.vouches_for(token_sha256)
    }

    fn feed_share(&self, client: ClientId) -> FeedShare {
        self.access.keyring().feed_share(client)
    }

    fn feed(
        self: Arc<Self>,
        client: ClientId,
        request: FeedRequest,
    ) -> BoxStream<'static, Result<FeedBatch, FeedError>> {
        feed::start_call(self.feed.clone(), client, request)
    }

    fn charge_one(&self, caller: Caller) -> Result<(), Retry> {
        let look_up = [(0, ClientRequest::Status(PaymentId([0; 32])))];
        let excess = self.access.keyring().rate_limit(caller.client).and_then(|limit| limit.charge(&look_up));
        excess.map_or(Ok(()), |(_, retry)| Err(retry))
    }

    fn ask(&self, caller: Caller, requests: Vec<TaggedRequest>, replier: Replier) {
        if !self.access.is_cut_short() {
            return self.offer(caller, requests, replier);
        }
        let service = self.clone();
        tokio::spawn(async move {
            service.access.renew_if_cut_short().await;
            service.offer(caller, requests, replier);
        });
    }
}
