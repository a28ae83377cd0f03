//! The kinds of run.

use clap::{ValueEnum, builder::PossibleValue};

use crate::mix::Mix;
use crate::report::{SimReport, judge};
use crate::rng::SimRng;
use crate::{Attack, WitnessedAttack, world::World};

#[derive(Debug, Clone, Copy)]
pub enum Scenario {
    /// Random faults of every kind.
    Storm,
    /// A storm with the sizes, settings and rates of faults that this other seed draws.
    StormLike(u64),
    /// A storm in a cluster that has not yet raised its format from this one.
    StormInFormat(u16),
    /// Most faults are twins.
    Twins,
    /// A storm in a cluster whose teams have one leader each.
    Teams,
    /// A storm in which assets are registered, and then minted, exchanged and redeemed.
    Assets,
    /// The same, while owners are frozen, thawed and seized from.
    Freezes,
    /// Hostile clients, amid many moves, splits and horizons.
    Hostile,
    /// The seed chooses only its timings and sizes.
    Attack(Attack),
    WitnessedAttack(WitnessedAttack),
}

impl Scenario {
    /// Every attack, with its name and description.
    pub fn attacks() -> impl Iterator<Item = (PossibleValue, Self)> {
        fn all<A: ValueEnum + 'static>(
            wrap: fn(A) -> Scenario,
        ) -> impl Iterator<Item = (PossibleValue, Scenario)> {
            A::value_variants().iter().filter_map(move |it| Some((it.to_possible_value()?, wrap(it.clone()))))
        }
        all(Self::Attack).chain(all(Self::WitnessedAttack))
    }

    pub fn run(self, seed: u64) -> SimReport {
        let storm = |rng: &mut SimRng| Mix::draw(rng).with_witnesses(rng).with_more_forgetting(rng);
        let draw = |rng: &mut SimRng| match self {
            Self::Storm | Self::StormInFormat(_) | Self::Assets | Self::Freezes => storm(rng),
            Self::StormLike(other) => storm(&mut SimRng::new(other)),
            Self::Twins => Mix::draw_twins(rng).with_witnesses(rng).with_more_forgetting(rng),
            Self::Teams => Mix::draw_teams(rng).with_witnesses(rng).with_more_forgetting(rng),
            Self::Hostile => Mix::draw_hostile(rng).with_witnesses(rng),
            Self::Attack(attack) => attack.mix(rng),
            Self::WitnessedAttack(attack) => attack.mix(rng),
        };
        let mut world = World::new(seed, draw);
        if let Self::StormInFormat(format) = self {
            world.genesis.format = format;
            world.servers.iter_mut().for_each(|it| it.view = world.genesis.view());
        }
        judge(seed, world, |world| match self {
            Self::Storm | Self::StormInFormat(_) | Self::StormLike(_) | Self::Twins | Self::Teams => {
                world.play()
            }
            Self::Assets => {
                world.workload.turn_to_assets();
                world.register_assets();
                world.play();
            }
            Self::Freezes => {
                world.workload.turn_to_freezes();
                world.register_assets();
                world.start_freezing();
                world.play();
            }
            Self::Hostile => {
                world.workload.turn_hostile();
                world.play();
            }
            Self::Attack(attack) => attack.play(world),
            Self::WitnessedAttack(attack) => attack.play(world),
        })
    }
}
