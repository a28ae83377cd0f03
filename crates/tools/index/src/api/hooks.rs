//! Setting, listing and removing an owner's webhooks.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Context;
use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, rejection::BytesRejection};
use axum::http::{HeaderMap, StatusCode, header::CONTENT_TYPE};
use base64::{Engine, prelude::BASE64_STANDARD};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::time::timeout;
use tollgate_api::ApiError;
use tollgate_index_store::{Hook, Overtaken, Reach, Record, WasRemoved};
use utoipa::{IntoParams, ToSchema};

use super::caller::Caller;
use super::request::Query;
use super::{Failures, Reply, database_failed, request, unavailable};
use crate::{ASK_WITHIN, now_us};

const MAX_HOOKS: usize = 8;
const SECRET_PREFIX: &str = "whsec_";

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewWebhook {
    url: String,
    /// `whsec_` and 24 to 64 bytes in base64. Without it, a new one is made.
    secret: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Webhook {
    id: String,
    url: String,
    /// It is shown only when the webhook is set.
    #[serde(skip_serializing_if = "Option::is_none")]
    secret: Option<String>,
    /// Why its latest deliveries have failed, if they have.
    trouble: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Webhooks {
    webhooks: Vec<Webhook>,
    /// It rises with each request to set or remove one.
    revision: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ChangeQuery {
    /// The list's `revision`. The request is refused if another has been served since, so a late copy of it undoes nothing.
    /// Setting a URL that was removed needs it.
    revision: Option<u64>,
}

/// Have the owner's payments sent to a URL
///
/// Setting a URL again gives it this request's token and secret, and keeps what is yet to be sent. The bodies are `WebhookEvent`s.
#[utoipa::path(post, path = "/v1/owners/{address}/webhooks", tag = "webhooks", params(("address" = String, Path), ChangeQuery),
    request_body = NewWebhook,
    responses((status = 200, body = Webhook, description = "It is told of every payment that is accepted from now on."), Failures))]
pub(super) async fn set_webhook(
    caller: Caller,
    Query(query): Query<ChangeQuery>,
    headers: HeaderMap,
    body: Result<Bytes, BytesRejection>,
) -> Reply<Webhook> {
    require_owner(&caller)?;
    // A browser lets any page post other types, and a cluster on loopback may ask for no token.
    if !headers.get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"application/json")) {
        return Err(ApiError::bad_request("send `Content-Type: application/json`"));
    }
    let body = body.map_err(ApiError::bad_request)?;
    let NewWebhook { url, secret } = request::read(&mut serde_json::Deserializer::from_slice(&body))?;
    let secret = secret.map_or_else(|| Ok(rand::random::<[u8; 32]>().into()), |it| read_secret(&it))?;
    let (guard, bad_url) =
        (&caller.api.index.guard, |why: String| ApiError::bad_request(why).at_field("url"));
    let url = guard.check(&url).map_err(|error| bad_url(error.to_string()))?;
    if guard.refuses_name_in(&url).await {
        return Err(bad_url("the address is not public".into()));
    }
    let hash = Sha256::new_with_prefix(caller.owner.0).chain_update(url.as_str()).finalize();
    let id = *hash.first_chunk().expect("a hash is longer");
    let hook = Hook { id, owner: caller.owner, url: url.into(), secret, token_sha256: caller.token_sha256 };
    follow_log(&caller).await?;
    // The body may have been held back until the token was revoked.
    caller.judge().await?;
    let Some(record) = caller
        .database()
        .propose_hook(hook, MAX_HOOKS, query.revision, now_us())
        .await
        .map_err(change_failed)?
    else {
        let why = format!("an owner has at most {MAX_HOOKS} webhooks");
        return Err(ApiError::new(StatusCode::CONFLICT, "too_many_webhooks", why));
    };
    commit(&caller, &record).await?;
    let Record { hook, .. } = record;
    let secret = Some(format!("{SECRET_PREFIX}{}", BASE64_STANDARD.encode(&hook.secret)));
    Ok(Json(Webhook { id: hex::encode(hook.id), url: hook.url, secret, trouble: None }))
}

/// The owner's webhooks
#[utoipa::path(get, path = "/v1/owners/{address}/webhooks", tag = "webhooks", params(("address" = String, Path)),
    responses((status = 200, body = Webhooks, description = "Without their secrets."), Failures))]
