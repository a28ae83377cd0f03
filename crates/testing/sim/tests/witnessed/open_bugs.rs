//! Faults after which a group still waits.

use tollgate_known_bug::known_bug;

use crate::cluster::Cluster;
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

#[test]
fn a_witness_may_restart_beside_one_that_is_down() {
    let mut cluster = Cluster::form();
    cluster.kill("2");
    cluster.commit("x");
    cluster.restart_witness('1');
    known_bug("witness-restarts-at-a-bad-time", "y is not committed", || cluster.commit("y"));
}

#[test]
fn a_witness_may_restart_beside_rival_marks() {
    let mut cluster = Cluster::form();
    let old = cluster.memory('a');
    cluster.store("x", ['a', 'b'], "1");
    cluster.revert('a', old);
    cluster.store("y", ['a', 'c'], "2");
    cluster.restart_witness('3');
    cluster.heal();
    known_bug("witness-restarts-at-a-bad-time", "z is not committed", || cluster.commit("z"));
}

/// No cure for those two may break this. The machine was copied with its memory while the witness was stopped.
#[test]
fn a_witness_that_starts_on_a_reverted_machine_counts_as_restarted() {
    let mut cluster = Cluster::form();
    let (old, stopped) = (cluster.image('b'), cluster.witnesses[&'1'].clone());
    cluster.store("x", ['a', 'b'], "12");
    cluster.start('b', old);
    cluster.witnesses.insert('1', stopped);
    cluster.restart_witness('1');
    cluster.restart('c');
    cluster.only("bc13", "13");
    assert!(!cluster.commits_within(10.0, SHARD, "y"));
}

#[test]
fn a_voter_that_reaches_no_witness_binds_no_restarted_partner() {
    let mut cluster = Cluster::form();
    cluster.store("x", ['a', 'a'], "");
    cluster.restart('a');
    cluster.restart('b');
    cluster.only("abc bc123", "123");
    known_bug("cut-off-voter-binds-a-partner", "y is not committed", || cluster.commit("y"));
}

/// No cure for that may break this. `b` and `c` hear just the same.
#[test]
fn that_voter_may_be_the_last_holder_of_an_ack() {
    let mut cluster = Cluster::form();
    let (old, witnesses) = (cluster.image('b'), cluster.witnesses.clone());
    cluster.store("x", ['a', 'b'], "12");
    cluster.start('b', old);
    cluster.witnesses = witnesses;
    cluster.restart('a');
    cluster.only("abc bc123", "123");
    assert!(!cluster.commits_within(10.0, SHARD, "y"));
}
