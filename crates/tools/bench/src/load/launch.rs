//! Setting a run going: every thread signs ahead, then every thread connects, and then all start at one time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};
use tollgate_client::Endpoint;

use super::clients::Clients;
use super::driver::{Driver, SharedProgress};
use super::generator::{OutOfCoins, PaymentGenerator};
use super::owner_coins::OwnerCoins;
use super::poisson::Poisson;
use super::schedule::Schedule;
use super::supply::Supply;
use super::tracker::LoadTracker;
use super::{Plan, Tally};
use crate::{LoadPart, Stock, Workload};

/// About what a thread takes to sign a turn. Expiries that are set ahead allow for it, and are off by the error.
const SIGNING_S: f64 = 5e-6;

pub(super) type RunningDriver = JoinHandle<Result<(OwnerCoins, Tally)>>;

/// What the threads of one run have in common.
pub(super) struct Launch {
    pub workload: Arc<Workload>,
    pub stock: Arc<Stock>,
    pub endpoints: Vec<Endpoint>,
    pub plan: Plan,
    pub shared: Arc<SharedProgress>,
    pub threads: u64,
    /// Counts the load's runs.
    pub run: u64,
}

impl Launch {
    /// Returns when the warm-up begins, and a driver for each thread's coins.
    pub async fn start(self, coins: Vec<OwnerCoins>) -> Result<(Instant, Vec<RunningDriver>)> {
        let launch = Arc::new(self);
        let prepare = |coins: OwnerCoins| {
            let launch = launch.clone();
            spawn_blocking(move || (coins.part(), launch.supply(coins)))
        };
        let supplies = try_join_all(coins.into_iter().map(prepare)).await?;

        let (mut drivers, mut connections, mut starts) = (Vec::new(), Vec::new(), Vec::new());
        for ((part, supply), thread) in supplies.into_iter().zip(0..) {
            let (launch, supply) = (launch.clone(), supply?);
            let ((connected, connection), (start, started)) = (oneshot::channel(), oneshot::channel());
            drivers.push(spawn_blocking(move || {
                let tracker = launch.connect(part);
                let _ = connected.send(());
                let schedule = launch.schedule(part, thread, started.blocking_recv()?);
                let driver =
                    Driver::new(supply, tracker?, schedule, launch.shared.clone(), launch.plan.sampling);
                Ok(driver.run(launch.plan.clone())?)
            }));
            connections.push(connection);
            starts.push(start);
        }
        try_join_all(connections).await?;
        let wait = match launch.plan.start_at {
            Some(time) => time
                .duration_since(SystemTime::now())
                .ok()
                .context("the start time passed during the set-up")?,
            None => Duration::from_millis(10),
        };
        let start = Instant::now() + wait;
        starts.into_iter().for_each(|thread| _ = thread.send(start));
        Ok((start, drivers))
    }

    fn supply(&self, coins: OwnerCoins) -> Result<Supply, OutOfCoins> {
        let (Plan { rate, seconds, warm_up_s, lifetime, signs_ahead, .. }, seed) =
            (&self.plan, self.seed(coins.part()));
        let generator =
            PaymentGenerator::new(self.workload.clone(), self.stock.clone(), coins, self.turns_per_s(), seed);
        let mut supply = Supply::new(generator);
        if *signs_ahead {
            let turns = rate * (warm_up_s + seconds) / self.threads;
            let start = SystemTime::now() + Duration::from_secs_f64(SIGNING_S * turns as f64);
            let expiries = (start + *lifetime, Duration::from_secs(warm_up_s + seconds));
            supply.sign_ahead(turns, expiries, || self.shared.abandoned.load(Relaxed))?;
        }
        Ok(supply)
    }

    fn connect(&self, part: LoadPart) -> Result<LoadTracker> {
        let Self { workload, stock, endpoints, plan, .. } = self;
        let clients =
            Clients::connect(endpoints, workload, (part, stock.seed()), plan.conduct, plan.observer.clone())?;
        Ok(LoadTracker::new(workload.clone(), stock.clone(), clients, plan.trusts_clocks))
    }

    fn schedule(&self, part: LoadPart, thread: u64, start: Instant) -> Schedule {
        let Plan { rate, warm_up_s, .. } = self.plan;
        let poisson = |it| Poisson::new(it, self.turns_per_s(), !self.seed(part), self.stock.seed());
        let poisson = self.workload.arrivals.map(|it| [poisson(it), poisson(it)]);
        Schedule { rate, thread, threads: self.threads, start, warm_up_s, poisson }
    }

    fn seed(&self, part: LoadPart) -> u64 {
        self.stock.seed() ^ (self.run << 48) ^ (part.nth(0) << 32)
    }

    fn turns_per_s(&self) -> f64 {
        self.plan.rate as f64 / self.threads as f64
    }
}
