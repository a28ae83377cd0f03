//! Runs every scenario of hot coins and overload, briefly and under a light load. The aims for speed are not checked
//! here.

use std::{process::Command, sync::Mutex, thread};

const LIGHT: [&str; 8] = ["--seconds", "0", "--capacity", "600", "--hot-rate", "500", "--coins", "20000"];

/// Plays a scenario that must find no violation, and must report a figure above zero.
fn play((scenario, figure): (&str, &str)) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate-chaos"));
    let output = command.args(["--json", "--scenario", scenario]).args(LIGHT).output().unwrap();
    let (report, timeline) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{timeline}{report}");
    let report: serde_json::Value = serde_json::from_str(report.lines().last().unwrap()).unwrap();
    assert!(report[figure].as_f64() > Some(0.0), "{report}");
}

/// A scenario keeps about one core busy. Each gets eight, or the whole of a smaller machine.
#[test]
fn every_scenario_keeps_the_promises() {
    let scenarios = [
        ("storm", "claims_log_requests"),
        ("sweep-rivals", "rivals_per_s"),
        ("sweep-chain", "chain_links_per_s"),
        ("sweep-fan-in", "gathered_per_s"),
        ("sweep-siblings", "siblings_per_s"),
        ("early-children", "early_payments"),
        ("conflict-rings", "ring_winners"),
        ("starvation", "valid_spends"),
        ("overload", "accepted_to_capacity"),
        ("retry-storm", "accepted_to_capacity"),
        ("hostile-client", "limited_dust_coins_per_s"),
    ];
    let waiting = Mutex::new(scenarios.into_iter());
    let play_the_rest = || std::iter::from_fn(|| waiting.lock().unwrap().next_back()).for_each(play);
    let clusters = thread::available_parallelism().map_or(1, usize::from).div_ceil(8);
    thread::scope(|scope| (0..clusters).for_each(|_| _ = scope.spawn(play_the_rest)));
    // Its 15 nodes leave claims the least time to spare, so it has the machine to itself.
    play(("slow-survivor", "bystanders_share"));
}

/// The requests that were still open are accepted later, and must not pass for payments that nobody sent.
#[test]
fn a_load_that_runs_out_of_coins_reports_only_that() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate-chaos"));
    let too_few = ["--capacity", "6000", "--seconds", "2", "--coins", "40"];
    let output = command.args(["--json", "--scenario", "overload"]).args(too_few).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    let report: serde_json::Value = serde_json::from_str(report.lines().last().unwrap()).unwrap();
    std::fs::remove_dir_all(report["kept"].as_str().unwrap()).unwrap();
    let examples = report["examples"].as_array().unwrap();
    let is_about_coins = |example: &serde_json::Value| example.as_str().unwrap().contains("run out of coins");
    assert!(!examples.is_empty() && examples.iter().all(is_about_coins), "{report}");
}
