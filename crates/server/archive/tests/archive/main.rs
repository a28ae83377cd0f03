//! The archive against a directory and against a real S3 server.

mod directories;
mod duckdb;
mod ended_epochs;
mod faults;
mod follow;
mod ids;
mod listings;
mod lockers;
mod memory;
mod mirrors;
mod programs;
mod recent;
mod requests;
mod rotten_files;
mod scrub;
mod slow_stores;
mod streams;
mod support;
mod tails;
mod unmounts;

#[test]
fn the_outside_programs_are_installed() {
    programs::run(std::process::Command::new(&*programs::S3_SERVER).arg("--version"));
    programs::run(std::process::Command::new(&*programs::DUCKDB_PYTHON).args(["-c", "import duckdb"]));
}
