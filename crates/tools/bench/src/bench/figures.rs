//! The figures that we quote, each worked out in one place from a raw measurement.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use tollgate_payment::RetryReason;

use super::results::Measurement;
use super::traces::TraceSummary;
use super::usage::Usage;
use crate::display::{millis, whole};
use crate::{Second, SentMix, Tally};

const P99_LIMIT_MS: f64 = 100.0;
/// The backlog counts as growing if it stays above what the latency limit allows, through this many seconds at the end
/// of the window.
const LAST_SECONDS: usize = 3;

/// The servers' costs for each payment are `None` unless every node and witness was measured, and every part is merged.
#[derive(Debug, Clone, Serialize)]
pub struct Figures {
    pub rate: u64,
    pub seconds: usize,
    /// Whether p99 was within the limit, with no growing backlog, and every payment rightly answered.
    pub held: bool,
    /// What all groups planned to send, in the mean.
    pub offered_per_s: f64,
    pub accepted_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub worst_10s_p99_ms: f64,
    /// From 0 to 1. The unanswered count as over.
    pub share_over_100_ms: f64,
    /// These leave out the generator's lag. All other latencies run from the planned time.
    pub p50_from_sending_ms: Option<f64>,
    pub p99_from_sending_ms: Option<f64>,
    pub look_up_p99_ms: f64,
    pub unanswered: u64,
    /// Payments that expired. Those planned within the window also count as unanswered.
    pub expired: u64,
    pub final_backlog: u64,
    pub violations: u64,
    pub retries: BTreeMap<RetryReason, u64>,
    pub failovers: u64,
    pub nodes_measured: usize,
    pub witnesses_measured: usize,
    pub server_cpu_us_per_payment: Option<f64>,
    /// The witnesses' part of that.
    pub witness_cpu_us_per_payment: Option<f64>,
    /// The CPU of the busiest node, over the mean.
    pub busiest_node: Option<f64>,
    /// All resident memory at the end of the window, over the unspent coins of all replicas.
    pub memory_bytes_per_coin: Option<f64>,
    /// Writes to links between nodes, and to and from witnesses.
    pub packets_per_payment: Option<f64>,
    pub disk_bytes_per_payment: Option<f64>,
    pub generator_cores: f64,
    /// If this nears the latencies, the generator was the bottleneck.
    pub generator_worst_lag_ms: f64,
    pub mix: SentMix,
    pub traces: Option<TraceSummary>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub groups: BTreeMap<String, GroupFigures>,
}

/// What one group of clients saw.
#[derive(Debug, Clone, Serialize)]
pub struct GroupFigures {
    pub offered_per_s: f64,
    pub accepted_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub look_up_p99_ms: f64,
    pub unanswered: u64,
    pub retries: BTreeMap<RetryReason, u64>,
    pub failovers: u64,
    pub generator_worst_lag_ms: f64,
    pub mix: SentMix,
    pub accepted_each_second: Vec<u64>,
    pub p99_ms_each_second: Vec<f64>,
}

impl GroupFigures {
    fn of(tally: &Tally) -> Self {
        let window = tally.window();
        Self {
            offered_per_s: tally.offered_per_s(),
            accepted_per_s: tally.accepted_per_s(),
            p50_ms: window.quantile_ms(0.5),
            p99_ms: window.quantile_ms(0.99),
            look_up_p99_ms: tally.look_ups.quantile_ms(0.99),
            unanswered: window.unanswered(),
            retries: tally.retries.clone(),
            failovers: tally.failovers,
            generator_worst_lag_ms: window.send_lag_ms,
            mix: tally.mix,
            accepted_each_second: tally.seconds.iter().map(|second| second.accepted).collect(),
            p99_ms_each_second: tally.seconds.iter().map(|second| second.quantile_ms(0.99)).collect(),
        }
    }
}

/// A run over time. The first six fields have a value for each second, and the others for each interval between
/// samples.
#[derive(Serialize)]
pub struct Series {
    pub accepted: Vec<u64>,
    pub p50_ms: Vec<f64>,
    pub p99_ms: Vec<f64>,
    /// The slowest of the payments that were planned for that second.
    pub max_ms: Vec<f64>,
    /// The slowest of those that were answered and had no rival.
    pub max_without_rival_ms: Vec<f64>,
    pub backlog: Vec<u64>,
    pub span_ends_s: Vec<u64>,
    pub server_cpu_us_per_payment: Vec<f64>,
    pub server_memory_bytes: Vec<u64>,
    pub server_stored_bytes: Vec<u64>,
}

