//! The attacks that count on answers coming within a few hops and syncs. Every answer waits for a round in the archive, and
//! some seeds draw one whose rounds take a second. So these attacks run with rounds that take no time.

use super::Attack;

impl Attack {
    pub(super) fn leaves_no_time_for_rounds(self) -> bool {
        // These must have brought their payments to a certain step before an election can interfere.
        let is_hurried =
            matches!(self, Self::CrowdedCrash | Self::CrowdedStepDown | Self::CrowdedSplit | Self::SlowLog);
        is_hurried || self.limit_on_answers().is_some()
    }

    /// How the attack complains of a late answer, if it has such a limit.
    fn limit_on_answers(self) -> Option<&'static str> {
        match self {
            Self::SlowLeader => Some("though its messages and syncs need only"),
            Self::LostOffers | Self::Rings | Self::Rivals | Self::RivalsAmidHandovers => {
                Some("took longer than")
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;
    use tollgate_known_bug::known_bug;

    use super::*;
    use crate::world::World;

    /// Each stops at the first seed that shows it.
    #[test]
    fn answers_keep_their_limits_beside_any_archive() {
        for &attack in Attack::value_variants() {
            let Some(symptom) = attack.limit_on_answers() else { continue };
            known_bug("answers-wait-for-the-archive", symptom, || {
                for seed in 0..200 {
                    attack.play_beside_any_archive(&mut World::new(seed, |rng| attack.mix(rng)));
                }
            });
        }
    }
}
