//! A client that asks in bulk, on streams of its own, and tells the witness all that it hears.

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
use tollgate_client::{Answers, Connection, Endpoint, Packed, Questions, Tag};
use tollgate_payment::{Answer, Question, SignedPayment, Verdict};

use crate::check::Promise;
use crate::record::Reply;
use crate::stage::Stage;
use crate::witness::{Witness, submit};

const INSIST_FOR: Duration = Duration::from_secs(60);
/// A tag is the key of a batch, and below that a place in the batch.
const PLACE_BITS: u32 = 32;

/// Clones share their streams.
#[derive(Clone)]
pub struct Crowd {
    pub witness: Arc<Witness>,
    /// Whether its payments are forged.
    pub forges: bool,
    lines: Arc<[Line]>,
    turn: Arc<AtomicUsize>,
    ears: Arc<RwLock<()>>,
}

/// What became of one question.
#[derive(Clone, Copy)]
pub struct Heard {
    pub answer: Option<Answer>,
    pub asked: Instant,
    pub ended: Instant,
}

/// A stream to one endpoint.
struct Line {
    endpoint: usize,
    questions: Questions,
    open: OpenBatches,
    _listener: JoinSet<()>,
}

/// `None` once the stream has broken.
type OpenBatches = Arc<Mutex<Option<Slab<Batch>>>>;

struct Batch {
    answers: Arrivals,
    missing: usize,
    done: oneshot::Sender<Arrivals>,
}

type Arrivals = Vec<Option<(Answer, Instant)>>;

/// A batch whose answers a line is listening for.
struct Expected {
    endpoint: usize,
    questions: Vec<Question<Bytes>>,
    answers: oneshot::Receiver<Arrivals>,
}

impl Crowd {
    pub async fn gather(stage: &Stage) -> Result<Self> {
        Self::gather_at(stage, &stage.running()).await
    }

    pub async fn gather_at(stage: &Stage, nodes: &[usize]) -> Result<Self> {
        Self::gather_through(stage, nodes.iter().map(|&node| (node, &stage.traffic.endpoints[node]))).await
    }

