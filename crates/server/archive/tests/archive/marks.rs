//! Files of marks, which several starts of one node write and delete while others read them.

use std::fs;
use std::time::Duration;

use tollgate_archive::*;
use tollgate_known_bug::known_bug;
use tollgate_topology::{GroupId, Incarnation, LogHash, Mark, Marks, NodeId, Position, ReplicaId};

use crate::mirrors::{Sites, flip_a_bit};
use crate::support::*;

const GROUP: GroupId = GroupId::DIRECTORY;
pub const WRITER: NodeId = NodeId(1);

pub fn marks(index: u64, hash: u64, released: u64) -> Marks {
    let [position, released] = [index, released].map(|index| Position { term: 1, index });
    let (mut marks, replica) = (Marks::default(), ReplicaId { serial: 0, node: WRITER });
    marks.raise([(GROUP, Mark { position, hash: LogHash(hash), released, replica })]);
    marks
}

/// The hashes of the marks that a start of the writer finds.
async fn exchange(process: &Mirrors, start: u64, marks: &Marks) -> Vec<u64> {
    let exchange = process.exchange_marks((WRITER, Incarnation(start)), marks, &[], Duration::from_secs(600));
    let (found, is_from_every_store) = exchange.await.unwrap();
    assert!(is_from_every_store);
    found.all_of(GROUP).map(|mark| mark.hash.0).collect()
}

async fn tidy(process: &Mirrors, start: u64) {
    for store in process.stores() {
        store.raise_marks((WRITER, Incarnation(start)), &Marks::default()).await.unwrap();
    }
}

fn files(sites: &Sites) -> Vec<std::path::PathBuf> {
    let folder = fs::read_dir(&sites.paths(&names::marks(0, WRITER))[0]).unwrap();
    let mut files = Vec::from_iter(folder.map(|file| file.unwrap().path()));
    files.sort();
    files
}

/// A folder in place of a file makes its deletion fail, even for root.
#[tokio::test]
async fn a_store_that_refuses_deletions_says_so_and_loses_no_mark() {
    let sites = Sites::new().await;
    let (node, own) = (sites.node(1).await, (WRITER, Incarnation(1)));
    for index in 1..=2 {
        exchange(&node, 1, &marks(index, index, index)).await;
    }
    let stuck = files(&sites).remove(0);
    fs::remove_file(&stuck).and_then(|()| fs::create_dir(&stuck)).unwrap();
    tidy(&node, 1).await;
    let refusal = node.stores()[0].raise_marks(own, &Marks::default()).await;
    assert!(matches!(refusal, Err(Error::Unwritable { .. })), "{refusal:?}");
    for index in 3..=80 {
        assert_eq!(exchange(&node, 1, &marks(index, index, index)).await, [index]);
    }
    assert_eq!(exchange(&sites.node(2).await, 2, &Marks::default()).await, [80]);

    fs::remove_dir(stuck).unwrap();
    for _ in 0..2 {
        tidy(&node, 1).await;
    }
    assert_eq!(files(&sites).len(), 1);
}

/// A second process with the same incarnation is a machine that has been reverted with its memory.
#[tokio::test]
async fn no_process_of_a_node_erases_or_overlooks_the_mark_of_another() {
    let sites = Sites([TestArchive::directory().await, TestArchive::s3().await]);
    let (first, reverted, twin) = (sites.node(1).await, sites.node(2).await, sites.node(3).await);
    assert_eq!(exchange(&first, 1, &marks(5, 10, 3)).await, [10]);
    assert_eq!(exchange(&reverted, 1, &marks(5, 20, 3)).await, [10, 20]);
    assert_eq!(exchange(&twin, 2, &marks(9, 30, 3)).await, [10, 20, 30]);
    for _ in 0..2 {
        tidy(&twin, 2).await;
    }
    assert_eq!(files(&sites).len(), 1);
    assert_eq!(exchange(&first, 1, &Marks::default()).await, [10, 20, 30]);
    assert_eq!(exchange(&first, 1, &marks(9, 40, 9)).await, [40]);
}

