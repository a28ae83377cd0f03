//! Counts the bytes of every request and response against its client.
//!
//! The server wraps both bodies before routing, so a route cannot leave them out. A request's bytes count until its
//! response ends, and a response's until they have been sent. A route needs the [`Meter`] only to do better than that:
//! to give back what it has finished with, or to count memory that it needs beyond its bodies.

use std::task::{Context, Poll, ready};
use std::{error::Error, iter, pin::Pin, sync::Arc};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::HeaderMap;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tollgate_topology::ClientId;
use tonic::Status;

use crate::backlog::BodyProgress;
use crate::memory::Charge;
use crate::quota::{Share, keep_with};

pub(crate) const SENDING_TOO_MUCH: &str = "this client is sending too much at once";
pub(crate) const READING_TOO_LITTLE: &str = "this client has too many responses left to read";

type Polled = Poll<Option<Result<Frame<Bytes>, axum::Error>>>;

/// The bytes that one request holds of its client's quota. A request with no client has none, since the allowance of
/// its anonymous connection bounds it.
#[derive(Clone, Default)]
pub(crate) struct Meter(Option<Arc<Mutex<Share<ClientId>>>>);

impl Meter {
    pub fn new(share: Share<ClientId>) -> Self {
        Self(Some(Arc::new(Mutex::new(share))))
    }

    pub fn charge(&self, bytes: usize) -> Result<(), Status> {
        let has_room = self.0.as_ref().is_none_or(|share| share.lock().grow(bytes));
        if has_room { Ok(()) } else { Err(Status::resource_exhausted(SENDING_TOO_MUCH)) }
    }

    /// What has been counted so far. It goes on counting until the result is dropped, and no longer.
    pub fn split_off(&self) -> Option<Share<ClientId>> {
        self.0.as_ref().map(|share| share.lock().split_off())
    }

    /// Streams are not read beyond this point, which leaves the rest for messages that have begun to arrive.
    pub fn is_half_full(&self) -> bool {
        self.0.as_ref().is_some_and(|share| share.lock().is_quota_half_full())
    }

    /// The body fails once its client has no room for it.
    pub fn count(&self, body: Body, progress: Option<BodyProgress>) -> Body {
        Body::new(MeteredRequest { body, meter: self.clone(), prepaid: 0, progress })
    }
}

/// Whether a request's body failed because its client had no room for it.
pub(crate) fn is_over_quota(error: &(dyn Error + 'static)) -> bool {
    iter::successors(Some(error), |&error| error.source()).any(|error| error.is::<Status>())
}

struct MeteredRequest {
    body: Body,
    meter: Meter,
    /// Bytes that were announced and counted, and have yet to arrive.
    prepaid: usize,
    /// Until the body has ended.
    progress: Option<BodyProgress>,
}

impl MeteredRequest {
    fn prepay(&mut self, bytes: usize) -> Result<(), axum::Error> {
        if bytes > self.prepaid {
            self.meter.charge(bytes - self.prepaid).map_err(axum::Error::new)?;
            self.prepaid = bytes;
        }
        Ok(())
    }
}

impl HttpBody for MeteredRequest {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        // An announced length counts at once. Otherwise many bodies could each get halfway, and all fail.
        let announced = self.body.size_hint().lower().try_into().unwrap_or(usize::MAX);
        self.prepay(announced)?;
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(cx) else {
            self.progress.iter_mut().for_each(BodyProgress::note_nothing_waiting);
            return Poll::Pending;
        };
        let frame = frame.transpose()?;
        let bytes = frame.as_ref().and_then(Frame::data_ref).map_or(0, Bytes::len);
        self.progress.take_if(|_| frame.is_none());
        self.progress.iter_mut().for_each(|progress| progress.note_read(bytes));
        self.prepay(bytes)?;
        self.prepaid -= bytes;
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// A response whose bytes count until they are sent. It ends early if its client has no room for them, because waiting
/// would keep in memory whatever the route has already made.
pub(crate) struct MeteredResponse {
    pub body: Body,
    /// A stated length is counted here in advance.
    pub unsent: Share<ClientId>,
    pub is_grpc: bool,
    /// The request's place among its client's requests, and the memory of its task and headers.
    pub request: Arc<(Option<Share<ClientId>>, Charge)>,
    pub _request_bytes: Meter,
}

impl HttpBody for MeteredResponse {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()? else {
            return Poll::Ready(None);
        };
        let missing = frame.data_ref().map_or(0, Bytes::len).saturating_sub(self.unsent.amount());
        if self.unsent.grow(missing) {
            // HTTP/2 drops a body before it has sent the last bytes, so the shares go with the bytes themselves.
            let counted = |data| keep_with(data, (self.unsent.split_off(), self.request.clone()));
            return Poll::Ready(Some(Ok(frame.map_data(counted))));
        }
        self.body = Body::empty();
        let (status, mut trailers) = (Status::resource_exhausted(READING_TOO_LITTLE), HeaderMap::new());
        let is_told = self.is_grpc && status.add_header(&mut trailers).is_ok();
        Poll::Ready(Some(if is_told { Ok(Frame::trailers(trailers)) } else { Err(axum::Error::new(status)) }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
