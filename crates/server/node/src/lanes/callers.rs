//! The tasks that wait for one kind of answer from a lane.

use std::collections::BTreeMap;

use tokio::sync::oneshot;

pub struct Callers<T> {
    waiting: BTreeMap<u64, oneshot::Sender<T>>,
    last_tag: u64,
}

impl<T> Default for Callers<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), last_tag: 0 }
    }
}

impl<T> Callers<T> {
    /// Returns the caller's tag. An answer may be lost, so this also forgets those who have given up.
    pub fn add(&mut self, caller: oneshot::Sender<T>) -> u64 {
        self.waiting.retain(|_, earlier| !earlier.is_closed());
        self.last_tag += 1;
        self.waiting.insert(self.last_tag, caller);
        self.last_tag
    }

    pub fn reply(&mut self, tag: u64, answer: T) {
        self.waiting.remove(&tag).map(|caller| caller.send(answer));
    }
}
