//! A timeout that adapts to how long the operation has recently taken.
//!
//! A fixed timeout mistakes a slow cluster for a broken one. The remedy for a broken link is a new handshake,
//! which makes the cluster slower still, until no handshake finishes in time and every node is dialling every
//! other.

use std::{ops::RangeInclusive, time::Duration};

use parking_lot::Mutex;

/// The timeout is this many times the usual duration.
const MARGIN: u32 = 4;

pub struct AdaptiveTimeout {
    limits: RangeInclusive<Duration>,
    /// A moving average. Until there is one, the timeout is at its upper bound.
    usual: Mutex<Option<Duration>>,
}

impl AdaptiveTimeout {
    pub fn new(limits: RangeInclusive<Duration>) -> Self {
        Self { usual: Mutex::default(), limits }
    }

    pub fn note(&self, took: Duration) {
        let (mut usual, took) = (self.usual.lock(), took.min(*self.limits.end() / MARGIN));
        *usual = Some((3 * usual.unwrap_or(took) + took) / 4);
    }

    pub fn limit(&self) -> Duration {
        self.usual.lock().map_or(*self.limits.end(), |it| it * MARGIN).max(*self.limits.start())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_what_is_usual_within_its_limits() {
        let ms = Duration::from_millis;
        let patience = AdaptiveTimeout::new(ms(200)..=ms(2000));
        assert_eq!(patience.limit(), ms(2000));
        for (took, limit) in [(1, 200), (100, 400), (60_000, 2000)] {
            (0..100).for_each(|_| patience.note(ms(took)));
            assert!(patience.limit().abs_diff(ms(limit)) < ms(1));
        }
    }
}
