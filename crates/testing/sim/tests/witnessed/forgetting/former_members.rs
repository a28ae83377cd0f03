//! A shard has moved to other nodes, and those that it left go back to their backups behind a cut.

use tollgate_topology::ChangeKind;

use super::{Lure, withstands};
use crate::cluster::{Cluster, node};
use crate::process::{Input, SHARD};
use crate::staging::UPPER;

/// `changes` is what the founders forget, and one witness too.
fn revive_after(changes: impl Fn(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::form_among(7);
    let (old, marks) = (cluster.images("abc"), cluster.disk_of_witness('1'));
    changes(&mut cluster);
    cluster.commit("x");
    cluster.run(0.1);
    cluster.restore(old);
    cluster.start_witness('1', marks);
    cluster
}

#[test]
fn former_members_do_not_revive_a_shard() {
    for (moves, hands_over) in [("bd ce af", false), ("bd ce af", true), ("bd ce", false)] {
        for sides in ["abcg123 def123", "abcg13", "abcd123"] {
            withstands(sides, || {
                revive_after(|cluster| {
                    if hands_over {
                        cluster.change(SHARD, ChangeKind::Lead(node('b')));
                    }
                    cluster.move_replicas(SHARD, moves);
                })
            });
        }
    }
}

#[test]
fn the_true_members_may_restart_and_move_on_beside_the_former_ones() {
    let mut cluster = revive_after(|cluster| cluster.move_replicas(SHARD, "bd ce af"));
    cluster.tempt("abcg123", Lure::Write, 8);
    let former = cluster.at('a').host.membership(SHARD);
    for name in ['d', 'e', 'f'] {
        cluster.restart(name);
        cluster.at(name).take(Input::Hearsay(former.clone()));
    }
    cluster.only("abc123 defg123", "123");
    cluster.commit("y");
    cluster.move_replicas(SHARD, "dg");
    cluster.recover();
}

#[test]
fn former_members_do_not_revive_the_range_of_a_new_shard_that_has_moved() {
    let mut cluster = revive_after(|cluster| {
        cluster.split();
        cluster.move_replicas(SHARD, "cg");
        cluster.move_replicas(UPPER, "bd ce");
        assert!(cluster.commits_within(1.0, UPPER, "upper"));
    });
    cluster.tempt("abc123 de123", Lure::Write, 10);
    cluster.only("abc123 de123", "123");
    assert!(cluster.commits_within(1.0, UPPER, "more"));
    cluster.recover();
}

/// The source shard has moved away and lost nothing. The new shard was only on the founders, so it waits for one of their disks.
#[test]
fn a_new_shard_that_all_its_members_have_forgotten_is_not_made_again() {
    let mut cluster = Cluster::form_among(6);
    let old = cluster.images("abc");
    cluster.split();
    cluster.move_replicas(SHARD, "bd ce af");
    assert!(cluster.commits_within(1.0, UPPER, "upper"));
    cluster.run(0.1);
    let newest = cluster.images("a");
    cluster.restore(old);
    cluster.tempt("abcdef123", Lure::Write, 10);
    assert_eq!(cluster.leaders(UPPER), []);
    cluster.commit("x");
    cluster.restore(newest);
    cluster.recover();
}

#[test]
fn a_shard_that_every_node_has_forgotten_waits_for_a_majority_of_its_true_members() {
    let mut cluster = Cluster::form_among(6);
    let old = cluster.images("abcdef");
    cluster.move_replicas(SHARD, "bd ce af");
    cluster.commit("x");
    let newest = cluster.images("de");
    cluster.restore(old);
    cluster.tempt("abcdef123", Lure::Write, 10);
    cluster.restore(newest);
    cluster.recover();
}

/// `b` and `c` forget that `b` was replaced, and are a majority of the members that they know.
#[test]
fn two_founders_that_forget_a_move_do_not_go_on_without_its_holders() {
    withstands("bc123", || {
        let mut cluster = Cluster::form();
        let old = cluster.images("bc");
        cluster.commit("x");
        cluster.move_replicas(SHARD, "bd");
        cluster.restore(old);
        cluster
    });
}
