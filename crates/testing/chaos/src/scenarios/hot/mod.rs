//! Hot coins, chains, early children and overload: what clients can do to a cluster in which nothing is broken.
//!
//! In each scenario the [hot clients](clients) attack, while the workload goes on at half of capacity. The background
//! clients should hardly notice. A wrong outcome is a violation, and a slow one is a missed aim.

mod background;
pub mod chain;
mod clients;
mod coins;
pub mod early_children;
pub mod hostile;
pub mod nuisances;
pub mod overload;
pub mod retry_storm;
pub mod rings;
mod sampler;
pub mod slow_disk;
pub mod slow_survivor;
pub mod starvation;
pub mod storm;
pub mod sweeps;

use std::time::Duration;

use anyhow::{Result, bail};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_payment::Input;
use tollgate_topology::IdRange;

use super::{Play, Scenario};
use crate::harness::Harness;
use crate::operator::numbers;

/// A steady stream of requests goes out in this many batches a second.
const BATCHES_PER_S: u64 = 500;
/// A rate counts as held if this share of it is achieved.
const HELD: f64 = 0.98;
/// How long the status may name no leader for the hot shard. The planner may split that shard and transfer its
/// leadership, and the new leader must then report. A whole election would take longer.
const HAND_OVER: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Hot coins and overload")]
pub struct HotArgs {
    /// Payments a second that the cluster can take. The load is half of it [default: search, from --rate on]
    #[arg(long, value_parser = clap::value_parser!(u64).range(2..))]
    pub capacity: Option<u64>,
    /// Payments a second on the hot coin, chain or shard. A storm has two fifths as many rivals
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u64).range(100..))]
    pub hot_rate: u64,
}

const fn scenario(name: &'static str, about: &'static str, play: Play) -> Scenario {
    Scenario { seconds: 30, is_timed: true, ..Scenario::new(name, about, play) }
}

/// The duration and the rate of an attack.
#[derive(Clone, Copy)]
struct HotPace {
    per_s: u64,
    seconds: u64,
}

impl HotPace {
    fn of(harness: &Harness) -> Self {
        Self { per_s: harness.hot_rate, seconds: harness.seconds.max(1) }
    }

    /// The same rate for a third of the time, for a minor part of a scenario.
    fn briefly(self) -> Self {
        Self { seconds: self.seconds.div_ceil(3), ..self }
    }

    fn total(self) -> usize {
        (self.per_s * self.seconds) as usize
    }

    fn batch_size(self) -> usize {
        self.per_s.div_ceil(BATCHES_PER_S) as usize
    }

    fn batches(self) -> std::ops::Range<usize> {
        0..self.total() / self.batch_size()
    }

    /// Starts a task for each item, evenly spaced over the duration, without waiting for earlier tasks.
    async fn spread<I, F>(
        self,
        items: impl ExactSizeIterator<Item = I>,
        work: impl Fn(I) -> F,
    ) -> Vec<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (began, gap) = (Instant::now(), Duration::from_secs(self.seconds) / items.len().max(1) as u32);
        let mut tasks = JoinSet::new();
        for (item, turn) in items.zip(0..) {
            sleep_until(began + gap * turn).await;
            tasks.spawn(work(item));
        }
        tasks.join_all().await
    }
}

fn quantile_ms(latencies: impl IntoIterator<Item = Duration>, quantile: f64) -> f64 {
    let mut sorted = Vec::from_iter(latencies);
    sorted.sort_unstable();
    let place = ((quantile * sorted.len() as f64).ceil() as usize).saturating_sub(1);
    sorted.get(place).map_or(0.0, |latency| latency.as_secs_f64() * 1e3)
}

/// The range of the coin's shard, and the node that leads it.
async fn shard_of(harness: &Harness, coin: &Input) -> Result<(IdRange, usize)> {
    let began = Instant::now();
    loop {
        let status = harness.operator.status().await?;
        let shard = status.shards.iter().find(|shard| shard.range.contains(&coin.coin.payment));
        let led = shard.and_then(|shard| Some((shard.range, *numbers(&status, shard.leader).first()?)));
        match led {
            Some(led) => return Ok(led),
            None if began.elapsed() < HAND_OVER => sleep(HAND_OVER / 20).await,
            None => bail!("the hot shard has had no leader for {HAND_OVER:?}"),
        }
    }
}
