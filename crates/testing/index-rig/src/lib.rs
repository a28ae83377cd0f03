//! What tests of the index need: its processes, PostgreSQL servers, and receivers of webhooks. All are real, and on loopback.

mod disk;
mod index;
mod postgres;
mod receiver;

use std::fs;
use std::time::Duration;

pub use disk::Disk;
pub use index::{IndexApi, IndexProcess, number};
pub use postgres::Postgres;
pub use receiver::{Behaviour, Receiver};

/// Those that the process's main thread has started.
fn children(pid: u32) -> Vec<u32> {
    let listed = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    listed.split_whitespace().filter_map(|it| it.parse().ok()).collect()
}

/// Of a process and its children, living or not.
fn cpu_time(pid: u32) -> Duration {
    let stat = procfs::process::Process::new(pid as i32).and_then(|it| it.stat());
    let ticks = stat.map_or(0, |it| it.utime + it.stime + (it.cutime + it.cstime) as u64);
    Duration::from_millis(ticks * 1000 / procfs::ticks_per_second())
        + children(pid).into_iter().map(cpu_time).sum::<Duration>()
}
