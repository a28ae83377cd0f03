//! Reading a request's parameters, with errors that name the one at fault.

use axum::extract::FromRequestParts;
use axum::http::{StatusCode, request::Parts};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use tollgate_api::ApiError;
use tollgate_client::index::read_time;
use tollgate_export::show_time;
use tollgate_index_store::State;
use utoipa::ToSchema;

const DEFAULT_LIMIT: u32 = 100;
pub(super) const MAX_LIMIT: u32 = 1000;

pub(super) struct Query<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let url = reqwest::Url::parse(&format!("query:?{}", parts.uri.query().unwrap_or_default()));
        let url = url.map_err(ApiError::bad_request)?;
        read(serde_urlencoded::Deserializer::new(url.query_pairs())).map(Self)
    }
}

pub(super) fn read<'a, T: Deserialize<'a>>(from: impl Deserializer<'a>) -> Result<T, ApiError> {
    serde_path_to_error::deserialize(from).map_err(|error| {
        let refusal = ApiError::bad_request(error.inner());
        if error.path().iter().len() == 0 { refusal } else { refusal.at_field(error.path()) }
    })
}

/// Unix microseconds.
#[derive(Clone, Copy)]
pub(super) struct Time(pub u64);

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let time_us = read_time(&text).or_else(|| read_time(&format!("{text}T00:00:00Z")));
        let expected = "a time is 2030-01-31 (UTC), 2030-01-31T12:00:00Z, the same with an offset whose + is written %2B, \
            or Unix microseconds";
        time_us.map(Self).ok_or_else(|| D::Error::custom(expected))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum Order {
    #[default]
    Newest,
    Oldest,
}

pub(super) fn page_size(limit: Option<u32>) -> Result<u32, ApiError> {
    let limit = Some(limit.unwrap_or(DEFAULT_LIMIT)).filter(|it| (1..=MAX_LIMIT).contains(it));
    limit.ok_or_else(|| ApiError::bad_request(format!("a page has 1 to {MAX_LIMIT} items")).at_field("limit"))
}

/// The timestamps above the first number, up to and including the second.
pub(super) fn period(from: Option<Time>, to: Option<Time>) -> Result<(Option<u64>, u64), ApiError> {
    if from.zip(to).is_some_and(|(from, to)| from.0 > to.0) {
        return Err(ApiError::bad_request("`to` is before `from`").at_field("to"));
    }
    Ok((from.map(|it| it.0.saturating_sub(1)), to.map_or(u64::MAX, |it| it.0.saturating_sub(1))))
}

/// Refuses a time about which an index that began from an export knows nothing.
pub(super) fn known(time_us: u64, state: &State, field: &str) -> Result<u64, ApiError> {
    if time_us >= state.start_us {
        return Ok(time_us);
    }
    let why = format!(
        "this index began from an export, and knows only the time after {}; begin at {} or later",
        show_time(state.start_us),
        state.start_us + 1
    );
    Err(ApiError::new(StatusCode::BAD_REQUEST, "before_start", why).at_field(field))
}
