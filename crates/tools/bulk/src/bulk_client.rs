//! Getting a final answer to each of very many requests, however the endpoints fail.
//!
//! Requests go out in batches, each to the next endpoint in turn, or routed as the SDK would route them for the given
//! [`Senders`]. After a `retry`, the request is sent again once its delay has passed. If an endpoint breaks or falls
//! silent, its open requests go to the others. The owner calls [`BulkClient::collect`] and [`BulkClient::dispatch`]
//! from one thread.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use slab::Slab;
use tollgate_client::Endpoint;
use tollgate_payment::{ClientRequest, ClientResponse, RetryReason};

use crate::{Senders, link::BulkLink};

const MOST_REQUESTS_PER_BATCH: usize = 256;
const FULL_BATCH_BYTES: usize = 256 << 10;
const CONNECT_WITHIN: Duration = Duration::from_secs(3);

/// Sees every [`Exchange`] as it ends, a batch at a time. It is called from several threads, and its time counts
/// as latency.
pub type Observer = Arc<dyn Fn(&[Exchange]) + Send + Sync>;

/// One request to one endpoint. A retry is an exchange of its own.
pub struct Exchange<'a> {
    /// The endpoint's position in the list.
    pub endpoint: usize,
    pub request: &'a ClientRequest<Bytes>,
    /// Whether this is a payment with a wrong signature.
    pub forged: bool,
    /// A time at or before the moment when the request was sent.
    pub asked: Instant,
    /// A time at or after the moment when the response arrived, or the client stopped waiting.
    pub ended: Instant,
    pub response: Option<ClientResponse>,
}

/// The caller's label for a request. It is returned with the response.
pub trait Purpose {
    fn is_forgery(&self) -> bool {
        false
    }
}

pub struct BulkReply<P> {
    pub purpose: P,
    pub request: ClientRequest<Bytes>,
    pub response: ClientResponse,
    pub at: Instant,
}

pub struct BulkClient<P> {
    endpoints: Vec<Endpoint>,
    /// By the numbers that [`Senders`] gives them. Each is opened when it is first needed.
    links: Vec<Option<BulkLink>>,
    last_link: usize,
    senders: Option<Senders>,
    /// The open calls. A call's key is its tag on the wire.
    calls: Slab<BulkCall<P>>,
    due: VecDeque<usize>,
    due_apart: Vec<usize>,
    /// Calls that were told to retry, by when they are due. Those refused together share an entry, which keeps a large
    /// backlog cheap.
    deferred: BTreeMap<Instant, Vec<usize>>,
    observer: Option<Observer>,
    pub retries: BTreeMap<RetryReason, u64>,
    /// How many of those were answers to submissions.
    pub payments_put_off: u64,
    pub failovers: u64,
    /// The number of responses that matched no open request.
    pub strays: u64,
}

struct BulkCall<P> {
    purpose: P,
    request: ClientRequest<Bytes>,
    /// The link that owes an answer, and since when.
    out: Option<(usize, Instant)>,
    /// Which of the [`Senders`] asks it, once that is chosen.
    sender: Option<usize>,
}

impl<P: Purpose> BulkClient<P> {
    /// Opens a stream to each endpoint. Those that are down are tried again all along.
    pub async fn connect(endpoints: &[Endpoint], observer: Option<Observer>) -> Self {
        Self::connect_as(None, endpoints, observer).await
    }

