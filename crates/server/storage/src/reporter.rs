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
#[derive(Default)]
pub struct Worker(Option<JoinHandle<()>>);

impl Worker {
    pub fn is_running(&self) -> bool {
        self.0.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    pub fn wait(&mut self) {
        if let Some(thread) = self.0.take() {
            // A thread that failed has already reported its failure.
            let _ = thread.join();
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.wait();
    }
}

/// Turns a panic into a [`Failure`]. `raft-engine` panics when a sync or a purge fails, so the panic's text
/// is the only clue to the cause.
pub fn catch_panic<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    panic::catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
        let mentions = |words: &[&str]| words.iter().any(|word| text.contains(word));
        let kind = if mentions(&["StorageFull", "QuotaExceeded", "FileTooLarge"]) {
            FailureKind::Full
        } else if mentions(&["Corruption", "has a hole", "ompress"]) {
            FailureKind::Corrupt
        } else {
            FailureKind::Io
        };
        let cause = text.rsplit("`Err` value: ").next().unwrap_or(text);
        Err(Failure::new(
            kind,
            if mentions(&["\"fdatasync\"", "\"fsync\""]) { "a sync failed" } else { cause },
        ))
    })
}
