//! The attacks that count on answers coming quickly. Every answer waits for a round in the archive, and some seeds draw one
//! whose rounds take a second. So these attacks run with quick rounds, and the tests here run them beside any archive.

use std::time::Duration;

use super::Attack;
use super::script::MOMENT;

impl Attack {
    pub(super) fn longest_round(self) -> Option<Duration> {
        self.need_for_quick_rounds().map(|(longest, _)| longest)
    }

    pub(super) fn longest_round_after_set_up(self) -> Option<Duration> {
        self.need_after_set_up().map(|(longest, _)| longest)
    }

    /// The longest round that the script bears, and how it complains of slower ones.
    fn need_for_quick_rounds(self) -> Option<(Duration, &'static [&'static str])> {
        Some(match self {
            Self::SlowLeader => (Duration::ZERO, &["though its messages and syncs need only"]),
            Self::LostOffers | Self::Rings | Self::Rivals | Self::RivalsAmidHandovers => {
                (Duration::ZERO, &["took longer than"])
            }
            // These must have brought their payments to a certain step before an election can interfere.
            Self::CrowdedCrash | Self::CrowdedStepDown | Self::CrowdedSplit => (
                Duration::ZERO,
                &[
                    "all rivals but one must wait behind it",
                    "the links must have gone in order",
                    "those who waited must not have to ask again",
                ],
            ),
            Self::SlowLog => (Duration::ZERO, &["the resolver must have asked", "all must be over by now"]),
            _ => return None,
        })
    }

    /// The same for the attacks whose clusters are set up beside any archive.
    fn need_after_set_up(self) -> Option<(Duration, &'static [&'static str])> {
        Some(match self {
            // The validator may be a voter too, and the limit leaves no time for rounds.
            Self::DeadValidator => (Duration::ZERO, &[" waited for "]),
            // After slow moves, the planner would have time to move the directory back.
            Self::RevivalInTheDark => (MOMENT, &["cannot be rolled back without breaking"]),
            // The promotion waits for a round, and must come before the leader misses the laggard.
            Self::ForgottenSwap => (MOMENT, &["timed out waiting for the swap"]),
            // The source's leader must release the split before it steps down.
            Self::TwinVouchedAcrossSplit => (MOMENT, &["timed out waiting for the new shard's leader"]),
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

    use clap::ValueEnum;
    use tollgate_known_bug::known_bug;

    use super::*;
    use crate::attacks::script::AttackScript;
    use crate::report::judge;
    use crate::world::World;

    /// Every attack is run on these.
    const USUAL_SEEDS: u64 = 8;
    const MOST_SEEDS: u64 = 400;

    /// Returns the script's complaint, if it is one of these. The run goes on after it, to the closing checks and audits, and
    /// fails for anything else.
    fn play_beside_any_archive(attack: Attack, seed: u64, complaints: &[&str]) -> Option<String> {
        let mut complaint = None;
        let report = judge(seed, World::new(seed, |rng| attack.mix(rng)), |world| {
            if let Err(panic) = catch_unwind(AssertUnwindSafe(|| attack.play_script(world, None))) {
                let text =
                    panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                match text.filter(|text| complaints.iter().any(|it| text.contains(it))) {
                    Some(text) => complaint = Some(text.to_owned()),
                    None => resume_unwind(panic),
                }
            }
            AttackScript { world }.clear();
        });
        assert_eq!(report.failures, [], "{attack:?}");
        complaint
    }

    /// Three of these scripts may miss their step. The limit of `dead-validator` has its own test in `claim_limit`.
    #[test]
    fn attacks_that_miss_a_step_beside_a_slow_archive_fail_no_other_check() {
        for &attack in Attack::value_variants() {
            let Some((_, complaints)) = attack.need_after_set_up() else { continue };
            (0..USUAL_SEEDS).for_each(|seed| _ = play_beside_any_archive(attack, seed, complaints));
        }
    }

    #[test]
    fn answers_keep_their_limits_beside_any_archive() {
        for &attack in Attack::value_variants() {
            let Some((_, complaints)) = attack.need_for_quick_rounds() else { continue };
            let play = |seed| play_beside_any_archive(attack, seed, complaints);
            let usual = Vec::from_iter((0..USUAL_SEEDS).filter_map(play));
            let first = usual.into_iter().next().or_else(|| (USUAL_SEEDS..MOST_SEEDS).find_map(play));
            known_bug("answers-wait-for-the-archive", "needs quick rounds", || {
                assert_eq!(first, None, "{attack:?} needs quick rounds");
            });
        }
    }
}
