//! Two processes that run as one node, and one whose memory goes back in time.

use std::time::Duration;

use tollgate_known_bug::known_bug;
use tollgate_topology::ChangeKind;

use crate::cluster::*;
use crate::words::prefix;

/// `b` goes back to a snapshot of its memory and disk. `c` has heard from the leader that `b` had stored more since.
fn revert(is_with_memory: bool) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let (memory, disk) = (cluster.at("b").past.clone(), cluster.image("b"));
    cluster.commit(SHARD, "apple");
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "berry");

    cluster.link_only(&[("b", "c")]);
    match is_with_memory {
        true => drop(cluster.processes.insert("b", Process::resume(memory))),
        false => cluster.start("b", disk),
    }
    cluster.assert_no_leader_lacks(SHARD, "berry");
}

#[test]
fn a_machine_that_is_reverted_with_its_memory_is_noticed_by_a_peer_that_knows_better() {
    revert(true);
}

#[test]
fn control_a_machine_that_is_reverted_without_its_memory() {
    revert(false);
}

/// `b` hangs, its stand-in `b2` takes over, and the shard splits. The source shard then leaves `c` for `d`.
fn hang_across_a_split(is_vouched: bool) -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    if is_vouched {
        // This vouch is true, and is not even needed.
        cluster.at("b").take(Input::Vouch);
    }
    let backup = cluster.image("b");
    cluster.at("b").is_paused = true;
    cluster.start("b2", backup);
    cluster.run(3.0);
    cluster.order(SHARD, ChangeKind::Split(prefix('n')));
    cluster.order(SHARD, ChangeKind::Move { from: Some(node("c")), to: node("d") });
    assert!(cluster.at("c").host.machine(SHARD).is_none(), "the script needs the move to be over");
    cluster
}

/// The hung process knows nothing of its stand-in, and `c` cannot tell it, since `b2` never had to rejoin the new shard.
fn wake_beside_a_laggard(is_vouched: bool) {
    let mut cluster = hang_across_a_split(is_vouched);
    cluster.link_only(&[("a", "b2"), ("a", "d")]);
    cluster.commit(UPPER, "pear");

    cluster.at("b").is_paused = false;
    cluster.link_only(&[("b", "c")]);
    cluster.assert_no_leader_lacks(UPPER, "pear");
}

#[test]
fn a_true_vouch_does_not_cover_a_shard_that_is_born_on_a_stand_in() {
    wake_beside_a_laggard(true);
}

#[test]
fn control_the_hung_process_was_never_vouched_for() {
    wake_beside_a_laggard(false);
}

/// The hung process wakes, and hears of the new shard just before it hears that it is superseded in the source.
fn wake_in_the_new_shard(hears_new_shard_first: bool) {
    let mut cluster = hang_across_a_split(false);
    cluster.order(UPPER, ChangeKind::Lead(node("c")));
    cluster.at("b").is_paused = false;
    if hears_new_shard_first {
        cluster.link_only(&[("a", "c"), ("a", "d"), ("b", "c")]);
        cluster.run(0.5);
    }
    cluster.link_only(&[("a", "c"), ("a", "d"), ("b", "a"), ("b", "d")]);
    cluster.run(2.0);
    cluster.links = None;
    cluster.run(5.0);
    assert_eq!(cluster.superseded, ["b"], "only the hung process may exit");
}

#[test]
fn a_hung_process_does_not_take_its_stand_in_with_it() {
    wake_in_the_new_shard(true);
}

/// It is cut off from the source shard for longer than it waits to hear from it.
#[test]
fn a_hung_process_that_long_hears_only_of_the_new_shard_does_not_take_its_stand_in_with_it() {
    known_bug("both-twins-exit-after-a-cut", "only the hung process may exit", || {
        let mut cluster = hang_across_a_split(false);
        cluster.order(UPPER, ChangeKind::Lead(node("c")));
        cluster.at("b").is_paused = false;
        cluster.link_only(&[("a", "c"), ("a", "d"), ("b", "c")]);
        cluster.run(8.0);
        cluster.links = None;
        cluster.run(10.0);
        assert_eq!(cluster.superseded, ["b"], "only the hung process may exit");
    });
}

#[test]
fn control_the_hung_process_hears_of_the_source_shard_first() {
    wake_in_the_new_shard(false);
}

