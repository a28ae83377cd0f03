//! The memory in which files are encoded. That of large files is used again, since fresh pages cost more than encoding.

use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_durable::AlignedBytes;

/// The allocator uses smaller blocks again by itself.
const SMALLEST_KEPT_BYTES: usize = 2 << 20;
/// Enough for a usual segment. Larger ones come only while a backlog drains.
const KEPT_BYTES: usize = 13 << 20;

/// One is enough, since a node's shards take turns.
static SPARE: Mutex<Option<AlignedBytes>> = Mutex::new(None);

/// It becomes the spare when it is dropped, or the [`Bytes`] made from it are.
pub(crate) struct FileBuffer(pub AlignedBytes);

impl FileBuffer {
    pub fn with_capacity(bytes: usize) -> Self {
        if !(SMALLEST_KEPT_BYTES..=KEPT_BYTES).contains(&bytes) {
            return Self(AlignedBytes::with_capacity(bytes));
        }
        Self(SPARE.lock().take().unwrap_or_else(|| AlignedBytes::with_capacity(KEPT_BYTES)))
    }

    pub fn into_bytes(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for FileBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for FileBuffer {
    fn drop(&mut self) {
        if self.0.capacity() >> 20 == KEPT_BYTES >> 20 {
            self.0.remove_first(self.0.len());
            *SPARE.lock() = Some(std::mem::take(&mut self.0));
        }
    }
}
