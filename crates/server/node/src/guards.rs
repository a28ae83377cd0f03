//! Holds an operator's request until the node [knows enough](crate::confirmation) to judge its token.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::{http::StatusCode, middleware::Next, response::Response};
use tollgate_api::{ApiError, Denied, Service, bearer_token};

use crate::confirmation::{has_tried, is_confirmed, is_confirmed_since, wait_for_archive, wait_until};
use crate::node::Node;

type Result = std::result::Result<Response, ApiError>;

/// Goes outside the check of the token, so that the node takes a token that was issued while it was down.
pub async fn after_trying(State(node): State<Arc<Node>>, request: Request, next: Next) -> Result {
    if !wait_until(&node, has_tried).await {
        return Err(Denied::Unconfirmed.into());
    }
    Ok(next.run(request).await)
}

/// For what a revoked admin must not read.
pub async fn if_confirmed(State(node): State<Arc<Node>>, request: Request, next: Next) -> Result {
    judge_again(&node, is_confirmed, request, next).await
}

/// For a vouch. It goes inside [`tollgate_api::require`], which has read the body, so the sender cannot hold that back until
/// after a revocation.
pub async fn if_confirmed_afresh(State(node): State<Arc<Node>>, request: Request, next: Next) -> Result {
    let arrived = Instant::now();
    judge_again(&node, move |node| is_confirmed_since(node, arrived), request, next).await
}

/// For a new credential. After a cold restore, only the archive knows that the admin has been revoked, and a token that it
/// issued would stay valid once the archive was back.
pub async fn if_archive_is_read(State(node): State<Arc<Node>>, request: Request, next: Next) -> Result {
    let is_read = wait_for_archive(&node).await;
    node.authenticate(bearer_token(request.headers()))?;
    if !is_read {
        let message = "this node issues no credential until it has read the archive's list of revoked ones. Ask a node that \
                       has run since before the outage, or see `trust_saved_credentials` in the runbook";
        let error = ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "archive_unavailable", message);
        return Err(error.retry_after(Duration::from_secs(1)));
    }
    Ok(next.run(request).await)
}

async fn judge_again(
    node: &Node,
    knows_enough: impl Fn(&Node) -> bool,
    request: Request,
    next: Next,
) -> Result {
    let knows_enough = wait_until(node, knows_enough).await;
    node.authenticate(bearer_token(request.headers()))?;
    if knows_enough { Ok(next.run(request).await) } else { Err(Denied::Unconfirmed.into()) }
}