    /// Each endpoint comes with its node's number, and may have another token than the load's.
    pub async fn gather_through(
        stage: &Stage,
        endpoints: impl Iterator<Item = (usize, &Endpoint)>,
    ) -> Result<Self> {
        let ears = Arc::<RwLock<()>>::default();
        let open = |(node, endpoint)| Line::open(node, endpoint, ears.clone());
        let lines = try_join_all(endpoints.map(open)).await?.into();
        Ok(Self { witness: stage.witness.clone(), forges: false, lines, turn: Arc::default(), ears })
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
    pub async fn ask(&self, endpoint: usize, questions: Vec<Question<Bytes>>) -> Vec<Heard> {
        let (line, asked) = (self.line(endpoint), Instant::now());
        let (packed, expected) = line.prepare(questions);
        line.send(packed).await;
        self.hear(expected, asked).await
    }

    fn line(&self, endpoint: usize) -> &Line {
        &self.lines[endpoint % self.lines.len()]
    }

    async fn hear(&self, Expected { endpoint, questions, answers }: Expected, asked: Instant) -> Vec<Heard> {
        let answers = answers.await.unwrap_or_else(|_| vec![None; questions.len()]);
        let hear = |answer: Option<(Answer, Instant)>| Heard {
            answer: answer.map(|it| it.0),
            asked,
            ended: answer.map_or_else(Instant::now, |it| it.1),
        };
        let (heard, forged) = (Vec::from_iter(answers.into_iter().map(hear)), self.forges);
        self.witness.observe(&Vec::from_iter(questions.iter().zip(&heard).map(
            |(question, &Heard { answer, ended, .. })| Exchange {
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

    pub async fn submit(&self, endpoint: usize, payments: &[SignedPayment]) -> Vec<Heard> {
        self.ask(endpoint, payments.iter().map(submit).collect()).await
    }

    /// Obeys every `retry`, at one endpoint after another. The times run from the first try.
    pub async fn insist(&self, payments: &[SignedPayment]) -> Vec<Heard> {
        let first = self.next_endpoint();
        self.try_again(payments, first, self.submit(first, payments).await).await
    }

    /// Goes on from what the endpoint `first` said.
    async fn try_again(&self, payments: &[SignedPayment], first: usize, mut all: Vec<Heard>) -> Vec<Heard> {
        for endpoint in first + 1.. {
            let open: Vec<usize> = (0..all.len()).filter(|&place| all[place].reply().is_open()).collect();
            let Some(delay) = open.iter().map(|&place| all[place].delay()).max() else { break };
            if all[0].asked.elapsed() > INSIST_FOR {
                let description = format!("{} payments were undecided after {INSIST_FOR:?}", open.len());
                self.witness.fail(Promise::Recovers, description);
                break;
            }
            tokio::time::sleep(delay).await;
            let again = self.ask(endpoint, open.iter().map(|&place| submit(&payments[place])).collect());
            for (&place, Heard { answer, ended, .. }) in open.iter().zip(again.await) {
                all[place] = Heard { answer, ended, ..all[place] };
            }
        }
        all
    }

    /// Deals the payments out among all endpoints, in `hands` of equal size, and insists on them all at once.
    pub async fn release(&self, payments: &[SignedPayment], hands: usize) -> Vec<Heard> {
        let hands = payments.chunks(payments.len().div_ceil(hands)).map(<[_]>::to_vec).collect::<Vec<_>>();
        let tasks = hands.into_iter().map(|hand| {
            let crowd = self.clone();
            tokio::spawn(async move { crowd.insist(&hand).await })
        });
        try_join_all(tasks).await.expect("asking does not panic").concat()
    }

    /// The same, with every hand packed before the first leaves. Also returns how long it was from then until
    /// the connections had taken up the last.
    pub async fn burst(&self, payments: &[SignedPayment], hands: usize) -> (Vec<Heard>, Duration) {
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

impl Heard {
    pub fn reply(&self) -> Reply {
        self.answer.into()
    }

    pub fn is_accepted(&self) -> bool {
        self.reply() == Reply::Accepted
    }

    pub fn latency(&self) -> Duration {
        self.ended - self.asked
    }

    fn delay(&self) -> Duration {
        match self.answer {
            Some(Answer::Submit(Verdict::Retry(retry))) => retry.after(),
            _ => Duration::from_millis(10),
        }
    }
}

impl Line {
    async fn open(number: usize, endpoint: &Endpoint, ears: Arc<RwLock<()>>) -> Result<Self> {
        let (questions, answers) = Connection::open(endpoint).await?.stream().await?;
        let open = Arc::new(Mutex::new(Some(Slab::new())));
        let _listener = JoinSet::from_iter([listen(answers, open.clone(), ears)]);
        Ok(Self { endpoint: number, questions, open, _listener })
    }

    fn prepare(&self, questions: Vec<Question<Bytes>>) -> (Packed, Expected) {
        let (done, answers) = oneshot::channel();
        let batch = Batch { answers: vec![None; questions.len()], missing: questions.len(), done };
        let key = self.open.lock().as_mut().map(|open| open.insert(batch) as Tag);
        let packed = key.map(|key| (key << PLACE_BITS..).zip(questions.iter().cloned()).collect());
        (packed.unwrap_or_default(), Expected { endpoint: self.endpoint, questions, answers })
    }

    async fn send(&self, packed: Packed) {
        // If the stream has broken, the listener is about to find out.
        let _ = self.questions.send_packed(packed).await;
    }
}

async fn listen(mut stream: Answers, open: OpenBatches, ears: Arc<RwLock<()>>) {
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
                let Batch { answers, done, .. } = open.remove(key);
                let _ = done.send(answers);
            }
        }
    }
    for Batch { answers, done, .. } in open.lock().take().iter_mut().flat_map(Slab::drain) {
        let _ = done.send(answers);
    }
}
