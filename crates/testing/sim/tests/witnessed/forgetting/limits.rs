//! The last rows of the fault model, in which no protocol on these machines can keep the promises.

use tollgate_known_bug::known_bug;

use super::Lure;
use crate::cluster::Cluster;
use crate::process::SHARD;

#[test]
fn a_word_that_all_its_holders_have_lost_comes_back() {
    let mut cluster = Cluster::form();
    let old = cluster.images("ab");
    cluster.store("x", ['a', 'b'], "123");
    cluster.restore(old);
    known_bug("all-holders-lose-an-entry", "does not recover", || cluster.recover());
}

#[test]
fn a_restore_of_every_disk_is_noticed() {
    let mut cluster = Cluster::form();
    let (old, marks) =
        (cluster.images("abc"), ['1', '2', '3'].map(|name| (name, cluster.disk_of_witness(name))));
    cluster.commit("x");
    cluster.in_flight.clear();
    cluster.restore(old);
    marks.into_iter().for_each(|(name, stored)| cluster.start_witness(name, stored));
    known_bug("everything-goes-back", "two histories", || _ = cluster.commits_within(5.0, SHARD, "y"));
}

#[test]
fn an_old_disk_beside_a_reverted_witness_is_noticed_though_the_other_holders_are_silent() {
    let mut cluster = Cluster::form();
    let (old, witness) = (cluster.images("b"), cluster.witnesses[&'1'].clone());
    cluster.store("x", ['a', 'b'], "12");
    cluster.restore(old);
    cluster.witnesses.insert('1', witness);
    known_bug("mark-in-one-store", "two histories", || cluster.tempt("bc13", Lure::Write, 5));
}
