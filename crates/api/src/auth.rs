//! Who is calling. A handler that takes a [`Caller`] or an [`Admin`] runs only for one.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::{HeaderMap, StatusCode, header::AUTHORIZATION, request::Parts};
use thiserror::Error;
use tollgate_topology::ClientId;

use crate::{ApiError, Service};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Client,
    /// May also do all that a client may.
    Admin,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Caller {
    pub client: ClientId,
    pub role: Role,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Admin(pub Caller);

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
}

impl From<Denied> for ApiError {
    fn from(denied: Denied) -> Self {
        let code = match denied {
            Denied::Missing => "credential_missing",
            Denied::Unknown => "credential_unknown",
            Denied::Expired => "credential_expired",
            Denied::Revoked => "credential_revoked",
        };
        Self::new(StatusCode::UNAUTHORIZED, code, denied)
    }
}

impl From<Denied> for tonic::Status {
    fn from(denied: Denied) -> Self {
        Self::unauthenticated(denied.to_string())
    }
}

pub(crate) fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let service: &Arc<dyn Service> = parts.extensions.get().expect("the server adds it to every request");
        Ok(service.authenticate(bearer_token(&parts.headers))?)
    }
}

impl<S: Sync> FromRequestParts<S> for Admin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let caller = Caller::from_request_parts(parts, state).await?;
        match caller.role {
            Role::Admin => Ok(Self(caller)),
            Role::Client => {
                Err(ApiError::new(StatusCode::FORBIDDEN, "admin_only", "this call needs an admin credential"))
            }
        }
    }
}
