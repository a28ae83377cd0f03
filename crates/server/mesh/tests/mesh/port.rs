//! Who gets through the peer port, and what those who do not can hold.

use std::{
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tollgate_mesh::{MeshRouting, call};
use tollgate_pki::{
    ANY_NODE, API_FILE, API_KEY_FILE, Authority, Credentials, Identity, NODE_FILE, NODE_KEY_FILE,
};
use tollgate_topology::FORMAT;

use crate::cluster::{LEDGER, MeshTestNode, PATIENCE, REPLICATION, cluster, credentials, until};

/// Trusts the cluster and shows whatever it is given, which an `Identity` would refuse to do.
async fn connect(
    node: &MeshTestNode,
    cluster: &Authority,
    shown: Option<&Credentials>,
) -> TlsStream<TcpStream> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(cluster.certificate_pem().as_bytes()).unwrap()).unwrap();
    let provider = node.identity.peer_client_config().crypto_provider().clone();
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.unwrap().with_root_certificates(roots);
    let config = match shown {
        None => builder.with_no_client_auth(),
        Some(credentials) => {
            let folder = tempfile::tempdir().unwrap();
            credentials.save(folder.path()).unwrap();
            let certificate = CertificateDer::from_pem_file(folder.path().join(NODE_FILE)).unwrap();
            let key = PrivateKeyDer::from_pem_file(folder.path().join(NODE_KEY_FILE)).unwrap();
            builder.with_client_auth_cert(vec![certificate], key).unwrap()
        }
    };
    let socket = TcpStream::connect(node.listener).await.unwrap();
    TlsConnector::from(Arc::new(config)).connect(ANY_NODE.try_into().unwrap(), socket).await.unwrap()
}

fn opening(version: u16, body: impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&(version, version, borsh::to_vec(&body).unwrap())).unwrap()
}

fn call_opening(version: u16) -> Vec<u8> {
    opening(version, (1u8, "let me in"))
}

/// All that the node says before it closes the connection, and then how it closed it.
async fn last_words(stream: &mut (impl AsyncRead + Unpin)) -> String {
    let mut words = Vec::new();
    let end: io::Result<_> = timeout(PATIENCE, stream.read_to_end(&mut words)).await.expect("still open");
    format!("{} {end:?}", String::from_utf8_lossy(&words))
}

async fn reply_to(
    bytes: &[u8],
    node: &MeshTestNode,
    cluster: &Authority,
    shown: Option<&Credentials>,
) -> String {
    let mut stream = connect(node, cluster, shown).await;
    _ = stream.write_all(bytes).await;
    last_words(&mut stream).await
}

#[tokio::test]
async fn only_a_valid_node_certificate_opens_the_port() {
    let (authority, [node]) = cluster(MeshRouting::Direct).await;
    let valid = credentials(&authority, "valid");
    let foreign = credentials(&Authority::generate().unwrap(), "foreign");
    let expired = authority.issue("expired", &[], SystemTime::now() - Duration::from_secs(60)).unwrap();
    let (named, numbered) = (credentials(&authority, "removed"), credentials(&authority, "valid"));
    node.identity.revoke(["removed".to_owned(), numbered.certificate().unwrap().serial]);

    for (shown, expected) in [
        (None, "CertificateRequired"),
        (Some(&foreign), "UnknownCA"),
        (Some(&expired), "CertificateExpired"),
        (Some(&named), "is revoked"),
        (Some(&numbered), "is revoked"),
        (Some(&valid), "LET ME IN"),
    ] {
        let reply = reply_to(&call_opening(FORMAT), &node, &authority, shown).await;
        assert!(reply.contains(expected), "{shown:?}: {reply}");
    }
}

