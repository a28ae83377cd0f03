//! The time by which tokens are judged. Any one clock may be wrong, this machine's too.
//!
//! A process reads the clocks of a few nodes, and runs each reading on by its monotonic clock. So it notices a step of its own
//! clock at once. The time lies between its own clock and the median, and a token is judged at both ends of that [`TimeSpan`].
//! If the verdicts differ, the client is sent elsewhere. Ledger time is of no use here, since it lags after an outage.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::RwLock;
use tollgate_api::Denied;

/// How many nodes' clocks a process reads.
pub const CLOCKS_READ: usize = 6;
/// How often it does so while it needs them.
pub const READ_CLOCKS_EVERY: Duration = Duration::from_secs(5);
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// Clocks that differ by less agree. It covers a reading that is rounded down to a second.
const AGREEMENT: Duration = Duration::from_secs(2);

/// Bounds of the present, in Unix seconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TimeSpan {
    /// It is no earlier than this.
    pub earliest_s: u64,
    /// It is no later than this.
    pub latest_s: u64,
}

impl From<u64> for TimeSpan {
    fn from(now_s: u64) -> Self {
        Self { earliest_s: now_s, latest_s: now_s }
    }
}

impl TimeSpan {
    const UNKNOWN: Self = Self { earliest_s: 0, latest_s: u32::MAX as u64 };

    /// The verdict, if it is the same at both ends.
    pub fn judge(self, verdict_at: impl Fn(u64) -> Result<(), Denied>) -> Result<(), Denied> {
        let verdict = verdict_at(self.earliest_s);
        if verdict == verdict_at(self.latest_s) { verdict } else { Err(Denied::ClockInDoubt) }
    }

    /// Refuses a token that ends with the start of this second.
    pub fn check_expiry(self, expires_unix_s: u64) -> Result<(), Denied> {
        self.judge(|now_s| if expires_unix_s <= now_s { Err(Denied::Expired) } else { Ok(()) })
    }
}

/// A node's clock showed `time` at some moment between the question and the answer.
struct Reading {
    time: Duration,
    asked: Instant,
    answered: Instant,
}

impl Reading {
    /// What that clock shows now, or `own` if the two may agree.
    fn beside(&self, own: Duration, now: Instant) -> Duration {
        let [least, most] = [self.answered, self.asked].map(|it| self.time + now.duration_since(it));
        if own + AGREEMENT < least || most + AGREEMENT < own { own.clamp(least, most) } else { own }
    }
}

/// The last reading of each node's clock, which still counts while that node is down. `None` until nodes have been asked.
#[derive(Default)]
pub struct Clocks(RwLock<Option<BTreeMap<u32, Reading>>>);

impl Clocks {
    /// If no node has ever answered, it goes by this machine's clock alone.
    pub fn now(&self) -> TimeSpan {
        let readings = self.0.read();
        let (own, now) = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
        let Some(readings) = &*readings else { return TimeSpan::UNKNOWN };
        span_of(own.as_secs(), readings.values().map(|it| it.beside(own, now).as_secs()))
    }

    /// Whether any node has answered, or all have been waited for.
    pub fn were_read(&self) -> bool {
        self.0.read().is_some()
    }

    /// Whether any node has answered.
    pub fn has_readings(&self) -> bool {
        self.0.read().as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Asks these nodes for their Unix time, and forgets all others.
    pub async fn read(&self, nodes: Vec<(u32, impl Future<Output = Option<Duration>>)>) {
        if let Some(readings) = &mut *self.0.write() {
            readings.retain(|known, _| nodes.iter().any(|(node, _)| node == known));
        }
        let (asked, questions) = (Instant::now(), FuturesUnordered::new());
        for (node, time) in nodes {
            questions.push(async move {
                if let Ok(Some(time)) = tokio::time::timeout(ANSWER_WITHIN, time).await {
                    let reading = Reading { time, asked, answered: Instant::now() };
                    self.0.write().get_or_insert_default().insert(node, reading);
                }
            });
        }
        questions.count().await;
        self.0.write().get_or_insert_default();
    }
}

fn span_of(own_s: u64, others_s: impl Iterator<Item = u64>) -> TimeSpan {
    let mut all = Vec::from_iter(others_s.chain([own_s]));
    all.sort_unstable();
    TimeSpan { earliest_s: own_s.min(all[(all.len() - 1) / 2]), latest_s: own_s.max(all[all.len() / 2]) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_clock_that_most_others_do_not_bear_out_is_doubted() {
        let verdicts = |own, others: &[u64]| {
            [40, 60].map(|expiry| span_of(own, others.iter().copied()).check_expiry(expiry))
        };
        let (expired, doubt) = (Err(Denied::Expired), Err(Denied::ClockInDoubt));
        for others in [&[][..], &[50, 1], &[50, 99], &[50, 50, 99], &[50, 50, 1, 1]] {
            assert_eq!(verdicts(50, others), [expired, Ok(())]);
        }
        assert_eq!(verdicts(1, &[50, 50]), [doubt, Ok(())]);
        assert_eq!(verdicts(99, &[50, 50]), [expired, doubt]);
        assert_eq!(verdicts(1, &[50]), [doubt, Ok(())]);
    }

    #[test]
    fn a_slow_answer_casts_no_doubt() {
        let (asked, seconds) = (Instant::now(), Duration::from_secs);
        let reading = Reading { time: seconds(100), asked, answered: asked + seconds(3) };
        let beside = [50, 108, 114, 150].map(|own| reading.beside(seconds(own), asked + seconds(13)));
        assert_eq!(beside, [110, 108, 114, 113].map(seconds));
    }
}
