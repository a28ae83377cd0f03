//! Getting a final answer to each of very many questions, whatever the endpoints do.
//!
//! Questions go out in batches, each batch to the next endpoint in turn, so the number of packets does not
//! grow with the cluster. A `retry` is obeyed. The open questions of an endpoint that breaks or falls
//! silent go to the others. The owner calls [`BulkClient::collect`] and [`BulkClient::dispatch`] from one thread.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use slab::Slab;
use tollgate_client::Endpoint;
use tollgate_payment::{ClientRequest, ClientResponse, RetryReason};

use crate::link::BulkLink;

const MOST_QUESTIONS_PER_BATCH: usize = 256;
const FULL_BATCH_BYTES: usize = 256 << 10;
const SHUN_FOR: Duration = Duration::from_secs(1);
const CONNECT_WITHIN: Duration = Duration::from_secs(3);

/// Sees every [`Exchange`] as it ends, a batch at a time. It is called from several threads, and its time counts
/// as latency.
pub type Observer = Arc<dyn Fn(&[Exchange]) + Send + Sync>;

/// One question to one endpoint. A retry is an exchange of its own.
pub struct Exchange<'a> {
    /// Its position among the endpoints.
    pub endpoint: usize,
    pub question: &'a ClientRequest<Bytes>,
    /// Whether this is a payment with a wrong signature.
    pub forged: bool,
    /// No later than the question left.
    pub asked: Instant,
    /// No earlier than the answer came, or the wait for it was given up.
    pub ended: Instant,
    pub answer: Option<ClientResponse>,
}

/// The caller's label for a request. It is returned with the response.
pub trait Purpose {
    fn is_forgery(&self) -> bool {
        false
    }
}

pub struct BulkReply<P> {
    pub purpose: P,
    pub question: ClientRequest<Bytes>,
    pub answer: ClientResponse,
    pub at: Instant,
}

pub struct BulkClient<P> {
    links: Vec<BulkLink>,
    last_link: usize,
    /// If set, each batch goes to the endpoint with the lowest delay and the fewest open requests, instead of
    /// round-robin.
    pub prefers_idle: bool,
    /// Until when each link is avoided. An endpoint that refuses everything has no open requests, but is not idle.
    shunned_until: Vec<Instant>,
    /// The open calls. A call's key is its tag on the wire.
    calls: Slab<BulkCall<P>>,
    due: VecDeque<usize>,
    due_apart: Vec<usize>,
    /// By when they are due. Those refused together share an entry, which keeps a large backlog cheap.
    deferred: BTreeMap<Instant, Vec<usize>>,
    observer: Option<Observer>,
    pub retries: BTreeMap<RetryReason, u64>,
    /// How many of those were answers to submissions.
    pub payments_put_off: u64,
    pub failovers: u64,
    /// Answers to no open question.
    pub strays: u64,
}

struct BulkCall<P> {
    purpose: P,
    question: ClientRequest<Bytes>,
    /// The link that owes an answer, and since when.
    out: Option<(usize, Instant)>,
}

