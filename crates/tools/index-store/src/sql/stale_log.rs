//! Telling whether SQLite's log belongs to the file beside it.
//!
//! SQLite lays any log over any file. If a backup is copied over the file of an index that was killed, the log's few pages
//! would move the backup's cursors to the present, and every balance would be wrong for good.
//!
//! So each commit raises a count in the header, which is in page 1. The log's copies of that page then list the states that
//! the file may be in: the one before the log's first commit, and any that a checkpoint has copied since.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use rusqlite::Connection;

use crate::Misfit;

const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Stamp {
    /// SQLite's `user_version`.
    commits: u32,
    /// SQLite's `schema_version`. It tells a file from a copy that `VACUUM INTO` has laid out anew.
    schema: u32,
}

/// Call it before a process first writes, since a log's first commit must leave the schema as the file has it.
pub(super) fn begin_counting(connection: &Connection) -> Result<()> {
    let commit = || {
        connection.execute_batch("BEGIN IMMEDIATE")?;
        count_commit(connection)?;
        anyhow::Ok(connection.execute_batch("COMMIT")?)
    };
    // Every file of version 1.0.0 has a count of 0, so no log may follow on from that.
    if commits(connection)? == 0 {
        commit()?;
    }
    if commits(connection)? == 1 {
        let is_busy: bool = connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))?;
        ensure!(!is_busy, "another connection is using its log");
    }
    commit()
}

fn commits(connection: &Connection) -> Result<i32> {
    Ok(connection.query_row("PRAGMA user_version", [], |row| row.get(0))?)
}

/// Call it in each transaction that changes anything.
pub(super) fn count_commit(connection: &Connection) -> Result<()> {
    let count = commits(connection)?;
    Ok(connection.execute_batch(&format!("PRAGMA user_version = {}", count.wrapping_add(1)))?)
}

/// Call it before the process connects to the file, since closing a file drops SQLite's locks on it.
pub(super) fn refuse(path: &Path) -> Result<()> {
    let name = path.display();
    // Another process may start the log again during one look.
    ensure!(
        fits(path)? || fits(path)?,
        Misfit(format!(
            "{name}-wal is the log of another file, as after a backup is put back; \
             stop all that use it, and delete {name}-wal and {name}-shm"
        ))
    );
    Ok(())
}

fn fits(path: &Path) -> io::Result<bool> {
    let (Some(file), Some(log)) =
        (if_there(File::open(path))?, if_there(File::open(format!("{}-wal", path.display())))?)
    else {
        return Ok(true);
    };
    // SQLite itself discards the log of a file that is empty.
    let Some(own) = if_there(stamp_at(&file, 0))? else { return Ok(true) };
    let stamps = if_there(stamps_in(&log))?.unwrap_or_default();
    let next = Stamp { commits: own.commits.wrapping_add(1), ..own };
    // Other programs do not count their commits.
    Ok(stamps.first().is_none_or(|first| *first == next || first.commits == own.commits)
        || stamps.contains(&own))
}

fn stamps_in(log: &File) -> io::Result<Vec<Stamp>> {
    let [_, _, page_bytes, _, salt @ ..] = words::<6>(log, 0)?;
    let (frame_bytes, mut stamps) = (FRAME_HEADER_BYTES + u64::from(page_bytes), Vec::new());
    for frame in 0..log.metadata()?.len().saturating_sub(LOG_HEADER_BYTES) / frame_bytes {
        let offset = LOG_HEADER_BYTES + frame * frame_bytes;
        let [page, _, own_salt @ ..] = words::<4>(log, offset)?;
        // The rest is from before the log last started again.
        if own_salt != salt {
            break;
        }
        if page == 1 {
            stamps.push(stamp_at(log, offset + FRAME_HEADER_BYTES)?);
        }
    }
    Ok(stamps)
}

fn stamp_at(file: &File, header: u64) -> io::Result<Stamp> {
    let [schema, .., commits] = words::<6>(file, header + 40)?;
    Ok(Stamp { commits, schema })
}

fn words<const N: usize>(file: &File, offset: u64) -> io::Result<[u32; N]> {
    let mut bytes = [[0; 4]; N];
    file.read_exact_at(bytes.as_flattened_mut(), offset).map(|()| bytes.map(u32::from_be_bytes))
}

fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Ok(None),
        outcome => outcome.map(Some),
    }
}
