//! The checks can fail. Run this through `plant-bugs.sh`.

use std::process::Command;

use serde_json::Value;
use tollgate_probe::Bug;

fn simulate(bug: Option<&str>, seeds: &str) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate-sim"));
    command
        .args(["--seeds", seeds, "--stop-after", "1", "--json"])
        .envs(bug.map(|bug| ("TOLLGATE_PLANT", bug)));
    let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
    serde_json::from_str(output.lines().last().unwrap()).unwrap()
}

#[test]
fn every_planted_bug_is_caught() {
    for (bug, _) in Bug::ALL {
        let report = simulate(Some(bug), "0..10000");
        assert_ne!(report["violations"], 0, "{bug} was not caught");
        let (seed, what) = (&report["failures"][0]["seed"], report["failures"][0]["what"].as_str().unwrap());
        println!("{bug:<20} seed {seed}: {}", what.lines().next().unwrap());
        assert_eq!(simulate(None, &seed.to_string())["violations"], 0, "that seed fails without the bug too");
    }
}
