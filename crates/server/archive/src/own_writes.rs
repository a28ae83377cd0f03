//! What a process remembers of its own writes to one bucket, so that it need not ask. Forgetting any of it only costs requests.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tollgate_archive_rules::{Coverage, ExpirySpan, StreamCursor};

/// Far more than a node has shards.
const MOST_REMEMBERED: usize = 4096;

#[derive(Default)]
pub(crate) struct OwnWrites(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    keeps_labels: bool,
    /// By shard, the position of the last segment that was sent.
    sent: BTreeMap<u32, u64>,
    /// By the start of its range, the last sealed file that was the first to cover any of its IDs.
    fresh: BTreeMap<u64, Coverage>,
}

impl OwnWrites {
    pub fn clear(&self) {
        *self.0.lock() = Remembered::default();
    }

    pub fn keeps_labels(&self) -> bool {
        self.0.lock().keeps_labels
    }

    pub fn set_keeps_labels(&self, keeps_labels: bool) {
        self.0.lock().keeps_labels = keeps_labels;
    }

    /// Returns whether this segment has been sent before.
    pub fn note_sent(&self, start: &StreamCursor) -> bool {
        insert(&mut self.0.lock().sent, start.shard(), start.position) == Some(start.position)
    }

    pub fn note_fresh(&self, coverage: Coverage) {
        insert(&mut self.0.lock().fresh, coverage.range.first, coverage);
    }

    /// Whether nobody else had sealed any of this range in the span before. Spans are sealed in order, so a rival that was
    /// ahead would have.
    pub fn follows_fresh(&self, coverage: Coverage) -> bool {
        let ExpirySpan { start, seconds } = coverage.span;
        let before =
            Coverage { span: ExpirySpan { start: start.wrapping_sub(seconds), seconds }, ..coverage };
        self.0.lock().fresh.get(&coverage.range.first) == Some(&before)
    }
}

fn insert<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: V) -> Option<V> {
    if map.len() >= MOST_REMEMBERED {
        map.clear();
    }
    map.insert(key, value)
}
