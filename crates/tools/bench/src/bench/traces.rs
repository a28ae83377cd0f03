//! Where the time went, for a median payment and for the slowest, from the nodes' traces.
//!
//! The spans are fetched after the window, so that asking for them does not disturb it.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::ops::AddAssign;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tollgate_admin::Admin;
use tollgate_payment::PaymentId;
use tollgate_trace::{Breakdown, Span, Stage, explain};

use crate::SampledPayment;

/// The slowest hundredth is widened to at least this many payments, since one alone says little.
const FEWEST_SLOWEST: usize = 5;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct TraceSummary {
    /// How many sampled payments the nodes still had spans of.
    pub traced: usize,
    /// The payments from the 45th to the 55th percentile of latency.
    pub median: MeanBreakdown,
    /// Those from the 99th percentile up.
    pub slowest: MeanBreakdown,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct MeanBreakdown {
    pub payments: usize,
    /// The mean time in each stage.
    pub ms: BTreeMap<Stage, f64>,
}

/// `None` if no node has the spans of any of these payments.
pub async fn summarize(nodes: &[Admin], sampled: &[SampledPayment]) -> Option<TraceSummary> {
    let ids = Vec::from_iter(sampled.iter().map(|payment| payment.id));
    let mut spans: HashMap<PaymentId, Vec<Span>> = HashMap::new();
    for span in join_all(nodes.iter().map(|node| node.spans(&ids))).await.into_iter().flatten().flatten() {
        spans.entry(span.payment).or_default().push(span);
    }
    if let Some(out) = tollgate_payment::knobs::output("spans") {
        use std::io::Write;
        let (mut out, mut slowest) = (std::io::BufWriter::new(out), Vec::from_iter(sampled));
        slowest.sort_by_key(|it| std::cmp::Reverse(it.latency));
        for it in slowest.into_iter().take(120) {
            let Some(spans) = spans.get(&it.id) else { continue };
            _ = write!(out, "{} {:?} |", it.latency.as_micros(), explain(spans, it.latency.as_micros() as u64));
            spans.iter().for_each(|it| _ = write!(out, " {}@{}:{}", it.kind.name(), it.node.0, it.duration_us() / 1000));
            _ = writeln!(out);
        }
    }
    let explained =
        sampled.iter().filter_map(|it| explain(spans.get(&it.id)?, it.latency.as_micros() as u64));
    let mut explained = Vec::from_iter(explained);
    explained.sort_by_cached_key(|breakdown| breakdown.values().sum::<u64>());
    let traced = Some(explained.len()).filter(|&count| count > 0)?;
    Some(TraceSummary {
        traced,
        median: MeanBreakdown::of(&explained[traced * 45 / 100..=traced * 55 / 100]),
        slowest: MeanBreakdown::of(&explained[traced.saturating_sub(FEWEST_SLOWEST.max(traced / 100))..]),
    })
}

impl MeanBreakdown {
    fn of(breakdowns: &[Breakdown]) -> Self {
        let mut ms = BTreeMap::new();
        for (&stage, &us) in breakdowns.iter().flatten() {
            *ms.entry(stage).or_default() += us as f64 / 1e3 / breakdowns.len() as f64;
        }
        Self { payments: breakdowns.len(), ms }
    }
}

impl AddAssign for MeanBreakdown {
    fn add_assign(&mut self, other: Self) {
        self.payments += other.payments;
        let their_share = other.payments as f64 / self.payments as f64;
        self.ms.values_mut().for_each(|ms| *ms *= 1.0 - their_share);
        for (stage, ms) in other.ms {
            *self.ms.entry(stage).or_default() += ms * their_share;
        }
    }
}

impl TraceSummary {
    /// Pools the median payments of two load machines, and their slowest.
    pub fn merge(mut self, other: Self) -> Self {
        self.traced += other.traced;
        self.median += other.median;
        self.slowest += other.slowest;
        self
    }
}

impl fmt::Display for TraceSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { traced, median, slowest } = self;
        let mut rows: BTreeMap<Stage, [f64; 2]> = BTreeMap::new();
        for (column, mean) in [median, slowest].into_iter().enumerate() {
            mean.ms.iter().for_each(|(&stage, &ms)| rows.entry(stage).or_default()[column] = ms);
        }
        let (title, last) = (format!("ms, of {traced} payments"), format!("slowest {}", slowest.payments));
        write!(f, "  traces     {title:<26}{:>8}{last:>14}", "median")?;
        let total = ("in all", [median, slowest].map(|mean| mean.ms.values().sum()));
        for (name, [median, slowest]) in rows.into_iter().map(|(it, ms)| (it.name(), ms)).chain([total]) {
            write!(f, "\n             {name:<26}{median:>8.1}{slowest:>14.1}")?;
        }
        Ok(())
    }
}
