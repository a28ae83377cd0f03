//! The HTTP/JSON API. Its OpenAPI description is generated from these handlers, and served beside them.

mod extract;
mod replies;
mod submission;
mod text;

use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode, header::CONTENT_TYPE};
use axum::{Extension, Json, Router, extract::State, routing::get};
use bytes::Bytes;
use tollgate_payment::{
    Asset, ClientRequest, CoinStatus, Input, Output, PaymentId, PaymentLookup, PaymentStatus,
};
use tollgate_proto::MAX_BATCH_REQUESTS;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoResponses, OpenApi};
use utoipa_axum::{router::OpenApiRouter, routes};

use self::extract::{AnyAsset, JsonBody, PathId, StatedCoin, WaitMs};
use self::replies::{BatchReply, CoinReply, LedgerReply, Outcome, PaymentReply, RecordReply};
use self::submission::{Batch, Submission};
use crate::auth::{Payer, bearer_token};
use crate::lookup::OF_ANOTHER_ASSET;
use crate::meter::{Meter, SENDING_TOO_MUCH};
use crate::{ApiError, Scope, Service};

/// About what each payment of a batch holds until the last is decided, even one that took 15 bytes and is malformed.
const BYTES_PER_OUTCOME: usize = 256;

type Node = State<Arc<dyn Service>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Tollgate", description = "Submit signed payments, and look up payments and coins."),
    components(schemas(text::Id32, text::CoinId, text::Amount)),
    // A cluster on loopback may ask for no credential.
    security(("token" = []), ()),
)]
struct Description;

pub(crate) fn routes(service: Arc<dyn Service>) -> Router {
    let (routes, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(get_ledger))
        .routes(routes!(submit))
        .routes(routes!(submit_batch))
        .routes(routes!(get_payment))
        .routes(routes!(get_record))
        .routes(routes!(get_coin))
        .with_state(service)
        .split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    // Every response shares these bytes.
    let description = Bytes::from(serde_json::json!(description).to_string());
    routes.route("/v1/openapi.json", get(([(CONTENT_TYPE, "application/json")], description)))
}

pub(crate) async fn no_such_route() -> ApiError {
    ApiError::new(StatusCode::NOT_FOUND, "no_such_route", "there is no such route: see /v1/openapi.json")
}

pub(crate) async fn wrong_method() -> ApiError {
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", "this route takes another method")
}

/// What may go wrong with any request.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "it only describes")]
enum Failures {
    /// The request is malformed. `field` says where.
    #[response(status = 400)]
    BadRequest(ApiError),
    /// The credential is missing, unknown, expired or revoked.
    #[response(status = 401)]
    Denied(ApiError),
    /// The credential lacks the `pay` scope, or may see only the payments of other owners.
    #[response(status = 403)]
    Forbidden(ApiError),
    /// The request took too long. Send it again.
    #[response(status = 408)]
    Timeout(ApiError),
    /// This client is over its rate limit. Send the request again after the delay.
    #[response(status = 429, headers(("Retry-After" = u32, description = "In seconds")))]
    RateLimited(ApiError),
    /// Not now. The outcome is open: send the same request again after the delay.
    #[response(status = 503, headers(("Retry-After" = u32, description = "In seconds")))]
    Retry(ApiError),
}

/// What one must know to sign for this ledger
#[utoipa::path(get, path = "/v1/ledger", tag = "ledger", responses(
    (status = 200, body = LedgerReply, description = "`id` and `issuer` never change."),
    (status = 401, body = ApiError, description = "The credential is missing, unknown, expired or revoked."),
    (status = 403, body = ApiError, description = "The credential lacks the `pay` scope."),
    (status = 503, body = ApiError, description = "The node cannot tell whether the credential is revoked. Ask again."),
))]
async fn get_ledger(headers: HeaderMap, State(service): Node) -> Result<Json<LedgerReply>, ApiError> {
    service.authorize_reader(bearer_token(&headers), Scope::Pay)?;
    Ok(Json(LedgerReply::new(service.ledger(), service.assets())))
}

