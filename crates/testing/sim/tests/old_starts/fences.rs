//! A fence is only a position, and a leader that is reverted with its memory can write that position again.

use tollgate_known_bug::known_bug;

use crate::cluster::*;

/// `c` has `apple`, and is cut off from `a`. So `b` is fenced at the position of `apple`, where `a` then writes a rival.
#[test]
fn a_reverted_leader_releases_no_rival_with_an_old_disk_that_every_voter_has_answered() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let (memory_of_a, disk_of_b) = (cluster.at("a").past.clone(), cluster.image("b"));
    cluster.is_archive_down = true;
    cluster.commit(SHARD, "apple");
    assert!(cluster.is_released(SHARD, "apple"), "the script needs apple to be released");

    cluster.in_flight.clear();
    cluster.link_only(&[("a", "b"), ("b", "c")]);
    cluster.processes.insert("a", Process::resume(memory_of_a));
    cluster.start("b", disk_of_b);
    cluster.run(0.1);
    cluster.processes.remove("c");
    cluster.is_archive_down = false;
    cluster.at("a").take(Input::Write(SHARD, "avocado".into()));
    cluster.run(5.0);
    known_bug("fence-without-a-hash", "both histories are released", || {
        assert!(!cluster.is_released(SHARD, "avocado"), "both histories are released");
    });
}