#[tokio::test]
async fn a_reader_misses_no_finished_write_and_the_folder_stays_small() {
    let sites = Sites::new().await;
    let (writer, reader) = (sites.node(1).await, sites.node(2).await);
    let written = std::cell::Cell::new(0);
    let write = async {
        for index in 1..=300 {
            exchange(&writer, 1, &marks(index, index, index)).await;
            written.set(index);
        }
    };
    let read = async {
        while let before @ ..300 = written.get() {
            let found = reader.read_marks(WRITER).await.unwrap().of(GROUP);
            assert!(found.map_or(0, |mark| mark.position.index) >= before);
        }
    };
    tokio::join!(write, read);
    assert!(files(&sites).len() <= 140);
}

#[tokio::test]
async fn a_damaged_file_does_not_give_way_to_the_one_before_and_a_lost_store_is_reported() {
    let sites = Sites::new().await;
    let writer = sites.node(1).await;
    for index in [5, 6] {
        exchange(&writer, 1, &marks(index, index, index)).await;
    }
    flip_a_bit(&files(&sites)[1]);
    fs::remove_dir_all(&sites.paths(&names::marks(0, WRITER))[1]).unwrap();
    let found = read_in_a_round(&sites, None).await.unwrap();
    assert!(found.covers(&marks(5, 5, 5)) && found.missing.contains_key(&WRITER), "{found:?}");

    let (own, next) = ((WRITER, Incarnation(1)), marks(7, 7, 7));
    let exchange = || writer.exchange_marks(own, &next, &[], Duration::from_secs(600));
    fs::remove_dir_all(&sites.0[0].root).unwrap();
    assert_eq!(exchange().await.unwrap(), (next.clone(), false));
    fs::remove_dir_all(&sites.0[1].root).unwrap();
    assert!(exchange().await.is_err());
}

#[tokio::test]
async fn a_trial_writes_a_file_although_it_has_no_new_mark() {
    let sites = Sites::new().await;
    let (writer, nothing) = (sites.node(1).await, Marks::default());
    exchange(&writer, 1, &marks(5, 10, 3)).await;
    writer.demand_write_of_marks();
    for _ in 0..2 {
        assert_eq!(exchange(&writer, 1, &nothing).await, [10]);
        assert_eq!(files(&sites).len(), 2);
    }
}

/// A round that is tried again has the same mark. Meanwhile the store may have been replaced by an older copy.
#[tokio::test]
async fn a_store_that_has_lost_a_mark_counts_only_once_it_has_it_again() {
    let sites = Sites::new().await;
    let (writer, own) = (sites.node(1).await, marks(5, 10, 3));
    exchange(&writer, 1, &own).await;
    sites.paths(&names::marks(0, WRITER)).iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());

    let retry = writer.exchange_marks((WRITER, Incarnation(1)), &own, &[], Duration::from_secs(600));
    assert!(retry.await.is_err(), "the round passed, and no store has its mark");
    assert_eq!(exchange(&writer, 1, &own).await, [10]);
    assert_eq!(exchange(&sites.node(2).await, 2, &marks(5, 20, 3)).await, [10, 20]);
}

/// The writer is down while each store in turn is replaced by an empty one.
#[tokio::test]
async fn a_store_that_replaces_another_has_the_marks_of_dead_nodes_before_it_is_believed() {
    let sites = Sites::new().await;
    exchange(&sites.node(1).await, 1, &marks(5, 10, 3)).await;
    for (number, folder) in sites.paths(&names::all_marks(0)).iter().enumerate() {
        fs::remove_dir_all(folder).unwrap();
        let node = sites.node(2).await;
        let new = &node.stores()[number];
        let mut probe = node.leave_probe(new, NodeId(2)).await.unwrap();
        probe.is_write_only = true;
        new.confirm(probe).await;
        assert!(node.vet_new_stores().await.unwrap().1);

        let reader = sites.node(3).await;
        reader.stores()[1 - number].distrust();
        let (own, nothing) = ((NodeId(3), Incarnation(3)), Marks::default());
        let (found, _) = reader.exchange_marks(own, &nothing, &[WRITER], Duration::ZERO).await.unwrap();
        assert_eq!(found, marks(5, 10, 3), "a round in the new store alone misses the mark");
    }

    let writer = sites.node(1).await;
    for _ in 0..2 {
        tidy(&writer, 2).await;
    }
    assert_eq!(files(&sites).len(), 1);
    assert_eq!(exchange(&writer, 2, &Marks::default()).await, [10]);
}

