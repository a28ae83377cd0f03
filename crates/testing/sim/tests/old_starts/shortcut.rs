//! The shortcut is open only while the archive is out, so any number of voters may forget while it works.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tollgate_known_bug::known_bug;
use tollgate_topology::Timestamp;

use crate::LOST;
use crate::cluster::*;

const ALL: [Name; 3] = ["a", "b", "c"];
const RIVALS: &str = "both histories are released";

type Memories = [(Name, Snapshot); 3];

fn memories(cluster: &mut Cluster) -> Memories {
    ALL.map(|name| (name, cluster.at(name).past.clone()))
}

/// Returns how many milliseconds that took.
fn release(cluster: &mut Cluster, word: &str) -> u32 {
    cluster.at("a").take(Input::Write(SHARD, word.into()));
    let mut steps = (1..=1_000).map(|step| {
        cluster.run(0.006);
        (5 * step, cluster.is_released(SHARD, word))
    });
    steps.find(|it| it.1).unwrap_or_else(|| panic!("{word} is not released")).0
}

/// Releases `apple` beside a working archive, and then reverts every machine.
fn forget_apple(cluster: &mut Cluster, memories: Memories) {
    (cluster.is_archive_down, cluster.with_hung_archive) = (false, Vec::new());
    cluster.run(2.0);
    release(cluster, "apple");
    cluster.in_flight.clear();
    cluster.processes.extend(memories.map(|(name, memory)| (name, Process::resume(memory))));
}

fn propose_rival(cluster: &mut Cluster, seconds: f32) {
    cluster.at("a").take(Input::Write(SHARD, "avocado".into()));
    cluster.run(seconds);
}

fn assert_no_rival(mut cluster: Cluster) {
    cluster.run(5.0);
    assert!(cluster.holds("a", SHARD, "avocado"), "the script needs a second history");
    assert!(!cluster.is_released(SHARD, "avocado"), "{RIVALS}");
}

fn all_reverted() -> Cluster {
    let mut cluster = Cluster::form(&ALL);
    let memories = memories(&mut cluster);
    forget_apple(&mut cluster, memories);
    cluster
}

/// Every disk goes back to just before `apple`, as soon as it is released.
fn forget_on_every_disk(mut cluster: Cluster) {
    let names = Vec::from_iter(cluster.processes.keys().copied());
    let backups = Vec::from_iter(names.into_iter().map(|name| (name, cluster.image(name))));
    release(&mut cluster, "apple");
    backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    (cluster.is_archive_down, cluster.is_one_store_down) = (false, false);
    cluster.assert_no_leader_lacks(SHARD, "apple");
}

#[test]
fn three_disks_that_go_back_by_a_moment_are_noticed() {
    forget_on_every_disk(Cluster::form(&ALL));
}

#[test]
fn the_only_disk_of_a_shard_that_goes_back_by_a_moment_is_noticed() {
    forget_on_every_disk(Cluster::form_with(1, &["a"]));
}

#[test]
fn the_store_that_works_has_the_mark_of_each_answer() {
    let mut cluster = Cluster::form(&ALL);
    cluster.is_one_store_down = true;
    forget_on_every_disk(cluster);
}

#[test]
fn machines_that_are_all_reverted_answer_no_stale_read() {
    assert!(!all_reverted().reads("a"), "a has answered a read without `apple`");
}

#[test]
fn one_failed_round_does_not_open_the_shortcut() {
    let mut cluster = all_reverted();
    cluster.is_archive_down = true;
    propose_rival(&mut cluster, 0.1);
    cluster.is_archive_down = false;
    assert_no_rival(cluster);
}

#[test]
fn a_round_that_a_pause_has_made_late_does_not_open_the_shortcut() {
    let mut cluster = all_reverted();
    cluster.with_hung_archive = ALL.into();
    propose_rival(&mut cluster, 0.1);
    cluster.processes.values_mut().for_each(|it| drop(it.take(Input::Wake(Duration::from_secs(60)))));
    cluster.run(0.2);
    cluster.with_hung_archive.clear();
    assert_no_rival(cluster);
}

/// A reverted machine takes a directory for another store, until it has left a new probe there.
#[test]
fn marks_that_can_be_read_stop_a_leader_whose_rounds_fail() {
    let mut cluster = all_reverted();
    cluster.is_archive_down = true;
    propose_rival(&mut cluster, 0.1);
    let marks = cluster.archive[&node("a")].clone();
    cluster.at("a").take(Input::NoticeMarks(marks));
    assert_no_rival(cluster);
}

