//! Who is calling, and whether their credential has the scope that the call needs.

use std::{sync::Arc, time::Duration};

use axum::Router;
use axum::extract::{FromRequestParts, Request};
use axum::http::{HeaderMap, StatusCode, header::AUTHORIZATION, request::Parts};
use axum::middleware::map_request;
use thiserror::Error;
use tollgate_payment::PublicKey;
use tollgate_proto::v1::{Access, access::Level};
use tollgate_topology::{ClientId, Scope, Scopes};

use crate::{ApiError, Service, body::read_body};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Caller {
    pub client: ClientId,
    pub scopes: Scopes,
}

/// An extractor. A handler that takes one runs only for a credential with the `pay` scope.
pub(crate) struct Payer(pub Caller);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Error)]
pub enum Denied {
    #[error("this call needs a credential: send `Authorization: Bearer <token>`")]
    Missing,
    #[error("this cluster does not know the credential")]
    Unknown,
    #[error("the credential has expired")]
    Expired,
    #[error("the credential has been revoked")]
    Revoked,
    #[error("the signed token is not valid: {0}")]
    Invalid(&'static str),
    #[error("the token's signature is not that of the key which it names")]
    Forged,
    #[error("this call needs a credential with the `{0}` scope")]
    ScopeMissing(Scope),
    #[error("the credential may see only the payments of some owners, and this is none of them")]
    OtherOwner,
    /// Unlike the others, this says nothing against the credential, and is worth a retry.
    #[error(
        "this node cannot tell whether the credential has been revoked, until it reaches a shard or most of the directory's members"
    )]
    Unconfirmed,
    /// This too is worth a retry.
    #[error("this node has not heard of the credential, which may be too new for it")]
    NotYetKnown,
    /// And so is this.
    #[error("too many new tokens of this signer have come within a second")]
    TooManyNewTokens,
    /// And this, at another machine.
    #[error(
        "this machine cannot tell whether the credential is in date, since other clocks do not bear out its own"
    )]
    ClockInDoubt,
}

impl From<Denied> for ApiError {
    fn from(denied: Denied) -> Self {
        let code = match denied {
            Denied::Missing => "credential_missing",
            Denied::Unknown => "credential_unknown",
            Denied::Expired => "credential_expired",
            Denied::Revoked => "credential_revoked",
            Denied::Invalid(_) | Denied::Forged => "credential_invalid",
            Denied::TooManyNewTokens => return Self::rate_limited(&denied.to_string()),
            Denied::NotYetKnown => {
                let error = Self::new(StatusCode::SERVICE_UNAVAILABLE, "credential_too_new", denied);
                return error.retry_after(Duration::from_millis(250));
            }
            Denied::Unconfirmed => {
                let error = Self::new(StatusCode::SERVICE_UNAVAILABLE, "directory_unavailable", denied);
                return error.retry_after(Duration::from_secs(1));
            }
            Denied::ClockInDoubt => {
                let error = Self::new(StatusCode::SERVICE_UNAVAILABLE, "clock_in_doubt", denied);
                return error.retry_after(Duration::from_millis(250));
            }
            Denied::ScopeMissing(_) => return Self::new(StatusCode::FORBIDDEN, "scope_missing", denied),
            Denied::OtherOwner => return Self::new(StatusCode::FORBIDDEN, "other_owner", denied),
        };
        Self::new(StatusCode::UNAUTHORIZED, code, denied)
    }
}

impl From<Denied> for tonic::Status {
    fn from(denied: Denied) -> Self {
        match denied {
            Denied::ScopeMissing(_) | Denied::OtherOwner => Self::permission_denied(denied.to_string()),
            Denied::Unconfirmed | Denied::NotYetKnown | Denied::TooManyNewTokens | Denied::ClockInDoubt => {
                Self::unavailable(denied.to_string())
            }
            _ => Self::unauthenticated(denied.to_string()),
        }
    }
}

pub fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

impl dyn Service {
    pub(crate) fn authorize(&self, token: Option<&str>, scope: Scope) -> Result<Caller, Denied> {
        let caller = self.authenticate(token)?;
        if caller.scopes.allows(scope) { Ok(caller) } else { Err(Denied::ScopeMissing(scope)) }
    }