/// Submit a payment, and wait for the verdict
///
/// Sending the same payment again is always safe, and is the thing to do when no answer comes.
#[utoipa::path(post, path = "/v1/payments", tag = "payments", request_body = Submission, responses(
    (status = 200, body = PaymentReply, description = "Accepted. This is final."),
    (status = 413, body = ApiError, description = "The body is too large."),
    (status = 422, body = ApiError, description = "Rejected. This is final."),
    Failures,
))]
async fn submit(
    State(service): Node,
    JsonBody(caller, submission): JsonBody<Submission>,
) -> Result<Json<PaymentReply>, ApiError> {
    let payment = submission.into_payment().map_err(|reason| service.reject_malformed(caller, reason))?;
    let answer = service.ask_one(caller, ClientRequest::Submit(payment.bytes().clone())).await;
    replies::accepted(answer)?;
    Ok(Json(PaymentReply::accepted(payment.id())))
}

/// Submit many payments, and wait for all their verdicts
///
/// Each is decided by itself. A payment may spend the outputs of another in the batch.
#[utoipa::path(post, path = "/v1/batches", tag = "payments", request_body = Batch, responses(
    (status = 200, body = BatchReply, description = "One outcome for each payment, in order."),
    (status = 413, body = ApiError, description = "The body is too large, or holds too many payments."),
    Failures,
))]
async fn submit_batch(
    State(service): Node,
    Extension(meter): Extension<Meter>,
    JsonBody(caller, batch): JsonBody<Batch>,
) -> Result<Json<BatchReply>, ApiError> {
    if batch.payments.len() > MAX_BATCH_REQUESTS {
        return Err(ApiError::too_large(MAX_BATCH_REQUESTS, "payments").at_field("payments"));
    }
    meter
        .charge(batch.payments.len() * BYTES_PER_OUTCOME)
        .map_err(|_| ApiError::rate_limited(SENDING_TOO_MUCH))?;
    let payments: Vec<_> = batch.payments.into_iter().map(Submission::into_payment).collect();
    let requests = payments.iter().flatten().map(|payment| ClientRequest::Submit(payment.bytes().clone()));
    let mut answers = service.ask_all(caller, requests.collect()).await.into_iter();
    let outcomes = payments.into_iter().map(|payment| match payment {
        Ok(payment) => {
            let answer = answers.next().expect("each request has an answer");
            Outcome::new(Some(payment.id()), replies::accepted(answer))
        }
        Err(invalid) => Outcome::new(None, Err(service.reject_malformed(caller, invalid))),
    });
    Ok(Json(BatchReply { outcomes: outcomes.collect() }))
}

/// Has this payment been accepted?
#[utoipa::path(get, path = "/v1/payments/{id}", tag = "payments", params(
    ("id" = text::Id32, Path),
    ("wait_ms" = Option<u32>, Query, description = "While the status may still change, hold the answer back for this long, but for 15 s at most."),
), responses(
    (status = 200, body = PaymentReply, description = "`accepted` and `expired` are final. `not_found` holds only so far."),
    Failures,
))]
async fn get_payment(
    _: Payer,
    headers: HeaderMap,
    State(service): Node,
    PathId(id): PathId<PaymentId>,
    WaitMs(wait_ms): WaitMs,
) -> Result<Json<PaymentReply>, ApiError> {
    match service.await_status(bearer_token(&headers), id, wait_ms).await? {
        PaymentStatus::Accepted => Ok(Json(PaymentReply::accepted(id))),
        PaymentStatus::NotFound => Ok(Json(PaymentReply::not_found(id))),
        PaymentStatus::Expired => Ok(Json(PaymentReply::expired(id))),
        PaymentStatus::MaybeLost { for_good } => Ok(Json(PaymentReply::maybe_lost(id, for_good))),
        PaymentStatus::Unavailable(retry) => Err(retry.into()),
    }
}

