//! Machines that are reverted or cloned together with their memory, and so do not rejoin.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tollgate_topology::ChangeKind;

use crate::cluster::*;
use crate::forked_rows::truncate_the_log;

const LONG_PAUSE: Duration = Duration::from_secs(60);
/// Too short for a sign of the revert, which would close the shortcut for a while.
const SHORT_PAUSE: Duration = Duration::from_millis(900);

/// Followers drop the messages of a leader whose clock has gone back. That must not be what protects them.
fn resume(cluster: &mut Cluster, name: Name, memory: Snapshot) {
    resume_after(cluster, name, memory, LONG_PAUSE);
}

fn resume_after(cluster: &mut Cluster, name: Name, memory: Snapshot, pause: Duration) {
    let mut process = Process::resume(memory);
    process.take(Input::Wake(pause));
    cluster.processes.insert(name, process);
}

fn write(cluster: &mut Cluster, word: &str) {
    cluster.at("a").take(Input::Write(SHARD, word.into()));
    cluster.run(0.006);
}

fn release_apple(cluster: &mut Cluster) {
    cluster.run_until("apple to be released", |it| it.is_released(SHARD, "apple"));
}

/// `a` releases `apple` with `b` and a round. It is then reverted, and reaches only `c`.
fn revert_after_a_round() -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let memory = cluster.at("a").past.clone();
    cluster.link_only(&[("a", "b")]);
    write(&mut cluster, "apple");
    release_apple(&mut cluster);
    cluster.link_only(&[("a", "c")]);
    resume(&mut cluster, "a", memory);
    cluster
}

/// Its rounds begin to pass once it has committed these words.
fn commit_rivals(mut cluster: Cluster, words: &[&str]) {
    cluster.is_archive_down = true;
    for word in words {
        write(&mut cluster, word);
        cluster.run_until("a second history", |it| it.holds("a", SHARD, word));
    }
    cluster.is_archive_down = false;
    cluster.run(5.0);
    assert!(!cluster.is_released(SHARD, words[0]), "both histories are released");
}

#[test]
fn a_reverted_leader_does_not_take_its_lost_mark_for_its_own() {
    commit_rivals(revert_after_a_round(), &["avocado"]);
}

#[test]
fn a_reverted_leader_does_not_erase_its_lost_mark() {
    commit_rivals(revert_after_a_round(), &["avocado", "berry"]);
}

/// `a` drops `c`, and then has every voter but only the first store. It is reverted, and reaches only `c` and the second.
#[test]
fn a_leader_that_is_reverted_to_before_a_drop_answers_no_stale_read_from_the_other_store() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let (memory, second_store) = (cluster.at("a").past.clone(), cluster.archive.clone());
    cluster.is_one_store_down = true;
    cluster.link_only(&[("a", "b")]);
    cluster.run(3.0);
    cluster.order(SHARD, ChangeKind::Drop(node("c")));
    assert!(cluster.status("a").route.unwrap().membership.on(node("c")).is_none(), "the script needs a drop");
    cluster.commit(SHARD, "apple");
    let is_released = cluster.is_released(SHARD, "apple");

    cluster.processes.remove("b");
    cluster.archive = second_store;
    cluster.link_only(&[("a", "c")]);
    resume(&mut cluster, "a", memory);
    assert!(!(is_released && cluster.reads("a")), "a has answered a read without `apple`");
}

/// The marks have long covered `apple`. A leader that took the shortcut would never read them.
#[test]
fn a_shard_whose_machines_are_all_reverted_releases_no_rival_of_a_marked_entry() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let memories = ["a", "b", "c"].map(|name| (name, cluster.at(name).past.clone()));
    cluster.commit(SHARD, "apple");
    cluster.run(5.0);
    assert!(cluster.is_released(SHARD, "apple"), "the script needs apple to be released");
    cluster.in_flight.clear();
    // Their monotonic clocks go back with them.
    cluster.processes.extend(memories.map(|(name, memory)| (name, Process::resume(memory))));
    write(&mut cluster, "avocado");
    cluster.run(5.0);
    assert!(!cluster.is_released(SHARD, "avocado"), "both histories are released");
}

