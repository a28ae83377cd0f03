//! A limit on how much of something each party may hold at once.

use std::task::{Context, Poll};
use std::{collections::HashMap, hash::Hash, mem, pin::Pin, sync::Arc};

use axum::body::{Body, Bytes, HttpBody};
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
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
        let mut held = self.held.lock();
        let total = held.get(&party).unwrap_or(&0) + amount;
        (total <= self.limit).then(|| {
            held.insert(party, total);
            Share { quota: self.clone(), party, amount }
        })
    }
}

impl<K: Copy + Eq + Hash> Share<K> {
    /// Returns whether there was room for so much more.
    pub fn grow(&mut self, amount: usize) -> bool {
        let more = self.quota.take(self.party, amount);
        more.map(|mut more| self.amount += mem::take(&mut more.amount)).is_some()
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

/// Keeps `held` alive until the body's bytes are sent. HTTP/2 drops a body before it has sent the last bytes,
/// so `held` is attached to the bytes themselves.
pub(crate) fn keep_until_sent(body: Body, held: impl Send + Sync + 'static) -> Body {
    Body::new(WithShare { inner: body, held: Arc::new(held) })
}

struct WithShare<T> {
    inner: T,
    held: Arc<dyn Send + Sync>,
}

impl AsRef<[u8]> for WithShare<Bytes> {
    fn as_ref(&self) -> &[u8] {
        &self.inner
    }
}

impl HttpBody for WithShare<Body> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.inner).poll_frame(cx);
        frame.map_ok(|frame| {
            frame.map_data(|inner| Bytes::from_owner(WithShare { inner, held: self.held.clone() }))
        })
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.inner.size_hint()
    }
}
