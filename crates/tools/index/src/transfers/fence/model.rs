//! The fence's own code, among modelled callers, processes, databases and a ledger, which take small steps in any order.
//!
//! Callers hold a body for any time. Processes pause and die between reading, logging and confirming. Databases go back to
//! any earlier state without notice, come back empty, read the feed again, and have twins with any division of the owners.
//! The ledger is restored to any cut. There are no clocks to model, since the fence reads none.

use std::collections::{BTreeMap, HashMap};

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const SECOND_US: u64 = 1_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bug {
    TrustsItsDatabase,
    ClosesNoExpiry,
    LeavesGaps,
    IgnoresRewinds,
    IgnoresRestores,
    IgnoresOtherDivisions,
}

#[derive(Clone, Copy, PartialEq)]
struct Body {
    id: u64,
    key: u32,
    expiry: u32,
}

#[derive(Clone)]
struct Database {
    share: Share,
    epoch: u32,
    settled_us: u64,
    log: BTreeMap<Place, (Last, Option<Body>)>,
}

#[derive(Default)]
struct Ledger {
    epoch: u32,
    opened_us: u64,
    time_us: u64,
    accepted: Vec<(u64, Body)>,
    reserved: HashMap<PaymentId, [u8; 32]>,
}

#[derive(Clone, Copy, Default)]
struct Process {
    /// A batch that it has decided on, and has yet to log in this database, after this one.
    unlogged: Option<(usize, Option<Last>, Last, Option<Body>)>,
    /// One that it has yet to confirm.
    unconfirmed: Option<(Share, Last, Option<Body>)>,
    /// The last that it has asked the ledger about.
    asked: Option<Last>,
}

impl Ledger {
    fn is_past(&self, expiry: u32) -> bool {
        self.time_us / SECOND_US > expiry.into()
    }

    fn reserve(&mut self, (key, value): (PaymentId, [u8; 32])) -> bool {
        !self.is_past(key.expiry().0) && *self.reserved.entry(key).or_insert(value) == value
    }

    /// Returns whether its key has now paid twice.
    fn submit(&mut self, body: Body) -> bool {
        self.time_us += 1;
        if self.is_past(body.expiry) || self.accepted.iter().any(|it| it.1 == body) {
            return false;
        }
        self.accepted.push((self.time_us, body));
        self.accepted.iter().filter(|it| it.1.key == body.key).count() > 1
    }
}

fn step(database: &Database, ledger: &Ledger, last: Option<Last>, bug: Option<Bug>) -> Step {
    let last = last.map(|it| match bug {
        Some(Bug::IgnoresRewinds) => Last { read_until_us: 0, ..it },
        _ => it,
    });
    let opened_us = if bug == Some(Bug::IgnoresRestores) { 0 } else { ledger.opened_us };
    match next_step(last.as_ref(), database.epoch, opened_us, database.settled_us) {
        Step::Close(it) if bug == Some(Bug::ClosesNoExpiry) => {
            Step::Write(Place { expiry: first_live(database.settled_us) + LIFETIME_S, number: 0, ..it })
        }
        step => step,
    }
}