#[test]
fn a_follower_does_not_build_on_an_entry_that_its_leader_has_forgotten() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let memory = cluster.at("a").past.clone();
    cluster.links = Some([("a", "b")].into());
    write(&mut cluster, "apple");
    cluster.run(0.02);
    resume(&mut cluster, "a", memory);
    cluster.links = None;
    write(&mut cluster, "avocado");
    cluster.commit(SHARD, "berry");
    assert!(cluster.status("b").has_forked && !cluster.holds("b", SHARD, "berry"));
}

fn replay_acknowledgements(is_archive_down: bool) {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let (memory, mut replies) = (cluster.at("a").past.clone(), Vec::new());
    write(&mut cluster, "apple");
    while !cluster.is_released(SHARD, "apple") {
        replies.extend(cluster.in_flight.iter().filter(|it| it.1 == node("a")).cloned());
        cluster.run(0.006);
    }
    cluster.link_only(&[]);
    cluster.is_archive_down = is_archive_down;
    resume(&mut cluster, "a", memory);
    write(&mut cluster, "avocado");
    for (from, _, reply) in replies {
        cluster.at("a").take(Input::Message(node(from), reply.into()));
    }
    cluster.run(1.0);
    assert!(!cluster.is_released(SHARD, "avocado"), "both histories are released");
}

/// While the archive works, the marks would make up for the rule under test.
#[test]
fn a_reverted_leader_does_not_count_acknowledgements_of_its_lost_entry() {
    replay_acknowledgements(false);
    replay_acknowledgements(true);
}

/// `c` stores `apple`, and is paused before it learns of the commit. `a` releases it, and is reverted as an outage begins.
fn revert_beside_a_paused_holder() -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let memory = cluster.at("a").past.clone();
    cluster.link_only(&[("a", "c")]);
    write(&mut cluster, "apple");
    cluster.run_until("the commit", |it| it.holds("a", SHARD, "apple"));
    cluster.at("c").is_paused = true;
    release_apple(&mut cluster);

    cluster.is_archive_down = true;
    resume(&mut cluster, "a", memory);
    cluster
}

fn elect_without_c(cluster: &mut Cluster) {
    cluster.run(3.0);
    cluster.links = None;
    cluster.run(3.0);
}

fn assert_rival_is_held(mut cluster: Cluster) {
    cluster.commit(SHARD, "avocado");
    assert!(cluster.holds("c", SHARD, "avocado"), "the script needs every voter to have the rival");
    assert!(!cluster.is_released(SHARD, "avocado"), "both histories are released");
}

/// No start changes, so only the record of `c` shows what the next leader has replaced.
#[test]
fn a_reverted_leader_that_overwrites_a_released_entry_inherits_no_shortcut() {
    let mut cluster = revert_beside_a_paused_holder();
    elect_without_c(&mut cluster);
    cluster.at("c").is_paused = false;
    assert_rival_is_held(cluster);
}

/// The store that answers has gone back to the start, and the one that has the mark of `apple` is down.
#[test]
fn a_reverted_leader_releases_no_rival_by_a_store_that_has_gone_back_too() {
    let mut cluster = revert_beside_a_paused_holder();
    cluster.archive = Cluster::form(&["a", "b", "c"]).archive;
    (cluster.is_archive_down, cluster.is_one_store_down) = (false, true);
    elect_without_c(&mut cluster);
    cluster.at("c").is_paused = false;
    assert_rival_is_held(cluster);
}

