//! The index's tables against a model of the ledger, with payments that come in any order, come twice, and are rewound.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;
use tollgate_client::feed::{Accepted, FeedCursor};
use tollgate_index_rig::Postgres;
use tollgate_index_store::{
    Account, Appended, Database, Event, Layout, Misfit, Page, Position, Posting, Rewind, Totals,
    complete_time, reader_range,
};
use tollgate_payment::{
    Amount, Asset, Draft, Expiry, Input, LedgerId, Output, Payment, PaymentId, Placement, PublicKey, Sums,
    TransferKey,
};

const OWNERS: u8 = 10;
const KEYS: u8 = 12;
const READERS: u32 = 3;
/// So that a row of the inbox spans several payments.
const TICK_US: u64 = 40_000;
const PATIENCE: Duration = Duration::from_secs(120);

fn output(owner: u8, amount: u64) -> Output {
    Output::new(PublicKey([owner + 2; 32]), Amount::new(amount).unwrap())
}

fn any_asset(random: &mut Xoshiro256PlusPlus) -> Asset {
    ["", "", "EUR", "EUROS"][random.random_range(0..4)].parse().unwrap()
}

fn accept(draft: Draft, timestamp: u64) -> Accepted {
    let payment = Draft { placement: Placement::Scatter, ..draft }.expiring(Expiry(1)).seal().unwrap();
    Accepted { id: payment.id(), serial: 0, timestamp, signed: payment.submission().clone() }
}

/// Payment `n` has the timestamp `(n + 1) * TICK_US`.
#[derive(Default)]
struct Model(Vec<Accepted>);

impl Model {
    fn now(&self) -> u64 {
        self.0.len() as u64 * TICK_US
    }

    fn coins(&self, time: u64) -> Vec<Input> {
        let mut coins = Vec::new();
        for payment in self
            .0
            .iter()
            .filter(|it| it.timestamp <= time)
            .map(|it| Payment::of_valid_bytes(it.signed.clone()))
        {
            coins.retain(|coin| payment.inputs().all(|it| it != *coin));
            coins.extend(payment.coins());
        }
        coins
    }

    /// Some payments spend a coin that no payment made, as after a cover. Many exchange assets.
    fn grow(&mut self, random: &mut Xoshiro256PlusPlus) {
        let mut inputs = self.coins(u64::MAX);
        inputs.shuffle(random);
        inputs.truncate(random.random_range(0..3));
        let unbacked = output(random.random_range(0..OWNERS), 9).of(any_asset(random));
        inputs.extend(random.random_bool(0.1).then(|| unbacked.at(PaymentId(random.random()).coin(0))));
        let sums = Sums::from_iter(inputs.iter().map(Input::money));
        let parts = match inputs.is_empty() {
            true => vec![(any_asset(random), [50, 70])],
            false => sums.iter().map(|(asset, sum)| (asset, [sum / 3, sum - sum / 3])).collect(),
        };
        let parts = parts
            .into_iter()
            .flat_map(|(asset, parts)| parts.map(|it| (asset, it as u64)))
            .filter(|it| it.1 > 0);
        let outputs = parts.map(|(asset, it)| output(random.random_range(0..OWNERS), it).of(asset)).collect();
        let draft = if inputs.is_empty() {
            Draft::mint(random.random(), outputs)
        } else {
            Draft::repeatable_transfer(inputs, outputs)
        };
        let (reference, key) =
            (vec![1; random.random_range(0..3)], TransferKey::new([random.random_range(0..KEYS); 16]));
        self.0.push(accept(Draft { reference, key, ..draft }, self.now() + TICK_US));
    }