/// An accepted payment itself, with its timestamp
///
/// This costs a node far more than the status does.
#[utoipa::path(get, path = "/v1/payments/{id}/record", tag = "payments", params(("id" = text::Id32, Path)), responses(
    (status = 200, body = RecordReply, description = "`accepted` and `expired` are final. `not_found` holds only so far."),
    Failures,
))]
async fn get_record(
    _: Payer,
    headers: HeaderMap,
    State(service): Node,
    PathId(id): PathId<PaymentId>,
) -> Result<Json<RecordReply>, ApiError> {
    Ok(Json(match service.look_up_payment(bearer_token(&headers), id).await? {
        PaymentLookup::Accepted(record) => RecordReply::Accepted {
            id,
            encoded: const_hex::encode(record.signed),
            timestamp_us: record.timestamp_us.to_string(),
        },
        PaymentLookup::NotFound => RecordReply::NotFound { id },
        PaymentLookup::Expired => RecordReply::Expired { id },
        PaymentLookup::MaybeLost { for_good } => RecordReply::MaybeLost { id, for_good },
        PaymentLookup::Unavailable(retry) => return Err(retry.into()),
    }))
}

/// Is this coin, with this owner, amount and asset, unspent?
///
/// Unless owner and amount are both stated, the node reads the coin's parent, which costs far more. If either is, a missing `asset`
/// means the founding one. By its ID alone, a coin of another asset is shown only with `any_asset=true`.
#[utoipa::path(get, path = "/v1/coins/{id}", tag = "coins", params(
    ("id" = text::CoinId, Path),
    ("owner" = Option<text::Id32>, Query, nullable = false),
    ("amount" = Option<text::Amount>, Query, nullable = false),
    ("asset" = Option<text::Asset>, Query, nullable = false),
    ("any_asset" = Option<bool>, Query, nullable = false),
), responses(
    (status = 200, body = CoinReply, description = "`spent_or_missing` is final. The others hold only so far."),
    (status = 409, body = ApiError, description = "`other_asset`: the coin is of a registered asset."),
    Failures,
))]
async fn get_coin(
    Payer(caller): Payer,
    headers: HeaderMap,
    State(service): Node,
    StatedCoin(id, owner, amount, asset): StatedCoin,
    AnyAsset(any_asset): AnyAsset,
) -> Result<Json<CoinReply>, ApiError> {
    let status = match owner.zip(amount) {
        Some((owner, amount)) => {
            service
                .ask_coin(caller, Input { coin: id, owner, amount, asset: asset.unwrap_or_default() })
                .await
        }
        None => service.look_up_coin(bearer_token(&headers), id).await?,
    };
    let asset = asset.or((owner.is_some() || amount.is_some()).then_some(Asset::FOUNDING));
    let is_misstated = |it: Output| {
        owner.is_some_and(|owner| owner != it.owner)
            || amount.is_some_and(|amount| amount != it.amount)
            || asset.is_some_and(|asset| asset != it.asset)
    };
    Ok(Json(match status {
        CoinStatus::Unspent(output) if is_misstated(output) => CoinReply::SpentOrMissing { id },
        CoinStatus::Unspent(output) if !(output.asset.is_founding() || asset.is_some() || any_asset) => {
            return Err(ApiError::new(StatusCode::CONFLICT, "other_asset", OF_ANOTHER_ASSET));
        }
        CoinStatus::Unspent(Output { owner, amount, asset }) => {
            CoinReply::Unspent { id, owner, amount, asset }
        }
        CoinStatus::SpentOrMissing => CoinReply::SpentOrMissing { id },
        CoinStatus::NotFound => CoinReply::NotFound { id },
        CoinStatus::MaybeLost { for_good } => CoinReply::MaybeLost { id, for_good },
        CoinStatus::Unavailable(retry) => return Err(retry.into()),
    }))
}
