//! Reading requests, with errors that name the field at fault.

use std::{collections::HashMap, fmt::Display, str::FromStr};

use axum::RequestExt;
use axum::body::Body as RawBody;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::{Version, request::Parts};
use http_body_util::{BodyExt, Limited};
use serde::de::{DeserializeOwned, IgnoredAny};
use tollgate_payment::{Amount, Asset, CoinId, PublicKey};

use crate::body::read_body;
use crate::meter::Meter;
use crate::{ApiError, Caller, anonymous::AllowanceSpent, auth::Payer, linger::MOST_DISCARDED_BYTES};

/// The `{id}` of a route.
pub struct PathId<T>(pub T);

impl<S: Send + Sync, T: FromStr<Err: Display>> FromRequestParts<S> for PathId<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let id = match Path::<String>::from_request_parts(parts, state).await {
            Ok(Path(text)) => text.parse().map_err(ApiError::bad_request),
            Err(rejection) => Err(ApiError::bad_request(rejection)),
        };
        id.map(Self).map_err(|error| error.at_field("id"))
    }
}

/// The `{id}` of a coin, with the `owner` and the `amount` if the query states them.
pub struct StatedCoin(pub CoinId, pub Option<PublicKey>, pub Option<Amount>, pub Option<Asset>);

impl<S: Send + Sync> FromRequestParts<S> for StatedCoin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let PathId(coin) = PathId::from_request_parts(parts, state).await?;
        let Query(query) = Query::try_from_uri(&parts.uri).map_err(ApiError::bad_request)?;
        Ok(Self(coin, parameter(&query, "owner")?, parameter(&query, "amount")?, parameter(&query, "asset")?))
    }
}

/// Whether the query has `any_asset=true`.
pub struct AnyAsset(pub bool);

impl<S: Send + Sync> FromRequestParts<S> for AnyAsset {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let Query(query) = Query::try_from_uri(&parts.uri).map_err(ApiError::bad_request)?;
        Ok(Self(parameter(&query, "any_asset")?.unwrap_or(false)))
    }
}

/// The query's `wait_ms`, or zero.
pub struct WaitMs(pub u32);

impl<S: Send + Sync> FromRequestParts<S> for WaitMs {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let Query(query) = Query::try_from_uri(&parts.uri).map_err(ApiError::bad_request)?;
        // OpenAPI has no unsigned integers, so the document promises the range of a signed one.
        let wait_ms: i32 = parameter(&query, "wait_ms")?.unwrap_or(0);
        u32::try_from(wait_ms).map(Self).map_err(|_| ApiError::bad_request("wait_ms must not be negative"))
    }
}

fn parameter<T: FromStr<Err: Display>>(
    query: &HashMap<String, String>,
    name: &str,
) -> Result<Option<T>, ApiError> {
    query
        .get(name)
        .map(|text| text.parse())
        .transpose()
        .map_err(|error| ApiError::bad_request(error).at_field(name))
}

/// A JSON body, and who sent it. The content type is not checked, so that a bare `curl -d` works.
pub struct JsonBody<T>(pub Caller, pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(mut request: Request, _: &S) -> Result<Self, ApiError> {
        let caller = request.extract_parts::<Payer>().await;
        let AllowanceSpent(spent) =
            request.extensions_mut().remove().expect("the server adds it to every request");
        let meter = request.extensions_mut().remove().expect("the server adds it to every request");
        let is_http2 = request.version() == Version::HTTP_2;
        let (mut parts, mut body) = request.into_parts();
        let sent = match caller {
            Ok(_) => read_body(&mut body).await,
            Err(denied) => Err(denied),
        };
        if sent.is_err() && is_http2 {
            // An anonymous connection stops being read when its allowance is used up, so the body may never
            // end.
            spent.run_until_cancelled(discard(body, meter)).await;
        }
        let json = sent?;
        // The credential may have expired or been revoked while its holder held the body back.
        let Payer(caller) = Payer::from_request_parts(&mut parts, &()).await?;
        Ok(Self(caller, parse(&json)?))
    }
}

/// Reads and discards the body. Responding before it has ended would reset the HTTP/2 stream, and curl then
/// drops the response.
async fn discard(body: RawBody, meter: Meter) {
    let mut rest = Limited::new(body, MOST_DISCARDED_BYTES);
    loop {
        drop(meter.split_off());
        let Some(Ok(_)) = rest.frame().await else { return };
    }
}

pub fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, ApiError> {
    // Serde would also take an array, as a struct's fields in order.
    if !json.trim_ascii_start().starts_with(b"{") {
        return Err(ApiError::bad_request("the body must be a JSON object"));
    }
    let mut reader = serde_json::Deserializer::from_slice(json);
    let value = serde_path_to_error::deserialize(&mut reader).map_err(|error| {
        // Serde reports an enum with no key, or with two, as a syntax error, although the JSON is well formed.
        if error.inner().is_syntax() && serde_json::from_slice::<IgnoredAny>(json).is_ok() {
            let hint = "a payment is an object with one key, `encoded` or `fields`";
            return ApiError::bad_request(format_args!("{}: {hint}", error.inner()));
        }
        let bad = ApiError::bad_request(error.inner());
        let in_a_field = error.inner().is_data() && error.path().iter().len() > 0;
        if in_a_field { bad.at_field(error.path()) } else { bad }
    })?;
    reader.end().map_err(ApiError::bad_request)?;
    Ok(value)
}
