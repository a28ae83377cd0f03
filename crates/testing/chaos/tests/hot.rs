//! Runs every scenario of hot coins and overload, briefly and under a light load. The aims for speed are not checked
//! here.

use std::process::Command;
use std::sync::Mutex;

const LIGHT: [&str; 8] = ["--seconds", "0", "--capacity", "600", "--hot-rate", "500", "--coins", "20000"];

/// Plays a scenario that must find no violation, and must report a figure above zero.
fn play(scenario: &str, figure: &str) {
    // `cargo test` plays one at a time. In `scripts/test`, each has a process of its own and a weight.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate-chaos"));
    let output = command.args(["--json", "--scenario", scenario]).args(LIGHT).output().unwrap();
    let (report, timeline) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{timeline}{report}");
    let report: serde_json::Value = serde_json::from_str(report.lines().last().unwrap()).unwrap();
    assert!(report[figure].as_f64() > Some(0.0), "{report}");
}

macro_rules! scenarios {
    ($($name:ident: $figure:literal,)*) => {$(
        #[test]
        fn $name() {
            play(&stringify!($name).replace('_', "-"), $figure);
        }
    )*};
}

scenarios! {
    storm: "claims_log_requests",
    sweep_rivals: "rivals_per_s",
    sweep_chain: "chain_links_per_s",
    sweep_fan_in: "gathered_per_s",
    sweep_siblings: "siblings_per_s",
    early_children: "early_payments",
    conflict_rings: "ring_winners",
    starvation: "valid_spends",
    overload: "accepted_to_capacity",
    retry_storm: "accepted_to_capacity",
    polls: "resends",
    forger: "forgeries",
    hostile_client: "limited_dust_coins_per_s",
    slow_survivor: "bystanders_share",
    zone_at_peak: "zone_slowest_s",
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
