//! A limit on how much of something each party may hold at once.

use std::{collections::HashMap, hash::Hash, mem, sync::Arc};

use axum::body::{Body, Bytes};
use http_body_util::BodyExt;
use parking_lot::Mutex;

#[derive(Clone)]
pub(crate) struct Quota<K> {
    limit: usize,
    held: Arc<Mutex<HashMap<K, usize>>>,
}

/// A part of a quota, which is returned when this is dropped.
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
        let mut share = self.nothing_for(party);
        share.grow(amount).then_some(share)
    }

    pub fn held_by(&self, party: K) -> usize {
        self.held.lock().get(&party).copied().unwrap_or(0)
    }

    pub fn nothing_for(&self, party: K) -> Share<K> {
        Share { quota: self.clone(), party, amount: 0 }
    }
}

impl<K: Copy + Eq + Hash> Share<K> {
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Returns whether there was room for so much more.
    pub fn grow(&mut self, amount: usize) -> bool {
        amount == 0 || self.grow_within(amount, self.quota.limit)
    }

    /// Grows even beyond the limit.
    pub fn overdraw(&mut self, amount: usize) {
        self.grow_within(amount, usize::MAX);
    }

    fn grow_within(&mut self, amount: usize, limit: usize) -> bool {
        let mut held = self.quota.held.lock();
        let total = held.get(&self.party).unwrap_or(&0).checked_add(amount);
        let Some(total) = total.filter(|&total| total <= limit) else { return false };
        held.insert(self.party, total);
        self.amount += amount;
        true
    }

    /// Moves all of this share into a new one.
    pub fn split_off(&mut self) -> Self {
        mem::replace(self, self.quota.nothing_for(self.party))
    }

    pub fn is_quota_half_full(&self) -> bool {
        self.quota.held_by(self.party) > self.quota.limit / 2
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

/// Keeps `held` alive until the response's body ends, since a stream lasts until its last response.
pub(crate) fn keep_until_end_of(body: Body, held: impl Send + 'static) -> Body {
    Body::new(body.map_err(move |error| {
        let _kept = &held;
        error
    }))
}

/// Keeps `held` alive until the bytes, and every slice of them, have been dropped.
pub(crate) fn keep_with(bytes: Bytes, held: impl Send + 'static) -> Bytes {
    struct Kept<T>(Bytes, T);
    impl<T> AsRef<[u8]> for Kept<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Kept(bytes, held))
}
