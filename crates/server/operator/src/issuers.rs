//! Listing the ledger's issuers, and checking a rotation before and after the directory takes it.

use std::time::Duration;

use axum::http::StatusCode;
use tollgate_admin_api::Issuers;
use tollgate_api::ApiError;
use tollgate_payment::{AssetInfo, InvalidRotation, Rotation};

use crate::operator::Operator;

const FINISHED_WITHIN: Duration = Duration::from_secs(10);

fn list(node: &Operator) -> Issuers {
    let rotations = node.view.borrow().rotations.clone();
    Issuers { ledger: node.ledger, rotations: rotations.all, is_unfinished: rotations.is_unfinished }
}

/// A caller that passes over charters would take the last registered asset's issuer for the ledger's, and might propose to keep it.
pub fn list_for(node: &Operator, reads_charters: bool) -> Result<Issuers, ApiError> {
    let issuers = list(node);
    if reads_charters || issuers.rotations.iter().all(|it| it.appointment.charter.is_none()) {
        return Ok(issuers);
    }
    let why = "the ledger has registered assets or a redeemer. Upgrade this program, which must say so with `charters=true`";
    Err(ApiError::new(StatusCode::CONFLICT, "has_charters", why))
}

/// An appointment never changes, so even an old view can judge the one that follows it.
pub fn check(node: &Operator, rotation: &Rotation) -> Result<(), ApiError> {
    let known = list(node).rotations;
    let Some(earlier) = known.get(..rotation.appointment.number.saturating_sub(1) as usize) else {
        return Err(unfinished("this node has not heard of the rotation before that one"));
    };
    // A restore that has lost an asset's registration keeps its orders, and only an authority can thaw their owners.
    let AssetInfo { asset, authority, .. } = rotation.appointment.info();
    if authority.is_none() && node.view.borrow().freezes.last_finished_serial(asset) > 0 {
        let why = "the rotation is refused: the ledger has orders that freeze owners of that asset, so it needs a freeze authority";
        return Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "bad_rotation", why));
    }
    // Only a new ledger's first rotation comes with its time.
    Rotation { since_us: None, ..rotation.clone() }.check(&node.ledger, earlier).map_err(|why| {
        let is_forged =
            matches!(why, InvalidRotation::Number | InvalidRotation::WeakKey | InvalidRotation::Signature);
        let code = if is_forged { "bad_signature" } else { "bad_rotation" };
        ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, code, format!("the rotation is refused: {why}"))
    })
}

pub async fn await_end(node: &Operator, number: u32) -> Result<(), ApiError> {
    let mut views = node.view.clone();
    _ = tokio::time::timeout(FINISHED_WITHIN, views.wait_for(|view| view.rotations.has_finished(number)))
        .await;
    let rotations = &views.borrow().rotations;
    match rotations.unfinished().filter(|it| it.appointment.number == number).and_then(|it| it.since_us) {
        _ if rotations.has_finished(number) => Ok(()),
        Some(_) => Err(unfinished(
            "the old issuer is stopped everywhere. The new one starts once every store of the archive and every shard answers",
        )),
        None => Err(unfinished(
            "the rotation has begun, but the old issuer may still mint at a shard that has yet to answer. It goes on by itself",
        )),
    }
}

fn unfinished(why: &str) -> ApiError {
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "rotation_unfinished", why)
        .retry_after(Duration::from_secs(1))
}
