//! Faults after which a group still waits for good, or goes on with another history.

use tollgate_known_bug::known_bug;

use crate::cluster::Cluster;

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

#[test]
fn a_lone_replica_on_an_old_disk_does_not_pass_its_own_muster() {
    let mut cluster = Cluster::form_with(1, Default::default());
    let old = cluster.image('a');
    cluster.only("a12", "12");
    cluster.commit("x");
    cluster.start('a', old);
    cluster.kill("12");
    cluster.in_flight.clear();
    cluster.heal();
    cluster.abandon();
    known_bug("a-muster-of-nobody", "two histories", || {
        _ = cluster.commits_within(5.0, crate::process::SHARD, "y")
    });
}
