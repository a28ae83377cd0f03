//! Getting a final answer to each of very many requests, without making a cluster's trouble worse.
//!
//! A [`Dispatcher`] follows the rules for clients in docs/protocol.md. It holds calls in a `backlog`, and sends them in
//! batches over a `pool` of a few `link`s. The `balancer` says which endpoint is the quickest, the `router` which is
//! the nearest to a request's home, the `shares` how traffic moves between them, and a `window` how much each may be sent.
//! Every request is safe to repeat, so after
//! a `retry` or a broken link it is simply sent again.
//!
//! It needs no future for each call, so one thread can drive hundreds of thousands a second: the owner calls
//! [`Dispatcher::collect`] and [`Dispatcher::dispatch`] in turn. A [`Client`](crate::Client) does that in a task.

mod backlog;
mod balancer;
mod link;
mod pool;
mod router;
mod shares;
mod window;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use slab::Slab;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tollgate_payment::{ClientRequest, ClientResponse, Retry, RetryReason};
use tollgate_proto::Tag;

use self::backlog::{Backlog, Place};
use self::balancer::LONGEST_SAMPLE;
pub use self::balancer::spread_order;
pub(crate) use self::link::open_stream;
use self::link::{LinkEvent, LinkId};
use self::pool::Pool;
use self::router::Division;
use self::window::BatchNumber;
use crate::{ConnectionError, Endpoint, TryError};

/// How many endpoints a client uses at once, unless it says otherwise.
pub const USUAL_LINKS: usize = 3;
const FULL_BATCH_REQUESTS: usize = 256;
const FULL_BATCH_BYTES: usize = 256 << 10;
/// After a batch, the next gathers for this share of the typical latency, up to a limit. A client that sends less
/// often than that never waits.
const GATHER_ONE_IN: u32 = 8;
const LONGEST_GATHERING: Duration = Duration::from_millis(8);
/// A node that is falling behind may ask for longer, up to this, for a batch of fewer requests.
const LONGEST_ASKED_GATHERING: Duration = Duration::from_millis(20);
const SMALL_BATCH_REQUESTS: usize = 32;
const TEND_EVERY: Duration = Duration::from_millis(20);
const PURGE_EVERY: Duration = Duration::from_secs(1);
const CONNECT_WITHIN: Duration = Duration::from_secs(3);

/// Payments and look-ups have windows and backlogs of their own, since a node queues the two apart. A status query
/// then never waits behind payments, and its quick answer is not taken for a sign that the node has room for them.
type Kind = usize;
const KINDS: usize = 2;

fn kind_of(request: &ClientRequest<Bytes>) -> Kind {
    usize::from(!matches!(request, ClientRequest::Submit(_)))
}

/// The least pause after a call has failed this many times.
pub(crate) fn backoff(failures: u32) -> Duration {
    Duration::from_millis(500.min(5 << failures.clamp(1, 8).saturating_sub(1)))
}

#[derive(Debug, Clone, PartialEq)]
pub enum Policy {
    /// Follows the rules for clients, over this many endpoints at once. `order` has every position in the list of
    /// endpoints once, the preferred ones first.
    ///
    /// With a `seat`, the client routes while it is busy, and then chooses its links by the grid of teams. The seat is
    /// from 0 to 1, and clients whose seats are evenly spread give all nodes equally many links.
    Balanced { order: Vec<usize>, links: usize, seat: Option<f64> },
    /// For testing a cluster, and never for an application. Each batch goes to the next endpoint that is up, however
    /// slow it is. There is no window, and all that was refused comes back as soon as its delay has passed.
    InTurn,
}

impl Policy {
    /// Balances over endpoints that are drawn at random, from different zones if those are known.
    pub fn balanced(endpoints: &[Endpoint], links: usize) -> Self {
        Self::Balanced { order: spread_order(endpoints, &mut rand::rng()), links, seat: Some(rand::random()) }
    }
}

