//! Tracks which client owns a connection, and so which limits apply to it: that client's quotas, or the
//! allowance of an anonymous connection.
//!
//! This accounting happens before routing, so it bounds every route alike.

use std::{net::IpAddr, num::NonZeroU32, sync::Arc, time::Duration};

use axum::body::{Body, HttpBody};
use axum::http::{Request, Version, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use governor::{DefaultDirectRateLimiter, RateLimiter};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tollgate_topology::ClientId;

use crate::backlog::{Backlog, BodyProgress};
use crate::memory::{Charge, ConnectionMemory};
use crate::meter::{Meter, MeteredResponse, READING_TOO_LITTLE};
use crate::quota::{Quota, Share};
use crate::{ApiError, Denied, Limits, Service, anonymous::Allowance, auth::bearer_token};

const CREDENTIAL_CHECK_PERIOD: Duration = Duration::from_secs(1);
/// So many forged tokens pause nobody, since a proxy's connection carries everybody's. Their checks take about a tenth of a core.
const FORGERIES_PER_S: NonZeroU32 = NonZeroU32::new(1000).unwrap();
/// Beyond those, a connection that has carried one may show no new signed token for this long.
const PAUSE_AFTER_FORGERY: Duration = Duration::from_secs(1);
/// About what a gRPC call needs for its task and its buffers, which is more than any other request.
const BYTES_PER_REQUEST: usize = 16 << 10;
/// What a header needs beyond its text.
const BYTES_PER_HEADER: usize = 128;

#[derive(Clone)]
pub(crate) struct ClientQuotas {
    connections: Quota<ClientId>,
    /// The most connections that clients may own at one address.
    owned_at_address: usize,
    requests: Quota<ClientId>,
    request_bytes: Quota<ClientId>,
    response_bytes: Quota<ClientId>,
    /// Of all connections together.
    forgeries: Arc<DefaultDirectRateLimiter>,
}

/// The accounting state of one connection.
pub(crate) struct Account<'a> {
    service: &'a Arc<dyn Service>,
    quotas: &'a ClientQuotas,
    allowance: &'a Allowance,
    memory: &'a ConnectionMemory,
    backlog: &'a Backlog,
    owner: Mutex<Option<ConnectionOwner>>,
    forged_at: Mutex<Option<Instant>>,
}

/// The first client to show a token with the `pay` or `feed` scope on the connection.
struct ConnectionOwner {
    client: ClientId,
    last_token: Option<String>,
    _connection: Share<ClientId>,
}

/// A request's shares of the quotas of its client, which is the caller, or else the connection's owner.
pub(crate) struct Admitted {
    /// It is refused, but the refusal counts like any response.
    is_paused: bool,
    request: Option<Share<ClientId>>,
    head: Charge,
    body: Option<BodyProgress>,
    request_bytes: Meter,
    response_bytes: Option<Share<ClientId>>,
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
            owned_at_address: limits.owned_of(limits.connections_per_address),
            requests: Quota::new(limits.requests_per_client),
            request_bytes: Quota::new(limits.body_bytes_per_client),
            response_bytes: Quota::new(limits.response_bytes_per_client),
            forgeries: Arc::new(RateLimiter::direct(governor::Quota::per_second(FORGERIES_PER_S))),
        }
    }
}

impl<'a> Account<'a> {
    pub fn new(
        service: &'a Arc<dyn Service>,
        quotas: &'a ClientQuotas,
        allowance: &'a Allowance,
        memory: &'a ConnectionMemory,
        backlog: &'a Backlog,
    ) -> Self {
        Self {
            service,
            quotas,
            allowance,
            memory,
            backlog,
            owner: Mutex::new(None),
            forged_at: Mutex::new(None),
        }
    }

    pub fn admit(&self, from: IpAddr, asked: &Request<impl HttpBody>) -> Result<Admitted, Refused> {
        let token = bearer_token(asked.headers());
        let is_paused = self.forged_at.lock().is_some_and(|it| it.elapsed() < PAUSE_AFTER_FORGERY)
            && token.is_some_and(|it| self.service.is_newly_signed(it));
        let judged = if is_paused { Err(Denied::Unknown) } else { self.service.authenticate(token) };
        if judged == Err(Denied::Forged) && self.quotas.forgeries.check().is_err() {
            *self.forged_at.lock() = Some(Instant::now());
        }
        let (caller, mut owner) = (judged.ok(), self.owner.lock());
        let payer = caller.filter(|caller| caller.scopes.is_client());
        if let (Some(payer), None) = (payer, &*owner)
            && let Some(share) = self.quotas.connections.take(payer.client, 1)
        {
            *owner = Some(ConnectionOwner { client: payer.client, last_token: None, _connection: share });
            self.allowance.lift();
            self.memory.set_owner(payer.client);
            self.memory.make_room(from, self.quotas.owned_at_address);
        }
        let request = match &mut *owner {
            Some(owner) => {
                if asked.version() == Version::HTTP_2 && payer.is_some_and(|it| it.client != owner.client) {
                    self.memory.set_shared();
                }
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
        let ClientQuotas { request_bytes, response_bytes, .. } = self.quotas;
        let headers =
            asked.headers().iter().map(|(name, value)| BYTES_PER_HEADER + name.as_str().len() + value.len());
        let uri = asked.uri();
        let uri_bytes = uri.path_and_query().map_or(0, |it| it.as_str().len())
            + uri.authority().map_or(0, |it| it.as_str().len());
        Ok(Admitted {
            is_paused,
            request,
            head: self.memory.charge(BYTES_PER_REQUEST + uri_bytes + headers.sum::<usize>()),
            body: (!asked.body().is_end_stream()).then(|| self.backlog.begin_body()),
            request_bytes: client
                .map(|client| Meter::new(request_bytes.no_bytes_for(client, self.memory)))
                .unwrap_or_default(),
            response_bytes: client.map(|client| response_bytes.no_bytes_for(client, self.memory)),
        })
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
    /// Lets the routes answer the request, and [meters](crate::meter) both bodies.
    pub async fn serve(
        self,
        mut request: Request<Body>,
        routes: impl AsyncFnOnce(Request<Body>) -> Response,
    ) -> Response {
        request.extensions_mut().insert(self.request_bytes.clone());
        request.extensions_mut().insert(self.head.memory().clone());
        // A copy lets go of the buffer into which the original was read.
        if let Ok(copy) = request.uri().to_string().try_into() {
            *request.uri_mut() = copy;
        }
        // The path decides, since the gRPC routes do not check the content type.
        let is_call =
            ["/tollgate.", "/grpc."].iter().any(|package| request.uri().path().starts_with(package));
        let request = request.map(|body| self.request_bytes.count(body, self.body, is_call));
        let mut response = if self.is_paused {
            drop(request);
            let why = "this connection has just carried one of very many forged tokens";
            ApiError::rate_limited(why).retry_after(PAUSE_AFTER_FORGERY).into_response()
        } else {
            routes(request).await
        };
        let Some(mut unsent) = self.response_bytes else { return response };
        if !unsent.grow(response.body().size_hint().exact().unwrap_or(0) as usize) {
            response = ApiError::rate_limited(READING_TOO_LITTLE).into_response();
            // The refusal is small, and the limit on requests bounds how many there are.
            unsent.overdraw(response.body().size_hint().lower() as usize);
        }
        let is_grpc = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/grpc");
        let (request, _request_bytes) = (Arc::new((self.request, self.head)), self.request_bytes);
        response.map(|body| Body::new(MeteredResponse { body, unsent, is_grpc, request, _request_bytes }))
    }
}
