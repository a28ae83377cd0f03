//! A node's channels to the witnesses, which all its lanes share.
//!
//! A lane writes its request on its own thread, and never waits. A channel is dialled when it is first needed, so a node
//! has channels only to the witnesses that it uses. The lanes repeat whatever gets lost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::{io, net::IpAddr, time::Duration};

use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_mesh::{Channel, ChannelReader, Messages};
use tollgate_payment::ArchivedCounts;
use tollgate_pki::{Identity, Role};
use tollgate_witness_rules::{MarkReply, MarkRequest, Receipt, WitnessId};

use crate::wire::{ClusterId, Reply, Request, WitnessStatus};

const STATUS_WITHIN: Duration = Duration::from_secs(2);
/// The pause after a failed dial doubles from the first of these to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_millis(160);
/// A channel that is silent for this long is replaced. The time doubles while new channels fare no better, so that a very
/// slow witness is still heard.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MAX_PATIENCE: Duration = Duration::from_secs(16);
/// How many requests wait for a dial. The oldest are dropped.
const MAX_WAITING: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WitnessAddress {
    pub id: WitnessId,
    /// The name in its certificate.
    pub name: String,
    pub address: String,
}

impl WitnessAddress {
    pub(crate) async fn dial(
        &self,
        identity: &Identity,
        from: IpAddr,
        cluster: ClusterId,
    ) -> io::Result<ChannelReader> {
        let reader = Channel::dial(identity, from, &self.address, Role::Witness, cluster).await?;
        // One process must never fill two seats.
        match &reader.channel.peer.name {
            shown if *shown != self.name => Err(io::Error::other(format!("{shown} answers at its address"))),
            _ => Ok(reader),
        }
    }
}

/// What a node has sent to witnesses since it started.
#[derive(Debug, Clone, Copy)]
pub struct Sent {
    pub packets: u64,
    pub bytes: u64,
}

/// Clones share the channels, which close when the last is dropped.
#[derive(Clone)]
pub struct WitnessClient {
    caller: Arc<Caller>,
    lines: Arc<RwLock<BTreeMap<WitnessId, OpenLine>>>,
}

struct Caller {
    identity: Identity,
    from: IpAddr,
    cluster: ClusterId,
    runtime: Handle,
    deliver: Box<dyn Fn(MarkReply) + Send + Sync>,
    /// Every channel begins with these names, so a witness refuses them before it answers this node.
    revoked: RwLock<BTreeSet<String>>,
    /// Every channel begins with this too, unless it is zero.
    last_rotation: AtomicU32,
    packets: AtomicU64,
    bytes: AtomicU64,
}

struct OpenLine {
    line: Arc<Line>,
    _task: DropGuard,
}

/// The way to one witness.
struct Line {
    witness: WitnessAddress,
    state: Mutex<LineState>,
    is_wanted: Notify,
    /// Of the last reply. A witness that is reverted to before it loses its channel, and the next one begins with this.
    receipt: Mutex<Option<Receipt>>,
    /// Changes with each status and each failure.
    news: watch::Sender<Result<WitnessStatus, (io::ErrorKind, String)>>,
    /// The names that the witness has last said that it refuses.
    refused: Mutex<BTreeSet<String>>,
}

enum LineState {
    Up(Arc<Channel>),
    Down { waiting: VecDeque<Messages> },
}

impl WitnessClient {
    /// Its channels run on the current runtime, where `deliver` gets every reply and must not block. `from` is the IP
    /// address of the node's own listener.
    pub fn new(
        identity: Identity,
        from: IpAddr,
        cluster: ClusterId,
        deliver: impl Fn(MarkReply) + Send + Sync + 'static,
    ) -> Self {
        let (runtime, deliver, packets, bytes) = (Handle::current(), Box::new(deliver), 0.into(), 0.into());
        let caller = Caller {
            identity,
            from,
            cluster,
            runtime,
            deliver,
            revoked: RwLock::default(),
            last_rotation: 0.into(),
            packets,
            bytes,
        };
        Self { caller: Arc::new(caller), lines: Arc::default() }
    }