/// The store keeps its `archive.json`, so nobody takes it for a new one.
#[tokio::test]
async fn a_store_that_has_lost_the_marks_of_a_dead_node_does_not_answer_without_them() {
    let sites = Sites::new().await;
    exchange(&sites.node(1).await, 1, &marks(5, 10, 3)).await;
    fs::remove_dir_all(&sites.paths(&names::marks(0, WRITER))[0]).unwrap();

    let reader = sites.node(3).await;
    let (own, nothing) = ((NodeId(3), Incarnation(3)), Marks::default());
    let (found, _) = reader.exchange_marks(own, &nothing, &[WRITER], Duration::from_secs(600)).await.unwrap();
    assert_eq!(found, marks(5, 10, 3));
    reader.stores()[1].distrust();
    let alone = reader.exchange_marks(own, &nothing, &[WRITER], Duration::ZERO).await;
    assert!(alone.ok().is_none_or(|(it, _)| it == found), "a round in that store alone misses the mark");
}

/// What a third node's round finds of the writer's marks, with one of the stores out of reach if `without` names it.
async fn read_in_a_round(sites: &Sites, without: Option<usize>) -> Result<Marks> {
    let reader = sites.node(3).await;
    without.into_iter().for_each(|store| reader.stores()[store].distrust());
    let (own, nothing) = ((NodeId(3), Incarnation(3)), Marks::default());
    let (mut found, _) = reader.exchange_marks(own, &nothing, &[WRITER], Duration::ZERO).await?;
    // A store without its register cannot tell that the reader has never written.
    found.missing.remove(&own.0);
    Ok(found)
}

/// The ways in which a store loses the writer's marks.
const LOSSES: [fn(&Sites, usize); 4] = [
    |sites, store| fs::remove_dir_all(&sites.paths(&names::marks(0, WRITER))[store]).unwrap(),
    |sites, store| fs::remove_dir_all(&sites.paths(&names::all_marks(0))[store]).unwrap(),
    |sites, store| {
        for folder in [names::all_marks(0), names::writers(0)] {
            fs::remove_dir_all(&sites.paths(&folder)[store]).unwrap();
        }
    },
    |sites, store| {
        let folder = fs::read_dir(&sites.paths(&names::marks(0, WRITER))[store]).unwrap();
        folder.for_each(|file| flip_a_bit(&file.unwrap().path()));
    },
];

#[tokio::test]
async fn each_store_in_turn_loses_the_marks_of_a_dead_node_and_gets_them_back() {
    for lose in LOSSES {
        let sites = Sites([TestArchive::directory().await, TestArchive::s3().await]);
        exchange(&sites.node(1).await, 1, &marks(5, 10, 3)).await;
        for store in [0, 1, 0] {
            lose(&sites, store);
            assert!(read_in_a_round(&sites, Some(1 - store)).await.is_err());
            assert_eq!(read_in_a_round(&sites, None).await.unwrap(), marks(5, 10, 3));
            sites.node(2).await.restore_marks().await.unwrap();
            assert_eq!(read_in_a_round(&sites, Some(1 - store)).await.unwrap(), marks(5, 10, 3));
        }
    }
}

#[tokio::test]
async fn marks_that_every_store_has_lost_stay_missing_until_their_node_replaces_them() {
    for lose in LOSSES {
        let sites = Sites::new().await;
        assert_eq!(read_in_a_round(&sites, Some(0)).await.unwrap(), Marks::default(), "it has written none");
        exchange(&sites.node(1).await, 1, &marks(5, 10, 3)).await;
        (0..2).for_each(|store| lose(&sites, store));

        // Neither a comparison nor a start on an old disk may hide the loss.
        let (restarted, own, old) = (sites.node(1).await, (WRITER, Incarnation(2)), marks(2, 20, 2));
        restarted.restore_marks().await.unwrap();
        assert!(matches!(restarted.stores()[0].raise_marks(own, &old).await, Err(Error::MarksMissing)));
        assert!(restarted.exchange_marks(own, &old, &[], Duration::ZERO).await.is_err());
        assert!(read_in_a_round(&sites, None).await.unwrap().missing.contains_key(&WRITER));
        assert!(restarted.read_marks(WRITER).await.unwrap().missing.contains_key(&WRITER));

        restarted.replace_missing_marks(&marks(9, 30, 9));
        for _ in 0..2 {
            tidy(&restarted, 2).await;
        }
        assert_eq!(sites.node(3).await.read_marks(WRITER).await, Some(marks(9, 30, 9)));
    }
}

