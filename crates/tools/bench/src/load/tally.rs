//! What a run counted. Tallies of threads and machines add up exactly.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{self, Serializer as _, V2DeflateSerializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use tollgate_payment::{PaymentId, RetryReason};

/// The latency of a payment that got no final answer. JSON has no infinity, and `null` compares as small.
pub const NEVER_MS: f64 = 1e9;
const MOST_EXAMPLES: usize = 20;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The window, second by second. Everything below also covers the warm-up and the wait for last answers.
    pub seconds: Vec<Second>,
    /// Distinct payments accepted.
    pub accepted: u64,
    /// Payments that expired, with those that were never sent because a parent had.
    #[serde(default)]
    pub expired: u64,
    /// Requests of any kind that still had no final answer at the end.
    pub left_open: u64,
    pub mix: SentMix,
    /// The status queries that were sent, and how long they took.
    #[serde(default)]
    pub look_ups: Second,
    pub retries: BTreeMap<RetryReason, u64>,
    /// How often an endpoint broke or hung with requests open, which then went to another endpoint.
    pub failovers: u64,
    /// Wrong answers.
    pub violations: u64,
    /// The first few of them, in words.
    pub examples: Vec<String>,
    /// The last of the window's accepted payments that the nodes trace.
    #[serde(skip)]
    pub sampled: Vec<SampledPayment>,
    /// Each group's part of all this, if the workload has several.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub groups: BTreeMap<String, Tally>,
}

#[derive(Debug, Clone, Copy)]
pub struct SampledPayment {
    pub id: PaymentId,
    pub latency: Duration,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Second {
    /// Payments whose planned send time lies in this second.
    pub planned: u64,
    /// How long those took to be decided, if they were.
    pub latencies: Latencies,
    /// The same, less the time by which the generator was behind its plan.
    #[serde(default)]
    pub latencies_from_sending: Latencies,
    /// The slowest of those that had no rival. Two rivals need several times as many writes, and would hide any other delay.
    #[serde(default)]
    pub max_without_rival_ms: f64,
    /// Distinct payments that were first accepted in this second, whenever they were planned.
    pub accepted: u64,
    /// Payments that were due but undecided as this second ended.
    pub backlog: u64,
    /// The furthest that the generator itself fell behind its plan.
    pub send_lag_ms: f64,
}

/// What was really sent, to compare with the workload's description.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, derive_more::AddAssign)]
#[serde(default)]
pub struct SentMix {
    pub payments: u64,
    pub inputs: u64,
    pub outputs: u64,
    pub signatures: u64,
    pub fresh_spends: u64,
    pub status_queries: u64,
    pub resubmissions: u64,
    pub rivals: u64,
    pub forgeries: u64,
    /// Payments with fewer inputs than were drawn for them, because no owner had enough coins.
    pub short_of_inputs: u64,
    /// Payments whose payer, drawn by Zipf's law, had too few coins, so that another paid.
    pub other_payers: u64,
    pub on_hot_shard: u64,
    pub chained: u64,
    pub late_parents: u64,
    /// The part of `status_queries`, and of `resubmissions`, that was sent because an answer was slow.
    pub impatient_polls: u64,
    pub impatient_resends: u64,
    /// Those that were due and not sent, because the generator had no room for more open requests.
    pub impatience_skipped: u64,
}

/// Microseconds, to within 1%. Stored as an HdrHistogram in its usual compressed form.
#[derive(Debug, Clone)]
pub struct Latencies(Histogram<u64>);

impl Tally {
    /// The whole window as one.
    pub fn window(&self) -> Second {
        Second::sum(&self.seconds)
    }

    pub fn offered_per_s(&self) -> f64 {
        self.seconds.iter().map(|second| second.planned).sum::<u64>() as f64
            / self.seconds.len().max(1) as f64
    }

    /// Distinct payments first accepted in the window, for each of its seconds.
    pub fn accepted_per_s(&self) -> f64 {
        self.window().accepted as f64 / self.seconds.len().max(1) as f64
    }

    /// The highest p99 of any `seconds` in a row.
    pub fn worst_p99_ms(&self, seconds: usize) -> f64 {
        let spans = self.seconds.windows(seconds.min(self.seconds.len()).max(1));
        spans.map(|span| Second::sum(span).quantile_ms(0.99)).fold(0.0, f64::max)
    }

    pub fn violation(&mut self, what: String) {
        self.violations += 1;
        if self.examples.len() < MOST_EXAMPLES {
            self.examples.push(what);
        }
    }
}

impl AddAssign<&Self> for Tally {
    fn add_assign(&mut self, other: &Self) {
        self.seconds.resize_with(self.seconds.len().max(other.seconds.len()), Second::default);
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(ours, theirs)| *ours += theirs);
        self.accepted += other.accepted;
        self.expired += other.expired;
        self.left_open += other.left_open;
        self.mix += other.mix;
        self.look_ups += &other.look_ups;
        for (name, group) in &other.groups {
            *self.groups.entry(name.clone()).or_default() += group;
        }
        for (&reason, count) in &other.retries {
            *self.retries.entry(reason).or_default() += count;
        }
        self.failovers += other.failovers;
        self.violations += other.violations;
        self.examples.extend_from_slice(&other.examples);
        self.examples.truncate(MOST_EXAMPLES);
        self.sampled.extend_from_slice(&other.sampled);
    }
}