    /// Replaces the address book. Witnesses whose entries are unchanged keep their channels.
    pub fn set_addresses(&self, witnesses: impl IntoIterator<Item = WitnessAddress>) {
        let mut lines = self.lines.write();
        let mut former = std::mem::take(&mut *lines);
        for witness in witnesses {
            let kept = former.remove(&witness.id).filter(|it| it.line.witness == witness);
            lines.insert(witness.id, kept.unwrap_or_else(|| self.open(witness)));
        }
    }

    /// Never blocks. The request is lost if the witness is unknown, out of reach or far behind.
    pub fn send(&self, to: WitnessId, request: MarkRequest) {
        self.send_all(vec![(to, request)]);
    }

    /// Like [`Self::send`], with one write for each witness.
    pub fn send_all(&self, requests: Vec<(WitnessId, MarkRequest)>) {
        let mut writes = BTreeMap::<_, Messages>::new();
        for (to, request) in requests {
            let request = Request::marks(request);
            writes.entry(to).and_modify(|it| it.push(&request)).or_insert_with(|| Messages::of(&request));
        }
        for (to, messages) in writes {
            if let Some(OpenLine { line, .. }) = self.lines.read().get(&to) {
                line.send(&self.caller, &messages);
            }
        }
    }

    /// Asks a witness how it is. It fails within 2 s, also if the witness's disk hangs.
    pub async fn status(&self, witness: WitnessId) -> io::Result<WitnessStatus> {
        self.status_after(witness, Messages::of(&Request::Status)).await
    }

    /// Tells a witness that the directory requires this format. Its status shows whether it has noted that.
    pub async fn require_format(&self, witness: WitnessId, format: u16) -> io::Result<WitnessStatus> {
        self.status_after(witness, Messages::of(&Request::RequireFormat(format))).await
    }

    /// Tells every witness that these certificates are revoked.
    pub fn revoke(&self, names: BTreeSet<String>) {
        if !self.caller.revoked.read().is_superset(&names) {
            self.caller.revoked.write().extend(names);
            let messages = self.caller.revocations();
            self.lines.read().values().for_each(|it| it.line.send(&self.caller, &messages));
        }
    }

    /// Tells every witness how many rotations and orders all stores have, as one number that never falls.
    pub fn note_archived(&self, counts: ArchivedCounts) {
        let number = counts.into();
        if self.caller.last_rotation.fetch_max(number, Relaxed) < number {
            let messages = Messages::of(&Request::NoteRotation(number));
            self.lines.read().values().for_each(|it| it.line.send(&self.caller, &messages));
        }
    }

    /// Succeeds if the witness has synced all that was [revoked](Self::revoke).
    pub async fn confirm_revoked(&self, witness: WitnessId) -> io::Result<()> {
        let mut messages = self.caller.revocations();
        messages.push(&Request::Status);
        self.status_after(witness, messages).await?;
        let has_all = |it: &OpenLine| it.line.refused.lock().is_superset(&self.caller.revoked.read());
        let is_confirmed = self.lines.read().get(&witness).is_some_and(has_all);
        if is_confirmed { Ok(()) } else { Err(io::Error::other("it has yet to save the removal")) }
    }

    async fn status_after(&self, witness: WitnessId, requests: Messages) -> io::Result<WitnessStatus> {
        let line = self.lines.read().get(&witness).map(|it| it.line.clone());
        let line = line.ok_or_else(|| io::Error::other("this node does not know its address"))?;
        let mut news = line.news.subscribe();
        line.send(&self.caller, &requests);
        let heard = timeout(STATUS_WITHIN, news.changed()).await;
        _ = heard.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "it does not answer"))?;
        news.borrow().clone().map_err(|(kind, why)| io::Error::new(kind, why))
    }

    pub fn sent(&self) -> Sent {
        Sent { packets: self.caller.packets.load(Relaxed), bytes: self.caller.bytes.load(Relaxed) }
    }

    fn open(&self, witness: WitnessAddress) -> OpenLine {
        let line = Arc::new(Line {
            witness,
            state: Mutex::new(LineState::Down { waiting: VecDeque::new() }),
            is_wanted: Notify::new(),
            receipt: Mutex::default(),
            news: watch::Sender::new(Err((io::ErrorKind::Other, String::new()))),
            refused: Mutex::default(),
        });
        let stop = CancellationToken::new();
        let task = stop.clone().run_until_cancelled_owned(line.clone().keep_up(self.caller.clone()));
        self.caller.runtime.spawn(task);
        OpenLine { line, _task: stop.drop_guard() }
    }
}

