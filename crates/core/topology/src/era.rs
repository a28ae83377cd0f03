//! A group's terms are divided into **eras**. A replica moves on to the next when an operator accepts a loss.
//!
//! So the log itself says that the group may have forgotten something. Raft makes a term durable before it is used, and
//! every later leader has a higher one, so no crash or election can lose that news.

/// Far more than elections could ever use up.
const TERMS_IN_AN_ERA: u64 = 1_000_000_000;

pub fn era(term: u64) -> u64 {
    term / TERMS_IN_AN_ERA
}

/// Nobody leads in this term. An election that starts from it begins the next era.
pub fn last_term_of_era(term: u64) -> u64 {
    (era(term) + 1) * TERMS_IN_AN_ERA - 1
}