/// The caller's label for a request. It is returned with the final answer.
pub trait Purpose {
    /// Hears why the call is not answered yet.
    fn set_back(&mut self, _endpoint: &Endpoint, _why: &TryError) {}

    /// A call that nobody waits for is not sent again.
    fn is_abandoned(&self) -> bool {
        false
    }
}

/// A final answer.
pub struct Reply<P> {
    pub purpose: P,
    pub request: ClientRequest<Bytes>,
    pub response: ClientResponse,
    pub at: Instant,
}

/// One request to one endpoint. A retry is a try of its own.
pub struct Try<'a, P> {
    /// The endpoint's position in the list.
    pub endpoint: usize,
    pub purpose: &'a P,
    pub request: &'a ClientRequest<Bytes>,
    /// A time at or before the moment when the request was sent.
    pub asked: Instant,
    /// A time at or after the moment when the response arrived, or the client stopped waiting.
    pub ended: Instant,
    pub response: Option<ClientResponse>,
}

type TryObserver<P> = Box<dyn Fn(&[Try<P>]) + Send + Sync>;

/// What has gone wrong so far.
#[derive(Debug, Default)]
pub struct Setbacks {
    pub retries: BTreeMap<RetryReason, u64>,
    /// How many of those were answers to submissions.
    pub payments_put_off: u64,
    /// How often a link's open requests had to go elsewhere.
    pub failovers: u64,
    /// The number of responses that matched no open request.
    pub strays: u64,
    /// Why a link last failed its requests.
    pub last_failure: Option<ConnectionError>,
}

pub struct Dispatcher<P> {
    pool: Pool,
    events: UnboundedReceiver<(LinkId, LinkEvent)>,
    /// The open calls. A call's key is its tag on the wire.
    calls: Slab<Call<P>>,
    calls_made: u64,
    backlogs: [Backlog; KINDS],
    replies: Vec<Reply<P>>,
    gathers_until: Instant,
    /// The same for a small batch.
    small_gathers_until: Instant,
    /// Where the last call was routed.
    last_endpoint: usize,
    tend_at: Instant,
    purge_at: Instant,
    /// How many links in a row have been denied access.
    denials: usize,
    observer: Option<TryObserver<P>>,
    pub setbacks: Setbacks,
}

struct Call<P> {
    purpose: P,
    request: ClientRequest<Bytes>,
    place: Place,
    /// The endpoint that owes an answer, in which batch, and since when.
    out: Option<(usize, BatchNumber, Instant)>,
    detour: Detour,
}

/// Whether a call should leave its batch for another endpoint.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Detour {
    Never,
    Always,
    /// If the batch goes to this endpoint, where the call has just failed.
    From(usize),
}

impl Detour {
    /// The endpoint to keep away from, if the request before it goes to `last`.
    fn avoids(self, last: usize) -> Option<usize> {
        match self {
            Self::Never => None,
            Self::Always => Some(last),
            Self::From(endpoint) => Some(endpoint),
        }
    }
}

impl<P: Purpose> Dispatcher<P> {
    /// A link is given up when it has owed an answer for `patience`. Call this inside a Tokio runtime, on which the
    /// links will run. They are opened when there is something to send.
    pub fn new(endpoints: Vec<Endpoint>, policy: Policy, patience: Duration) -> Self {
        let ((sender, events), now) = (unbounded_channel(), Instant::now());
        let pool = Pool::new(endpoints, policy, patience, sender);
        Self {
            backlogs: std::array::from_fn(|_| Backlog::new(now, pool.is_balanced)),
            pool,
            events,
            calls: Slab::new(),
            calls_made: 0,
            replies: Vec::new(),
            gathers_until: now,
            small_gathers_until: now,
            last_endpoint: 0,
            tend_at: now,
            purge_at: now,
            denials: 0,
            observer: None,
            setbacks: Setbacks::default(),
        }
    }

    /// Shows every try to `observer` as it ends, a batch at a time.
    pub fn observe(&mut self, observer: impl Fn(&[Try<P>]) + Send + Sync + 'static) {
        self.observer = Some(Box::new(observer));
    }

