//! Bringing the node's view up to date, before an operator's request is decided or answered by it.
//!
//! A node that is cut off keeps its last view, and cannot tell how old that is. By it, a new order would get a serial that has been
//! used, and a name would mean a disk that has been replaced.

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, extract::Request};
use tollgate_api::Denied;
use tollgate_directory::{CommandError, CommandReply, DirectoryCommand};

use crate::operator::Operator;
use crate::routes::{Result, by_admin, directory_unavailable, explain_silence};

const VIEW_WITHIN: Duration = Duration::from_secs(3);

/// Returns once the view has all that the directory had decided before the call.
pub async fn catch_up(node: &Operator, headers: &HeaderMap) -> Result<()> {
    let version = match node.lanes.command(by_admin(node, headers, DirectoryCommand::BARRIER)).await {
        Ok(CommandReply::Revoked { version, .. }) => version,
        // In an upgrade, the leader may name no version. The node is in touch with it, and so at most seconds behind.
        Ok(_) => 0,
        Err(CommandError::Revoked) => return Err(Denied::Revoked.into()),
        Err(_) => return Err(directory_unavailable(explain_silence(node))),
    };
    let mut views = node.view.clone();
    match tokio::time::timeout(VIEW_WITHIN, views.wait_for(|view| view.version >= version)).await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(directory_unavailable("this node has yet to hear of the directory's latest changes")),
    }
}

/// Goes inside the check of the token.
pub async fn first(
    Extension(node): Extension<Arc<Operator>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    catch_up(&node, request.headers()).await?;
    Ok(next.run(request).await)
}
