//! Every witness and a majority of the replicas go back in time, and the group goes on without entries that `a` has applied.
//!
//! That is beyond the fault model. But `a` has the only copy, and must stop and keep it if its leader's log contradicts it.

use tollgate_topology::ChangeKind;

use crate::cluster::{Cluster, node};
use crate::process::{Input, SHARD};
use crate::staging::UPPER;

fn contradict_a(later_words: usize) -> Cluster {
    let mut cluster = Cluster::form();
    let (old, marks) = (cluster.images("b"), cluster.disks_of_witnesses());
    cluster.link("ab123");
    ["x", "xx", "xxx"].into_iter().for_each(|word| cluster.commit(word));
    cluster.only("bc123", "123");
    cluster.restore(old);
    cluster.lose_marks(marks, "");
    (cluster.history, cluster.unchecked) = ([(SHARD, Vec::new())].into(), Some('a'));
    (0..=later_words).for_each(|number| cluster.commit(&number.to_string()));
    cluster.heal();
    cluster.run(10.0);
    cluster
}

#[test]
fn a_replica_that_is_contradicted_keeps_its_entries_through_restarts_a_drop_and_a_move() {
    for later_words in [0, 20] {
        let mut cluster = contradict_a(later_words);
        let assert_kept = |cluster: &Cluster| {
            let status = cluster.status('a', SHARD).expect("the only copy has been deleted");
            assert!(cluster.holds('a', SHARD, "xx") && status.has_forked, "{}", cluster.describe());
        };
        assert_kept(&cluster);
        cluster.change(SHARD, ChangeKind::Drop(node('a')));
        let members = cluster.at('b').host.membership(SHARD);
        assert!(members.on(node('a')).is_none());
        cluster.at('a').take(Input::Hearsay(members));
        for _start in 0..2 {
            cluster.restart('a');
            cluster.run(5.0);
            assert_kept(&cluster);
        }
        cluster.change(SHARD, ChangeKind::Move { from: None, to: node('a') });
        assert_kept(&cluster);
        cluster.commit("z");
    }
}

/// The node has one history of payments for both shards.
#[test]
fn nor_does_its_node_serve_a_shard_that_the_others_have_split_off() {
    let mut cluster = contradict_a(0);
    cluster.split();
    for word in ["p", "q"] {
        assert!(cluster.commits_within(1.0, UPPER, word));
        cluster.run(10.0);
        assert!(!cluster.holds('a', UPPER, "q") && cluster.status('a', UPPER).unwrap().has_forked);
        cluster.restart('a');
    }
}
