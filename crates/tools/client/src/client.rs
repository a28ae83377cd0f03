//! Plain calls that survive the faults of nodes and networks.
//!
//! Every request is safe to repeat, since the same bytes are the same payment. So whatever goes wrong,
//! the client asks again, at the next endpoint if this one is to blame, until the deadline.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tollgate_payment::{
    ClientRequest, ClientResponse, CoinStatus, DEFAULT_LIFETIME, Expiry, Input, Ledger, MAX_SIGNED_BYTES,
    Output, PaymentId, PaymentStatus, RejectReason, Rejection, Retry, SignedPayment, Verdict,
};

use crate::clock::ExpiryClock;
use crate::{ConfigError, Connection, ConnectionError, Endpoint, Error, link::EndpointLink};
use crate::{Leaders, Router, Routing};

/// The pauses between the tries of one call.
pub(crate) fn pauses() -> ExponentialBackoff {
    let (first, longest) = (Duration::from_millis(5), Duration::from_millis(500));
    ExponentialBuilder::new().with_min_delay(first).with_max_delay(longest).without_max_times().build()
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timeouts {
    /// The time limit for a whole call, with all its retries.
    pub deadline: Duration,
    /// The time limit for one response from one endpoint. Keep it above the two seconds for which a node parks a
    /// payment whose parent has not arrived. The client leaves an endpoint that has died silently sooner, after about a
    /// second.
    pub patience: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self { deadline: Duration::from_secs(30), patience: Duration::from_secs(4) }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PaymentState {
    /// Final.
    Accepted,
    /// Not accepted so far. It may still be.
    NotFound,
    /// Final: it was not accepted, and never will be. Only now is it safe to sign again with a later expiry.
    Expired,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CoinState {
    Unspent(Output),
    /// Final: the coin is spent, or there never was one with this owner and amount.
    SpentOrMissing,
    /// Its parent is not accepted so far.
    NotFound,
}

/// Clones share their connections, and calls made at the same time travel in one batch.
#[derive(Debug, Clone)]
pub struct Client {
    shared: Arc<ClientState>,
    pub(crate) timeouts: Timeouts,
    lifetime: Duration,
}

#[derive(Debug)]
struct ClientState {
    links: Vec<EndpointLink>,
    router: Mutex<Router>,
    ledger: OnceLock<Ledger>,
    clock: ExpiryClock,
}

/// Why one try failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum TryError {
    #[error("{}", .0.reason)]
    Retry(Retry),
    #[error(transparent)]
    Connection(#[from] ConnectionError),
}

impl Client {
    /// Uses one endpoint until it fails, and then another. It draws their order at random, so that many clients
    /// with one list spread over all its nodes. Call it inside a Tokio runtime.
    pub fn new(endpoints: impl IntoIterator<Item = Endpoint>) -> Result<Self, ConfigError> {
        Self::routed(endpoints, Routing::default())
    }

    /// Like [`Client::new`], with a choice of routing.
    pub fn routed(
        endpoints: impl IntoIterator<Item = Endpoint>,
        routing: Routing,
    ) -> Result<Self, ConfigError> {
        let endpoints = Vec::from_iter(endpoints);
        Self::start(Router::random_order(endpoints.len()), endpoints, routing, Timeouts::default())
    }

    /// For a client that prefers some endpoints, such as those of its own zone.
    pub fn in_order(
        endpoints: impl IntoIterator<Item = Endpoint>,
        timeouts: Timeouts,
    ) -> Result<Self, ConfigError> {
        let endpoints = Vec::from_iter(endpoints);
        Self::start((0..endpoints.len()).collect(), endpoints, Routing::Sticky, timeouts)
    }

    fn start(
        order: Vec<usize>,
        endpoints: Vec<Endpoint>,
        routing: Routing,
        timeouts: Timeouts,
    ) -> Result<Self, ConfigError> {
        if endpoints.is_empty() {
            return Err(ConfigError::NoEndpoints);
        }
        let has_others = endpoints.len() > 1;
        let leaders = (has_others && routing == Routing::Home).then(|| Leaders::follow(&endpoints));
        let router = Mutex::new(Router::new(order, leaders));
        let links: Vec<_> = endpoints
            .into_iter()
            .map(|endpoint| EndpointLink::spawn(endpoint, timeouts.patience, has_others))
            .collect();
        let shared = ClientState { links, router, ledger: OnceLock::new(), clock: ExpiryClock::default() };
        Ok(Self { shared: Arc::new(shared), timeouts, lifetime: DEFAULT_LIFETIME })
    }

    /// The same client, with another deadline.
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Self { timeouts: Timeouts { deadline, ..self.timeouts }, ..self.clone() }
    }

    /// The same client, but [`Client::expiry`] lies this far ahead, instead of five minutes.
    pub fn with_lifetime(&self, lifetime: Duration) -> Self {
        Self { lifetime, ..self.clone() }
    }

    /// The expiry for a payment that is signed now. It also consults a node's clock, in case this machine's is wrong.
    pub async fn expiry(&self) -> Result<Expiry, Error> {
        loop {
            if let Some(now) = self.shared.clock.now(SystemTime::now()) {
                return Ok(now.checked_add(self.lifetime).map_or(Expiry::MAX, Expiry::at));
            }
            let fetch =
                |position| async move { Ok(Connection::open(self.endpoint(position)).await?.time().await?) };
            self.shared.clock.heard_node(self.persist(None, fetch, Error::Unavailable).await?);
        }
    }

    /// The ledger's identity, which signing needs. It is fetched once and cached.
    pub async fn ledger(&self) -> Result<Ledger, Error> {
        if let Some(ledger) = self.shared.ledger.get() {
            return Ok(*ledger);
        }
        let fetch =
            |position| async move { Ok(Connection::open(self.endpoint(position)).await?.ledger().await?) };
        let ledger = self.persist(None, fetch, Error::Unavailable).await?;
        Ok(*self.shared.ledger.get_or_init(|| ledger))
    }

    /// Submits a payment. `Ok` means that it is accepted, for good. This never signs anything, so however late it is
    /// called again, the payment happens once.
    pub async fn submit(&self, payment: &SignedPayment) -> Result<(), Error> {
        let outcome = self.submit_bytes(payment.bytes().clone()).await;
        if outcome.as_ref().is_err_and(Error::is_expired) {
            self.heard_expired(payment.payment().expiry());
        }
        outcome
    }

    /// Submits a payment that was encoded elsewhere.
    pub async fn submit_bytes(&self, payment: Bytes) -> Result<(), Error> {
        // Refuse an oversized payment here. It might not fit in a batch, and would then end the stream that other calls
        // share.
        if payment.len() > MAX_SIGNED_BYTES {
            return Err(Error::Rejected(Rejection { reason: RejectReason::Malformed, input: None }));
        }
        let request = ClientRequest::Submit(payment);
        let submit = |position| {
            self.ask(position, request.clone(), |response| match response {
                ClientResponse::Submit(Verdict::Accepted) => Some(Ok(())),
                ClientResponse::Submit(Verdict::Rejected(rejection)) => Some(Err(Error::Rejected(rejection))),
                _ => None,
            })
        };
        self.persist(Some(&request), submit, Error::InDoubt).await?
    }

    pub async fn status(&self, payment: PaymentId) -> Result<PaymentState, Error> {
        let request = ClientRequest::Status(payment);
        let look_up = |position| {
            self.ask(position, request.clone(), |response| match response {
                ClientResponse::Status(PaymentStatus::Accepted) => Some(PaymentState::Accepted),
                ClientResponse::Status(PaymentStatus::NotFound) => Some(PaymentState::NotFound),
                ClientResponse::Status(PaymentStatus::Expired) => Some(PaymentState::Expired),
                _ => None,
            })
        };
        self.persist(Some(&request), look_up, Error::Unavailable).await
    }

    /// `false` means that the payment is not accepted so far. [`Client::status`] also tells whether it may still be
    /// accepted.
    pub async fn is_accepted(&self, payment: PaymentId) -> Result<bool, Error> {
        Ok(self.status(payment).await? == PaymentState::Accepted)
    }

    /// Whether this coin, with this owner and amount, is unspent.
    pub async fn coin(&self, coin: Input) -> Result<CoinState, Error> {
        let request = ClientRequest::Coin(coin);
        let look_up = |position| {
            self.ask(position, request.clone(), |response| match response {
                ClientResponse::Coin(CoinStatus::Unspent(output)) => Some(CoinState::Unspent(output)),
                ClientResponse::Coin(CoinStatus::SpentOrMissing) => Some(CoinState::SpentOrMissing),
                ClientResponse::Coin(CoinStatus::NotFound) => Some(CoinState::NotFound),
                _ => None,
            })
        };
        self.persist(Some(&request), look_up, Error::Unavailable).await
    }

    /// One request to the endpoint in use, with no retry and no failover.
    pub async fn ask_once(&self, request: ClientRequest<Bytes>) -> Result<ClientResponse, ConnectionError> {
        let response = timeout(self.timeouts.patience, self.link(self.in_use()).ask(request)).await;
        response.unwrap_or_else(|_| Err(ConnectionError::silent()))
    }

    /// One try. `read` picks out the answers that end the call.
    async fn ask<T>(
        &self,
        position: usize,
        request: ClientRequest<Bytes>,
        read: fn(ClientResponse) -> Option<T>,
    ) -> Result<T, TryError> {
        let response = self.link(position).ask(request).await?;
        match response.retry() {
            Some(retry) => Err(TryError::Retry(retry)),
            None => read(response)
                .ok_or_else(|| ConnectionError::Broken("a response matches no request".into()).into()),
        }
    }

    /// Tries until `attempt` succeeds. At the deadline, `give_up` gets the last try's error, and the last retry reason
    /// that a node gave.
    pub(crate) async fn persist<T, F: Future<Output = Result<T, TryError>>>(
        &self,
        request: Option<&ClientRequest<Bytes>>,
        attempt: impl Fn(usize) -> F,
        give_up: fn(String) -> Error,
    ) -> Result<T, Error> {
        let mut last = (self.in_use(), ConnectionError::silent().into());
        let mut last_retry = None;
        let tries = async {
            for backoff in pauses() {
                let position = request.map_or_else(
                    || self.in_use(),
                    |request| self.shared.router.lock().route(Instant::now(), request),
                );
                let try_error = match timeout(self.timeouts.patience, attempt(position)).await {
                    Ok(Ok(done)) => return Ok(done),
                    Ok(Err(try_error)) => try_error,
                    Err(_) => ConnectionError::silent().into(),
                };
                let pause = self.recover(position, &try_error, backoff)?;
                if let TryError::Retry(retry) = try_error {
                    last_retry = Some(retry.reason);
                }
                last = (position, try_error);
                sleep(pause).await;
            }
            unreachable!("the deadline comes first")
        };
        let outcome = timeout(self.timeouts.deadline, tries).await;
        outcome.unwrap_or_else(|_| {
            let why = format!("{}: {}", self.endpoint(last.0), last.1);
            Err(give_up(match (last.1, last_retry) {
                (TryError::Connection(_), Some(reason)) => format!("{why}; before that: {reason}"),
                _ => why,
            }))
        })
    }

    /// Moves on from the endpoint at `position` if another may do better, and says how long to wait.
    pub(crate) fn recover(
        &self,
        position: usize,
        try_error: &TryError,
        backoff: Duration,
    ) -> Result<Duration, Error> {
        let (asked_for, move_on) = match try_error {
            TryError::Connection(ConnectionError::Denied(why)) => return Err(Error::Denied(why.clone())),
            TryError::Connection(ConnectionError::Broken(_)) => (Duration::ZERO, true),
            // A node that is cut off from the others says that there is no majority.
            TryError::Retry(retry) => (retry.after(), retry.elsewhere),
        };
        if move_on {
            self.shared.router.lock().blame(Instant::now(), position);
        }
        Ok(asked_for.max(backoff).mul_f64(rand::random_range(1.0..1.5)))
    }

    pub(crate) fn heard_expired(&self, expiry: Expiry) {
        self.shared.clock.heard_expired(expiry);
    }

    pub(crate) fn in_use(&self) -> usize {
        self.shared.router.lock().in_use()
    }

    pub(crate) fn endpoint(&self, position: usize) -> &Endpoint {
        &self.link(position).endpoint
    }

    pub(crate) fn link(&self, position: usize) -> &EndpointLink {
        &self.shared.links[position]
    }
}
