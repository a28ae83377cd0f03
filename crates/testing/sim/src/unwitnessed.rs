//! Runs of clusters that were formed without witnesses.

use crate::{Attack, Scenario, SimReport, mix::Mix};

impl Scenario {
    pub fn run_without_witnesses(self, seed: u64) -> SimReport {
        self.play(seed, |rng| match self {
            Self::Storm => Mix::draw(rng),
            Self::Twins => Mix::draw_twins(rng),
            Self::Hostile => Mix::draw_hostile(rng),
            Self::Attack(attack) => attack.mix(rng),
            Self::WitnessedAttack(attack) => panic!("{attack:?} needs witnesses"),
        })
    }
}

pub fn run(seed: u64) -> SimReport {
    Scenario::Storm.run_without_witnesses(seed)
}

pub fn run_hostile(seed: u64) -> SimReport {
    Scenario::Hostile.run_without_witnesses(seed)
}

pub fn run_attack(attack: Attack, seed: u64) -> SimReport {
    Scenario::Attack(attack).run_without_witnesses(seed)
}
