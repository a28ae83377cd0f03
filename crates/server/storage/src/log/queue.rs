//! The jobs that wait for the log's thread.
//!
//! A sync costs CPU time whatever its size, and so does waking a thread. So jobs that are submitted during a [`LogHold`] wake it once,
//! when the hold ends. The queue has no bound of its own: replicas bound the jobs that they have in flight.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::{Condvar, Mutex};
use tollgate_multiraft::disk::LogWrite;

use crate::OnDone;

pub struct LogJob {
    pub sequence: u64,
    pub writes: Vec<LogWrite>,
    pub on_done: OnDone,
}

#[derive(Default)]
pub struct LogQueue {
    state: Mutex<QueueState>,
    has_work: Condvar,
}

#[derive(Default)]
struct QueueState {
    jobs: VecDeque<LogJob>,
    holds: usize,
    is_closed: bool,
}

/// Dropping it closes the queue.
#[derive(Default)]
pub struct LogSender(Arc<LogQueue>);

/// See [`Storage::hold_log`](crate::Storage::hold_log).
#[must_use]
pub struct LogHold<'a>(&'a LogQueue);

impl LogQueue {
    /// Waits for a job. `None` once the queue is closed and empty.
    pub fn next(&self) -> Option<LogJob> {
        let mut state = self.state.lock();
        self.has_work.wait_while(&mut state, |it| it.jobs.is_empty() && !it.is_closed);
        state.jobs.pop_front()
    }

    pub fn try_next(&self) -> Option<LogJob> {
        self.state.lock().jobs.pop_front()
    }
}

impl LogSender {
    pub fn queue(&self) -> Arc<LogQueue> {
        self.0.clone()
    }

    pub fn send(&self, job: LogJob) {
        let mut state = self.0.state.lock();
        state.jobs.push_back(job);
        if state.holds == 0 {
            self.0.has_work.notify_one();
        }
    }

    pub fn hold(&self) -> LogHold<'_> {
        self.0.state.lock().holds += 1;
        LogHold(&self.0)
    }
}

impl Drop for LogSender {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.has_work.notify_one();
    }
}

impl LogHold<'_> {
    pub fn jobs(&self) -> usize {
        self.0.state.lock().jobs.iter().flat_map(|it| &it.writes).filter(|it| matches!(it, LogWrite::Append(..))).count()
    }
}

impl Drop for LogHold<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.holds -= 1;
        if !state.jobs.is_empty() {
            self.0.has_work.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_that_never_ends_delays_no_other_holders_job() {
        let (sender, (taken, was_taken)) = (LogSender::default(), std::sync::mpsc::channel());
        let (queue, _stuck) = (sender.queue(), sender.hold());
        std::thread::spawn(move || {
            std::iter::from_fn(|| queue.next()).try_for_each(|it| taken.send(it.sequence))
        });
        for sequence in 0..100 {
            let hold = sender.hold();
            sender.send(LogJob { sequence, writes: Vec::new(), on_done: Arc::new(drop) });
            drop(hold);
            assert_eq!(was_taken.recv_timeout(std::time::Duration::from_secs(30)), Ok(sequence));
        }
    }
}