impl Caller {
    fn revocations(&self) -> Messages {
        Messages::of(&Request::Revoke(self.revoked.read().clone()))
    }
}

impl Line {
    fn send(&self, caller: &Caller, messages: &Messages) {
        match &mut *self.state.lock() {
            LineState::Up(channel) => {
                channel.ask(messages);
                caller.packets.fetch_add(1, Relaxed);
                caller.bytes.fetch_add(messages.bytes() as u64, Relaxed);
            }
            LineState::Down { waiting } => {
                waiting.truncate(MAX_WAITING - 1);
                waiting.push_front(messages.clone());
                self.is_wanted.notify_one();
            }
        }
    }

    async fn keep_up(self: Arc<Self>, caller: Arc<Caller>) {
        let WitnessAddress { name, address, .. } = &self.witness;
        let (mut pause, mut patience) = (Duration::ZERO, FIRST_PATIENCE);
        loop {
            self.is_wanted.notified().await;
            let error = match self.witness.dial(&caller.identity, caller.from, caller.cluster).await {
                Ok(reader) => {
                    if !std::mem::take(&mut pause).is_zero() {
                        tracing::info!("reached the witness {name}");
                    }
                    let began = Instant::now();
                    let error = self.run(&caller, reader, patience).await;
                    let fared_no_better =
                        error.kind() == io::ErrorKind::TimedOut && began.elapsed() < 2 * patience;
                    patience = if fared_no_better { MAX_PATIENCE.min(2 * patience) } else { FIRST_PATIENCE };
                    tracing::debug!(%error, "the channel to the witness {name} has closed");
                    error
                }
                Err(error) => {
                    if pause.is_zero() {
                        tracing::warn!(%error, "cannot reach the witness {name} at {address}");
                    }
                    pause = (2 * pause).clamp(FIRST_PAUSE, MAX_PAUSE);
                    error
                }
            };
            _ = self.news.send_replace(Err((error.kind(), error.to_string())));
            sleep(pause).await;
        }
    }

    async fn run(&self, caller: &Caller, reader: ChannelReader, patience: Duration) -> io::Error {
        if let Some(receipt) = *self.receipt.lock() {
            reader.channel.ask(&Messages::of(&Request::Remind(receipt)));
        }
        if !caller.revoked.read().is_empty() {
            reader.channel.ask(&caller.revocations());
        }
        if let number @ 1.. = caller.last_rotation.load(Relaxed) {
            reader.channel.ask(&Messages::of(&Request::NoteRotation(number)));
        }
        let former = std::mem::replace(&mut *self.state.lock(), LineState::Up(reader.channel.clone()));
        if let LineState::Down { waiting } = former {
            waiting.iter().rev().for_each(|messages| self.send(caller, messages));
        }
        let take = |reply| {
            match reply {
                Reply::Marks(mut reply) => {
                    reply.from.id = self.witness.id;
                    *self.receipt.lock() = Some(Receipt::from(&reply));
                    (caller.deliver)(reply);
                }
                Reply::Status(status) | Reply::AllMarks(status, _) => _ = self.news.send_replace(Ok(status)),
                Reply::Revoked(names) => *self.refused.lock() = names,
                Reply::RivalRestore(_) | Reply::Reminded | Reply::LastRotation(_) | Reply::Sees(_) => {}
            }
            Ok(())
        };
        let error = reader.run(patience, take).await;
        *self.state.lock() = LineState::Down { waiting: VecDeque::new() };
        error
    }
}
