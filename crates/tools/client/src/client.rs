//! Plain calls that survive the faults of nodes and networks.
//!
//! Submissions and the cheap look-ups go through a [`Dispatcher`]. The other calls are rare, or need a stream of their
//! own, so they keep to one endpoint until it fails. Either way the client asks again until the deadline.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};
use tollgate_payment::{
    ClientRequest, ClientResponse, CoinStatus, DEFAULT_LIFETIME, Expiry, Input, Ledger, MAX_SIGNED_BYTES,
    Output, PaymentId, PaymentStatus, RejectReason, Rejection, RetryReason, SignedPayment, Verdict,
};

use crate::calls::{Calls, Trouble};
use crate::clock::ExpiryClock;
use crate::dispatch::{Dispatcher, Policy, USUAL_LINKS, backoff, spread_order};
use crate::present::id_at;
use crate::{ConfigError, Connection, ConnectionError, Endpoint, Error, TryError};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timeouts {
    /// The time limit for a whole call, with all its retries.
    pub deadline: Duration,
    /// The time limit for one response from one endpoint. Keep it above the two seconds for which a node parks a
    /// payment whose parent has not arrived. The client leaves an endpoint that has died silently sooner, after about a
    /// quarter of a second.
    pub patience: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self { deadline: Duration::from_secs(30), patience: Duration::from_secs(4) }
    }
}

