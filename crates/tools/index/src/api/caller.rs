//! Who is asking, and about whom.
//!
//! The cluster judges every token, and says [for how long](super::grants). So a revocation holds here once it is acknowledged.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{FromRequestParts, Path};
use axum::http::{HeaderMap, StatusCode, request::Parts};
use tollgate_admission::{SignedToken, TimeSpan, refusal_of_unknown, signer_of};
use tollgate_api::{ApiError, Denied, Scope, Service, bearer_token};
use tollgate_index_store::{Account, Database, Layout, Snapshot, State};
use tollgate_payment::{Address, Asset, PublicKey};
use tollgate_process::Stopwatch;
use tollgate_proto::v1::{Access, access::Level};

use super::waiting::not_complete;
use super::{Api, database_failed, tokens, unavailable};
use crate::present::Moment;
use crate::{RETRY_AFTER, opening};

const REQUESTS_PER_TOKEN: usize = 256;

/// An extractor. A handler that takes one runs only for a token that may see the route's `{address}`.
pub(super) struct Caller {
    pub api: Arc<Api>,
    pub owner: PublicKey,
    pub token_sha256: Option<[u8; 32]>,
    /// Whether the token is the owner's own or an admin's, and not one that reads all owners.
    pub is_owner: bool,
    /// No answer is given from a database that has not reached both this epoch and this time.
    pub needed: Moment,
    /// No payment that a restore has lost had a later timestamp, if the node has said so.
    pub last_loss_us: Option<u64>,
    /// From this time on, no payment that a restore has lost can be accepted again.
    pub lost_until_us: u64,
    /// A payment up to this timestamp may have a refund that an old restore has covered.
    pub covered_until_us: u64,
    if_unknown: Denied,
    signed: Option<Arc<SignedToken>>,
}

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let bad_address = |why: String| ApiError::bad_request(why).at_field("address");
        let path = Path::<HashMap<String, String>>::from_request_parts(parts, api).await;
        let path = path.map_err(|it| bad_address(it.to_string()))?;
        let Address(owner) =
            Address::parse_or_key(&path["address"]).map_err(|it| bad_address(it.to_string()))?;
        let mut caller = Self::verified(api, &parts.headers, owner).await?;
        let access = caller.judge().await?;
        caller.last_loss_us = access.last_loss_us;
        (caller.is_owner, caller.needed) = (access.level() == Level::Owner, (access.epoch, 0));
        caller.lost_until_us = end_us(access.last_lost_expiry);
        caller.covered_until_us = covered_until_us(&access);
        Ok(caller)
    }
}

pub(super) fn covered_until_us(access: &Access) -> u64 {
    end_us(access.covered_until.unwrap_or(access.last_lost_expiry))
}

/// The end of a second. Zero stands for none.
pub(super) fn end_us(second: u32) -> u64 {
    if second == 0 { 0 } else { (u64::from(second) + 1) * 1_000_000 }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.api.tokens.end_request(self.token_sha256);
    }
}

impl Caller {
    /// Checks the token's signature, if it has one. That is done only for a key that the cluster has lately vouched for.
    async fn verified(api: &Arc<Api>, headers: &HeaderMap, owner: PublicKey) -> Result<Self, ApiError> {
        let token = bearer_token(headers);
        if let Some(key) = token.and_then(signer_of) {
            if !api.tokens.is_known(Some(key.0)) {
                Self::unjudged(api, token, None, owner)?.judge_token().await?;
            }
            api.tokens.read_clocks(&api.client).await;
        }
        Self::unjudged(api, token, api.tokens.verify(token)?, owner)
    }

    fn unjudged(
        api: &Arc<Api>,
        token: Option<&str>,
        signed: Option<Arc<SignedToken>>,
        owner: PublicKey,
    ) -> Result<Self, ApiError> {
        let token_sha256 = tokens::hash(token);
        let if_unknown = refusal_of_unknown(token.unwrap_or_default(), || true);
        let under_way = api.tokens.begin_request(token_sha256);
        let caller = Self {
            api: api.clone(),
            owner,
            token_sha256,
            is_owner: false,
            needed: (0, 0),
            last_loss_us: None,
            lost_until_us: 0,
            covered_until_us: 0,
            if_unknown,
            signed,
        };
        if under_way > REQUESTS_PER_TOKEN {
            let why = format!("a token may have {REQUESTS_PER_TOKEN} requests under way");
            return Err(
                ApiError::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", why).retry_after(RETRY_AFTER)
            );
        }
        Ok(caller)
    }

    /// For a request that names its owners in its body, which is read only for a token that was valid lately.
    /// [Judge](Self::judge_payers) each.
    pub async fn of_any_owner(api: &Arc<Api>, headers: &HeaderMap) -> Result<Self, ApiError> {
        let caller = Self::verified(api, headers, PublicKey([0; 32])).await?;
        if api.tokens.authenticate(bearer_token(headers)).is_err() {
            caller.judge_token().await?;
        }
        Ok(caller)
    }

    /// It may be for any owners.
    pub async fn judge_token(&self) -> Result<(), ApiError> {
        self.judge_for(self.owner).await.map(drop)
    }

