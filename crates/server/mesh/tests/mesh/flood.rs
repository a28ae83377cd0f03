//! Strangers who replay a ClientHello, which costs them nothing and asks for a key exchange and a signature.
//!
//! A test's own thread carries the mesh's messages, so the strangers run on others.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use rustls::{ClientConfig, ClientConnection};
use tokio::task::spawn_blocking;
use tollgate_mesh::{MeshRouting, call};
use tollgate_pki::{ANY_NODE, Identity};

use crate::cluster::{PATIENCE, cluster, credentials};

fn client_hello(node: &Identity, keeps_pass: bool) -> Vec<u8> {
    let mut config = ClientConfig::clone(&node.peer_client_config());
    config.alpn_protocols.retain(|_| keeps_pass);
    let mut hello = Vec::new();
    ClientConnection::new(config.into(), ANY_NODE.try_into().unwrap())
        .unwrap()
        .write_tls(&mut hello)
        .unwrap();
    hello
}

fn replay(hello: &[u8], port: SocketAddr) -> TcpStream {
    let mut socket = TcpStream::connect(port).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    _ = socket.write_all(hello);
    socket
}

fn is_answered(mut socket: &TcpStream) -> bool {
    matches!(socket.read(&mut [0]), Ok(1))
}

/// These have even overheard the pass.
#[tokio::test]
async fn handshakes_cost_the_thread_that_carries_messages_nothing() {
    let (_, [node]) = cluster(MeshRouting::Direct).await;
    let (hello, port) = (client_hello(&node.identity, true), node.listener);
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let began = cpu_time();
    let flood = move || (0..).filter(|_| is_answered(&replay(&hello, port))).take(500).count();
    spawn_blocking(flood).await.unwrap();
    let cost = cpu_time() - began;
    assert!(cost < Duration::from_millis(20), "500 handshakes took {cost:?} of this thread");
}

#[tokio::test]
async fn strangers_get_few_handshakes_and_a_node_at_the_same_address_goes_ahead_of_them() {
    let (authority, [node]) = cluster(MeshRouting::Direct).await;
    let (hello, port, began) = (client_hello(&node.identity, false), node.listener, Instant::now());
    let flood = move || Vec::from_iter((0..400).map(|_| replay(&hello, port)));
    let strangers = spawn_blocking(flood).await.unwrap();

    let joiner = Identity::new(&credentials(&authority, "joiner")).unwrap();
    let from = strangers[0].local_addr().unwrap().ip();
    assert_eq!(call(&joiner, from, &port.to_string(), b"in").await.unwrap(), "IN");

    let answered =
        spawn_blocking(move || strangers.iter().filter(|it| is_answered(it)).count()).await.unwrap();
    let allowed = 1 + began.elapsed().as_millis() as usize / 20;
    assert!(answered <= allowed, "{answered} strangers were answered in {:?}", began.elapsed());
}