#[tokio::test]
async fn a_dialler_refuses_a_foreign_or_revoked_server() {
    let (_, [a, b]) = cluster(MeshRouting::Direct).await;
    let (_, [foreign]) = cluster(MeshRouting::Direct).await;
    a.identity.revoke([b.identity.certificate().name]);
    for (server, expected) in [(&foreign, "UnknownIssuer"), (&b, "is revoked")] {
        let error = call(&a.identity, a.listener.ip(), &server.proxy.address, b"").await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn a_revoked_certificate_loses_its_link_and_a_new_one_restores_it() {
    let (authority, [a, b]) = cluster(MeshRouting::Direct).await;
    a.reach(&b, REPLICATION).await;
    b.identity.revoke([a.identity.certificate().serial]);
    until("the link closes", || a.links_up() + b.links_up() == 0).await;
    a.fail_to_reach(b.id, &b).await;
    b.fail_to_reach(a.id, &a).await;

    a.identity.replace(&credentials(&authority, "n1")).unwrap();
    a.reach(&b, REPLICATION).await;
    b.reach(&a, REPLICATION).await;
}

#[tokio::test]
async fn replacing_a_certificate_leaves_links_open() {
    let (authority, [a, b]) = cluster(MeshRouting::Direct).await;
    a.reach(&b, REPLICATION).await;
    let dials = b.proxy.connections_from(a.listener.ip());
    let renewed = credentials(&authority, "n2");
    b.identity.replace(&renewed).unwrap();
    a.reach(&b, REPLICATION).await;
    assert_eq!(b.proxy.connections_from(a.listener.ip()), dials);

    let stream = connect(&b, &authority, None).await;
    assert_eq!(a.identity.admit(stream.get_ref().1).unwrap(), renewed.certificate().unwrap());
}

#[tokio::test]
async fn another_format_is_told_so() {
    let (authority, [node]) = cluster(MeshRouting::Direct).await;
    let shown = credentials(&authority, "newer");
    let reply = reply_to(&call_opening(FORMAT + 1), &node, &authority, Some(&shown)).await;
    assert!(reply.contains(&format!("format {}", FORMAT + 1)), "{reply}");
}

#[tokio::test]
async fn a_newer_build_that_still_has_this_format_is_answered() {
    let (authority, [node]) = cluster(MeshRouting::Direct).await;
    let (shown, usual) = (credentials(&authority, "newer"), call_opening(FORMAT));
    let mut newer = usual.clone();
    newer[2..4].copy_from_slice(&(FORMAT + 1).to_le_bytes());
    let ask = |opening| reply_to(opening, &node, &authority, Some(&shown));
    let (to_usual, to_newer) = tokio::join!(ask(&usual), ask(&newer));
    assert_eq!(to_newer, to_usual);
}

#[tokio::test]
async fn slow_and_oversized_handshakes_are_closed() {
    let (authority, [node]) = cluster(MeshRouting::Direct).await;
    let shown = credentials(&authority, "slow");

    let mut dripping = TcpStream::connect(node.listener).await.unwrap();
    dripping.write_all(&[22, 3, 1, 0x40, 0]).await.unwrap();
    until("a dripping TLS record is cut off", || dripping.try_write(&[1]).is_err()).await;

    let huge = borsh::to_vec(&(FORMAT, FORMAT, u32::MAX)).unwrap();
    assert!(reply_to(&huge, &node, &authority, Some(&shown)).await.contains("too many"));
    let half = &call_opening(FORMAT)[..10];
    assert!(reply_to(half, &node, &authority, Some(&shown)).await.contains("timed out"));
}

#[tokio::test]
async fn idle_connections_do_not_lock_a_node_out() {
    let (authority, [node]) = cluster(MeshRouting::Direct).await;
    let mut idle = Vec::new();
    for _ in 0..300 {
        idle.push(TcpStream::connect(node.listener).await.unwrap());
    }
    let joiner = Identity::new(&credentials(&authority, "joiner")).unwrap();
    assert_eq!(call(&joiner, node.listener.ip(), &node.proxy.address, b"in").await.unwrap(), "IN");
    for stream in &mut idle {
        last_words(stream).await;
    }
}

#[tokio::test]
async fn an_oversized_or_unknown_frame_closes_the_link() {
    let (authority, [node]) = cluster(MeshRouting::Direct).await;
    let shown = credentials(&authority, "broken");
    let hello = opening(FORMAT, (0u8, LEDGER, 2u32, node.id, "nowhere:1"));
    for (length, kind) in [(u32::MAX, 0u8), (0, 99)] {
        let good = (1u32, 0u8, 0u8, 2u32, node.id, 42u8);
        let mut stream = connect(&node, &authority, Some(&shown)).await;
        stream.write_all(&[&hello[..], &borsh::to_vec(&good).unwrap()].concat()).await.unwrap();
        assert_eq!(node.receive(1).await[0].payload, [42][..]);

        stream.write_all(&borsh::to_vec(&(length, kind, 0u8, 2u32, node.id)).unwrap()).await.unwrap();
        timeout(PATIENCE / 2, last_words(&mut stream)).await.expect("closed before it fell idle");
    }
    assert_eq!(node.take_messages(), []);
}

#[tokio::test]
async fn the_key_of_the_public_api_does_not_open_the_port() {
    let (authority, [node]) = cluster(MeshRouting::Direct).await;
    let folder = tempfile::tempdir().unwrap();
    credentials(&authority, "valid").save(folder.path()).unwrap();
    for (api, peer) in [(API_FILE, NODE_FILE), (API_KEY_FILE, NODE_KEY_FILE)] {
        std::fs::copy(folder.path().join(api), folder.path().join(peer)).unwrap();
    }
    let stolen = Credentials::load(folder.path()).unwrap();
    let reply = reply_to(&call_opening(FORMAT), &node, &authority, Some(&stolen)).await;
    assert!(reply.contains("UnsupportedCertificate"), "{reply}");
}

#[tokio::test]
async fn a_certificate_can_neither_speak_nor_listen_for_another_node() {
    let (authority, [a, b]) = cluster(MeshRouting::Direct).await;
    let impostor =
        MeshTestNode::start_with(&credentials(&authority, "n3"), LEDGER, 2, MeshRouting::Direct).await;
    impostor.mesh.set_addresses([a.entry()]);
    impostor.fail_to_reach(a.id, &a).await;

    a.mesh.set_addresses([impostor.entry()]);
    a.fail_to_reach(b.id, &impostor).await;
}

#[tokio::test]
async fn a_stranger_loses_its_link_once_its_id_proves_to_be_anothers() {
    let (authority, [a]) = cluster(MeshRouting::Direct).await;
    let stranger = MeshTestNode::start(&authority, LEDGER, 9, MeshRouting::Direct).await;
    stranger.mesh.set_addresses([a.entry()]);
    stranger.reach(&a, REPLICATION).await;
    a.identity.set_names([(stranger.id, "another".to_owned())]);
    // It keeps sending, so that the link cannot close for being idle.
    until("the link closes, and a new one is refused", || {
        stranger.send(&a, REPLICATION, b"still here");
        stranger.mesh.stats().messages_dropped > 0
    })
    .await;
}

#[tokio::test]
async fn a_frame_that_names_another_sender_counts_as_relayed() {
    let (authority, [node]) = cluster(MeshRouting::Direct).await;
    let mut stream = connect(&node, &authority, Some(&credentials(&authority, "n2"))).await;
    stream.write_all(&opening(FORMAT, (0u8, LEDGER, 2u32, node.id, "nowhere:1"))).await.unwrap();
    for (from, relayed) in [(2u32, false), (3, true)] {
        stream.write_all(&borsh::to_vec(&(1u32, 0u8, 0u8, from, node.id, 42u8)).unwrap()).await.unwrap();
        assert_eq!(node.receive(1).await[0].relayed, relayed);
    }
}
