//! The log, which goes to standard error through a [queue](LogQueue).

use std::{io::IsTerminal, sync::OnceLock, time::Duration};

use anyhow::{Context, Result};
use serde::Deserialize;
use tracing_subscriber::EnvFilter;

use crate::log_queue::LogQueue;

/// How long an exit waits for the last lines. The other threads run meanwhile, so it is short.
const DRAIN_WITHIN: Duration = Duration::from_millis(500);

static QUEUE: OnceLock<LogQueue> = OnceLock::new();

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    Json,
}

/// `level` is a level, or a filter such as `info,tollgate_mesh=debug`.
pub fn start_logging(format: LogFormat, level: &str) -> Result<()> {
    // `h2`, `hyper` and `rustls` log what any stranger can send, as often as it likes.
    let filter = format!("h2=off,hyper=off,rustls=off,{level}");
    let filter = EnvFilter::try_new(filter).context("bad setting `log_level`")?;
    let queue = LogQueue::start(std::io::stderr()).context("cannot start a thread")?;
    let queue = QUEUE.get_or_init(|| queue);
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || queue);
    let logs = logs.log_internal_errors(false);
    match format {
        LogFormat::Text => logs.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
    Ok(())
}

/// How many lines standard error has not taken.
pub fn dropped_log_lines() -> u64 {
    QUEUE.get().map_or(0, LogQueue::dropped_lines)
}

/// Ends a server's process as `main` would. Returning from `main` would lose the log's last lines, and printing the error
/// there could block.
pub fn finish(outcome: Result<()>) -> ! {
    match (&outcome, QUEUE.get()) {
        (Ok(()), _) => {}
        (Err(error), Some(queue)) => queue.push(format!("error: {error:#}\n").as_bytes()),
        (Err(error), None) => eprintln!("error: {error:#}"),
    }
    exit(outcome.is_err().into())
}

pub(crate) fn exit(status: i32) -> ! {
    QUEUE.get().inspect(|queue| queue.close(DRAIN_WITHIN));
    std::process::exit(status)
}
