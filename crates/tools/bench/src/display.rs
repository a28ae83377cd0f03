//! Figures, for people.

use indicatif::HumanCount;

use crate::NEVER_MS;

/// Rounded, with commas.
pub(crate) fn whole(number: f64) -> HumanCount {
    HumanCount(number.round() as u64)
}

pub(crate) fn millis(ms: f64) -> String {
    if ms >= NEVER_MS { "never".into() } else { format!("{ms:.1} ms") }
}