/// The number by which a round and a rejoin both know the present loss of the writer's marks.
async fn number_of_loss(sites: &Sites) -> u64 {
    let number = read_in_a_round(sites, None).await.unwrap().missing[&WRITER];
    assert_eq!(sites.node(3).await.read_marks(WRITER).await.unwrap().missing[&WRITER], number);
    number
}

/// Loses the marks in one way, replaces them, and loses them in another. Returns whether a reader can tell the two losses apart.
async fn are_losses_told_apart(first: usize, second: usize) -> bool {
    let sites = Sites::new().await;
    let writer = sites.node(1).await;
    exchange(&writer, 1, &marks(5, 5, 5)).await;
    tidy(&writer, 1).await;
    (0..2).for_each(|store| LOSSES[first](&sites, store));
    let number = number_of_loss(&sites).await;

    let restarted = sites.node(1).await;
    restarted.restore_marks().await.unwrap();
    for store in restarted.stores() {
        assert!(store.raise_marks((WRITER, Incarnation(2)), &marks(5, 5, 5)).await.is_err());
    }
    assert_eq!(number_of_loss(&sites).await, number, "a loss that lasts would need a second vouch");

    restarted.replace_missing_marks(&marks(9, 9, 9));
    tidy(&restarted, 2).await;
    // A damaged file is deleted only by the next tidying.
    let meanwhile = read_in_a_round(&sites, None).await.unwrap().missing;
    assert!(meanwhile.get(&WRITER).is_none_or(|&it| it == number), "the repair passes for a second loss");
    tidy(&restarted, 2).await;
    (0..2).for_each(|store| LOSSES[second](&sites, store));
    number_of_loss(&sites).await != number
}

/// Of [`LOSSES`].
const WITH_THE_REGISTER: usize = 2;

#[tokio::test]
async fn a_loss_keeps_its_number_and_the_next_has_another() {
    for first in 0..LOSSES.len() {
        for second in (0..LOSSES.len()).filter(|&second| [first, second] != [WITH_THE_REGISTER; 2]) {
            assert!(are_losses_told_apart(first, second).await, "{second} passes for {first}");
        }
    }
}

#[tokio::test]
async fn two_losses_are_told_apart_although_both_take_the_register() {
    let are_told_apart = are_losses_told_apart(WITH_THE_REGISTER, WITH_THE_REGISTER).await;
    known_bug("vouch-outlives-its-loss", "passes for the first", || {
        assert!(are_told_apart, "the second loss passes for the first");
    });
}

/// Only the regular write raises the floor.
#[tokio::test]
async fn two_losses_are_told_apart_although_only_a_round_has_written_in_between() {
    let sites = Sites::new().await;
    let writer = sites.node(1).await;
    exchange(&writer, 1, &marks(5, 5, 5)).await;
    tidy(&writer, 1).await;
    (0..2).for_each(|store| LOSSES[0](&sites, store));
    let first = number_of_loss(&sites).await;
    assert_eq!(exchange(&writer, 1, &marks(6, 6, 6)).await, [6]);
    (0..2).for_each(|store| LOSSES[0](&sites, store));
    let second = number_of_loss(&sites).await;
    known_bug("vouch-outlives-its-loss", "passes for the first", || {
        assert!(first != second, "the second loss passes for the first");
    });
}

#[tokio::test]
async fn a_start_on_an_old_disk_gives_a_store_the_marks_that_it_has_lost_and_not_just_its_own() {
    let sites = Sites::new().await;
    exchange(&sites.node(1).await, 1, &marks(5, 10, 3)).await;
    LOSSES[0](&sites, 0);
    let (restarted, own, old) = (sites.node(1).await, (WRITER, Incarnation(2)), marks(2, 20, 2));
    assert!(restarted.stores()[0].raise_marks(own, &old).await.is_err());
    for store in [1, 0] {
        restarted.stores()[store].raise_marks(own, &old).await.unwrap();
    }
    assert_eq!(read_in_a_round(&sites, Some(1)).await.unwrap(), marks(5, 10, 3));
}

fn lose_newest_file(sites: &Sites, store: usize) {
    let folder = fs::read_dir(&sites.paths(&names::marks(0, WRITER))[store]).unwrap();
    fs::remove_file(folder.map(|file| file.unwrap().path()).max().unwrap()).unwrap();
}

