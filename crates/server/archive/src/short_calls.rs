//! Short blocking calls, of which those that are made together share a thread.
//!
//! Waking a thread and being woken by it cost more than reading a row group from the page cache.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::timeout;

/// A batch that takes longer is waiting for a disk. Its other calls then get a thread each, so one that hangs holds up no other.
const SHARED_FOR: Duration = Duration::from_millis(1);

type Delivery = Box<dyn FnOnce() + Send>;
type Call = Box<dyn FnOnce() -> Delivery + Send>;

#[derive(Debug, Default)]
pub(crate) struct ShortCalls {
    /// The batch that has yet to begin. Its task owns it, so it ends with that task's runtime.
    open: Mutex<Weak<Batch>>,
}

struct Batch {
    waiting: Mutex<VecDeque<Call>>,
    /// Outcomes that are kept back, so that the runtime is woken once. `None` when they no longer are.
    ended: Mutex<Option<Vec<Delivery>>>,
}

impl ShortCalls {
    /// The call runs to its end even if the caller gives up. It must not panic.
    pub async fn run<T: Send + 'static>(self: Arc<Self>, call: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        self.add(Box::new(|| {
            let outcome = call();
            Box::new(|| _ = sender.send(outcome))
        }));
        match receiver.await {
            Ok(outcome) => outcome,
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }

    fn add(self: &Arc<Self>, call: Call) {
        let mut open = self.open.lock();
        if let Some(batch) = open.upgrade() {
            return batch.waiting.lock().push_back(call);
        }
        let batch = Arc::new(Batch { waiting: Mutex::new([call].into()), ended: Some(Vec::new()).into() });
        *open = Arc::downgrade(&batch);
        let calls = self.clone();
        tokio::spawn(async move {
            // Every task that is ready may add its call first.
            yield_now().await;
            *calls.open.lock() = Weak::new();
            batch.run().await
        });
    }
}

impl Batch {
    async fn run(self: Arc<Self>) {
        let start_thread = || {
            let batch = self.clone();
            spawn_blocking(move || batch.work())
        };
        _ = timeout(SHARED_FOR, start_thread()).await;
        let (ended, waiting) = (self.ended.lock().take(), self.waiting.lock().len());
        ended.into_iter().flatten().for_each(|deliver| deliver());
        (0..waiting).for_each(|_| drop(start_thread()));
    }

    fn work(&self) {
        for call in std::iter::from_fn(|| self.waiting.lock().pop_front()) {
            let deliver = call();
            match &mut *self.ended.lock() {
                Some(ended) => ended.push(deliver),
                None => deliver(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use futures::future::join_all;

    use super::*;

    /// Paused time stands still while a thread works, so the batch is never late.
    #[tokio::test(start_paused = true)]
    async fn calls_that_are_made_together_share_a_thread() {
        let calls = Arc::<ShortCalls>::default();
        let call = |number| calls.clone().run(move || (number, thread::current().id()));
        let outcomes = join_all((0..16).map(call)).await;
        assert_eq!(outcomes, Vec::from_iter((0..16).map(|number| (number, outcomes[0].1))));
    }

    #[tokio::test]
    async fn a_call_that_hangs_holds_up_neither_those_before_it_nor_those_after() {
        let (calls, (release, released)) = (Arc::<ShortCalls>::default(), mpsc::channel());
        let before = tokio::spawn(calls.clone().run(|| 1));
        let hung = tokio::spawn(calls.clone().run(move || released.recv_timeout(Duration::from_secs(60))));
        let after = tokio::spawn(calls.clone().run(|| 3));
        assert_eq!((before.await.unwrap(), after.await.unwrap()), (1, 3));
        release.send(2).unwrap();
        assert_eq!(hung.await.unwrap(), Ok(2));
    }
}