/// The same, but `a` still leads its term, and is asked before it has written anything.
#[test]
fn a_reverted_leader_answers_no_stale_read_by_a_store_that_has_gone_back_too() {
    for is_holder_paused in [true, false] {
        let mut cluster = Cluster::form(&["a", "b", "c"]);
        let (memory, old_store) = (cluster.at("a").past.clone(), cluster.archive.clone());
        cluster.link_only(&[("a", "c")]);
        write(&mut cluster, "apple");
        release_apple(&mut cluster);

        cluster.in_flight.clear();
        (cluster.links, cluster.at("c").is_paused) = (None, is_holder_paused);
        (cluster.archive, cluster.is_one_store_down) = (old_store, true);
        resume(&mut cluster, "a", memory);
        assert!(!cluster.reads("a") || cluster.holds("a", SHARD, "apple"), "a has answered a stale read");
    }
}

/// The crash comes when the snapshot is in place, and the old log is not yet cleared.
#[test]
fn a_snapshot_that_replaces_a_released_entry_is_remembered_even_through_a_crash() {
    for crashes in [false, true] {
        let mut cluster = revert_beside_a_paused_holder();
        elect_without_c(&mut cluster);
        truncate_the_log(&mut cluster);
        let stored = |it: &Cluster| it.processes["c"].disk.drive.borrow().durable_index(SHARD);
        let before = stored(&cluster);
        cluster.at("c").is_paused = false;
        cluster.run_until("a snapshot", |it| stored(it) > before);
        if crashes {
            cluster.in_flight.clear();
            cluster.restart_process("c");
        }
        assert_rival_is_held(cluster);
    }
}

/// The leader keeps its term, and with it the right to the shortcut.
#[test]
fn a_reverted_leader_does_not_replace_its_released_entry_by_a_snapshot() {
    for restarts in [false, true] {
        let mut cluster = revert_beside_a_paused_holder();
        cluster.links = None;
        write(&mut cluster, "avocado");
        truncate_the_log(&mut cluster);
        cluster.at("c").is_paused = false;
        if restarts {
            cluster.restart_process("c");
        }
        cluster.commit(SHARD, "berry");
        cluster.run(10.0);
        assert!(!cluster.is_released(SHARD, "avocado"), "both histories are released");
    }
}

/// Both histories have an entry of one term at that index, so their lineages agree.
#[test]
fn a_later_leader_does_not_replace_an_applied_entry_of_its_lost_history_by_a_snapshot() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let memory = cluster.at("a").past.clone();
    cluster.link_only(&[("a", "c")]);
    write(&mut cluster, "apple");
    release_apple(&mut cluster);
    cluster.run_until("c to apply it", |it| it.holds("c", SHARD, "apple"));

    cluster.is_archive_down = true;
    cluster.in_flight.clear();
    cluster.link_only(&[("a", "b")]);
    resume(&mut cluster, "a", memory);
    write(&mut cluster, "avocado");
    cluster.order(SHARD, ChangeKind::Lead(node("b")));
    truncate_the_log(&mut cluster);
    cluster.links = None;
    cluster.commit(SHARD, "berry");
    cluster.run(10.0);
    assert!(!cluster.is_released(SHARD, "avocado"), "both histories are released");
    assert!(cluster.status("c").has_forked && cluster.holds("c", SHARD, "apple"));
}

