//! Which files a group's entries lie in, and how much of each they take.

use std::{collections::VecDeque, ops::Range};

/// Consecutive entries that were written to one file.
struct Extent {
    indexes: Range<u64>,
    file: u64,
    bytes: u64,
}

/// An estimate, good enough to choose what to purge. Nothing is lost if it is wrong.
#[derive(Default)]
pub struct LogUsage(VecDeque<Extent>);

impl LogUsage {
    pub fn add(&mut self, indexes: Range<u64>, file: u64, bytes: u64) {
        match self.0.back_mut() {
            _ if indexes.is_empty() => {}
            Some(last) if last.file == file => {
                last.indexes.end = indexes.end;
                last.bytes += bytes;
            }
            _ => self.0.push_back(Extent { indexes, file, bytes }),
        }
    }

    /// Forgets the entries outside `keep`, taking those of an extent to be equal in size.
    pub fn retain(&mut self, keep: Range<u64>) {
        self.0.retain_mut(|Extent { indexes, bytes, .. }| {
            let kept = indexes.start.max(keep.start)..indexes.end.min(keep.end);
            let share = kept.end.saturating_sub(kept.start) as f64 / (indexes.end - indexes.start) as f64;
            (*indexes, *bytes) = (kept, (*bytes as f64 * share) as u64);
            !indexes.is_empty()
        });
    }

    pub fn bytes(&self) -> u64 {
        self.by_file().map(|(_, bytes)| bytes).sum()
    }

    pub fn by_file(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter().map(|extent| (extent.file, extent.bytes))
    }
}
