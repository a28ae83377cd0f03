//! The one measure of how slow a node is, and the one rule for comparing two nodes by it.
//!
//! Each node measures itself. Clients use the figure to choose endpoints, senders to choose relays, and leaders to hand
//! over. It is only ever compared between nodes, so a cluster that is slow throughout changes nothing.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// How late a node's threads run, plus how long its log takes to sync, plus a fixed time for a bad link, in microseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Slowness(pub u32);

impl Slowness {
    pub const WORST: Self = Self(u32::MAX);

    /// Whether the difference is too large to be noise: half as much again as `other`, and 1.5 ms more.
    pub fn is_clearly_above(self, other: Self) -> bool {
        u64::from(self.0) > u64::from(other.0) * 3 / 2 + 1_500
    }
}

/// What a node knows of itself.
#[derive(Debug, Clone, Copy, Default)]
pub struct OwnSlowness {
    /// That of the last second or so.
    pub present: Slowness,
    /// What it tells others. It rises at once and fades slowly.
    pub stated: Slowness,
    /// Its links to all its partners are lossy or full just now. Both figures count that in.
    pub has_bad_link: bool,
    /// Set if its own load may be what makes it slow: what most other teams' leaders state, which no successor is likely to beat.
    pub of_busy_leaders: Option<Slowness>,
    /// Set if the operator prefers a zone for the leaders.
    pub is_in_leader_zone: Option<bool>,
}

impl OwnSlowness {
    pub const fn steady(slowness: Slowness) -> Self {
        Self {
            present: slowness,
            stated: slowness,
            has_bad_link: false,
            of_busy_leaders: None,
            is_in_leader_zone: None,
        }
    }
}

impl From<Duration> for OwnSlowness {
    fn from(time: Duration) -> Self {
        Self::steady(time.into())
    }
}

impl From<Duration> for Slowness {
    fn from(time: Duration) -> Self {
        time.as_micros().try_into().map_or(Self::WORST, Self)
    }
}

impl From<Slowness> for Duration {
    fn from(slowness: Slowness) -> Self {
        Self::from_micros(slowness.0.into())
    }
}
