//! A fenced replica votes for logs behind its own, so its fence must not outlast what it lacked.

use tollgate_topology::ChangeKind;

use crate::cluster::{Cluster, node};
use crate::process::SHARD;

/// `c` is fenced at f. Between two ticks it gets f and x, and a request for its vote from `b`, which lacks x.
#[test]
fn a_fence_ends_with_the_append_that_reaches_it() {
    let mut cluster = Cluster::form();
    cluster.only("ab123 c123", "123");
    cluster.commit("f");
    cluster.order('a', SHARD, ChangeKind::Lead(node('b')));
    let mut handover = Vec::new();
    for _ in 0..200 {
        cluster.step();
        handover.extend(cluster.hold_back("MsgTimeoutNow"));
    }
    cluster.in_flight.push(handover.pop().unwrap());
    cluster.until(|cluster| cluster.carries("MsgRequestVote "));
    let requests = cluster.hold_back("MsgRequestVote ");

    let witnesses = cluster.witnesses.clone();
    cluster.only("a123 c123", "123");
    cluster.write('a', SHARD, "x");
    cluster.run(0.05);
    cluster.link("ac123 bc");
    cluster.in_flight = std::mem::take(&mut cluster.stopped);
    cluster.in_flight = [cluster.hold_back("entries {"), requests].concat();
    cluster.step();
    cluster.links.as_mut().unwrap().remove(&('a', 'c'));
    cluster.until(|cluster| cluster.is_committed("x"));

    cluster.witnesses = witnesses;
    cluster.only("bc123", "123");
    cluster.commit("y");
}
