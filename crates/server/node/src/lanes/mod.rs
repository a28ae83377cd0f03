//! The lanes' threads, and how the rest of the node talks to them.

mod mailbox;
mod thread;
mod unanswered;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::sync::oneshot;
use tollgate_api::Tag;
use tollgate_directory::{Command, Memory, Outcome, Refusal, Traffic};
use tollgate_lane::{Inspection, Message, Stats};
use tollgate_multiraft::disk::Done;
use tollgate_payment::{Payment, Question};
use tollgate_topology::{GroupId, NodeId};

use self::mailbox::Mailbox;
pub use self::thread::serve;
use crate::admission::Stream;

/// Questions of one stream, with their signatures checked.
pub struct Asks {
    pub stream: Arc<Stream>,
    pub is_flood: bool,
    /// When the first of them reached the node.
    pub arrived: Instant,
    /// When their turn came.
    pub started: Instant,
    pub asks: Vec<Ask>,
}

pub struct Ask {
    pub tag: Tag,
    pub cost: u64,
    pub question: Question<Payment>,
}

enum Input {
    Asks(Asks),
    /// Still encoded, so that the work of decoding is spread over the lanes.
    FromPeer(tollgate_mesh::Message),
    FromLane(Message),
    Disk(Done),
    Command(Box<Command>, oneshot::Sender<Outcome>),
    Inspect(NodeId, GroupId, oneshot::Sender<Option<Inspection>>),
    Stats(oneshot::Sender<Stats>),
    Memory(Memory),
    Traffic(Box<Traffic>),
    Vouch(Duration),
    VouchForGroup(GroupId, Duration),
    HandOver,
}

impl Input {
    /// A rough measure of the work that it brings.
    fn bytes(&self) -> u64 {
        match self {
            Self::Asks(Asks { asks, .. }) => asks.iter().map(|ask| ask.cost).sum(),
            Self::FromPeer(message) => message.payload.len() as u64,
            _ => 0,
        }
    }
}

/// The way to every lane. What is sent to one that is still loading its replicas waits for it.
#[derive(Clone)]
pub struct Lanes(Arc<[Mailbox]>);

impl Lanes {
    pub fn new(count: usize) -> Self {
        Self((0..count).map(|_| Mailbox::default()).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn index_of(&self, lane_key: u8) -> usize {
        usize::from(lane_key) % self.count()
    }

    /// Blocks while the lane is behind.
    pub fn ask(&self, lane: usize, questions: Vec<Asks>) {
        if !questions.is_empty() {
            self.0[lane].post_questions(questions);
        }
    }

    pub fn post_from_peers(&self, messages: impl Iterator<Item = tollgate_mesh::Message>) {
        let mut messages = messages.peekable();
        while let Some(lane) = messages.peek().map(|message| self.index_of(message.lane_key)) {
            let run = std::iter::from_fn(|| messages.next_if(|next| self.index_of(next.lane_key) == lane));
            self.0[lane].post(run.map(Input::FromPeer));
        }
    }

    pub async fn command(&self, command: Command) -> Outcome {
        let outcome = self.call(0, |reply| Input::Command(Box::new(command), reply));
        outcome.await.unwrap_or(Err(Refusal::Unavailable))
    }

    /// The books of a replica on any node. The question or its answer may be lost, and then this never ends.
    pub async fn inspect(&self, node: NodeId, group: GroupId) -> Option<Inspection> {
        self.call(0, |reply| Input::Inspect(node, group, reply)).await.ok().flatten()
    }

    /// Of all lanes together.
    pub async fn stats(&self) -> Stats {
        let mut all = Stats::default();
        for lane in
            join_all((0..self.count()).map(|lane| self.call(lane, Input::Stats))).await.into_iter().flatten()
        {
            all.tasks += lane.tasks;
            all.replicas.extend(lane.replicas);
        }
        all
    }

    pub fn set_memory(&self, memory: Memory) {
        self.tell_all(|| Input::Memory(memory));
    }

    pub fn set_traffic(&self, traffic: Traffic) {
        self.tell_all(|| Input::Traffic(Box::new(traffic)));
    }

    pub fn vouch(&self, duration: Duration) {
        self.tell_all(|| Input::Vouch(duration));
    }

    pub fn vouch_for_group(&self, group: GroupId, duration: Duration) {
        self.tell_all(|| Input::VouchForGroup(group, duration));
    }

    pub fn hand_over(&self) {
        self.tell_all(|| Input::HandOver);
    }

    fn call<T>(&self, lane: usize, input: impl FnOnce(oneshot::Sender<T>) -> Input) -> oneshot::Receiver<T> {
        let (reply, replied) = oneshot::channel();
        self.0[lane].post([input(reply)]);
        replied
    }

    fn tell_all(&self, input: impl Fn() -> Input) {
        self.0.iter().for_each(|mailbox| mailbox.post([input()]));
    }
}
