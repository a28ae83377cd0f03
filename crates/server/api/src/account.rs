//! Tracks which client owns a connection, and so which limits apply to it: that client's quotas, or the
//! allowance of an anonymous connection.
//!
//! This accounting happens before routing, so it bounds every route alike.

use std::{sync::Arc, time::Duration};

use axum::body::HttpBody;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use tokio::time::sleep;
use tollgate_topology::ClientId;

use crate::quota::{Quota, Share, keep_until_sent};
use crate::{ApiError, Limits, Service, anonymous::Allowance};

const CREDENTIAL_CHECK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct ClientQuotas {
    connections: Quota<ClientId>,
    requests: Quota<ClientId>,
    response_bytes: Quota<ClientId>,
}

/// The accounting state of one connection.
pub(crate) struct Account<'a> {
    service: &'a Arc<dyn Service>,
    quotas: &'a ClientQuotas,
    allowance: &'a Allowance,
    owner: Mutex<Option<ConnectionOwner>>,
}

/// The first client to show a token with the `pay` or `feed` scope on the connection.
struct ConnectionOwner {
    client: ClientId,
    last_token: Option<String>,
    _connection: Share<ClientId>,
}

pub(crate) struct Admitted {
    /// The caller, or else the connection's owner.
    client: Option<ClientId>,
    response_bytes: Quota<ClientId>,
    request: Option<Share<ClientId>>,
}

pub(crate) enum Refused {
    Answer(ApiError),
    /// Reset the stream. Even an error response would stay in memory for as long as the client does not read
    /// it.
    Reset,
}

impl ClientQuotas {
    pub fn new(limits: Limits) -> Self {
        Self {
            connections: Quota::new(limits.connections_per_client),
            requests: Quota::new(limits.requests_per_client),
            response_bytes: Quota::new(limits.response_bytes_per_client),
        }
    }
}

impl<'a> Account<'a> {
    pub fn new(service: &'a Arc<dyn Service>, quotas: &'a ClientQuotas, allowance: &'a Allowance) -> Self {
        Self { service, quotas, allowance, owner: Mutex::new(None) }
    }

    /// Counts a request that came with this token.
    pub fn admit(&self, token: Option<&str>) -> Result<Admitted, Refused> {
        let (caller, mut owner) = (self.service.authenticate(token).ok(), self.owner.lock());
        let payer = caller.filter(|caller| caller.scopes.is_client());
        if let (Some(payer), None) = (payer, &*owner)
            && let Some(share) = self.quotas.connections.take(payer.client, 1)
        {
            *owner = Some(ConnectionOwner { client: payer.client, last_token: None, _connection: share });
            self.allowance.lift();
        }
        let request = match &mut *owner {
            Some(owner) => {
                if payer.is_some() && owner.last_token.as_deref() != token {
                    owner.last_token = token.map(String::from);
                }
                Some(self.quotas.requests.take(owner.client, 1).ok_or(Refused::Reset)?)
            }
            None if !self.allowance.admits_request() => return Err(Refused::Reset),
            None if payer.is_some() => {
                return Err(Refused::Answer(ApiError::rate_limited(
                    "this client has too many connections open",
                )));
            }
            None => None,
        };
        let client = caller.map(|caller| caller.client).or(owner.as_ref().map(|owner| owner.client));
        Ok(Admitted { client, response_bytes: self.quotas.response_bytes.clone(), request })
    }

    /// Returns once the owner's token is no longer valid. The connection must then close, since it is exempt
    /// from the limits on anonymous ones.
    pub async fn until_lapsed(&self) {
        let is_valid =
            |owner: &ConnectionOwner| self.service.authenticate(owner.last_token.as_deref()).is_ok();
        while self.owner.lock().as_ref().is_none_or(is_valid) {
            sleep(CREDENTIAL_CHECK_PERIOD).await;
        }
    }
}

impl Admitted {
    /// Counts the response against the client's quota until it is sent. A small request can have a large
    /// response, which stays in our memory while the client does not read it.
    pub fn hold_until_sent(self, response: Response) -> Response {
        let Some(client) = self.client else { return response };
        // A gRPC response has no length, and is produced only as fast as it is read.
        let bytes = response.body().size_hint().exact().unwrap_or(0);
        let share = self.response_bytes.take(client, bytes as usize);
        let response = match share {
            Some(_) => response,
            None => ApiError::rate_limited("this client has too many responses left to read").into_response(),
        };
        response.map(|body| keep_until_sent(body, (self.request, share)))
    }
}
