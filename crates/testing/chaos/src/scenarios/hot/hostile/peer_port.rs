//! What anybody who can reach the peer port can do to it, with no key of the cluster's.

#[path = "../../../../../../server/pki/tests/forged_chain/mod.rs"]
mod forged_chain;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, ClientConnection, RootCertStore, crypto::ring::kx_group};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tollgate_pki::ANY_NODE;

use crate::harness::Harness;

/// A replay hangs up if it has had no answer for this long, and the next begins.
const REPLAY_EVERY: Duration = Duration::from_millis(50);
const FORGERS_PER_NODE: usize = 4;
const FIRST_CHAIN_WITHIN: Duration = Duration::from_secs(30);

/// Shows every node long chains of forged certificates, and replays one ClientHello at it on `replayers` connections at a time.
pub async fn attack(
    authority: RootCertStore,
    ports: Vec<SocketAddr>,
    replayers: usize,
    time: Duration,
) -> Result<()> {
    let mut provider = Arc::unwrap_or_clone(tollgate_pki::provider());
    // This key exchange costs the node most.
    provider.kx_groups = vec![kx_group::SECP384R1];
    let tls = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()?;
    let tls = Arc::new(
        tls.with_root_certificates(authority).with_client_cert_resolver(forged_chain::forged_chain()),
    );
    let mut hello = Vec::new();
    ClientConnection::new(tls.clone(), ANY_NODE.try_into()?)?.write_tls(&mut hello)?;

    // They have a runtime of their own, like the attackers of the public port, so that they do not delay the clients.
    let (attackers, chains_shown) = (tokio::runtime::Runtime::new()?, Arc::<Notify>::default());
    for &port in &ports {
        for number in 0..FORGERS_PER_NODE {
            let (tls, chains_shown) = (TlsConnector::from(tls.clone()), chains_shown.clone());
            attackers.spawn(async move {
                loop {
                    _ = show_chain(&tls, number, port, &chains_shown).await;
                    sleep(REPLAY_EVERY).await;
                }
            });
        }
    }
    // The chains come first, since a node answers only a few strangers in a second.
    let has_begun = timeout(FIRST_CHAIN_WITHIN, chains_shown.notified()).await.is_ok();
    for port in ports {
        for number in 0..replayers {
            let hello = hello.clone();
            attackers.spawn(async move {
                loop {
                    _ = tokio::join!(
                        timeout(REPLAY_EVERY, replay(&hello, number, port)),
                        sleep(REPLAY_EVERY)
                    );
                }
            });
        }
    }
    sleep(time).await;
    spawn_blocking(move || drop(attackers)).await?;
    ensure!(has_begun, "no attacker could show its certificates");
    Ok(())
}

/// The cluster's authority, which every client knows, and the peer ports of the running nodes.
pub fn targets(harness: &Harness) -> Result<(RootCertStore, Vec<SocketAddr>)> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(harness.cluster.ca_path())?)?;
    Ok((roots, harness.running().into_iter().map(|node| harness.cluster.node(node).peer_listen).collect()))
}

async fn show_chain(tls: &TlsConnector, number: usize, port: SocketAddr, shown: &Notify) -> Result<()> {
    let mut stream = tls.connect(ANY_NODE.try_into()?, connect(number, port).await?).await?;
    shown.notify_one();
    stream.read_u8().await?;
    Ok(())
}

async fn replay(hello: &[u8], number: usize, port: SocketAddr) -> Result<()> {
    let mut socket = connect(number, port).await?;
    socket.write_all(hello).await?;
    socket.read_u8().await?;
    Ok(())
}

/// Each attacker has a loopback address of its own, up to 250 of them.
async fn connect(number: usize, port: SocketAddr) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::new(127, 0, 2, 1 + (number % 250) as u8), 0).into())?;
    // Closed connections must not linger, and use up the address's ports.
    socket.set_zero_linger()?;
    Ok(socket.connect(port).await?)
}
