//! `tollgate bench report`: raw results become Markdown and charts.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::chart::Chart;
use super::figures::Figures;
use super::results::{Measurement, Results, Setup};
use crate::display::{millis, whole};

const HEADING: &str = "# Measurements\n\nWritten by `tollgate bench report`.\n";
/// A run of this many seconds or more is also drawn over time.
const LONG_RUN_S: usize = 120;
/// Slower payments, and those never answered, are drawn at this height.
const HIGHEST_DRAWN_MS: f64 = 9_999.0;

#[derive(clap::Args)]
pub struct ReportArgs {
    /// Files that `bench --out` wrote. Those with the same label, workload and nodes share a curve
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The folder for README.md and its charts
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

/// The results of one label and workload on one size of cluster.
struct Curve<'a> {
    results: Vec<(&'a Path, &'a Results)>,
    /// By rate.
    figures: Vec<Figures>,
}

struct ReportWriter<'a> {
    folder: &'a Path,
    text: String,
}

pub fn run(ReportArgs { files, out }: ReportArgs) -> Result<()> {
    let all: Vec<Results> = files.iter().map(|file| Results::read(file)).collect::<Result<_>>()?;
    let mut curves: BTreeMap<(String, usize), Curve> = BTreeMap::new();
    for (file, results) in files.iter().zip(&all) {
        let Setup { label, workload, nodes, .. } = &results.setup;
        let name = if label.is_empty() { workload.clone() } else { format!("{workload}, {label}") };
        let curve =
            curves.entry((name, *nodes)).or_insert(Curve { results: Vec::new(), figures: Vec::new() });
        curve.results.push((file, results));
        curve.figures.extend(results.figures());
        curve.figures.sort_by_key(|figures| figures.rate);
    }

    let path = out.join("README.md");
    let old = tollgate_durable::head(&path)?;
    ensure!(
        old.is_empty() || old.starts_with(HEADING),
        "{} is not a report; choose another --out",
        path.display()
    );
    fs::create_dir_all(&out).with_context(|| format!("cannot create {}", out.display()))?;
    let mut report = ReportWriter { folder: &out, text: HEADING.into() };
    report.capacities(&curves)?;
    for ((name, nodes), curve) in &curves {
        report.curve(&format!("{name}, {nodes} nodes"), curve)?;
    }
    fs::write(&path, report.text)?;
    println!("Wrote {}.", path.display());
    Ok(())
}

impl Curve<'_> {
    /// The run at the highest rate at which every run held.
    fn capacity(&self) -> Option<&Figures> {
        self.figures.chunk_by(|a, b| a.rate == b.rate).rfind(|runs| runs.iter().all(|run| run.held))?.first()
    }
}

