//! The released position lies far behind the applied one, in a long outage or while a follower catches up.

use crate::cluster::*;

/// `a` goes on without `c`.
fn cut_off_c() -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.link_only(&[("a", "b")]);
    cluster
}

#[test]
fn a_voter_ends_a_stall_though_the_leader_has_truncated_its_last_entry() {
    let mut cluster = cut_off_c();
    cluster.is_archive_down = true;
    cluster.commit(SHARD, "apple");
    cluster.run(61.0);
    (0..24).for_each(|_| cluster.commit(SHARD, &"b".repeat(4 << 20)));
    cluster.run(5.0);
    cluster.links = None;
    cluster.run(10.0);
    assert!(cluster.is_released(SHARD, "apple"), "every voter is up, and the shard still waits");
    assert!(cluster.at("c").host.machine(SHARD).unwrap().was_loaded, "the script needs a snapshot");
}

#[test]
fn rounds_that_cannot_pass_do_not_fill_a_store_with_marks() {
    let mut cluster = cut_off_c();
    cluster.is_one_store_down = true;
    (0..10).for_each(|number| cluster.commit(SHARD, &format!("word {number}")));
    assert!(cluster.archive[&node("a")].all_of(SHARD).count() <= 2);
    cluster.is_one_store_down = false;
    cluster.run(0.5);
    assert!(cluster.is_released(SHARD, "word 9"));
}

/// Otherwise it keeps a hash for each entry, and so does the header of a checkpoint that it takes meanwhile.
#[test]
fn a_follower_releases_entries_while_it_catches_up() {
    let mut cluster = cut_off_c();
    let [first, last] = ["a", "b"].map(|letter| letter.repeat(1 << 20));
    for word in ["apple", &first, &last] {
        cluster.commit(SHARD, word);
    }
    cluster.links = None;
    cluster.run_until("c to begin", |it| it.holds("c", SHARD, "apple"));
    cluster.link_only(&[("a", "b")]);
    cluster.run(0.1);
    let words = cluster.at("c").host.machine(SHARD).unwrap();
    assert!(!words.words.contains(&last), "the script needs c to be behind");
    assert!(words.released().contains("apple"), "c has released nothing");
}
