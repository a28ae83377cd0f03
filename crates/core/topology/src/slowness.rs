//! The one measure of how slow a node is, and the one rule for comparing two nodes by it.
//!
//! Each node measures itself. Clients use the figure to choose endpoints, senders to choose relays, and leaders to hand
//! over. It is only ever compared between nodes, so a cluster that is slow throughout changes nothing.

use std::{sync::LazyLock, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};

/// How late a node's threads run, plus how long its log takes to sync, in microseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Slowness(pub u32);

impl Slowness {
    pub const WORST: Self = Self(u32::MAX);

    /// Whether the difference is too large to be noise: half as much again as `other`, and 1.5 ms more.
    pub fn is_clearly_above(self, other: Self) -> bool {
        u64::from(self.0)
            > u64::from(other.0) * tollgate_probe::knobs::knob("pct", 150) / 100
                + tollgate_probe::knobs::knob("extra", 1500)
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

/// Temporary: switches and thresholds for trials on separate machines.
pub struct SlownessTrial {
    pub for_clients: bool,
    pub for_relays: bool,
    pub for_leaders: bool,
    pub percent: u64,
    pub extra_us: u64,
    pub patience: Duration,
    pub memory: Duration,
    /// Which of the last five windows counts, from the quickest at 0.
    pub rank: usize,
}

pub static SLOWNESS_TRIAL: LazyLock<SlownessTrial> = LazyLock::new(|| {
    let read = |name: &str, usual: u64| {
        std::env::var(format!("TOLLGATE_SLOW_{name}")).map_or(usual, |it| it.parse().expect("a number"))
    };
    SlownessTrial {
        for_clients: read("CLIENTS", 1) > 0,
        for_relays: read("RELAYS", 1) > 0,
        for_leaders: read("LEADERS", 1) > 0,
        percent: read("PERCENT", 150),
        extra_us: read("EXTRA_US", 1_500),
        patience: Duration::from_millis(read("PATIENCE_MS", 500)),
        memory: Duration::from_millis(read("MEMORY_MS", 20_000)),
        rank: read("RANK", 2) as usize,
    }
});