/// A century is as good as for ever, and can be added to any instant.
pub(crate) fn bounded(deadline: Duration) -> Duration {
    deadline.min(Duration::from_secs(100 * 365 * 86_400))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PaymentState {
    /// Final.
    Accepted,
    /// Not accepted so far. It may still be.
    NotFound,
    /// Final: it was not accepted, and never will be. Only now is it safe to sign again with a later expiry.
    Expired,
    /// The ledger lacks it, but may have accepted it before a restore. Send the same bytes again. Only once it is
    /// absent `for_good` is it safe to sign again.
    MaybeLost { for_good: bool },
}

impl PaymentState {
    pub(crate) fn of(status: PaymentStatus) -> Result<Self, TryError> {
        match status {
            PaymentStatus::Accepted => Ok(Self::Accepted),
            PaymentStatus::NotFound => Ok(Self::NotFound),
            PaymentStatus::Expired => Ok(Self::Expired),
            PaymentStatus::MaybeLost { for_good } => Ok(Self::MaybeLost { for_good }),
            PaymentStatus::Unavailable(retry) => Err(TryError::Retry(retry)),
        }
    }

    /// Whether the ledger lacks the payment for good.
    pub(crate) fn is_gone(self) -> bool {
        matches!(self, Self::MaybeLost { for_good: true } | Self::Expired)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CoinState {
    Unspent(Output),
    /// Final: the coin is spent, or there never was one with this owner and amount.
    SpentOrMissing,
    /// Its parent is not accepted so far.
    NotFound,
    /// Its parent is [`PaymentState::MaybeLost`].
    MaybeLost {
        for_good: bool,
    },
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
    calls: Calls,
    /// In the order of preference, each with its connection for unary calls, which reconnects by itself.
    endpoints: Vec<(Endpoint, OnceCell<Connection>)>,
    /// The position of the endpoint for calls that bypass the dispatcher.
    in_use: AtomicUsize,
    ledger: OnceLock<Ledger>,
    clock: ExpiryClock,
}

impl Client {
    /// Balances over a few of the endpoints. It draws them at random, so that many clients with one list spread over
    /// all its nodes. Call it inside a Tokio runtime.
    pub fn new(endpoints: impl IntoIterator<Item = Endpoint>) -> Result<Self, ConfigError> {
        let given = Vec::from_iter(endpoints);
        let order = spread_order(&given, &mut rand::rng());
        Self::start(order.into_iter().map(|it| given[it].clone()).collect(), USUAL_LINKS, Timeouts::default())
    }

    /// Uses only the first endpoint that works, for a client that prefers some, such as those of its own zone.
    pub fn in_order(
        endpoints: impl IntoIterator<Item = Endpoint>,
        timeouts: Timeouts,
    ) -> Result<Self, ConfigError> {
        Self::start(Vec::from_iter(endpoints), 1, timeouts)
    }

    fn start(endpoints: Vec<Endpoint>, links: usize, timeouts: Timeouts) -> Result<Self, ConfigError> {
        if endpoints.is_empty() {
            return Err(ConfigError::NoEndpoints);
        }
        let timeouts = Timeouts { deadline: bounded(timeouts.deadline), ..timeouts };
        let seat = (links > 1).then(rand::random);
        let policy = Policy::Balanced { order: (0..endpoints.len()).collect(), links, seat };
        let shared = ClientState {
            calls: Calls::spawn(Dispatcher::new(endpoints.clone(), policy, timeouts.patience)),
            endpoints: endpoints.into_iter().map(|endpoint| (endpoint, OnceCell::new())).collect(),
            in_use: AtomicUsize::new(0),
            ledger: OnceLock::new(),
            clock: ExpiryClock::default(),
        };
        Ok(Self { shared: Arc::new(shared), timeouts, lifetime: DEFAULT_LIFETIME })
    }

    /// The same client, with another deadline.
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Self { timeouts: Timeouts { deadline: bounded(deadline), ..self.timeouts }, ..self.clone() }
    }

    /// The same client, with another [patience](Timeouts::patience) for its unary calls.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { timeouts: Timeouts { patience, ..self.timeouts }, ..self.clone() }
    }

    /// The same client, but [`Client::expiry`] lies this far ahead, instead of five minutes.
    pub fn with_lifetime(&self, lifetime: Duration) -> Self {
        Self { lifetime, ..self.clone() }
    }

    /// The expiry for a payment that is signed now. It also consults a node's clock, in case this machine's is wrong.
    pub async fn expiry(&self) -> Result<Expiry, Error> {
        // A covered parent is lost for good before its expiry. Only of a made-up ID does that show the ledger's time.
        if let Some(lost) = self.shared.clock.take_lost() {
            let made_up = id_at(lost.prefix()).with_expiry(lost.expiry());
            if self
                .with_deadline(self.timeouts.patience)
                .status(made_up)
                .await
                .is_ok_and(PaymentState::is_gone)
            {
                self.shared.clock.heard_expired(lost.expiry());
            }
        }
        loop {
            if let Some(now) = self.shared.clock.now(SystemTime::now()) {
                return Ok(now.checked_add(self.lifetime).map_or(Expiry::MAX, Expiry::at));
            }
            self.shared.clock.heard_node(self.persist(|position| self.time_at(position)).await?);
        }
    }

    /// The clock of the endpoint at this position, in Unix seconds. `None` if there is no such endpoint, or its one try fails.
    pub async fn clock_at(&self, position: usize) -> Option<u32> {
        self.shared.endpoints.get(position)?;
        self.time_at(position).await.ok()
    }

    /// One node's clock, in Unix seconds.
    async fn time_at(&self, position: usize) -> Result<u32, TryError> {
        Ok(Connection::open(self.endpoint(position)).await?.time().await?)
    }

    /// The ledger's identity, which signing needs. It is fetched once and cached.
    pub async fn ledger(&self) -> Result<Ledger, Error> {
        if let Some(ledger) = self.shared.ledger.get() {
            return Ok(*ledger);
        }
        let fetch =
            |position| async move { Ok(Connection::open(self.endpoint(position)).await?.ledger().await?) };
        let ledger = self.persist(fetch).await?;
        Ok(*self.shared.ledger.get_or_init(|| ledger))
    }

    /// Submits a payment. `Ok` means that it is accepted, for good. This never signs anything, so however late it is
    /// called again, the payment happens once.
    pub async fn submit(&self, payment: &SignedPayment) -> Result<(), Error> {
        self.submit_noting(payment).await.0
    }

    /// Also gives the last reason to retry that a node gave, if any did.
    pub(crate) async fn submit_noting(
        &self,
        payment: &SignedPayment,
    ) -> (Result<(), Error>, Option<RetryReason>) {
        let trouble = Arc::default();
        let outcome = self.send(payment.bytes().clone(), &trouble).await;
        let deferral = trouble.lock().last_retry;
        (outcome.inspect_err(|error| self.learn_time(payment.id(), error)), deferral)
    }

    /// Submits a payment that was encoded elsewhere.
    pub async fn submit_bytes(&self, payment: Bytes) -> Result<(), Error> {
        self.send(payment, &Arc::default()).await
    }

    async fn send(&self, payment: Bytes, trouble: &Arc<Mutex<Trouble>>) -> Result<(), Error> {
        // Refuse an oversized payment here. It might not fit in a batch, and would then end the stream that other calls
        // share.
        if payment.len() > MAX_SIGNED_BYTES {
            return Err(Error::Rejected(Rejection { reason: RejectReason::Malformed, input: None }));
        }
        let read = |response| match response {
            ClientResponse::Submit(Verdict::Accepted) => Some(Ok(())),
            ClientResponse::Submit(Verdict::Rejected(rejection)) => Some(Err(Error::Rejected(rejection))),
            _ => None,
        };
        self.ask(ClientRequest::Submit(payment), read, Error::InDoubt, trouble).await?
    }

    pub async fn status(&self, payment: PaymentId) -> Result<PaymentState, Error> {
        let read = |response| match response {
            ClientResponse::Status(status) => PaymentState::of(status).ok(),
            _ => None,
        };
        self.ask(ClientRequest::Status(payment), read, Error::Unavailable, &Arc::default()).await
    }

    /// `false` means that the payment is not accepted so far. [`Client::status`] also tells whether it may still be
    /// accepted.
    pub async fn is_accepted(&self, payment: PaymentId) -> Result<bool, Error> {
        Ok(self.status(payment).await? == PaymentState::Accepted)
    }

    /// Whether this coin, with this owner and amount, is unspent.
    pub async fn coin(&self, coin: Input) -> Result<CoinState, Error> {
        let read = |response| match response {
            ClientResponse::Coin(CoinStatus::Unspent(output)) => Some(CoinState::Unspent(output)),
            ClientResponse::Coin(CoinStatus::SpentOrMissing) => Some(CoinState::SpentOrMissing),
            ClientResponse::Coin(CoinStatus::NotFound) => Some(CoinState::NotFound),
            ClientResponse::Coin(CoinStatus::MaybeLost { for_good }) => {
                Some(CoinState::MaybeLost { for_good })
            }
            _ => None,
        };
        self.ask(ClientRequest::Coin(coin), read, Error::Unavailable, &Arc::default()).await
    }

    /// Gives the key this value unless it has one, and returns the first, or `None` once the key has expired. Like a
    /// payment's ID, a key ends in its expiry. Any client that knows it and has no rate limit can reserve it.
    pub async fn reserve(&self, key: PaymentId, value: [u8; 32]) -> Result<Option<[u8; 32]>, Error> {
        self.persist(|at| async move { Ok(self.connection(at).await?.reserve(key, value).await?) }).await
    }

    /// One request to one endpoint, with no retry and no failover.
    pub async fn ask_once(&self, request: ClientRequest<Bytes>) -> Result<ClientResponse, ConnectionError> {
        let response = timeout(self.timeouts.patience, self.shared.calls.ask(request, None)).await;
        response.unwrap_or_else(|_| Err(ConnectionError::silent()))
    }

    /// `read` picks out the answers that suit the request. At the deadline, `give_up` is told what went wrong last.
    async fn ask<T>(
        &self,
        request: ClientRequest<Bytes>,
        read: fn(ClientResponse) -> Option<T>,
        give_up: fn(String) -> Error,
        trouble: &Arc<Mutex<Trouble>>,
    ) -> Result<T, Error> {
        match timeout(self.timeouts.deadline, self.shared.calls.ask(request, Some(Arc::clone(trouble)))).await
        {
            Ok(Ok(response)) => read(response).ok_or_else(|| give_up("a response matches no request".into())),
            Ok(Err(ConnectionError::Denied(why))) => Err(Error::Denied(why)),
            Ok(Err(ConnectionError::Broken(why))) => Err(give_up(why)),
            Err(_) => Err(give_up(trouble.lock().describe())),
        }
    }

    /// Tries a unary call until it succeeds, or until the deadline.
    pub(crate) async fn persist<T, F: Future<Output = Result<T, TryError>>>(
        &self,
        attempt: impl Fn(usize) -> F,
    ) -> Result<T, Error> {
        let mut trouble = Trouble::default();
        let tries = async {
            for failures in 1.. {
                let position = self.in_use();
                let try_error = match timeout(self.timeouts.patience, attempt(position)).await {
                    Ok(Ok(done)) => return Ok(done),
                    Ok(Err(try_error)) => try_error,
                    Err(_) => ConnectionError::silent().into(),
                };
                trouble.note(self.endpoint(position), &try_error);
                sleep(self.recover(position, &try_error, failures)?).await;
            }
            unreachable!("the deadline comes first")
        };
        let outcome = timeout(self.timeouts.deadline, tries).await;
        outcome.unwrap_or_else(|_| Err(Error::Unavailable(trouble.describe())))
    }

    /// Moves on from the endpoint at `position` if another may do better, and says how long to wait.
    pub(crate) fn recover(
        &self,
        position: usize,
        try_error: &TryError,
        failures: u32,
    ) -> Result<Duration, Error> {
        let (asked_for, move_on) = match try_error {
            TryError::Connection(ConnectionError::Denied(why)) => return Err(Error::Denied(why.clone())),
            TryError::Connection(ConnectionError::Broken(_)) => (Duration::ZERO, true),
            // A node that is cut off from the others says that there is no majority.
            TryError::Retry(retry) => (retry.after(), retry.elsewhere),
        };
        if move_on {
            // Of all the calls that fail there together, only the first makes the client move on.
            let next = (position + 1) % self.shared.endpoints.len();
            let _ = self.shared.in_use.compare_exchange(position, next, Relaxed, Relaxed);
        }
        Ok(asked_for.max(backoff(failures)).mul_f64(rand::random_range(1.0..1.5)))
    }

    /// Notes what a payment's failure says of the ledger's time.
    pub(crate) fn learn_time(&self, payment: PaymentId, error: &Error) {
        if error.is_expired() {
            self.shared.clock.heard_expired(payment.expiry());
        } else if error.is_maybe_lost() {
            self.shared.clock.heard_lost(payment);
        }
    }

    pub(crate) fn in_use(&self) -> usize {
        self.shared.in_use.load(Relaxed)
    }

    pub(crate) fn endpoint(&self, position: usize) -> &Endpoint {
        &self.shared.endpoints[position].0
    }

    pub(crate) fn has_several_endpoints(&self) -> bool {
        self.shared.endpoints.len() > 1
    }

    pub(crate) async fn connection(&self, position: usize) -> Result<&Connection, ConnectionError> {
        let (endpoint, connection) = &self.shared.endpoints[position];
        connection.get_or_try_init(|| Connection::open(endpoint)).await
    }
}