    /// Opens the links ahead of the first call, and waits a few seconds at most for them.
    pub async fn connect(&mut self) {
        let started = Instant::now();
        while self.pool.up().count() < self.pool.balancer.links() && started.elapsed() < CONNECT_WITHIN {
            self.pool.tend(Instant::now());
            if let Ok(Some(event)) = tokio::time::timeout(TEND_EVERY, self.events.recv()).await {
                self.handle(event);
            }
        }
    }

    /// How many requests have no final answer yet.
    pub fn open(&self) -> usize {
        self.calls.len()
    }

    pub fn ask(&mut self, purpose: P, request: ClientRequest<Bytes>) {
        let (backlog, place) = self.insert(purpose, request, Detour::Never);
        backlog.push(place);
    }

    /// Like [`Dispatcher::ask`], but at another endpoint than the request before it, if there is one.
    pub fn ask_apart(&mut self, purpose: P, request: ClientRequest<Bytes>) {
        let (backlog, place) = self.insert(purpose, request, Detour::Always);
        backlog.push(place);
    }

    pub fn ask_at(&mut self, time: Instant, purpose: P, request: ClientRequest<Bytes>) {
        let (backlog, place) = self.insert(purpose, request, Detour::Never);
        backlog.defer(time, place);
    }

    /// The final answers that have come since the last call.
    pub fn collect(&mut self) -> Vec<Reply<P>> {
        while let Ok(event) = self.events.try_recv() {
            self.handle(event);
        }
        std::mem::take(&mut self.replies)
    }

    /// Sends what is due, as far as the windows allow.
    pub fn dispatch(&mut self) {
        if self.calls.is_empty() {
            return;
        }
        let now = Instant::now();
        self.backlogs.iter_mut().for_each(|backlog| backlog.advance(now));
        if now >= self.tend_at {
            self.tend(now);
        }
        // A long backlog is no reason to hurry. Only a little of it can go, and small packets would add to the nodes' overload.
        if now >= self.gathering_ends() {
            let mut chosen = None;
            (0..KINDS).for_each(|kind| self.send_due(now, kind, &mut chosen));
            self.pool.flush_all();
        }
    }

    /// Waits until there may be something to collect or to dispatch. It is safe to cancel.
    pub async fn ready(&mut self) {
        let gathering = Some(self.gathering_ends()).filter(|&until| self.due() > 0 && Instant::now() < until);
        let wake_at = gathering
            .into_iter()
            .chain(self.backlogs.iter().filter_map(Backlog::next_deferred))
            .fold(self.tend_at, Instant::min);
        tokio::select! {
            Some(event) = self.events.recv() => self.handle(event),
            () = tokio::time::sleep_until(wake_at.into()), if !self.calls.is_empty() => {}
        }
    }

    /// Stops waiting for answers, and tells the observer so.
    pub fn give_up(mut self) -> Setbacks {
        for endpoint in 0..self.pool.peers.len() {
            if self.pool.peers[endpoint].oldest_open().is_some() {
                self.show(endpoint, Instant::now(), self.calls.iter().map(|(key, _)| (key, None)));
            }
        }
        std::mem::take(&mut self.setbacks)
    }

    fn insert(&mut self, purpose: P, request: ClientRequest<Bytes>, detour: Detour) -> (&mut Backlog, Place) {
        self.calls_made += 1;
        let place = Place { failures: 0, number: self.calls_made, key: self.calls.vacant_key() };
        let backlog = &mut self.backlogs[kind_of(&request)];
        self.calls.insert(Call { purpose, request, place, out: None, detour });
        (backlog, place)
    }

    fn tend(&mut self, now: Instant) {
        for endpoint in 0..self.pool.peers.len() {
            if self.pool.is_hung(now, endpoint) {
                self.pool.peers[endpoint].silences += 1;
                self.time_out(endpoint);
            }
        }
        self.pool.tend_router(now, self.calls_made);
        self.pool.tend(now);
        self.pool.tend_shares(now, self.calls_made);
        self.tend_at = now + TEND_EVERY;
        if now >= self.purge_at {
            self.purge_at = now + PURGE_EVERY;
            let calls = &mut self.calls;
            for backlog in &mut self.backlogs {
                backlog.retain(|key| !calls[key].purpose.is_abandoned() || calls.try_remove(key).is_none());
            }
        }
    }