    async fn check(&self, database: &Database, account: Account, earlier: f64) {
        let (mut snapshot, owner) = (database.snapshot(account).await.unwrap(), account.owner);
        let (time, own) = (snapshot.complete_until_us, |time| {
            self.coins(time).into_iter().filter(|it| Account::of(it) == account)
        });
        let payments = self
            .0
            .iter()
            .filter(|it| it.timestamp <= time)
            .map(|it| Payment::of_valid_bytes(it.signed.clone()));
        let keys = Vec::from_iter((1..KEYS).map(|it| (owner, TransferKey::new([it; 16]).unwrap())));
        let paid = snapshot.paid(&keys).await.unwrap();
        for key in &keys {
            let first =
                payments.clone().find(|it| it.inputs().next().map(|it| it.owner).zip(it.key()) == Some(*key));
            assert_eq!(paid.get(key).map(|it| it.id), first.map(|it| it.id()));
        }
        let held = snapshot
            .totals_by_asset()
            .await
            .unwrap()
            .into_iter()
            .map(|(it, totals)| (it.asset, totals.balance));
        assert_eq!(
            Sums::from_iter(held),
            self.coins(time).iter().filter(|it| it.owner == owner).map(Input::money).collect()
        );
        let ids = |coins: Vec<Input>| BTreeSet::from_iter(coins.iter().map(|it| it.coin));
        assert_eq!(ids(snapshot.coins(None, 1000).await.unwrap()), ids(own(time).collect()));
        for time in [time, (time as f64 * earlier) as u64] {
            let totals @ Totals { balance, coins, .. } = snapshot.totals(time).await.unwrap();
            let standing = database.standing(account, time).await.unwrap();
            assert_eq!((standing.totals, standing.complete_until_us), (totals, snapshot.complete_until_us));
            assert_eq!(
                (balance as u64, coins),
                (own(time).map(|it| it.amount.get()).sum(), own(time).count() as u64)
            );
        }
        let within = (Position::end_of(0), Position::end_of(u64::MAX));
        let entries = snapshot
            .entries(&Page { within, reference: None, is_newest_first: false, limit: 1000 })
            .await
            .unwrap()
            .entries;
        let own = payments.filter(|it| it.inputs().chain(it.coins()).any(|it| Account::of(&it) == account));
        let is_exchange = |it: &Payment| it.inputs().any(|it| it.owner == owner && it.asset != account.asset);
        let found = entries.iter().map(|it| (it.posting.id, it.posting.is_exchange()));
        assert!(found.eq(own.map(|it| (it.id(), is_exchange(&it)))));
        let page = Page { within, reference: Some(vec![1]), is_newest_first: true, limit: 1000 };
        let labelled = snapshot.entries(&page).await.unwrap().entries;
        assert!(labelled.iter().eq(entries.iter().rev().filter(|it| it.posting.reference == [1])));
        snapshot.close().await.unwrap();
    }
}

