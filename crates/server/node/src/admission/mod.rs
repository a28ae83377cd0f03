//! Which questions the node works on, and in what order.
//!
//! All of this happens before a payment is even decoded, so that turning one away costs next to nothing.
//! A question passes three tests:
//!
//! 1. Its client is within its [rate limit](crate::rate_limit). The node has checked that before it comes here.
//! 2. There is room. Whatever is unanswered takes room, here or in a lane, and nobody may hold more than a
//!    multiple of what is still free. So a flood of payments that sit parked cannot fill the node.
//! 3. Its stream's queue is moving (`queue`). Clients take turns by cost, as do a client's streams (`rota`).
//!
//! Turns come as fast as the signature threads ask for work, and those wait when a lane falls behind. So
//! nothing here needs to know the node's capacity. The lanes of other nodes have their say through `strain`.

mod queue;
mod rota;
mod stream;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tollgate_api::{Replier, Tag};
use tollgate_payment::{Answer, Question, Retry};
use tollgate_topology::ClientId;

pub use self::queue::OVERLOADED;
use self::queue::{Lately, Queue, Taken};
use self::rota::Rota;
use self::stream::Account;
pub use self::stream::Stream;
use crate::access::ANYONE;
use crate::{meters::Meters, pace::Pace};

/// A full batch: about a hundred ordinary payments.
const BATCH_COST: u64 = 64 << 10;
/// A client may hold this many times the free room, and one of its streams just the free room.
const CLIENT_SHARE: u64 = 4;

pub type Asked = (Tag, Question<Bytes>);

/// Work is counted in bytes, which grow with a payment's signatures and coins much as its CPU time does.
pub fn cost(question: &Question<Bytes>) -> u64 {
    match question {
        Question::Submit(bytes) => 256 + bytes.len() as u64,
        Question::Status(_) | Question::Coin(_) => 96,
    }
}

/// One stream's share of a batch.
pub struct Part {
    pub stream: Arc<Stream>,
    /// Lately its stream has asked for a third more than it was served, or worse.
    pub is_flood: bool,
    /// It is a flood's, and that has had enough to be kept off [strained](crate::strain) shards.
    pub gives_way: bool,
    pub arrived: Instant,
    pub questions: Vec<Asked>,
}

pub struct Admission {
    state: Mutex<State>,
    has_work: Condvar,
    room: u64,
    account: Arc<Account>,
    meters: Arc<Meters>,
}

struct State {
    clients: Rota<ClientId, Client>,
    /// The cost of all that waits its turn.
    queued: u64,
    lately: Lately,
    pace: Pace,
    /// A batch that is not full starts no sooner.
    next_batch: Instant,
    streams_opened: u64,
}

struct Client {
    streams: Rota<Replier, Queue>,
    account: Arc<Account>,
}

impl Admission {
    pub fn new(room: u64, lanes: usize, meters: Arc<Meters>) -> Self {
        let now = Instant::now();
        let state = State {
            clients: Rota::default(),
            queued: 0,
            lately: Lately::new(now),
            pace: Pace::new(now, lanes),
            next_batch: now,
            streams_opened: 0,
        };
        Self { state: Mutex::new(state), has_work: Condvar::new(), room, account: Arc::default(), meters }
    }

    /// Queues as many of the questions as may come in, and answers the rest.
    pub fn offer(&self, now: Instant, client_id: ClientId, mut questions: Vec<Asked>, replier: &Replier) {
        let state = &mut *self.state.lock();
        let client = state.clients.enter(&client_id, Client::new);
        let queue = client.streams.enter(replier, || {
            state.streams_opened += 1;
            Queue::new(self.open(state.streams_opened, client_id, &client.account, replier), now)
        });
        let is_moving = queue.admits(now, questions.len());
        state.queued -= queue.shed(now);
        let (fitting, cost) = if is_moving { self.fitting(&queue.stream, &questions) } else { (0, 0) };
        state.lately.offer(now, questions.len());
        self.refuse(questions.split_off(fitting), queue.retry(&state.lately), replier);
        if fitting > 0 {
            queue.stream.hold(cost);
            queue.push(now, questions);
            state.queued += cost;
            if state.queued == cost || state.queued >= BATCH_COST {
                self.has_work.notify_one();
            }
        }
    }

