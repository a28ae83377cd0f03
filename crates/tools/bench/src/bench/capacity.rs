//! Searching for the highest rate that a cluster holds.

const GROWTH: f64 = 1.5;
/// The search ends when the lowest rate that failed is within this factor of the highest that held.
const PRECISION: f64 = 1.05;
const LOWEST_RATE: u64 = 100;

/// The rate to try after these, each with whether it held.
pub fn next_rate(tried: impl Iterator<Item = (u64, bool)> + Clone) -> Option<u64> {
    let held = tried.clone().filter(|(_, held)| *held).map(|(rate, _)| rate).max();
    let failed = tried.filter(|(_, held)| !held).map(|(rate, _)| rate).min();
    match (held, failed) {
        (Some(held), None) => Some((held as f64 * GROWTH).ceil() as u64),
        (None, Some(failed)) => Some(failed / 2).filter(|rate| *rate >= LOWEST_RATE),
        (Some(held), Some(failed)) if failed as f64 > held as f64 * PRECISION + 1.0 => {
            Some(held.midpoint(failed))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_closes_in_from_either_side() {
        for first in [1_000, 5_000_000] {
            let mut tried = vec![];
            let mut next = Some(first);
            while let Some(rate) = next {
                tried.push((rate, rate <= 123_456));
                next = next_rate(tried.iter().copied());
            }
            assert!(tried.iter().any(|(rate, _)| (117_000..=123_456).contains(rate)), "{tried:?}");
        }
    }
}