    /// With `senders`, it opens the streams that they start with, and routes as they do.
    pub async fn connect_as(
        senders: Option<Senders>,
        endpoints: &[Endpoint],
        observer: Option<Observer>,
    ) -> Self {
        let (count, first_links) = match &senders {
            Some(senders) => (senders.link_count(), Vec::from_iter(senders.first_links())),
            None => (endpoints.len(), Vec::from_iter(0..endpoints.len())),
        };
        let mut links = Vec::from_iter((0..count).map(|_| None));
        for link in first_links {
            links[link] = Some(BulkLink::open(&endpoints[link % endpoints.len()]));
        }
        let started = Instant::now();
        while !links.iter().flatten().all(BulkLink::is_up) && started.elapsed() < CONNECT_WITHIN {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Self {
            last_link: rand::random_range(0..endpoints.len()),
            endpoints: endpoints.to_vec(),
            links,
            senders,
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

    /// How many requests have no final answer yet.
    pub fn open(&self) -> usize {
        self.calls.len()
    }

    pub fn ask(&mut self, purpose: P, request: ClientRequest<Bytes>) {
        self.due.push_back(self.calls.insert(BulkCall::new(purpose, request)));
    }

    /// Like [`BulkClient::ask`], but in a separate batch, and so normally at another endpoint.
    pub fn ask_apart(&mut self, purpose: P, request: ClientRequest<Bytes>) {
        self.due_apart.push(self.calls.insert(BulkCall::new(purpose, request)));
    }

    pub fn ask_at(&mut self, time: Instant, purpose: P, request: ClientRequest<Bytes>) {
        self.deferred.entry(time).or_default().push(self.calls.insert(BulkCall::new(purpose, request)));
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
            while let Some((at, responses)) = self.links[link].as_mut().and_then(BulkLink::receive) {
                self.observe(
                    link,
                    at,
                    responses.iter().map(|&(tag, response)| (tag as usize, Some(response))),
                );
                replies.extend(
                    responses.into_iter().filter_map(|(tag, response)| self.take(link, tag, response, at)),
                );
            }
            if self.links[link].as_ref().is_some_and(BulkLink::has_failed) {
                self.failovers += u64::from(self.recall(link));
                self.links[link].iter_mut().for_each(BulkLink::reopen);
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
        let mut batches: BTreeMap<usize, Vec<_>> = BTreeMap::new();
        while !self.due.is_empty() && self.begin_batch() {
            let (mut requests, mut bytes) = (0, 0);
            while requests < MOST_REQUESTS_PER_BATCH
                && bytes < FULL_BATCH_BYTES
                && let Some(key) = self.due.pop_front()
            {
                let call = &mut self.calls[key];
                requests += 1;
                if let ClientRequest::Submit(payment) = &call.request {
                    bytes += payment.len();
                }
                let link = self.senders.as_ref().map_or(self.last_link, |senders| {
                    senders.route(now, *call.sender.get_or_insert_with(|| senders.choose()), &call.request)
                });
                call.out = Some((link, now));
                batches.entry(link).or_default().push((key as u64, call.request.clone()));
            }
            while let Some((link, batch)) = batches.pop_first() {
                let endpoint = &self.endpoints[link % self.endpoints.len()];
                self.links[link].get_or_insert_with(|| BulkLink::open(endpoint)).send(batch);
            }
        }
    }

    /// Moves on to the next sender, or else to the next endpoint that is up. Returns false if there is none.
    fn begin_batch(&mut self) -> bool {
        if let Some(senders) = &mut self.senders {
            senders.begin_batch();
            return true;
        }
        let mut in_turn = (1..=self.links.len()).map(|step| (self.last_link + step) % self.links.len());
        let next = in_turn.find(|&link| self.links[link].as_ref().is_some_and(BulkLink::is_up));
        self.last_link = next.unwrap_or(self.last_link);
        next.is_some()
    }

    fn take(&mut self, link: usize, tag: u64, response: ClientResponse, at: Instant) -> Option<BulkReply<P>> {
        let key = tag as usize;
        let Some(call) = self.calls.get_mut(key).filter(|call| call.is_out_on(link)) else {
            self.strays += 1;
            return None;
        };
        call.out = None;
        if let Some(retry) = response.retry() {
            if retry.elsewhere {
                call.blame(&mut self.senders, at, link);
            }
            *self.retries.entry(retry.reason).or_default() += 1;
            self.payments_put_off += u64::from(matches!(response, ClientResponse::Submit(_)));
            self.deferred.entry(at + retry.after()).or_default().push(key);
            return None;
        }
        let BulkCall { purpose, request, .. } = self.calls.remove(key);
        Some(BulkReply { purpose, request, response, at })
    }

    /// Makes the requests that are out on `link` due again. Returns whether there were any.
    fn recall(&mut self, link: usize) -> bool {
        if !self.links[link].as_ref().is_some_and(BulkLink::owes_responses) {
            return false;
        }
        let now = Instant::now();
        self.observe(link, now, self.calls.iter().map(|(key, _)| (key, None)));
        for (key, call) in self.calls.iter_mut().filter(|(_, call)| call.is_out_on(link)) {
            call.out = None;
            call.blame(&mut self.senders, now, link);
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
        let exchange = |(key, response)| {
            let BulkCall { purpose, request, out, .. } = self.calls.get(key)?;
            let (_, asked) = out.filter(|&(out_on, _)| out_on == link)?;
            let endpoint = link % self.endpoints.len();
            Some(Exchange { endpoint, request, forged: purpose.is_forgery(), asked, ended, response })
        };
        observer(&Vec::from_iter(ends.filter_map(exchange)));
    }
}

impl<P> BulkCall<P> {
    fn new(purpose: P, request: ClientRequest<Bytes>) -> Self {
        Self { purpose, request, out: None, sender: None }
    }

    fn blame(&self, senders: &mut Option<Senders>, now: Instant, link: usize) {
        if let (Some(senders), Some(sender)) = (senders, self.sender) {
            senders.blame(now, sender, link);
        }
    }

    fn is_out_on(&self, link: usize) -> bool {
        self.out.is_some_and(|(out_on, _)| out_on == link)
    }
}
