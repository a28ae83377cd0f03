//! The throughput and latency that clients see. Each node adds them to its reports, so that one request to the
//! directory returns the figures of all nodes.

use std::iter::{Sum, zip};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The upper bounds of a histogram's buckets. One more bucket holds the rest.
pub const BUCKETS_US: [u64; 19] = [
    250, 500, 1_000, 2_000, 3_500, 5_000, 7_500, 10_000, 15_000, 25_000, 35_000, 50_000, 75_000, 100_000,
    150_000, 250_000, 500_000, 1_000_000, 2_500_000,
];

pub type Buckets = [u64; BUCKETS_US.len() + 1];

/// One second's responses to clients.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traffic {
    /// Accepted payments, in buckets by the time from arrival to response.
    pub accepted: Buckets,
    pub rejected: u64,
    /// Payments that were told to retry.
    pub deferred: u64,
    pub look_ups: u64,
}

/// Answers a second, and how long accepted payments spent inside the cluster.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct TrafficStatus {
    pub accepted: u64,
    pub rejected: u64,
    pub deferred: u64,
    pub look_ups: u64,
    /// Estimated from a histogram that ends at 2,500 ms. `None` if nothing was accepted.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

impl Traffic {
    /// Combines each figure with the corresponding one of `other`.
    pub fn combine(self, other: Self, join: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            accepted: std::array::from_fn(|bucket| join(self.accepted[bucket], other.accepted[bucket])),
            rejected: join(self.rejected, other.rejected),
            deferred: join(self.deferred, other.deferred),
            look_ups: join(self.look_ups, other.look_ups),
        }
    }

    pub(crate) fn status(&self) -> TrafficStatus {
        let Self { accepted, rejected, deferred, look_ups, .. } = *self;
        let (p50_ms, p99_ms) = (quantile_ms(&accepted, 0.5), quantile_ms(&accepted, 0.99));
        TrafficStatus { accepted: accepted.iter().sum(), rejected, deferred, look_ups, p50_ms, p99_ms }
    }
}

impl Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| sum.combine(one, u64::saturating_add))
    }
}

/// Assumes that the times within a bucket are spread evenly.
fn quantile_ms(buckets: &Buckets, share: f64) -> Option<f64> {
    let mut rank = share * buckets.iter().copied().sum::<u64>() as f64;
    if rank == 0.0 {
        return None;
    }
    let mut lower_ms = 0.0;
    for (bound_us, &count) in zip(BUCKETS_US, buckets) {
        let (upper_ms, count) = (bound_us as f64 / 1e3, count as f64);
        if rank <= count {
            return Some(lower_ms + (upper_ms - lower_ms) * rank / count);
        }
        (rank, lower_ms) = (rank - count, upper_ms);
    }
    Some(lower_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn accepting(bucket: usize, count: u64) -> Traffic {
        let mut traffic = Traffic::default();
        traffic.accepted[bucket] = count;
        traffic
    }

    #[test]
    fn quantiles_are_those_of_all_payments_and_not_of_the_nodes() {
        let (busy_and_quick, idle_and_stuck) = (accepting(3, 990), accepting(BUCKETS_US.len(), 10));
        let all = [busy_and_quick, idle_and_stuck].into_iter().sum::<Traffic>().status();
        assert_eq!((all.accepted, all.p99_ms), (1000, Some(2.0)));
        assert_eq!(busy_and_quick.status().p50_ms, Some(1.5));
        assert_eq!(idle_and_stuck.status().p50_ms, Some(2500.0));
        assert_eq!(Traffic::default().status().p50_ms, None);
    }
}
