//! The HTTP API. Its OpenAPI description is generated from the handlers, and served beside them.

mod assets;
mod caller;
mod cursor;
mod grants;
mod hooks;
mod listener;
mod money;
mod payer;
mod probes;
pub(crate) mod replies;
mod request;
mod statement;
mod tokens;
mod transfers;
mod waiting;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, body::Bytes, routing::get};
use futures::future::{select_ok, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tollgate_api::ApiError;
use tollgate_client::Client;
use tollgate_payment::LedgerId;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoParams, IntoResponses, OpenApi, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use self::assets::Assets;
use self::grants::Grants;
pub(crate) use self::listener::Listener;
use self::probes::Probes;
use self::replies::Complete;
use self::tokens::Tokens;
use self::waiting::{MAX_TIMEOUT_S, Progress};
use crate::transfers::Lanes;
use crate::{ASK_WITHIN, Index};

const MAX_BODY_BYTES: usize = 8 << 10;
const ANSWER_WITHIN: Duration = Duration::from_secs(MAX_TIMEOUT_S + 15);

struct Api {
    index: Arc<Index>,
    /// Its connections belong to the runtime of the requests.
    client: Client,
    /// One for each database.
    progress: Vec<Progress>,
    tokens: Arc<Tokens>,
    grants: Grants,
    assets: Assets,
    lanes: Lanes,
}

type Reply<T> = Result<Json<T>, ApiError>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Tollgate index", description = "Each owner's balance, coins, payments, statements, webhooks and transfers."),
    components(schemas(crate::webhooks::Body, request::Order)),
    // A cluster on loopback may ask for no credential.
    security(("token" = []), ()),
)]
struct Description;

/// What may go wrong with any request about an owner.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "it only describes")]
enum Failures {
    /// The request is malformed, or asks for an unknown asset or a time before the index began. `field` says where.
    #[response(status = 400)]
    BadRequest(ApiError),
    /// The credential is missing, unknown, expired or revoked.
    #[response(status = 401)]
    Denied(ApiError),
    /// The credential lacks the `feed` scope, or is for other owners.
    #[response(status = 403)]
    Forbidden(ApiError),
    /// The ledger has been restored since the first page, or the owner's webhooks are too many or have changed.
    #[response(status = 409)]
    Conflict(ApiError),
    /// The credential has too many requests under way.
    #[response(status = 429)]
    RateLimited(ApiError),
    /// The index has not come that far, or cannot reach the cluster or its database. Ask again.
    #[response(status = 503)]
    Retry(ApiError),
}

pub(crate) async fn serve(index: Arc<Index>, listener: Listener, origins: Vec<String>) -> anyhow::Result<()> {
    let progress = Vec::from_iter((0..index.databases.len()).map(|it| Progress::follow(index.clone(), it)));
    let client = Client::new(index.endpoints.clone())?.with_deadline(ASK_WITHIN);
    let tokens = Arc::new(Tokens::new(index.client.ledger().await?));
    let api = Arc::new(Api {
        lanes: Lanes::start(index.clone(), &client),
        index: index.clone(),
        client,
        progress,
        tokens: tokens.clone(),
        grants: Grants::default(),
        assets: Assets::default(),
    });
    let (routes, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(get_index))
        .routes(routes!(money::get_balance))
        .routes(routes!(money::get_balances))
        .routes(routes!(money::get_coins))
        .routes(routes!(money::get_payments))
        .routes(routes!(statement::get_statement))
        .routes(routes!(statement::get_statement_csv))
        .routes(routes!(payer::get_payer))
        .routes(routes!(transfers::make_transfers))
        .routes(routes!(hooks::get_webhooks, hooks::set_webhook))
        .routes(routes!(hooks::remove_webhook))
        .with_state(api.clone())
        .split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    let description = Bytes::from(serde_json::to_vec(&description)?);
    let routes = routes
        .route("/v1/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], description)))
        .fallback(async || ApiError::new(StatusCode::NOT_FOUND, "no_such_route", "see /v1/openapi.json"))
        .method_not_allowed_fallback(async || {
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", "this route takes another method")
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(from_fn_with_state(Arc::from(origins), around))
        .layer(from_fn_with_state(index, measure));
    let probes = Probes::start(api);
    listener.serve(tokens, routes.merge(probes.routes()), probes.metrics()).await
}

async fn measure(State(index): State<Arc<Index>>, request: Request, next: Next) -> Response {
    let (began, waits) = (Instant::now(), request.uri().query().is_some_and(|it| it.contains("wait_for")));
    let response = next.run(request).await;
    index.meters.note_response(response.status(), (!waits).then(|| began.elapsed()));
    response
}

/// Bounds a request's time, and lets the pages of these origins read the answer.
async fn around(State(origins): State<Arc<[String]>>, request: Request, next: Next) -> Response {
    let origin =
        request.headers().get(header::ORIGIN).filter(|it| origins.iter().any(|own| *it == own)).cloned();
    let mut response = if origin.is_some() && request.method() == Method::OPTIONS {
        let allowed = [
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type"),
            (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, DELETE"),
        ];
        allowed.into_response()
    } else {
        // An anonymous connection runs while all the others wait, and SQLite may block. So this has a task of its own.
        let mut task = JoinSet::new();
        task.spawn(tokio::time::timeout(ANSWER_WITHIN, next.run(request)));
        match task.join_next().await {
            Some(Ok(Ok(response))) => response,
            _ => unavailable("index_unavailable", "the request took too long").into_response(),
        }
    };
    response.headers_mut().extend(origin.map(|it| (header::ACCESS_CONTROL_ALLOW_ORIGIN, it)));
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

#[derive(Serialize, ToSchema)]
struct IndexStatus {
    #[schema(value_type = String)]
    ledger: LedgerId,
    #[serde(flatten)]
    complete: Complete,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct IndexQuery {
    /// Go by the first database that answers, as a caller may that needs only the ledger's ID.
    any_database: Option<bool>,
}

/// How far the index has come for all owners
///
/// It needs no credential, and fails unless every database answers.
#[utoipa::path(get, path = "/v1/index", tag = "index", security(()), params(IndexQuery), responses(
    (status = 200, body = IndexStatus, description = "The slowest database decides."),
    (status = 400, body = ApiError, description = "The request is malformed."),
    (status = 503, body = ApiError, description = "A database does not answer."),
))]
async fn get_index(
    State(api): State<Arc<Api>>,
    request::Query(query): request::Query<IndexQuery>,
) -> Reply<IndexStatus> {
    let all = match query.any_database {
        Some(true) => vec![select_ok(api.progress.iter().map(Progress::next).map(Box::pin)).await?.0],
        _ => try_join_all(api.progress.iter().map(Progress::next)).await?,
    };
    let (epoch, until_us) = all.into_iter().min().unwrap_or_default();
    Ok(Json(IndexStatus { ledger: api.index.ledger, complete: Complete::new(epoch, until_us) }))
}

fn unavailable(code: &'static str, message: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, code, message).retry_after(crate::RETRY_AFTER)
}

/// The cause may name the operator's machines, so it goes only to the log.
fn database_failed(error: anyhow::Error) -> ApiError {
    tracing::warn!("a request has failed: {error:#}");
    unavailable("index_unavailable", "the index cannot use its database")
}
