//! The tasks that wait for one kind of answer from a lane.

use std::collections::BTreeMap;

use tokio::sync::oneshot;

pub struct Callers<T> {
    waiting: BTreeMap<u64, oneshot::Sender<T>>,
}

impl<T> Default for Callers<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new() }
    }
}

impl<T> Callers<T> {
    /// Returns the caller's tag. An answer may be lost, so this also forgets those who have given up.
    pub fn add(&mut self, caller: oneshot::Sender<T>) -> u64 {
        self.waiting.retain(|_, earlier| !earlier.is_closed());
        // Other nodes repeat some tags, perhaps after this machine has been reverted.
        let tag = super::entropy::entropy();
        self.waiting.insert(tag, caller);
        tag
    }

    pub fn reply(&mut self, tag: u64, answer: T) {
        self.waiting.remove(&tag).map(|caller| caller.send(answer));
    }
}
