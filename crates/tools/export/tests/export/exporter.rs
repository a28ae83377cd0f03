//! The exporter: what it keeps, and what it does when it is killed or its files are lost.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{fs, future::poll_fn, pin::pin, task::Poll};

use serde_json::Value;
use tempfile::TempDir;
use tollgate_archive::{Archive, ArchiveLimits, Mirrors, Store};
use tollgate_export::{Exporter, Worker};
use tollgate_topology::NodeId;

use crate::programs::{DUCKDB_PYTHON, run, start_s3};
use crate::support::*;

const MINUTE: Duration = Duration::from_secs(60);

fn manifests(root: &Path) -> Vec<PathBuf> {
    files(&root.join("exports/manifests")).into_iter().collect()
}

fn is_export(manifest: &Path) -> bool {
    manifest.to_str().unwrap().ends_with("-export.json")
}

fn files_named_by(root: &Path, manifest: &Path) -> Vec<PathBuf> {
    let body = serde_json::from_slice::<Value>(&fs::read(manifest).unwrap()).unwrap()["body"].take();
    let runs = [&body["export"]].into_iter().chain(body["changes"].as_array().unwrap());
    runs.flat_map(|run| run.as_array().unwrap())
        .map(|file| root.join(file["name"].as_str().unwrap()))
        .collect()
}

