//! A node's leave to drop records into its stores, which lasts only while others [confirm](crate::sharing) that they use the same.
//!
//! A node that is cut off or paused may have missed a move of the archive. What it reads from the old stores is still true, but
//! what it wrote there would be lost.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_archive::Error;

/// It covers the pause between two checks of a store, and the waits for a silent panel and for the directory.
const TERM: Duration = Duration::from_secs(25);

pub(crate) struct WriteLease {
    /// For each store, when the others were asked, unless they have since failed to confirm it.
    asked: Mutex<Vec<Option<Instant>>>,
    /// For each store, how long this node last took to leave a probe there.
    slowness: Mutex<Vec<Duration>>,
}

impl WriteLease {
    pub fn new(stores: usize) -> Self {
        Self { asked: Mutex::new(vec![None; stores]), slowness: Mutex::new(vec![Duration::ZERO; stores]) }
    }

    pub fn slowness(&self, store: usize) -> Duration {
        self.slowness.lock()[store]
    }

    pub fn set_slowness(&self, store: usize, slowness: Duration) {
        self.slowness.lock()[store] = slowness;
    }

    pub fn renew(&self, store: usize, asked: Instant) {
        self.asked.lock()[store] = Some(asked);
    }

    pub fn end(&self, store: usize) {
        self.asked.lock()[store] = None;
    }

    /// The outcome of work on the stores, if the lease holds both before and after it.
    pub async fn covering<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        self.check()?;
        let outcome = work.await?;
        self.check().map(|()| outcome)
    }

    fn check(&self) -> Result<(), Error> {
        // From one question to the next answer, a probe is sought, another is left, and that one is sought.
        let term = |store| TERM + 3 * self.slowness(store);
        let holds = self
            .asked
            .lock()
            .iter()
            .zip(0..)
            .all(|(asked, store)| asked.is_some_and(|it| it.elapsed() < term(store)));
        if holds { Ok(()) } else { Err(Error::Untrusted) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_write_does_not_count_if_the_node_was_paused_for_longer_than_the_term() {
        let lease = WriteLease::new(1);
        let write = async |pause| {
            tokio::time::sleep(pause).await;
            Ok(())
        };
        lease.renew(0, Instant::now());
        assert!(lease.covering(write(TERM / 2)).await.is_ok());
        assert!(lease.covering(write(TERM)).await.is_err());

        lease.set_slowness(0, TERM / 2);
        lease.renew(0, Instant::now());
        assert!(lease.covering(write(2 * TERM)).await.is_ok(), "a slow store takes longer to check again");
        assert!(lease.covering(write(TERM)).await.is_err());
    }
}
