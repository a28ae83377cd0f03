//! Requests across a grid of four: `a b` above `c d`.

use tollgate_mesh::MeshRouting;
use tollgate_topology::Slowness;

use crate::cluster::{MeshTestNode, REPLICATION, REQUEST, cluster, until};

fn relayed(node: &MeshTestNode) -> u64 {
    node.mesh.stats().messages_relayed
}

async fn reach_by(relay: &MeshTestNode, from: &MeshTestNode, to: &MeshTestNode) {
    let before = relayed(relay);
    until("the relay is used", || {
        from.send(to, REQUEST, b"relayed");
        relayed(relay) > before
    })
    .await;
    from.reach(to, REQUEST).await;
}

#[tokio::test]
async fn requests_take_the_row_and_replication_goes_direct() {
    let (_, [a, b, c, d]) = cluster(MeshRouting::Grid).await;
    a.mesh.send(d.id, 5, REQUEST, |bytes| bytes.extend(b"request"));
    let message = d.receive(1).await.remove(0);
    assert_eq!((message.from, message.lane_key, &message.payload[..]), (a.id, 5, &b"request"[..]));
    assert_eq!((relayed(&b), relayed(&c), d.proxy.connections_from(a.listener.ip())), (1, 0, 0));
    assert_eq!(b.take_messages(), []);

    a.reach(&d, REPLICATION).await;
    assert_eq!((relayed(&b), relayed(&c)), (1, 0));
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
async fn a_starved_relay_serves_only_if_there_is_no_direct_link() {
    let (_, [a, b, c, d]) = cluster(MeshRouting::Grid).await;
    drop(c);
    reach_by(&b, &a, &d).await;
    a.mesh.set_lateness(Slowness(500));
    until("the relay is starved", || {
        a.send(&b, REPLICATION, b"quick");
        b.mesh.set_lateness(Slowness(10_000))
    })
    .await;
    b.reach(&a, REPLICATION).await;
    until("the sender has dialled the destination", || {
        a.send(&d, REQUEST, b"request");
        d.proxy.connections_from(a.listener.ip()) > 0
    })
    .await;
    a.cut_from(&d);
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
