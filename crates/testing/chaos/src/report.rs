//! What a run prints.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use serde::Serialize;
use tollgate_bench::Tally;
use tollgate_topology::timeouts::CLAIM_LIMIT;

use crate::check::Judgement;

#[derive(Debug, Default, Serialize)]
pub struct ScenarioReport {
    pub scenario: &'static str,
    pub seed: u64,
    pub rate: u64,
    pub coins: u64,
    pub faults: u64,
    #[serde(flatten)]
    pub judgement: Judgement,
    #[serde(flatten)]
    pub figures: BTreeMap<&'static str, f64>,
    pub bars: Vec<Bar>,
    /// Whether the run lasts long enough for [`Limit::PromiseInLongRuns`].
    #[serde(skip)]
    pub is_long: bool,
    pub accepted_each_second: Vec<u64>,
    pub p99_ms_each_second: Vec<u64>,
    /// What was done, and when by the record's clock.
    pub timeline: Vec<String>,
    /// Where the record and the nodes' folders were left, after a violation or on request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kept: Option<PathBuf>,
}

/// What it means if a figure misses its limit.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// Nothing fails, since the manual does not promise it.
    Aim,
    /// It is a violation.
    Promise,
    /// A promise that takes many payments or a quiet machine to judge. The tests' brief runs have neither, and take it for an aim.
    PromiseInLongRuns,
}

#[derive(Debug, Serialize)]
pub struct Bar {
    pub figure: &'static str,
    pub limit: Limit,
    pub aim: String,
    pub met: bool,
}

impl ScenarioReport {
    pub fn figure(&mut self, name: &'static str, value: f64) {
        self.figures.insert(name, (value * 1e3).round() / 1e3);
    }

    /// Records a figure, keeping the greatest value that is given for it.
    pub fn worst(&mut self, name: &'static str, value: f64) {
        self.figure(name, self.figures.get(name).map_or(value, |earlier| earlier.max(value)));
    }

    /// A figure whose worst value should not pass `most`.
    pub fn at_most(&mut self, limit: Limit, name: &'static str, value: f64, most: f64) {
        self.worst(name, value);
        self.bar(limit, name, format!("at most {most}"), self.figures[name] <= most);
    }

    pub fn at_least(&mut self, limit: Limit, name: &'static str, value: f64, least: f64) {
        self.figure(name, value);
        self.bar(limit, name, format!("at least {least}"), value >= least);
    }

    /// A time that should be within the aim, and must be within the limit on claims and contests.
    pub fn decided_in_ms(&mut self, name: &'static str, value: f64, aim: f64) {
        self.at_most(Limit::Aim, name, value, aim);
        self.at_most(Limit::Promise, name, value, CLAIM_LIMIT.as_secs_f64() * 1e3);
    }

    fn bar(&mut self, limit: Limit, figure: &'static str, aim: String, met: bool) {
        self.bars.retain(|bar| (bar.figure, bar.limit) != (figure, limit));
        self.bars.push(Bar { figure, limit, aim, met });
    }

    fn is_promised(&self, bar: &Bar) -> bool {
        bar.limit == Limit::Promise || (bar.limit == Limit::PromiseInLongRuns && self.is_long)
    }

    /// Describes each figure that has missed a promised limit.
    pub fn broken_promises(&self) -> Vec<String> {
        let broken = self.bars.iter().filter(|it| !it.met && self.is_promised(it));
        broken
            .map(|it| format!("{} is {}, and must be {}", it.figure, self.figures[it.figure], it.aim))
            .collect()
    }

    /// The figures of the load as a whole.
    pub fn load(&mut self, tally: &Tally) {
        let window = tally.window();
        self.figure("expired", tally.expired as f64);
        self.figure("p50_ms", window.quantile_ms(0.5));
        self.figure("p99_ms", window.quantile_ms(0.99));
        self.figure("slowest_ms", window.quantile_ms(1.0));
        self.worst("slowest_payment_s", window.quantile_ms(1.0) / 1e3);
        self.figure("unanswered", window.unanswered() as f64);
        self.accepted_each_second = tally.seconds.iter().map(|second| second.accepted).collect();
        self.p99_ms_each_second = tally.seconds.iter().map(|it| it.quantile_ms(0.99).ceil() as u64).collect();
    }
}

impl fmt::Display for ScenarioReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, seed, rate, faults, .. } = self;
        writeln!(f, "{scenario}, seed {seed}: {faults} faults at {rate} payments a second")?;
        for (name, value) in &self.figures {
            write!(f, "  {name:36} {value}")?;
            for bar in self.bars.iter().filter(|bar| bar.figure == *name) {
                let kind = if self.is_promised(bar) { "promise" } else { "aim" };
                write!(f, "  ({kind} of {}: {})", bar.aim, if bar.met { "met" } else { "missed" })?;
            }
            writeln!(f)?;
        }
        self.judgement.fmt(f)?;
        self.kept
            .iter()
            .try_for_each(|folder| writeln!(f, "the record and the logs are in {}", folder.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_missed_promise_is_a_violation() {
        let mut report = ScenarioReport::default();
        report.at_most(Limit::Aim, "aimed", 2.0, 1.0);
        report.at_least(Limit::PromiseInLongRuns, "share", 0.5, 0.9);
        report.decided_in_ms("rivals_ms", 9000.0, 500.0);
        assert!(report.broken_promises().is_empty());

        report.decided_in_ms("rivals_ms", 11_000.0, 500.0);
        report.decided_in_ms("rivals_ms", 100.0, 500.0);
        let late = "rivals_ms is 11000, and must be at most 10000";
        assert_eq!(report.broken_promises(), [late]);
        report.is_long = true;
        assert_eq!(report.broken_promises(), ["share is 0.5, and must be at least 0.9", late]);
    }
}
