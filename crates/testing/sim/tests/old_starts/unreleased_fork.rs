//! A replica whose group has gone on without entries that were committed, but that no client was told of.

use tollgate_known_bug::known_bug;

use crate::cluster::*;

#[test]
fn a_replica_rejoins_although_a_false_vouch_has_undone_entries_that_were_never_released() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    let old_disk = cluster.image("a");
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "apple");
    assert!(cluster.holds("b", SHARD, "apple") && !cluster.is_released(SHARD, "apple"));
    // A replica stores how far its log is committed only with the next entry.
    cluster.commit(SHARD, "avocado");
    let current_disk = cluster.image("b");
    cluster.processes.remove("b");

    cluster.start("a", old_disk);
    (cluster.links, cluster.is_archive_down) = (None, false);
    cluster.at("a").take(Input::Vouch);
    cluster.assert_serves("berry");
    cluster.start("b", current_disk);
    cluster.assert_serves("cherry");
    assert!(!cluster.is_released(SHARD, "apple"));
    known_bug("unreleased-fork-needs-an-operator", "b has stopped", || {
        assert!(!cluster.status("b").has_forked, "b has stopped");
        assert!(cluster.holds("b", SHARD, "cherry"));
    });
}
