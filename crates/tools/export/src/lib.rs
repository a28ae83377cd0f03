//! The ledger's unspent coins, computed from the archive alone. The archive's `FORMAT.md` gives the files.
//!
//! Each payment becomes a row for every coin that it makes or spends. Rows are sorted by coin into *runs*. Merging
//! all runs brings each spend next to its coin, and what is left over is an *export*.
//!
//! Invariants:
//! 1. A manifest's runs hold exactly the ledger at its time, which no stream's watermark is below.
//! 2. A file of coins has a name of its own, and is written before any manifest that names it. So whoever writes a
//!    manifest writes a true one, however many workers race or are killed.
//! 3. Everything can be made again from the streams. A lost file costs time, and never changes a result.

mod audit;
mod changes;
mod error;
mod exporter;
mod issuers;
mod job;
mod manifest;
mod merge;
mod payments;
mod run;
mod source;
mod stores;
mod tidy;
mod unspent;
mod walk;

use futures::{FutureExt, future::RemoteHandle};

pub use audit::{audit_books, audit_history};
pub use error::{Error, Result, Violation};
pub use exporter::{Exporter, Worker};
pub use manifest::{Books, Highest, Tally, Totals};
pub use payments::StreamEnd;
pub use source::Source;
pub use unspent::{Coins, Unspent};

/// What bounds the memory. The defaults need less than 4 GiB.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// How many sorts or merges go on at once.
    pub tasks: usize,
    /// The rows that a task sorts at a time, or reads ahead for a merge.
    pub buffer_bytes: usize,
    pub file_rows: usize,
    /// The most runs that one merge reads. At least 2.
    pub runs: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { tasks: 4, buffer_bytes: 256 << 20, file_rows: 1 << 19, runs: 1024 }
    }
}

/// A timestamp as text, for people.
pub fn show_time(unix_micros: u64) -> String {
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_micros(unix_micros);
    humantime::format_rfc3339_micros(time).to_string()
}

/// Starts a task, which ends if its handle is dropped.
fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> RemoteHandle<T> {
    let (task, handle) = task.remote_handle();
    tokio::spawn(task);
    handle
}
