//! A queue for each party, in front of something that parties share.
//!
//! Only the first in each queue waits for the shared thing, so parties take turns at it, however much each asks for.

use std::hash::Hash;
use std::sync::{Arc, Weak};

use hashbrown::HashMap;
use parking_lot::Mutex;

/// Whoever holds the lock is first. It is given in the order of arrival.
pub type Queue = tokio::sync::Mutex<()>;

pub struct PartyQueues<P>(Mutex<HashMap<P, Weak<Queue>>>);

impl<P: Eq + Hash> PartyQueues<P> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// A queue lasts for as long as somebody holds it.
    pub fn of(&self, party: P) -> Arc<Queue> {
        let mut queues = self.0.lock();
        queues.get(&party).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(party, Arc::downgrade(&queue));
            queue
        })
    }
}
