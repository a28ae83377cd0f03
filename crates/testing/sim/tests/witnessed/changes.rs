//! Changes of witnesses, of members and of range.

use tollgate_topology::{ChangeKind, IdRange};

use crate::cluster::{Cluster, node};
use crate::process::{Input, SHARD};

#[test]
fn the_old_witnesses_commit_nothing_after_a_change() {
    let mut cluster = Cluster::form();
    cluster.only("abc123456", "");
    cluster.write('a', SHARD, "x");
    cluster.order_witnesses('a', SHARD, "456");
    cluster.run(0.3);
    cluster.write('a', SHARD, "y");
    cluster.run(0.1);
    cluster.only("abc123456", "123");
    cluster.run(0.5);
    assert!(cluster.is_committed("x") && !cluster.is_committed("y"));
    let (last, now) =
        (cluster.mark('1', SHARD).unwrap(), cluster.status('a', SHARD).unwrap().witnessing.unwrap());
    assert_eq!((&last.successor, now.is_roster_marked), (&Some(now.roster), false));
    cluster.only("abc456", "456");
    cluster.until(|cluster| cluster.is_committed("y"));
}

#[test]
fn followers_find_new_witnesses_whose_commit_they_have_missed() {
    let mut cluster = Cluster::form();
    cluster.only("abc123456", "");
    cluster.order_witnesses('a', SHARD, "456");
    cluster.run(0.3);
    cluster.only("a123456", "123456");
    cluster.run(0.3);
    cluster.kill("a123");
    cluster.heal();
    cluster.commit("x");
}

#[test]
fn a_new_shard_has_the_roster_of_its_split_on_every_node() {
    let (mut cluster, upper) = (Cluster::form(), SHARD.new_shard_at(8));
    cluster.only("ab123456", "123456");
    cluster.order('a', SHARD, ChangeKind::Split(8));
    cluster.until(|cluster| cluster.status('a', upper).is_some());
    assert_eq!(cluster.mark('1', SHARD).unwrap().range, IdRange { first: 0, last: 7 });
    cluster.order_witnesses('a', SHARD, "456");
    cluster.run(1.0);
    cluster.heal();
    cluster.run(1.0);
    for name in ['a', 'b', 'c'] {
        let first = |group| cluster.status(name, group).unwrap().witnessing.unwrap().roster.seats[0].id.0;
        assert_eq!([SHARD, upper].map(first), [4, 1]);
    }
}

#[test]
fn a_laggard_that_has_stored_a_later_roster_gives_the_new_shard_the_earlier_one() {
    let (mut cluster, upper) = (Cluster::form(), SHARD.new_shard_at(8));
    cluster.only("ab123456", "123456");
    cluster.order('a', SHARD, ChangeKind::Split(8));
    cluster.run(1.0);
    cluster.order_witnesses('a', SHARD, "456");
    cluster.until(|cluster| cluster.carries("successor: Some"));
    cluster.only("abc123456", "");
    // The laggard gets the split and the later roster in one turn.
    cluster.in_flight = std::mem::take(&mut cluster.stopped);
    let roster_at_c = |cluster: &Cluster| Some(cluster.status('c', upper)?.witnessing?.roster);
    cluster.until(|cluster| {
        cluster.hold_back("MsgSnapshot");
        roster_at_c(cluster).is_some()
    });
    assert_eq!(roster_at_c(&cluster).unwrap().seats[0].id.0, 1);
}

#[test]
fn a_move_ends_though_only_the_removed_replica_has_heard_of_that() {
    let mut cluster = Cluster::form();
    cluster.order('a', SHARD, ChangeKind::Move { from: Some(node('b')), to: node('d') });
    cluster.until(|cluster| cluster.at('a').host.membership(SHARD).is_joint());
    cluster.only("abcd123", "");
    cluster.run(0.3);
    cluster.only("ab12", "12");
    cluster.until(|cluster| cluster.status('b', SHARD).is_none());
    cluster.kill("a1");
    cluster.heal();
    cluster.commit("x");
}

#[test]
fn a_commit_that_is_learned_without_a_leader_brings_its_term() {
    let mut cluster = Cluster::form();
    cluster.only("abcd123", "");
    cluster.order('a', SHARD, ChangeKind::Move { from: Some(node('b')), to: node('d') });
    cluster.run(0.3);
    cluster.elect('a', 'b');
    cluster.only("ab123", "123");
    cluster.until(|cluster| cluster.at('a').host.membership(SHARD).is_moving());
    let membership = cluster.at('a').host.membership(SHARD);
    cluster.only("c123", "");
    cluster.at('c').take(Input::Hearsay(membership.clone()));
    cluster.until(|cluster| cluster.status('c', SHARD).unwrap().applied == membership.made_by.index);
    assert_eq!(cluster.term('c'), cluster.term('a'));
}

#[test]
fn a_spare_stands_in_for_a_silent_witness_until_it_is_ordered_back() {
    let mut cluster = Cluster::form();
    cluster.offer_spares("45");
    cluster.kill("14");
    cluster.run(3.5);
    cluster.kill("2");
    assert!(cluster.commits_within(0.2, SHARD, "x"));
    cluster.start_witness('1', Vec::new());
    cluster.order_witnesses('a', SHARD, "123");
    cluster.run(0.5);
    cluster.kill("5");
    assert!(cluster.commits_within(0.2, SHARD, "y"));
}

#[test]
fn orders_that_wait_for_a_witness_do_not_hold_up_a_move() {
    let mut cluster = Cluster::form();
    cluster.kill("4");
    cluster.order('a', SHARD, ChangeKind::Move { from: Some(node('b')), to: node('d') });
    cluster.until(|cluster| {
        cluster.order_witnesses('a', SHARD, "124");
        cluster.status('b', SHARD).is_none()
    });
}

#[test]
fn no_spare_of_another_zone_stands_in_while_a_zone_is_out() {
    let mut cluster = Cluster::form();
    cluster.offer_spares("46");
    cluster.kill("c3");
    cluster.run(4.0);
    assert_eq!(['4', '6'].map(|name| cluster.mark(name, SHARD).is_some()), [false, true]);
}

#[test]
fn no_stand_in_gives_its_zone_a_quorum() {
    let mut cluster = Cluster::form();
    cluster.offer_spares("6");
    cluster.link("abc236 bc1");
    cluster.run(6.0);
    cluster.kill("a36");
    cluster.commit("x");
}

#[test]
fn a_roster_names_a_start_that_only_followers_have_seen() {
    let mut cluster = Cluster::form();
    cluster.link("abc13 bc2");
    cluster.restart_witness('2');
    cluster.run(3.0);
    cluster.commit("x");
    cluster.kill("a1");
    cluster.commit("y");
}
