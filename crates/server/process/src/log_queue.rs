//! A bounded queue in front of the log's destination, so that no thread which logs ever waits for the log's reader.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

/// Some thousands of lines. A line that finds this much waiting is dropped.
const MAX_WAITING_BYTES: usize = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct LogQueue {
    lines: mpsc::Sender<Vec<u8>>,
    counts: Arc<Counts>,
    is_closed: AtomicBool,
}

#[derive(Default)]
struct Counts {
    waiting_bytes: AtomicUsize,
    dropped_lines: AtomicU64,
}

impl LogQueue {
    /// Starts the thread that writes to `destination`.
    pub fn start(destination: impl Write + Send + 'static) -> io::Result<Self> {
        let ((lines, queued), counts) = (mpsc::channel(), Arc::new(Counts::default()));
        let queue = Self { lines, counts: counts.clone(), is_closed: false.into() };
        thread::Builder::new()
            .name("stderr".into())
            .spawn(move || write_out(queued, destination, &counts))?;
        Ok(queue)
    }

    pub fn push(&self, line: &[u8]) {
        if self.is_closed.load(SeqCst) || self.counts.waiting_bytes.load(SeqCst) >= MAX_WAITING_BYTES {
            self.counts.dropped_lines.fetch_add(1, SeqCst);
        } else {
            self.counts.waiting_bytes.fetch_add(line.len(), SeqCst);
            _ = self.lines.send(line.into());
        }
    }

    pub fn dropped_lines(&self) -> u64 {
        self.counts.dropped_lines.load(SeqCst)
    }

    /// Takes no more lines, so that the reason for an exit stays the last. Waits for up to `limit` until all are written.
    pub fn close(&self, limit: Duration) {
        self.is_closed.store(true, SeqCst);
        let began = Instant::now();
        while self.counts.waiting_bytes.load(SeqCst) > 0 && began.elapsed() < limit {
            thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Each write must be a whole line, as those of `tracing_subscriber` are.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_out(lines: mpsc::Receiver<Vec<u8>>, mut destination: impl Write, counts: &Counts) {
    let mut reported = 0;
    for line in lines {
        let is_written = destination.write_all(&line).is_ok();
        let dropped = counts.dropped_lines.fetch_add((!is_written).into(), SeqCst);
        let was_last = counts.waiting_bytes.fetch_sub(line.len(), SeqCst) == line.len();
        if is_written && was_last && dropped > reported {
            tracing::warn!("the log lacks {} lines, which standard error did not take", dropped - reported);
            reported = dropped;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_stalls_loses_whole_lines_and_holds_up_nobody() {
        const LINES: usize = 5000;
        let (reader, writer) = io::pipe().unwrap();
        let (queue, line) = (LogQueue::start(writer).unwrap(), "x".repeat(999) + "\n");
        (0..LINES).for_each(|_| queue.push(line.as_bytes()));
        queue.close(POLL_INTERVAL);
        let dropped = queue.dropped_lines() as usize;
        assert!(dropped > 0 && (LINES - dropped) * line.len() >= MAX_WAITING_BYTES, "{dropped}");

        queue.push(b"late\n");
        drop(queue);
        assert!(io::read_to_string(reader).unwrap() == line.repeat(LINES - dropped));
    }
}