    /// Judges the token, as must be done again after any wait.
    pub async fn judge(&self) -> Result<Access, ApiError> {
        self.judge_for(self.owner).await?.ok_or_else(|| Denied::OtherOwner.into())
    }

    /// A transfer holds the owner's coins for a while, so a token that only reads may make none.
    pub async fn judge_payers(&self, owners: Vec<PublicKey>) -> Result<Vec<Option<Access>>, ApiError> {
        let (mut judged, mut accesses) = (HashMap::new(), Vec::new());
        for &owner in &owners {
            let access = match judged.get(&owner) {
                Some(access) => *access,
                None => self.judge_for(owner).await?,
            };
            match access.map(|it| (it.may_pay, it.is_for_every_owner)) {
                Some((Some(false), _)) => return Err(Denied::ScopeMissing(Scope::Pay).into()),
                Some((None, _)) => {
                    return Err(unavailable("cluster_unavailable", "transfers need upgraded nodes"));
                }
                Some((_, true)) => return Ok(vec![access; owners.len()]),
                _ => judged.insert(owner, access),
            };
            accesses.push(access);
        }
        Ok(accesses)
    }

    /// `None` if the token is valid, but for other owners.
    async fn judge_for(&self, owner: PublicKey) -> Result<Option<Access>, ApiError> {
        let access = self.access(owner).await.map_err(cluster_failed)?;
        let is_valid = matches!(access.level(), Level::Owner | Level::Reader | Level::OtherOwner);
        self.api.tokens.note(self.token_sha256, is_valid);
        let access = match &self.signed {
            Some(signed) if is_valid => narrow(access, signed, owner, self.api.tokens.clocks.now())?,
            _ => access,
        };
        let denied = match access.level() {
            Level::Owner | Level::Reader => return Ok(Some(access)),
            Level::OtherOwner => return Ok(None),
            Level::Unknown => self.if_unknown,
            Level::Missing => Denied::Missing,
            Level::Expired => Denied::Expired,
            Level::Revoked => Denied::Revoked,
            Level::ScopeMissing => Denied::ScopeMissing(Scope::Feed),
        };
        Err(denied.into())
    }

    async fn access(&self, owner: PublicKey) -> Result<Access, tollgate_client::Error> {
        let (Api { grants, client, .. }, now) = (&*self.api, Stopwatch::start());
        if let Some(access) = grants.get(self.token_sha256, owner, Stopwatch::elapsed) {
            return Ok(access);
        }
        let access = client.lasting_access(self.token_sha256, owner).await?;
        grants.note(self.token_sha256, owner, now, access);
        Ok(access)
    }

    pub fn database_number(&self) -> usize {
        Layout::database_of(&self.owner, self.api.index.databases.len())
    }

    pub fn database(&self) -> &Database {
        &self.api.index.databases[self.database_number()]
    }

    pub fn account(&self, asset: Asset) -> Account {
        Account { owner: self.owner, asset }
    }

    /// Reads from one snapshot of the owner's money in this asset.
    pub async fn snapshot(&self, asset: Asset) -> Result<Snapshot<'_>, ApiError> {
        let snapshot = self.database().snapshot(self.account(asset)).await.map_err(database_failed)?;
        self.check(&snapshot.state, snapshot.complete_until_us).map(|()| snapshot)
    }

    /// Judges the very state from which an answer is read, since a database may go back after any wait.
    pub fn check(&self, state: &State, until_us: u64) -> Result<(), ApiError> {
        opening::check_ledger(&self.api.index, state).map_err(database_failed)?;
        self.is_served_by((state.epoch, until_us))
            .then_some(())
            .ok_or_else(|| not_complete((state.epoch, until_us)))
    }

    pub fn is_served_by(&self, (epoch, until_us): Moment) -> bool {
        epoch >= self.needed.0 && until_us >= self.needed.1
    }
}

/// What a signed token may do, given what its signer may.
fn narrow(
    mut access: Access,
    signed: &SignedToken,
    owner: PublicKey,
    now: TimeSpan,
) -> Result<Access, Denied> {
    now.check_expiry(signed.expires_unix_s)?;
    if !signed.scopes.contains(&Scope::Feed) {
        return Err(Denied::ScopeMissing(Scope::Feed));
    }
    if !signed.owners.contains(&owner) {
        access.set_level(Level::OtherOwner);
    }
    let may_pay = access.may_pay.map(|it| it && signed.scopes.contains(&Scope::Pay));
    Ok(Access { is_for_every_owner: false, may_pay, ..access })
}

pub(super) fn cluster_failed(error: tollgate_client::Error) -> ApiError {
    tracing::warn!("a request has failed: {error}");
    unavailable("cluster_unavailable", "the index cannot ask the cluster")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_does_not_say_rules_out_no_cover_unless_nothing_was_lost() {
        let said =
            [(None, 0), (None, 9), (Some(0), 9), (Some(4), 9)].map(|(covered_until, last_lost_expiry)| {
                covered_until_us(&Access { covered_until, last_lost_expiry, ..Access::default() })
            });
        assert_eq!(said, [0, 10_000_000, 0, 5_000_000]);
    }
}
