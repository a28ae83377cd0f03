//! Frees the space of deleted files gradually.
//!
//! A checkpoint lets a node delete hundreds of megabytes of log, history and older checkpoints at once. A disk that
//! discards all that in one go delays the log's syncs. A deleted file keeps its space while it is open, so one thread
//! holds such files and lets go of them in steps. Errors do no harm: closing a file frees the rest.

use std::{
    collections::VecDeque,
    fs::File,
    os::unix::fs::MetadataExt,
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, Sender};

/// Smaller files are freed at once, and so is any file for which the queue has no room.
const SMALLEST_BYTES: u64 = 1 << 20;
const MAX_WAITING_FILES: usize = 256;
const STEP_BYTES: u64 = 2 << 20;
/// A step may hold up the whole disk, so the thread then rests for this many times as long.
const REST_PER_WORK: u32 = 16;
const LEAST_BYTES_PER_S: u64 = 16_000_000;
/// The disk may be short of room, so the pace is always enough to free all that waits within this time.
const LONGEST_BACKLOG_S: u64 = 30;

static WAITING: LazyLock<Sender<(File, u64)>> = LazyLock::new(|| {
    let (sender, files) = crossbeam_channel::bounded(MAX_WAITING_FILES);
    let _ = thread::Builder::new().name("free".into()).spawn(move || serve(&files));
    sender
});

/// The file's size, if it has been deleted and is worth freeing slowly.
pub fn bytes_to_free(file: &File) -> Option<u64> {
    file.metadata().ok().filter(|it| it.nlink() == 0 && it.len() >= SMALLEST_BYTES).map(|it| it.len())
}

/// A writable file is shortened step by step. So its name must be durably gone, or a power cut could bring it back
/// on a shortened file. A read-only file goes in one step.
pub fn free_slowly(file: File) {
    if let Some(bytes) = bytes_to_free(&file) {
        let _ = WAITING.try_send((file, bytes));
    }
}

fn serve(files: &Receiver<(File, u64)>) {
    let mut held = VecDeque::new();
    while let Some((file, bytes)) = held.pop_front().or_else(|| files.recv().ok()) {
        held.extend(files.try_iter().take(MAX_WAITING_FILES.saturating_sub(held.len())));
        let backlog = bytes + held.iter().map(|(_, bytes)| bytes).sum::<u64>();
        let began = Instant::now();
        let freed = if bytes > STEP_BYTES && file.set_len(bytes - STEP_BYTES).is_ok() {
            held.push_front((file, bytes - STEP_BYTES));
            STEP_BYTES
        } else {
            drop(file);
            bytes
        };
        let bytes_per_s = LEAST_BYTES_PER_S.max(backlog / LONGEST_BACKLOG_S);
        let longest_rest = Duration::from_secs_f64(freed as f64 / bytes_per_s as f64);
        thread::sleep(longest_rest.min(REST_PER_WORK * began.elapsed()));
    }
}
