//! Gathers concurrent calls to one endpoint onto one stream, which is opened when there is need.

use std::{collections::HashMap, convert::Infallible, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tollgate_payment::{ClientRequest, ClientResponse};
use tollgate_proto::{MAX_BATCH_REQUESTS, Tag};

use crate::{Connection, ConnectionError, Endpoint, RequestSender, ResponseReceiver};

/// An endpoint that has been silent for this long may be dead, or just waiting for a shard. So it is sent a request
/// that it can answer at once.
const DOUBT_AFTER: Duration = Duration::from_millis(250);
const SIGN_OF_LIFE_WITHIN: Duration = Duration::from_millis(750);

type ResponseSlot = oneshot::Sender<Result<ClientResponse, ConnectionError>>;
type ClientCall = (ClientRequest<Bytes>, ResponseSlot);

#[derive(Debug)]
pub(crate) struct EndpointLink {
    pub endpoint: Endpoint,
    calls: mpsc::Sender<ClientCall>,
    /// The connection for unary calls. It reconnects by itself.
    unary: OnceCell<Connection>,
}

impl EndpointLink {
    /// A stream is given up if calls wait on it and nothing is heard for `patience`. If the client `has_others` to turn
    /// to, a stream is also given up when its endpoint fails the check for liveness.
    pub fn spawn(endpoint: Endpoint, patience: Duration, has_others: bool) -> Self {
        let (calls, receiver) = mpsc::channel(MAX_BATCH_REQUESTS);
        tokio::spawn(run(endpoint.clone(), receiver, patience, has_others));
        Self { endpoint, calls, unary: OnceCell::new() }
    }

    pub async fn connection(&self) -> Result<&Connection, ConnectionError> {
        self.unary.get_or_try_init(|| Connection::open(&self.endpoint)).await
    }

    pub async fn ask(&self, request: ClientRequest<Bytes>) -> Result<ClientResponse, ConnectionError> {
        let (caller, response) = oneshot::channel();
        self.calls.send((request, caller)).await.map_err(|_| ConnectionError::closed())?;
        response.await.unwrap_or_else(|_| Err(ConnectionError::closed()))
    }
}

pub(crate) async fn open_stream(
    endpoint: &Endpoint,
    patience: Duration,
) -> Result<(Connection, RequestSender, ResponseReceiver), ConnectionError> {
    let open = async {
        let connection = Connection::open(endpoint).await?;
        let (requests, responses) = connection.stream().await?;
        Ok((connection, requests, responses))
    };
    timeout(patience, open).await.unwrap_or_else(|_| Err(ConnectionError::silent()))
}

async fn run(
    endpoint: Endpoint,
    mut calls: mpsc::Receiver<ClientCall>,
    patience: Duration,
    has_others: bool,
) {
    let mut unsent = Vec::new();
    while calls.recv_many(&mut unsent, MAX_BATCH_REQUESTS).await > 0 {
        let waiting = WaitingCalls::default();
        let error = match open_stream(&endpoint, patience).await {
            Ok((connection, requests, responses)) => tokio::select! {
                () = waiting.send(requests, &mut unsent, &mut calls) => return,
                Err(error) = waiting.receive(responses, patience, has_others.then_some(&connection)) => error,
            },
            Err(error) => error,
        };
        let sent = waiting.0.into_inner().into_values();
        for caller in sent.chain(unsent.drain(..).map(|(_, caller)| caller)) {
            let _ = caller.send(Err(error.clone()));
        }
    }
}

/// The callers whose requests are on the stream. Its two halves run side by side, so that neither blocks the other.
#[derive(Default)]
struct WaitingCalls(Mutex<HashMap<Tag, ResponseSlot>>);

impl WaitingCalls {
    /// Returns when the client is gone.
    async fn send(
        &self,
        requests: RequestSender,
        unsent: &mut Vec<ClientCall>,
        calls: &mut mpsc::Receiver<ClientCall>,
    ) {
        let mut tags = 0..;
        while !unsent.is_empty() || calls.recv_many(unsent, MAX_BATCH_REQUESTS).await > 0 {
            let mut batch = Vec::with_capacity(unsent.len());
            let wanted = unsent.drain(..).filter(|(_, caller)| !caller.is_closed());
            self.0.lock().extend(wanted.zip(&mut tags).map(|((request, caller), tag)| {
                batch.push((tag, request));
                (tag, caller)
            }));
            // If the stream has ended, the receiving half is about to learn why.
            let _ = requests.send(batch).await;
        }
    }

    async fn until_unresponsive(&self, connection: Option<&Connection>) {
        let Some(connection) = connection else { return std::future::pending().await };
        loop {
            sleep(DOUBT_AFTER).await;
            let expecting = !self.0.lock().is_empty();
            if expecting && timeout(SIGN_OF_LIFE_WITHIN, connection.ledger()).await.is_err() {
                return;
            }
        }
    }

    async fn receive(
        &self,
        mut responses: ResponseReceiver,
        patience: Duration,
        watched: Option<&Connection>,
    ) -> Result<Infallible, ConnectionError> {
        loop {
            let expecting = !self.0.lock().is_empty();
            let next = tokio::select! {
                biased;
                next = timeout(patience, responses.next()) => next,
                () = self.until_unresponsive(watched) => return Err(ConnectionError::silent()),
            };
            match next {
                Ok(responses) => {
                    let mut callers = self.0.lock();
                    for (tag, response) in responses? {
                        callers.remove(&tag).map(|caller| caller.send(Ok(response)));
                    }
                }
                Err(_) if expecting => return Err(ConnectionError::silent()),
                Err(_) => {}
            }
        }
    }
}
