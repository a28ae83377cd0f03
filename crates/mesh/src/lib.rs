//! Messages between nodes. They may be lost, copied or reordered, and their contents mean nothing here.

use std::{io, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tollgate_payment::LedgerId;
use tollgate_pki::Identity;
use tollgate_topology::NodeId;

/// A longer message is dropped.
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;

#[derive(Debug, Clone)]
pub struct Config {
    pub ledger: LedgerId,
    pub node: NodeId,
    /// The `host:port` at which others reach this node.
    pub address: String,
    pub tuning: Tuning,
}

/// What an operator may set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    pub routing: Routing,
    /// The packet budget: how many writes a second the node aims to stay under.
    pub packets_per_s: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { routing: Routing::Auto, packets_per_s: 6_000 }
    }
}

/// How the messages that may be relayed travel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Routing {
    Direct,
    Grid,
    /// By the grid while that saves packets that the budget lacks.
    Auto,
}

/// How one message travels.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Options {
    /// Otherwise it rides along with an urgent one, or waits about 20 ms.
    pub urgent: bool,
    /// Set for requests and replies, which go to many nodes; not for replication, which goes to few.
    pub may_relay: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Message {
    pub from: NodeId,
    pub lane_key: u8,
    /// The mesh stops reading while 64 MiB of payloads are alive, so a queue of messages needs no bound
    /// of its own. Decode a payload and drop it; never keep a slice of it.
    pub payload: Bytes,
}

/// The node, as the mesh sees it.
pub trait Handler: Send + Sync + 'static {
    /// Takes what one read brought. It runs on the runtime, so it must not block.
    fn deliver(&self, messages: std::vec::Drain<'_, Message>);

    /// Answers a [`call`].
    fn answer(&self, request: Bytes) -> std::pin::Pin<Box<dyn Future<Output = Vec<u8>> + Send + '_>>;
}

/// Counts since the start, but for the last two.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Stats {
    pub packets_sent: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub messages_sent: u64,
    pub messages_received: u64,
    pub messages_relayed: u64,
    pub messages_dropped: u64,
    pub links_up: u64,
    pub using_grid: bool,
}

/// One node's end of the mesh. Share it in an `Arc`; dropping it closes the port and every link.
pub struct Mesh {}

impl Mesh {
    /// Serves `listener` on the current tokio runtime.
    pub fn start(_: Config, _: TcpListener, _: Identity, _: Arc<dyn Handler>) -> io::Result<Self> {
        Ok(Self {})
    }

    /// Replaces the address book, which should list every member, this node included.
    pub fn set_addresses(&self, _: impl IntoIterator<Item = (NodeId, String)>) {}

    /// Queues what `write` appends, from any thread, without blocking.
    pub fn send(&self, to: NodeId, lane_key: u8, options: Options, write: impl FnOnce(&mut Vec<u8>)) {
        self.batch().send(to, lane_key, options, write);
    }

    /// For many messages at once: they are flushed together when the batch is dropped.
    pub fn batch(&self) -> Batch<'_> {
        Batch { _mesh: self }
    }

    pub fn stats(&self) -> Stats {
        Stats::default()
    }
}

pub struct Batch<'a> {
    _mesh: &'a Mesh,
}

impl Batch<'_> {
    pub fn send(&mut self, _to: NodeId, _lane_key: u8, _: Options, _write: impl FnOnce(&mut Vec<u8>)) {}
}

/// Asks one question of the node at `address`, with no more than a node certificate. It gives up after
/// 30 s. `from` is the IP address of the caller's own listener, which may be unspecified.
pub async fn call(
    _: &Identity,
    _from: std::net::IpAddr,
    _address: &str,
    _request: &[u8],
) -> io::Result<Bytes> {
    Err(io::ErrorKind::Unsupported.into())
}