impl<P: Purpose> BulkClient<P> {
    /// Opens a stream to each endpoint. Those that are down are tried again all along.
    pub async fn connect(endpoints: &[Endpoint], observer: Option<Observer>) -> Self {
        let links: Vec<_> = endpoints.iter().map(BulkLink::open).collect();
        let started = Instant::now();
        while !links.iter().all(BulkLink::is_up) && started.elapsed() < CONNECT_WITHIN {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Self {
            last_link: rand::random_range(0..links.len()),
            prefers_idle: false,
            shunned_until: vec![started; links.len()],
            links,
            calls: Slab::new(),
            due: VecDeque::new(),
            due_apart: Vec::new(),
            deferred: BTreeMap::new(),
            observer,
            retries: BTreeMap::new(),
            payments_put_off: 0,
            failovers: 0,
            strays: 0,
        }
    }

    /// How many questions have no final answer yet.
    pub fn open(&self) -> usize {
        self.calls.len()
    }

    pub fn ask(&mut self, purpose: P, question: ClientRequest<Bytes>) {
        self.due.push_back(self.calls.insert(BulkCall { purpose, question, out: None }));
    }

    /// Like [`BulkClient::ask`], in a batch of its own kind and so at another endpoint.
    pub fn ask_apart(&mut self, purpose: P, question: ClientRequest<Bytes>) {
        self.due_apart.push(self.calls.insert(BulkCall { purpose, question, out: None }));
    }

    pub fn ask_at(&mut self, time: Instant, purpose: P, question: ClientRequest<Bytes>) {
        self.deferred.entry(time).or_default().push(self.calls.insert(BulkCall {
            purpose,
            question,
            out: None,
        }));
    }

    /// Sends all that is due, if any endpoint is up.
    pub fn dispatch(&mut self) {
        let now = Instant::now();
        while let Some(earliest) = self.deferred.first_entry().filter(|it| *it.key() <= now) {
            self.due.extend(earliest.remove());
        }
        self.send_due(now);
        self.due.extend(self.due_apart.drain(..));
        self.send_due(now);
    }

    /// The final answers that have come since the last call.
    pub fn collect(&mut self) -> Vec<BulkReply<P>> {
        let mut replies = Vec::new();
        for link in 0..self.links.len() {
            while let Some((at, answers)) = self.links[link].receive() {
                self.observe(link, at, answers.iter().map(|&(tag, answer)| (tag as usize, Some(answer))));
                replies
                    .extend(answers.into_iter().filter_map(|(tag, answer)| self.take(link, tag, answer, at)));
            }
            if self.links[link].has_failed() {
                self.failovers += u64::from(self.recall(link));
                self.links[link].reopen();
            }
        }
        replies
    }

    /// Stops waiting for answers, and tells the observer so.
    pub fn give_up(&mut self) {
        for link in 0..self.links.len() {
            self.recall(link);
        }
    }

    fn send_due(&mut self, now: Instant) {
        while !self.due.is_empty()
            && let Some(link) = self.next_link(now)
        {
            let (mut batch, mut bytes) =
                (Vec::with_capacity(self.due.len().min(MOST_QUESTIONS_PER_BATCH)), 0);
            while batch.len() < MOST_QUESTIONS_PER_BATCH
                && bytes < FULL_BATCH_BYTES
                && let Some(key) = self.due.pop_front()
            {
                let call = &mut self.calls[key];
                if let ClientRequest::Submit(payment) = &call.question {
                    bytes += payment.len();
                }
                call.out = Some((link, now));
                batch.push((key as u64, call.question.clone()));
            }
            self.links[link].send(batch);
        }
    }

    fn next_link(&mut self, now: Instant) -> Option<usize> {
        let in_turn = (1..=self.links.len()).map(|step| (self.last_link + step) % self.links.len());
        // The link that was used last is still tried last, since a request that is sent apart must reach another
        // endpoint.
        let backlog = |&link: &usize| {
            self.prefers_idle
                .then(|| (self.shunned_until[link] > now, link == self.last_link, self.links[link].burden()))
        };
        self.last_link = in_turn.filter(|&link| self.links[link].is_up()).min_by_key(backlog)?;
        Some(self.last_link)
    }

    fn take(&mut self, link: usize, tag: u64, answer: ClientResponse, at: Instant) -> Option<BulkReply<P>> {
        let key = tag as usize;
        let Some(call) = self.calls.get_mut(key).filter(|call| call.is_out_on(link)) else {
            self.strays += 1;
            return None;
        };
        let asked = call.out.take().map_or(at, |(_, asked)| asked);
        if let Some(retry) = answer.retry() {
            if matches!(retry.reason, RetryReason::NotValidating | RetryReason::ShuttingDown) {
                self.shunned_until[link] = at + SHUN_FOR;
            }
            *self.retries.entry(retry.reason).or_default() += 1;
            self.payments_put_off += u64::from(matches!(answer, ClientResponse::Submit(_)));
            self.deferred.entry(at + retry.after()).or_default().push(key);
            return None;
        }
        self.links[link].note_delay(at.saturating_duration_since(asked));
        let BulkCall { purpose, question, .. } = self.calls.remove(key);
        Some(BulkReply { purpose, question, answer, at })
    }

    /// Makes the questions that are out on `link` due again. Returns whether there were any.
    fn recall(&mut self, link: usize) -> bool {
        if !self.links[link].owes_answers() {
            return false;
        }
        self.observe(link, Instant::now(), self.calls.iter().map(|(key, _)| (key, None)));
        for (key, call) in self.calls.iter_mut().filter(|(_, call)| call.is_out_on(link)) {
            call.out = None;
            self.due.push_front(key);
        }
        true
    }

    /// Tells the observer how each of these calls ended, if it was sent on `link`.
    fn observe(
        &self,
        link: usize,
        ended: Instant,
        ends: impl Iterator<Item = (usize, Option<ClientResponse>)>,
    ) {
        let Some(observer) = &self.observer else { return };
        let exchange = |(key, answer)| {
            let BulkCall { purpose, question, out } = self.calls.get(key)?;
            let (endpoint, asked) = out.filter(|&(out_on, _)| out_on == link)?;
            Some(Exchange { endpoint, question, forged: purpose.is_forgery(), asked, ended, answer })
        };
        observer(&Vec::from_iter(ends.filter_map(exchange)));
    }
}

impl<P> BulkCall<P> {
    fn is_out_on(&self, link: usize) -> bool {
        self.out.is_some_and(|(out_on, _)| out_on == link)
    }
}
