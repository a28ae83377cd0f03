//! An exhaustive model of freezing and thawing an owner. Each rule is also left out in turn, to show what it prevents.
//!
//! The authority gives three orders, without waiting: freeze, thaw, freeze. Nodes that carry them out may crash at any step, and
//! their writes may arrive again at any later time. Meanwhile a shard splits, the owner's payment and a seizure are under way, and
//! the ledger may be restored from the archive. A replica that moves, is cut off or has an old disk appears as a leader that screens a
//! payment by an earlier state. The log itself is taken as given: that it never goes back is the witnesses' model's subject.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

const ORDERS: u8 = 3;
const STOPPED: &str =
    "once a freeze has returned, the owner's payment is not newly accepted, until a thaw is given";
const SPARED: &str = "once a thaw has returned, nothing is seized, until a freeze is given";
const AUDITED: &str = "the archive shows that the payment was allowed at its timestamp";
const FINAL: &str = "no bytes are both accepted and rejected";

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    All,
    /// Only the leader's screening judges, or the input's shard when it grants the claim.
    JudgeBeforeTheLog,
    AllowAtOnce,
    FinishBeforeArchiving,
    LateWritesApply,
    SplitForgets,
    RestoreForgets,
    RejectFrozen,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Shard {
    begun: u8,
    finished: u8,
    watermark: u8,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct World {
    /// One shard has both halves of the IDs until it splits. The last is the payment's home.
    shards: Vec<Shard>,
    /// The directory has taken so many orders, has the spans of the first few, and has seen so many `returned`.
    given: u8,
    spans: Vec<(u8, u8)>,
    returned: u8,
    /// The spans of the orders in the archive.
    archived: Vec<(u8, u8)>,
    /// The order that a node is beginning, how many shards it has visited, and their lowest and highest watermarks.
    beginning: Option<(u8, usize, (u8, u8))>,
    finishing: Option<(u8, usize)>,
    /// Whether it is a Finish, and its number.
    sent: BTreeSet<(bool, u8)>,
    /// Whether the payment is a seizure, and whether some state of its home has allowed it so far.
    is_seizure: bool,
    is_screened: bool,
    accepted_at: Option<u8>,
    is_rejected: bool,
    is_accepted_late: bool,
    is_restored: bool,
}

/// Odd orders freeze. With none, the owner is as if thawed.
fn allows(order: u8, is_seizure: bool) -> bool {
    (order % 2 == 1) == is_seizure
}

impl Rules {
    fn may_accept(self, Shard { begun, finished, .. }: Shard, is_seizure: bool) -> bool {
        let first = if self == Self::AllowAtOnce { begun } else { finished };
        (first..=begun).all(|order| allows(order, is_seizure))
    }

    fn write(self, world: &mut World, shard: usize, step @ (is_finish, number): (bool, u8)) {
        let Shard { begun, finished, .. } = &mut world.shards[shard];
        match is_finish {
            false if number == *begun + 1 => *begun = number,
            true if number <= *begun && number > *finished => *finished = number,
            true if number <= *begun && self == Self::LateWritesApply => {
                (*begun, *finished) = (number, number)
            }
            _ => {}
        }
        world.sent.insert(step);
    }

    fn begin(self, world: &mut World) {
        let dated = world.spans.len() as u8;
        let Some((last, shard, (from, until))) =
            world.beginning.or((world.given > dated).then_some((world.given, 0, (u8::MAX, 0))))
        else {
            return;
        };
        (dated + 1..=last).for_each(|number| self.write(world, shard, (false, number)));
        let Shard { begun, watermark, .. } = world.shards[shard];
        let span = (from.min(watermark), until.max(watermark));
        world.beginning =
            (begun >= last && shard + 1 < world.shards.len()).then_some((last, shard + 1, span));
        if begun >= last && world.beginning.is_none() {
            world.spans.resize(last.into(), span);
        }
    }

    fn finish(self, world: &mut World) {
        let Some((last, shard)) = world.finishing else {
            world.finishing =
                (world.spans.len() as u8 > world.returned).then_some((world.spans.len() as u8, 0));
            if self != Self::FinishBeforeArchiving {
                world.archived.clone_from(&world.spans);
            }
            return;
        };
        self.write(world, shard, (true, last));
        let has_finished = world.shards[shard].finished == last;
        world.finishing = (has_finished && shard + 1 < world.shards.len()).then_some((last, shard + 1));
        if has_finished && world.finishing.is_none() {
            (world.returned, world.archived) =
                (last, world.spans[..world.archived.len().max(last.into())].to_vec());
        }
    }

    fn commit(self, world: &mut World) {
        let home = world.shards.last_mut().unwrap();
        let may_accept = self == Self::JudgeBeforeTheLog || self.may_accept(*home, world.is_seizure);
        if world.accepted_at.is_none() && world.is_screened && may_accept {
            home.watermark += 1;
            world.accepted_at = Some(home.watermark);
            world.is_accepted_late = (world.returned..=world.given).all(|it| !allows(it, world.is_seizure));
        }
        world.is_rejected |= self == Self::RejectFrozen && world.accepted_at.is_none() && !may_accept;
    }

    fn split(self, world: &mut World) {
        if let [source] = world.shards[..] {
            let empty = Shard { watermark: source.watermark, ..Shard::default() };
            world.shards.push(if self == Self::SplitForgets { empty } else { source });
        }
    }

    /// The old cluster's writes reach no shard of the new one. The authority may give the lost orders again.
    fn restore(self, world: &mut World) {
        if std::mem::replace(&mut world.is_restored, true) {
            return;
        }
        let (kept, watermark) =
            (world.archived.len() as u8, world.shards.iter().map(|it| it.watermark).max().unwrap());
        let loaded = if self == Self::RestoreForgets { 0 } else { kept };
        world.shards.fill(Shard { begun: loaded, finished: loaded, watermark });
        (world.given, world.returned, world.spans) = (kept, kept, world.archived.clone());
        (world.beginning, world.finishing, world.sent, world.is_screened) =
            (None, None, BTreeSet::new(), false);
    }
}

impl Model for Rules {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        [false, true]
            .map(|is_seizure| World { shards: vec![Shard::default()], is_seizure, ..World::default() })
            .into()
    }

    fn actions(&self, world: &World, next: &mut Vec<World>) {
        let mut step = |change: &dyn Fn(&mut World)| {
            let mut world = world.clone();
            change(&mut world);
            next.push(world);
        };
        step(&|world| world.given = ORDERS.min(world.given + 1));
        step(&|world| self.begin(world));
        step(&|world| self.finish(world));
        step(&|world| (world.beginning, world.finishing) = (None, None));
        for shard in 0..world.shards.len() {
            step(&|world| world.shards[shard].watermark = world.shards[shard].watermark.max(1));
            world.sent.iter().for_each(|&late| step(&|world| self.write(world, shard, late)));
        }
        step(&|world| world.is_screened |= self.may_accept(*world.shards.last().unwrap(), world.is_seizure));
        step(&|world| self.commit(world));
        step(&|world| self.split(world));
        step(&|world| self.restore(world));
    }

    fn next_state(&self, _: &World, next: World) -> Option<World> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STOPPED, |_, world: &World| world.is_seizure || !world.is_accepted_late),
            Property::always(SPARED, |_, world: &World| !world.is_seizure || !world.is_accepted_late),
            Property::always(AUDITED, |_, World { accepted_at, archived, is_seizure, .. }| {
                accepted_at.is_none_or(|time| {
                    let counts = |&order: &u8| {
                        let (from, until) = archived[usize::from(order) - 1];
                        time > if allows(order, *is_seizure) { from } else { until }
                    };
                    allows((1..=archived.len() as u8).rfind(counts).unwrap_or(0), *is_seizure)
                })
            }),
            Property::always(FINAL, |_, world: &World| !world.is_rejected || world.accepted_at.is_none()),
            Property::sometimes("every order returns, and a coin is seized", |_, world: &World| {
                world.returned == ORDERS && world.is_seizure && world.accepted_at.is_some()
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
        (Rules::JudgeBeforeTheLog, [STOPPED, SPARED].as_slice()),
        (Rules::AllowAtOnce, &[AUDITED]),
        (Rules::FinishBeforeArchiving, &[AUDITED]),
        (Rules::LateWritesApply, &[STOPPED, SPARED]),
        (Rules::SplitForgets, &[STOPPED]),
        (Rules::RestoreForgets, &[STOPPED]),
        (Rules::RejectFrozen, &[FINAL]),
    ] {
        let checker = rules.checker().spawn_bfs().join();
        broken.iter().for_each(|promise| _ = checker.assert_any_discovery(promise));
    }
}
