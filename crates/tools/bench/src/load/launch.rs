//! Setting a run going: every thread signs ahead, then every thread connects, and then all start at one time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};
use tollgate_client::Endpoint;
use tollgate_payment::Expiry;

use super::clients::{ClientSpec, Clients};
use super::crew::Post;
use super::driver::{Driver, SharedProgress};
use super::generator::{OutOfCoins, PaymentGenerator};
use super::owner_coins::OwnerCoins;
use super::poisson::Poisson;
use super::ramp::Ramp;
use super::schedule::Schedule;
use super::supply::{Signing, Supply};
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
    /// This machine's.
    pub part: LoadPart,
    /// One for each thread.
    pub posts: Vec<Post>,
    /// Counts the load's runs.
    pub run: u64,
}

impl Launch {
    /// Returns when the warm-up begins, and a driver for each thread's coins.
    pub async fn start(self, coins: Vec<OwnerCoins>) -> Result<(Instant, Vec<RunningDriver>)> {
        let launch = Arc::new(self);
        let prepare = |(thread, coins): (usize, OwnerCoins)| {
            let launch = launch.clone();
            spawn_blocking(move || (launch.seed(coins.part()), launch.supply(thread, coins)))
        };
        let supplies = try_join_all(coins.into_iter().enumerate().map(prepare)).await?;

        let (mut drivers, mut connections, mut starts) = (Vec::new(), Vec::new(), Vec::new());
        for (thread, (seed, supply)) in supplies.into_iter().enumerate() {
            let (launch, mut supply) = (launch.clone(), supply?);
            let ((connected, connection), (start, started)) = (oneshot::channel(), oneshot::channel());
            drivers.push(spawn_blocking(move || {
                let tracker = launch.connect(thread);
                let _ = connected.send(());
                let start = started.blocking_recv()?;
                if launch.plan.signing == Signing::Alongside {
                    supply.sign_alongside(expiries(launch.schedule(thread, seed, start), &launch.plan));
                }
                let schedule = launch.schedule(thread, seed, start);
                let driver = Driver::new(
                    supply,
                    tracker?,
                    schedule,
                    (launch.shared.clone(), thread),
                    launch.plan.sampling,
                );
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

    fn supply(&self, thread: usize, coins: OwnerCoins) -> Result<Supply, OutOfCoins> {
        let (group, seed) = (self.posts[thread].group.clone(), self.seed(coins.part()));
        let mut schedule = self.schedule(thread, seed, Instant::now());
        // Ages are counted in turns. At the top of a ramp they are right, and elsewhere coins are older than they seem.
        let turns_per_s = schedule.turns_per_s() * group.top_level();
        let mut supply =
            Supply::new(PaymentGenerator::new(group, self.stock.clone(), coins, turns_per_s, seed));
        if self.plan.signing == Signing::Beforehand {
            let turns = schedule.turns_before(schedule.start_of(self.plan.seconds));
            let first =
                SystemTime::now() + Duration::from_secs_f64(SIGNING_S * turns as f64) + self.plan.lifetime;
            let expiry_of = |turn| Expiry::at(first + (schedule.time_of(turn) - schedule.start));
            supply.sign_ahead(turns, expiry_of, || self.shared.abandoned.load(Relaxed))?;
        }
        Ok(supply)
    }

    fn connect(&self, thread: usize) -> Result<LoadTracker> {
        let (Self { stock, endpoints, plan, .. }, Post { name, group, seat }) = (self, &self.posts[thread]);
        let (nth, threads) = self.among_group(thread);
        let spec = ClientSpec {
            gateways: group.gateways,
            room_for_links: self.workload.room_for_links(group, 1, self.part.count()),
            seat: *seat,
            seed: stock.seed(),
            conduct: plan.conduct,
            observer: plan.observer.clone(),
        };
        let tokens = plan.tokens.of(name).iter().cycle().skip(nth as usize).step_by(threads as usize);
        let clients = Clients::connect(endpoints, tokens, spec)?;
        Ok(LoadTracker::new(group.clone(), (stock.clone(), self.part), clients, plan.trusts_clocks))
    }

    fn schedule(&self, thread: usize, seed: u64, start: Instant) -> Schedule {
        let (Plan { rate, warm_up_s, .. }, Post { group, seat, .. }) = (&self.plan, &self.posts[thread]);
        let (per_s, (thread, threads)) = match group.per_s {
            Some(per_s) => (per_s, (seat.nth(0), seat.count())),
            None => (*rate as f64 * group.share.unwrap_or(1.0), self.among_group(thread)),
        };
        let (turns_per_ks, ramp) =
            (((per_s * 1e3).round() as u64).max(1), Ramp::new(&group.ramp, *warm_up_s));
        let even =
            Schedule { turns_per_ks, thread, threads, start, warm_up_s: *warm_up_s, poisson: None, ramp };
        let poisson = |it| Poisson::new(it, even.turns_per_s(), !seed, self.stock.seed());
        Schedule { poisson: group.arrivals.map(|it| [poisson(it), poisson(it)]), ..even }
    }

    /// The thread's number among those of its group on this machine, and how many they are.
    fn among_group(&self, thread: usize) -> (u64, u64) {
        let count =
            |posts: &[Post]| posts.iter().filter(|it| it.name == self.posts[thread].name).count() as u64;
        (count(&self.posts[..thread]), count(&self.posts))
    }

    fn seed(&self, part: LoadPart) -> u64 {
        self.stock.seed() ^ (self.run << 48) ^ (part.nth(0) << 32)
    }
}

/// Each turn's expiry, as if it were signed when it is due. If the signing is late, it counts from then.
fn expiries(mut schedule: Schedule, plan: &Plan) -> impl Iterator<Item = Expiry> + use<> {
    let (turns, lifetime) = (schedule.turns_before(schedule.start_of(plan.seconds)), plan.lifetime);
    (0..turns)
        .map(move |turn| Expiry::after(lifetime.saturating_add(schedule.time_of(turn) - Instant::now())))
}
