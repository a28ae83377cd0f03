//! A stream to one endpoint, for a thread that must never wait for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::{runtime::Handle, task::JoinHandle, time};
use tollgate_client::{Connection, Endpoint, Tag};
use tollgate_payment::{ClientRequest, ClientResponse};

/// An endpoint that has open requests and answers none for this long is treated as hung.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// The timeout doubles while no response comes, in case the endpoint is only slow.
const MOST_PATIENCE: Duration = Duration::from_secs(8);
const REOPEN_AFTER: Duration = Duration::from_millis(100);
const OPEN_WITHIN: Duration = Duration::from_secs(3);

type RequestBatch = Vec<(Tag, ClientRequest<Bytes>)>;
type ResponseBatch = (Instant, Vec<(Tag, ClientResponse)>);

pub(crate) struct BulkLink {
    endpoint: Endpoint,
    runtime: Handle,
    patience: Duration,
    session: BulkConnection,
}

/// One connection. Dropping it discards any responses that arrive later. The channels need no bounds of their own,
/// since they hold no more than the owner has open.
struct BulkConnection {
    requests: UnboundedSender<RequestBatch>,
    responses: UnboundedReceiver<ResponseBatch>,
    is_up: Arc<AtomicBool>,
    task: JoinHandle<Result<()>>,
    owed: usize,
    silent_since: Instant,
}

impl BulkLink {
    pub fn open(endpoint: &Endpoint) -> Self {
        let runtime = Handle::current();
        let session = BulkConnection::open(&runtime, endpoint.clone(), Duration::ZERO);
        Self { endpoint: endpoint.clone(), runtime, patience: FIRST_PATIENCE, session }
    }

    /// An endpoint counts as up only once it has accepted the stream, so a paused node stays down.
    pub fn is_up(&self) -> bool {
        self.session.is_up.load(Relaxed)
    }

    pub fn owes_responses(&self) -> bool {
        self.session.owed > 0
    }

    pub fn has_failed(&self) -> bool {
        let responses = &self.session.responses;
        (responses.is_closed() || self.is_hung()) && responses.is_empty()
    }

    pub fn reopen(&mut self) {
        if self.is_hung() {
            self.patience = MOST_PATIENCE.min(2 * self.patience);
        }
        self.session = BulkConnection::open(&self.runtime, self.endpoint.clone(), REOPEN_AFTER);
    }

    pub fn send(&mut self, requests: RequestBatch) {
        if !self.owes_responses() {
            self.session.silent_since = Instant::now();
        }
        self.session.owed += requests.len();
        let _ = self.session.requests.send(requests);
    }

    /// The next answers, with the time at which they came.
    pub fn receive(&mut self) -> Option<ResponseBatch> {
        let (at, responses) = self.session.responses.try_recv().ok()?;
        self.session.owed = self.session.owed.saturating_sub(responses.len());
        (self.session.silent_since, self.patience) = (at, FIRST_PATIENCE);
        Some((at, responses))
    }

    fn is_hung(&self) -> bool {
        self.owes_responses() && self.session.silent_since.elapsed() > self.patience
    }
}

impl BulkConnection {
    fn open(runtime: &Handle, endpoint: Endpoint, delay: Duration) -> Self {
        let (requests, mut to_send) = unbounded_channel::<RequestBatch>();
        let (received, responses) = unbounded_channel();
        let is_up = Arc::new(AtomicBool::new(false));
        let went_up = is_up.clone();
        let task = runtime.spawn(async move {
            time::sleep(delay).await;
            let open = async { Connection::open(&endpoint).await?.stream().await };
            let (sender, mut receiver) = time::timeout(OPEN_WITHIN, open).await??;
            went_up.store(true, Relaxed);
            let send = async {
                while let Some(batch) = to_send.recv().await {
                    sender.send(batch).await?;
                }
                Ok(())
            };
            let receive = async {
                loop {
                    let responses = receiver.next().await?;
                    received.send((Instant::now(), responses))?;
                }
            };
            tokio::select! { ended = send => ended, ended = receive => ended }
        });
        Self { requests, responses, is_up, task, owed: 0, silent_since: Instant::now() }
    }
}

impl Drop for BulkConnection {
    fn drop(&mut self) {
        self.task.abort();
    }
}
