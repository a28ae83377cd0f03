//! The Raft logs of all groups, in one `raft-engine`.
//!
//! The engine is trusted with bytes, but not with saying what exists. After a restart it may bring back
//! entries that were dropped, and it does not notice a lost file. So each write also stores, atomically:
//!
//! - an [`Outline`] of each group that it touches: its state, and which entries it has;
//! - the roster of groups, if that changed;
//! - a digest of all outlines, which holds only if every group is as it was at one and the same write.
//!
//! A group lives in one of the engine's *regions*, and gets a fresh one after it is cleared. A region's
//! number is never reused, so a purge that is copying the old log cannot mix it into the new one.

mod purge;
mod usage;
mod writer;

use std::{collections::BTreeMap, io::ErrorKind, ops::Range, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use raft_engine::{Config, Engine, Error, MessageExt, ReadableSize, RecoveryMode};
use tollgate_replica::disk::{Corrupt, Entry, Stored};
use tollgate_topology::GroupId;
pub use writer::{LogJob, LogWriter};

use crate::{
    alarm::catch_panic,
    failure::{At, Failure, FailureKind, Result},
};

/// The region that holds the roster and the digest.
const HEAD: u64 = 0;
const ROSTER: &[u8] = b"roster";
const DIGEST: &[u8] = b"digest";
/// The key of the outline, in each group's region.
const OUTLINE: &[u8] = b"outline";

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Roster {
    regions: BTreeMap<GroupId, u64>,
    last_region: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Outline {
    state: Option<Vec<u8>>,
    indexes: Range<u64>,
    /// Roughly the size of those entries.
    bytes: u64,
}

/// What one encoded outline adds to the digest, by XOR.
fn digest_of(region: u64, outline: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(region as u32);
    hasher.update(outline);
    // CRCs are linear: without the product, like changes to two outlines would cancel out.
    (u64::from(hasher.finalize()).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

struct RaftEntry;

impl MessageExt for RaftEntry {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

/// The reading side of the log.
pub struct Log {
    engine: Engine,
    /// As of the last finished write.
    roster: RwLock<Roster>,
}

impl Log {
    pub fn open(dir: &Path, file_bytes: u64, is_new: bool) -> Result<(Self, LogWriter)> {
        let config = Config {
            dir: dir
                .to_str()
                .ok_or_else(|| Failure::new(FailureKind::Io, "the path is not UTF-8"))
                .at(dir)?
                .into(),
            recovery_mode: RecoveryMode::TolerateTailCorruption,
            recovery_threads: 1,
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(file_bytes),
            enable_log_recycle: false,
            ..Config::default()
        };
        #[cfg(target_os = "linux")]
        drop_cached_tails(dir)?;
        catch_panic(|| {
            let engine = Engine::open(config)?;
            let roster = load(&engine, HEAD, ROSTER)?.unwrap_or_default();
            let log = Self { engine, roster: RwLock::new(roster) };
            let writer = LogWriter::recover(&log, is_new)?;
            Ok((log, writer))
        })
        .at(dir)
    }

    /// The groups that have a state, without their checkpoints.
    pub fn stored(&self) -> std::result::Result<Vec<Stored>, Corrupt> {
        let mut stored = Vec::new();
        for (&group, &region) in &self.roster.read().regions {
            if let Some(Outline { state: Some(state), indexes, .. }) = load(&self.engine, region, OUTLINE)? {
                stored.push(Stored { group, state, last_index: indexes.last(), checkpoint: None });
            }
        }
        Ok(stored)
    }

    pub fn entries(&self, group: GroupId, indexes: Range<u64>, max_bytes: usize) -> Result<Vec<Entry>> {
        let region = self.roster.read().regions.get(&group).copied();
        let region = region.unwrap_or_else(|| panic!("group {group} has no log"));
        let fetch = || {
            let (mut entries, limit) = (Vec::new(), Some(max_bytes));
            self.engine.fetch_entries_to::<RaftEntry>(
                region,
                indexes.start,
                indexes.end,
                limit,
                &mut entries,
            )?;
            Ok::<_, Error>(entries)
        };
        // A purge may move an entry and delete its file between the engine's look-up and its read.
        match fetch().or_else(|_| fetch()) {
            Err(Error::EntryCompacted | Error::EntryNotFound) => {
                panic!("group {group} has no entries {indexes:?}")
            }
            entries => entries.at(self.engine.path().as_ref()),
        }
    }
}

/// After a failed sync, Linux goes on showing the writes that it lost, and takes them for written. Recovery must
/// not build on those, so it reads the newest file of each of the engine's queues from the disk itself.
#[cfg(target_os = "linux")]
fn drop_cached_tails(dir: &Path) -> Result<()> {
    let files = if dir.is_dir() { crate::dir::list(dir)? } else { Vec::new() };
    let newest = |queue| files.iter().filter(|path| path.extension().is_some_and(|it| it == queue)).max();
    for path in ["raftlog", "rewrite"].into_iter().filter_map(newest) {
        rustix::fs::fadvise(std::fs::File::open(path).at(path)?, 0, None, rustix::fs::Advice::DontNeed)
            .map_err(std::io::Error::from)
            .at(path)?;
    }
    Ok(())
}

fn load<T: BorshDeserialize>(
    engine: &Engine,
    region: u64,
    key: &[u8],
) -> std::result::Result<Option<T>, Corrupt> {
    let value = engine.get(region, key).map(|bytes| borsh::from_slice(&bytes));
    value.transpose().map_err(|error| Corrupt(format!("a record of the log does not parse: {error}")))
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            // The engine takes a bad last write of any file for a torn one, and then fails to cut it off
            // because it opened the older files read-only.
            Error::Io(error)
                if error.kind() == ErrorKind::InvalidInput && error.to_string() == "ftruncate" =>
            {
                Self::corrupt("the last write of an older file fails its checksum")
            }
            Error::Io(error) => error.into(),
            Error::TryAgain(_) => Self::new(FailureKind::Full, "no room for the log"),
            Error::Corruption(_) | Error::Codec(_) | Error::Protobuf(_) => Self::corrupt(error),
            // We never compress, but the flag that says so is outside the checksums.
            Error::Other(_) if error.to_string().contains("ompress") => Self::corrupt(error),
            _ => Self::new(FailureKind::Io, error),
        }
    }
}