/// `a` hands over to `b`, and stores its first entry. It is then reverted, and hands the same term to `c`, whose first entry
/// reaches nobody. `c` is reverted too, and votes for nobody, so only `a` knows that the term has a second leader.
#[test]
fn a_leader_inherits_no_shortcut_beside_a_rival_of_its_term() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.is_archive_down = true;
    cluster.run(0.1);
    let [old_a, old_c] = ["a", "c"].map(|name| cluster.at(name).past.clone());
    let hand_over = |cluster: &mut Cluster, to: Name, absent: Name| {
        (cluster.at(to).is_paused, cluster.at(absent).is_paused) = (false, true);
        cluster.in_flight.clear();
        cluster.send_order(SHARD, ChangeKind::Lead(node(to)));
        cluster.run_until("an election", |it| it.status(to).route.unwrap().leader == Some(node(to)));
    };
    hand_over(&mut cluster, "b", "c");
    cluster.run(0.05);
    cluster.processes.insert("a", Process::resume(old_a));
    hand_over(&mut cluster, "c", "b");
    let terms = ["b", "c"].map(|name| cluster.status(name).route.unwrap().term);
    assert_eq!(terms[0], terms[1], "the script needs two leaders of one term");

    cluster.in_flight.clear();
    cluster.processes.insert("c", Process::resume(old_c));
    // The first `a` has testified to `b`, but this start has not.
    cluster.restart_process("a");
    cluster.at("b").is_paused = false;
    cluster.commit(SHARD, "apple");
    assert!(cluster.leader(SHARD) == Some("b") && cluster.holds("a", SHARD, "apple"));
    assert!(!cluster.is_released(SHARD, "apple"), "no mark stops the other leader of the term");
}

/// `a` releases `apple` by a round, and crashes before its disk says that it is committed. `c` had the only other copy.
#[test]
fn a_leader_that_crashes_does_not_disown_what_it_has_released() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let memory = cluster.at("c").past.clone();
    cluster.link_only(&[("a", "c")]);
    write(&mut cluster, "apple");
    release_apple(&mut cluster);

    (cluster.is_archive_down, cluster.do_reads_fail) = (true, true);
    cluster.in_flight.clear();
    cluster.restart_process("a");
    assert!(!cluster.holds("a", SHARD, "apple"), "the script needs a to have lost its commit index");
    resume(&mut cluster, "c", memory);
    cluster.link_only(&[("b", "c")]);
    cluster.run(3.0);
    cluster.links = None;
    cluster.commit(SHARD, "avocado");
    assert!(cluster.holds("a", SHARD, "avocado"), "the script needs every voter to have the rival");
    assert!(!cluster.is_released(SHARD, "avocado"), "both histories are released");
}

/// Every voter has `apple`, and `a` goes back to just before or after it proposed that. In an outage, `apple` and the read take
/// the shortcut.
fn read_after_a_revert(is_proposed: bool, is_archive_down: bool, pause: Duration) -> u32 {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    if is_archive_down {
        cluster.is_archive_down = true;
        write(&mut cluster, "almond");
        cluster.run_until("the shortcut", |it| it.is_released(SHARD, "almond"));
    }
    let before = cluster.at("a").past.clone();
    write(&mut cluster, "apple");
    let after = cluster.at("a").past.clone();
    release_apple(&mut cluster);
    cluster.in_flight.clear();
    resume_after(&mut cluster, "a", if is_proposed { after } else { before }, pause);
    cluster.at("a").take(Input::Read(SHARD));
    let answered = |cluster: &Cluster| cluster.processes["a"].host.machine(SHARD).unwrap().answered_reads;
    for _ in 0..400 {
        cluster.run(0.006);
        assert!(answered(&cluster) == 0 || cluster.holds("a", SHARD, "apple"), "a read has missed `apple`");
    }
    cluster.is_archive_down = false;
    cluster.assert_no_leader_lacks(SHARD, "apple");
    cluster.assert_serves("berry");
    answered(&cluster)
}

#[test]
fn a_reverted_leader_answers_no_read_without_an_entry_that_it_has_forgotten() {
    for pause in [LONG_PAUSE, SHORT_PAUSE] {
        assert_eq!([false, true].map(|is_down| read_after_a_revert(false, is_down, pause)), [0, 0]);
    }
}

#[test]
fn a_reverted_leader_answers_no_read_without_a_commit_that_it_has_forgotten() {
    for pause in [LONG_PAUSE, SHORT_PAUSE] {
        assert_eq!([false, true].map(|is_down| read_after_a_revert(true, is_down, pause)), [1, 1]);
    }
}

