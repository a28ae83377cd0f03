//! When a delivery is tried again, and when it is given up.
//!
//! Only three days of a receiver's own failures give anything up. Time in which the index was down, or the token was not
//! valid, does not count.

use tollgate_index_store::{Event, Health, Outcome, Retry, Round};

const FIRST_RETRY_US: u64 = 1_000_000;
const LONGEST_RETRY_US: u64 = 3_600_000_000;
const GIVE_UP_AFTER_US: u64 = 3 * 24 * 3_600_000_000;
/// After this many attempts, the pause is at its longest.
const DOUBLINGS: u32 = (LONGEST_RETRY_US / FIRST_RETRY_US).ilog2() + 1;
/// These take three days, even if each pause is drawn as short as it can be.
const MOST_ATTEMPTS: u32 = DOUBLINGS + (GIVE_UP_AFTER_US / (LONGEST_RETRY_US / 2)) as u32;

/// `errors` says why each delivery has failed, if it has.
pub(super) fn after_sending(round: &Round, errors: Vec<Option<String>>, now_us: u64) -> Outcome {
    let old_us = now_us.saturating_sub(GIVE_UP_AFTER_US);
    let retries = round.deliveries.iter().zip(&errors).map(|(it, error)| {
        let is_old = matches!(&it.event, Event::Payment(posting) if posting.timestamp_us <= old_us);
        (error.is_some() && !(is_old && it.attempts >= MOST_ATTEMPTS)).then(|| retry(it.attempts, now_us))
    });
    let retries = retries.collect();
    let trouble = errors.into_iter().reduce(Option::and).flatten();
    let failures_us = trouble.is_some().then(|| failures_after(round.health.failures_us, now_us));
    Outcome {
        retries,
        next_us: if trouble.is_some() { now_us + FIRST_RETRY_US / 2 } else { now_us },
        // A dead receiver's queue may grow faster than its deliveries are tried.
        give_up_until_us: failures_us.filter(|(first_us, _)| *first_us <= old_us).map(|_| old_us),
        health: Health { trouble, failures_us },
    }
}

/// For a round in which the receiver could not be asked. The pauses grow, but no attempt is used up.
pub(super) fn without_sending(round: &Round, trouble: String, now_us: u64) -> Outcome {
    let wait = |attempts: u32| {
        Some(Retry { attempts: attempts + u32::from(attempts < DOUBLINGS), ..retry(attempts, now_us) })
    };
    Outcome {
        retries: round.deliveries.iter().map(|it| wait(it.attempts)).collect(),
        next_us: now_us + FIRST_RETRY_US / 2,
        give_up_until_us: None,
        health: Health { trouble: Some(trouble), failures_us: None },
    }
}

/// Changes nothing but the time of the hook's next round.
pub(super) fn put_off(round: &Round, next_us: u64) -> Outcome {
    Outcome { health: round.health.clone(), next_us, ..Outcome::default() }
}

fn retry(attempts: u32, now_us: u64) -> Retry {
    let pause_us = (FIRST_RETRY_US << attempts.min(DOUBLINGS)).min(LONGEST_RETRY_US);
    Retry {
        due_us: now_us + rand::random_range(pause_us / 2..=pause_us),
        attempts: attempts.saturating_add(1),
    }
}

/// A run of failures begins anew after a gap that no pause explains.
fn failures_after(earlier_us: Option<(u64, u64)>, now_us: u64) -> (u64, u64) {
    let run = earlier_us.filter(|(_, last_us)| now_us.abs_diff(*last_us) <= 2 * LONGEST_RETRY_US);
    (run.map_or(now_us, |(first_us, _)| first_us), now_us)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_failures_without_a_gap_add_up() {
        let hourly = (1..=80).fold(None, |run, hour| Some(failures_after(run, hour * LONGEST_RETRY_US)));
        assert_eq!(hourly, Some((LONGEST_RETRY_US, 80 * LONGEST_RETRY_US)));
        assert_eq!(failures_after(hourly, 83 * LONGEST_RETRY_US).0, 83 * LONGEST_RETRY_US);
    }
}