#[test]
fn machines_that_are_reverted_to_an_outage_try_the_archive_afresh() {
    for moment in 0..10 {
        let mut cluster = Cluster::form(&ALL);
        cluster.is_archive_down = true;
        release(&mut cluster, "berry");
        cluster.run(0.13 * moment as f32);
        let memories = memories(&mut cluster);
        forget_apple(&mut cluster, memories);
        cluster.run(0.3);
        if cluster.leader(SHARD).is_some() {
            propose_rival(&mut cluster, 5.0);
        }
        assert!(!cluster.is_released(SHARD, "avocado"), "{RIVALS}");
    }
}

#[test]
fn only_the_first_answer_of_an_outage_waits_and_the_first_after_it_has_a_mark() {
    let faults: [fn(&mut Cluster); 3] = [
        |it| it.is_archive_down = true,
        |it| it.is_archive_full = true,
        |it| it.with_hung_archive = ALL.into(),
    ];
    for fault in faults {
        let mut cluster = Cluster::form(&ALL);
        fault(&mut cluster);
        assert!((150..=650).contains(&release(&mut cluster, "first")));
        assert!((0..200).all(|word| release(&mut cluster, &word.to_string()) <= 50));
        assert!(cluster.reads("a"));
        (cluster.is_archive_full, cluster.is_archive_down) = (false, false);
        cluster.with_hung_archive.clear();
        cluster.run(0.35);
        forget_on_every_disk(cluster);
    }
}

/// Writes, reads and cuts links at random. Meanwhile any of the machines go back to one moment, each with its disk alone or
/// with its memory too, and every start is vouched for.
fn storm(seed: u64) -> usize {
    let (mut random, mut cluster) = (StdRng::seed_from_u64(seed), Cluster::form(&ALL));
    let (mut images, mut longest) = (Vec::new(), BTreeSet::new());
    for step in 0..40 {
        match random.random_range(0..12) {
            0..3 => cluster.links = None,
            3 => cluster.link_only(&[*[("a", "b"), ("a", "c"), ("b", "c")].choose(&mut random).unwrap()]),
            4..8 => {
                let running = cluster.processes.iter();
                images = running
                    .map(|(&name, it)| (name, it.past.clone(), it.disk.drive.borrow().backup()))
                    .collect();
            }
            8 if step > 5 => {
                cluster.in_flight.clear();
                for (name, memory, disk) in images.clone() {
                    match random.random_range(0..7) {
                        0 => {}
                        1..4 => drop(cluster.processes.insert(name, Process::resume(memory))),
                        _ => {
                            cluster.start(name, disk);
                            cluster.at(name).take(Input::Vouch);
                        }
                    }
                }
            }
            _ => {}
        }
        for (name, process) in cluster.processes.iter_mut().filter(|(_, it)| it.host.leads(SHARD)) {
            process.take(Input::Write(SHARD, format!("{name} at {step}")));
        }
        cluster.run(*[0.01, 0.05, 0.1, 0.4, 1.5].choose(&mut random).unwrap());
        cluster.extend_released(&mut longest, seed);
    }
    longest.len()
}

#[test]
fn no_two_histories_are_released_beside_a_working_archive_however_many_voters_forget() {
    let words: usize = (0..300).map(storm).sum();
    assert!(words > 3_000, "the storms released only {words} words");
}

#[test]
fn voters_that_forget_an_answer_of_an_outage_are_noticed() {
    known_bug("outage-forgotten", LOST, || {
        let mut cluster = Cluster::form(&ALL);
        cluster.is_archive_down = true;
        forget_on_every_disk(cluster);
    });
}

#[test]
fn machines_that_are_all_reverted_release_no_rival_in_an_outage() {
    known_bug("outage-forgotten", RIVALS, || {
        let mut cluster = all_reverted();
        (cluster.is_archive_down, cluster.do_reads_fail) = (true, true);
        propose_rival(&mut cluster, 0.1);
        assert_no_rival(cluster);
    });
}

#[test]
fn machines_that_are_reverted_to_an_outage_release_no_rival_at_once() {
    let mut cluster = Cluster::form(&ALL);
    cluster.is_archive_down = true;
    release(&mut cluster, "berry");
    let memories = memories(&mut cluster);
    forget_apple(&mut cluster, memories);
    propose_rival(&mut cluster, 0.1);
    assert_no_rival(cluster);
}

