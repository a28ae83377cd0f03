//! Hot clients: they send requests in bulk on streams of their own, and pass every response to the recording client.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock, oneshot};
use tokio::task::JoinSet;
use tollgate_bench::Exchange;
use tollgate_client::{Connection, Endpoint, PackedRequests, RequestSender, ResponseReceiver, Tag};
use tollgate_payment::{ClientRequest, ClientResponse, SignedPayment, Verdict};

use crate::check::Promise;
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::{RecordingClient, submit};

const INSIST_FOR: Duration = Duration::from_secs(60);
/// A request's tag holds the key of its batch in the high bits, and its position in the batch in the low bits.
const PLACE_BITS: u32 = 32;

/// Clones share their streams.
#[derive(Clone)]
pub struct HotClients {
    pub recording_client: Arc<RecordingClient>,
    /// Whether its payments are forged.
    pub forges: bool,
    lines: Arc<[HotStream]>,
    turn: Arc<AtomicUsize>,
    ears: Arc<RwLock<()>>,
}

/// What became of one question.
#[derive(Clone, Copy)]
pub struct TimedResponse {
    pub answer: Option<ClientResponse>,
    pub asked: Instant,
    pub ended: Instant,
}

/// A stream to one endpoint.
struct HotStream {
    endpoint: usize,
    questions: RequestSender,
    open: OpenBatches,
    _listener: JoinSet<()>,
}

/// `None` once the stream has broken.
type OpenBatches = Arc<Mutex<Option<Slab<OpenBatch>>>>;

struct OpenBatch {
    answers: Arrivals,
    missing: usize,
    done: oneshot::Sender<Arrivals>,
}

type Arrivals = Vec<Option<(ClientResponse, Instant)>>;

/// A batch whose responses a stream is waiting for.
struct Expected {
    endpoint: usize,
    questions: Vec<ClientRequest<Bytes>>,
    answers: oneshot::Receiver<Arrivals>,
}

impl HotClients {
    pub async fn gather(harness: &Harness) -> Result<Self> {
        Self::gather_at(harness, &harness.running()).await
    }

    pub async fn gather_at(harness: &Harness, nodes: &[usize]) -> Result<Self> {
        Self::gather_through(harness, nodes.iter().map(|&node| (node, &harness.traffic.endpoints[node])))
            .await
    }

    /// Each endpoint comes with its node's number, and may have another token than the load's.
    pub async fn gather_through(
        harness: &Harness,
        endpoints: impl Iterator<Item = (usize, &Endpoint)>,
    ) -> Result<Self> {
        let ears = Arc::<RwLock<()>>::default();
        let open = |(node, endpoint)| HotStream::open(node, endpoint, ears.clone());
        let lines = try_join_all(endpoints.map(open)).await?.into();
        Ok(Self {
            recording_client: harness.recording_client.clone(),
            forges: false,
            lines,
            turn: Arc::default(),
            ears,
        })
    }

    pub fn endpoints(&self) -> usize {
        self.lines.len()
    }

    /// Each endpoint in turn. Any number names an endpoint, and the next number another.
    pub fn next_endpoint(&self) -> usize {
        self.turn.fetch_add(1, Relaxed)
    }

    /// Reads no answers until the guard is dropped.
    pub async fn stop_reading(&self) -> OwnedRwLockWriteGuard<()> {
        self.ears.clone().write_owned().await
    }

    /// One try, as one batch.
    pub async fn ask(&self, endpoint: usize, questions: Vec<ClientRequest<Bytes>>) -> Vec<TimedResponse> {
        let (line, asked) = (self.line(endpoint), Instant::now());
        let (packed, expected) = line.prepare(questions);
        line.send(packed).await;
        self.hear(expected, asked).await
    }

    fn line(&self, endpoint: usize) -> &HotStream {
        &self.lines[endpoint % self.lines.len()]
    }

    async fn hear(
        &self,
        Expected { endpoint, questions, answers }: Expected,
        asked: Instant,
    ) -> Vec<TimedResponse> {
        let answers = answers.await.unwrap_or_else(|_| vec![None; questions.len()]);
        let hear = |answer: Option<(ClientResponse, Instant)>| TimedResponse {
            answer: answer.map(|it| it.0),
            asked,
            ended: answer.map_or_else(Instant::now, |it| it.1),
        };
        let (heard, forged) = (Vec::from_iter(answers.into_iter().map(hear)), self.forges);
        self.recording_client.observe(&Vec::from_iter(questions.iter().zip(&heard).map(
            |(question, &TimedResponse { answer, ended, .. })| Exchange {
                endpoint,
                question,
                forged,
                asked,
                ended,
                answer,
            },
        )));
        heard
    }

    pub async fn submit(&self, endpoint: usize, payments: &[SignedPayment]) -> Vec<TimedResponse> {
        self.ask(endpoint, payments.iter().map(submit).collect()).await
    }

    /// Obeys every `retry`, at one endpoint after another. The times run from the first try.
    pub async fn insist(&self, payments: &[SignedPayment]) -> Vec<TimedResponse> {
        let first = self.next_endpoint();
        self.try_again(payments, first, self.submit(first, payments).await).await
    }

