//! Holds an operator's request until the node [knows enough](Certainty) to judge its token.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::{http::StatusCode, middleware::Next, response::Response};
use tollgate_api::{ApiError, Denied, bearer_token};

use crate::handles::{Certainty, Tokens};

type Result = std::result::Result<Response, ApiError>;

/// Goes outside the check of the token, so that the node takes a token that was issued while it was down.
pub async fn if_confirmed(State(tokens): State<Arc<dyn Tokens>>, request: Request, next: Next) -> Result {
    if !tokens.wait_until(Certainty::Confirmed).await {
        return Err(Denied::Unconfirmed.into());
    }
    Ok(next.run(request).await)
}

/// For an abandonment. It goes inside [`tollgate_api::require`], which has read the body, so the sender cannot hold that back until
/// after a revocation.
pub async fn if_confirmed_afresh(
    State(tokens): State<Arc<dyn Tokens>>,
    request: Request,
    next: Next,
) -> Result {
    judge_again(&*tokens, Certainty::ConfirmedSince(Instant::now()), request, next).await
}

/// For a new credential. After a cold restore, only the archive knows that the admin has been revoked, and a token that it
/// issued would stay valid once the archive was back.
pub async fn if_archive_is_read(
    State(tokens): State<Arc<dyn Tokens>>,
    request: Request,
    next: Next,
) -> Result {
    let is_read = tokens.wait_until(Certainty::ArchiveRead).await;
    tokens.authenticate(bearer_token(request.headers()))?;
    if !is_read {
        let message = "this node issues no credential until it has read the archive's list of revoked ones. Ask a node that \
                       has run since before the outage, or see `trust_saved_credentials` in the runbook";
        let error = ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "archive_unavailable", message);
        return Err(error.retry_after(Duration::from_secs(1)));
    }
    Ok(next.run(request).await)
}

async fn judge_again(tokens: &dyn Tokens, certainty: Certainty, request: Request, next: Next) -> Result {
    let knows_enough = tokens.wait_until(certainty).await;
    tokens.authenticate(bearer_token(request.headers()))?;
    if knows_enough { Ok(next.run(request).await) } else { Err(Denied::Unconfirmed.into()) }
}
