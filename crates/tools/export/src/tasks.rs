//! The tasks that sort and merge, and their limits.

use futures::{FutureExt, future::RemoteHandle};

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

/// Starts a task, which ends if its handle is dropped.
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> RemoteHandle<T> {
    let (task, handle) = task.remote_handle();
    tokio::spawn(task);
    handle
}
