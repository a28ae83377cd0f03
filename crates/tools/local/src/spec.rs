//! What kind of local cluster to make.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Spec {
    /// Nodes that hold shards. Node `n` lies in zone `n % zones`.
    pub nodes: usize,
    /// Further nodes, numbered after those, that only validate.
    pub validators: usize,
    /// Witness `n` lies in zone `n % zones`. Five replicas need five, and others three.
    pub witnesses: usize,
    pub zones: usize,
    pub replicas: usize,
    /// About how many shards to have, if not as many as `tollgate init` would choose.
    pub shards: Option<usize>,
    /// What each node sizes its threads for, if not an equal share of the machine.
    pub cores_per_node: Option<usize>,
    /// TLS and credentials on the public API. Links between nodes always have them.
    pub secure: bool,
    /// If set, nodes advertise a different address from the one they listen on, and the caller puts a proxy there.
    pub proxied: bool,
    pub addresses: Addresses,
    /// Keys of `node.toml` and their values, for every node and witness.
    pub settings: Vec<(String, String)>,
    /// The URLs or directories of the archive and its mirror, if not two folders beside the nodes'.
    pub archive: Option<[String; 2]>,
    /// For measurements only: the cluster encodes its payments for the archive, and then throws them away.
    pub discards_payments: bool,
    /// Environment variables, for every node and witness.
    pub env: Vec<(String, String)>,
    /// The `tollgate` binary.
    #[serde(skip, default = "this_program")]
    pub binary: PathBuf,
}

impl Spec {
    /// A cluster with three witnesses, and three replicas in three zones if there are enough nodes. It runs
    /// the current executable.
    pub fn new(nodes: usize) -> Self {
        Self {
            nodes,
            validators: 0,
            witnesses: 3,
            zones: nodes.min(3),
            replicas: if nodes < 3 { 1 } else { 3 },
            shards: None,
            cores_per_node: None,
            secure: false,
            proxied: false,
            addresses: Addresses::private(),
            settings: Vec::new(),
            archive: None,
            discards_payments: false,
            env: Vec::new(),
            binary: this_program(),
        }
    }
}

fn this_program() -> PathBuf {
    std::env::current_exe().unwrap_or_else(|_| "tollgate".into())
}

/// Where the nodes listen.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Addresses {
    /// Node `n` has a loopback address of its own, the `n`th from this one.
    OwnHosts { first: Ipv4Addr },
    /// Node `n` serves clients on 127.0.0.1 at the `n`th port from this one.
    OwnPorts { first: u16 },
}

/// The ports of one node, and of the witness that has the same number.
#[derive(Clone, Copy)]
pub(crate) enum PortKind {
    Api = 0,
    Peer = 1,
    WitnessApi = 2,
    WitnessPeer = 3,
    Index = 4,
    Proxy = 5,
    WitnessProxy = 6,
    /// No process uses it. See [`Addresses::reserve`].
    Reservation = 7,
}

impl Addresses {
    /// Drawn at random, so that many clusters can run at once.
    pub fn private() -> Self {
        if cfg!(target_os = "linux") {
            Self::OwnHosts { first: Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1) }
        } else {
            Self::OwnPorts { first: rand::random_range(100..260) * 100 }
        }
    }

    /// Keeps other clusters away for as long as the socket is open, and draws again if one has reserved these addresses.
    /// The nodes' own sockets would not do, since they are closed while the nodes are down.
    pub(crate) fn reserve(&mut self) -> io::Result<TcpListener> {
        for _ in 0..100 {
            match TcpListener::bind(self.of(0, PortKind::Reservation)) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => *self = Self::private(),
                outcome => return outcome,
            }
        }
        Err(io::ErrorKind::AddrInUse.into())
    }

    pub(crate) fn of(self, node: usize, door: PortKind) -> SocketAddr {
        match self {
            Self::OwnHosts { first } => {
                (Ipv4Addr::from_bits(first.to_bits() + node as u32), 7300 + door as u16).into()
            }
            Self::OwnPorts { first } => {
                (Ipv4Addr::LOCALHOST, first.saturating_add(1000 * door as u16 + node as u16)).into()
            }
        }
    }
}
