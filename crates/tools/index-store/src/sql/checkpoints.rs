//! Copying SQLite's log into its file, while the writer goes on.
//!
//! Owners are random, so a checkpoint is a second or more of scattered writes. By default a commit makes it, and every
//! payment and webhook then waits. See `journal/decisions/index.md`.

use std::fs::File;
use std::mem::ManuallyDrop;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rusqlite::Connection;

use super::Connections;

/// 128 MiB, so that a page which changes often is copied seldom.
const LOG_PAGES: i64 = 32_768;
/// The log can only start again while nobody writes. The writer waits for this many pages, or more if it outruns the disk.
const LAST_PAGES: i64 = 1_024;
const MOST_PASSES: usize = 6;
const READERS_WITHIN: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(1);

struct Checkpointer {
    connection: Connection,
    /// Closing it would drop all of this process's locks on the file.
    file: Option<ManuallyDrop<File>>,
    writer: Weak<Connections<Connection>>,
}

/// Starts a thread, which looks at the log whenever it is told of a commit, and ends with the sender.
pub(super) fn start(connection: Connection, writer: &Arc<Connections<Connection>>) -> Result<SyncSender<()>> {
    connection.busy_timeout(READERS_WITHIN)?;
    let mut checkpointer = Checkpointer { connection, file: None, writer: Arc::downgrade(writer) };
    let (sender, commits) = sync_channel(1);
    std::thread::Builder::new().name("checkpoints".into()).spawn(move || {
        for () in commits {
            if let Err(error) = checkpointer.empty_if_long() {
                tracing::warn!("SQLite's log cannot start again yet: {error:#}");
                std::thread::sleep(RETRY_AFTER);
            }
        }
    })?;
    Ok(sender)
}

impl Checkpointer {
    fn empty_if_long(&mut self) -> Result<()> {
        let (pages, left) = self.checkpoint("NOOP")?;
        if pages < LOG_PAGES || left == 0 {
            return Ok(());
        }
        for _ in 0..MOST_PASSES {
            self.checkpoint("PASSIVE")?;
            self.sync()?;
            if self.checkpoint("NOOP")?.1 <= LAST_PAGES {
                break;
            }
        }
        let Some(writer) = self.writer.upgrade() else { return Ok(()) };
        let _turn = futures::executor::block_on(writer.turns.acquire())?;
        self.checkpoint("RESTART").map(drop)
    }

    /// Returns how many pages the log has, and how many of those have yet to be copied.
    fn checkpoint(&self, mode: &str) -> Result<(i64, i64)> {
        let (is_busy, pages, copied): (bool, i64, i64) =
            self.connection.query_row(&format!("PRAGMA wal_checkpoint({mode})"), [], |row| row.try_into())?;
        ensure!(!is_busy, "another connection is using it");
        Ok((pages, pages - copied))
    }

    /// SQLite itself syncs only once all is copied, which would leave the disk's work to the last pass.
    fn sync(&mut self) -> Result<()> {
        let file = match self.file.take() {
            Some(file) => file,
            None => ManuallyDrop::new(File::open(self.connection.path().context("it has no file")?)?),
        };
        Ok(self.file.insert(file).sync_data()?)
    }
}
