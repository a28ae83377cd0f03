//! The routes that take orders to freeze and thaw, and say who is frozen.

use std::time::Duration;

use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::{HeaderMap, StatusCode};
use serde::Deserialize;
use tollgate_admin_api::{FreezeSummary, OwnerState};
use tollgate_api::ApiError;
use tollgate_directory::{CommandError, DirectoryCommand, OrderError, OrderStep};
use tollgate_payment::{
    Address, Asset, FreezeOrder, InvalidOrder, MAX_FROZEN, OrderRecord, RetryReason, SignedOrder,
};

use crate::operator::Operator;
use crate::routes::{JsonParam, Param, Result, ThisNode, give, param, read, refused};

const ANSWER_WITHIN: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(crate) type QueryParam<T> = std::result::Result<Query<T>, QueryRejection>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Patience {
    /// If false, the answer comes once the directory has the order, so that a long list can keep several under way.
    wait: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InAsset {
    #[serde(default)]
    pub asset: Asset,
}

pub async fn summary(node: ThisNode) -> Json<FreezeSummary> {
    let view = node.view.borrow().clone();
    let (freezes, assets) = (&view.freezes, view.rotations.all.iter().map(|it| it.appointment.info()));
    let freezable = assets.filter(|it| it.authority.is_some()).map(|it| it.asset);
    Json(FreezeSummary {
        frozen: freezes.finished.frozen,
        max_frozen: MAX_FROZEN,
        finished: freezes.finished.orders,
        unfinished: freezes.unfinished.len() as u32,
        lost: freezes.finished.lost.clone(),
        next_serials: freezable.map(|asset| (asset, freezes.next_serial(asset))).collect(),
    })
}

pub async fn submit(
    node: ThisNode,
    headers: HeaderMap,
    patience: QueryParam<Patience>,
    signed: JsonParam<SignedOrder>,
) -> Result {
    let (Patience { wait }, signed) = (query(patience)?, read(signed)?);
    let signer = signed.signer(&node.ledger.id).map_err(|why| {
        let code = if why == InvalidOrder::Signature { "bad_signature" } else { "bad_order" };
        ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, code, format!("the order is refused: {why}"))
    })?;
    let order = signed.order.clone();
    match give(&node, &headers, DirectoryCommand::Freeze(OrderStep::Begin { signed, signer })).await {
        Ok(_) if wait == Some(false) => Ok(StatusCode::ACCEPTED),
        Ok(_) => await_end(&node, &order).await,
        Err(CommandError::Order(why)) => Err(match why {
            OrderError::Busy => unavailable("orders_busy", why),
            OrderError::OutOfTurn(_) => ApiError::new(StatusCode::CONFLICT, "out_of_turn", why),
            OrderError::NoAuthority | OrderError::NotAuthority => {
                ApiError::new(StatusCode::CONFLICT, "not_authority", why)
            }
            OrderError::TooManyFrozen(_) | OrderError::TooManyOrders => {
                ApiError::new(StatusCode::CONFLICT, "too_many", why)
            }
        }),
        Err(refusal) => Err(refused(refusal)),
    }
}

/// The directory has taken the order, so no other has its serial.
async fn await_end(node: &Operator, order: &FreezeOrder) -> Result {
    let mut views = node.view.clone();
    let finished = views.wait_for(|view| view.freezes.last_finished_serial(order.asset) >= order.serial);
    if tokio::time::timeout(ANSWER_WITHIN, finished).await.is_ok_and(|it| it.is_ok()) {
        return Ok(StatusCode::NO_CONTENT);
    }
    let is_dated = views.borrow().freezes.dated_and_undated().0.iter().any(|it| it.order() == order);
    let why = match is_dated {
        true => {
            "every shard refuses what the order forbids. It finishes by itself once every store of the archive and every shard answers"
        }
        false => {
            "the order has begun, but a shard that has yet to answer may not know of it. It goes on by itself"
        }
    };
    Err(unavailable("order_unfinished", why))
}

pub async fn order(node: ThisNode, number: Param<u32>) -> Result<Json<OrderRecord>> {
    let (number, view) = (param(number)?, node.view.borrow().clone());
    if let Some(record) = view.freezes.unfinished.iter().find(|it| it.number == number) {
        return Ok(Json(record.clone()));
    }
    let finished = &view.freezes.finished;
    if !(1..=finished.orders).contains(&number) || finished.lost.contains(&number) {
        return Err(ApiError::new(
            StatusCode::NOT_FOUND,
            "not_found",
            format!("this node knows of no order {number}"),
        ));
    }
    match tokio::time::timeout(ANSWER_WITHIN, node.archiver.read_order(number)).await {
        Ok(Ok(Ok(Some(record)))) => Ok(Json(record)),
        _ => Err(unavailable(
            RetryReason::ArchiveUnavailable.code(),
            format!("no store of the archive gives order {number}"),
        )),
    }
}

pub async fn owner(
    node: ThisNode,
    headers: HeaderMap,
    owner: Param<String>,
    asset: QueryParam<InAsset>,
) -> Result<Json<OwnerState>> {
    let Address(owner) = Address::parse_or_key(&param(owner)?).map_err(ApiError::bad_request)?;
    let InAsset { asset } = query(asset)?;
    // An asset is never removed, so only a view that lacks it need be current.
    let is_known = || {
        asset.is_founding()
            || node.view.borrow().rotations.all.iter().any(|it| it.appointment.asset() == asset)
    };
    if !is_known() {
        crate::current_view::catch_up(&node, &headers).await?;
    }
    if !is_known() {
        let why = format!("the asset {asset} is not registered");
        return Err(ApiError::new(StatusCode::NOT_FOUND, "not_found", why).at_field("asset"));
    }
    let silent = || unavailable(RetryReason::NoMajority.code(), RetryReason::NoMajority);
    Ok(Json(OwnerState { is_frozen: node.lanes.is_frozen(owner, asset).await.ok_or_else(silent)? }))
}

pub(crate) fn query<T>(query: QueryParam<T>) -> Result<T> {
    query.map(|Query(it)| it).map_err(|rejection| ApiError::bad_request(rejection.body_text()))
}

fn unavailable(code: &'static str, why: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, code, why).retry_after(RETRY_AFTER)
}
