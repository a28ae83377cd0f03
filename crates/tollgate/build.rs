//! Gives the program its commit: that in the variable `TOLLGATE_COMMIT`, or else the checkout's.

use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok().filter(|it| it.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().to_owned())
}

fn main() {
    println!("cargo::rerun-if-env-changed=TOLLGATE_COMMIT");
    // This log grows whenever the checkout moves to another commit.
    let log = git(&["rev-parse", "--path-format=absolute", "--git-path", "logs/HEAD"]);
    log.iter().for_each(|log| println!("cargo::rerun-if-changed={log}"));
    let commit = std::env::var("TOLLGATE_COMMIT").ok().or_else(|| git(&["rev-parse", "--short=8", "HEAD"]));
    println!("cargo::rustc-env=TOLLGATE_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}
