//! Witnesses that an operator declares gone for good.

use tollgate_multiraft::WitnessWait;

use crate::cluster::{Cluster, node, witness};
use crate::process::SHARD;

#[test]
fn two_witnesses_with_their_disks_need_only_a_majority_of_the_voters() {
    let mut cluster = Cluster::form();
    cluster.kill("c3");
    for word in ["x", "y"] {
        cluster.restart_witness('2');
        assert!(!cluster.commits_within(3.0, SHARD, word), "no statement covers this start");
        cluster.abandon();
        cluster.commit(word);
    }
}

#[test]
fn a_sole_witness_that_missed_a_mark_waits_for_every_voter() {
    let mut cluster = Cluster::form();
    let old = cluster.image('b');
    cluster.store("x", ['a', 'b'], "12");
    cluster.start('b', old);
    cluster.kill("12");
    cluster.only("bc3", "3");
    cluster.abandon();
    assert!(!cluster.commits_within(5.0, SHARD, "y"));
    let waits = ['b', 'c'].map(|name| cluster.status(name, SHARD)?.witnessing?.wait);
    assert!(waits.contains(&Some(WitnessWait::Voters(vec![node('a')]))));
    cluster.heal();
    cluster.commit("y");

    cluster.offer_spares("45");
    cluster.run(3.5);
    cluster.kill("a3");
    cluster.commit("z");
}

#[test]
fn a_deposed_leader_does_not_go_on_at_a_sole_witness() {
    let mut cluster = Cluster::form();
    let old = cluster.memory('b');
    cluster.only("bc12", "12");
    cluster.commit("x");
    cluster.kill("12");
    cluster.revert('b', old);
    cluster.in_flight.clear();
    cluster.only("ab3", "3");
    cluster.abandon();
    assert!(!cluster.commits_within(5.0, SHARD, "y"));
    cluster.heal();
    cluster.commit("y");
}

#[test]
fn the_statement_ends_when_an_abandoned_witness_answers() {
    let mut cluster = Cluster::form();
    cluster.kill("12");
    cluster.run(0.1);
    cluster.abandon();
    cluster.commit("x");
    cluster.start_witness('1', Vec::new());
    cluster.run(1.0);
    cluster.kill("1");
    assert!(!cluster.commits_within(5.0, SHARD, "y"));
}

#[test]
fn a_power_cut_that_empties_a_witness_needs_only_the_word_that_no_disk_went_back() {
    let mut cluster = Cluster::form();
    cluster.commit("x");
    "abc".chars().for_each(|name| cluster.restart(name));
    "12".chars().for_each(|name| cluster.restart_witness(name));
    cluster.empty_witness('3');
    assert!(!cluster.commits_within(5.0, SHARD, "y"));
    let wait = cluster.status('a', SHARD).unwrap().witnessing.unwrap().wait;
    assert_eq!(wait, Some(WitnessWait::NewDisks(vec![witness('3')])));
    cluster.kill("c");
    cluster.abandon();
    cluster.commit("y");
    cluster.run(0.5);
    cluster.kill("1");
    cluster.commit("z");
}

#[test]
fn that_word_also_decides_between_rival_marks_after_the_third_witness_has_restarted() {
    let mut cluster = Cluster::form();
    let old = cluster.memory('a');
    cluster.store("x", ['a', 'b'], "1");
    cluster.revert('a', old);
    cluster.store("y", ['a', 'c'], "2");
    cluster.restart_witness('3');
    cluster.heal();
    assert!(
        !cluster.commits_within(5.0, SHARD, "z"),
        "the third disk may be old, and may have chosen either"
    );
    cluster.abandon();
    cluster.commit("z");
}

#[test]
fn the_lost_disk_is_reported_even_if_the_next_roster_is_in_the_log_and_in_reach() {
    let mut cluster = Cluster::form();
    cluster.unmarkable = "123".into();
    cluster.order_witnesses('a', SHARD, "456");
    cluster.run(0.5);
    cluster.restart_witness('1');
    cluster.empty_witness('2');
    cluster.heal();
    cluster.run(5.0);
    for name in "abc".chars() {
        let wait = cluster.status(name, SHARD).unwrap().witnessing.unwrap().wait;
        assert_eq!(wait, Some(WitnessWait::NewDisks(vec![witness('2')])));
    }
    cluster.abandon();
    cluster.commit("x");
}

#[test]
fn the_lost_disk_is_reported_even_if_every_log_has_forgotten_its_roster() {
    let mut cluster = Cluster::form();
    let old = ['a', 'b', 'c'].map(|name| (name, cluster.image(name)));
    cluster.order_witnesses('a', SHARD, "124");
    cluster.run(1.0);
    cluster.commit("x");
    cluster.restart_witness('1');
    cluster.empty_witness('4');
    old.into_iter().for_each(|(name, image)| cluster.start(name, image));
    assert!(!cluster.commits_within(10.0, SHARD, "y"));
    for name in "abc".chars() {
        let wait = cluster.status(name, SHARD).unwrap().witnessing.unwrap().wait;
        assert_eq!(wait, Some(WitnessWait::NewDisks(vec![witness('4')])));
    }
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
    assert!(!cluster.commits_within(5.0, SHARD, "y"));
    assert_eq!(cluster.status('a', SHARD).unwrap().witnessing.unwrap().wait, Some(WitnessWait::OnlyVoter));
}

#[test]
fn an_old_leaders_tail_stops_no_muster_once_its_successor_has_served() {
    let mut cluster = Cluster::form();
    cluster.store("x", ['a', 'a'], "");
    cluster.elect('b', 'c');
    cluster.only("bc123", "12");
    cluster.until(|cluster| cluster.leaders(SHARD).contains(&'b'));
    cluster.store("w", ['b', 'c'], "");
    cluster.kill("12");
    "abc".chars().for_each(|name| cluster.restart(name));
    cluster.heal();
    cluster.run(1.0);
    cluster.abandon();
    cluster.commit("y");
}
