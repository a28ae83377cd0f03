//! Faults after which a group still answers wrongly, or waits for good.

use tollgate_known_bug::known_bug;

use crate::cluster::Cluster;
use crate::process::SHARD;

#[test]
fn an_old_disk_and_an_empty_one_hide_nothing_that_a_voter_remembers() {
    let mut cluster = Cluster::form();
    let (old, stored) = (cluster.image('a'), cluster.witnesses[&'1'].records().collect());
    cluster.store("x", ['a', 'b'], "12");
    cluster.start('a', old);
    cluster.start_witness('1', stored);
    cluster.empty_witness('2');
    cluster.only("ac123", "123");
    known_bug("old-and-empty-witnesses", "two histories", || {
        assert!(!cluster.commits_within(5.0, SHARD, "y"));
        cluster.heal();
        cluster.commit("y");
    });
}

#[test]
fn a_group_outlives_two_rival_marks_and_a_restart_of_the_third_witness() {
    let mut cluster = Cluster::form();
    let old = cluster.memory('a');
    cluster.store("x", ['a', 'b'], "1");
    cluster.revert('a', old);
    cluster.store("y", ['a', 'c'], "2");
    cluster.restart_witness('3');
    cluster.heal();
    known_bug("tied-marks", "z is not committed", || cluster.commit("z"));
}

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
