//! The log, which goes to standard error.

use std::io::IsTerminal;

use anyhow::{Context, Result};
use serde::Deserialize;
use tracing_subscriber::EnvFilter;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    Json,
}

/// `level` is a level, or a filter such as `info,tollgate_mesh=debug`.
pub fn start_logging(format: LogFormat, level: &str) -> Result<()> {
    // `raft-engine` logs every file that it opens, and warns that the unwritten end of the last one is
    // corrupt. `h2`, `hyper` and `rustls` log what any stranger can send, as often as it likes.
    let filter = format!("raft_engine=error,h2=off,hyper=off,rustls=off,{level}");
    let filter = EnvFilter::try_new(filter).context("bad setting `log_level`")?;
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    let logs = logs.log_internal_errors(false);
    match format {
        LogFormat::Text => logs.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
    Ok(())
}