impl Second {
    /// Several seconds as one.
    pub fn sum(seconds: &[Self]) -> Self {
        let mut sum = Self::default();
        seconds.iter().for_each(|second| sum += second);
        Self { backlog: seconds.last().map_or(0, |last| last.backlog), ..sum }
    }

    pub fn unanswered(&self) -> u64 {
        self.planned - self.latencies.0.len()
    }

    /// Over all planned payments, of which the unanswered are the slowest. Rounds up.
    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.quantile_of(&self.latencies, quantile)
    }

    /// The same from the sending. `None` if some results were written without those latencies.
    pub fn quantile_from_sending_ms(&self, quantile: f64) -> Option<f64> {
        let is_whole = self.latencies_from_sending.0.len() == self.latencies.0.len();
        is_whole.then(|| self.quantile_of(&self.latencies_from_sending, quantile))
    }

    /// The share of all planned payments that took longer than `limit`, or were never answered. Rounds up.
    pub fn share_over(&self, limit: Duration) -> f64 {
        (self.latencies.slower_than(limit) + self.unanswered()) as f64 / self.planned.max(1) as f64
    }

    fn quantile_of(&self, latencies: &Latencies, quantile: f64) -> f64 {
        let mut wanted = (quantile * self.planned as f64).ceil() as u64;
        for step in latencies.0.iter_recorded() {
            wanted = wanted.saturating_sub(step.count_at_value());
            if wanted == 0 {
                return step.value_iterated_to() as f64 / 1e3;
            }
        }
        if self.planned == 0 { 0.0 } else { NEVER_MS }
    }
}

impl AddAssign<&Self> for Second {
    fn add_assign(&mut self, other: &Self) {
        self.planned += other.planned;
        self.latencies.0 += &other.latencies.0;
        self.latencies_from_sending.0 += &other.latencies_from_sending.0;
        self.accepted += other.accepted;
        self.backlog += other.backlog;
        self.max_without_rival_ms = self.max_without_rival_ms.max(other.max_without_rival_ms);
        self.send_lag_ms = self.send_lag_ms.max(other.send_lag_ms);
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0 += latency.as_micros() as u64;
    }

    pub fn slower_than(&self, limit: Duration) -> u64 {
        let slow = self.0.iter_recorded().filter(|step| step.value_iterated_to() > limit.as_micros() as u64);
        slow.map(|step| step.count_at_value()).sum()
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are allowed"))
    }
}

impl Serialize for Latencies {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2DeflateSerializer::new().serialize(&self.0, &mut bytes).map_err(ser::Error::custom)?;
        serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
    }
}

impl<'de> Deserialize<'de> for Latencies {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(de::Error::custom)?;
        let histogram = serialization::Deserializer::new().deserialize(&mut &bytes[..]);
        let mut latencies = Self(histogram.map_err(de::Error::custom)?);
        latencies.0.auto(true);
        Ok(latencies)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally(planned: u64, latencies_ms: impl Iterator<Item = u64>) -> Tally {
        let mut second = Second { planned, ..Second::default() };
        for ms in latencies_ms {
            second.latencies.record(Duration::from_millis(ms));
            second.latencies_from_sending.record(Duration::from_millis(ms - 1));
        }
        Tally { seconds: vec![second], ..Tally::default() }
    }

    #[test]
    fn an_unanswered_payment_is_infinitely_slow() {
        let window = tally(100, 1..=98).window();
        assert!((98.0..99.0).contains(&window.quantile_ms(0.98)));
        assert_eq!((window.quantile_ms(0.99), window.unanswered()), (NEVER_MS, 2));
        assert!((97.0..98.0).contains(&window.quantile_from_sending_ms(0.98).unwrap()));
        assert_eq!(window.quantile_from_sending_ms(0.99), Some(NEVER_MS));
        assert_eq!(window.share_over(Duration::from_micros(90_900)), 0.1);
    }

    #[test]
    fn a_part_without_latencies_from_the_sending_leaves_them_unknown() {
        let mut stored = serde_json::json!(tally(10, 1..=10));
        stored["seconds"][0].as_object_mut().unwrap().remove("latencies_from_sending").unwrap();
        let mut sum = tally(10, 1..=10);
        sum += &serde_json::from_value(stored).unwrap();
        assert_eq!(sum.window().quantile_from_sending_ms(0.5), None);
    }

    #[test]
    fn stored_parts_add_up_to_the_whole() {
        let stored = |tally| serde_json::from_str::<Tally>(&serde_json::to_string(&tally).unwrap()).unwrap();
        let mut sum = stored(tally(900, 1..=900));
        sum += &stored(tally(100, 901..=1000));
        for quantile in [0.5, 0.99, 1.0] {
            let (sum, whole) = (sum.window(), tally(1000, 1..=1000).window());
            assert_eq!(sum.quantile_ms(quantile), whole.quantile_ms(quantile));
            assert_eq!(sum.quantile_from_sending_ms(quantile), whole.quantile_from_sending_ms(quantile));
        }
    }
}
