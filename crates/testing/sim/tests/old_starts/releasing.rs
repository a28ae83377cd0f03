//! When a leader may release its entries, and that no released entry is lost.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tollgate_multiraft::Hold;
use tollgate_topology::ChangeKind;

use crate::cluster::*;
use crate::words::prefix;

/// Ample for a round to be tried again, or for a voter to catch up.
const SOON: f32 = 0.5;

fn hold_on(cluster: &Cluster, name: Name) -> Option<Hold> {
    cluster.status(name).hold
}

/// `a` commits `apple` without `c` while its rounds cannot pass, and must keep it to itself.
fn stall(break_archive: fn(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    break_archive(&mut cluster);
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "apple");
    cluster.run(10.0);
    assert!(!cluster.is_released(SHARD, "apple"));
    assert_eq!(hold_on(&cluster, "a"), Some(Hold::Archive { missing: vec![node("c")] }));
    cluster
}

#[test]
fn a_shard_that_lacks_a_voter_and_a_store_waits_for_either() {
    let faults: [fn(&mut Cluster); 2] = [|it| it.is_archive_down = true, |it| it.is_one_store_down = true];
    let remedies: [fn(&mut Cluster); 2] =
        [|it| it.links = None, |it| (it.is_archive_down, it.is_one_store_down) = (false, false)];
    for (fault, remedy) in faults.into_iter().flat_map(|fault| remedies.map(|remedy| (fault, remedy))) {
        let mut cluster = stall(fault);
        remedy(&mut cluster);
        cluster.run(SOON);
        assert!(cluster.is_released(SHARD, "apple") && hold_on(&cluster, "a").is_none());
    }
}

#[test]
fn a_shard_needs_every_store_once_after_a_voter_is_dropped() {
    let mut cluster = stall(|it| it.is_one_store_down = true);
    cluster.order(SHARD, ChangeKind::Drop(node("c")));
    assert!(!cluster.is_released(SHARD, "apple"));
    assert_eq!(hold_on(&cluster, "a"), Some(Hold::Archive { missing: Vec::new() }));
    cluster.is_one_store_down = false;
    cluster.run(SOON);
    assert!(cluster.is_released(SHARD, "apple"));
    cluster.is_one_store_down = true;
    cluster.commit(SHARD, "berry");
    assert!(cluster.is_released(SHARD, "berry"));
}

#[test]
fn with_every_voter_a_shard_goes_on_in_an_outage_through_handovers_and_splits() {
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    cluster.is_archive_down = true;
    for (leader, word) in [("b", "apple"), ("c", "berry")] {
        cluster.order(SHARD, ChangeKind::Lead(node(leader)));
        cluster.commit(SHARD, word);
        assert!(cluster.is_released(SHARD, word) && cluster.reads(leader));
    }
    cluster.order(SHARD, ChangeKind::Split(prefix('n')));
    cluster.commit(UPPER, "pear");
    assert!(cluster.is_released(UPPER, "pear"));
}

/// New voters would end the right to the shortcut.
#[test]
fn a_move_waits_for_the_end_of_an_outage_and_the_shard_does_not() {
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    let has_moved = |cluster: &Cluster| cluster.status("a").route.unwrap().membership.on(node("c")).is_none();
    cluster.is_archive_down = true;
    cluster.order(SHARD, ChangeKind::Move { from: Some(node("c")), to: node("d") });
    cluster.commit(SHARD, "apple");
    assert!(cluster.is_released(SHARD, "apple") && !has_moved(&cluster));
    cluster.is_archive_down = false;
    cluster.run_until("the move", has_moved);
}

