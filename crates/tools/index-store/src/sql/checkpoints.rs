//! Copying SQLite's log into its file, while the writer goes on.
//!
//! Owners are random, so a checkpoint is a second or more of scattered writes. By default a commit makes it, and every
//! payment and webhook then waits. See `journal/decisions/index.md`.

use std::fs::File;
use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::Connections;

/// 128 MiB, so that a page which changes often is copied seldom.
const LOG_PAGES: i64 = if cfg!(test) { 64 } else { 32_768 };
/// The log can only start again while nobody writes. The writer waits for this many pages, or more if it outruns the disk.
const LAST_PAGES: i64 = 1_024;
const MOST_PASSES: usize = 6;
const READERS_WITHIN: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Files fill at the same pace, so they take turns. Otherwise one's last pass, for which its writer waits, would share the disk
/// with the others' first.
static DISK: Mutex<()> = Mutex::new(());
/// A log grows while it waits for its turn.
const TURN_WITHIN: Duration = Duration::from_secs(10);

struct Checkpointer {
    connection: Connection,
    /// Closing it would drop all of this process's locks on the file.
    file: Option<ManuallyDrop<File>>,
    writer: Arc<Connections<Connection>>,
}

/// A thread, which looks at the log after each commit. Dropping this waits for its end.
pub(super) struct Checkpoints(Option<(SyncSender<()>, JoinHandle<()>)>);

impl Checkpoints {
    pub fn start(connection: Connection, writer: Arc<Connections<Connection>>) -> Result<Self> {
        connection.busy_timeout(READERS_WITHIN)?;
        let (mut checkpointer, (sender, commits)) =
            (Checkpointer { connection, file: None, writer }, sync_channel(1));
        let thread = std::thread::Builder::new().name("checkpoints".into()).spawn(move || {
            for () in commits {
                if let Err(error) = checkpointer.empty_if_long() {
                    tracing::warn!("SQLite's log cannot start again yet: {error:#}");
                    std::thread::sleep(RETRY_AFTER);
                }
            }
        })?;
        Ok(Self(Some((sender, thread))))
    }

    pub fn note_commit(&self) {
        let _told_already = self.0.as_ref().map(|(sender, _)| sender.try_send(()));
    }
}

impl Drop for Checkpoints {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}

impl Checkpointer {
    fn empty_if_long(&mut self) -> Result<()> {
        let (pages, left) = self.checkpoint("NOOP")?;
        if pages < LOG_PAGES || left == 0 {
            return Ok(());
        }
        let _disk = DISK.try_lock_for(TURN_WITHIN);
        for _ in 0..MOST_PASSES {
            self.checkpoint("PASSIVE")?;
            self.sync()?;
            if self.checkpoint("NOOP")?.1 <= LAST_PAGES {
                break;
            }
        }
        let _turn = futures::executor::block_on(self.writer.turns.acquire())?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sql::{Access, Pool, row};

    #[tokio::test(flavor = "multi_thread")]
    async fn the_log_starts_again_beside_a_writer_that_never_rests() {
        let folder = tempfile::tempdir().unwrap();
        let pool = Pool::new(folder.path().join("index").to_str().unwrap()).unwrap();
        // The log's header counts how often it has started again.
        let restarts = || {
            let mut header = [0; 16];
            std::io::Read::read_exact(&mut File::open(folder.path().join("index-wal")).unwrap(), &mut header)
                .unwrap();
            header[15]
        };
        let began = std::time::Instant::now();
        for count in 1u64.. {
            let mut transaction = pool.begin(Access::Write).await.unwrap();
            transaction.script("CREATE TABLE IF NOT EXISTS last (count)").await.unwrap();
            let before = transaction.run("DELETE FROM last RETURNING count", row![]).await.unwrap();
            assert_eq!(before.first().map_or(0, |row| row[0].number()), count - 1);
            transaction.insert("last", &[row![count]]).await.unwrap();
            // A slow disk then makes no huge log.
            tokio::time::sleep(Duration::from_millis(1)).await;
            transaction.commit().await.unwrap();
            if restarts() >= 3 {
                return;
            }
            assert!(began.elapsed() < Duration::from_secs(300), "the log only grows");
        }
    }
}
