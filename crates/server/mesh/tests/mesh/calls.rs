//! Calls keep their connections, and are none the worse for it.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use futures::{FutureExt, future::join_all};
use tokio::{net::TcpListener, time::timeout};
use tollgate_mesh::{Caller, Channel, ChannelReader, MeshRouting, Messages};
use tollgate_pki::{Authority, Identity};

use crate::cluster::{MeshTestNode, cluster, credentials};

fn caller(node: &MeshTestNode) -> Caller {
    Caller::new(node.identity.clone(), node.listener.ip())
}

#[tokio::test]
async fn calls_share_a_connection_and_an_abandoned_one_leaves_its_answer_to_nobody() {
    let (_, [a, b]) = cluster(MeshRouting::Direct).await;
    let (caller, address) = (caller(&a), &b.proxy.address);
    for word in ["one", "two", "three"].repeat(10) {
        assert_eq!(caller.call(address, word.as_bytes()).await.unwrap(), word.to_uppercase());
    }
    assert_eq!(b.proxy.connections_from(a.listener.ip()), 1);
    assert!(caller.call(address, b"abandoned").now_or_never().is_none());
    assert_eq!(caller.call(address, b"next").await.unwrap(), "NEXT");
}

#[tokio::test]
async fn a_revocation_at_either_end_stops_calls_on_a_kept_connection_until_there_is_a_new_certificate() {
    for is_caller_revoked in [true, false] {
        let (authority, [a, b]) = cluster(MeshRouting::Direct).await;
        let (caller, address) = (caller(&a), &b.proxy.address);
        caller.call(address, b"before").await.unwrap();
        let (judge, revoked) = if is_caller_revoked { (&b, &a) } else { (&a, &b) };
        judge.identity.revoke([revoked.identity.certificate().serial]);
        let error = caller.call(address, b"after").await.unwrap_err();
        assert!(error.to_string().contains("is revoked"), "{error}");

        revoked.identity.replace(&credentials(&authority, &revoked.identity.certificate().name)).unwrap();
        assert_eq!(caller.call(address, b"renewed").await.unwrap(), "RENEWED");
    }
}

#[tokio::test]
async fn kept_connections_that_have_died_in_silence_fail_no_call() {
    let (_, [a, b]) = cluster(MeshRouting::Direct).await;
    let (caller, address, source) = (caller(&a), &b.proxy.address, a.listener.ip());
    assert!(join_all((0..4).map(|_| caller.call(address, b""))).await.iter().all(Result::is_ok));
    b.proxy.cut(source);
    // The proxy's tasks must see the cut.
    assert!(timeout(Duration::from_millis(100), caller.call(address, b"")).await.is_err());
    b.proxy.heal();
    assert_eq!(caller.call(address, b"healed").await.unwrap(), "HEALED");
}

#[tokio::test]
async fn questions_to_a_witness_share_a_channel_until_it_is_closed_or_revoked() {
    const CLOSING: u32 = 20;
    let (authority, expires) =
        (Authority::generate().unwrap(), SystemTime::now() + Duration::from_secs(3600));
    let witness = Identity::new(&authority.issue_witness("w", &[], expires).unwrap()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, dials) = (listener.local_addr().unwrap().to_string(), Arc::new(AtomicUsize::new(0)));
    let count = dials.clone();
    let double = |reader: ChannelReader| {
        let channel = reader.channel.clone();
        reader.run(Duration::ZERO, move |number: u32| {
            channel.answer(&Messages::of(&(2 * number)));
            if number == CLOSING { Err(std::io::Error::other("enough")) } else { Ok(()) }
        })
    };
    let note_dial = move |()| {
        count.fetch_add(1, Relaxed);
        None
    };
    let _port = Channel::listen(witness, listener, note_dial, double).unwrap();
    let node = Identity::new(&credentials(&authority, "n")).unwrap();
    let caller = Caller::new(node.clone(), IpAddr::from([0; 4]));
    for number in 0..2 * CLOSING {
        assert_eq!(caller.ask_witness::<u32>(&address, &(), &number).await.unwrap(), 2 * number);
    }
    assert_eq!(dials.load(Relaxed), 2);
    node.revoke(["w".to_owned()]);
    assert!(caller.ask_witness::<u32>(&address, &(), &0u32).await.is_err());
}