    fn due(&self) -> usize {
        self.backlogs.iter().map(Backlog::due).sum()
    }

    fn gathering_ends(&self) -> Instant {
        match self.due() < SMALL_BATCH_REQUESTS * self.pool.fan_out() {
            true => self.gathers_until.max(self.small_gathers_until),
            false => self.gathers_until,
        }
    }

    /// Fills the batch for the `chosen` endpoint, and chooses again when that batch or its window is full.
    fn send_due(&mut self, now: Instant, kind: Kind, chosen: &mut Option<usize>) {
        if let Some(division) = self.pool.division(now, kind) {
            return self.route_due(now, kind, division);
        }
        while let Some(key) = self.next_due(kind) {
            let pool = &mut self.pool;
            *chosen = chosen
                .filter(|&it| pool.has_room(now, kind, it))
                .or_else(|| pool.choose(now, kind, self.calls_made));
            let Some(mut endpoint) = *chosen else { break };
            if self.calls[key].detour.avoids(endpoint) == Some(endpoint) {
                endpoint = pool.best(now, kind, *chosen).unwrap_or(endpoint);
            }
            self.backlogs[kind].pop();
            self.send(now, key, endpoint);
            chosen.take_if(|_| self.pool.peers[endpoint].outbox.0.is_empty());
        }
    }

    /// Chooses an endpoint for each call.
    fn route_due(&mut self, now: Instant, kind: Kind, mut division: Division) {
        while let Some(key) = self.next_due(kind) {
            let Call { request, detour, .. } = &self.calls[key];
            let Some(endpoint) = division.choose(request, detour.avoids(self.last_endpoint)) else { break };
            self.backlogs[kind].pop();
            self.last_endpoint = endpoint;
            self.send(now, key, endpoint);
            if !self.pool.has_room(now, kind, endpoint) {
                division.note_full(endpoint);
            }
        }
    }

    /// The key of the next call in line that somebody waits for.
    fn next_due(&mut self, kind: Kind) -> Option<usize> {
        loop {
            let key = self.backlogs[kind].peek()?;
            if !self.calls[key].purpose.is_abandoned() {
                return Some(key);
            }
            self.backlogs[kind].pop();
            self.calls.remove(key);
        }
    }

    /// Adds the call to the endpoint's batch, which leaves if it is then full.
    fn send(&mut self, now: Instant, key: usize, endpoint: usize) {
        let (call, pool) = (&mut self.calls[key], &mut self.pool);
        let peer = &mut pool.peers[endpoint];
        call.out = Some((endpoint, peer.windows[kind_of(&call.request)].send(now), now));
        peer.outbox.0.push((key as Tag, call.request.clone()));
        if let ClientRequest::Submit(payment) = &call.request {
            peer.outbox.1 += payment.len();
        }
        if peer.outbox.0.len() >= FULL_BATCH_REQUESTS || peer.outbox.1 >= FULL_BATCH_BYTES {
            pool.flush(endpoint);
        }
        if pool.is_balanced && self.gathers_until <= now {
            self.gathers_until = now + LONGEST_GATHERING.min(pool.balancer.typical_latency() / GATHER_ONE_IN);
            self.small_gathers_until = now + LONGEST_ASKED_GATHERING.min(pool.asked_gathering(endpoint));
        }
    }

