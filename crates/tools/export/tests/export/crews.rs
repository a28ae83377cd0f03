//! The reading that restores and audits share among workers, and the slices that restored nodes load.

use std::fs;
use std::time::Duration;

use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};
use tollgate_archive::names;
use tollgate_export::*;
use tollgate_payment::{Draft, PaymentId};
use tollgate_topology::IdRange;

use crate::support::*;

pub const EVERY_ID: IdWindow = IdWindow { after: 0, expiring_from: 0 };

pub fn eighths() -> Vec<IdRange> {
    (0..8).map(|it| IdRange { first: it << 29, last: it << 29 | ((1 << 29) - 1) }).collect()
}

/// Runs `work` while these of the exporter's workers look for something to do.
pub async fn helped<T>(model: &Model, numbers: &[usize], work: impl Future<Output = T>) -> T {
    let help = async |&number| {
        let worker = Worker { number, count: 4, ..Worker::ALONE };
        let mut exporter =
            Exporter::new(model.source().await, worker, SMALL).with_scratch(model.folder.path().into());
        loop {
            exporter.catch_up(Duration::from_secs(60)).await.unwrap();
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        outcome = work => outcome,
        _ = join_all(numbers.iter().map(help)), if !numbers.is_empty() => unreachable!(),
    }
}

#[tokio::test]
async fn any_crew_counts_what_the_model_has_whichever_workers_and_files_are_missing() {
    for seed in 0..12 {
        let (mut model, mut random) = (Model::new(2).await, StdRng::seed_from_u64(seed));
        for _ in 0..3 {
            model.pay(random.random_range(20..60)).await;
            match random.random_range(0..4) {
                0 => _ = model.exporter().await.export_now().await.unwrap(),
                1 => model.restore(model.now - 9 * SECOND, 4).await,
                _ => {}
            }
        }
        model.pay(20).await;
        let (crew, time) = (model.crew([1, 4][seed as usize % 2]).await, model.now - 5 * SECOND);
        let (coins, ranges) = (model.coins_at(time), eighths());
        let window = IdWindow { after: START + random.random_range(0..100) * SECOND, ..EVERY_ID };
        let (ids, later): (Vec<_>, Vec<_>) =
            model.history.iter().partition(|it| window.after < it.0 && it.0 <= time);
        let present = Vec::from_iter((1..4).filter(|_| random.random()));
        let (counts, absent) = helped(&model, &present, async {
            let outline = crew.outline(time).await.unwrap();
            outline.books().totals.check(tally(&coins)).unwrap();
            let files = Vec::from_iter(files(&model.root(0).join("exports/coins")));
            if let Some(lost) = files.get(random.random_range(0..=2 * files.len())) {
                let name = lost.strip_prefix(model.root(0)).unwrap();
                (0..2).for_each(|store| fs::remove_file(model.root(store).join(name)).unwrap());
            }
            let all = model.history.iter().map(|it| it.1.id());
            let counts = crew.count(&outline, &ranges, coins[..3].into(), window).await.unwrap();
            (counts, crew.absent(all, &ranges, window, time).await.unwrap())
        })
        .await;
        assert_eq!(counts.len(), ranges.len());
        for (range, count) in ranges.iter().zip(counts) {
            let own =
                Vec::from_iter(coins[3..].iter().copied().filter(|it| range.contains(&it.coin.payment)));
            let own_ids = ids.iter().filter(|it| range.contains(&it.1.id())).count();
            assert_eq!((count.tally, count.ids), (tally(&own), own_ids as u64), "seed {seed}");
        }
        let mut later: Vec<PaymentId> = later.iter().map(|it| it.1.id()).collect();
        later.sort();
        assert_eq!(absent, later, "seed {seed}");
    }
}

#[tokio::test]
async fn workers_do_their_shares_and_a_crew_of_one_writes_nothing() {
    let mut model = Model::new(1).await;
    model.pay(300).await;
    let before = files(&model.root(0));
    let alone = audit_books(&model.crew(1).await).await.unwrap();
    assert_eq!(files(&model.root(0)), before);

    // Were it to do their shares, it would first wait for ever.
    let workers = Worker { count: 3, patience: Duration::from_secs(1 << 20), ..Worker::ALONE };
    let crew = Crew::new(&model.source().await, workers, model.folder.path(), SMALL).await.unwrap();
    assert_eq!(helped(&model, &[1, 2], audit_books(&crew)).await.unwrap(), alone);
    assert_eq!(files(&model.root(0)), before, "nothing is left behind");
}

/// A model with long streams, its stores as a slow process sees them, and how long that process needs for a share.
async fn with_slow_process() -> (Model, Source, Duration) {
    let mut model = Model::new(1).await;
    for _ in 0..200 {
        for _ in 0..8 {
            let output = model.output(1);
            model.accept(model.sign(&Draft::mint(0, vec![output])));
        }
        model.upload_all().await;
    }
    let slow = vec![model.stores[0].clone().with_delay(Duration::from_secs(1))];
    let (slow, began) = (Source::open(slow, None).await.unwrap(), Instant::now());
    Crew::new(&slow, Worker::ALONE, model.folder.path(), SMALL)
        .await
        .unwrap()
        .outline(model.now)
        .await
        .unwrap();
    (model, slow, began.elapsed())
}

const PAIR: Worker = Worker { number: 0, count: 2, patience: Duration::ZERO };

#[tokio::test(start_paused = true)]
async fn a_command_drops_a_late_workers_share_as_soon_as_that_worker_has_done_it() {
    let (model, slow, share) = with_slow_process().await;
    let crew = Crew::new(&slow, PAIR, model.folder.path(), SMALL).await.unwrap();
    // By then the command has done its own share, has waited as long again, and has begun the other.
    let worker = async {
        sleep(share * 9 / 4).await;
        let mut exporter = Exporter::new(model.source().await, Worker { number: 1, ..PAIR }, SMALL);
        exporter.catch_up(Duration::from_secs(60)).await.map(|_| Instant::now()).unwrap()
    };
    let (outline, helped) = tokio::join!(crew.outline(model.now), worker);
    outline.unwrap().books().totals.check(tally(&model.coins_at(model.now))).unwrap();
    assert!(helped.elapsed() < share / 8, "{:?} of {share:?}", helped.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_slow_worker_drops_a_share_that_the_command_has_done() {
    let (model, slow, share) = with_slow_process().await;
    let workers = Worker { patience: share / 4, ..PAIR };
    let crew = Crew::new(&model.source().await, workers, model.folder.path(), SMALL).await.unwrap();
    let (mut exporter, began) = (Exporter::new(slow, Worker { number: 1, ..PAIR }, SMALL), Instant::now());
    let (outline, help) = tokio::join!(crew.outline(model.now), exporter.catch_up(Duration::from_secs(60)));
    outline.unwrap().books().totals.check(tally(&model.coins_at(model.now))).unwrap();
    assert!(
        help.is_ok() && (share / 4..share / 2).contains(&began.elapsed()),
        "{:?} of {share:?}",
        began.elapsed()
    );
}

#[tokio::test]
async fn a_restored_node_reads_no_old_stream_but_its_own_and_does_without_a_lost_outline() {
    let mut model = Model::new(1).await;
    model.pay(200).await;
    let (crew, cut) = (model.crew(1).await, model.now - 20 * SECOND);
    crew.publish(&crew.outline(cut).await.unwrap(), model.stores.clone()).await.unwrap();
    model.restore(cut, 10).await;
    let ranges = [eighths()[4], eighths()[6]];
    let check = async || {
        let (source, slice) = (model.source().await, Slice { ranges: ranges.into(), window: Some(EVERY_ID) });
        let unspent = Unspent::of_slice(&source, model.now, slice, model.folder.path(), SMALL).await.unwrap();
        unspent.totals().check(tally(&model.coins_at(model.now))).unwrap();
        for range in ranges {
            let (mut coins, mut ids) = (model.coins_at(model.now), Vec::new());
            coins.retain(|it| range.contains(&it.coin.payment));
            assert_eq!(read(&unspent, range).await.unwrap(), coins);
            unspent.visit_ids(range, |it| ids.push((it.id, it.outputs))).await.unwrap();
            let accepted = model.history.iter().map(|it| (it.1.id(), it.1.payment().output_count()));
            let mut accepted = Vec::from_iter(accepted.filter(|it| range.contains(&it.0)));
            ids.sort();
            accepted.sort();
            assert!(!ids.is_empty() && ids == accepted);
        }
    };
    let (other, away) = (model.root(0).join(names::stream(0, 0)), model.folder.path().join("away"));
    fs::rename(&other, &away).unwrap();
    check().await;
    fs::rename(&away, &other).unwrap();
    for folder in ["exports/coins", "exports"] {
        fs::remove_dir_all(model.root(0).join(folder)).unwrap();
        check().await;
    }
}

#[tokio::test]
async fn an_audit_goes_on_from_its_record_and_reads_no_earlier_payment() {
    let mut model = Model::new(1).await;
    let audit = async |model: &Model, earlier| {
        audit_since(&model.crew(2).await, model.issuer.public(), earlier).await
    };
    model.pay(100).await;
    let first = audit(&model, None).await.unwrap();
    assert_eq!(first.books(), model.exporter().await.export_now().await.unwrap());
    model.segments(0).iter().for_each(|it| damage(it));
    model.pay(100).await;
    let stored = serde_json::from_str(&serde_json::to_string(&first).unwrap()).unwrap();
    let second = audit(&model, Some(stored)).await.unwrap();
    second.books().totals.check(tally(&model.coins_at(model.now))).unwrap();
    assert!(audit(&model, None).await.is_err());

    model.restore(model.now - 10 * SECOND, 3).await;
    assert!(matches!(audit(&model, Some(second)).await, Err(Error::OtherHistory)));
    let third = audit(&model, Some(first)).await.unwrap();

    let mint = Draft::mint(0, vec![model.output(5)]).seal().unwrap();
    model.accept(mint.with_signatures(&[[1; 64]]).unwrap());
    model.upload_all().await;
    assert!(matches!(audit(&model, Some(third)).await, Err(Error::Violation(Violation::Forged(_)))));
}

/// The twin has the same payments up to the last, whose coin has another owner. So every sum agrees.
#[tokio::test]
async fn an_export_that_was_swapped_after_an_audit_does_not_pass_the_next() {
    let mut twins = [Model::new(1).await, Model::new(1).await];
    for (model, owner) in twins.iter_mut().zip(0..) {
        model.pay(40).await;
        let output =
            tollgate_payment::Output::new(model.owners[owner].public(), model.coins_at(model.now)[0].amount);
        model.accept(model.sign(&Draft::mint(0, vec![output])));
        model.upload_all().await;
        model.exporter().await.export_now().await.unwrap();
    }
    let [model, twin] = &twins;
    let record = audit_since(&model.crew(1).await, model.issuer.public(), None).await.unwrap();
    fs::remove_dir_all(model.root(0).join("exports")).unwrap();
    fs::rename(twin.root(0).join("exports"), model.root(0).join("exports")).unwrap();
    assert!(audit_books(&model.crew(1).await).await.is_ok());
    let next = audit_since(&model.crew(1).await, model.issuer.public(), Some(record)).await;
    assert!(matches!(next, Err(Error::Violation(Violation::WrongExport))), "{next:?}");
}