/// The snapshot is taken just after an answer of the outage.
fn reverted_into(outage: fn(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::form(&ALL);
    outage(&mut cluster);
    release(&mut cluster, "berry");
    let memories = memories(&mut cluster);
    forget_apple(&mut cluster, memories);
    cluster
}

/// The archive is back, and its rounds take 100 ms.
fn answer_after_a_moment(cluster: &mut Cluster) {
    cluster.with_hung_archive = ALL.into();
    cluster.run(0.1);
    cluster.with_hung_archive.clear();
}

#[test]
fn machines_that_are_reverted_to_an_outage_answer_no_stale_read_at_once() {
    let mut cluster = reverted_into(|it| it.is_archive_down = true);
    cluster.at("a").take(Input::Read(SHARD));
    answer_after_a_moment(&mut cluster);
    cluster.run(3.0);
    assert_eq!(cluster.at("a").host.machine(SHARD).unwrap().answered_reads, 0, "a read has missed `apple`");
}

#[test]
fn machines_that_are_reverted_to_a_hung_archive_release_no_rival_at_once() {
    known_bug("reverted-into-an-outage", RIVALS, || {
        let mut cluster = reverted_into(|it| it.with_hung_archive = ALL.into());
        propose_rival(&mut cluster, 0.0);
        answer_after_a_moment(&mut cluster);
        assert_no_rival(cluster);
    });
}

/// The archive works. But the revert has broken the connection of the exchange that was under way, which fails after 700 ms.
#[test]
fn machines_that_are_reverted_to_a_hung_exchange_release_no_rival() {
    known_bug("reverted-into-an-outage", RIVALS, || {
        let mut cluster = reverted_into(|it| it.with_hung_archive = ALL.into());
        cluster.with_hung_archive = vec!["a"];
        assert!(cluster.at("a").round.is_some(), "the script needs an exchange from before the snapshot");
        propose_rival(&mut cluster, 0.7);
        cluster.at("a").take(Input::RoundOver(None));
        cluster.with_hung_archive.clear();
        assert_no_rival(cluster);
    });
}

/// The leader's monotonic clock has run on, its wall clock is set right, or a follower has had to dial it again.
fn signs_of_a_revert() -> [Input; 3] {
    [Input::Wake(Duration::from_secs(2)), Input::WallClock(Timestamp(2_000_000)), Input::Link(node("b"), 1)]
}

fn hang(cluster: &mut Cluster) {
    cluster.at("a").take(Input::Link(node("b"), 0));
    cluster.with_hung_archive = ALL.into();
}

/// The exchange from before the snapshot hangs for another 300 ms, and then passes or fails.
#[test]
fn machines_that_show_a_sign_of_their_revert_to_a_hung_archive_release_no_rival_and_no_stale_read() {
    let mut failures = Vec::new();
    for (number, sign) in signs_of_a_revert().into_iter().enumerate() {
        for does_fail in [false, true] {
            let mut cluster = reverted_into(hang);
            cluster.with_hung_archive = ALL.into();
            cluster.at("a").take(sign.clone());
            cluster.at("a").take(Input::Read(SHARD));
            propose_rival(&mut cluster, 0.3);
            if does_fail {
                cluster.at("a").take(Input::RoundOver(None));
                cluster.run(0.1);
            }
            cluster.with_hung_archive.clear();
            cluster.run(5.0);
            assert!(cluster.holds("a", SHARD, "avocado"), "the script needs a second history");
            let has_read = cluster.at("a").host.machine(SHARD).unwrap().answered_reads > 0;
            failures
                .extend((has_read || cluster.is_released(SHARD, "avocado")).then_some((number, does_fail)));
        }
    }
    assert_eq!(failures, [], "{RIVALS}, or a read has missed `apple`");
}

#[test]
fn a_false_sign_of_a_revert_delays_only_the_next_answer_of_an_outage() {
    for sign in signs_of_a_revert() {
        let mut cluster = Cluster::form(&ALL);
        hang(&mut cluster);
        release(&mut cluster, "first");
        cluster.at("a").take(sign);
        assert!((150..=650).contains(&release(&mut cluster, "second")));
        assert!((0..200).all(|word| release(&mut cluster, &word.to_string()) <= 50));
    }
}

#[test]
fn a_link_that_keeps_breaking_does_not_stop_the_answers_of_an_outage() {
    let mut cluster = Cluster::form(&ALL);
    hang(&mut cluster);
    cluster.at("a").take(Input::Write(SHARD, "apple".into()));
    for link in 1..=10 {
        cluster.at("a").take(Input::Link(node("b"), link));
        cluster.run(0.1);
    }
    assert!(cluster.is_released(SHARD, "apple"));
}

/// Every round passes, after 700 ms.
#[test]
fn machines_that_are_all_reverted_release_no_rival_beside_a_slow_archive() {
    known_bug("outage-forgotten", RIVALS, || {
        let mut cluster = all_reverted();
        cluster.with_hung_archive = ALL.into();
        propose_rival(&mut cluster, 0.7);
        cluster.with_hung_archive.clear();
        assert_no_rival(cluster);
    });
}

/// One store is down while `apple` is released. As the machines go back, it returns and the other goes down.
fn forget_as_the_stores_swap(go_back: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::form(&ALL);
    let second_store = cluster.archive.clone();
    cluster.is_one_store_down = true;
    go_back(&mut cluster);
    cluster.archive = second_store;
    cluster
}

fn assert_releases_no_rival(cluster: &mut Cluster) {
    cluster.run(10.0);
    if let Some(leader) = cluster.leader(SHARD) {
        assert!(!cluster.reads(leader), "{leader} has answered a read without `apple`");
        cluster.at(leader).take(Input::Write(SHARD, "avocado".into()));
    }
    cluster.run(5.0);
    assert!(!cluster.is_released(SHARD, "avocado"), "{RIVALS}");
}

#[test]
fn disks_that_go_back_as_the_stores_swap_are_noticed() {
    let mut cluster = forget_as_the_stores_swap(|cluster| {
        let backups = ALL.map(|name| (name, cluster.image(name)));
        release(cluster, "apple");
        cluster.run(60.0);
        backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    });
    assert_releases_no_rival(&mut cluster);
}

/// A voter that seems to have stayed up does not make up for the store.
#[test]
fn two_disks_that_go_back_beside_a_reverted_machine_as_the_stores_swap_are_noticed() {
    let mut cluster = forget_as_the_stores_swap(|cluster| {
        let (backups, memory) =
            (["a", "b"].map(|name| (name, cluster.image(name))), cluster.at("c").past.clone());
        release(cluster, "apple");
        cluster.in_flight.clear();
        cluster.processes.insert("c", Process::resume(memory));
        backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    });
    assert_releases_no_rival(&mut cluster);
}

/// The third voter is silent at first, and then starts on an old disk too.
#[test]
fn disks_that_go_back_as_the_stores_swap_are_noticed_although_they_are_vouched_for() {
    let mut old_c = None;
    let mut cluster = forget_as_the_stores_swap(|cluster| {
        let [a, b, c] = ALL.map(|name| (name, cluster.image(name)));
        release(cluster, "apple");
        cluster.processes.clear();
        old_c = Some(c.1);
        for (name, backup) in [a, b] {
            cluster.start(name, backup);
            cluster.at(name).take(Input::Vouch);
        }
    });
    assert_releases_no_rival(&mut cluster);
    cluster.start("c", old_c.unwrap());
    assert_releases_no_rival(&mut cluster);
}

/// Copies of the disks start elsewhere, and one store fails as soon as they have read it. The machines that the shard has left
/// can prove their runs, and so rejoin with just that store.
#[test]
fn machines_that_a_shard_has_left_release_no_rival_as_the_stores_swap() {
    let mut cluster = Cluster::form(&ALL);
    let old_machines = ALL.map(|name| (name, cluster.image(name), cluster.at(name).past.run));
    let second_store = cluster.archive.clone();
    ALL.into_iter().for_each(|name| cluster.restart(name));
    cluster.is_archive_down = true;
    cluster.run(3.0);
    (cluster.is_archive_down, cluster.is_one_store_down) = (false, true);
    cluster.commit(SHARD, "apple");
    if cluster.is_released(SHARD, "apple") {
        cluster.archive = second_store;
        old_machines.into_iter().for_each(|(name, disk, run)| cluster.start_in_run(name, disk, run));
        assert_releases_no_rival(&mut cluster);
    }
}

#[test]
fn machines_that_are_reverted_as_the_stores_swap_release_no_rival() {
    known_bug("mark-in-one-store", RIVALS, || {
        let mut cluster = forget_as_the_stores_swap(|cluster| {
            let memories = memories(cluster);
            forget_apple(cluster, memories);
        });
        propose_rival(&mut cluster, 0.1);
        assert_no_rival(cluster);
    });
}