#[test]
fn a_reverted_follower_exits_when_it_hears_of_what_it_has_acknowledged() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let memory = cluster.at("b").past.clone();
    cluster.commit(SHARD, "apple");
    resume(&mut cluster, "b", memory);
    cluster.assert_serves("berry");
    assert_eq!(cluster.superseded, ["b"]);
}

/// Cuts links, stops the archive, writes and reads at random. Meanwhile one machine is reverted several times, or cloned. Of
/// any two sets of released words one must contain the other, and a read must see all that was released before it.
fn storm(seed: u64) -> (usize, usize) {
    let (mut random, mut cluster) = (StdRng::seed_from_u64(seed), Cluster::form(&["a", "b", "c"]));
    let (faulty, clone) = *[("a", "a2"), ("a", "a2"), ("b", "b2")].choose(&mut random).unwrap();
    let resumed = if seed.is_multiple_of(3) { clone } else { faulty };
    let (mut memory, mut longest) = (cluster.at(faulty).past.clone(), BTreeSet::new());
    let (mut reads, mut answered) = (BTreeMap::new(), 0);
    for step in 0..80 {
        match random.random_range(0..17) {
            0 | 1 => cluster.links = None,
            2 => cluster.link_only(&[("a", "b"), ("a2", "c"), ("b2", "c")]),
            3 => cluster.link_only(&[("a", "c"), ("a2", "b"), ("a", "b2")]),
            4 => cluster.link_only(&[("b", "c"), ("a", "b2")]),
            5 => cluster.is_archive_down = random.random_bool(0.4),
            6 => cluster.is_one_store_down = random.random_bool(0.3),
            7..10 => memory = cluster.processes.get(faulty).map_or(memory, |it| it.past.clone()),
            10 | 11 if step > 5 => {
                let mut process = Process::resume(memory.clone());
                process.take(Input::Wake(Duration::from_secs(step * random.random_range(0..3))));
                cluster.processes.insert(resumed, process);
                reads.remove(resumed);
            }
            12 | 13 if cluster.leader(SHARD).is_some() => {
                let successor = *["a", "b", "c"].choose(&mut random).unwrap();
                cluster.send_order(SHARD, ChangeKind::Lead(node(successor)));
            }
            _ => {}
        }
        reads.retain(|name, _| cluster.processes.get(name).is_some_and(|it| it.host.leads(SHARD)));
        for (&name, process) in cluster.processes.iter_mut().filter(|(_, it)| it.host.leads(SHARD)) {
            if random.random_bool(0.6) {
                process.take(Input::Write(SHARD, format!("{name} at {step}")));
            }
            let words = process.host.machine(SHARD).unwrap();
            if !words.is_reading && !words.wants_read {
                reads.insert(name, (words.answered_reads, longest.clone()));
                process.take(Input::Read(SHARD));
            }
        }
        for _ in 0..*[1, 2, 4, 20, 80, 300].choose(&mut random).unwrap() {
            cluster.run(0.006);
            for (name, process) in &cluster.processes {
                let Some(words) = process.host.machine(SHARD) else { continue };
                if reads.get(name).is_some_and(|(before, _)| words.answered_reads > *before) {
                    assert!(
                        words.words.is_superset(&reads.remove(name).unwrap().1),
                        "seed {seed}: a stale read"
                    );
                    answered += 1;
                }
            }
        }
        cluster.extend_released(&mut longest, seed);
    }
    (longest.len(), answered)
}

#[test]
fn no_answer_is_wrong_whenever_a_machine_is_reverted_or_cloned() {
    // In seed 3372 a follower with another history acknowledged its own commit index, and the leader counted that.
    let storms = (0..200).chain([3372]).map(storm);
    let (words, reads) = storms.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    assert!(words > 1_000 && reads > 1_000, "the storms had only {words} words and {reads} reads");
}
