//! Counts what the HTTP library keeps of the bodies that routes have not read yet.
//!
//! The library does not say, and HTTP/2's windows are no bound on it: a frame of one byte takes a place in a table, and
//! keeps alive the whole buffer into which it was read. But all that it keeps has arrived since the slowest body last
//! had nothing waiting. So that is what a connection is charged, at its highest, since the table never shrinks.

use std::task::{Context, Poll};
use std::{collections::BTreeSet, pin::Pin, sync::Arc};

use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::memory::Charge;

/// A stream can send this much in a round trip, which is 34,000 ordinary payments a second at 50 ms.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 512 << 10;
/// About what the library needs to queue one frame.
const FRAME_OVERHEAD_BYTES: usize = 256;
const PREFACE_BYTES: usize = 24;

#[derive(Clone)]
pub(crate) struct Backlog(Arc<Mutex<BacklogState>>);

/// A position counts the bytes that the connection has received, and the overhead of their frames.
struct BacklogState {
    received: usize,
    /// The position at which the library's current poll began. It reads ahead before it hands over any request.
    poll_began: usize,
    /// For each unfinished body, the position before which it has nothing waiting, and its number.
    bodies: BTreeSet<(usize, u64)>,
    bodies_begun: u64,
    frames: FrameCounter,
    charge: Charge,
}

/// One unfinished body's place in the backlog.
pub(crate) struct BodyProgress {
    backlog: Backlog,
    key: (usize, u64),
    /// No more than a window can be waiting. So once that much has been read, nothing from before this position is.
    window_began: usize,
    read_of_window: usize,
    /// Made when the body first has to wait, which few do.
    drained: Option<Pin<Box<WaitForCancellationFutureOwned>>>,
}

impl Backlog {
    pub fn new(charge: Charge) -> Self {
        let frames = FrameCounter { skip: PREFACE_BYTES, length: 0, length_bytes: 0 };
        let bodies = BTreeSet::new();
        let state = BacklogState { received: 0, poll_began: 0, bodies, bodies_begun: 0, frames, charge };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn note_poll(&self) {
        let mut state = self.0.lock();
        state.poll_began = state.received;
    }

    /// Takes the bytes after decryption.
    pub fn note_received(&self, bytes: &[u8]) {
        let state = &mut *self.0.lock();
        state.received += bytes.len() + state.frames.count(bytes) * FRAME_OVERHEAD_BYTES;
        let oldest = state.bodies.first().map_or(state.poll_began, |body| body.0.min(state.poll_began));
        state.charge.grow_to(state.received - oldest);
    }

    pub fn begin_body(&self) -> BodyProgress {
        let mut state = self.0.lock();
        state.bodies_begun += 1;
        let key = (state.poll_began, state.bodies_begun);
        state.bodies.insert(key);
        BodyProgress {
            backlog: self.clone(),
            key,
            window_began: state.received,
            read_of_window: 0,
            drained: None,
        }
    }
}

impl BodyProgress {
    pub fn note_read(&mut self, bytes: usize) {
        self.read_of_window += bytes;
        if self.read_of_window >= STREAM_WINDOW_BYTES as usize {
            self.advance(Some(self.window_began));
        }
    }

    /// Call it when the body has nothing waiting. It is ready if no more will come, since the connection is being drained.
    pub fn poll_cut_off(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        self.advance(None);
        let token = || CancellationToken::clone(&self.backlog.0.lock().charge.memory().drained);
        self.drained.get_or_insert_with(|| Box::pin(token().cancelled_owned())).as_mut().poll(cx)
    }

    /// Moves to this position, or else to the present one.
    fn advance(&mut self, position: Option<usize>) {
        let mut state = self.backlog.0.lock();
        state.bodies.remove(&self.key);
        self.key.0 = position.unwrap_or(state.received);
        state.bodies.insert(self.key);
        (self.window_began, self.read_of_window) = (state.received, 0);
    }
}

impl Drop for BodyProgress {
    fn drop(&mut self) {
        self.backlog.0.lock().bodies.remove(&self.key);
    }
}

/// An HTTP/2 frame is a length in three bytes, six more bytes of header, and a payload of that length. Read in this way,
/// the text of HTTP/1 is a few very long frames, which does no harm.
struct FrameCounter {
    /// The bytes before the next that belongs to a length.
    skip: usize,
    length: usize,
    length_bytes: u8,
}

impl FrameCounter {
    fn count(&mut self, bytes: &[u8]) -> usize {
        let mut frames = 0;
        while let Some(&byte) = bytes.get(self.skip) {
            (self.length, self.length_bytes) = (self.length << 8 | usize::from(byte), self.length_bytes + 1);
            self.skip += 1;
            if self.length_bytes == 3 {
                self.skip += 6 + self.length;
                (self.length, self.length_bytes, frames) = (0, 0, frames + 1);
            }
        }
        self.skip -= bytes.len();
        frames
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::MemoryPool;

    #[test]
    fn frames_are_counted_however_the_bytes_are_divided() {
        let frame =
            |length: u16| [&[0][..], &length.to_be_bytes(), &vec![9; 6 + usize::from(length)]].concat();
        let bytes = [0, 1, 300, 0, 7].map(frame).concat();
        for size in 1..=bytes.len() {
            let mut counter = FrameCounter { skip: 0, length: 0, length_bytes: 0 };
            assert_eq!(bytes.chunks(size).map(|part| counter.count(part)).sum::<usize>(), 5);
        }
    }

    /// A stream under backpressure always has something waiting, and must not be charged for all that it has ever sent.
    #[test]
    fn a_body_that_is_always_a_window_behind_counts_for_a_few_windows() {
        let (window, part) = (STREAM_WINDOW_BYTES as usize, [1; 1024]);
        let member = MemoryPool::new(4 * window).open();
        let backlog = Backlog::new(member.memory.charge(0));
        let mut body = backlog.begin_body();
        let receive = || {
            backlog.note_poll();
            backlog.note_received(&part);
        };
        (0..window / part.len()).for_each(|_| receive());
        for _ in 0..20 * window / part.len() {
            body.note_read(part.len());
            receive();
        }
        assert!(!member.evicted.is_cancelled());
        (0..4 * window / part.len()).for_each(|_| receive());
        assert!(member.evicted.is_cancelled());
    }
}
