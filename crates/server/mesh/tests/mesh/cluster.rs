//! Nodes to test with. Each has its own IP address, and is reached through a proxy.

use std::{
    net::{IpAddr, SocketAddr},
    pin::Pin,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
    vec,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{net::TcpListener, time::sleep};
use tollgate_mesh::{Handler, Mesh, MeshConfig, MeshMessage, MeshRouting, MeshTuning, SendOptions};
use tollgate_payment::LedgerId;
use tollgate_pki::{Authority, Credentials, Identity};
use tollgate_topology::{NodeId, Teams};

use crate::proxy::Proxy;

pub const LEDGER: LedgerId = LedgerId([7; 16]);
pub const REPLICATION: SendOptions = SendOptions { urgent: true, may_relay: false };
pub const REQUEST: SendOptions = SendOptions { urgent: true, may_relay: true };
pub const LAZY: SendOptions = SendOptions { urgent: false, may_relay: false };
/// Only a guard against hanging: these tests say what happens, not how fast.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct MeshTestNode {
    pub id: NodeId,
    pub mesh: Mesh,
    pub identity: Identity,
    pub listener: SocketAddr,
    pub proxy: Proxy,
    inbox: Arc<ReceivedMessages>,
}

#[derive(Default)]
struct ReceivedMessages(Mutex<Vec<MeshMessage>>);

impl Handler for ReceivedMessages {
    fn deliver(&self, messages: vec::Drain<'_, MeshMessage>) {
        self.0.lock().extend(messages);
    }

    fn answer(&self, _: String, request: Bytes) -> Pin<Box<dyn Future<Output = Vec<u8>> + Send + '_>> {
        Box::pin(async move { request.to_ascii_uppercase() })
    }
}

pub fn credentials(authority: &Authority, name: &str) -> Credentials {
    authority.issue(name, &[], SystemTime::now() + Duration::from_secs(3_600)).unwrap()
}

/// Nodes 1 to `N`, which know each other.
pub async fn cluster<const N: usize>(routing: MeshRouting) -> (Authority, [MeshTestNode; N]) {
    let authority = Authority::generate().unwrap();
    let mut nodes = Vec::new();
    for id in 1..=N {
        nodes.push(MeshTestNode::start(&authority, LEDGER, id as u8, routing).await);
    }
    for node in &nodes {
        node.mesh.set_addresses(nodes.iter().map(MeshTestNode::entry));
        node.mesh.set_teams(Teams::new(&[], nodes.iter().map(|it| it.id)));
        node.identity.set_names(nodes.iter().map(|it| (it.id, it.identity.certificate().name)));
    }
    (authority, nodes.try_into().ok().unwrap())
}

pub async fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "waited in vain until {what}");
        sleep(Duration::from_millis(5)).await;
    }
}

impl MeshTestNode {
    pub async fn start(authority: &Authority, ledger: LedgerId, id: u8, routing: MeshRouting) -> Self {
        Self::start_with(&credentials(authority, &format!("n{id}")), ledger, id, routing).await
    }

    pub async fn start_with(
        credentials: &Credentials,
        ledger: LedgerId,
        id: u8,
        routing: MeshRouting,
    ) -> Self {
        let socket = TcpListener::bind((IpAddr::from([127, 77, 0, id]), 0)).await.unwrap();
        let (id, listener) = (NodeId(id.into()), socket.local_addr().unwrap());
        let proxy = Proxy::start(listener).await;
        let identity = Identity::new(credentials).unwrap();
        let tuning = MeshTuning { routing, ..MeshTuning::default() };
        let config = MeshConfig { ledger, node: id, address: proxy.address.clone(), tuning };
        let inbox = Arc::<ReceivedMessages>::default();
        let mesh = Mesh::start(config, socket, identity.clone(), inbox.clone()).unwrap();
        Self { id, mesh, identity, listener, proxy, inbox }
    }

    pub fn entry(&self) -> (NodeId, String) {
        (self.id, self.proxy.address.clone())
    }

    pub fn send(&self, to: &MeshTestNode, options: SendOptions, payload: &[u8]) {
        self.mesh.send(to.id, 0, options, |bytes| bytes.extend_from_slice(payload));
    }

    pub fn take_messages(&self) -> Vec<MeshMessage> {
        std::mem::take(&mut self.inbox.0.lock())
    }

    pub async fn receive(&self, count: usize) -> Vec<MeshMessage> {
        until("messages arrive", || self.inbox.0.lock().len() >= count).await;
        self.take_messages()
    }

    /// Repeats a new message until it arrives.
    pub async fn reach(&self, to: &MeshTestNode, options: SendOptions) {
        let payload = rand::random::<[u8; 16]>();
        until("a message gets through", || {
            self.send(to, options, &payload);
            to.take_messages().iter().any(|got| got.from == self.id && got.payload == payload[..])
        })
        .await;
    }

    /// Repeats a message until it is dropped, and checks that no copy arrived.
    pub async fn fail_to_reach(&self, to: NodeId, listener: &MeshTestNode) {
        let before = self.mesh.stats().messages_dropped;
        until("a message is dropped", || {
            self.mesh.send(to, 0, REPLICATION, |bytes| bytes.extend(b"unwelcome"));
            self.mesh.stats().messages_dropped > before
        })
        .await;
        assert!(listener.take_messages().iter().all(|got| got.payload != "unwelcome"));
    }

    pub fn cut_from(&self, other: &MeshTestNode) {
        self.proxy.cut(other.listener.ip());
        other.proxy.cut(self.listener.ip());
    }

    pub fn links_up(&self) -> u64 {
        self.mesh.stats().links_up
    }
}
