//! Faults after which a group still waits for good, or a process exits without need.

use tollgate_known_bug::known_bug;
use tollgate_topology::ChangeKind;

use crate::cluster::{Cluster, node};
use crate::process::SHARD;

#[test]
fn abandoning_helps_a_group_that_was_in_an_election() {
    let mut cluster = Cluster::form();
    cluster.store("x", ['a', 'a'], "");
    cluster.elect('b', 'c');
    cluster.kill("12");
    cluster.restart('b');
    cluster.heal();
    cluster.run(1.0);
    cluster.abandon();
    known_bug("rival-tails-stop-a-muster", "y is not committed", || cluster.commit("y"));
}

/// Only the learner `d` hears of two starts of `b`, which then comes back on an older disk.
#[test]
fn a_start_without_a_rival_does_not_exit() {
    let mut cluster = Cluster::form();
    cluster.order('a', SHARD, ChangeKind::Move { from: Some(node('c')), to: node('d') });
    cluster.until(|cluster| cluster.processes[&'d'].host.machine(SHARD).is_some());
    cluster.link("ac123 bd");
    let old = cluster.image('b');
    for name in ['b', 'b', 'd'] {
        cluster.restart(name);
        cluster.run(1.0);
    }
    cluster.link("abc123");
    cluster.start('b', old);
    cluster.run(2.0);
    assert!(cluster.exited.is_empty());

    cluster.heal();
    cluster.run(2.0);
    known_bug("lone-start-exits", "b has exited", || assert!(cluster.exited.is_empty(), "b has exited"));
}
