//! The process and its machine: what it uses, what it may use, and how it ends when it must.

mod build;
pub mod limits;
mod log_queue;
mod logging;
mod parallel;
mod parent;
mod priority;
mod stopwatch;

use std::panic::{self, AssertUnwindSafe};
use std::time::{Duration, SystemTime};
use std::{fmt::Display, thread};

use procfs::process::Process;
use rustix::time::{ClockId, clock_gettime};
use tollgate_topology::Timestamp;

pub use self::build::{Build, note_required_format, offered_formats};
pub use self::limits::allow_many_files;
pub use self::logging::{LogFormat, dropped_log_lines, finish, start_logging};
pub use self::parallel::map_in_parallel;
pub use self::parent::end_with_parent;
pub use self::priority::{
    go_after_payments, go_before_other_threads, set_lane_priority, yield_to_other_threads,
};
pub use self::stopwatch::Stopwatch;

/// The exit status of a superseded process. A supervisor should not restart it, or the two processes would
/// supersede each other in turn.
const SUPERSEDED: i32 = 3;

pub fn wall_clock() -> Timestamp {
    Timestamp::ZERO + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Exits because another process has started as this node.
pub fn exit_superseded(evidence: impl Display) -> ! {
    tracing::error!(
        "this node is out of service: another process has started as this node, from a copy of its data, and has \
         superseded this one ({evidence}). This disk is now out of date: start it again \
         only if the other process is gone"
    );
    logging::exit(SUPERSEDED)
}

/// Ends the process at once. Whatever was acknowledged is on disk, so there is nothing to tidy.
pub fn die(reason: impl Display) -> ! {
    tracing::error!("this node is out of service: {reason}");
    logging::exit(1)
}

/// Starts a thread that the node cannot do without.
pub fn spawn(name: String, work: impl FnOnce() + Send + 'static) {
    let thread = thread::Builder::new().name(name.clone()).spawn(move || {
        let _ = panic::catch_unwind(AssertUnwindSafe(work));
        die(format_args!("its thread {name} has ended"))
    });
    thread.unwrap_or_else(|error| die(format_args!("cannot start a thread: {error}")));
}

/// Makes a panic in a task end the process, where tokio would carry on without the task. `runtimes` are the names of
/// tokio's threads. Other threads unwind first, so that storage can report the cause.
pub fn die_with_any_task(runtimes: &'static [&'static str]) {
    panic::set_hook(Box::new(|panic| {
        tracing::error!(backtrace = %std::backtrace::Backtrace::capture(), "{panic}");
        if thread::current().name().is_some_and(|name| runtimes.contains(&name)) {
            die("a task has panicked");
        }
    }));
}

pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Zero if unknown.
pub fn resident_bytes() -> u64 {
    Process::myself()
        .and_then(|process| process.statm())
        .map_or(0, |pages| pages.resident * procfs::page_size())
}
