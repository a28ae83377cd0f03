//! Whether a shard that holds its answers goes on, when the archive is down or some nodes cannot reach it.

use std::time::Duration;

use tollgate_known_bug::known_bug;
use tollgate_multiraft::{Hold, MarkRefusal};
use tollgate_sim::DiskImage;
use tollgate_topology::ChangeKind;

use crate::cluster::*;
use crate::words::prefix;

const HELD: &str = "is not released after 10 s";

fn assert_releases(cluster: &mut Cluster, word: &str) {
    cluster.commit(SHARD, word);
    cluster.run(10.0);
    assert!(cluster.is_released(SHARD, word), "{word} {HELD}");
}

fn unfit_voters(cluster: &Cluster, leader: Name) -> usize {
    cluster.processes[leader].host.slow_voters(SHARD).len()
}

#[test]
fn a_leader_without_the_archive_hands_over_to_a_voter_that_has_it() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.processes.remove("c");
    cluster.without_archive.push("a");
    cluster.commit(SHARD, "apple");
    cluster.run(3.0);
    assert!(cluster.is_released(SHARD, "apple"));
    cluster.run(30.0);
    assert!(cluster.processes["b"].host.slow_voters(SHARD).contains(&node("a")), "a may be given it back");
}

/// A host makes one exchange at a time, so the second shard's round cannot even begin.
#[test]
fn every_leader_of_a_host_whose_exchange_hangs_hands_over() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.order(SHARD, ChangeKind::Split(prefix('n')));
    cluster.commit(UPPER, "pear");
    cluster.run(2.0);
    assert_eq!([SHARD, UPPER].map(|shard| cluster.leader(shard)), [Some("a"); 2]);
    cluster.processes.remove("c");
    cluster.with_hung_archive.push("a");
    cluster.at("a").take(Input::Write(SHARD, "apple".into()));
    cluster.run(0.2);
    cluster.at("a").take(Input::Write(UPPER, "plum".into()));
    cluster.run(5.0);
    assert!(cluster.is_released(SHARD, "apple"));
    assert!(cluster.is_released(UPPER, "plum"), "a leader waits behind another's round");
}

#[test]
fn nobody_is_offered_the_leadership_during_an_outage() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    // A voter that is late makes the leader try a round.
    cluster.at("c").is_paused = true;
    cluster.at("a").take(Input::Write(SHARD, "apple".into()));
    cluster.run(0.2);
    cluster.at("c").is_paused = false;
    assert_releases(&mut cluster, "berry");
    assert_eq!(unfit_voters(&cluster, "a"), 2);
    cluster.is_archive_down = false;
    cluster.run(2.0);
    assert_eq!(unfit_voters(&cluster, "a"), 0);
}

/// The second order reaches `b` before `c` has been able to testify to it.
#[test]
fn a_shard_goes_on_after_two_handovers_in_quick_succession() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    cluster.link_only(&[("a", "b")]);
    cluster.send_order(SHARD, ChangeKind::Lead(node("b")));
    cluster.run_until("the handover", |it| it.leader(SHARD) == Some("b"));
    cluster.run(0.1);
    cluster.send_order(SHARD, ChangeKind::Lead(node("a")));
    cluster.run(0.1);
    cluster.links = None;
    assert_releases(&mut cluster, "apple");
}

/// `a` appends an entry that reaches nobody, and is replaced by an election.
fn depose_a_busy_leader(cluster: &mut Cluster) {
    cluster.link_only(&[("b", "c")]);
    cluster.at("a").take(Input::Write(SHARD, "lost".into()));
    cluster.run(3.0);
}

#[test]
fn a_shard_goes_on_in_an_outage_once_its_deposed_leader_is_back() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    depose_a_busy_leader(&mut cluster);
    cluster.links = None;
    assert_releases(&mut cluster, "apple");
}

#[test]
fn a_shard_goes_on_in_an_outage_after_two_elections_in_a_row() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    depose_a_busy_leader(&mut cluster);
    let second = cluster.leader(SHARD).expect("the script needs a leader");
    cluster.link_only(&[("a", if second == "b" { "c" } else { "b" })]);
    cluster.run(3.0);
    cluster.links = None;
    assert_releases(&mut cluster, "apple");
}