#[test]
fn a_new_leader_needs_a_store_if_a_voter_was_down_at_its_election() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    cluster.at("a").is_paused = true;
    cluster.run(3.0);
    cluster.restart("a");
    cluster.commit(SHARD, "apple");
    let leader = cluster.leader(SHARD).unwrap();
    assert!(!cluster.is_released(SHARD, "apple") && !cluster.reads(leader));
    assert_eq!(hold_on(&cluster, leader), Some(Hold::Archive { missing: Vec::new() }));

    (cluster.is_archive_down, cluster.is_one_store_down) = (false, true);
    cluster.run(SOON);
    assert!(cluster.is_released(SHARD, "apple") && cluster.reads(leader));
}

/// `c` stores `apple`, and never learns that `a` has released it by a round. A clone of `a` is elected with `b`, and
/// overwrites it. Then every voter has the rival.
#[test]
fn a_leader_that_has_overwritten_a_released_entry_does_not_take_the_shortcut() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    ["a", "c"].into_iter().for_each(|name| cluster.at(name).is_paused = true);
    let clone = cluster.image("a");
    cluster.start("a2", clone);
    cluster.at("a2").take(Input::Vouch);
    cluster.link_only(&[("a2", "b"), ("a", "c")]);
    cluster.run_until("the clone to rejoin", |it| it.status("a2").has_caught_up);
    let run_only = |cluster: &mut Cluster, names: &[Name]| {
        cluster.processes.iter_mut().for_each(|(name, it)| it.is_paused = !names.contains(name));
    };
    run_only(&mut cluster, &["a", "c"]);
    cluster.run(1.0);
    cluster.at("a").take(Input::Write(SHARD, "apple".into()));
    cluster.run_until("the commit", |it| it.holds("a", SHARD, "apple"));
    run_only(&mut cluster, &["a"]);
    cluster.run_until("the release", |it| it.is_released(SHARD, "apple"));

    (cluster.links, cluster.is_archive_down) = (None, true);
    cluster.in_flight.clear();
    run_only(&mut cluster, &["a2", "b"]);
    cluster.run(3.0);
    run_only(&mut cluster, &["a2", "b", "c"]);
    cluster.commit(SHARD, "avocado");
    assert!(cluster.holds("c", SHARD, "avocado"), "the script needs every voter to have the rival");
    assert!(!cluster.is_released(SHARD, "avocado"), "both histories are released");
}

/// A clone of `a` releases `apple` with `b`. The first `a` has yet to wake, and will reach only `c`.
pub fn release_beside_a_clone() -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    ["a", "c"].into_iter().for_each(|name| cluster.at(name).is_paused = true);
    let clone = cluster.image("a");
    cluster.start("a2", clone);
    cluster.at("a2").take(Input::Vouch);
    cluster.link_only(&[("a2", "b"), ("a", "c")]);
    cluster.run(2.0);
    cluster.commit(SHARD, "apple");
    assert!(cluster.is_released(SHARD, "apple"), "the script needs apple to be released");
    ["a", "c"].into_iter().for_each(|name| cluster.at(name).is_paused = false);
    cluster
}

#[test]
fn a_leader_that_wakes_beside_its_clone_answers_no_read() {
    assert!(!release_beside_a_clone().reads("a"), "a has answered a read without `apple`");
}

#[test]
fn a_leader_that_wakes_beside_its_clone_releases_nothing_and_does_not_stop_the_clone() {
    let mut cluster = release_beside_a_clone();
    cluster.at("a").take(Input::Write(SHARD, "avocado".into()));
    cluster.run(5.0);
    assert!(cluster.holds("a", SHARD, "avocado"), "the script needs a second history");
    assert!(!cluster.is_released(SHARD, "avocado"), "both histories are released");
    assert!(matches!(hold_on(&cluster, "a"), Some(Hold::OtherHistory(_))));
    cluster.commit(SHARD, "berry");
    assert!(cluster.is_released(SHARD, "berry"));
}

