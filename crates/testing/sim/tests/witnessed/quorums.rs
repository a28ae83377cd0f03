//! Witnesses that die, restart, forget or retire.

use tollgate_multiraft::WitnessWait;

use crate::cluster::{Cluster, witness};
use crate::process::{Packet, SHARD};

fn wait_of_a(cluster: &Cluster) -> Option<WitnessWait> {
    cluster.status('a', SHARD)?.witnessing?.wait
}

#[test]
fn a_witness_that_has_restarted_counts_again_once_a_roster_names_it() {
    let mut cluster = Cluster::form();
    cluster.restart_witness('1');
    cluster.run(0.5);
    cluster.kill("a2");
    cluster.commit("x");
}

#[test]
fn a_witness_on_an_old_disk_makes_no_quorum_with_one_that_lags() {
    let mut cluster = Cluster::form();
    let (old, stored) = (cluster.image('b'), cluster.witnesses[&'1'].records().collect());
    cluster.store("x", ['a', 'b'], "12");
    cluster.start('b', old);
    cluster.start_witness('1', stored);
    cluster.only("bc13", "13");
    assert!(!cluster.commits_within(5.0, SHARD, "y"));
    cluster.heal();
    cluster.commit("y");
}

#[test]
fn witnesses_that_forget_in_turn_do_not_add_up_to_a_quorum() {
    let mut cluster = Cluster::form();
    let (old, stored) = (cluster.image('b'), Vec::from_iter(cluster.witnesses[&'1'].records()));
    cluster.store("x", ['a', 'b'], "1");
    cluster.start('b', old);
    for name in ['2', '3'] {
        cluster.only("bc123", "123");
        cluster.commit(&name.to_string());
        cluster.run(1.0);
        cluster.start_witness(name, stored.clone());
        cluster.only(&format!("a{name}"), "123");
        cluster.run(0.3);
    }
    assert!(!cluster.is_committed("x"));
}

#[test]
fn a_power_cut_needs_every_witness_and_no_operator() {
    let mut cluster = Cluster::form();
    cluster.commit("x");
    "abc".chars().for_each(|name| cluster.restart(name));
    "12".chars().for_each(|name| cluster.restart_witness(name));
    cluster.kill("3");
    assert!(!cluster.commits_within(3.0, SHARD, "y"));
    assert_eq!(wait_of_a(&cluster), Some(WitnessWait::NoQuorum { silent: vec![witness('3')] }));
    cluster.start_witness('3', Vec::new());
    assert!(cluster.commits_within(2.0, SHARD, "y"));
}

#[test]
fn a_leader_gives_way_only_if_a_follower_reaches_the_witnesses() {
    let mut cluster = Cluster::form();
    cluster.link("abc");
    assert!(!cluster.commits_within(5.0, SHARD, "x"));
    assert_eq!(cluster.leaders(SHARD), ['a']);
    cluster.link("abc b123");
    assert!(cluster.commits_within(2.0, SHARD, "y"));
}

#[test]
fn witnesses_that_are_slow_are_not_said_to_be_no_quorum() {
    let mut cluster = Cluster::form();
    cluster.write('a', SHARD, "x");
    for _ in 0..200 {
        cluster.step();
        for (.., packet) in &mut cluster.in_flight {
            if let Packet::Reply(reply) = packet {
                reply.slots.clear();
            }
        }
    }
    assert_eq!(wait_of_a(&cluster), Some(WitnessWait::Slow));
}

#[test]
fn retired_witnesses_end_the_group() {
    let mut cluster = Cluster::form();
    cluster.witnesses.values_mut().take(2).for_each(|witness| witness.retire());
    cluster.read('a', SHARD);
    cluster.run(0.5);
    assert!(!cluster.commits_within(3.0, SHARD, "x"));
    assert_eq!(cluster.at('a').host.machine(SHARD).unwrap().answered_reads, 0);
    assert_eq!(wait_of_a(&cluster), Some(WitnessWait::Retired));
}

#[test]
fn five_replicas_outlive_two_zones_and_a_restart() {
    let mut cluster = Cluster::form_with(5, Default::default());
    cluster.kill("a1b2");
    cluster.restart('c');
    assert!(cluster.commits_within(2.0, SHARD, "x"));
}

#[test]
fn an_old_disk_and_an_empty_one_hide_nothing() {
    let mut cluster = Cluster::form();
    let (old, stored) = (cluster.image('a'), cluster.witnesses[&'1'].records().collect());
    cluster.store("x", ['a', 'b'], "12");
    cluster.start('a', old);
    cluster.start_witness('1', stored);
    cluster.empty_witness('2');
    cluster.only("ac123", "123");
    assert!(!cluster.commits_within(5.0, SHARD, "y"));
    cluster.heal();
    assert!(!cluster.commits_within(5.0, SHARD, "y"), "every voter may have forgotten");
    cluster.kill("12");
    cluster.run(0.1);
    cluster.abandon();
    cluster.commit("y");
}
