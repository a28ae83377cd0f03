//! Charges a client's rate limit for the requests that are too malformed to reach the node, which charges for all others.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tonic::{Code, Status};

use crate::{ApiError, Caller, Service, bearer_token};

impl dyn Service {
    /// The answer to a payment that could not be decoded: the reason, unless its sender is over its rate limit.
    pub(crate) fn reject_malformed(&self, caller: Caller, reason: ApiError) -> ApiError {
        self.charge_one(caller).err().map_or(reason, ApiError::from)
    }
}

/// Goes by the answer, so that no route can be left out.
pub(crate) async fn charge_bad_requests(
    State(service): State<Arc<dyn Service>>,
    request: Request,
    next: Next,
) -> Response {
    let token = bearer_token(request.headers()).map(String::from);
    let response = next.run(request).await;
    let grpc_code = Status::from_header_map(response.headers()).map(|status| status.code());
    // A message that is not Protobuf is `Internal`.
    let is_bad = matches!(grpc_code, Some(Code::InvalidArgument | Code::OutOfRange | Code::Internal))
        || matches!(response.status(), StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE);
    if is_bad
        && let Ok(caller) = service.authenticate(token.as_deref())
        && let Err(retry) = service.charge_one(caller)
    {
        return match grpc_code {
            Some(_) => Status::resource_exhausted(retry.reason.to_string()).into_http(),
            None => ApiError::from(retry).into_response(),
        };
    }
    response
}
