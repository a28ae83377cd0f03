//! Splits, moves, snapshots, old disks, outages of the archive and a horizon with no grace, all at once on real nodes.
//!
//! Each of these has tests of its own, and this one is for what happens between them. It injects faults for 20 s, or
//! for as long as `TOLLGATE_SOAK_SECONDS` says.

mod clients;
mod faults;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::{random_range, seq::IteratorRandom};
use tokio::time::{sleep, timeout};
use tollgate_client::feed::{FeedCursor, IdRange};
use tollgate_client::{Client, Endpoint};
use tollgate_local::Spec;

use self::clients::{Outcome, Payer, Record, Timestamps, now_us};
use self::faults::Faults;
use crate::support::*;

const NODES: usize = 6;
const PAYERS: usize = 48;
const CHECKERS: usize = 12;
const CLIENT_DEADLINE: Duration = Duration::from_secs(20);

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_stays_true_through_all_faults_at_once() {
    let seconds = std::env::var("TOLLGATE_SOAK_SECONDS").map_or(20, |text| text.parse().unwrap());
    // With these, spools spill at once, and checkpoints and snapshots are frequent.
    let settings = [
        ("spool_memory", "1KiB"),
        ("checkpoint_after", "96KiB"),
        ("archive_interval_s", "0.7"),
        ("log_file_size", "2MiB"),
    ];
    let settings = settings.map(|(key, value)| (key.into(), value.into())).to_vec();
    let mut cluster = TestCluster::start_as(Spec { settings, ..Spec::new(NODES) }).await;
    let mut faults = Faults::new(&cluster).await;

    let (record, endpoints) = (Arc::new(Record::default()), cluster.endpoints.clone());
    let client = |deadline| Client::new(endpoints.clone()).unwrap().with_deadline(deadline);
    let payer = |_| Payer::new(&cluster, [(); 2].map(|()| client(CLIENT_DEADLINE)));
    let mut tasks = Vec::from_iter((0..PAYERS).map(payer).map(|it| tokio::spawn(it.pay(record.clone()))));
    let checker = |_| tokio::spawn(record.clone().keep_checking(client(Duration::from_millis(600))));
    tasks.extend((0..CHECKERS).map(checker));
    let feed =
        |from: &[Endpoint]| tokio::spawn(record.clone().read_feed(from.to_vec(), FeedCursor::default()));
    let mut feeds = vec![feed(&endpoints), feed(&endpoints[3..4])];

    let began = Instant::now();
    while began.elapsed().as_secs() < seconds {
        sleep(Duration::from_millis(random_range(500..3000))).await;
        print!("{:.0?}, {} payments: ", began.elapsed(), record.outcomes.lock().unwrap().len());
        faults.inject(&mut cluster).await;
    }
    faults.restore_archive();
    record.is_stopping.store(true, Relaxed);
    timeout(PATIENCE, join_all(tasks)).await.expect("the clients end").into_iter().for_each(Result::unwrap);
    sleep(Duration::from_secs(10)).await;
    record.feed_until_us.store(now_us(), Relaxed);

    let outcomes = record.outcomes.lock().unwrap().clone();
    let acked = Vec::from_iter(outcomes.iter().filter(|it| it.is_accepted).map(|it| it.signed.payment()));
    let acked_ids = HashSet::<_>::from_iter(acked.iter().map(|payment| payment.id()));
    feeds.push(feed(&endpoints));
    let mut timestamps = Timestamps::new();
    for feed in feeds {
        timestamps = timeout(PATIENCE, feed).await.expect("the feed ends").unwrap();
        let is_exact = HashSet::from_iter(timestamps.keys().copied()) == acked_ids;
        assert!(is_exact, "a feed has {} payments, and {} were acked", timestamps.len(), acked.len());
    }
    for payment in &acked {
        let time = timestamps[&payment.id()];
        let is_later = payment.inputs().all(|input| timestamps[&input.coin.payment] < time);
        assert!(is_later, "{} is not later than its parents", payment.id());
    }
    for _ in 0..8 {
        check_a_part_of_the_feed(&record, &endpoints[random_range(0..NODES)], &timestamps).await;
    }
    let clients = Vec::from_iter((0..CHECKERS).map(|_| client(CLIENT_DEADLINE)));
    for some in outcomes.chunks(300) {
        join_all(
            some.iter().zip(clients.iter().cycle()).map(|(it, client)| Outcome::check(it, client, true)),
        )
        .await;
    }
    let shards = cluster.audit().await.shards;
    println!("{} payments, of which {} were accepted, on {shards} shards", outcomes.len(), acked.len());
    for node in cluster.local.nodes() {
        let log = std::fs::read_to_string(node.log_path()).unwrap();
        let false_alarm = log.lines().find(|line| line.contains("cannot read back an archived file"));
        assert_eq!(false_alarm, None);
    }
}

/// Reads a random range of IDs from a random time on.
async fn check_a_part_of_the_feed(record: &Arc<Record>, endpoint: &Endpoint, all: &Timestamps) {
    let (since, first) = (*all.values().choose(&mut rand::rng()).unwrap(), random_range(0..u32::MAX / 2));
    let range = IdRange { first, last: random_range(first..=u32::MAX) };
    let reading = record.clone().read_feed(vec![endpoint.clone()], FeedCursor::new(range, since));
    let fed = timeout(Duration::from_secs(60), reading).await.expect("the feed ends");
    let mut expected = all.clone();
    expected.retain(|id, timestamp| range.contains(id) && *timestamp > since);
    assert!(fed == expected, "{range:?} since {since} has {} payments, not {}", fed.len(), expected.len());
}