/// The outage has lasted long enough for the leader to have noticed it.
fn in_an_outage() -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    (cluster.is_archive_down, cluster.do_reads_fail, cluster.at("c").is_paused) = (true, true, true);
    cluster.commit(SHARD, "apple");
    cluster.at("c").is_paused = false;
    assert_releases(&mut cluster, "berry");
    cluster
}

#[test]
fn a_shard_goes_on_through_a_rolling_restart_of_its_processes_in_an_outage() {
    let mut cluster = in_an_outage();
    for (name, word) in [("b", "cherry"), ("a", "date"), ("c", "elder"), ("b", "fig")] {
        cluster.at(name).is_paused = true;
        cluster.run(3.0);
        cluster.restart_process(name);
        assert_releases(&mut cluster, word);
    }
    cluster.order(SHARD, ChangeKind::Split(prefix('n')));
    cluster.commit(UPPER, "pear");
    assert!(cluster.is_released(UPPER, "pear"));
}

fn crash_with_an_entry_of_its_own(cluster: &mut Cluster) {
    cluster.link_only(&[("b", "c")]);
    cluster.at("a").take(Input::Write(SHARD, "lost".into()));
    cluster.run(0.05);
    cluster.restart_process("a");
    cluster.run(3.0);
    cluster.links = None;
}

#[test]
fn a_shard_goes_on_in_an_outage_after_its_leader_has_crashed_with_an_entry_that_nobody_else_has() {
    let mut cluster = in_an_outage();
    crash_with_an_entry_of_its_own(&mut cluster);
    assert_releases(&mut cluster, "cherry");
}

#[test]
fn a_shard_goes_on_in_an_outage_after_all_its_processes_have_crashed() {
    let mut cluster = in_an_outage();
    ["a", "b", "c"].into_iter().for_each(|name| cluster.restart_process(name));
    known_bug("restarts-together-in-an-outage", HELD, || assert_releases(&mut cluster, "cherry"));
}

/// `a` sends an entry to `c`, and crashes before it has stored it. It then helps `b` to go on without the entry.
fn overwrite_a_followers_entry(cluster: &mut Cluster) {
    cluster.link_only(&[("a", "c")]);
    cluster.at("a").take(Input::HangDisk);
    cluster.at("a").take(Input::Write(SHARD, "lost".into()));
    cluster.run(0.05);
    cluster.restart_process("a");
    cluster.at("a").take(Input::Vouch);
    cluster.link_only(&[("a", "b")]);
    cluster.run(3.0);
    cluster.commit(SHARD, "cherry");
    cluster.links = None;
}

#[test]
fn a_shard_goes_on_in_an_outage_after_a_followers_entry_is_overwritten() {
    let mut cluster = in_an_outage();
    overwrite_a_followers_entry(&mut cluster);
    known_bug("overwritten-in-an-outage", HELD, || assert_releases(&mut cluster, "date"));
}

#[test]
fn a_shard_goes_on_with_one_store_after_a_followers_entry_is_overwritten() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_one_store_down = true;
    overwrite_a_followers_entry(&mut cluster);
    known_bug("overwritten-with-a-store-down", HELD, || assert_releases(&mut cluster, "date"));
    cluster.is_one_store_down = false;
    assert_releases(&mut cluster, "elder");
    cluster.is_one_store_down = true;
    assert_releases(&mut cluster, "fig");
}

#[test]
fn a_shard_goes_on_with_one_store_after_its_leader_has_crashed_with_an_entry_that_nobody_else_has() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_one_store_down = true;
    assert_releases(&mut cluster, "apple");
    crash_with_an_entry_of_its_own(&mut cluster);
    assert_releases(&mut cluster, "cherry");
}

/// The shard is idle, so the silent voter has every entry and no round fails.
#[test]
fn a_leader_says_that_a_read_waits_for_a_voter_or_a_store() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    assert_releases(&mut cluster, "apple");
    (cluster.is_one_store_down, cluster.at("c").is_paused) = (true, true);
    assert!(!cluster.reads("a"));
    assert_eq!(cluster.status("a").hold, Some(Hold::Archive { missing: vec![node("c")] }));
    (cluster.is_one_store_down, cluster.is_one_store_slow) = (false, true);
    assert!(cluster.reads("a"));
}