async fn agrees_with_the_model(location: &str, seed: u64) {
    let (mut random, mut model, mut epoch) = (Xoshiro256PlusPlus::seed_from_u64(seed), Model::default(), 0);
    let database = Database::new(location, Layout { number: 0, databases: 1 }).unwrap();
    database.create().await.unwrap().unwrap().finish(LedgerId([1; 16]), READERS, 0, 0).await.unwrap();
    for step in 1..=150 {
        (0..3).for_each(|_| model.grow(&mut random));
        let reader = random.random_range(0..READERS);
        let (from, range) = (database.cursor(reader).await.unwrap(), reader_range(reader, READERS));
        let to = FeedCursor::new(range, model.now().saturating_sub(random.random_range(0..20 * TICK_US)));
        let is_due =
            |it: &Accepted| complete_time(&from) < it.timestamp && it.timestamp <= complete_time(&to);
        let read =
            model.0.iter().filter(|it| range.contains(&it.id) && (is_due(it) || random.random_bool(0.2)));
        let mut postings = Vec::from_iter(read.flat_map(Posting::all_of));
        postings.shuffle(&mut random);
        assert_ne!(database.append(reader, (&from, &to), postings, 0).await.unwrap(), Appended::Moved);
        let stale = FeedCursor::new(range, u64::MAX / 2);
        assert_eq!(database.append(reader, (&stale, &stale), Vec::new(), 0).await.unwrap(), Appended::Moved);
        database.settle(random.random_range(0..database.partitions())).await.unwrap();
        if step % 40 == 0 {
            model.0.truncate(model.0.len() - random.random_range(0..60));
            epoch += 1;
            database.rewind(Rewind::Epoch { epoch, cut_us: model.now() }).await.unwrap();
        }
        let account =
            Account { owner: output(random.random_range(0..OWNERS), 1).owner, asset: any_asset(&mut random) };
        model.check(&database, account, random.random()).await;
    }
    assert!(
        database.progress().await.unwrap().1 > model.now() / 2,
        "little was settled, so little was tested"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn sqlite_agrees_with_the_model() {
    for seed in 0..4 {
        let folder = tempfile::tempdir().unwrap();
        agrees_with_the_model(folder.path().join("index").to_str().unwrap(), seed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_agrees_with_the_model() {
    let server = Postgres::new(&["fsync=off"]).await.unwrap();
    agrees_with_the_model(&server.url(), 4).await;
}

fn database_at(url: &str) -> Database {
    Database::new(url, Layout { number: 0, databases: 1 }).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_that_falls_silent_amid_a_write_loses_its_locks() {
    let (server, folder) = (Postgres::new(&["fsync=off"]).await.unwrap(), tempfile::tempdir().unwrap());
    let (url, database) = (server.url(), database_at(&server.url()));
    database.create().await.unwrap().unwrap().finish(LedgerId([1; 16]), 1, 0, 0).await.unwrap();
    let (head, real) = url.split_once("host=").unwrap();
    let (proxy, real) =
        (UnixListener::bind(folder.path().join(".s.PGSQL.5432")).unwrap(), format!("{real}/.s.PGSQL.5432"));
    let (silent, mut silences) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = proxy.accept().await {
            let (mut far, silent) = (UnixStream::connect(&real).await.unwrap(), silent.clone());
            tokio::spawn(async move {
                let ((requests, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
                let mut requests = requests.take(100_000);
                tokio::select! { _ = copy(&mut requests, &mut to_far) => {}, _ = copy(&mut answers, &mut to_near) => {} }
                if requests.limit() == 0 {
                    _ = silent.send((near, far));
                }
            });
        }
    });
    let (cut_off, cursor) =
        (database_at(&format!("{head}host={}", folder.path().display())), database.cursor(0).await.unwrap());
    let posting = Posting::all_of(&accept(Draft::mint(rand::random(), vec![output(0, 1)]), 1)).remove(0);
    let _still_open = tokio::select! {
        sockets = silences.recv() => sockets,
        ended = cut_off.append(0, (&cursor, &cursor), vec![posting; 5_000], 0) => panic!("{ended:?}"),
    };
    timeout(PATIENCE, database.rewind(Rewind::Readers(2))).await.expect("it still holds its locks").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn two_schemas_of_one_database_are_made_at_once() {
    let server = Postgres::new(&["fsync=off"]).await.unwrap();
    server.run("CREATE SCHEMA a; CREATE SCHEMA b").unwrap();
    let [a, b] = ["a", "b"].map(|it| database_at(&format!("{}&options=-csearch_path%3D{it}", server.url())));
    let _first = a.create().await.unwrap().unwrap();
    assert!(timeout(PATIENCE, b.create()).await.expect("it waits for the first").unwrap().is_some());
}

/// The statement outlasts two looks at the server.
async fn a_slow_statement_ends_despite(hindrance: &str) {
    let server = Postgres::new(&["fsync=off"]).await.unwrap();
    let roles = "CREATE ROLE owner; CREATE ROLE app LOGIN IN ROLE owner; GRANT ALL ON SCHEMA public TO owner;
        ALTER ROLE app SET role = owner";
    server.run(roles).unwrap();
    let database = database_at(&server.url().replace("postgres@", "app@"));
    database.create().await.unwrap().unwrap().finish(LedgerId([1; 16]), 1, 0, 0).await.unwrap();
    let cursor = database.cursor(0).await.unwrap();
    let slow = "CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(13); RETURN NULL; END';
        CREATE TRIGGER slow AFTER UPDATE ON readers EXECUTE FUNCTION slow()";
    server.run(&format!("{slow}; {hindrance}")).unwrap();
    let appended = database.append(0, (&cursor, &cursor), Vec::new(), 0).await;
    assert_eq!(appended.expect(hindrance), Appended::Done { backlog: 0 });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_cannot_be_inspected_is_not_taken_for_dead() {
    tokio::join!(
        a_slow_statement_ends_despite(""),
        a_slow_statement_ends_despite("REVOKE SELECT ON pg_stat_activity FROM PUBLIC"),
        a_slow_statement_ends_despite("ALTER ROLE app CONNECTION LIMIT 1"),
        a_slow_statement_ends_despite("ALTER ROLE app NOLOGIN"),
    );
}

/// Through a pooler of transactions, two sessions have the same backend.
#[tokio::test(flavor = "multi_thread")]
async fn a_pooler_of_transactions_is_refused() {
    let server = Postgres::new(&["fsync=off", "search_path=public,pg_catalog"]).await.unwrap();
    server.run("CREATE FUNCTION pg_backend_pid() RETURNS int AS 'SELECT 1' LANGUAGE sql").unwrap();
    assert!(database_at(&server.url()).state().await.unwrap_err().is::<Misfit>());
}

/// If this fails, raise the tables' format, and migrate the old ones.
#[test]
fn stored_bytes_stay_as_they_are() {
    let Output { owner, amount, .. } = output(0, 3);
    let inputs = vec![Input::new(PaymentId([9; 32]).coin(1), owner, amount)];
    let payment = accept(
        Draft {
            reference: "ab".into(),
            ..Draft::repeatable_transfer(inputs, vec![output(1, 2), output(0, 1)])
        },
        7,
    );
    let totals = Totals { balance: 1, coins: 2, received: 3, sent: 4 };
    let stored = (Event::Payment(Posting::all_of(&payment).remove(0)), Event::Restored { cut_us: 5 }, totals);
    let (owner, parent, payee) = ("02".repeat(32), "09".repeat(32), "03".repeat(32));
    let expected = format!(
        "00 {owner} {} 0700000000000000 00 02000000 6162 01000000 {parent} 0100 0300000000000000
        01000000 0100 0100000000000000 01000000 {payee} 01 0500000000000000
        01000000000000000000000000000000 0200000000000000 03000000000000000000000000000000 04000000000000000000000000000000",
        payment.id
    );
    assert_eq!(hex::encode(borsh::to_vec(&stored).unwrap()), String::from_iter(expected.split_whitespace()));
}