    fn handle(&mut self, ((endpoint, serial), event): (LinkId, LinkEvent)) {
        let peer = &mut self.pool.peers[endpoint];
        if peer.link.as_ref().is_none_or(|link| link.serial != serial) {
            return;
        }
        match event {
            LinkEvent::Up => {
                (peer.is_up, self.denials, self.tend_at) = (true, 0, Instant::now());
                self.pool.greet(self.tend_at, endpoint);
            }
            LinkEvent::Answers { at, advice, responses } => {
                peer.gather = advice.gather;
                self.pool.balancer.note_slowness(at, endpoint, advice.slowness, responses.is_empty());
                if !responses.is_empty() {
                    (peer.heard_at, peer.failures, peer.silences, peer.is_unresponsive) = (at, 0, 0, false);
                    self.pool.failures = 0;
                    self.hear(endpoint, at, responses);
                }
            }
            // The last endpoint is kept, since the fault may lie with this machine or with the whole network.
            LinkEvent::Unresponsive => {
                let now = Instant::now();
                peer.is_unresponsive |=
                    self.pool.is_balanced && self.pool.balancer.has_other_than(now, endpoint);
                self.tend_at = now;
            }
            LinkEvent::Ended(error) => self.fail(endpoint, error),
        }
    }

    fn hear(&mut self, endpoint: usize, at: Instant, responses: Vec<(Tag, ClientResponse)>) {
        self.show(endpoint, at, responses.iter().map(|&(tag, response)| (tag as usize, Some(response))));
        // Calls that are refused together come back together, and so in their order.
        let jitter = rand::random_range(1.0..1.5);
        self.replies.reserve(responses.len());
        let (mut finals, mut waited) = (0, Duration::ZERO);
        for (tag, response) in responses {
            let key = tag as usize;
            let out = self.calls.get_mut(key).and_then(|call| call.out.take_if(|out| out.0 == endpoint));
            let Some((_, batch, asked)) = out else {
                self.setbacks.strays += 1;
                continue;
            };
            if let Some(retry) = response.retry() {
                self.setbacks.payments_put_off += u64::from(matches!(response, ClientResponse::Submit(_)));
                self.put_off(key, (endpoint, batch), at, retry, jitter);
                continue;
            }
            let Call { purpose, request, place, .. } = self.calls.remove(key);
            self.pool.peers[endpoint].windows[kind_of(&request)].succeed(at, batch);
            self.backlogs[kind_of(&request)].note_final_answer(place.failures);
            (finals, waited) = (finals + 1, waited + LONGEST_SAMPLE.min(at - asked));
            self.replies.push(Reply { purpose, request, response, at });
        }
        if finals > 0 {
            self.pool.balancer.note_answers(at, endpoint, finals, waited);
        }
    }

    fn put_off(
        &mut self,
        key: usize,
        (endpoint, batch): (usize, BatchNumber),
        at: Instant,
        retry: Retry,
        jitter: f64,
    ) {
        let (call, pool) = (&mut self.calls[key], &mut self.pool);
        let kind = kind_of(&call.request);
        let backlog = &mut self.backlogs[kind];
        *self.setbacks.retries.entry(retry.reason).or_default() += 1;
        call.purpose.set_back(&pool.endpoints[endpoint], &TryError::Retry(retry));
        call.place.failures += 1;

        // An overloaded shard is no reason to send less to the others, so only the budget holds its retries back.
        let is_full = retry.reason == RetryReason::Overloaded && retry.elsewhere;
        let is_closed = matches!(retry.reason, RetryReason::NotValidating | RetryReason::ShuttingDown);
        match is_full || is_closed || retry.reason == RetryReason::RateLimited {
            true => pool.peers[endpoint].windows[kind].refuse(at, batch),
            false => pool.peers[endpoint].windows[kind].release(batch),
        }
        if !pool.is_balanced {
            return backlog.defer(at + retry.after(), call.place);
        }
        call.detour = if retry.elsewhere { Detour::From(endpoint) } else { Detour::Never };
        if retry.elsewhere {
            pool.balancer.shun(at, endpoint);
            // All the links may lead to nodes that are cut off. But more links are no cure for overload.
            let has_failed_everywhere = call.place.failures as usize >= pool.balancer.links();
            if is_closed {
                pool.balancer.note_failure(at, endpoint);
            } else if has_failed_everywhere && !is_full {
                pool.balancer.suspect(at, endpoint);
            }
        }
        // The node's delay is for asking that node again. It holds for the others too once they refuse as well.
        let pause = match retry.elsewhere && pool.has_unshunned(at) {
            true if call.place.failures == 1 => return backlog.push(call.place),
            true => backoff(call.place.failures),
            false => backoff(call.place.failures).max(retry.after()),
        };
        backlog.defer(at + pause.mul_f64(jitter), call.place);
    }