/// The second store is too slow for a round that does not ask for it.
#[test]
fn a_shard_waits_for_its_slow_store_after_a_followers_entry_is_overwritten() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_one_store_down = true;
    overwrite_a_followers_entry(&mut cluster);
    cluster.run(3.0);
    (cluster.is_one_store_down, cluster.is_one_store_slow) = (false, true);
    assert_releases(&mut cluster, "date");
}

#[test]
fn a_shard_goes_on_with_one_store_after_a_power_cut() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_one_store_down = true;
    ["a", "b", "c"].into_iter().for_each(|name| cluster.restart(name));
    known_bug("reboot-with-a-store-down", "has no leader after 30 s", || cluster.assert_serves("apple"));
    assert_eq!(cluster.status("a").refusal, Some(MarkRefusal::StoreUnread));
    cluster.is_one_store_down = false;
    cluster.assert_serves("berry");
    cluster.is_one_store_down = true;
    assert_releases(&mut cluster, "cherry");
}

#[test]
fn a_shard_goes_on_with_one_store_through_reboots_in_turn_and_a_crash_of_all_its_processes() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_one_store_down = true;
    for (name, word) in [("a", "apple"), ("b", "berry"), ("c", "cherry")] {
        cluster.restart(name);
        assert_releases(&mut cluster, word);
    }
    ["a", "b", "c"].into_iter().for_each(|name| cluster.restart_process(name));
    assert_releases(&mut cluster, "date");
}

#[test]
fn a_shard_goes_on_after_a_follower_has_rebooted_in_an_outage() {
    known_bug("one-reboot-in-an-outage", HELD, || {
        let mut cluster = Cluster::form(&["a", "b", "c"]);
        cluster.is_archive_down = true;
        cluster.restart("b");
        assert_releases(&mut cluster, "apple");
    });
}

fn run_only(cluster: &mut Cluster, names: [Name; 2]) {
    cluster.processes.iter_mut().for_each(|(name, it)| it.is_paused = !names.contains(name));
}

/// The clone of `a` reads every store, as its rejoin with `b` requires, and writes to none yet.
fn rejoin_as_a_clone(cluster: &mut Cluster, clone: DiskImage) {
    cluster.is_archive_down = true;
    cluster.start("a2", clone);
    cluster.at("a2").take(Input::Vouch);
    cluster.link_only(&[("a2", "b"), ("a", "c")]);
    run_only(cluster, ["a2", "b"]);
    cluster.run(2.0);
    cluster.is_archive_down = false;
}

/// A clone of `a` goes on with `b` and one store, and the first `a` with `c` and the other. Neither side can release anything.
/// Then the first `a` is switched off, and everybody reaches both stores.
#[test]
fn a_shard_goes_on_after_twins_that_each_reached_one_store() {
    known_bug("twins-with-a-store-each", "has no leader after 30 s", || {
        let mut cluster = Cluster::form(&["a", "b", "c"]);
        let (clone, second_store) = (cluster.image("a"), cluster.archive.clone());
        rejoin_as_a_clone(&mut cluster, clone);
        cluster.is_one_store_down = true;
        cluster.commit(SHARD, "apple");

        let first_store = std::mem::replace(&mut cluster.archive, second_store);
        run_only(&mut cluster, ["a", "c"]);
        cluster.commit(SHARD, "avocado");
        assert!(!cluster.is_released(SHARD, "apple") && !cluster.is_released(SHARD, "avocado"));

        for (node, marks) in first_store {
            cluster.archive.entry(node).or_default().raise(marks.iter());
        }
        cluster.processes.remove("a");
        cluster.processes.values_mut().for_each(|it| it.is_paused = false);
        (cluster.links, cluster.is_one_store_down) = (None, false);
        cluster.assert_serves("berry");
    });
}

