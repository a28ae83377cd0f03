//! An exhaustive model of replacing the issuer. Each rule is also left out in turn, to show what it prevents.
//!
//! Two nodes drive the rotation, and may crash between any two steps. Their writes may arrive again at any later time. Meanwhile
//! both issuers mint, each shard's time runs at its own pace, a shard splits, and the ledger may be restored from the archive.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

const LAST_TIME: u8 = 3;
const STOPPED: &str = "once the rotation has returned, the old issuer mints nothing";
const AUDITED: &str = "the archive says who could mint at each timestamp";
const FINAL: &str = "no bytes are both accepted and rejected";

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    All,
    StartBeforeArchiving,
    IgnoreStartTime,
    LateWritesApply,
    SplitForgets,
    RejectOtherIssuer,
}

/// How far a shard has come: the old issuer, nobody, or the new issuer from a time on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Tenure {
    Old,
    Vacant,
    New(u8),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Driver {
    Stopping { half: usize, latest: u8 },
    Archiving,
    Starting { half: usize },
}

const FIRST_STEP: Driver = Driver::Stopping { half: 0, latest: 0 };

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct World {
    /// Each one's tenure and watermark. One shard has both halves of the IDs until it splits.
    shards: Vec<(Tenure, u8)>,
    drivers: Vec<Driver>,
    sent: BTreeSet<Tenure>,
    /// The rotation's time, in the directory and in the archive.
    since: Option<u8>,
    archived: Option<u8>,
    has_returned: bool,
    /// The timestamp of the one mint, and whether the new issuer's copy was the one accepted.
    minted: Option<(u8, bool)>,
    is_minted_late: bool,
    /// Whether the copy was the new issuer's, and whether it was told "accepted".
    final_answers: BTreeSet<(bool, bool)>,
}

impl Rules {
    fn set_tenure(self, world: &mut World, shard: usize, tenure: Tenure) -> u8 {
        let (held, watermark) = &mut world.shards[shard];
        *held = if self == Self::LateWritesApply { tenure } else { tenure.max(*held) };
        world.sent.insert(tenure);
        *watermark
    }

    fn drive(self, world: &mut World, driver: usize) {
        let next = |world: &World, half| Some(half + 1).filter(|&next| next < world.shards.len());
        world.drivers[driver] = match world.drivers[driver] {
            Driver::Stopping { half, latest } => {
                let latest = latest.max(self.set_tenure(world, half, Tenure::Vacant));
                next(world, half).map(|half| Driver::Stopping { half, latest }).unwrap_or_else(|| {
                    world.since.get_or_insert(latest);
                    Driver::Archiving
                })
            }
            Driver::Archiving => {
                world.archived =
                    if self == Self::StartBeforeArchiving { world.archived } else { world.since };
                Driver::Starting { half: 0 }
            }
            Driver::Starting { half } => {
                self.set_tenure(world, half, Tenure::New(world.since.unwrap()));
                next(world, half).map(|half| Driver::Starting { half }).unwrap_or_else(|| {
                    (world.archived, world.has_returned) = (world.since, true);
                    FIRST_STEP
                })
            }
        };
    }

    fn mint(self, world: &mut World, is_new: bool) {
        let (tenure, watermark) = world.shards.last_mut().unwrap();
        let may_mint = match *tenure {
            Tenure::Old => !is_new,
            Tenure::Vacant => false,
            Tenure::New(since) => is_new && (*watermark >= since || self == Self::IgnoreStartTime),
        };
        if world.minted.is_none() && may_mint {
            *watermark += 1;
            (world.minted, world.is_minted_late) =
                (Some((*watermark, is_new)), world.has_returned && !is_new);
        }
        if world.minted.is_some() || self == Self::RejectOtherIssuer {
            world.final_answers.insert((is_new, world.minted.is_some()));
        }
    }

    fn split(self, world: &mut World) {
        if let [(tenure, watermark)] = world.shards[..] {
            world.shards.push((if self == Self::SplitForgets { Tenure::Old } else { tenure }, watermark));
        }
    }
}

/// The old cluster's writes reach no shard of the new one.
fn restore(world: &mut World) {
    let time = world.shards.iter().map(|shard| shard.1).max().unwrap();
    world.shards.fill((world.archived.map_or(Tenure::Old, Tenure::New), time));
    world.drivers.fill(FIRST_STEP);
    (world.since, world.sent) = (world.archived, BTreeSet::new());
}

impl Model for Rules {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        vec![World { shards: vec![(Tenure::Old, 0)], drivers: vec![FIRST_STEP; 2], ..World::default() }]
    }

    fn actions(&self, world: &World, next: &mut Vec<World>) {
        let mut step = |change: &dyn Fn(&mut World)| {
            let mut world = world.clone();
            change(&mut world);
            world.drivers.sort();
            next.push(world);
        };
        for driver in 0..2 {
            step(&|world| self.drive(world, driver));
            step(&|world| world.drivers[driver] = FIRST_STEP);
        }
        for shard in 0..world.shards.len() {
            step(&|world| world.shards[shard].1 += u8::from(world.shards[shard].1 < LAST_TIME));
            world.sent.iter().for_each(|&late| step(&|world| _ = self.set_tenure(world, shard, late)));
        }
        [false, true].into_iter().for_each(|is_new| step(&|world| self.mint(world, is_new)));
        step(&|world| self.split(world));
        step(&restore);
    }

    fn next_state(&self, _: &World, next: World) -> Option<World> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STOPPED, |_, world: &World| {
                let has_started = world.shards.iter().all(|shard| shard.0 > Tenure::Vacant);
                !world.is_minted_late && (has_started || !world.has_returned)
            }),
            Property::always(AUDITED, |_, World { minted, archived, .. }| {
                minted.is_none_or(|(time, is_new)| is_new == archived.is_some_and(|since| since < time))
            }),
            Property::always(FINAL, |_, World { final_answers, .. }| {
                final_answers.iter().all(|&(copy, answer)| !final_answers.contains(&(copy, !answer)))
            }),
            Property::sometimes("the new issuer mints", |_, world: &World| {
                world.has_returned && matches!(world.minted, Some((_, true)))
            }),
        ]
    }
}

#[test]
fn the_rules_keep_every_promise() {
    let checker = Rules::All.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for (rules, broken) in [
        (Rules::StartBeforeArchiving, AUDITED),
        (Rules::IgnoreStartTime, AUDITED),
        (Rules::LateWritesApply, STOPPED),
        (Rules::SplitForgets, STOPPED),
        (Rules::RejectOtherIssuer, FINAL),
    ] {
        rules.checker().spawn_bfs().join().assert_any_discovery(broken);
    }
}
