//! The share of the processor time that this machine wanted and its host withheld.
//!
//! A node's other figures also rise with its own load. So by them, a starved node that has few clients looks no worse than a sound
//! one that has many, and it keeps those few. This share does not fall when they leave. It is zero except on a virtual machine.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

/// The share is a mean over about this long.
const MEMORY: Duration = Duration::from_millis(500);
/// The kernel counts in hundredths of a second, so more readings would add little.
const READ_EVERY: Duration = Duration::from_millis(50);
/// An idle machine counts as wanting this much of its processors, since waking it always takes its host some time.
const LEAST_WANTED: f32 = 0.5;

/// The time of all the processors together, in the kernel's ticks.
#[derive(Clone, Copy, Default)]
struct Ticks {
    all: u64,
    idle: u64,
    stolen: u64,
}

impl Ticks {
    /// Only the first line is read, since the rest is long on a large machine.
    fn read() -> Option<Self> {
        Self::parse(&BufReader::new(File::open("/proc/stat").ok()?).lines().next()?.ok()?)
    }

    fn parse(line: &str) -> Option<Self> {
        let fields = Vec::from_iter(line.split_whitespace().skip(1).map_while(|it| it.parse::<u64>().ok()));
        let counts @ &[_user, _nice, _system, idle, iowait, _irq, _softirq, stolen] = fields.first_chunk()?;
        Some(Self { all: counts.iter().sum(), idle: idle + iowait, stolen })
    }
}

#[derive(Default)]
pub struct StolenTime {
    last: Option<(Instant, Ticks)>,
    /// Sums of ticks that fade: all, those that were wanted, and those that were stolen.
    recent: [f32; 3],
}

impl StolenTime {
    /// From 0 to 1. Call it many times a second.
    pub fn share(&mut self, now: Instant) -> f32 {
        if self.last.is_none_or(|(then, _)| now >= then + READ_EVERY) {
            self.note(now, Ticks::read().unwrap_or_default());
        }
        self.recent_share()
    }

    fn note(&mut self, now: Instant, ticks: Ticks) {
        let Some((then, before)) = self.last.replace((now, ticks)) else { return };
        let all = ticks.all.saturating_sub(before.all);
        let wanted = all.saturating_sub(ticks.idle.saturating_sub(before.idle));
        let added = [all, wanted, ticks.stolen.saturating_sub(before.stolen)];
        let kept = (-(now - then).div_duration_f32(MEMORY)).exp();
        self.recent.iter_mut().zip(added).for_each(|(sum, more)| *sum = kept * *sum + more as f32);
    }

    fn recent_share(&self) -> f32 {
        let [all, wanted, stolen] = self.recent;
        (stolen / wanted.max(LEAST_WANTED * all).max(1.0)).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_follows_the_host_and_not_the_load() {
        let (mut time, mut now, mut totals) = (StolenTime::default(), Instant::now(), [0; 2]);
        // Two processors make ten ticks between readings.
        let (mut all, mut percents) = (0, Vec::new());
        for (readings, busy, stolen) in [(99, 8, 0), (10, 4, 6), (99, 4, 6), (99, 2, 3), (99, 0, 1)] {
            for _ in 0..readings {
                (now, all, totals) = (now + READ_EVERY, all + 10, [totals[0] + busy, totals[1] + stolen]);
                let ([busy, stolen], idle) = (totals, all - totals[0] - totals[1]);
                time.note(now, Ticks::parse(&format!("cpu  {busy} 0 0 {idle} 0 0 0 {stolen} 0 0")).unwrap());
            }
            percents.push((100.0 * time.recent_share()).round());
        }
        assert_eq!(percents, [0.0, 41.0, 60.0, 60.0, 20.0]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn the_kernels_counts_can_be_read() {
        assert!(Ticks::read().unwrap().all > 0);
    }
}