#[test]
fn a_leader_that_the_marks_have_stopped_goes_on_once_the_loss_is_accepted() {
    let mut cluster = release_beside_a_clone();
    cluster.processes.retain(|&name, _| name == "a" || name == "c");
    cluster.run(5.0);
    cluster.at("a").take(Input::Vouch);
    cluster.run(5.0);
    assert_eq!(cluster.leader(SHARD), None);
    cluster.at("a").take(Input::AcceptLoss);
    cluster.assert_serves("berry");
    assert!(cluster.is_released(SHARD, "berry"));
}

#[test]
fn a_new_shard_does_not_begin_in_a_history_that_cannot_release_its_split() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.link_only(&[("a", "b")]);
    cluster.is_archive_down = true;
    cluster.send_order(SHARD, ChangeKind::Split(prefix('n')));
    cluster.run_until("the split", |it| it.processes["a"].host.machine(UPPER).is_some());
    cluster.run(5.0);
    assert_eq!(cluster.leader(UPPER), None, "a new shard has begun before its split was released");
    cluster.is_archive_down = false;
    cluster.commit(UPPER, "pear");
    assert!(cluster.is_released(UPPER, "pear"));
}

/// Every voter has `apple`. Before the next regular marks, `c` falls silent, and `a` and `b` go back to just before it.
#[test]
fn two_voters_that_forget_an_answer_which_took_the_shortcut_are_noticed() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.run(0.1);
    let backups = ["a", "b"].map(|name| (name, cluster.image(name)));
    cluster.at("a").take(Input::Write(SHARD, "apple".into()));
    cluster.run(0.3);
    assert!(cluster.is_released(SHARD, "apple"), "the script needs apple to be released");
    cluster.processes.remove("c");
    for (name, backup) in backups {
        cluster.start(name, backup);
        cluster.at(name).take(Input::Vouch);
    }
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

/// Cuts links, stops the archive and writes at random. Meanwhile either two disks go back by any time, or one node gets a
/// twin that is vouched for. Of any two sets of released words, one must contain the other.
fn storm(seed: u64) -> usize {
    let (mut random, mut cluster) = (StdRng::seed_from_u64(seed), Cluster::form(&["a", "b", "c"]));
    let has_twin = seed.is_multiple_of(2);
    let (backup_at, mut backups) = (random.random_range(2..20), Vec::new());
    let (fault_at, mut longest) = (backup_at + random.random_range(0..6), BTreeSet::new());
    for step in 0..60 {
        if step == backup_at {
            backups = ["a", "b"].map(|name| (name, cluster.image(name))).into();
        }
        if step == fault_at && has_twin {
            cluster.start("a2", backups.swap_remove(0).1);
            cluster.at("a2").take(Input::Vouch);
        } else if step == fault_at {
            backups.drain(..).for_each(|(name, backup)| cluster.start(name, backup));
        }
        match random.random_range(0..12) {
            0 => cluster.links = None,
            1 | 2 => cluster.link_only(&[("a", "b"), ("a2", "c")]),
            3 | 4 => cluster.link_only(&[("a", "c"), ("a2", "b")]),
            5 => cluster.link_only(&[("b", "c")]),
            6 => cluster.is_archive_down = random.random_bool(0.4),
            7 if cluster.leader(SHARD).is_some() => cluster
                .send_order(SHARD, ChangeKind::Lead(node(["a", "b", "c"].choose(&mut random).unwrap()))),
            8 => cluster.is_one_store_down = random.random_bool(0.3),
            _ => {}
        }
        for (name, process) in cluster.processes.iter_mut().filter(|(_, it)| it.host.leads(SHARD)) {
            process.take(Input::Write(SHARD, format!("{name} at {step}")));
        }
        cluster.run(*[0.02, 0.1, 0.4, 1.5].choose(&mut random).unwrap());
        cluster.extend_released(&mut longest, seed);
    }
    longest.len()
}

#[test]
fn no_two_histories_are_released_whatever_the_moment_of_the_fault() {
    let words: usize = (0..300).map(storm).sum();
    assert!(words > 3_000, "the storms released only {words} words");
}
