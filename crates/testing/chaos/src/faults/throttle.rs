//! A CPU quota that needs no privileges: the node is stopped and continued many times a second.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use tollgate_local::LocalNode;

const RUN_FOR: Duration = Duration::from_millis(1);
/// Far below an election timeout, so that the node is slow and never seems dead.
const LONGEST_STOP: Duration = Duration::from_millis(200);

/// The processor time that the node's threads have used.
pub fn cpu_time(node: &LocalNode) -> Result<Duration> {
    let threads = fs::read_dir(format!("/proc/{}/task", node.pid().context("the node is not running")?))?;
    let nanoseconds = threads.filter_map(|thread| {
        let times = fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?;
        times.split(' ').next()?.parse::<u64>().ok()
    });
    Ok(Duration::from_nanos(nanoseconds.sum()))
}

/// Blocks, and lets the node use only this many cores meanwhile. Each stop is in proportion to what the node has just
/// used, so a busy machine slows it no further.
pub fn throttle(node: &mut LocalNode, cores: f64, until: Instant) -> Result<()> {
    let mut paid_for = cpu_time(node)?;
    while Instant::now() < until {
        thread::sleep(RUN_FOR);
        let used = cpu_time(node)?;
        node.pause();
        thread::sleep(LONGEST_STOP.min(used.saturating_sub(paid_for).div_f64(cores.max(0.001))));
        node.resume();
        paid_for = used;
    }
    Ok(())
}
