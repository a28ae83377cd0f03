//! Real databases follow a model of two stores' logs, which are down in turn, lose entries, and take records late.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tollgate_index_rig::Disk;
use tollgate_index_store::{Database, Hook, Layout, LogPage, Reach, Record};
use tollgate_payment::{LedgerId, PublicKey};

const OWNER: PublicKey = PublicKey([2; 32]);
const PAGE: usize = 3;

#[derive(Default)]
struct Stores {
    /// Each entry has a number of its own.
    logs: [Vec<(u32, Vec<Record>)>; 2],
    down: Option<usize>,
    entries: u32,
}

impl Stores {
    fn reach(&self) -> Reach {
        if self.down.is_some() { Reach::Some } else { Reach::All }
    }

    fn append(&mut self, records: Vec<Record>) {
        self.entries += 1;
        (0..2)
            .filter(|it| Some(*it) != self.down)
            .for_each(|it| self.logs[it].push((self.entries, records.clone())));
    }

    /// Returns whether that was the end.
    async fn give_page(&self, database: &Database) -> bool {
        let (cursor, _) = database.log_cursor().await.unwrap();
        let page = |log: &Vec<(u32, Vec<Record>)>| {
            let mark = |end: usize| Vec::from_iter(log[..end].iter().flat_map(|it| it.0.to_be_bytes()));
            let held = (0..=log.len()).rfind(|end| cursor.marks().any(|it| *it == mark(*end)));
            let (from, to) = (held.unwrap_or(0), log.len().min(held.unwrap_or(0) + PAGE));
            let records = log[from..to].iter().flat_map(|it| it.1.clone()).collect();
            LogPage { records, end: mark(to), has_more: to < log.len(), is_unknown: held.is_none() }
        };
        let pages = Vec::from_iter((0..2).filter(|it| Some(*it) != self.down).map(|it| page(&self.logs[it])));
        database.take_pages(&cursor, &pages, self.reach(), 0).await.unwrap().is_some()
    }

    async fn follow(&self, database: &Database) {
        while !self.give_page(database).await {}
    }

    async fn mend(&mut self, database: &Database) {
        for _ in 0..3 {
            self.follow(database).await;
            let lacking =
                Vec::from_iter(database.unpublished(1000).await.unwrap().into_iter().map(|it| it.0));
            if lacking.is_empty() {
                return;
            }
            self.append(lacking);
        }
        panic!("the database goes on appending");
    }
}

async fn empty(is_postgres: bool) -> (Database, Disk) {
    let disk = Disk::empty(is_postgres).await.unwrap();
    let database = Database::new(&disk.location(), Layout { number: 0, databases: 1 }).unwrap();
    database.create().await.unwrap().unwrap().finish(LedgerId([1; 16]), 1, 0, 0).await.unwrap();
    (database, disk)
}

async fn secrets(database: &Database) -> BTreeMap<String, Vec<u8>> {
    database.hooks(OWNER).await.unwrap().1.into_iter().map(|(it, _)| (it.url, it.secret)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_database_and_each_store_alone_come_to_the_latest_changes() {
    for seed in 0..30 {
        let (mut random, mut stores) = (Xoshiro256PlusPlus::seed_from_u64(seed), Stores::default());
        // One that was not chosen for a while is like one that was put back.
        let mut databases = [empty(false).await, empty(false).await, empty(seed < 2).await];
        let (mut proposed, mut latest) = (Vec::new(), BTreeMap::<u8, Record>::new());
        for now_us in 1..120u8 {
            let (number, url) = (random.random_range(0..3), random.random_range(0..3u8));
            let database = &databases[number].0;
            match random.random_range(0..20) {
                0..7 => {
                    stores.follow(database).await;
                    let revision = Some(database.hooks(OWNER).await.unwrap().0);
                    let hook = Hook {
                        id: [url; 16],
                        owner: OWNER,
                        url: url.to_string(),
                        secret: vec![now_us],
                        token_sha256: None,
                    };
                    let record = match random.random_bool(0.7) {
                        true => database.propose_hook(hook, 8, revision, now_us.into()).await,
                        false => database.propose_removal(OWNER, hook.id, revision, now_us.into()).await,
                    };
                    proposed.extend(record.unwrap().map(|it| (number, it)));
                }
                7..13 if !proposed.is_empty() => {
                    let (number, record) = proposed.swap_remove(random.random_range(0..proposed.len()));
                    stores.append(vec![record.clone()]);
                    if random.random_bool(0.8) {
                        databases[number].0.take_proposed(&record, stores.reach()).await.unwrap();
                    }
                    if latest.get(&record.hook.id[0]).is_none_or(|it| it.version < record.version) {
                        latest.insert(record.hook.id[0], record);
                    }
                }
                13..16 => stores.down = Some(number).filter(|it| *it < 2),
                16 => databases[number % 2] = empty(false).await,
                17 => {
                    stores.down = None;
                    stores.mend(database).await;
                    let log = &mut stores.logs[number % 2];
                    log.truncate(random.random_range(0..=log.len()));
                    if random.random_bool(0.3) {
                        stores.logs = Default::default();
                    }
                    stores.mend(database).await;
                }
                _ => _ = stores.give_page(database).await,
            }
        }
        let live = latest.into_values().filter(|it| !it.is_removal);
        let expected = BTreeMap::from_iter(live.map(|it| (it.hook.url, it.hook.secret)));
        stores.down = None;
        for (database, _) in &databases {
            stores.mend(database).await;
            assert_eq!(secrets(database).await, expected, "seed {seed}");
        }
        for down in 0..2 {
            let (database, _disk) = empty(false).await;
            stores.down = Some(down);
            stores.follow(&database).await;
            assert_eq!(secrets(&database).await, expected, "seed {seed}, without store {down}");
        }
    }
}