impl ReportWriter<'_> {
    fn capacities(&mut self, curves: &BTreeMap<(String, usize), Curve>) -> Result<()> {
        self.text += "\n## Capacity\n\nThe highest rate tried at which every run kept p99 within 100 ms, with no growing backlog.\n\n";
        self.text += "| | nodes | payments/s | p99 | CPU µs a payment | packets a payment |\n|---|--:|--:|--:|--:|--:|\n";
        let mut lines: BTreeMap<String, Vec<(f64, f64)>> = BTreeMap::new();
        for ((name, nodes), curve) in curves {
            let Some(best) = curve.capacity() else { continue };
            let (cpu, packets) = (cell(best.server_cpu_us_per_payment, 1), cell(best.packets_per_payment, 2));
            let (rate, p99) = (whole(best.rate as f64), millis(best.p99_ms));
            writeln!(self.text, "| {name} | {nodes} | {rate} | {p99} | {cpu} | {packets} |")?;
            lines.entry(name.clone()).or_default().push((*nodes as f64, best.rate as f64));
        }
        let lines: Vec<_> = lines.into_iter().filter(|(_, points)| points.len() > 1).collect();
        if !lines.is_empty() {
            self.chart(Chart {
                title: "Scaling".into(),
                x: "nodes",
                x_is_logarithmic: true,
                y: "payments a second",
                lines,
            })?;
        }
        Ok(())
    }

    fn curve(&mut self, name: &str, curve: &Curve) -> Result<()> {
        writeln!(self.text, "\n## {name}\n")?;
        for (file, results) in &curve.results {
            let Setup { coins, commit, machine, reference_verify_us, parts, .. } = &results.setup;
            let (file, coins) = (file.file_name().unwrap_or_default().display(), whole(*coins as f64));
            write!(
                self.text,
                "- `{file}`: commit {commit}, {coins} coins, {} violations. ",
                results.violations()
            )?;
            write!(
                self.text,
                "Load from {} × {} cores of {}, ",
                parts.len(),
                machine.cores,
                machine.processor
            )?;
            writeln!(self.text, "where the reference check takes {reference_verify_us:.1} µs.")?;
        }
        self.text += "\n| offered/s | seconds | accepted/s | p50 | p99 | p99.9 | CPU µs a payment | memory bytes a coin | held |\n";
        self.text += "|--:|--:|--:|--:|--:|--:|--:|--:|---|\n";
        for run in &curve.figures {
            let [rate, accepted] = [run.rate as f64, run.accepted_per_s].map(whole);
            let [p50, p99, p999] = [run.p50_ms, run.p99_ms, run.p999_ms].map(millis);
            let (cpu, memory) = (cell(run.server_cpu_us_per_payment, 1), cell(run.memory_bytes_per_coin, 0));
            let (seconds, held) = (run.seconds, if run.held { "yes" } else { "no" });
            writeln!(
                self.text,
                "| {rate} | {seconds} | {accepted} | {p50} | {p99} | {p999} | {cpu} | {memory} | {held} |"
            )?;
        }

        if curve.figures.len() > 1 {
            let points = |ms: fn(&Figures) -> f64| {
                curve.figures.iter().map(|run| (run.rate as f64, ms(run))).collect()
            };
            let (p50, p99) = (points(|run| run.p50_ms), points(|run| run.p99_ms));
            self.latency_chart(
                format!("Latency against load: {name}"),
                "payments a second offered",
                p50,
                p99,
            )?;
        }
        let runs = curve.results.iter().flat_map(|(_, results)| &results.runs);
        let longest = runs
            .filter(|run| run.tally.seconds.len() >= LONG_RUN_S)
            .max_by_key(|run| run.tally.seconds.len());
        longest.map_or(Ok(()), |run| self.over_time(name, run))
    }

    fn over_time(&mut self, name: &str, run: &Measurement) -> Result<()> {
        let series = run.series();
        let points = |ms: Vec<f64>| (0..).map(f64::from).zip(ms).collect();
        let title = format!("{} a second: {name}", whole(run.rate as f64));
        self.latency_chart(title, "seconds", points(series.p50_ms), points(series.p99_ms))
    }

    fn latency_chart(
        &mut self,
        title: String,
        x: &'static str,
        p50: Vec<(f64, f64)>,
        p99: Vec<(f64, f64)>,
    ) -> Result<()> {
        let line = |name: &str, points: Vec<(f64, f64)>| {
            (name.to_owned(), points.into_iter().map(|(x, ms)| (x, ms.min(HIGHEST_DRAWN_MS))).collect())
        };
        self.chart(Chart {
            title,
            x,
            x_is_logarithmic: false,
            y: "ms",
            lines: vec![line("p50", p50), line("p99", p99)],
        })
    }

    fn chart(&mut self, chart: Chart) -> Result<()> {
        let words =
            chart.title.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty());
        let file = Vec::from_iter(words).join("-").to_lowercase() + ".svg";
        chart.write(&self.folder.join(&file))?;
        Ok(writeln!(self.text, "\n![{}]({file})", chart.title)?)
    }
}

fn cell(figure: Option<f64>, decimals: usize) -> String {
    figure.map_or(String::new(), |figure| format!("{figure:.decimals$}"))
}
