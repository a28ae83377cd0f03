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
/// An endpoint's delay is smoothed over about this many answers. None counts for more than the longest.
const ANSWERS_SMOOTHED: f64 = 1024.0;
const LONGEST_DELAY: Duration = Duration::from_millis(150);

type RequestBatch = Vec<(Tag, ClientRequest<Bytes>)>;
type ResponseBatch = (Instant, Vec<(Tag, ClientResponse)>);

pub(crate) struct BulkLink {
    endpoint: Endpoint,
    runtime: Handle,
    patience: Duration,
    delay_ms: f64,
    session: BulkConnection,
}

/// One connection. When it is dropped, so are its late answers. The channels need no bounds of their own:
/// they hold no more than the owner has open.
struct BulkConnection {
    questions: UnboundedSender<RequestBatch>,
    answers: UnboundedReceiver<ResponseBatch>,
    is_up: Arc<AtomicBool>,
    task: JoinHandle<Result<()>>,
    owed: usize,
    silent_since: Instant,
}

impl BulkLink {
    pub fn open(endpoint: &Endpoint) -> Self {
        let runtime = Handle::current();
        let session = BulkConnection::open(&runtime, endpoint.clone(), Duration::ZERO);
        Self { endpoint: endpoint.clone(), runtime, patience: FIRST_PATIENCE, delay_ms: 1.0, session }
    }

    /// Only an endpoint that has agreed to the stream is up, so a paused one stays down.
    pub fn is_up(&self) -> bool {
        self.session.is_up.load(Relaxed)
    }

    /// The cost of sending the next batch here; lower is better. It weighs delay as well as open requests. By open
    /// requests alone, an endpoint with 1.5 times the delay would still get two thirds of a share; this gives it a
    /// fifth.
    pub fn burden(&self) -> u64 {
        (self.session.owed as f64 * self.delay_ms.powi(3)) as u64
    }

    pub fn note_delay(&mut self, delay: Duration) {
        self.delay_ms += (delay.min(LONGEST_DELAY).as_secs_f64() * 1e3 - self.delay_ms) / ANSWERS_SMOOTHED;
    }

    pub fn owes_answers(&self) -> bool {
        self.session.owed > 0
    }

    pub fn has_failed(&self) -> bool {
        let answers = &self.session.answers;
        (answers.is_closed() || self.is_hung()) && answers.is_empty()
    }

    pub fn reopen(&mut self) {
        if self.is_hung() {
            self.patience = MOST_PATIENCE.min(2 * self.patience);
        }
        self.session = BulkConnection::open(&self.runtime, self.endpoint.clone(), REOPEN_AFTER);
    }

    pub fn send(&mut self, questions: RequestBatch) {
        if !self.owes_answers() {
            self.session.silent_since = Instant::now();
        }
        self.session.owed += questions.len();
        let _ = self.session.questions.send(questions);
    }

    /// The next answers, with the time at which they came.
    pub fn receive(&mut self) -> Option<ResponseBatch> {
        let (at, answers) = self.session.answers.try_recv().ok()?;
        self.session.owed = self.session.owed.saturating_sub(answers.len());
        (self.session.silent_since, self.patience) = (at, FIRST_PATIENCE);
        Some((at, answers))
    }

    fn is_hung(&self) -> bool {
        self.owes_answers() && self.session.silent_since.elapsed() > self.patience
    }
}

impl BulkConnection {
    fn open(runtime: &Handle, endpoint: Endpoint, delay: Duration) -> Self {
        let (questions, mut to_send) = unbounded_channel::<RequestBatch>();
        let (received, answers) = unbounded_channel();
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
                    let answers = receiver.next().await?;
                    received.send((Instant::now(), answers))?;
                }
            };
            tokio::select! { ended = send => ended, ended = receive => ended }
        });
        Self { questions, answers, is_up, task, owed: 0, silent_since: Instant::now() }
    }
}

impl Drop for BulkConnection {
    fn drop(&mut self) {
        self.task.abort();
    }
}
