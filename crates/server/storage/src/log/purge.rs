//! Keeps the log small.
//!
//! Log files can be deleted only oldest first, and their live entries must first be copied to the engine's
//! *rewrite queue*. The engine's own policy waits for a fixed size and counts entries, so it either wastes
//! disk on a quiet node or copies gigabytes on a busy one. Our policy counts live bytes: it copies the few
//! that idle groups leave in a file, and waits for busy groups to drop theirs after a checkpoint.

use std::{collections::BTreeMap, fs::File, path::PathBuf};

use raft_engine::internals::{EventListener, FileBlockHandle, LogQueue};

use super::Engine;

/// A file is purged once no more than one part in this many is live.
const NEARLY_DEAD: u64 = 32;
/// Files are purged, however much must be copied, while the log is larger than this many times its live size
/// plus [`SPARE_FILES`] files.
const MAX_SPREAD: u64 = 4;
/// See [`MAX_SPREAD`].
const SPARE_FILES: u64 = 4;

#[derive(Debug, PartialEq, Eq)]
pub struct Purge {
    last_file: u64,
    pub copied_bytes: u64,
    /// The rewrite queue is purged too if it has more files than this.
    max_rewrite_files: u64,
}

impl Purge {
    /// Decides what to purge, if anything. `live` has the live bytes of each file, and the log has the files from
    /// `first` to `active`.
    pub fn plan(live: &BTreeMap<u64, u64>, (first, active): (u64, u64), file_bytes: u64) -> Option<Self> {
        let live_in = |file| live.get(&file).copied().unwrap_or(0);
        let live_files = live.values().sum::<u64>() / file_bytes;
        let is_due = |&file: &u64| {
            live_in(file) <= file_bytes / NEARLY_DEAD
                || active - file >= MAX_SPREAD * live_files + SPARE_FILES
        };
        let last_file = (first..active).take_while(is_due).last()?;
        let copied_bytes = (first..=last_file).map(live_in).sum();
        Some(Self { last_file, copied_bytes, max_rewrite_files: 2 * live_files + 2 })
    }

    /// Panics if the disk fails.
    pub fn run(&self, engine: &Engine) {
        // A deleted file keeps its space while it is open, so holding the files open lets us free them
        // gradually. A file that cannot be opened is freed at once, which is harmless.
        let paths = crate::dir::list(engine.path().as_ref()).unwrap_or_default();
        let files: Vec<File> = paths.iter().flat_map(File::open).collect();
        engine.purge_manager().must_rewrite_append_queue(Some(self.last_file), None);
        let (first, active) = engine.file_span(LogQueue::Rewrite);
        if active - first >= self.max_rewrite_files {
            engine.purge_manager().must_rewrite_rewrite_queue();
        }
        files.into_iter().for_each(crate::deleted::free_slowly);
    }
}

/// Syncs each write to the rewrite queue in this folder before the next begins.
///
/// The engine would make several writes and then sync once, but its recovery checks the entries of only the last. A power
/// cut could then leave a hole in an earlier one, whose broken entries would take the place of their sound older copies.
pub struct SyncRewrites(pub PathBuf);

impl EventListener for SyncRewrites {
    fn on_append_log_file(&self, written: FileBlockHandle) {
        if written.id.queue == LogQueue::Rewrite {
            let path = self.0.join(format!("{:016}.rewrite", written.id.seq));
            File::open(path).and_then(|file| file.sync_data()).expect("cannot sync the rewrite queue");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last file to purge, given how many of each one's 100 bytes are live.
    fn last_purged(live: &[u64]) -> Option<u64> {
        let span = (1, live.len() as u64);
        Purge::plan(&(1..).zip(live.iter().copied()).collect(), span, 100).map(|purge| purge.last_file)
    }

    #[test]
    fn idle_groups_are_copied_and_busy_ones_awaited() {
        assert_eq!(last_purged(&[1, 0, 2, 50, 0, 100]), Some(3));
        assert_eq!(last_purged(&[50, 50, 50, 50, 100, 100]), None);
        assert_eq!(last_purged(&[0]), None);
    }

    #[test]
    fn a_group_that_falls_silent_pins_only_so_much() {
        assert_eq!(last_purged(&[50, 0, 0, 0]), None);
        assert_eq!(last_purged(&[50, 0, 0, 0, 0]), Some(4));
    }
}
