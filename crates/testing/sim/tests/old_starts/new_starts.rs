//! A leader takes no shortcut with a voter's new start until the archive has a mark that the earlier start lacks.

use tollgate_topology::ChangeKind;

use crate::cluster::*;

/// While the archive is down, `b` hangs and its stand-in helps to store `apple`. Then `a` goes back in time and is vouched
/// for, `c` falls silent, and `b` wakes. Neither of those two knows of the stand-in.
fn twin_beside_an_old_disk(is_leader_replaced: bool) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    let [old_a, copy_of_b] = ["a", "b"].map(|name| cluster.image(name));
    cluster.at("b").is_paused = true;
    cluster.start("b2", copy_of_b);
    cluster.run(0.3);
    if is_leader_replaced {
        cluster.at("a").is_paused = true;
        cluster.run_until("another leader", |it| it.leader(SHARD).is_some());
        cluster.at("a").is_paused = false;
    }
    cluster.commit(SHARD, "apple");
    let was_released = cluster.is_released(SHARD, "apple");

    cluster.processes.retain(|&name, _| name == "b");
    cluster.in_flight.clear();
    cluster.start("a", old_a);
    cluster.at("a").take(Input::Vouch);
    cluster.at("b").is_paused = false;
    cluster.is_archive_down = false;
    if was_released {
        cluster.assert_no_leader_lacks(SHARD, "apple");
    }
}

#[test]
fn a_twin_beside_an_old_disk_loses_no_answer() {
    twin_beside_an_old_disk(false);
}

#[test]
fn a_new_leader_inherits_no_shortcut_with_a_new_start() {
    twin_beside_an_old_disk(true);
}

/// `c` alone sees a twin of `b`, which then hangs. The first `b` restarts unheard until it outranks the twin, so it never hears
/// of it, and `a` sees only starts of one run. The twin could still pass a round beside an old disk of `c`.
#[test]
fn a_twin_between_two_starts_of_one_run_takes_the_shortcut_away() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    let copy_of_b = cluster.image("b");
    ["a", "b"].into_iter().for_each(|name| cluster.at(name).is_paused = true);
    cluster.start("b2", copy_of_b);
    cluster.link_only(&[("b2", "c")]);
    cluster.run(0.1);
    cluster.processes.remove("b2");
    for links in [&[][..], &[], &[("b", "c")]] {
        cluster.link_only(links);
        cluster.restart_process("b");
        cluster.run(0.1);
    }
    (cluster.links, cluster.at("a").is_paused) = (None, false);
    cluster.commit(SHARD, "apple");
    assert!(cluster.holds("b", SHARD, "apple"), "the script needs every voter to have apple");
    assert!(!cluster.is_released(SHARD, "apple"), "no mark stops the twin");
}

#[test]
fn one_store_gives_the_shortcut_back_and_it_is_then_passed_on() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_one_store_down = true;
    cluster.restart("b");
    cluster.commit(SHARD, "apple");
    cluster.is_archive_down = true;
    cluster.order(SHARD, ChangeKind::Lead(node("b")));
    cluster.commit(SHARD, "berry");
    assert!(cluster.leader(SHARD) == Some("b") && cluster.is_released(SHARD, "berry"));
}

/// A shard that waits for a voter and a store goes on logging the time, so after 85 minutes it has as many unreleased entries as it may.
#[test]
fn a_voter_that_is_back_after_a_long_wait_makes_up_for_a_store() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_one_store_down = true;
    let disk = cluster.image("c");
    cluster.processes.remove("c");
    for number in 0..1_100 {
        cluster.at("a").take(Input::Write(SHARD, format!("apple{number}")));
        cluster.run(0.02);
    }
    assert!(!cluster.holds("a", SHARD, "apple1099"), "the script needs a leader that proposes no more");
    cluster.start("c", disk);
    cluster.assert_serves("berry");
}
