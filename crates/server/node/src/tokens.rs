//! Judging tokens: by the keyring, and by how sure the node is that its keyring is current.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::{BoxFuture, join_all};
use parking_lot::{RwLock, RwLockReadGuard};
use tollgate_admission::{ANYONE, Keyring, client_of, refusal_of_unknown};
use tollgate_api::{Caller, Denied, Scope};
use tollgate_directory::View;
use tollgate_lane::Tally;
use tollgate_operator::{Certainty, Tokens};
use tollgate_payment::LedgerId;
use tollgate_topology::{ClientId, GroupId, NodeId};

use crate::confirmation::Confirmation;
use crate::lanes::Lanes;
use crate::lease::{LEASE, Lease, renew_now};

pub struct Access {
    keyring: RwLock<Keyring>,
    lanes: Lanes,
    pub confirmation: Confirmation,
    pub lease: Lease,
}

impl Access {
    pub fn new(ledger: LedgerId, confirmation: Confirmation, lanes: Lanes) -> Self {
        Self { keyring: RwLock::new(Keyring::new(ledger)), lanes, confirmation, lease: Lease::default() }
    }

    pub fn keyring(&self) -> RwLockReadGuard<'_, Keyring> {
        self.keyring.read()
    }

    /// Makes the keyring agree with this view of the node's.
    pub fn update_keyring(&self, view: &View) {
        let mut keyring = self.keyring.write();
        keyring.ban(view.revoked.iter().map(client_of));
        keyring.follow(view);
    }

    pub fn ban_client(&self, client: ClientId) {
        self.keyring.write().ban([client]);
    }

    /// The error is a shard that has not logged it.
    async fn log_revocation(&self, token_sha256: [u8; 32]) -> Result<(), GroupId> {
        let view = self.confirmation.view.borrow().clone();
        let shards =
            view.shards.routes().iter().map(|it| self.lanes.revoke(client_of(&token_sha256), it.range));
        join_all(shards)
            .await
            .into_iter()
            .try_for_each(|it| it.map_err(|prefix| view.shards.route(prefix).group))
    }

    /// The revoked clients, if the node [vouches](crate::confirmation) for them.
    pub fn vouched_revocations(&self) -> Option<Tally> {
        self.lease.was_held().then(|| self.revocations())
    }

    pub fn revocations(&self) -> Tally {
        Tally::of(self.keyring().banned(), u32::MIN, u32::MAX)
    }

    /// Whether the keyring lacks no revocation that has been acknowledged.
    pub fn is_current(&self) -> bool {
        !self.are_required() || self.lease.is_held()
    }

    /// The same, by asking a shard now.
    pub async fn confirm(&self) -> bool {
        !self.are_required() || renew_now(self, &self.lanes).await
    }

    /// Whether a request should [wait for a renewal](Self::renew_if_cut_short), which is likely to come at once.
    pub fn is_cut_short(&self) -> bool {
        self.are_required() && self.lease.is_cut_short()
    }

    pub async fn renew_if_cut_short(&self) {
        if self.is_cut_short() {
            renew_now(self, &self.lanes).await;
        }
    }

    /// When the lease ends by this node's clock, in Unix microseconds.
    pub fn lease_end_us(&self) -> u64 {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        (now + self.lease.left()).as_micros() as u64
    }

    /// For how long another process may rely on what the keyring says of this token from now on.
    pub fn vouches_for(&self, token_sha256: Option<[u8; 32]>) -> Duration {
        // The other's clock may run more slowly.
        let lease = self.lease.left() * 7 / 8;
        let expiry_s =
            self.keyring().credential_by_hash(token_sha256).map_or(Some(0), |it| it.expires_unix_s);
        let next_s = || self.keyring().clocks().now().latest_s + 1;
        expiry_s.map_or(lease, |it| lease.min(Duration::from_secs(it.saturating_sub(next_s()))))
    }

    /// The token was judged when the request began, which may have been before the node heard of its revocation. If so,
    /// the retry is told that.
    pub fn can_stand_by(&self, caller: Caller) -> bool {
        !self.are_required() || self.lease.is_held() && self.keyring.read().knows(caller.client)
    }
}

/// Has every shard log the revocations whose command has failed. Each member of the directory does so.
pub async fn finish_revocations(id: NodeId, access: Arc<Access>) {
    let mut finished = BTreeSet::new();
    loop {
        tokio::time::sleep(LEASE).await;
        let view = access.confirmation.view.borrow().clone();
        if view.directory.membership.on(id).is_none() {
            continue;
        }
        for hash in view.credentials.iter().map(|it| it.token_sha256).filter(|it| view.revoked.contains(it)) {
            if !finished.contains(&hash) && access.log_revocation(hash).await.is_ok() {
                finished.insert(hash);
                tracing::info!("every shard has logged a revocation");
            }
        }
    }
}

impl Tokens for Access {
    fn are_required(&self) -> bool {
        self.confirmation.requires_tokens
    }

    fn authenticate(&self, bearer_token: Option<&str>) -> Result<Caller, Denied> {
        if !self.are_required() {
            return Ok(Caller { client: ANYONE, scopes: Scope::Admin.into() });
        }
        let authenticate = || self.keyring.read().authenticate(bearer_token);
        match (authenticate(), bearer_token) {
            (Err(Denied::Unknown), Some(token)) => {
                let refusal = refusal_of_unknown(token, || self.confirmation.is_confirmed());
                // The token may have arrived with the confirmation.
                authenticate().or(Err(refusal))
            }
            (caller, _) => caller,
        }
    }

    fn wait_until(&self, certainty: Certainty) -> BoxFuture<'_, bool> {
        Box::pin(self.confirmation.wait_until(certainty, &self.lease))
    }

    fn save_revocation(&self, version: u64) -> BoxFuture<'_, bool> {
        Box::pin(self.confirmation.save_revocation(version))
    }

    fn enforce_revocation(&self, token_sha256: [u8; 32]) -> BoxFuture<'_, Result<(), GroupId>> {
        Box::pin(async move {
            if !self.are_required() {
                return Ok(());
            }
            self.log_revocation(token_sha256).await?;
            tokio::time::sleep(LEASE).await;
            Ok(())
        })
    }
}