/// How many keys have paid, or `None` if one has paid twice.
fn play(seed: u64, bug: Option<Bug>) -> Option<usize> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut ledger = Ledger { time_us: 1_000 * SECOND_US, ..Ledger::default() };
    let empty = |databases| Database {
        share: Share { databases, database: 0, partitions: 1, partition: 0 },
        epoch: 0,
        settled_us: 0,
        log: BTreeMap::new(),
    };
    let (mut databases, mut backups) =
        ([empty(1), empty(random.random_range(1..=2))], Vec::<Database>::new());
    let (mut processes, mut given) = ([Process::default(); 3], Vec::new());
    let twin_share = *[0.0, 0.02, 0.5].choose(&mut random)?;
    for tick in 0..6_000u32 {
        let (number, process) =
            (usize::from(random.random_bool(twin_share)), &mut processes[random.random_range(0..3)]);
        let database = &mut databases[number];
        match random.random_range(0..1_000) {
            0..3 => *process = Process::default(),
            3..20 => backups.push(database.clone()),
            20..22 => {
                *database =
                    backups.iter().rev().take(3).nth(random.random_range(0..3)).unwrap_or(database).clone()
            }
            22 => *database = empty(database.share.databases),
            23..33 => {
                database.settled_us =
                    database.settled_us.saturating_sub(random.random_range(0..60 * SECOND_US))
            }
            33 if random.random_bool(0.3) => {
                let cut_us = ledger.time_us - random.random_range(0..20 * SECOND_US);
                ledger.accepted.retain(|it| it.0 <= cut_us);
                ledger.reserved.clear();
                (ledger.epoch, ledger.opened_us) = (ledger.epoch + 1, ledger.time_us);
            }
            33..100 => ledger.time_us += random.random_range(0..2 * SECOND_US),
            100..200 => {
                let until_us = ledger.time_us - random.random_range(0..3 * SECOND_US);
                database.settled_us =
                    if database.epoch == ledger.epoch { database.settled_us.max(until_us) } else { 0 };
                database.epoch = ledger.epoch;
            }
            200..300 => {
                let recent = &given[given.len().saturating_sub(random.random_range(1..40))..];
                if recent.choose(&mut random).is_some_and(|it| ledger.submit(*it)) {
                    return None;
                }
            }
            _ => {
                if let Some((number, before, last, body)) = process.unlogged.take() {
                    let Database { share, log, .. } = &mut databases[number];
                    let follows = before
                        .is_none_or(|it| log.get(&it.place).is_some_and(|found| found.0.hash == it.hash));
                    if (follows || bug == Some(Bug::LeavesGaps)) && !log.contains_key(&last.place) {
                        log.insert(last.place, (last, body));
                        log.retain(|it, _| {
                            (it.epoch, it.expiry) >= (last.place.epoch, first_live(last.read_until_us))
                        });
                        process.unconfirmed = Some((*share, last, body));
                    }
                } else if let Some((share, last, body)) = process.unconfirmed.take() {
                    let mut claims = claims(share, &last);
                    claims.truncate(match bug {
                        Some(Bug::TrustsItsDatabase) => 0,
                        Some(Bug::IgnoresOtherDivisions) => 1,
                        _ => 3,
                    });
                    // A process ends with the cluster that it was started for.
                    let is_confirmed =
                        last.place.epoch == ledger.epoch && claims.into_iter().all(|it| ledger.reserve(it));
                    process.asked = Some(Last { is_confirmed: Some(is_confirmed), ..last });
                    given.extend(body.filter(|_| is_confirmed));
                } else if database.epoch == ledger.epoch {
                    let key = tick / 200 + random.random_range(0..8);
                    process.read(number, database, &ledger, (key, random.random()), bug);
                }
            }
        }
    }
    Some(ledger.accepted.len())
}

impl Process {
    /// What a round does with one snapshot.
    fn read(
        &mut self,
        number: usize,
        database: &Database,
        ledger: &Ledger,
        (key, id): (u32, u64),
        bug: Option<Bug>,
    ) {
        let log = database.log.values().filter(|it| it.0.place.epoch == database.epoch);
        let (stored, body) = log.clone().next_back().copied().unzip();
        let last = stored.map(|it| self.asked.filter(|asked| asked.hash == it.hash).unwrap_or(it));
        let is_paid =
            ledger.accepted.iter().any(|(time_us, it)| *time_us <= database.settled_us && it.key == key);
        let is_open =
            log.filter_map(|it| it.1).any(|it| it.key == key && it.expiry >= first_live(database.settled_us));
        let (place, body) = match step(database, ledger, last, bug) {
            Step::Confirm => return self.unconfirmed = last.map(|it| (database.share, it, body.flatten())),
            Step::Close(place) => (place, None),
            Step::Write(place) if !is_paid && !is_open => {
                (place, Some(Body { id, key, expiry: place.expiry }))
            }
            Step::Write(_) | Step::Wait(_) => return,
        };
        let (hash, read_until_us) = (Sha256::digest(id.to_be_bytes()).into(), database.settled_us);
        let last = Last { place, is_closing: body.is_none(), read_until_us, hash, is_confirmed: None };
        self.unlogged = Some((number, stored, last, body));
    }
}

#[test]
fn no_key_pays_twice_and_most_pay() {
    let seeds = std::env::var("TOLLGATE_SEEDS").map_or(300, |it| it.parse().unwrap());
    let paid = (0..seeds).map(|seed| play(seed, None).unwrap_or_else(|| panic!("seed {seed} pays twice")));
    let paid: usize = paid.sum();
    assert!(paid > 18 * seeds as usize, "only {paid} keys were paid, of 37 for each seed");
}

#[test]
fn each_part_of_the_rule_is_needed() {
    use Bug::*;
    for bug in [
        TrustsItsDatabase,
        ClosesNoExpiry,
        LeavesGaps,
        IgnoresRewinds,
        IgnoresRestores,
        IgnoresOtherDivisions,
    ] {
        assert!((0..2_000).any(|seed| play(seed, Some(bug)).is_none()), "{bug:?} is not caught");
    }
}