impl Figures {
    pub fn of(run: &Measurement) -> Self {
        let (tally, window) = (&run.tally, run.tally.window());
        let used_by =
            |counter: fn(&Usage) -> u64| run.servers.values().map(move |node| growth(node, counter) as f64);
        let has_every_node = run.servers.len() >= run.nodes + run.witnesses;
        let all_accepted = if run.missing_parts == 0 { window.accepted as f64 } else { 0.0 };
        let per_payment = |counter| ratio(used_by(counter).sum(), all_accepted).filter(|_| has_every_node);
        let at_end = |gauge: fn(&Usage) -> u64| {
            run.servers.values().filter_map(|node| node.last()).map(gauge).sum::<u64>() as f64
        };
        let cpu_of = |nodes: bool| {
            let servers = run.servers.iter().filter(move |(key, _)| key.contains("://") == nodes);
            servers.map(|(_, samples)| growth(samples, |usage| usage.cpu_us) as f64)
        };
        let (node_cpu, witness_cpu) = (Vec::from_iter(cpu_of(true)), Vec::from_iter(cpu_of(false)));
        let p99_ms = window.quantile_ms(0.99);
        let usual_backlog = (tally.offered_per_s().max(run.rate as f64) * P99_LIMIT_MS / 1e3).ceil() as u64;
        let keeps_up =
            tally.seconds.iter().rev().take(LAST_SECONDS).any(|second| second.backlog <= usual_backlog);
        Self {
            rate: run.rate,
            seconds: tally.seconds.len(),
            held: p99_ms <= P99_LIMIT_MS && keeps_up && window.unanswered() == 0 && tally.violations == 0,
            offered_per_s: tally.offered_per_s(),
            accepted_per_s: tally.accepted_per_s(),
            p50_ms: window.quantile_ms(0.5),
            p99_ms,
            look_up_p99_ms: tally.look_ups.quantile_ms(0.99),
            p999_ms: window.quantile_ms(0.999),
            max_ms: window.quantile_ms(1.0),
            worst_10s_p99_ms: tally.worst_p99_ms(10),
            share_over_100_ms: window.share_over(Duration::from_millis(100)),
            p50_from_sending_ms: window.quantile_from_sending_ms(0.5),
            p99_from_sending_ms: window.quantile_from_sending_ms(0.99),
            unanswered: window.unanswered(),
            expired: tally.expired,
            final_backlog: window.backlog,
            violations: tally.violations,
            retries: tally.retries.clone(),
            failovers: tally.failovers,
            nodes_measured: node_cpu.len(),
            witnesses_measured: witness_cpu.len(),
            server_cpu_us_per_payment: per_payment(|usage| usage.cpu_us),
            witness_cpu_us_per_payment: ratio(witness_cpu.iter().sum(), all_accepted),
            busiest_node: ratio(
                node_cpu.iter().copied().fold(0.0, f64::max) * node_cpu.len() as f64,
                node_cpu.iter().sum(),
            ),
            memory_bytes_per_coin: ratio(at_end(|usage| usage.resident_bytes), at_end(|usage| usage.coins)),
            packets_per_payment: per_payment(|usage| usage.packets),
            disk_bytes_per_payment: per_payment(|usage| usage.disk_bytes),
            generator_cores: run.generator_cpu_s / tally.seconds.len() as f64,
            generator_worst_lag_ms: window.send_lag_ms,
            mix: tally.mix,
            traces: run.traces.clone(),
            groups: tally
                .groups
                .iter()
                .map(|(name, tally)| (name.clone(), GroupFigures::of(tally)))
                .collect(),
        }
    }
}

