//! `POST /v1/transfers`: its messages, and who may send them.

mod call;

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header::CONNECTION};
use axum::response::{IntoResponse, Response};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tollgate_api::{AnonymousConnection, ApiError};
use tollgate_payment::{Address, Amount, Asset, PaymentId};
use utoipa::ToSchema;

use self::call::Call;
use super::caller::Caller;
use super::replies::Number;
use super::{Api, Failures, request};
use crate::transfers::{MOST_PARTS, PART_PAYEES};

const MAX_BODY_BYTES: usize = 16 << 20;
const MAX_TRANSFERS: usize = 1_000;
const MAX_PAYEES: usize = MOST_PARTS * PART_PAYEES;
/// A request is held for so long while all its transfers wait.
const HOLD_FOR: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Transfers {
    /// 1 to 1,000, with at most 100,000 payees in all.
    transfers: Vec<Transfer>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Transfer {
    #[schema(value_type = String)]
    from: Address,
    /// 1 to 255 bytes. Each key of an owner pays once.
    key: String,
    /// The asset's code. It is the founding asset unless given.
    #[schema(value_type = Option<String>)]
    #[serde(default)]
    asset: Asset,
    /// Each 1,000 payees are one payment.
    #[serde(default)]
    to: Vec<Payee>,
    /// Up to 64 bytes.
    reference_hex: Option<String>,
    /// In place of `to` and `reference_hex`.
    refund: Option<Refund>,
    /// The last `after` that this call was given.
    #[schema(value_type = Option<String>)]
    after: Option<request::Time>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Payee {
    #[schema(value_type = String)]
    address: Address,
    #[schema(value_type = String)]
    amount: Amount,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Refund {
    /// The sale.
    #[schema(value_type = String)]
    payment: PaymentId,
    /// All that is left, unless given.
    #[schema(value_type = Option<String>)]
    amount: Option<Amount>,
    /// The sale's payer, unless given.
    #[schema(value_type = Option<String>)]
    address: Option<Address>,
}

#[derive(Serialize, ToSchema)]
struct Results {
    /// One for each transfer, in order.
    results: Vec<Outcome>,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
#[schema(as = TransferResult)]
enum Outcome {
    Paid {
        #[schema(value_type = Vec<String>)]
        payments: Vec<PaymentId>,
    },
    /// Check, sign and submit these. Then ask again, unless one that pays every payee is accepted.
    Sign { bodies: Vec<Body> },
    Wait {
        reason: String,
        retry_after_ms: u32,
        #[serde(skip_serializing_if = "Option::is_none")]
        after: Option<Number>,
    },
    /// The first `payees_paid` payees have their money, and no other. It does not use up the key.
    Refused { error: ApiError, payees_paid: usize },
}

#[derive(Serialize, ToSchema)]
#[schema(as = TransferBody)]
struct Body {
    /// In hexadecimal.
    body: String,
    /// It pays `count` payees, from this one on. One that pays none gathers the owner's coins.
    first: usize,
    count: usize,
}

/// Transfers, refunds and payouts, once for each key
///
/// The token needs the scopes `pay` and `feed`. The index chooses the coins, and the caller signs and submits.
#[utoipa::path(post, path = "/v1/transfers", tag = "transfers", request_body = Transfers,
    responses((status = 200, body = Results, description = "Any request may be repeated, at any process."), Failures))]
pub(super) async fn make_transfers(
    State(api): State<Arc<Api>>,
    request: Request,
) -> Result<Response, ApiError> {
    let (head, body) = request.into_parts();
    let caller = Caller::of_any_owner(&api, &head.headers).await?;
    // A token's first request comes on an anonymous connection, which is read slowly.
    let close =
        head.extensions.get::<AnonymousConnection>().inspect(|it| it.lift()).map(|_| [(CONNECTION, "close")]);
    let transfers = match transfers_in(body).await {
        Ok(transfers) => transfers,
        Err(error) => return caller.judge_token().await.and(Err(error)),
    };
    let mut calls = Vec::from_iter(transfers.into_iter().map(Call::new));
    let (deadline, mut pause) = (Instant::now() + HOLD_FOR, FIRST_PAUSE);
    loop {
        decide(&caller, &mut calls).await?;
        if !calls.iter().all(Call::waits) || Instant::now() >= deadline {
            break;
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause + pause / 2);
    }
    caller.judge_payers(calls.iter().map(Call::owner).collect()).await?;
    Ok((close, Json(Results { results: calls.into_iter().map(Call::into_outcome).collect() }))
        .into_response())
}

async fn transfers_in(body: axum::body::Body) -> Result<Vec<Transfer>, ApiError> {
    let too_large = |what: &str| ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", what);
    let body = to_bytes(body, MAX_BODY_BYTES)
        .await
        .map_err(|_| too_large("the body is cut short, or over 16 MiB"))?;
    let Transfers { transfers } = request::read(&mut serde_json::Deserializer::from_slice(&body))?;
    if transfers.len() > MAX_TRANSFERS || transfers.iter().map(|it| it.to.len()).sum::<usize>() > MAX_PAYEES {
        return Err(too_large("a request has at most 1,000 transfers and 100,000 payees"));
    }
    if transfers.is_empty() {
        return Err(ApiError::bad_request("there is no transfer").at_field("transfers"));
    }
    Ok(transfers)
}

/// Takes every call as far as it can go without waiting.
async fn decide(caller: &Caller, calls: &mut [Call]) -> Result<(), ApiError> {
    let mut going = Vec::from_iter(calls.iter_mut().filter(|it| it.waits()));
    while !going.is_empty() {
        let accesses = caller.judge_payers(going.iter().map(|it| it.owner()).collect()).await?;
        let orders =
            join_all(going.iter_mut().zip(accesses).map(|(call, access)| call.order(&caller.api, access)))
                .await;
        let mut has_order = orders.iter().map(Option::is_some);
        going.retain(|_| has_order.next() == Some(true));
        let verdicts = caller.api.lanes.decide(orders.into_iter().flatten().collect()).await;
        let taken = going.iter_mut().zip(verdicts).map(|(call, verdict)| call.take(&caller.api, verdict));
        let mut goes_on = join_all(Vec::from_iter(taken)).await.into_iter();
        going.retain(|_| goes_on.next() == Some(true));
    }
    Ok(())
}