#[tokio::test]
async fn a_folder_that_has_lost_its_newest_file_is_restored_or_else_reported() {
    let sites = Sites::new().await;
    let writer = sites.node(1).await;
    for index in [5, 6] {
        exchange(&writer, 1, &marks(index, index, index)).await;
    }
    tidy(&writer, 1).await;
    let lose_newest = |store| lose_newest_file(&sites, store);
    for store in 0..2 {
        lose_newest(store);
        sites.node(2).await.restore_marks().await.unwrap();
        assert_eq!(read_in_a_round(&sites, Some(1 - store)).await.unwrap(), marks(6, 6, 6));
        assert_eq!(sites.node(3).await.read_marks(WRITER).await, Some(marks(6, 6, 6)));
    }

    (0..2).for_each(lose_newest);
    let restarted = sites.node(1).await;
    assert!(restarted.stores()[0].raise_marks((WRITER, Incarnation(2)), &marks(5, 5, 5)).await.is_err());
    assert!(sites.node(3).await.read_marks(WRITER).await.unwrap().missing.contains_key(&WRITER));
}

/// A learner that is still receiving its first snapshot has no mark yet.
#[tokio::test]
async fn a_node_that_wrote_no_mark_while_a_store_was_down_is_not_reported_missing() {
    let sites = Sites::new().await;
    let learner = sites.node(1).await;
    learner.stores()[0].raise_marks((WRITER, Incarnation(1)), &Marks::default()).await.unwrap();
    sites.node(2).await.restore_marks().await.unwrap();
    let (reader, own, nothing) = (sites.node(3).await, (NodeId(3), Incarnation(3)), Marks::default());
    let found = reader.exchange_marks(own, &nothing, &[WRITER], Duration::from_secs(600)).await;
    assert_eq!(found.unwrap(), (nothing, true));
}

/// Whether a start would find the writer's mark at index 6, or learn that it is missing.
async fn is_sixth_mark_accounted_for(sites: &Sites) -> bool {
    let found = sites.node(3).await.read_marks(WRITER).await.unwrap();
    found.covers(&marks(6, 6, 6)) || found.missing.contains_key(&WRITER)
}

#[tokio::test]
async fn the_loss_of_the_last_write_from_every_store_is_noticed() {
    let sites = Sites::new().await;
    let writer = sites.node(1).await;
    exchange(&writer, 1, &marks(5, 5, 5)).await;
    tidy(&writer, 1).await;
    exchange(&writer, 1, &marks(6, 6, 6)).await;
    (0..2).for_each(|store| lose_newest_file(&sites, store));
    let is_noticed = is_sixth_mark_accounted_for(&sites).await;
    known_bug("last-marks-lost-everywhere", "without a trace", || {
        assert!(is_noticed, "a mark is lost without a trace");
    });
}

/// Each store loses whatever was written for the last mark, however many files that took.
#[tokio::test]
async fn the_loss_of_all_that_the_last_round_wrote_is_noticed() {
    let sites = Sites::new().await;
    let writer = sites.node(1).await;
    exchange(&writer, 1, &marks(5, 5, 5)).await;
    tidy(&writer, 1).await;
    let copies = sites.0.each_ref().map(|site| (&site.root, site.root.with_extension("earlier")));
    for (root, copy) in &copies {
        assert!(std::process::Command::new("cp").arg("-a").args([root, copy]).status().unwrap().success());
    }
    exchange(&writer, 1, &marks(6, 6, 6)).await;
    tidy(&writer, 1).await;
    for (root, copy) in &copies {
        fs::remove_dir_all(root).and_then(|()| fs::rename(copy, root)).unwrap();
    }
    let is_noticed = is_sixth_mark_accounted_for(&sites).await;
    known_bug("last-marks-lost-everywhere", "without a trace", || {
        assert!(is_noticed, "a mark is lost without a trace");
    });
}

/// The first process is the machine's memory as it was saved, and the second stands for what the machine did after that.
#[tokio::test]
async fn a_machine_that_is_reverted_with_its_memory_does_not_hide_the_loss_of_its_marks() {
    let sites = Sites::new().await;
    let (reverted, later) = (sites.node(1).await, sites.node(2).await);
    for (process, index) in [(&reverted, 5), (&later, 6)] {
        exchange(process, 1, &marks(index, index, index)).await;
        tidy(process, 1).await;
    }
    (0..2).for_each(|store| LOSSES[0](&sites, store));
    for store in reverted.stores() {
        _ = store.raise_marks((WRITER, Incarnation(1)), &marks(5, 5, 5)).await;
    }
    let is_noticed = is_sixth_mark_accounted_for(&sites).await;
    assert!(is_noticed, "a mark is lost without a trace");
}