/// The survivors and the stores end as in the test above. But the first `a` had reached both stores and answered, and one of
/// them then went back in time.
#[test]
fn a_mark_that_is_in_only_one_store_may_stand_for_an_answer() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let (clone, old_store) = (cluster.image("a"), cluster.archive.clone());
    rejoin_as_a_clone(&mut cluster, clone);
    run_only(&mut cluster, ["a", "c"]);
    cluster.is_archive_down = true;
    cluster.at("a").take(Input::Write(SHARD, "avocado".into()));
    cluster.run_until("the commit", |it| it.holds("c", SHARD, "avocado"));
    (cluster.is_archive_down, cluster.at("c").is_paused) = (false, true);
    cluster.run_until("the answer", |it| it.is_released(SHARD, "avocado"));
    cluster.processes.remove("a");
    cluster.in_flight.clear();

    let sound_store = std::mem::replace(&mut cluster.archive, old_store);
    (cluster.is_one_store_down, cluster.links) = (true, None);
    run_only(&mut cluster, ["a2", "b"]);
    cluster.commit(SHARD, "apple");
    assert!(!cluster.is_released(SHARD, "apple") && !cluster.is_released(SHARD, "avocado"));

    for (node, marks) in sound_store {
        cluster.archive.entry(node).or_default().raise(marks.iter());
    }
    (cluster.is_one_store_down, cluster.at("c").is_paused) = (false, false);
    cluster.assert_no_leader_lacks(SHARD, "avocado");
    assert!(!cluster.is_released(SHARD, "apple"), "both histories are released");
}

/// Each turn of each node comes later than a round stays fresh.
#[test]
fn a_move_ends_among_starved_nodes() {
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    let members = |cluster: &Cluster| cluster.status("a").route.unwrap().membership;
    cluster.send_order(SHARD, ChangeKind::Move { from: Some(node("c")), to: node("d") });
    cluster.run_until("a learner", |it| members(it).learner().is_some());
    for _ in 0..1_000 {
        cluster.processes.values_mut().for_each(|it| drop(it.take(Input::Wake(Duration::from_millis(130)))));
        cluster.run(0.006);
    }
    assert!(members(&cluster).on(node("c")).is_none(), "the move has not ended");
}

fn release_beside_a_hung_disk(hung: Name) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.at(hung).take(Input::HangDisk);
    cluster.without_archive.push("a");
    assert_releases(&mut cluster, "apple");
}

#[test]
fn a_leader_without_the_archive_passes_over_a_voter_whose_disk_hangs() {
    release_beside_a_hung_disk("c");
    release_beside_a_hung_disk("b");
}

#[test]
fn a_shard_goes_on_once_its_voter_is_back_although_the_archive_is_full() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    (cluster.is_archive_full, cluster.at("c").is_paused) = (true, true);
    cluster.commit(SHARD, "apple");
    cluster.run(60.0);
    cluster.at("c").is_paused = false;
    cluster.run(10.0);
    assert!(cluster.is_released(SHARD, "apple"), "apple {HELD}");
}

/// Rounds fail until a node's stores are confirmed, and are late while it searches every node's marks.
#[test]
fn rounds_that_fail_or_are_late_beside_a_working_archive_open_no_shortcut() {
    for hangs in [false, true] {
        let mut cluster = Cluster::form(&["a", "b", "c"]);
        cluster.commit(SHARD, "apple");
        cluster.are_rounds_excused = true;
        *(if hangs { &mut cluster.with_hung_archive } else { &mut cluster.without_archive }) =
            vec!["a", "b", "c"];
        cluster.commit(SHARD, "berry");
        cluster.run(2.0);
        assert!(!cluster.is_released(SHARD, "berry"), "it was answered without a mark");
        (cluster.are_rounds_excused, cluster.is_archive_down) = (false, true);
        cluster.with_hung_archive.clear();
        assert_releases(&mut cluster, "cherry");
    }
}

#[test]
fn a_round_is_not_late_while_its_thread_does_not_run() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.commit(SHARD, "apple");
    cluster.with_hung_archive = vec!["a", "b", "c"];
    let stall = |cluster: &mut Cluster, is_stalled| {
        ["a", "b", "c"].map(|name| cluster.at(name).take(Input::StallRounds(is_stalled)))
    };
    stall(&mut cluster, true);
    cluster.commit(SHARD, "berry");
    cluster.run(1.2);
    assert!(!cluster.is_released(SHARD, "berry"), "it was answered without a mark");
    stall(&mut cluster, false);
    cluster.run(1.0);
    assert!(cluster.is_released(SHARD, "berry"), "berry {HELD}");
}
