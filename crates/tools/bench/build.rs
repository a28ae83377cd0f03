//! Tells `bench` which commit it was built from.

use std::process::Command;

fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").args(args).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().to_owned())
}

fn main() {
    let commit = git(&["rev-parse", "--short", "HEAD"]).unwrap_or("unknown".into());
    println!("cargo::rustc-env=TOLLGATE_COMMIT={commit}");
    let history_of_head = git(&["rev-parse", "--git-path", "logs/HEAD"]).unwrap_or("build.rs".into());
    println!("cargo::rerun-if-changed={history_of_head}");
}
