//! Faults after which a group still waits for good.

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