impl Measurement {
    pub fn series(&self) -> Series {
        let seconds = &self.tally.seconds;
        let mut spans: BTreeMap<u64, (f64, u64, u64)> = BTreeMap::new();
        for span in self.servers.values().flat_map(|node| node.windows(2)) {
            let accepted =
                seconds[span[0].second as usize..span[1].second as usize].iter().map(|s| s.accepted);
            let (cpu_us_per_payment, memory, stored) = spans.entry(span[1].second).or_default();
            *cpu_us_per_payment +=
                growth(span, |usage| usage.cpu_us) as f64 / accepted.sum::<u64>().max(1) as f64;
            *memory += span[1].resident_bytes;
            *stored += span[1].stored_bytes;
        }
        let quantile =
            |quantile| seconds.iter().map(|second: &Second| second.quantile_ms(quantile)).collect();
        Series {
            accepted: seconds.iter().map(|second| second.accepted).collect(),
            p50_ms: quantile(0.5),
            p99_ms: quantile(0.99),
            max_ms: quantile(1.0),
            max_without_rival_ms: seconds.iter().map(|second| second.max_without_rival_ms).collect(),
            backlog: seconds.iter().map(|second| second.backlog).collect(),
            span_ends_s: spans.keys().copied().collect(),
            server_cpu_us_per_payment: spans
                .values()
                .filter(|_| self.missing_parts == 0)
                .map(|(cpu, ..)| (cpu * 10.0).round() / 10.0)
                .collect(),
            server_memory_bytes: spans.values().map(|(_, memory, _)| *memory).collect(),
            server_stored_bytes: spans.values().map(|(.., stored)| *stored).collect(),
        }
    }
}

/// How much a node's counter grew. One that fell belongs to a new process, and began at zero.
fn growth(samples: &[Usage], counter: fn(&Usage) -> u64) -> u64 {
    let step = |before, after: u64| after.checked_sub(before).unwrap_or(after);
    samples.windows(2).map(|span| step(counter(&span[0]), counter(&span[1]))).sum()
}

fn ratio(above: f64, below: f64) -> Option<f64> {
    (above > 0.0 && below > 0.0).then(|| above / below)
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.held { "held" } else { "NOT held" };
        writeln!(f, "{} a second for {} s: {verdict}", whole(self.rate as f64), self.seconds)?;
        let Self { unanswered, violations, failovers, .. } = self;
        let accepted = whole(self.accepted_per_s);
        writeln!(f, "  accepted   {accepted} a second; {unanswered} unanswered, {violations} wrong answers")?;
        let [p50, p99, p999, max, worst] =
            [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms, self.worst_10s_p99_ms].map(millis);
        writeln!(
            f,
            "  latency    p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}; p99 of the worst 10 s {worst}"
        )?;
        write!(f, "             {:.2}% over 100 ms", self.share_over_100_ms * 100.0)?;
        if let Some((p50, p99)) = self.p50_from_sending_ms.zip(self.p99_from_sending_ms) {
            write!(f, "; from the sending, p50 {} and p99 {}", millis(p50), millis(p99))?;
        }
        writeln!(f)?;
        for (name, group) in &self.groups {
            let rate =
                |per_s: f64| if per_s < 10.0 { format!("{per_s:.1}") } else { whole(per_s).to_string() };
            let [accepted, offered] = [group.accepted_per_s, group.offered_per_s].map(rate);
            let [p50, p99] = [group.p50_ms, group.p99_ms].map(millis);
            writeln!(
                f,
                "  group      {name}: {accepted} of {offered} a second accepted; p50 {p50}, p99 {p99}"
            )?;
        }
        if let Some(cpu) = self.server_cpu_us_per_payment {
            let [packets, disk, memory] =
                [self.packets_per_payment, self.disk_bytes_per_payment, self.memory_bytes_per_coin]
                    .map(Option::unwrap_or_default);
            write!(
                f,
                "  servers    {cpu:.1} µs of CPU, {packets:.2} packets and {disk:.0} bytes of disk a payment; "
            )?;
            writeln!(f, "{memory:.0} bytes of memory a coin")?;
        } else {
            writeln!(
                f,
                "  servers    not all measured: {} gave their statistics",
                self.nodes_measured + self.witnesses_measured
            )?;
        }
        if !self.retries.is_empty() || *failovers > 0 {
            let retries: String =
                self.retries.iter().map(|(why, count)| format!("{count} {}, ", why.code())).collect();
            writeln!(f, "  retries    {retries}{failovers} failovers")?;
        }
        self.traces.iter().try_for_each(|traces| writeln!(f, "{traces}"))?;
        let lag = millis(self.generator_worst_lag_ms);
        write!(f, "  generator  {:.1} cores, at worst {lag} behind its plan", self.generator_cores)?;
        if self.mix.short_of_inputs > 0 {
            write!(
                f,
                "; {} payments had fewer inputs than drawn, for want of coins",
                self.mix.short_of_inputs
            )?;
        }
        Ok(())
    }
}
