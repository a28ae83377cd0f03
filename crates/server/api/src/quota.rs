//! A limit on how much of something each party may hold at once.

use std::{collections::HashMap, hash::Hash, mem, sync::Arc};

use axum::body::{Body, Bytes};
use http_body_util::BodyExt;
use parking_lot::Mutex;

/// A quota of memory is crowded once all parties together hold this many times what one may.
const CROWDED_AT: usize = 4;
/// Each may then hold only this fraction. It is not zero, so that a few parties cannot shut the others out.
const CROWDED_DIVISOR: usize = 16;

#[derive(Clone)]
pub(crate) struct Quota<K> {
    limit: usize,
    crowded_above: usize,
    held: Arc<Mutex<Holdings<K>>>,
}

struct Holdings<K> {
    by_party: HashMap<K, usize>,
    /// An overdraft is left out, so that one party cannot make the quota crowded.
    total: usize,
}

/// A part of a quota, which is returned when this is dropped.
pub(crate) struct Share<K: Copy + Eq + Hash> {
    quota: Quota<K>,
    party: K,
    amount: usize,
}

impl<K: Copy + Eq + Hash> Quota<K> {
    pub fn new(limit: usize) -> Self {
        let held = Arc::new(Mutex::new(Holdings { by_party: HashMap::new(), total: 0 }));
        Self { limit, crowded_above: usize::MAX, held }
    }

    /// A limit that shrinks when many parties use it, so that together they cannot fill the node.
    pub fn of_memory(limit: usize) -> Self {
        Self { crowded_above: limit.saturating_mul(CROWDED_AT), ..Self::new(limit) }
    }

    fn present_limit(&self) -> usize {
        if self.held.lock().total < self.crowded_above { self.limit } else { self.limit / CROWDED_DIVISOR }
    }

    pub fn take(&self, party: K, amount: usize) -> Option<Share<K>> {
        let mut share = self.nothing_for(party);
        share.grow(amount).then_some(share)
    }

    pub fn held_by(&self, party: K) -> usize {
        self.held.lock().of(party)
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
        amount == 0 || self.grow_within(amount, self.quota.present_limit())
    }

    /// Grows even beyond the limit.
    pub fn overdraw(&mut self, amount: usize) {
        self.grow_within(amount, usize::MAX);
    }

    fn grow_within(&mut self, amount: usize, limit: usize) -> bool {
        let mut held = self.quota.held.lock();
        let before = held.of(self.party);
        let Some(after) = before.checked_add(amount).filter(|&after| after <= limit) else { return false };
        held.set(self.party, after, self.quota.limit);
        self.amount += amount;
        true
    }

    /// Moves all of this share into a new one.
    pub fn split_off(&mut self) -> Self {
        mem::replace(self, self.quota.nothing_for(self.party))
    }

    pub fn is_quota_half_full(&self) -> bool {
        self.quota.held_by(self.party) > self.quota.present_limit() / 2
    }
}

impl<K: Copy + Eq + Hash> Drop for Share<K> {
    fn drop(&mut self) {
        let mut held = self.quota.held.lock();
        let rest = held.of(self.party) - self.amount;
        held.set(self.party, rest, self.quota.limit);
    }
}

impl<K: Copy + Eq + Hash> Holdings<K> {
    fn of(&self, party: K) -> usize {
        self.by_party.get(&party).copied().unwrap_or(0)
    }

    fn set(&mut self, party: K, amount: usize, limit: usize) {
        let before =
            if amount == 0 { self.by_party.remove(&party) } else { self.by_party.insert(party, amount) };
        self.total = self.total - before.unwrap_or(0).min(limit) + amount.min(limit);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_parties_hold_little_more_memory_than_four_and_leave_some_for_another() {
        let quota = Quota::of_memory(160);
        let hoard = |party| Vec::from_iter(std::iter::from_fn(|| quota.take(party, 1)));
        let hoards = Vec::from_iter((0..30).map(hoard));
        assert_eq!(hoards.iter().map(Vec::len).sum::<usize>(), 4 * 160 + 26 * 10);
        assert!(quota.take(30, 10).is_some());
        drop(hoards);
        assert!(quota.take(30, 160).is_some());
    }
}
