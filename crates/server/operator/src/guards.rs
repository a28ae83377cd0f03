//! Holds an operator's request until the node [knows enough](Certainty) to judge its token.

use std::sync::Arc;

use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, extract::Request};
use tollgate_admin_api::{CHALLENGE_HEADER, PROOF_HEADER, request_statement};
use tollgate_api::{ApiError, Denied, bearer_token};

use crate::handles::Certainty;
use crate::operator::Operator;
use crate::routes::directory_unavailable;

type Result = std::result::Result<Response, ApiError>;

/// Goes outside the check of the token, so that the node takes a token that was issued while it was down.
/// If nothing can confirm the token, its bearer must also sign a challenge with `ca.key`.
pub async fn if_confirmed(Extension(node): Extension<Arc<Operator>>, request: Request, next: Next) -> Result {
    let proof = request.headers().get(PROOF_HEADER).and_then(|it| it.to_str().ok());
    let statement = request_statement(request.method().as_str(), request.uri().path());
    let is_proven = proof.is_some_and(|it| node.challenge.redeem(&node.identity, &statement, it));
    if is_proven || node.tokens.wait_until(Certainty::Confirmed).await {
        return Ok(next.run(request).await);
    }
    // A revocation is final, so it needs no confirming.
    if let Err(Denied::Revoked) = node.tokens.authenticate(bearer_token(request.headers())) {
        return Err(Denied::Revoked.into());
    }
    let why = format!("{}. Meanwhile a command works with ca.key in TOLLGATE_ADMIN_DIR", Denied::Unconfirmed);
    let refusal = directory_unavailable(why);
    Ok(([(CHALLENGE_HEADER, node.challenge.current())], refusal).into_response())
}

/// For what a revoked admin must not read, even if the directory's voters are on old disks.
pub async fn if_leased(Extension(node): Extension<Arc<Operator>>, request: Request, next: Next) -> Result {
    let knows_enough = node.tokens.wait_until(Certainty::Leased).await;
    node.tokens.authenticate(bearer_token(request.headers()))?;
    if knows_enough { Ok(next.run(request).await) } else { Err(Denied::Unconfirmed.into()) }
}