pub(super) async fn get_webhooks(caller: Caller) -> Reply<Webhooks> {
    require_owner(&caller)?;
    follow_log(&caller).await?;
    caller.judge().await?;
    let (revision, hooks) = caller.database().hooks(caller.owner).await.map_err(database_failed)?;
    let show = |(hook, trouble): (Hook, _)| Webhook {
        id: hex::encode(hook.id),
        url: hook.url,
        secret: None,
        trouble,
    };
    Ok(Json(Webhooks { webhooks: hooks.into_iter().map(show).collect(), revision }))
}

/// Remove a webhook, with all that it has yet to be sent
///
/// Deliveries stop once one store of the archive has the removal. It is confirmed only once all have it.
#[utoipa::path(delete, path = "/v1/owners/{address}/webhooks/{id}", tag = "webhooks",
    params(("address" = String, Path), ("id" = String, Path), ChangeQuery),
    responses((status = 204, description = "It is gone."), (status = 404, body = ApiError, description = "There is none."), Failures))]
pub(super) async fn remove_webhook(
    caller: Caller,
    Query(query): Query<ChangeQuery>,
    Path(path): Path<HashMap<String, String>>,
) -> Result<StatusCode, ApiError> {
    require_owner(&caller)?;
    let absent =
        || ApiError::new(StatusCode::NOT_FOUND, "no_such_webhook", "the owner has no webhook with this ID");
    let id = hex::FromHex::from_hex(&path["id"]).map_err(|_| absent())?;
    let read = follow_log(&caller).await?;
    caller.judge().await?;
    let (database, log) = (caller.database(), &caller.api.index.log);
    let removal = database.propose_removal(caller.owner, id, query.revision, now_us()).await;
    // A database may be filled from any one store, so a hook is gone for good only if none would bring it back.
    let unconfirmed = || {
        let why = "the index cannot confirm a removal until every store of the archive has it";
        unavailable("index_unavailable", why)
    };
    if let Some(record) = removal.map_err(change_failed)? {
        let is_in_all = commit(&caller, &record).await? == Reach::All;
        return is_in_all.then_some(StatusCode::NO_CONTENT).ok_or_else(unconfirmed);
    }
    let is_gone = async {
        let has_read_all = read == Reach::All
            || log.read_patiently(caller.database_number(), database).await? == (Reach::All, true);
        Ok(has_read_all && database.is_gone_from_all_stores(caller.owner, id).await?)
    };
    Err(if with_log(is_gone).await? { absent() } else { unconfirmed() })
}

async fn follow_log(caller: &Caller) -> Result<Reach, ApiError> {
    with_log(caller.api.index.log.follow(caller.database_number(), caller.database()))
        .await
        .map(|it| it.reach)
}

async fn commit(caller: &Caller, record: &Record) -> Result<Reach, ApiError> {
    with_log(caller.api.index.log.commit(caller.database(), record)).await
}

async fn with_log<T>(work: impl Future<Output = anyhow::Result<T>>) -> Result<T, ApiError> {
    timeout(ASK_WITHIN, work).await.context("it has taken too long").flatten().map_err(|error| {
        tracing::warn!("a request cannot use the log of webhooks: {error:#}");
        unavailable(
            "index_unavailable",
            "the index cannot reach its database, or its log of webhooks in the archive",
        )
    })
}

fn change_failed(error: anyhow::Error) -> ApiError {
    if error.is::<WasRemoved>() {
        return ApiError::new(StatusCode::CONFLICT, "webhook_was_removed", error).at_field("revision");
    }
    match error.is::<Overtaken>() {
        true => ApiError::new(StatusCode::CONFLICT, "webhooks_changed", error).retry_after(Duration::ZERO),
        false => database_failed(error),
    }
}

/// An auditor's token reads every owner, but must not change where a merchant is told of its payments.
fn require_owner(caller: &Caller) -> Result<(), ApiError> {
    let why = "webhooks need a token that was issued for this owner, or an admin's";
    caller.is_owner.then_some(()).ok_or_else(|| ApiError::new(StatusCode::FORBIDDEN, "other_owner", why))
}

fn read_secret(text: &str) -> Result<Vec<u8>, ApiError> {
    let secret = text.strip_prefix(SECRET_PREFIX).and_then(|it| BASE64_STANDARD.decode(it).ok());
    let refusal =
        || ApiError::bad_request("a secret is `whsec_` and 24 to 64 bytes in base64").at_field("secret");
    secret.filter(|it| (24..=64).contains(&it.len())).ok_or_else(refusal)
}
