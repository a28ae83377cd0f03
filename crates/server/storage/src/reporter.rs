//! Reports a storage failure, from whichever thread meets it, so that the node stops.

use std::{
    panic::{self, AssertUnwindSafe},
    path::{Path, PathBuf},
    sync::{Arc, Once},
    thread::{self, JoinHandle},
};

use crate::{
    failure::{Failure, FailureKind, Result},
    salvage::mark_suspect,
};

pub struct FailureReporter {
    dir: PathBuf,
    on_failure: Box<dyn Fn(Failure) + Send + Sync>,
    raised: Once,
}

impl FailureReporter {
    pub fn new(dir: &Path, on_failure: impl Fn(Failure) + Send + Sync + 'static) -> Self {
        Self { dir: dir.to_owned(), on_failure: Box::new(on_failure), raised: Once::new() }
    }

    /// Passes the first failure to the node's callback. If the callback does not end the process, this thread
    /// unwinds.
    pub fn raise(&self, failure: Failure) -> ! {
        if failure.kind == FailureKind::Corrupt
            && let Err(error) = mark_suspect(&self.dir, &failure.message)
        {
            tracing::warn!(%error, "could not mark the data directory as suspect");
        }
        self.raised.call_once(|| (self.on_failure)(failure));
        panic::resume_unwind(Box::new("storage has failed"))
    }

    pub fn unwrap<T>(&self, result: Result<T>) -> T {
        result.unwrap_or_else(|failure| self.raise(failure))
    }

    /// Runs `work` on a new thread, and reports an error or a panic there as a storage failure.
    pub fn spawn(self: &Arc<Self>, name: &str, work: impl FnOnce() -> Result<()> + Send + 'static) -> Worker {
        let reporter = self.clone();
        let thread =
            thread::Builder::new().name(name.into()).spawn(move || reporter.unwrap(catch_panic(work)));
        Worker(Some(self.unwrap(thread.map_err(Failure::from))))
    }
}

/// A thread that is joined when this handle is dropped.
pub struct Worker(Option<JoinHandle<()>>);

impl Drop for Worker {
    fn drop(&mut self) {
        // A thread that failed has already reported its failure.
        let _ = self.0.take().map(JoinHandle::join);
    }
}

fn catch_panic(work: impl FnOnce() -> Result<()>) -> Result<()> {
    let panicked = |_| Err(Failure::new(FailureKind::Io, "a thread of the storage has panicked"));
    panic::catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(panicked)
}
