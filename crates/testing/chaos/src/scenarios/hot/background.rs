//! Background clients, which measure how much an attack slows clients that have no part in it.
//!
//! They are the workload's clients, whose payments lie on any shard, and *neighbours*, whose payments all lie in one
//! slot. Only their latency during the seconds of an attack is compared with their quiet latency.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::task::JoinSet;
use tokio::time::sleep_until;
use tollgate_bench::{Second, Tally};
use tollgate_payment::Input;

use super::{clients::HotClients, coins::HotSlot, quantile_ms};
use crate::harness::Harness;
use crate::report::Limit;

const QUIET_S: u64 = 3;
/// The number of neighbours. Each pays once a second.
const NEIGHBOURS: u32 = 200;
/// A p99 is as good as quiet if it is within this, or within twice the quiet one.
pub const ALWAYS_FINE_MS: f64 = 100.0;

/// The names of two figures for one attack: the p99 of the workload, and that of the neighbours.
pub type FigureNames = [Option<&'static str>; 2];

pub const USUAL: FigureNames = [Some("bystanders_p99_ms"), Some("hot_shard_bystanders_p99_ms")];
const QUIET: FigureNames = [Some("quiet_p99_ms"), Some("hot_shard_quiet_p99_ms")];

pub struct BackgroundClients {
    /// Seconds are numbered from here, as in the load's tally.
    began: Instant,
    seconds: BTreeMap<FigureNames, Vec<usize>>,
    /// Each returns when its payments were due, and how long they took.
    neighbours: JoinSet<Vec<(Instant, Duration)>>,
    is_over: Arc<AtomicBool>,
}

impl BackgroundClients {
    /// Starts the neighbours in the slot, and measures all background clients for a few quiet seconds.
    pub async fn watch(harness: &Harness, slot: &mut HotSlot) -> Result<Self> {
        Self::watch_at(harness, slot, &harness.running()).await
    }

    /// The neighbours use only these endpoints.
    pub async fn watch_at(harness: &Harness, slot: &mut HotSlot, nodes: &[usize]) -> Result<Self> {
        let clients = HotClients::connect_to(harness, nodes).await?;
        let coins = slot.coins(&clients, NEIGHBOURS as usize, 1).await?;
        let (now, is_over) = (Instant::now(), Arc::<AtomicBool>::default());
        let settle = |(coin, n)| {
            neighbour(clients.clone(), coin, now + Duration::from_secs(1) * n / NEIGHBOURS, is_over.clone())
        };
        let mut background = Self {
            began: harness.traffic.run().context("the load is not running")?.window_starts(),
            seconds: BTreeMap::new(),
            neighbours: coins.into_iter().zip(0..).map(settle).collect(),
            is_over,
        };
        let quiet = Duration::from_secs(QUIET_S.min(harness.seconds + 1)) - Duration::from_millis(100);
        background.during(QUIET, async { tokio::time::sleep(quiet).await }).await;
        Ok(background)
    }

    /// Starts the attack at the next whole second, and attributes to it every second that it overlaps.
    pub async fn during<T>(&mut self, figures: FigureNames, attack: impl Future<Output = T>) -> T {
        let first = self.second_of(Instant::now()) + 1;
        sleep_until((self.began + Duration::from_secs(first as u64)).into()).await;
        let outcome = attack.await;
        let last = self.second_of(Instant::now());
        self.seconds.entry(figures).or_default().extend(first..=last);
        outcome
    }

    pub fn second_of(&self, time: Instant) -> usize {
        (time - self.began).as_secs() as usize
    }

    /// Ends the load, and reports on every attack. Returns the tally, and the highest p99 that counts as normal.
    pub async fn report(mut self, harness: &mut Harness) -> Result<(Tally, f64)> {
        let tally = harness.stop_load().await?;
        self.is_over.store(true, Relaxed);
        let neighbours = std::mem::take(&mut self.neighbours).join_all().await.concat();
        let p99s_ms = |seconds: &[usize]| {
            let all: Vec<_> = seconds.iter().map(|&second| tally.seconds[second].clone()).collect();
            let near = neighbours.iter().filter(|(due, _)| seconds.contains(&self.second_of(*due)));
            [Second::sum(&all).quantile_ms(0.99), quantile_ms(near.map(|(_, latency)| *latency), 0.99)]
        };

        let quiet = p99s_ms(&self.seconds[&QUIET]);
        let limits = quiet.map(|quiet| ALWAYS_FINE_MS.max((2.0 * quiet).floor()));
        for (figures, seconds) in &self.seconds {
            // No client may delay another. The workload goes unmeasured only where a fault delays it, and not a client.
            let kind = if figures[0].is_some() { Limit::PromiseInLongRuns } else { Limit::Aim };
            for ((figure, p99_ms), limit) in figures.iter().zip(p99s_ms(seconds)).zip(limits) {
                match figure {
                    Some(figure) if *figures == QUIET => harness.report.figure(figure, p99_ms),
                    Some(figure) => harness.report.at_most(kind, figure, p99_ms, limit),
                    None => {}
                }
            }
        }
        Ok((tally, limits[0]))
    }
}

async fn neighbour(
    clients: HotClients,
    mut coin: Input,
    mut due: Instant,
    is_over: Arc<AtomicBool>,
) -> Vec<(Instant, Duration)> {
    let mut payments = Vec::new();
    while !is_over.load(Relaxed) {
        sleep_until(due.into()).await;
        let payment = clients.recording_client.take([coin]);
        coin = payment.payment().spend(0);
        payments.push((due, clients.submit_until_final(&[payment]).await[0].ended - due));
        due += Duration::from_secs(1);
    }
    payments
}
