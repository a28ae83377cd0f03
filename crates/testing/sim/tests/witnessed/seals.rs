//! A new leader and an old one, between whom a replica has forgotten.

use crate::cluster::Cluster;
use crate::process::SHARD;

/// `a` and `b` sync x, whose mark reaches only `marked`. Then `b` forgets that, and elects `c`.
fn c_wins_without_x(marked: &str) -> Cluster {
    let mut cluster = Cluster::form();
    let old = cluster.image('b');
    cluster.store("x", ['a', 'b'], marked);
    cluster.start('b', old);
    cluster.elect('c', 'b');
    cluster
}

/// The same, after which `a` commits x, and loses its commit index in a crash.
fn x_is_committed_behind_c() -> Cluster {
    let mut cluster = c_wins_without_x("");
    cluster.only("a123", "123");
    cluster.until(|cluster| cluster.is_committed("x"));
    cluster.restart('a');
    cluster
}

#[test]
fn a_majority_commits_nothing_without_two_witnesses() {
    assert!(!c_wins_without_x("1").is_committed("x"));
}

#[test]
fn the_bounds_of_a_mark_count_its_unapplied_entries() {
    assert_eq!(c_wins_without_x("1").mark('1', SHARD).unwrap().bounds.serial, 1);
}

#[test]
fn an_entry_that_only_a_dead_leader_has_is_not_marked() {
    let mut cluster = Cluster::form();
    cluster.store("x", ['a', 'a'], "123");
    cluster.kill("a");
    cluster.heal();
    cluster.commit("y");
}

#[test]
fn an_unsealed_leader_does_not_replace_the_last_copy() {
    let mut cluster = x_is_committed_behind_c();
    cluster.only("abc123", "");
    cluster.run(0.8);
    cluster.heal();
    cluster.commit("y");
}

#[test]
fn the_loser_votes_for_the_holder_though_its_own_log_is_newer() {
    let mut cluster = x_is_committed_behind_c();
    cluster.kill("b");
    cluster.restart('c');
    cluster.heal();
    cluster.commit("y");
}

#[test]
fn a_seal_shuts_out_the_old_leader() {
    let mut cluster = c_wins_without_x("");
    cluster.seal('c', "23");
    cluster.only("a123", "123");
    cluster.run(0.5);
    assert!(!cluster.is_committed("x"));
}

#[test]
fn a_seal_shuts_out_a_rival_of_the_same_term() {
    let mut cluster = Cluster::form();
    let old = cluster.image('b');
    cluster.elect('a', 'b');
    cluster.start('b', old);
    cluster.elect('c', 'b');
    assert_eq!(cluster.term('a'), cluster.term('c'));
    cluster.seal('c', "23");
    cluster.only("a123", "123");
    cluster.run(0.3);
    assert!(!cluster.has_won('a'));
}

#[test]
fn a_mark_on_one_witness_is_buried_before_its_entry_is_replaced() {
    let mut cluster = c_wins_without_x("1");
    cluster.seal('c', "23");
    cluster.only("abc", "");
    cluster.run(0.4);
    cluster.kill("3");
    "abc".chars().for_each(|name| cluster.restart(name));
    cluster.heal();
    cluster.commit("y");
}

#[test]
fn a_buried_mark_does_not_rise_again_to_tie_with_a_later_one() {
    let mut cluster = Cluster::form();
    let old = cluster.image('b');
    cluster.store("x", ['a', 'b'], "1");
    cluster.elect('a', 'b');
    cluster.elect('a', 'b');
    cluster.start('b', old);
    cluster.elect('c', 'b');
    cluster.seal('c', "23");
    let sealed = cluster.count('2');
    // `a` reads its own mark, and then the seal. Its next mark reaches one witness, and that of `c` another.
    cluster.only("a1", "1");
    cluster.run(0.15);
    cluster.only("a12", "12");
    cluster.until(|cluster| cluster.count('1') == sealed);
    cluster.only("a12", "1");
    cluster.until(|cluster| cluster.count('1') == sealed + 1);
    cluster.only("bc2", "2");
    cluster.until(|cluster| cluster.count('2') == sealed + 1);
    cluster.restart_witness('3');
    cluster.heal();
    cluster.commit("y");
}

#[test]
fn a_deposed_leader_answers_no_read_with_a_forgetful_follower() {
    let mut cluster = Cluster::form();
    cluster.read('a', SHARD);
    cluster.until(|cluster| cluster.at('a').host.machine(SHARD).unwrap().answered_reads == 1);
    let old = cluster.memory('b');
    cluster.only("bc123", "123");
    cluster.commit("x");
    cluster.revert('b', old);
    cluster.in_flight.clear();
    cluster.only("ab", "");
    cluster.read('a', SHARD);
    cluster.run(0.3);
    cluster.only("ab123", "123");
    cluster.until(|cluster| !cluster.has_won('a'));
}