    /// For a call that no shard sees, and which a revoked token must not be answered even at a node that is out of date.
    pub(crate) fn authorize_reader(&self, token: Option<&str>, scope: Scope) -> Result<Caller, Denied> {
        // In this order, the credentials that judge the token are at least as new as those that were confirmed.
        let is_confirmed = self.are_credentials_confirmed();
        let caller = self.authorize(token, scope)?;
        if is_confirmed { Ok(caller) } else { Err(Denied::Unconfirmed) }
    }

    /// For a call that shows whole payments. It waits for a shard's word that the token has not been revoked.
    pub(crate) async fn confirm_reader(&self, token: Option<&str>, scope: Scope) -> Result<Caller, Denied> {
        self.await_credentials().await;
        self.authorize_reader(token, scope)?;
        if self.confirm_credentials().await { self.authorize(token, scope) } else { Err(Denied::Unconfirmed) }
    }

    /// What the token with this hash may see of an owner. Only somebody who may see that owner is told.
    pub(crate) async fn access(
        &self,
        asker: Option<&str>,
        token_sha256: Option<[u8; 32]>,
        owner: PublicKey,
    ) -> Result<Access, Denied> {
        // In this order, the credentials that judge the token are at least as new as those that are vouched for.
        let holds_for_ms = self.grant_holds_for(token_sha256).as_millis() as u32;
        self.confirm_reader(asker, Scope::Feed).await?;
        let visible = self.visible_owners(asker)?;
        if !visible.is_empty() && !visible.contains(&owner) {
            return Err(Denied::OtherOwner);
        }
        let grant = self.grant(token_sha256);
        let is_for_every_owner =
            visible.is_empty() && grant.as_ref().is_ok_and(|(_, owners)| owners.is_empty());
        let may_pay = Some(grant.as_ref().is_ok_and(|(scopes, _)| scopes.allows(Scope::Pay)));
        let level = match grant {
            Ok((scopes, _)) if !scopes.allows(Scope::Feed) => Level::ScopeMissing,
            Ok((_, owners)) if owners.contains(&owner) => Level::Owner,
            Ok((_, owners)) if !owners.is_empty() => Level::OtherOwner,
            // A signer speaks for each owner, as does an admin.
            Ok((scopes, _)) if scopes.allows(Scope::Sign) => Level::Owner,
            Ok(_) => Level::Reader,
            Err(Denied::Missing) => Level::Missing,
            Err(Denied::Expired) => Level::Expired,
            Err(Denied::Revoked) => Level::Revoked,
            Err(Denied::ClockInDoubt) => return Err(Denied::ClockInDoubt),
            Err(_) => Level::Unknown,
        };
        Ok(Access {
            level: level.into(),
            holds_for_ms,
            is_for_every_owner,
            epoch: self.epoch(),
            may_pay,
            opened_us: self.opened_us(),
            last_loss_us: self.last_loss_us(),
            last_lost_expiry: self.last_lost_expiry().0,
            covered_until: self.covered_until().map(|it| it.0),
        })
    }
}

/// Makes every one of these routes need a credential with the scope. It is judged before the body is read, and again after
/// that, since the sender can hold the body back until the credential has expired or been revoked.
pub fn require<S: Clone + Send + Sync + 'static>(scope: Scope, routes: Router<S>) -> Router<S> {
    routes.route_layer(map_request(move |request: Request| async move {
        let (parts, mut body) = request.into_parts();
        authorize(&parts, scope)?;
        let body = read_body(&mut body).await?;
        authorize(&parts, scope).map(|_| Request::from_parts(parts, body.into()))
    }))
}

impl<S: Sync> FromRequestParts<S> for Payer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        authorize(parts, Scope::Pay).map(Self)
    }
}

fn authorize(parts: &Parts, scope: Scope) -> Result<Caller, ApiError> {
    let service: &Arc<dyn Service> = parts.extensions.get().expect("the server adds it to every request");
    Ok(service.authorize(bearer_token(&parts.headers), scope)?)
}
