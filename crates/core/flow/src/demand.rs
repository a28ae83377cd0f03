//! How much has lately been asked for, and how much of that was served.

use std::time::Duration;

/// The counts are halved at this interval.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// Ratios are taken as if this many more had been served, so that a few requests never look like a great excess.
const FEW_REQUESTS: u64 = 500;
/// A stream is charged at most this many times the cost of what it is served, so that a backlog can drain.
const MAX_SURCHARGE: u64 = 4;

/// Decaying counts of the requests of a stream.
#[derive(Default)]
pub(crate) struct Demand {
    offered: u64,
    served: u64,
    halved_at: Duration,
}

impl Demand {
    pub fn offer(&mut self, now: Duration, requests: usize) {
        let halvings = now.saturating_sub(self.halved_at).div_duration_f32(HALF_LIFE) as u32;
        if halvings > 0 {
            let [offered, served] = [self.offered, self.served].map(|it| it.unbounded_shr(halvings));
            *self = Self { offered, served, halved_at: now };
        }
        self.offered += requests as u64;
    }

    pub fn serve(&mut self, requests: usize) {
        self.served += requests as u64;
    }

    pub(crate) fn unserve(&mut self, requests: u64) {
        self.served = self.served.saturating_sub(requests);
    }

    /// What was offered, in percent of what was served.
    pub(crate) fn percent(&self) -> u64 {
        100 * self.offered / (self.served + FEW_REQUESTS)
    }

    /// The cost of a served request, scaled up by the ratio of offered to served requests.
    pub(crate) fn charge(&self, cost: u64) -> u64 {
        (cost * self.percent() / 100).clamp(cost, MAX_SURCHARGE * cost)
    }
}
