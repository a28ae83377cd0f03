//! Messages between two nodes.

use std::{thread, time::Duration};

use tokio::time::sleep;
use tollgate_mesh::{LinkFault, MAX_MESSAGE_BYTES, MeshMessage, MeshRouting, call};
use tollgate_payment::LedgerId;
use tollgate_pki::Identity;
use tollgate_topology::{Membership, NodeId};

use crate::cluster::{LAZY, LEDGER, MeshTestNode, REPLICATION, REQUEST, cluster, credentials, until};

#[tokio::test]
async fn a_batch_is_one_packet_and_replies_use_the_same_link() {
    let (_, [a, b]) = cluster(MeshRouting::Auto).await;
    let mut batch = a.mesh.batch();
    for lane_key in 0..100 {
        batch.send(b.id, lane_key, [LAZY, REQUEST][usize::from(lane_key % 2)], |bytes| bytes.push(lane_key));
    }
    drop(batch);
    let sent = (0..100).map(|lane_key| MeshMessage {
        from: a.id,
        relayed: false,
        is_hurried: false,
        lane_key,
        payload: vec![lane_key].into(),
    });
    assert_eq!(b.receive(100).await, sent.collect::<Vec<_>>());
    assert_eq!(a.mesh.stats().packets_sent, 1);

    b.send(&a, LAZY, b"");
    assert_eq!(a.receive(1).await[0].from, b.id);
    assert_eq!(a.proxy.connections_from(b.listener.ip()), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_message_from_many_threads_is_left_in_an_outbox() {
    let (_, [a, b]) = cluster(MeshRouting::Auto).await;
    a.reach(&b, REQUEST).await;
    thread::scope(|scope| {
        for options in [LAZY, REQUEST, REPLICATION] {
            let (a, b) = (&a, &b);
            scope.spawn(move || (0..20_000).for_each(|_| a.send(b, options, b"busy")));
        }
    });
    let mut received = 0;
    until("all arrive", || {
        received += b.take_messages().iter().filter(|got| got.payload == "busy").count();
        received == 60_000
    })
    .await;
}

#[tokio::test]
async fn the_longest_message_arrives_and_a_longer_one_is_dropped() {
    let (_, [a, b]) = cluster(MeshRouting::Direct).await;
    let payload: Vec<u8> = (0..=MAX_MESSAGE_BYTES).map(|index| (index % 251) as u8).collect();
    a.send(&b, REPLICATION, &payload);
    a.send(&b, REPLICATION, &payload[1..]);
    assert!(b.receive(1).await[0].payload == payload[1..]);
    assert_eq!(a.mesh.stats().messages_dropped, 1);
}

#[tokio::test]
async fn crossed_dials_lose_nothing_and_leave_one_link() {
    let (_, [a, b]) = cluster(MeshRouting::Direct).await;
    // With no host name to look up on another thread, both dials begin before either can finish.
    let peer_table = [&a, &b].map(|node| (node.id, node.proxy.address.replace("localhost", "127.0.0.1")));
    a.mesh.set_addresses(peer_table.clone());
    b.mesh.set_addresses(peer_table);
    a.send(&b, REPLICATION, b"to b");
    b.send(&a, REPLICATION, b"to a");
    assert_eq!(a.receive(1).await[0].payload, "to a");
    assert_eq!(b.receive(1).await[0].payload, "to b");
    assert!(a.proxy.connections_from(b.listener.ip()) > 0 && b.proxy.connections_from(a.listener.ip()) > 0);
    until("one link is left", || a.links_up() == 1 && b.links_up() == 1).await;
    a.reach(&b, REPLICATION).await;
    b.reach(&a, REPLICATION).await;
}

#[tokio::test]
async fn neither_of_two_processes_of_one_node_is_left_deaf() {
    let (authority, [a, b]) = cluster(MeshRouting::Direct).await;
    b.reach(&a, REPLICATION).await;
    let twin = MeshTestNode::start(&authority, LEDGER, 2, MeshRouting::Direct).await;
    twin.mesh.set_addresses([a.entry()]);
    twin.reach(&a, REPLICATION).await;
    until("the first is written to again", || {
        [&b, &twin].iter().for_each(|it| it.send(&a, REPLICATION, b""));
        a.send(&b, REPLICATION, b"");
        !b.take_messages().is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_silent_link_is_closed_and_dialled_again() {
    let (_, [a, b]) = cluster(MeshRouting::Direct).await;
    a.reach(&b, REPLICATION).await;
    a.cut_from(&b);
    a.send(&b, LAZY, b"lost");
    until("the link is given up", || a.links_up() == 0).await;
    a.fail_to_reach(b.id, &b).await;

    b.proxy.heal();
    a.reach(&b, REPLICATION).await;
    // The other end never saw the old link die, and must not go on writing to it.
    b.send(&a, REPLICATION, b"reply");
    assert_eq!(a.receive(1).await[0].payload, "reply");
}

#[tokio::test]
async fn a_receiver_that_keeps_its_messages_holds_the_sender_back() {
    let (_, [a, b]) = cluster(MeshRouting::Direct).await;
    let payload = vec![0; 1 << 20];
    for _ in 0..200 {
        a.send(&b, REPLICATION, &payload);
        sleep(Duration::from_millis(2)).await;
    }
    sleep(Duration::from_millis(2_500)).await;
    assert!(b.mesh.stats().bytes_received <= 64 << 20);
    assert!(a.mesh.stats().messages_dropped > 0);

    // The link outlived the stall, so every message that was queued arrives.
    until("the rest arrive", || {
        b.take_messages();
        b.mesh.stats().messages_received == a.mesh.stats().messages_sent
    })
    .await;
}

/// The sender and the proxy share one thread and one timer, so on any machine it sends 16 times what the link carries.
#[tokio::test]
async fn on_a_narrow_link_a_small_message_overtakes_other_traffic() {
    const PIECES: usize = 128;
    let (_, [a, b]) = cluster(MeshRouting::Direct).await;
    b.proxy.narrow();
    a.reach(&b, REPLICATION).await;
    for _ in 0..PIECES {
        a.mesh.send(b.id, 1, REPLICATION, |bytes| bytes.extend([0; 64 << 10]));
        sleep(Duration::from_millis(1)).await;
    }
    a.mesh.send(b.id, 2, REPLICATION, |bytes| bytes.extend(b"heartbeat"));
    let mut lane_keys = Vec::new();
    until("the small one arrives", || {
        lane_keys.extend(b.take_messages().iter().map(|got| got.lane_key));
        lane_keys.contains(&2)
    })
    .await;
    let ahead = lane_keys.iter().take_while(|&&key| key != 2).filter(|&&key| key == 1).count();
    assert!(ahead < PIECES / 4, "{ahead} pieces came first");
}

fn probe(node: &MeshTestNode, partners: &[NodeId]) -> LinkFault {
    node.mesh.probe_links(node.id, &[&Membership::founding(partners.iter().copied().chain([node.id]))])
}

#[tokio::test]
async fn a_node_finds_its_link_bad_while_that_is_full() {
    let (_, [a, b, c]) = cluster(MeshRouting::Direct).await;
    b.proxy.narrow();
    a.reach(&b, REPLICATION).await;
    assert_eq!(probe(&a, &[b.id]), LinkFault::None);
    until("the link counts as bad", || {
        let is_bad = probe(&a, &[b.id]) == LinkFault::Own;
        a.send(&b, REPLICATION, &vec![0; 1 << 20]);
        b.take_messages();
        is_bad
    })
    .await;
    assert_eq!(probe(&a, &[b.id, c.id]), LinkFault::None, "one bad link may be the fault of its other end");
    until("the partner hears of it", || {
        probe(&a, &[b.id]);
        probe(&b, &[a.id]) == LinkFault::Shared
    })
    .await;
    until("the link counts as good", || probe(&a, &[b.id]) == LinkFault::None).await;
}

#[tokio::test]
async fn a_stranger_is_answered_at_the_address_that_it_gave() {
    let (authority, [a]) = cluster(MeshRouting::Direct).await;
    let stranger = MeshTestNode::start(&authority, LEDGER, 9, MeshRouting::Direct).await;
    a.fail_to_reach(stranger.id, &stranger).await;
    stranger.mesh.set_addresses([a.entry()]);
    stranger.reach(&a, REPLICATION).await;

    a.mesh.set_addresses([a.entry()]);
    assert_eq!(a.mesh.newcomers(), [stranger.entry().1]);
    a.proxy.cut(stranger.listener.ip());
    a.reach(&stranger, REPLICATION).await;
}

#[tokio::test]
async fn another_node_or_ledger_at_the_address_hears_nothing() {
    let (authority, [a, b]) = cluster(MeshRouting::Direct).await;
    let foreign = MeshTestNode::start(&authority, LedgerId([8; 16]), 4, MeshRouting::Direct).await;
    a.mesh.set_addresses([(NodeId(3), b.proxy.address.clone()), foreign.entry()]);
    a.fail_to_reach(foreign.id, &foreign).await;
    a.fail_to_reach(NodeId(3), &b).await;
    assert_eq!((a.links_up(), b.links_up(), foreign.links_up()), (0, 0, 0));
}

#[tokio::test]
async fn a_node_that_moves_is_found_at_its_new_address() {
    let (authority, [a, b]) = cluster(MeshRouting::Direct).await;
    a.reach(&b, REPLICATION).await;
    // Started first, or it might be given the very port that the old one frees.
    let moved = MeshTestNode::start(&authority, LEDGER, 2, MeshRouting::Direct).await;
    drop(b);
    until("the link closes", || a.links_up() == 0).await;
    let b = moved;
    a.fail_to_reach(b.id, &b).await;
    a.mesh.set_addresses([a.entry(), b.entry()]);
    a.reach(&b, REPLICATION).await;
}

#[tokio::test]
async fn a_call_needs_only_a_certificate() {
    let (authority, [a]) = cluster(MeshRouting::Direct).await;
    let joiner = Identity::new(&credentials(&authority, "joiner")).unwrap();
    let from = [127, 77, 0, 9].into();
    assert_eq!(call(&joiner, from, &a.proxy.address, b"join").await.unwrap(), "JOIN");
    assert_eq!(a.proxy.connections_from(from), 1);
}

#[tokio::test]
async fn a_node_that_moves_just_after_it_was_dialled_is_reached_by_its_own_link() {
    let (authority, [a, hung]) = cluster(MeshRouting::Direct).await;
    let moved = MeshTestNode::start(&authority, LEDGER, 2, MeshRouting::Direct).await;
    moved.mesh.set_addresses([a.entry()]);
    a.reach(&hung, REPLICATION).await;
    hung.proxy.cut(a.listener.ip());
    until("a reply gets through", || {
        moved.send(&a, REPLICATION, b"request");
        a.send(&moved, REPLICATION, b"answer");
        !moved.take_messages().is_empty()
    })
    .await;
}
