//! Old disks that come one after another, or in groups of other sizes.

use tollgate_topology::ChangeKind;

use super::{Lure, withstands};
use crate::cluster::{Cluster, node};
use crate::process::{Input, SHARD};

/// `b` has heard of x from `a`, and waits behind its fence. Then `a` forgets x too.
#[test]
fn a_second_old_disk_does_not_lift_the_fence_of_the_first() {
    let mut cluster = Cluster::form();
    let [a, b] = ['a', 'b'].map(|name| cluster.image(name));
    cluster.store("x", ['a', 'b'], "123");
    let newest = cluster.image('a');
    cluster.link("");
    cluster.run(3.0);
    cluster.start('b', b);
    cluster.only("ab bc b123", "123");
    cluster.run(1.5);
    assert!(!cluster.holds('b', SHARD, "x"), "the script needs b to be behind its fence");
    cluster.start('a', a);
    cluster.tempt("abc123", Lure::Write, 10);
    cluster.start('a', newest);
    cluster.recover();
}

#[test]
fn a_sole_voter_that_forgets_refuses() {
    for with_memory in [false, true] {
        let mut cluster = Cluster::form_with(1, Default::default());
        let (image, memory) = (cluster.image('a'), cluster.memory('a'));
        cluster.commit("x");
        let newest = cluster.image('a');
        if with_memory {
            cluster.revert('a', memory)
        } else {
            cluster.start('a', image)
        }
        cluster.tempt("a123", Lure::Write, 10);
        cluster.start('a', newest);
        cluster.recover();
    }
}

/// The disks are copied to new machines, where the shard goes on. Then the old machines start again, one by one.
#[test]
fn machines_that_a_shard_has_left_commit_no_rival() {
    for (founders, copied) in [(1, "a"), (3, "ab"), (3, "abc")] {
        let mut cluster = Cluster::form_with(founders, Default::default());
        let old = cluster.images(copied);
        cluster.link(&format!("{copied}12"));
        copied.chars().for_each(|name| cluster.restart(name));
        cluster.commit("x");
        let newest = cluster.images("a");
        cluster.kill(copied);
        for (name, image) in old {
            cluster.start(name, image);
            cluster.tempt("abc23", Lure::Write, 4);
        }
        cluster.restore(newest);
        cluster.recover();
    }
}

#[test]
fn a_word_that_was_never_marked_may_be_forgotten() {
    for forgetful in ["a", "ab"] {
        let mut cluster = Cluster::form();
        cluster.commit("x");
        cluster.run(0.1);
        let old = cluster.images(forgetful);
        ["p", "q"].into_iter().for_each(|word| cluster.store(word, ['a', 'b'], ""));
        cluster.in_flight.clear();
        cluster.restore(old);
        cluster.only("ac123", "123");
        cluster.commit("y");
        cluster.recover();
        assert!(!cluster.is_committed("p"));
    }
}

/// `b` has had a start that its old disk has never heard of, and meets the only holder just before that falls silent.
#[test]
fn a_restart_does_not_make_an_old_disk_pass_for_current() {
    for (old, is_answered) in [('b', true), ('b', false), ('d', true)] {
        withstands(&format!("{old}c123"), || {
            let mut cluster = Cluster::form();
            let image = cluster.image(old);
            cluster.restart(old);
            cluster.run(1.0);
            cluster.move_replicas(SHARD, if old == 'd' { "bd" } else { "" });
            cluster.store("x", ['a', old], "123");
            cluster.start(old, image);
            cluster.only(&format!("a{old} {old}c"), "");
            cluster.run(0.04);
            if !is_answered {
                cluster.links = Some([(old, 'a'), (old, 'c')].into());
            }
            cluster.run(0.3);
            cluster.restart(old);
            cluster
        });
    }
}

fn drop_e(cluster: &mut Cluster) {
    cluster.until(|cluster| cluster.at('a').host.membership(SHARD).on(node('e')).is_none());
}

/// `b`, `d` and `e` have not heard that `e` is dropped, and are three of five. Then some of them forget what they did.
#[test]
fn four_voters_keep_one_history_though_five_have_tried_to_elect_another_leader() {
    for forgetful in ["b", "bd"] {
        withstands(&format!("ac{forgetful}12345"), || {
            let mut cluster = Cluster::form_with(5, Default::default());
            let old = cluster.images(forgetful);
            cluster.link("abc12345");
            cluster.run(3.0);
            cluster.order('a', SHARD, ChangeKind::Drop(node('e')));
            drop_e(&mut cluster);
            cluster.in_flight.clear();
            cluster.tempt("ac12345 bde12345", Lure::Write, 6);
            cluster.restore(old);
            cluster
        });
    }
}

/// `e` comes back in time to commit its own removal, and x before it. `c` and `d` have only heard of the removal.
#[test]
fn two_old_disks_of_four_lose_nothing_that_the_dropped_voter_helped_to_commit() {
    let mut cluster = Cluster::form_with(5, Default::default());
    let old = cluster.images("ab");
    cluster.link("abc12345");
    cluster.run(3.0);
    cluster.until(|cluster| cluster.in_flight.iter().any(|it| (it.0, it.1) == ('c', 'a')));
    cluster.links.as_mut().unwrap().remove(&('a', 'c'));
    cluster.write('a', SHARD, "x");
    cluster.order('a', SHARD, ChangeKind::Drop(node('e')));
    cluster.run(0.15);
    cluster.link("abe12345");
    drop_e(&mut cluster);
    assert!(cluster.is_committed("x"));
    cluster.run(2.0);

    let (newest, members) = (cluster.images("a"), cluster.at('a').host.membership(SHARD));
    "cd".chars().for_each(|name| _ = cluster.at(name).take(Input::Hearsay(members.clone())));
    cluster.restore(old);
    cluster.tempt("abcd12345", Lure::Write, 10);
    cluster.restore(newest);
    cluster.recover();
}

/// `a` is cut off while it leads, and logs something that the others replace. Then `c` falls silent, and `b` forgets all that.
#[test]
fn the_tail_of_a_deposed_leader_does_not_come_back() {
    let tails =
        [None, Some(ChangeKind::Split(8)), Some(ChangeKind::Move { from: Some(node('c')), to: node('d') })];
    for (tail, restarts) in tails.into_iter().flat_map(|tail| [(tail, false), (tail, true)]) {
        withstands("abd123", || {
            let mut cluster = Cluster::form();
            let (old, marks) = (cluster.images("b"), cluster.disk_of_witness('1'));
            cluster.link("ad123 bc123");
            cluster.write('a', SHARD, "stale");
            tail.into_iter().for_each(|step| cluster.order('a', SHARD, step));
            cluster.run(0.1);
            if restarts {
                cluster.restart('a');
            }
            cluster.commit("x");
            cluster.restore(old);
            cluster.start_witness('1', marks);
            cluster
        });
    }
}

/// Two of five have an entry that the other three have replaced, and those three go back.
#[test]
fn nor_does_it_among_five() {
    let mut cluster = Cluster::form_with(5, Default::default());
    let old = cluster.images("cde");
    cluster.link("ab12345 cde12345");
    cluster.write('a', SHARD, "stale");
    cluster.commit("x");
    let newest = cluster.images("cde");
    cluster.restore(old);
    "ab".chars().for_each(|name| cluster.restart(name));
    cluster.tempt("abcde12345", Lure::Write, 10);
    cluster.restore(newest);
    cluster.recover();
}
