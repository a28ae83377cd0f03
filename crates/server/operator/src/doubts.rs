//! The routes that show and end a restore's [`Doubts`].

use axum::Json;
use axum::http::{HeaderMap, StatusCode};
use tollgate_directory::{DirectoryCommand, Doubts};

use crate::freezes::{InAsset, QueryParam, query};
use crate::routes::{Result, ThisNode, give, refused};

pub async fn list(node: ThisNode) -> Json<Doubts> {
    Json(node.view.borrow().doubts.clone())
}

pub async fn confirm(node: ThisNode, headers: HeaderMap, asset: QueryParam<InAsset>) -> Result {
    let InAsset { asset } = query(asset)?;
    // A cluster that has no doubts may be in a format without the command.
    let is_doubted = node.view.borrow().doubts.assets().contains(&asset);
    if is_doubted {
        give(&node, &headers, DirectoryCommand::Confirm(asset)).await.map_err(refused)?;
    }
    Ok(StatusCode::NO_CONTENT)
}