/// The store has the files that its manifests name and no others, and gives the coins without any segment.
async fn assert_exported(model: &Model, store: usize, time: u64) {
    let root = model.root(store);
    let named =
        manifests(&root).into_iter().flat_map(|it| files_named_by(&root, &it).into_iter().chain([it]));
    assert_eq!(files(&root.join("exports")), named.collect());
    let mut alone = Model::new(1).await;
    for file in files(&root).iter().filter(|it| !it.to_str().unwrap().contains("/streams/")) {
        let copy = alone.root(0).join(file.strip_prefix(&root).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
    alone.history = model.history.clone();
    alone.assert_read_at(time).await;
}

#[tokio::test]
async fn changes_end_at_whole_minutes_and_two_exports_are_kept_in_each_store() {
    let mut model = Model::new(2).await;
    let (mut exporter, mut seen) = (model.exporter().await, BTreeSet::new());
    assert_eq!(exporter.catch_up(MINUTE).await.unwrap(), None);
    for _ in 0..8 {
        model.pay(70).await;
        let books = exporter.catch_up(MINUTE).await.unwrap().unwrap();
        assert_eq!(books.time, model.now - model.now % (60 * SECOND));
        books.totals.check(tally(&model.coins_at(books.time))).unwrap();
        for store in 0..2 {
            assert_exported(&model, store, books.time).await;
        }
        seen.extend(manifests(&model.root(0)));
    }
    assert!(seen.iter().filter(|it| is_export(it)).count() > 2 && seen.iter().any(|it| !is_export(it)));
    let kept = manifests(&model.root(0));
    assert!(is_export(&kept[0]) && kept.iter().filter(|it| is_export(it)).count() == 2, "{kept:?}");
    for time in [START + 5 * SECOND, model.now - 100 * SECOND, model.now] {
        model.assert_read_at(time).await;
    }
}

#[tokio::test]
async fn an_idle_ledger_moves_on_without_adding_files() {
    let mut model = Model::new(1).await;
    model.pay(60).await;
    let mut counts = BTreeSet::new();
    for _ in 0..3 {
        assert_eq!(model.exporter().await.catch_up(MINUTE).await.unwrap().unwrap().time, model.now);
        counts.insert(files(&model.root(0).join("exports")).len());
        model.now += 86_400 * SECOND;
        model.upload_all().await;
    }
    assert_eq!(counts.len(), 1);
}

/// Each life has a runtime of its own, so that nothing outlives it.
#[test]
fn an_exporter_that_is_killed_again_and_again_leaves_the_right_coins_each_time() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut model = runtime().block_on(Model::new(2));
    let mut kills = 0;
    for _ in 0..3 {
        runtime().block_on(model.pay(120));
        for mut polls in (1..).step_by(7) {
            let has_finished = runtime().block_on(async {
                let mut exporter = model.exporter().await;
                let mut work = pin!(exporter.export_now());
                poll_fn(|context| {
                    polls -= 1;
                    match work.as_mut().poll(context).map(Result::unwrap) {
                        Poll::Pending if polls > 0 => Poll::Pending,
                        polled => Poll::Ready(polled.is_ready()),
                    }
                })
                .await
            });
            runtime().block_on(model.assert_read_at(model.now));
            if has_finished {
                break;
            }
            kills += 1;
        }
        (0..2).for_each(|store| runtime().block_on(assert_exported(&model, store, model.now)));
    }
    assert!(kills >= 3);
}

#[tokio::test]
async fn a_half_written_file_is_deleted_and_a_stranger_is_left_alone() {
    let mut model = Model::new(1).await;
    model.pay(60).await;
    model.exporter().await.export_now().await.unwrap();
    let half_written = PathBuf::from(format!("{}#1", manifests(&model.root(0))[0].display()));
    let stranger = model.root(0).join("exports/coins/notes.txt");
    [&half_written, &stranger].iter().for_each(|path| fs::write(path, "{").unwrap());
    model.exporter().await.export_now().await.unwrap();
    assert!(!half_written.exists() && stranger.exists());
}

#[tokio::test]
async fn workers_share_a_job_and_the_first_does_the_shares_of_one_that_is_gone() {
    let mut model = Model::new(1).await;
    model.pay(240).await;
    let source = model.source().await;
    let worker =
        |number, patience| Exporter::new(source.clone(), Worker { number, count: 3, patience }, SMALL);
    let help = async |number| {
        loop {
            // A job may end while a worker looks at it.
            _ = worker(number, MINUTE).catch_up(MINUTE).await;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    // With this patience, it finishes only if the others do their shares.
    let mut first = worker(0, 600 * MINUTE);
    tokio::select! {
        books = tokio::time::timeout(2 * MINUTE, first.export_now()) => assert_eq!(books.unwrap().unwrap().time, model.now),
        () = help(1) => {}
        () = help(2) => {}
    }
    model.assert_read_at(model.now).await;

    model.pay(120).await;
    worker(0, Duration::ZERO).export_now().await.unwrap();
    assert_exported(&model, 0, model.now).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_exporters_that_both_lead_do_no_harm() {
    let mut model = Model::new(1).await;
    let (mut one, mut other) = (model.exporter().await, model.exporter().await);
    for _ in 0..5 {
        model.pay(75).await;
        let (now, later) = tokio::join!(one.export_now(), other.catch_up(MINUTE));
        for error in [now.err(), later.err()] {
            assert!(!matches!(error, Some(tollgate_export::Error::Violation(_))), "{error:?}");
        }
        model.assert_read_at(model.now).await;
    }
    model.exporter().await.export_now().await.unwrap();
    assert_exported(&model, 0, model.now).await;
}

#[tokio::test]
async fn a_store_that_was_away_is_given_what_it_missed_and_the_nodes_repairs_ignore_that() {
    let mut model = Model::new(2).await;
    model.pay(60).await;
    let mut exporter = model.exporter().await;
    exporter.export_now().await.unwrap();
    model.pay(60).await;
    let away = model.folder.path().join("away");
    fs::rename(model.root(0), &away).unwrap();
    fs::create_dir(model.root(0)).unwrap();
    exporter.export_now().await.unwrap();
    assert_exported(&model, 1, model.now).await;
    // This fails if anything was written to the empty mount point.
    fs::rename(&away, model.root(0)).unwrap();

    let (node, before) = (Mirrors::new(2), [0, 1].map(|store| files(&model.root(store).join("exports"))));
    for (mirror, store) in node.stores().iter().zip(&model.stores) {
        mirror.set_opened(Archive::open(store.clone(), LEDGER, 0, ArchiveLimits::default()).await.unwrap());
        mirror.confirm(node.leave_probe(mirror, NodeId(1)).await.unwrap()).await;
    }
    let comparison = node.compare("").await.unwrap();
    assert!(comparison.restored.is_empty() && comparison.fault.is_none(), "{comparison:?}");
    assert_eq!([0, 1].map(|store| files(&model.root(store).join("exports"))), before);
    assert!(before[0].len() < before[1].len());

    model.exporter().await.catch_up(MINUTE).await.unwrap();
    assert_exported(&model, 0, model.now).await;
}

#[tokio::test]
async fn a_lost_file_costs_a_reader_and_the_exporter_only_time() {
    let mut model = Model::new(1).await;
    let root = model.root(0);
    let spoilers: [fn(&Path); 2] = [damage, |file| fs::remove_file(file).unwrap()];
    for (spoil, is_manifest) in spoilers.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        model.pay(60).await;
        model.exporter().await.export_now().await.unwrap();
        let manifest = manifests(&root).pop().unwrap();
        spoil(&if is_manifest { manifest } else { files_named_by(&root, &manifest).pop().unwrap() });
        model.assert_read_at(model.now).await;
        model.pay(10).await;
        model.exporter().await.export_now().await.unwrap();
        assert_exported(&model, 0, model.now).await;
    }
}

#[tokio::test]
async fn a_reader_goes_on_from_the_same_coin_if_its_export_is_deleted() {
    let mut model = Model::new(1).await;
    for _ in 0..8 {
        let mint = tollgate_payment::Draft::mint(0, (1..1000).map(|amount| model.output(amount)).collect());
        model.accept(model.sign(&mint));
    }
    model.upload_all().await;
    model.exporter().await.export_now().await.unwrap();
    let mut coins = model.unspent(model.now).await.range(tollgate_topology::IdRange::ALL);
    let (mut read, expected) = (coins.next().await.unwrap().unwrap(), model.coins_at(model.now));
    assert!(read.len() + 1000 < expected.len());
    fs::remove_dir_all(model.root(0).join("exports/coins")).unwrap();
    while let Some(batch) = coins.next().await.unwrap() {
        read.extend(batch);
    }
    assert_eq!((coins.tally(), read), (tally(&expected), expected));
}

#[tokio::test]
async fn a_running_exporter_follows_a_restore_and_drops_what_lies_beyond_the_cut() {
    let mut model = Model::new(1).await;
    let mut exporter = model.exporter().await;
    for cut_before in [30, 60, 170] {
        for _ in 0..3 {
            model.pay(60).await;
            exporter.export_now().await.unwrap();
        }
        let beyond = manifests(&model.root(0)).pop().unwrap();
        model.restore(model.now - cut_before * SECOND, 10).await;
        model.assert_read_at(model.now).await;
        exporter.catch_up(MINUTE).await.unwrap();
        assert_exported(&model, 0, model.now).await;
        assert!(!beyond.exists());
    }
}

#[tokio::test]
async fn duckdb_finds_the_same_coins_in_the_payments_and_in_an_export_to_s3() {
    let folder = TempDir::new().unwrap();
    let (_server, endpoint) = start_s3(folder.path());
    let options = [
        ("endpoint", &*endpoint),
        ("allow_http", "true"),
        ("access_key_id", "test"),
        ("secret_access_key", "secret"),
    ];
    let root = folder.path().join("bucket/ledger");
    let mut model = Model::in_stores(vec![Store::s3("s3://bucket/ledger", options).unwrap()], folder).await;
    for _ in 0..3 {
        model.pay(60).await;
        model.exporter().await.export_now().await.unwrap();
    }
    model.assert_read_at(model.now).await;

    let document = include_str!("../../../../../docs/archive.md");
    let views: String = document.split("```sql").skip(1).map(|it| it.split("```").next().unwrap()).collect();
    let script = "import duckdb, sys\nduckdb.execute(sys.argv[1])\nfor row in duckdb.sql(sys.argv[2]).fetchall(): print(*row)";
    let ask =
        |query| run(Command::new(&*DUCKDB_PYTHON).current_dir(&root).args(["-c", script, &views, query]));
    let line = |it: &tollgate_payment::Input| {
        format!("{} {} {} {}\n", it.coin.payment, it.coin.index, it.owner, it.amount)
    };
    let expected: String = model.coins_at(model.now).iter().map(line).collect();
    assert_eq!(ask("SELECT * EXCLUDE asset FROM exported WHERE asset = '' ORDER BY ALL"), expected);
    let unspent = "SELECT id, n, owner, amount FROM outputs
                   ANTI JOIN inputs ON parent = outputs.id AND parent_output = outputs.n ORDER BY ALL";
    assert_eq!(ask(unspent), expected);
}
