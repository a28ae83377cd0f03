//! One stream to one endpoint. A task of its own runs it, so the dispatcher never waits for the network.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{collections::BTreeMap, convert::Infallible, pin::pin, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use tokio::{runtime::Handle, task::JoinHandle};
use tollgate_payment::{ClientRequest, ClientResponse};
use tollgate_proto::Tag;

use crate::connection::Advice;
use crate::{Connection, ConnectionError, Endpoint, RequestSender, ResponseReceiver};

/// An endpoint that has been silent for this long may be dead, or just waiting for a shard. So it is sent a request
/// that it can answer at once.
const DOUBT_AFTER: Duration = Duration::from_millis(100);
/// That request may take this long, plus two round trips.
const SIGN_OF_LIFE_WITHIN: Duration = Duration::from_millis(150);
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(300);
/// A process may have thousands of clients. If they all made handshakes at once, none would end in time, and the links that
/// are up would seem dead too.
const OPENING_AT_ONCE: usize = 4;

pub(super) type Batch = Vec<(Tag, ClientRequest<Bytes>)>;

/// An endpoint's position in the list, and a serial number that tells a link from earlier ones to that endpoint.
pub(super) type LinkId = (usize, u64);

pub(super) enum LinkEvent {
    /// The node has accepted the stream. A paused node never does.
    Up,
    Answers {
        at: Instant,
        advice: Advice,
        responses: Vec<(Tag, ClientResponse)>,
    },
    /// The node owes answers and gave no sign of life. The stream stays open.
    Unresponsive,
    Ended(ConnectionError),
}

/// Dropping it closes the connection. Its channels hold no more than the requests that are open on it.
pub(super) struct Link {
    pub serial: u64,
    batches: UnboundedSender<Batch>,
    task: JoinHandle<()>,
}

impl Link {
    pub fn open(
        runtime: &Handle,
        endpoint: Endpoint,
        id: LinkId,
        patience: Duration,
        events: UnboundedSender<(LinkId, LinkEvent)>,
    ) -> Self {
        let (batches, to_send) = unbounded_channel();
        let task = runtime.spawn(async move {
            let tell = |event| _ = events.send((id, event));
            let Err(error) = run(&endpoint, patience, to_send, &tell).await;
            tell(LinkEvent::Ended(error));
        });
        Self { serial: id.1, batches, task }
    }

    pub fn send(&self, batch: Batch) {
        // If the stream has ended, an event is about to say why.
        let _ = self.batches.send(batch);
    }

    pub fn ask_slowness(&self) {
        self.send(Batch::new());
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Tells a dead machine, which resets no connection, from a node that is waiting for a shard.
pub(crate) struct Liveness {
    connection: Connection,
    round_trip: Duration,
}

impl Liveness {
    /// Returns once the node has failed to give a sign of life. Start it anew whenever the node is heard from.
    pub async fn until_unresponsive(&self) {
        let within = SIGN_OF_LIFE_WITHIN + 2 * self.round_trip.min(LONGEST_ROUND_TRIP);
        loop {
            sleep(DOUBT_AFTER).await;
            if timeout(within, self.connection.ledger()).await.is_err() {
                return;
            }
        }
    }
}

pub(crate) async fn open_stream(
    endpoint: &Endpoint,
    patience: Duration,
) -> Result<(Liveness, RequestSender, ResponseReceiver), ConnectionError> {
    let open = async {
        let (connection, asked) = (Connection::open(endpoint).await?, Instant::now());
        let (requests, responses) = connection.stream().await?;
        Ok((Liveness { connection, round_trip: asked.elapsed() }, requests, responses))
    };
    timeout(patience, open).await.unwrap_or_else(|_| Err(ConnectionError::silent()))
}

/// The turns to open a link to this endpoint, which all clients of the process share.
fn openings_at(endpoint: &Endpoint) -> Arc<Semaphore> {
    static BY_URL: Mutex<BTreeMap<String, Arc<Semaphore>>> = Mutex::new(BTreeMap::new());
    let mut by_url = BY_URL.lock();
    by_url.retain(|_, turns| Arc::strong_count(turns) > 1);
    by_url.entry(endpoint.url().into()).or_insert_with(|| Semaphore::new(OPENING_AT_ONCE).into()).clone()
}

/// The two halves of the stream run side by side, so that neither blocks the other.
async fn run(
    endpoint: &Endpoint,
    patience: Duration,
    mut to_send: UnboundedReceiver<Batch>,
    tell: &impl Fn(LinkEvent),
) -> Result<Infallible, ConnectionError> {
    let turn = openings_at(endpoint).acquire_owned().await;
    let (liveness, requests, mut answers) = open_stream(endpoint, patience).await?;
    drop(turn);
    tell(LinkEvent::Up);
    let (owed, has_sent) = (AtomicUsize::new(0), Notify::new());
    let send = async {
        while let Some(batch) = to_send.recv().await {
            if batch.is_empty() {
                let _ = requests.ask_slowness().await;
                continue;
            }
            if owed.fetch_add(batch.len(), Relaxed) == 0 {
                has_sent.notify_one();
            }
            // If the stream has ended, the receiving half is about to learn why.
            let _ = requests.send(batch).await;
        }
        Err(ConnectionError::closed())
    };
    let mut send = pin!(send);
    loop {
        let watch = async {
            while owed.load(Relaxed) == 0 {
                has_sent.notified().await;
            }
            liveness.until_unresponsive().await;
        };
        tokio::select! {
            biased;
            ended = &mut send => return ended,
            next = answers.next_with_advice() => {
                let (responses, advice) = next?;
                owed.store(owed.load(Relaxed).saturating_sub(responses.len()), Relaxed);
                tell(LinkEvent::Answers { at: Instant::now(), advice, responses });
            }
            () = watch => tell(LinkEvent::Unresponsive),
        }
    }
}
