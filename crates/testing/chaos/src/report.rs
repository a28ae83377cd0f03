//! What a run prints.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use serde::Serialize;
use tollgate_bench::Tally;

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
    /// Aims for speed. They depend on the machine, so missing one fails nothing.
    pub bars: Vec<SpeedAim>,
    pub accepted_each_second: Vec<u64>,
    pub p99_ms_each_second: Vec<u64>,
    /// What was done, and when by the record's clock.
    pub timeline: Vec<String>,
    /// Where the record and the nodes' folders were left, after a violation or on request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kept: Option<PathBuf>,
}

#[derive(Debug, Serialize)]
pub struct SpeedAim {
    pub figure: &'static str,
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

    /// A figure whose worst value should not pass `limit`.
    pub fn at_most(&mut self, name: &'static str, value: f64, limit: f64) {
        self.worst(name, value);
        self.bar(name, format!("at most {limit}"), self.figures[name] <= limit);
    }

    pub fn at_least(&mut self, name: &'static str, value: f64, limit: f64) {
        self.figure(name, value);
        self.bar(name, format!("at least {limit}"), value >= limit);
    }

    fn bar(&mut self, figure: &'static str, aim: String, met: bool) {
        self.bars.retain(|bar| bar.figure != figure);
        self.bars.push(SpeedAim { figure, aim, met });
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
            if let Some(SpeedAim { aim, met, .. }) = self.bars.iter().find(|bar| bar.figure == *name) {
                write!(f, "  ({aim}: {})", if *met { "met" } else { "missed" })?;
            }
            writeln!(f)?;
        }
        self.judgement.fmt(f)?;
        self.kept
            .iter()
            .try_for_each(|folder| writeln!(f, "the record and the logs are in {}", folder.display()))
    }
}
