//! The JSON body that every HTTP error has.

use std::{fmt::Display, time::Duration};

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tollgate_payment::{InvalidPayment, Rejection, Retry, RetryReason};
use utoipa::ToSchema;

/// Why a request failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = Error)]
pub struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    /// Stable, for programs. The protocol document lists them all.
    #[schema(example = "spent_or_missing")]
    code: &'static str,
    /// For people. It may change.
    message: String,
    /// The part of the request at fault, such as `outputs[1].amount`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    field: Option<String>,
    /// The position of the payment's input at fault.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    input: Option<u16>,
    /// If true, the outcome is open: send the same request again.
    retry: bool,
    /// How long to wait first.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    retry_after_ms: Option<u32>,
    /// If true, the cause may lie at this node, so another endpoint may do better.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    retry_elsewhere: Option<bool>,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        let message = message.to_string();
        let (field, input, retry_after_ms, retry_elsewhere) = Default::default();
        Self { status, code, message, field, input, retry: false, retry_after_ms, retry_elsewhere }
    }

    pub fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub(crate) fn too_large(limit: usize, unit: &str) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", format_args!("the limit is {limit} {unit}"))
    }

    pub(crate) fn rate_limited(message: &str) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", message)
            .retry_after(Duration::from_millis(100))
    }

    pub(crate) fn is_retry(&self) -> bool {
        self.retry
    }

    pub fn at_field(self, field: impl Display) -> Self {
        Self { field: Some(field.to_string()), ..self }
    }

    pub fn retry_after(self, delay: Duration) -> Self {
        Self { retry: true, retry_after_ms: Some(delay.as_millis().try_into().unwrap_or(u32::MAX)), ..self }
    }
}

impl From<Rejection> for ApiError {
    fn from(rejection: Rejection) -> Self {
        let error = Self::new(StatusCode::UNPROCESSABLE_ENTITY, rejection.reason.code(), rejection);
        Self { input: rejection.input, ..error }
    }
}

impl From<InvalidPayment> for ApiError {
    fn from(invalid: InvalidPayment) -> Self {
        Self { message: invalid.to_string(), ..Rejection::from(invalid).into() }
    }
}

impl From<Retry> for ApiError {
    fn from(retry: Retry) -> Self {
        let status = match retry.reason {
            RetryReason::RateLimited => StatusCode::TOO_MANY_REQUESTS,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        let error = Self::new(status, retry.reason.code(), retry.reason).retry_after(retry.after());
        Self { retry_elsewhere: Some(retry.elsewhere), ..error }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        if let Some(milliseconds) = self.retry_after_ms {
            response.headers_mut().insert(RETRY_AFTER, milliseconds.div_ceil(1000).into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