    /// Answers questions that were never let in.
    pub fn refuse(&self, questions: Vec<Asked>, retry: Retry, replier: &Replier) {
        if !questions.is_empty() {
            let answers = defer(questions, retry);
            self.meters.count(&answers);
            replier.send(answers);
        }
    }

    /// Waits for the next batch.
    pub fn next_batch(&self) -> Vec<Part> {
        let mut state = self.state.lock();
        loop {
            let (now, next_batch) = (Instant::now(), state.next_batch);
            if state.queued == 0 {
                self.has_work.wait(&mut state);
            } else if state.queued < BATCH_COST && now < next_batch {
                self.has_work.wait_until(&mut state, next_batch);
            } else {
                let batch = state.take_batch(now);
                if state.queued > 0 {
                    self.has_work.notify_one();
                }
                return batch;
            }
        }
    }

    /// Sheds from queues that nobody has looked at, and forgets those that are no longer used.
    pub fn sweep(&self, now: Instant) {
        let State { clients, queued, .. } = &mut *self.state.lock();
        clients.retain(|client| {
            client.streams.retain(|queue| {
                *queued -= queue.shed(now);
                queue.is_in_use(now)
            });
            !client.streams.is_empty()
        });
    }

    /// The cost of all that waits its turn.
    pub fn queued(&self) -> u64 {
        self.state.lock().queued
    }

    /// The cost of all that is unanswered.
    pub fn held(&self) -> u64 {
        self.account.held()
    }

    fn open(&self, number: u64, client: ClientId, account: &Arc<Account>, replier: &Replier) -> Stream {
        let stream = Stream {
            number,
            party: if client == ANYONE { ClientId(rand::random()) } else { client },
            replier: replier.clone(),
            own: Account::default(),
            turned_away: 0.into(),
            client: account.clone(),
            node: self.account.clone(),
            meters: self.meters.clone(),
        };
        stream.inherit_distrust();
        stream
    }

    /// How many of the first questions there is room for, and their cost.
    fn fitting(&self, stream: &Stream, questions: &[Asked]) -> (usize, u64) {
        let (own, client, all) = (stream.own.held(), stream.client.held(), self.account.held());
        let mut total = 0;
        for (count, (_, question)) in questions.iter().enumerate() {
            let free = self.room.saturating_sub(all + total);
            if own + total >= free || client + total >= CLIENT_SHARE * free {
                return (count, total);
            }
            total += cost(question);
        }
        (questions.len(), total)
    }
}

impl State {
    fn take_batch(&mut self, now: Instant) -> Vec<Part> {
        let (mut taken, clients) = (Taken::default(), self.clients.len());
        while taken.served_cost < BATCH_COST {
            let serve = |Client { streams, .. }: &mut Client| {
                let least_share = self.lately.least_share(clients * streams.len());
                streams.turn(|queue| queue.serve(now, least_share, &mut taken))
            };
            if self.clients.turn(serve).is_none() {
                break;
            }
        }
        self.lately.serve(taken.parts.iter().map(|part| part.questions.len()).sum());
        self.queued -= taken.served_cost + taken.shed_cost;
        self.next_batch = self.pace.next_round(now, taken.served_cost);
        taken.parts
    }
}

impl Client {
    fn new() -> Self {
        Self { streams: Rota::default(), account: Arc::default() }
    }
}

fn defer(questions: impl IntoIterator<Item = Asked>, retry: Retry) -> Vec<(Tag, Answer)> {
    questions.into_iter().map(|(tag, question)| (tag, question.deferred(retry))).collect()
}
