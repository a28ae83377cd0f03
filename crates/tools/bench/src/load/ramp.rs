//! A rate that changes. A ramp maps the run's time to *steady* time, in which the rate is constant: a second at level 3
//! holds three steady seconds. The level changes once a second, so both directions are exact in whole nanoseconds.

use std::time::Duration;

use crate::workload::RampPoint;

const SECOND: u128 = 1_000_000_000;
/// When a turn is due that comes after the ramp has ended at zero.
const NEVER: Duration = Duration::from_secs(1 << 32);

pub(super) struct Ramp {
    /// For each second, the steady nanoseconds before it and in it. The last one repeats for ever.
    seconds: Vec<(u128, u128)>,
}

impl Ramp {
    /// The warm-up is at the first point's level. `None` if there are no points.
    pub fn new(points: &[RampPoint], warm_up_s: u64) -> Option<Self> {
        let mut before = 0;
        let one_second = |second| {
            let within = (level_at(points, second as f64 - warm_up_s as f64 + 0.5) * 1e9).round() as u128;
            before += within;
            (before - within, within)
        };
        Some(Self { seconds: (0..=warm_up_s + u64::from(points.last()?.at_s)).map(one_second).collect() })
    }

    pub fn steady(&self, real: Duration) -> Duration {
        let second = (real.as_secs() as usize).min(self.seconds.len() - 1);
        let (before, within) = self.seconds[second];
        Duration::from_nanos_u128(before + (real.as_nanos() - second as u128 * SECOND) * within / SECOND)
    }

    /// The last moment at which no more than `steady` has passed.
    pub fn real(&self, steady: Duration) -> Duration {
        let second = self.seconds.partition_point(|&(before, _)| before <= steady.as_nanos()) - 1;
        let (before, within) = self.seconds[second];
        let since = ((steady.as_nanos() - before + 1) * SECOND - 1).checked_div(within);
        since.map_or(NEVER, |since| {
            Duration::from_nanos_u128((second as u128 * SECOND + since).min(NEVER.as_nanos()))
        })
    }
}

fn level_at(points: &[RampPoint], time_s: f64) -> f64 {
    let next = points.partition_point(|point| f64::from(point.at_s) < time_s);
    let (from, to) = (points[next.saturating_sub(1)], points[next.min(points.len() - 1)]);
    let way = (time_s - f64::from(from.at_s)) / f64::from((to.at_s - from.at_s).max(1));
    from.level + (to.level - from.level) * way
}