/// The answers to `b2`'s last question are delayed, while another start of its node stores a word and ends.
///
/// With no `pause_by_its_clock`, the clock has stood still, and `b2` reads the answers before it does anything else.
fn answer_late(is_late: bool, pause_by_its_clock: Option<Duration>) -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let backup = cluster.image("b");
    cluster.processes.remove("b");
    cluster.start("b2", backup.clone());
    while !cluster.status("b2").has_caught_up {
        cluster.run(0.006);
    }
    let mut late = Vec::new();
    cluster.at("b2").is_paused = true;
    for _ in 0..4 {
        cluster.run(0.006);
        late.extend(cluster.in_flight.iter().filter(|it| it.1 == node("b")).cloned());
    }
    assert!(!cluster.status("b2").is_current, "the script needs b2 to wait for its answers");

    cluster.start("b3", backup);
    cluster.run(3.0);
    cluster.link_only(&[("a", "b3")]);
    cluster.commit(SHARD, "apple");
    cluster.processes.retain(|&name, _| name != "a" && name != "b3");

    if let Some(pause) = pause_by_its_clock {
        cluster.at("b2").take(Input::Wake(pause));
        cluster.at("b2").take(Input::Turn);
    }
    for (from, _, message) in late.into_iter().filter(|_| is_late) {
        cluster.at("b2").take(Input::Message(node(from), message.into()));
    }
    cluster.at("b2").is_paused = false;
    cluster.run(1.0);
    cluster
}

#[test]
fn late_answers_do_not_make_a_replica_current() {
    let cluster = answer_late(true, Some(Duration::from_millis(6_500)));
    assert!(!cluster.status("b2").is_current, "b2 says that it is current, and lacks `apple`");
}

#[test]
fn late_answers_do_not_make_a_replica_current_whose_clock_stood_still() {
    known_bug("current-with-a-stopped-clock", "b2 says that it is current", || {
        let cluster = answer_late(true, None);
        assert!(!cluster.status("b2").is_current, "b2 says that it is current, and lacks `apple`");
    });
}

/// A process whose clock has stood still cannot know of the pause. Its line speaks only of its own start.
#[test]
fn a_vouch_that_takes_the_line_for_more_than_it_says_loses_no_answer() {
    let mut cluster = answer_late(true, Some(Duration::ZERO));
    assert!(cluster.status("b2").is_current, "the script needs the line");
    cluster.restart("b2");
    cluster.at("b2").take(Input::Vouch);
    cluster.links = None;
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn control_the_answers_are_lost() {
    assert!(!answer_late(false, None).status("b2").is_current);
}

/// `b` has forgotten a start. `a` answers it, and is the only one to have stored a word with that start.
fn vouch_after_an_answer(cluster: &mut Cluster, b: Name) {
    cluster.link_only(&[("a", b)]);
    cluster.run(1.0);
    cluster.processes.remove("a");
    cluster.restart(b);
    cluster.at(b).take(Input::Vouch);
    cluster.links = None;
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

/// `b` restarts before it has heard which start it displaced.
fn displace_twice(is_answer_lost: bool) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let backup = cluster.image("b");
    cluster.restart("b");
    cluster.run(3.0);
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "apple");

    cluster.start("b", backup);
    if is_answer_lost {
        cluster.link_only(&[("a", "b"), ("b", "c")]);
        // Long enough for the hellos. After that `b` is heard, and hears nothing.
        cluster.run(0.021);
        cluster.links = Some([("b", "a"), ("b", "c")].into());
        cluster.run(0.3);
        cluster.restart("b");
    }
    vouch_after_an_answer(&mut cluster, "b");
}

#[test]
fn a_peer_tells_of_a_forgotten_start_though_its_first_answer_was_lost() {
    displace_twice(true);
}

#[test]
fn control_the_first_answer_arrives() {
    displace_twice(false);
}

/// The start of `d` that the move named is one that its backup has never heard of.
#[test]
fn a_peer_tells_of_a_forgotten_start_that_skipped_rejoining() {
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    let backup = cluster.image("d");
    cluster.restart("d");
    cluster.run(1.0);
    cluster.order(SHARD, ChangeKind::Move { from: Some(node("b")), to: node("d") });
    cluster.link_only(&[("a", "d")]);
    cluster.commit(SHARD, "apple");

    cluster.start("d", backup);
    vouch_after_an_answer(&mut cluster, "d");
}

/// A clone of `a` serves with `b` while `c` is cut off. Then the first `a` wakes, and reaches only `c`.
fn wake_after_a_clone(is_cut_off: bool) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.at("a").is_paused = true;
    let clone = cluster.image("a");
    cluster.start("a2", clone);
    cluster.at("a2").take(Input::Vouch);
    if is_cut_off {
        cluster.link_only(&[("a2", "b")]);
    }
    cluster.run(2.0);
    cluster.commit(SHARD, "apple");

    cluster.at("a").is_paused = false;
    cluster.link_only(&[("a", "c")]);
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn a_vouch_for_a_clone_does_not_fork_the_shard() {
    wake_after_a_clone(true);
}

#[test]
fn control_the_clone_reaches_both_partners() {
    wake_after_a_clone(false);
}
