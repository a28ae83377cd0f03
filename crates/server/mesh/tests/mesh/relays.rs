//! Requests across a grid of four: `a b` above `c d`.

use tollgate_mesh::MeshRouting;
use tollgate_topology::Slowness;

use crate::cluster::{MeshTestNode, REPLICATION, REQUEST, cluster, until};

/// Too long to go through both relays.
const LONG: &[u8] = &[7; 4 << 10];

fn relayed(node: &MeshTestNode) -> u64 {
    node.mesh.stats().messages_relayed
}

async fn reach_by(relay: &MeshTestNode, from: &MeshTestNode, to: &MeshTestNode) {
    let before = relayed(relay);
    until("the relay is used", || {
        from.send(to, REQUEST, LONG);
        relayed(relay) > before
    })
    .await;
    from.reach(to, REQUEST).await;
}

#[tokio::test]
async fn requests_take_the_row_and_replication_goes_direct() {
    let (_, [a, b, c, d]) = cluster(MeshRouting::Grid).await;
    a.mesh.send(d.id, 5, REQUEST, |bytes| bytes.extend(LONG));
    let message = d.receive(1).await.remove(0);
    assert_eq!((message.from, message.lane_key, &message.payload[..]), (a.id, 5, LONG));
    assert_eq!((relayed(&b), relayed(&c), d.proxy.connections_from(a.listener.ip())), (1, 0, 0));
    assert_eq!(b.take_messages(), []);

    a.reach(&d, REPLICATION).await;
    assert_eq!((relayed(&b), relayed(&c)), (1, 0));
}

#[tokio::test]
async fn a_short_request_needs_only_one_of_its_relays() {
    for is_first_dead in [true, false] {
        let (_, [a, b, c, d]) = cluster(MeshRouting::Grid).await;
        a.cut_from(&d);
        if is_first_dead { &b } else { &c }.cut_from(&d);
        a.send(&d, REQUEST, b"sent once");
        assert_eq!(&d.receive(1).await[0].payload[..], b"sent once");
    }
}

#[tokio::test]
async fn a_request_that_takes_both_relays_is_delivered_once() {
    let (_, [a, b, c, d]) = cluster(MeshRouting::Grid).await;
    a.send(&d, REQUEST, b"short");
    until("both relay it", || relayed(&b) == 1 && relayed(&c) == 1).await;
    // A link keeps its order, so these arrive after the copies.
    b.send(&d, REQUEST, b"last");
    c.send(&d, REQUEST, b"last");
    let mut senders = Vec::from_iter(d.receive(3).await.iter().map(|message| message.from));
    senders.sort_unstable();
    assert_eq!(senders, [a.id, b.id, c.id]);
}

#[tokio::test]
async fn a_dead_second_hop_is_avoided_until_it_heals() {
    let (_, [a, b, c, d]) = cluster(MeshRouting::Grid).await;
    a.cut_from(&d);
    reach_by(&b, &a, &d).await;
    b.cut_from(&d);
    reach_by(&c, &a, &d).await;

    b.proxy.heal();
    d.proxy.heal();
    a.cut_from(&d);
    a.cut_from(&c);
    reach_by(&b, &a, &d).await;
}

#[tokio::test]
async fn a_slow_relay_is_avoided_until_it_has_recovered_or_the_other_is_dead() {
    let (_, [a, b, c, d]) = cluster(MeshRouting::Grid).await;
    a.cut_from(&d);
    for (slowness_us, relay) in [(10_000, &c), (1_000, &b), (10_000, &c)] {
        b.mesh.set_slowness(Slowness(slowness_us));
        b.reach(&a, REPLICATION).await;
        reach_by(relay, &a, &d).await;
    }
    drop(c);
    reach_by(&b, &a, &d).await;
}

#[tokio::test]
async fn with_both_corners_dead_requests_go_direct() {
    let (_, [a, b, c, d]) = cluster(MeshRouting::Grid).await;
    reach_by(&b, &a, &d).await;
    drop(b);
    a.cut_from(&c);
    a.reach(&d, REQUEST).await;
}

#[tokio::test]
async fn a_relay_that_does_not_know_the_destination_is_avoided() {
    let (_, [a, b, _c, d]) = cluster(MeshRouting::Grid).await;
    b.mesh.set_addresses([a.entry(), b.entry()]);
    a.reach(&d, REQUEST).await;
    assert_eq!(relayed(&b), 0);
}

#[tokio::test]
async fn a_destination_that_does_not_know_the_sender_learns_how_to_reply() {
    let (_, [a, b, c, d]) = cluster(MeshRouting::Grid).await;
    d.mesh.set_addresses([b.entry(), c.entry(), d.entry()]);
    until("a reply arrives", || {
        a.send(&d, REQUEST, b"request");
        d.send(&a, REQUEST, b"reply");
        !a.take_messages().is_empty()
    })
    .await;
}
