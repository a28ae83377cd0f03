//! A limit on how much of something each party may hold at once.

use std::{mem, sync::Arc};

use axum::body::{Body, Bytes};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tollgate_flow::Holdings;

use crate::memory::{Charge, ConnectionMemory};

/// A client may hold this much even while others have filled the pool, so that they cannot get an admin refused.
const ASSURED_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct Quota<K> {
    limit: usize,
    held: Arc<Mutex<Holdings<K>>>,
}

/// A part of a quota, which is returned when this is dropped.
pub(crate) struct Share<K: Copy + Ord> {
    quota: Quota<K>,
    party: K,
    amount: usize,
    /// A share of bytes counts against its connection too.
    charge: Option<Charge>,
}

impl<K: Copy + Ord> Quota<K> {
    pub fn new(limit: usize) -> Self {
        Self { limit, held: Arc::default() }
    }

    pub fn take(&self, party: K, amount: usize) -> Option<Share<K>> {
        let mut share = self.nothing_for(party);
        share.grow(amount).then_some(share)
    }

    pub fn held_by(&self, party: K) -> usize {
        self.held.lock().of(party)
    }

    /// Whether the party could have so much more, if all parties together had the limit to [share](Holdings::fits).
    pub fn is_fair(&self, party: K, amount: usize) -> bool {
        self.held.lock().fits(party, amount, self.limit)
    }

    pub fn nothing_for(&self, party: K) -> Share<K> {
        Share { quota: self.clone(), party, amount: 0, charge: None }
    }

    pub fn no_bytes_for(&self, party: K, memory: &ConnectionMemory) -> Share<K> {
        Share { quota: self.clone(), party, amount: 0, charge: Some(memory.payload_charge()) }
    }
}

impl<K: Copy + Ord> Share<K> {
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Returns whether there was room for so much more.
    pub fn grow(&mut self, amount: usize) -> bool {
        let is_pool_full = || self.charge.as_ref().is_some_and(|charge| !charge.may_grow());
        amount == 0 || {
            let limit = if is_pool_full() { self.quota.limit.min(ASSURED_BYTES) } else { self.quota.limit };
            self.grow_within(amount, limit)
        }
    }

    /// Grows even beyond the limit.
    pub fn overdraw(&mut self, amount: usize) {
        self.grow_within(amount, usize::MAX);
    }

    fn grow_within(&mut self, amount: usize, limit: usize) -> bool {
        let mut held = self.quota.held.lock();
        if held.of(self.party).checked_add(amount).is_none_or(|after| after > limit) {
            return false;
        }
        held.add(self.party, amount);
        drop(held);
        self.amount += amount;
        self.charge.iter_mut().for_each(|charge| charge.grow_to(self.amount));
        true
    }

    /// Moves all of this share into a new one.
    pub fn split_off(&mut self) -> Self {
        self.split_off_all_but(0)
    }

    pub fn split_off_all_but(&mut self, kept: usize) -> Self {
        let amount = mem::replace(&mut self.amount, kept) - kept;
        let charge = self.charge.as_mut().map(|charge| charge.split_off(amount));
        Self { quota: self.quota.clone(), party: self.party, amount, charge }
    }

    pub fn is_quota_half_full(&self) -> bool {
        self.quota.held_by(self.party) > self.quota.limit / 2
    }
}

impl<K: Copy + Ord> Drop for Share<K> {
    fn drop(&mut self) {
        self.quota.held.lock().remove(self.party, self.amount);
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
