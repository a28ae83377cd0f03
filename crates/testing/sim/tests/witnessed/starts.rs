//! Nodes that start on sound, damaged and old disks.

use tollgate_multiraft::WitnessWait;
use tollgate_topology::ChangeKind;

use crate::cluster::{Cluster, node};
use crate::process::SHARD;

#[test]
fn a_restart_beside_a_dead_zone_takes_under_two_seconds() {
    for name in ['a', 'b'] {
        let mut cluster = Cluster::form();
        cluster.kill("c3");
        cluster.restart(name);
        assert!(!cluster.status(name, SHARD).unwrap().has_caught_up);
        assert!(cluster.commits_within(2.0, SHARD, "x"));
        cluster.until(|cluster| cluster.status(name, SHARD).unwrap().has_caught_up);
    }
}

#[test]
fn a_damaged_replica_waits_for_no_dead_partner() {
    let mut cluster = Cluster::form();
    cluster.commit("x");
    cluster.kill("c3");
    cluster.at('a').disk.drive.borrow_mut().drop_replica(SHARD, false);
    cluster.restart('a');
    assert!(cluster.commits_within(3.0, SHARD, "y"));
}

#[test]
fn a_holder_in_reach_makes_up_for_a_reverted_witness() {
    let mut cluster = Cluster::form();
    let (old, witness) = (cluster.image('a'), cluster.witnesses[&'1'].clone());
    cluster.store("x", ['a', 'b'], "12");
    cluster.start('a', old);
    cluster.witnesses.insert('1', witness);
    cluster.only("abc ac13", "13");
    assert!(!cluster.commits_within(5.0, SHARD, "y"));
    cluster.only("abc13", "13");
    cluster.commit("y");
}

#[test]
fn a_group_whose_disks_have_all_gone_back_refuses_until_a_holder_returns() {
    let mut cluster = Cluster::form();
    let old = ['a', 'b', 'c'].map(|name| (name, cluster.image(name)));
    cluster.commit("x");
    let (holder, lost) = (cluster.image('b'), cluster.mark('1', SHARD).unwrap().position);
    for (name, image) in old {
        cluster.start(name, image);
    }
    assert!(!cluster.commits_within(10.0, SHARD, "y"));
    let status = cluster.status('a', SHARD).unwrap();
    assert_eq!(
        (status.has_caught_up, status.witnessing.unwrap().wait),
        (false, Some(WitnessWait::Lacks(lost)))
    );
    cluster.start('b', holder);
    cluster.commit("y");
}

#[test]
fn the_earlier_twin_exits() {
    let mut cluster = Cluster::form();
    cluster.start('A', cluster.image('a'));
    cluster.only("Abc123", "123");
    cluster.commit("x");
    cluster.only("abc123", "123");
    cluster.until(|cluster| !cluster.exited.is_empty());
    cluster.heal();
    cluster.commit("y");
    assert_eq!(String::from_iter(cluster.processes.keys()), "Abcd");
}

#[test]
fn an_old_disk_does_not_exit_for_a_start_that_has_ended() {
    let mut cluster = Cluster::form();
    let old = cluster.image('b');
    cluster.only("ab123", "123");
    for word in ["x", "y"] {
        cluster.restart('b');
        cluster.commit(word);
    }
    cluster.start('b', old);
    cluster.only("bc123", "123");
    cluster.run(3.0);
    cluster.heal();
    cluster.until(|cluster| cluster.at('b').host.machine(SHARD).unwrap().words.len() == 2);
}

#[test]
fn old_disks_that_name_former_witnesses_say_that_they_lack_an_entry() {
    let mut cluster = Cluster::form();
    let old = ['a', 'b', 'c'].map(|name| (name, cluster.image(name)));
    cluster.order_witnesses('a', SHARD, "145");
    cluster.run(1.0);
    cluster.kill("23");
    cluster.commit("x");
    old.into_iter().for_each(|(name, image)| cluster.start(name, image));
    assert!(!cluster.commits_within(10.0, SHARD, "y"));
    let wait = cluster.status('a', SHARD).unwrap().witnessing.unwrap().wait;
    assert!(matches!(wait, Some(WitnessWait::Lacks(_))), "{wait:?}");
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
    assert!(cluster.exited.is_empty(), "b has exited");
}
