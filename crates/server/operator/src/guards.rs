//! Holds an operator's request until the node [knows enough](Certainty) to judge its token.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::{middleware::Next, response::Response};
use tollgate_api::{ApiError, Denied, bearer_token};

use crate::handles::{Certainty, Tokens};

type Result = std::result::Result<Response, ApiError>;

/// Goes outside the check of the token, so that the node takes a token that was issued while it was down.
pub async fn if_confirmed(State(tokens): State<Arc<dyn Tokens>>, request: Request, next: Next) -> Result {
    if !tokens.wait_until(Certainty::Confirmed).await {
        // A revocation is final, so it needs no confirming.
        let denied = tokens.authenticate(bearer_token(request.headers())).err();
        return Err(denied.filter(|it| matches!(it, Denied::Revoked)).unwrap_or(Denied::Unconfirmed).into());
    }
    Ok(next.run(request).await)
}

/// For what a revoked admin must not read, even if the directory's voters are on old disks.
pub async fn if_leased(State(tokens): State<Arc<dyn Tokens>>, request: Request, next: Next) -> Result {
    let knows_enough = tokens.wait_until(Certainty::Leased).await;
    tokens.authenticate(bearer_token(request.headers()))?;
    if knows_enough { Ok(next.run(request).await) } else { Err(Denied::Unconfirmed.into()) }
}
