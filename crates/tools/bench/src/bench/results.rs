//! The raw results of a benchmark: what `--out` writes, `merge` adds up and `report` draws.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tollgate_payment::LedgerId;

use super::figures::Figures;
use super::machine::Machine;
use super::traces::TraceSummary;
use super::usage::Usage;
use crate::{Tally, Workload};

#[derive(Debug, Serialize, Deserialize)]
pub struct Results {
    pub setup: Setup,
    pub runs: Vec<Measurement>,
    /// What the closing audit found wrong. `None` if there was no audit.
    pub audit_failures: Option<Vec<String>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Setup {
    pub label: String,
    pub workload: String,
    pub workload_definition: Workload,
    pub nodes: usize,
    pub coins: u64,
    pub owners: u32,
    pub seed: u64,
    pub ledger: LedgerId,
    /// The parts of the coins that the load spent. Merged results have several.
    pub parts: Vec<String>,
    pub secure: bool,
    pub settings: Vec<String>,
    pub import_s: Option<f64>,
    pub commit: String,
    /// The machine that generated the load, and timed the reference check.
    pub machine: Machine,
    pub reference_verify_us: f64,
}

/// One run at one rate.
#[derive(Debug, Serialize, Deserialize)]
pub struct Measurement {
    pub rate: u64,
    /// How many endpoints were up when the run began.
    pub nodes: usize,
    /// And how many witnesses.
    #[serde(default)]
    pub witnesses: usize,
    /// How many load machines' results have yet to be merged into this. The servers worked for those too.
    #[serde(default)]
    pub missing_parts: u64,
    pub warm_up_s: u64,
    /// When the window began.
    pub unix_time_s: f64,
    pub tally: Tally,
    /// For each node that could be asked, by its endpoint, and each witness, by its name: samples from
    /// the window's start to its end.
    pub servers: BTreeMap<String, Vec<Usage>>,
    pub generator_cpu_s: f64,
    pub traces: Option<TraceSummary>,
}

impl Results {
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Ok::<_, anyhow::Error>(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read results from {}", path.display()))
    }

    /// Writes the results as JSON, with the figures of each run added for people who open the file.
    pub fn write(&self, path: &Path) -> Result<()> {
        let mut stored = json!(self);
        stored["figures"] = json!(self.figures());
        fs::write(path, format!("{stored}\n")).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn figures(&self) -> Vec<Figures> {
        self.runs.iter().map(Figures::of).collect()
    }

    pub fn violations(&self) -> u64 {
        let wrong_answers: u64 = self.runs.iter().map(|run| run.tally.violations).sum();
        wrong_answers + self.audit_failures.as_ref().map_or(0, Vec::len) as u64
    }

    /// The first few violations, in words.
    pub fn examples(&self) -> impl Iterator<Item = &String> {
        self.runs.iter().flat_map(|run| &run.tally.examples).chain(self.audit_failures.iter().flatten())
    }

    /// One object: the set-up, and the figures of the fastest run that held, or else of the first.
    pub fn summary(&self) -> serde_json::Value {
        let figures = self.figures();
        let best = (0..figures.len()).filter(|&run| figures[run].held).max_by_key(|&run| figures[run].rate);
        let mut summary = json!(self.setup);
        if let Some(run) = self.runs.get(best.unwrap_or(0)) {
            let headline = json!(Figures::of(run));
            summary
                .as_object_mut()
                .expect("it is a struct")
                .extend(headline.as_object().cloned().into_iter().flatten());
            summary["series"] = json!(run.series());
        }
        if figures.len() > 1 {
            summary["capacity_per_s"] = json!(best.map_or(0, |run| figures[run].rate));
            summary["runs"] = json!(figures);
        }
        summary["audited"] = json!(self.audit_failures.is_some());
        summary["violations"] = json!(self.violations());
        summary["violation_examples"] = json!(Vec::from_iter(self.examples()));
        summary
    }

    /// Adds what another load machine measured at the same time.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        let (ours, theirs) = (&mut self.setup, other.setup);
        ensure!(ours.ledger == theirs.ledger, "it was measured on another ledger");
        ensure!(ours.workload_definition == theirs.workload_definition, "it has another workload");
        ensure!(!theirs.parts.iter().any(|part| ours.parts.contains(part)), "its part is counted already");
        ensure!(self.runs.len() == other.runs.len(), "it has another number of runs");
        for run in &mut self.runs {
            run.missing_parts = run.missing_parts.saturating_sub(theirs.parts.len() as u64);
        }
        ours.parts.extend(theirs.parts);
        ours.import_s = ours.import_s.into_iter().chain(theirs.import_s).reduce(f64::max);
        ours.reference_verify_us = ours.reference_verify_us.min(theirs.reference_verify_us);
        self.runs.iter_mut().zip(other.runs).try_for_each(|(ours, theirs)| ours.merge(theirs))
    }
}

impl Measurement {
    fn merge(&mut self, other: Self) -> Result<()> {
        let apart_s = (self.unix_time_s - other.unix_time_s).abs();
        ensure!(apart_s < 0.1, "its window began {apart_s:.1} s apart; give every part the same --start-at");
        ensure!(self.tally.seconds.len() == other.tally.seconds.len(), "its window has another length");
        self.witnesses = self.witnesses.max(other.witnesses);
        self.rate += other.rate;
        self.tally += &other.tally;
        self.generator_cpu_s += other.generator_cpu_s;
        self.traces = self.traces.take().into_iter().chain(other.traces).reduce(TraceSummary::merge);
        // A node that several parts sampled counts once.
        self.servers.extend(other.servers);
        Ok(())
    }
}