#[tokio::test]
async fn no_round_of_a_reverted_machine_passes_over_its_lost_marks() {
    let lose_newest: fn(&Sites, usize) = lose_newest_file;
    for lose in [LOSSES[0], LOSSES[1], lose_newest] {
        let sites = Sites::new().await;
        let (reverted, later) = (sites.node(1).await, sites.node(2).await);
        for (process, index) in [(&reverted, 5), (&later, 6)] {
            exchange(process, 1, &marks(index, index, index)).await;
            tidy(process, 1).await;
        }
        (0..2).for_each(|store| lose(&sites, store));
        let rival = marks(6, 60, 5);
        let round = reverted.exchange_marks((WRITER, Incarnation(1)), &rival, &[], Duration::from_secs(600));
        assert!(matches!(round.await, Err(Error::WentBack)));
        assert!(is_sixth_mark_accounted_for(&sites).await);
    }
}

/// One store loses the marks while the other is down. That one comes back, and then both lose them.
#[tokio::test]
async fn a_reverted_machine_writes_to_a_store_that_has_lost_its_marks_only_what_another_has_kept() {
    let sites = Sites::new().await;
    let (own, old) = ((WRITER, Incarnation(1)), marks(5, 5, 5));
    let (reverted, also_reverted, later) = (sites.node(1).await, sites.node(2).await, sites.node(4).await);
    for (process, index) in [(&reverted, 5), (&also_reverted, 5), (&later, 6)] {
        exchange(process, 1, &marks(index, index, index)).await;
        tidy(process, 1).await;
    }
    LOSSES[0](&sites, 0);
    let (kept, away) = (&sites.0[1].root, sites.0[1].root.with_extension("away"));
    fs::rename(kept, &away).unwrap();
    let waiting = reverted.raise_marks(0, own, &old).await;
    assert!(waiting.is_err_and(|error| !matches!(error, Error::WentBack)));
    fs::rename(&away, kept).unwrap();
    assert!(read_in_a_round(&sites, Some(1)).await.is_err(), "the loss is hidden");

    reverted.raise_marks(0, own, &old).await.unwrap();
    assert_eq!(read_in_a_round(&sites, Some(1)).await.unwrap(), marks(6, 6, 6));

    (0..2).for_each(|store| LOSSES[0](&sites, store));
    for store in 0..2 {
        assert!(matches!(also_reverted.raise_marks(store, own, &old).await, Err(Error::WentBack)));
    }
    assert!(is_sixth_mark_accounted_for(&sites).await);
}

/// Such a round has nothing new to write, so it would not read the register. The process cannot exit until the other store answers.
#[tokio::test]
async fn a_machine_that_has_found_its_marks_lost_passes_no_round_for_a_read_either() {
    let sites = Sites::new().await;
    let (own, old) = ((WRITER, Incarnation(1)), marks(5, 5, 5));
    let (reverted, later) = (sites.node(1).await, sites.node(2).await);
    for (process, index) in [(&reverted, 5), (&later, 6)] {
        exchange(process, 1, &marks(index, index, index)).await;
        tidy(process, 1).await;
    }
    lose_newest_file(&sites, 0);
    let (kept, away) = (&sites.0[1].root, sites.0[1].root.with_extension("away"));
    fs::rename(kept, &away).unwrap();
    assert!(reverted.raise_marks(0, own, &old).await.is_err_and(|error| !matches!(error, Error::WentBack)));
    let round = async |marks| reverted.exchange_marks(own, &marks, &[], Duration::from_secs(600)).await;
    for marks in [Marks::default(), old.clone()] {
        let outcome = round(marks).await;
        assert!(matches!(outcome, Err(Error::WentBack)), "{outcome:?}");
    }

    fs::rename(&away, kept).unwrap();
    reverted.raise_marks(0, own, &old).await.unwrap();
    assert_eq!(round(Marks::default()).await.unwrap().0, marks(6, 6, 6));
}
