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
use tollgate_proto::MAX_BATCH_BYTES;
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
pub(crate) struct Meter(Option<Arc<Mutex<Counted>>>);

struct Counted {
    share: Share<ClientId>,
    /// The part of the share that is for bytes which were announced, and have yet to arrive.
    prepaid: usize,
}

impl Meter {
    pub fn of<T>(request: &tonic::Request<T>) -> Self {
        request.extensions().get().cloned().expect("the server adds it to every request")
    }

    pub fn new(share: Share<ClientId>) -> Self {
        Self(Some(Arc::new(Mutex::new(Counted { share, prepaid: 0 }))))
    }

    pub fn charge(&self, bytes: usize) -> Result<(), Status> {
        let has_room = self.0.as_ref().is_none_or(|it| it.lock().share.grow(bytes));
        if has_room { Ok(()) } else { Err(Status::resource_exhausted(SENDING_TOO_MUCH)) }
    }

    /// Counts the next so many bytes of the body, except those that are counted already.
    fn prepay(&self, bytes: usize) -> Result<(), axum::Error> {
        let Some(mut counted) = self.0.as_ref().map(|it| it.lock()) else { return Ok(()) };
        let missing = bytes.saturating_sub(counted.prepaid);
        if !counted.share.grow(missing) {
            return Err(axum::Error::new(Status::resource_exhausted(SENDING_TOO_MUCH)));
        }
        counted.prepaid += missing;
        Ok(())
    }

    fn note_arrived(&self, bytes: usize) -> Result<(), axum::Error> {
        self.prepay(bytes)?;
        self.0.iter().for_each(|it| it.lock().prepaid -= bytes);
        Ok(())
    }

    /// What has arrived so far. It goes on counting until the result is dropped, and no longer.
    pub fn split_off(&self) -> Option<Share<ClientId>> {
        let Counted { share, prepaid } = &mut *self.0.as_ref()?.lock();
        Some(share.split_off_all_but(*prepaid))
    }

    /// Whether anything has arrived or been announced that has not been split off.
    pub fn holds_bytes(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.lock().share.amount() > 0)
    }

    /// Streams are not read beyond this point, which leaves the rest for messages that have begun to arrive.
    pub fn is_half_full(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.lock().share.is_quota_half_full())
    }

    /// The body fails once its client has no room for it.
    pub fn count(&self, body: Body, progress: Option<BodyProgress>, is_grpc: bool) -> Body {
        let messages = is_grpc.then(GrpcFraming::default);
        Body::new(MeteredRequest { body, meter: self.clone(), progress, messages })
    }
}

/// Whether a request's body failed because its client or its connection had no room for it.
pub(crate) fn is_over_quota(error: &(dyn Error + 'static)) -> bool {
    iter::successors(Some(error), |&error| error.source()).any(|error| error.is::<Status>())
}

struct MeteredRequest {
    body: Body,
    meter: Meter,
    /// Until the body has ended.
    progress: Option<BodyProgress>,
    messages: Option<GrpcFraming>,
}

/// Follows the length prefixes of a gRPC body. The decoder reserves a message's whole length as soon as it has read that,
/// and with huge pages, what is reserved is resident.
#[derive(Default)]
struct GrpcFraming {
    /// How many of the five bytes of a prefix have arrived. `length` holds the last four of them.
    prefix_bytes: u8,
    length: u32,
    missing: usize,
}

impl GrpcFraming {
    /// Returns how much of the last message has yet to arrive.
    fn follow(&mut self, mut data: &[u8]) -> usize {
        while let Some((&byte, rest)) = data.get(self.missing..).and_then(<[u8]>::split_first) {
            (data, self.length) = (rest, self.length << 8 | u32::from(byte));
            self.prefix_bytes = (self.prefix_bytes + 1) % 5;
            self.missing = if self.prefix_bytes == 0 { self.length as usize } else { 0 };
        }
        self.missing -= data.len();
        self.missing
    }
}

impl HttpBody for MeteredRequest {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Polled {
        // An announced length counts at once. Otherwise many bodies could each get halfway, and all fail.
        // No route takes more than a batch at a time, so counting more would only let a client hold memory for free.
        if self.messages.is_none() {
            self.meter.prepay(self.body.size_hint().lower().min(MAX_BATCH_BYTES as u64) as usize)?;
        }
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(cx) else {
            ready!(self.progress.as_mut().map_or(Poll::Pending, |progress| progress.poll_cut_off(cx)));
            let closing = Status::unavailable("this connection is closing; send the request again");
            return Poll::Ready(Some(Err(axum::Error::new(closing))));
        };
        let frame = frame.transpose()?;
        let bytes = frame.as_ref().and_then(Frame::data_ref).map_or(0, Bytes::len);
        self.progress.take_if(|_| frame.is_none());
        self.progress.iter_mut().for_each(|progress| progress.note_read(bytes));
        self.meter.note_arrived(bytes)?;
        if let Some((messages, data)) = self.messages.as_mut().zip(frame.as_ref().and_then(Frame::data_ref)) {
            let reserved = messages.follow(data);
            self.meter.prepay(reserved.min(MAX_BATCH_BYTES))?;
        }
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

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;

    use super::*;
    use crate::{memory::MemoryPool, quota::Quota};

    #[tokio::test]
    async fn a_message_counts_from_its_prefix_on_and_stays_with_its_own_batch() {
        let (quota, connection) = (Quota::new(10_000), MemoryPool::new(10_000).open());
        let meter = Meter::new(quota.no_bytes_for(ClientId(1), &connection.memory));
        // The prefix of a message of 1,000 bytes is cut in two, and follows a message of one byte.
        let frames = [vec![0, 0, 0, 0, 1, 7, 0, 0, 0], vec![3, 232], vec![7; 1000]];
        let frames = futures::stream::iter(frames.map(Ok::<_, Status>));
        let mut body = meter.count(Body::from_stream(frames), None, true);
        body.frame().await;
        body.frame().await;
        assert_eq!(quota.held_by(ClientId(1)), 1011);

        drop(meter.split_off());
        assert_eq!(quota.held_by(ClientId(1)), 1000);
        body.frame().await;
        assert_eq!(meter.split_off().unwrap().amount(), 1000);
        assert_eq!(quota.held_by(ClientId(1)), 0);
    }
}
