//! A limit on how much of something each party may hold at once.

use std::{collections::HashMap, hash::Hash, sync::Arc};

use axum::body::Body;
use http_body_util::BodyExt;
use parking_lot::Mutex;

#[derive(Clone)]
pub(crate) struct Quota<K> {
    limit: usize,
    held: Arc<Mutex<HashMap<K, usize>>>,
}

/// Given back when dropped.
pub(crate) struct Share<K: Copy + Eq + Hash> {
    quota: Quota<K>,
    party: K,
    amount: usize,
}

impl<K: Copy + Eq + Hash> Quota<K> {
    pub fn new(limit: usize) -> Self {
        Self { limit, held: Arc::default() }
    }

    pub fn take(&self, party: K, amount: usize) -> Option<Share<K>> {
        let mut held = self.held.lock();
        let total = held.get(&party).unwrap_or(&0) + amount;
        (total <= self.limit).then(|| {
            held.insert(party, total);
            Share { quota: self.clone(), party, amount }
        })
    }
}

impl<K: Copy + Eq + Hash> Drop for Share<K> {
    fn drop(&mut self) {
        let mut held = self.quota.held.lock();
        if let Some(total) = held.remove(&self.party)
            && total > self.amount
        {
            held.insert(self.party, total - self.amount);
        }
    }
}

/// A stream is under way until its last answer, so its response's body keeps what it holds.
pub(crate) fn keep_until_end_of(body: Body, held: impl Send + 'static) -> Body {
    Body::new(body.map_err(move |error| {
        let _kept = &held;
        error
    }))
}