    /// Continues to retry, starting from the responses that the endpoint `first` gave.
    async fn try_again(
        &self,
        payments: &[SignedPayment],
        first: usize,
        mut all: Vec<TimedResponse>,
    ) -> Vec<TimedResponse> {
        for endpoint in first + 1.. {
            let open: Vec<usize> = (0..all.len()).filter(|&place| all[place].reply().is_open()).collect();
            let Some(delay) = open.iter().map(|&place| all[place].delay()).max() else { break };
            if all[0].asked.elapsed() > INSIST_FOR {
                let description = format!("{} payments were undecided after {INSIST_FOR:?}", open.len());
                self.recording_client.fail(Promise::Recovers, description);
                break;
            }
            tokio::time::sleep(delay).await;
            let again = self.ask(endpoint, open.iter().map(|&place| submit(&payments[place])).collect());
            for (&place, TimedResponse { answer, ended, .. }) in open.iter().zip(again.await) {
                all[place] = TimedResponse { answer, ended, ..all[place] };
            }
        }
        all
    }

    /// Divides the payments among all endpoints in `hands` of equal size, and retries them all until they are decided.
    pub async fn release(&self, payments: &[SignedPayment], hands: usize) -> Vec<TimedResponse> {
        let hands = payments.chunks(payments.len().div_ceil(hands)).map(<[_]>::to_vec).collect::<Vec<_>>();
        let tasks = hands.into_iter().map(|hand| {
            let crowd = self.clone();
            tokio::spawn(async move { crowd.insist(&hand).await })
        });
        try_join_all(tasks).await.expect("asking does not panic").concat()
    }

    /// The same, with every hand packed before the first leaves. Also returns how long it was from then until
    /// the connections had taken up the last.
    pub async fn burst(&self, payments: &[SignedPayment], hands: usize) -> (Vec<TimedResponse>, Duration) {
        let prepare = |(hand, first): (&[SignedPayment], usize)| {
            let (packed, expected) = self.line(first).prepare(hand.iter().map(submit).collect());
            (self.line(first).send(packed), (hand.to_vec(), first, expected))
        };
        let hands = payments.chunks(payments.len().div_ceil(hands)).zip(0..);
        let (sends, hands): (Vec<_>, Vec<_>) = hands.map(prepare).unzip();

        let asked = Instant::now();
        join_all(sends).await;
        join_all(self.lines.iter().map(|line| line.questions.drained())).await;
        let spread = asked.elapsed();

        let tasks = hands.into_iter().map(|(hand, first, expected)| {
            let crowd = self.clone();
            tokio::spawn(
                async move { crowd.try_again(&hand, first, crowd.hear(expected, asked).await).await },
            )
        });
        (try_join_all(tasks).await.expect("asking does not panic").concat(), spread)
    }
}

impl TimedResponse {
    pub fn reply(&self) -> RecordedReply {
        self.answer.into()
    }

    pub fn is_accepted(&self) -> bool {
        self.reply() == RecordedReply::Accepted
    }

    pub fn latency(&self) -> Duration {
        self.ended - self.asked
    }

    fn delay(&self) -> Duration {
        match self.answer {
            Some(ClientResponse::Submit(Verdict::Retry(retry))) => retry.after(),
            _ => Duration::from_millis(10),
        }
    }
}

impl HotStream {
    async fn open(number: usize, endpoint: &Endpoint, ears: Arc<RwLock<()>>) -> Result<Self> {
        let (questions, answers) = Connection::open(endpoint).await?.stream().await?;
        let open = Arc::new(Mutex::new(Some(Slab::new())));
        let _listener = JoinSet::from_iter([listen(answers, open.clone(), ears)]);
        Ok(Self { endpoint: number, questions, open, _listener })
    }

    fn prepare(&self, questions: Vec<ClientRequest<Bytes>>) -> (PackedRequests, Expected) {
        let (done, answers) = oneshot::channel();
        let batch = OpenBatch { answers: vec![None; questions.len()], missing: questions.len(), done };
        let key = self.open.lock().as_mut().map(|open| open.insert(batch) as Tag);
        let packed = key.map(|key| (key << PLACE_BITS..).zip(questions.iter().cloned()).collect());
        (packed.unwrap_or_default(), Expected { endpoint: self.endpoint, questions, answers })
    }

    async fn send(&self, packed: PackedRequests) {
        // If the stream has broken, the listener is about to find out.
        let _ = self.questions.send_packed(packed).await;
    }
}

async fn listen(mut stream: ResponseReceiver, open: OpenBatches, ears: Arc<RwLock<()>>) {
    while let Ok(answers) = stream.next().await {
        drop(ears.read().await);
        let (now, mut open) = (Instant::now(), open.lock());
        let open = open.as_mut().expect("the stream is whole");
        for (tag, answer) in answers {
            let (key, place) = ((tag >> PLACE_BITS) as usize, tag as u32 as usize);
            let batch = &mut open[key];
            batch.answers[place] = Some((answer, now));
            batch.missing -= 1;
            if batch.missing == 0 {
                let OpenBatch { answers, done, .. } = open.remove(key);
                let _ = done.send(answers);
            }
        }
    }
    for OpenBatch { answers, done, .. } in open.lock().take().iter_mut().flat_map(Slab::drain) {
        let _ = done.send(answers);
    }
}
