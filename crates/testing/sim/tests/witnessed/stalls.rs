//! Faults that have long ended, and whose traces must not stop a group when a zone dies later.

use crate::cluster::Cluster;
use crate::process::{Packet, SHARD};

#[test]
fn a_late_reply_of_a_witness_does_not_bring_its_ended_start_back_into_the_roster() {
    let mut cluster = Cluster::form();
    let is_reply = |it: &(char, char, Packet)| (it.0, it.1) == ('1', 'a');
    cluster.until(|cluster| cluster.in_flight.iter().any(is_reply));
    let late = Vec::from_iter(cluster.in_flight.extract_if(.., |it| is_reply(it)));
    cluster.restart_witness('1');
    cluster.run(1.0);
    cluster.kill("2");
    cluster.commit("x");
    for _ in 0..20 {
        cluster.in_flight.extend(late.clone());
        cluster.step();
    }
    cluster.commit("y");
}

#[test]
fn a_follower_that_is_reverted_to_a_long_tail_catches_up() {
    let mut cluster = Cluster::form();
    for word in ["p", "q", "r"] {
        cluster.only("a123", "123");
        cluster.write('a', SHARD, word);
        cluster.run(0.05);
    }
    let old = cluster.memory('a');
    cluster.elect('b', 'c');
    cluster.heal();
    cluster.run(1.0);
    cluster.only("bc123", "123");
    cluster.commit("x");
    cluster.revert('a', old);
    cluster.heal();
    cluster.run(3.0);
    cluster.kill("c3");
    cluster.commit("y");
}

/// `c` wins a term with a vote that `b` then forgets. It is down while the witnesses change.
fn c_misses_a_change_with_an_unsealed_term(witnesses: &str) -> Cluster {
    let mut cluster = Cluster::form();
    let old = cluster.image('b');
    (0..3).for_each(|_| cluster.elect('c', 'b'));
    let c = cluster.image('c');
    cluster.kill("c");
    cluster.start('b', old);
    cluster.in_flight.clear();
    cluster.heal();
    cluster.commit("x");
    cluster.order_witnesses(cluster.leaders(SHARD)[0], SHARD, witnesses);
    cluster.run(1.0);
    cluster.witnesses.retain(|&name, _| witnesses.contains(name));
    cluster.start('c', c);
    cluster
}

#[test]
fn a_replica_that_missed_the_replacement_of_a_witness_votes_for_the_holder() {
    let mut cluster = c_misses_a_change_with_an_unsealed_term("423");
    cluster.kill("b3");
    cluster.commit("y");
}

#[test]
fn a_replica_whose_witnesses_are_gone_does_not_bind_its_restarted_partners() {
    let mut cluster = c_misses_a_change_with_an_unsealed_term("456");
    "ab".chars().for_each(|name| cluster.restart(name));
    cluster.commit("y");
}

#[test]
fn no_roster_waits_in_the_log_while_its_spares_die() {
    let mut cluster = Cluster::form();
    cluster.offer_spares("45");
    cluster.link("abc345");
    cluster.run(5.0);
    cluster.kill("45");
    cluster.run(1.0);
    cluster.heal();
    cluster.commit("x");
}

#[test]
fn a_follower_does_not_ignore_a_leader_whose_clock_has_gone_back() {
    let mut cluster = Cluster::form();
    let old = cluster.memory('a');
    cluster.run(30.0);
    cluster.restart('c');
    cluster.revert('a', old);
    cluster.run(3.0);
    cluster.kill("c3");
    cluster.commit("x");
}
