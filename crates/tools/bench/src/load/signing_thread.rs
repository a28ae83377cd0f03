//! A thread that makes and signs a driver's turns a little before they are due, so that the driver only sends.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use crossbeam_channel::{Receiver, bounded};
use hashbrown::HashSet;
use tollgate_payment::Expiry;

use super::generator::{PaymentGenerator, PlannedPayment};

/// Counting rivals and forgeries. It is under a millisecond's work, so a sender that shares the core soon has it back.
const PAYMENTS_PER_BATCH: usize = 64;
/// About 10 MB, and most of a second at a thread's usual rate, which outlasts a host's stalls.
const MOST_BATCHES: usize = 512;

/// Dropping it ends the thread.
pub(super) struct SigningThread {
    batches: Receiver<Vec<PlannedPayment>>,
    must_stop: Arc<AtomicBool>,
    thread: JoinHandle<PaymentGenerator>,
}

impl SigningThread {
    /// Signs a turn for each of the `expiries`, or until it is out of coins.
    pub fn start(
        mut generator: PaymentGenerator,
        expiries: impl Iterator<Item = Expiry> + Send + 'static,
    ) -> Self {
        let ((to_driver, batches), must_stop) = (bounded(MOST_BATCHES), Arc::new(AtomicBool::new(false)));
        let is_stopped = must_stop.clone();
        let thread = thread::spawn(move || {
            let (none, mut batch, mut payments) = (HashSet::new(), Vec::new(), 0);
            for expiry in expiries.take_while(|_| !is_stopped.load(Relaxed)) {
                // The driver finds out for itself that the coins have run out, when it has sent the turns before.
                let Ok(turn) = generator.next_turn(expiry, &none) else { break };
                payments += 1 + turn.company.as_ref().map_or(0, |it| it.rivals.len() + it.forgeries.len());
                batch.push(turn);
                if payments >= PAYMENTS_PER_BATCH {
                    payments = 0;
                    if to_driver.send(std::mem::take(&mut batch)).is_err() {
                        break;
                    }
                }
            }
            let _ = to_driver.send(batch);
            generator
        });
        Self { batches, must_stop, thread }
    }

    /// Waits for more turns. `None` once the thread has ended.
    pub fn next_batch(&self) -> Option<Vec<PlannedPayment>> {
        self.batches.iter().find(|batch| !batch.is_empty())
    }

    /// Returns the generator, and the turns that it made and that were not fetched.
    pub fn stop(self) -> (PaymentGenerator, Vec<PlannedPayment>) {
        self.must_stop.store(true, Relaxed);
        let unfetched = self.batches.iter().flatten().collect();
        (self.thread.join().unwrap_or_else(|panic| resume_unwind(panic)), unfetched)
    }
}