    /// Gives up a link for its silence.
    fn time_out(&mut self, endpoint: usize) {
        let sizes = self.calls.iter().filter_map(|(_, call)| match (&call.request, call.out) {
            (ClientRequest::Submit(payment), Some((at, ..))) if at == endpoint => Some(payment.len()),
            _ => None,
        });
        let [payments, _] = &mut self.pool.peers[endpoint].windows;
        payments.time_out(sizes.sum());
        self.fail(endpoint, ConnectionError::silent());
    }

    /// Closes the endpoint's link, and makes the requests that are out on it due again.
    fn fail(&mut self, endpoint: usize, error: ConnectionError) {
        let (now, owes) = (Instant::now(), self.pool.peers[endpoint].oldest_open().is_some());
        self.pool.fail(now, endpoint);
        self.tend_at = now;
        // One node may not have heard of a new credential yet, so a denial counts only once it is repeated.
        self.denials += usize::from(matches!(error, ConnectionError::Denied(_)));
        let error = match error {
            ConnectionError::Denied(why) if self.denials < self.pool.balancer.links() => {
                ConnectionError::Broken(why)
            }
            error => error,
        };
        let is_cut_off = self.pool.up().next().is_none();
        if owes {
            self.setbacks.failovers += 1;
            self.show(endpoint, now, self.calls.iter().map(|(key, _)| (key, None)));
        } else if !is_cut_off {
            return;
        }
        self.setbacks.last_failure = Some(error.clone());
        let why = TryError::Connection(error);
        for (_, call) in &mut self.calls {
            let was_out = call.out.take_if(|out| out.0 == endpoint).is_some();
            if was_out || is_cut_off {
                call.purpose.set_back(&self.pool.endpoints[endpoint], &why);
            }
            if was_out {
                call.place.failures += 1;
                call.detour = Detour::From(endpoint);
                self.backlogs[kind_of(&call.request)].push(call.place);
            }
        }
    }

    /// Tells the observer how each of these calls ended, if it is out at `endpoint`.
    fn show(
        &self,
        endpoint: usize,
        ended: Instant,
        ends: impl Iterator<Item = (usize, Option<ClientResponse>)>,
    ) {
        let Some(observer) = &self.observer else { return };
        let one_try = |(key, response)| {
            let Call { purpose, request, out, .. } = self.calls.get(key)?;
            let (_, _, asked) = out.filter(|out| out.0 == endpoint)?;
            Some(Try { endpoint, purpose, request, asked, ended, response })
        };
        observer(&Vec::from_iter(ends.filter_map(one_try)));
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::PaymentId;

    use super::*;

    struct Nothing;
    impl Purpose for Nothing {}

    /// It never yields, so the link's task does not start.
    #[tokio::test]
    async fn a_long_backlog_does_not_end_the_gathering() {
        let endpoints = vec![Endpoint::new("http://127.0.0.1:7400").unwrap()];
        let (policy, hour) = (Policy::balanced(&endpoints, 1), Duration::from_secs(3_600));
        let mut dispatcher = Dispatcher::new(endpoints, policy, hour);
        (0..10_000).for_each(|_| dispatcher.ask(Nothing, ClientRequest::Status(PaymentId([0; 32]))));
        dispatcher.pool.peers[0].is_up = true;
        let has_sent = [hour, Duration::ZERO].map(|gathers_for| {
            dispatcher.gathers_until = Instant::now() + gathers_for;
            dispatcher.dispatch();
            dispatcher.due() < 10_000
        });
        assert_eq!(has_sent, [false, true]);
    }
}
