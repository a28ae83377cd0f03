//! The streaming gRPC call, which is the path for high throughput: batches of requests in, batches of
//! responses out.
//!
//! One state machine reads and writes, and runs only while the client takes its output. It also stops
//! reading when too much is unanswered, or [too much is refused](Intake). HTTP/2 flow control then holds back that client and no other.

use std::sync::Arc;
use std::{mem, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::BoxStream};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use tollgate_flow::{Intake, RefusalPace, TaggedRequest};
use tollgate_payment::ClientResponse;
use tollgate_proto::{MAX_BATCH_REQUESTS, Tag, v1};
use tollgate_topology::ClientId;
use tonic::{Status, Streaming};

use crate::look_up_room::OpenLookUps;
use crate::meter::{Meter, SENDING_TOO_MUCH};
use crate::quota::{Quota, Share, keep_with};
use crate::rare::when_woken;
use crate::{Caller, Limits, Replier, Service};

const CREDENTIAL_CHECK_PERIOD: Duration = Duration::from_millis(500);
/// A question for the node's slowness gets no batch of its own so soon after another batch.
const SLOWNESS_HOLDS_FOR: Duration = Duration::from_millis(50);

/// What a stream is given when it opens.
pub(crate) struct StreamSetup {
    pub service: Arc<dyn Service>,
    pub limits: Limits,
    pub stopping: CancellationToken,
    pub caller: Caller,
    pub token: Option<String>,
    pub meter: Meter,
    pub buffers: Share<ClientId>,
    pub look_ups: OpenLookUps,
    pub requests: Streaming<v1::Questions>,
    pub _share: Share<ClientId>,
}

struct RequestStream {
    opening: StreamSetup,
    replier: Replier,
    replies: UnboundedReceiver<Vec<(Tag, ClientResponse)>>,
    next_review: BoxFuture<'static, Option<Status>>,
    intake: Intake,
    refusals: RefusalPace,
    /// The memory of the refusals that wait, as a part of the client's quota for buffers.
    refusal_bytes: Share<ClientId>,
    opened: Instant,
    /// When the node last stated its slowness.
    stated: Option<Instant>,
    /// The decoder keeps its buffer for as long as the stream lasts.
    largest_batch_bytes: usize,
    unanswered: usize,
    unanswered_look_ups: usize,
    /// A batch that has been read, and whose look-ups the node has no room for yet, with their number.
    waiting: Option<(Vec<TaggedRequest>, usize)>,
    held_bytes: Quota<()>,
    /// Once set, nothing more is read, and the stream ends in this way when all is answered.
    ending: Option<Result<(), Status>>,
}

impl StreamSetup {
    /// Gives the reason why the stream must end, if the node is stopping or the token is no longer valid.
    fn review_after(&self, wait: Duration) -> BoxFuture<'static, Option<Status>> {
        let (service, token, stopping) = (self.service.clone(), self.token.clone(), self.stopping.clone());
        let review = async move {
            if !wait.is_zero() && stopping.run_until_cancelled(sleep(wait)).await.is_none() {
                return Some(Status::unavailable("this node is stopping; use another endpoint"));
            }
            service.authenticate(token.as_deref()).err().map(Status::from)
        };
        when_woken(review).boxed()
    }

    pub fn into_answers(mut self) -> BoxStream<'static, Result<v1::Answers, Status>> {
        let (replier, replies) = Replier::channel();
        let next_review = self.review_after(Duration::ZERO);
        let held_bytes = Quota::new(self.limits.stream_bytes);
        let refusal_bytes = self.buffers.split_off();
        let stream = RequestStream {
            opening: self,
            replier,
            replies,
            next_review,
            intake: Intake::default(),
            refusals: RefusalPace::default(),
            refusal_bytes,
            opened: Instant::now(),
            stated: None,
            largest_batch_bytes: 0,
            unanswered: 0,
            unanswered_look_ups: 0,
            waiting: None,
            held_bytes,
            ending: None,
        };
        futures::stream::try_unfold(stream, |mut stream| async {
            Ok(stream.next_answers().await?.map(|answers| (answers, stream)))
        })
        .boxed()
    }
}

impl RequestStream {
    async fn next_answers(&mut self) -> Result<Option<v1::Answers>, Status> {
        loop {
            if self.ending.is_some() {
                self.refusals.hurry();
            }
            if let Some(ending) = self.ending.take_if(|_| self.unanswered + self.refusals.delayed() == 0) {
                return ending.map(|()| None);
            }
            self.pass_on();
            let may_read = self.intake.may_read(self.opened.elapsed()) && self.waiting.is_none();
            let (open, has_room) = (self.ending.is_none(), self.has_room());
            let refusals_due = self.opened + self.refusals.next_due().unwrap_or_default();
            let mut answers = None;
            tokio::select! {
                biased;
                // It also has the stream look for room again, which may have been freed without any reply.
                lapse = &mut self.next_review, if open => {
                    self.ending = lapse.map(Err);
                    self.next_review = self.opening.review_after(CREDENTIAL_CHECK_PERIOD);
                }
                Some(reply) = self.replies.recv() => answers = self.gather(reply),
                () = async { sleep_until(refusals_due).await }, if self.refusals.delayed() > 0 => {
                    answers = self.pace(Vec::new());
                }
                () = async { sleep(Intake::RETRY_AFTER).await }, if !may_read => {}
                batch = self.opening.requests.message(), if open && has_room && may_read => {
                    let is_stale = || self.stated.is_none_or(|it| it.elapsed() >= SLOWNESS_HOLDS_FOR);
                    if matches!(&batch, Ok(Some(batch)) if batch.asks_slowness && is_stale()) {
                        answers = Some(v1::Answers::default());
                    }
                    self.ending = match batch {
                        Ok(Some(batch)) => self.ask(batch).err().map(Err),
                        Ok(None) => Some(Ok(())),
                        Err(status) => Some(Err(status)),
                    };
                }
            }
            if let Some(answers) = answers {
                self.stated = Some(Instant::now());
                let service = &self.opening.service;
                return Ok(Some(v1::Answers {
                    slowness_us: service.slowness_us(),
                    gather_us: service.gather_us(),
                    ..answers
                }));
            }
        }
    }

    fn has_room(&self) -> bool {
        let StreamSetup { limits, meter, .. } = &self.opening;
        // Only reading frees what a batch that has begun holds. Such batches alone may be half of the client's quota.
        let must_go_on = || self.unanswered == 0 && meter.holds_bytes();
        self.unanswered < limits.stream_requests
            && self.unanswered_look_ups < limits.stream_look_ups
            && self.held_bytes.held_by(()) < limits.stream_bytes
            && (!meter.is_half_full() || must_go_on())
    }

    fn ask(&mut self, mut batch: v1::Questions) -> Result<(), Status> {
        // One parked payment keeps its whole batch in memory, so the batch counts until the last is dropped.
        let mut own = self.held_bytes.nothing_for(());
        own.overdraw(batch.payments.len());
        let metered = self.opening.meter.split_off();
        self.largest_batch_bytes = self.largest_batch_bytes.max(metered.as_ref().map_or(0, Share::amount));
        batch.payments = keep_with(mem::take(&mut batch.payments), (own, metered));
        let requests = batch.unpack()?;
        // Not reading frees none of this, so a stream for which there is no room has to end.
        let answer_bytes = (self.unanswered + requests.len()) * size_of::<(Tag, ClientResponse)>();
        let missing = (self.largest_batch_bytes + answer_bytes).saturating_sub(self.opening.buffers.amount());
        if !self.opening.buffers.grow(missing) {
            // It ends at once, since waiting for the client to read its answers would keep the buffer.
            (self.unanswered, self.refusals) = Default::default();
            return Err(Status::resource_exhausted(SENDING_TOO_MUCH));
        }
        self.unanswered += requests.len();
        let look_ups = requests.iter().filter(|(_, request)| request.is_look_up()).count();
        self.unanswered_look_ups += look_ups;
        self.intake.note_read(requests.len());
        self.waiting = (!requests.is_empty()).then_some((requests, look_ups));
        Ok(())
    }

    /// A stream that is ending does not wait for room, so that a node can stop in time.
    fn pass_on(&mut self) {
        let is_ending = matches!(self.ending, Some(Err(_)));
        let fits = |(_, look_ups): &mut (_, usize)| self.opening.look_ups.add(*look_ups, is_ending);
        if let Some((requests, _)) = self.waiting.take_if(fits) {
            self.opening.service.ask(self.opening.caller, requests, self.replier.clone());
        }
    }

    /// Adds whatever else is ready, so that batches grow with the load and cost an idle stream nothing.
    fn gather(&mut self, mut answers: Vec<(Tag, ClientResponse)>) -> Option<v1::Answers> {
        while answers.len() < MAX_BATCH_REQUESTS
            && let Ok(more) = self.replies.try_recv()
        {
            answers.extend(more);
        }
        let look_ups = answers.iter().filter(|(_, it)| !matches!(it, ClientResponse::Submit(_))).count();
        self.intake.note_answers(self.opened.elapsed(), answers.iter().map(|(_, answer)| answer));
        self.unanswered -= answers.len();
        self.unanswered_look_ups -= look_ups;
        self.opening.look_ups.remove(look_ups);
        self.pace(answers)
    }

    /// Returns the answers to send now, if there are any. Refusals wait only in the first half of the client's quota, which
    /// leaves the other for what its streams cannot do without.
    fn pace(&mut self, mut answers: Vec<(Tag, ClientResponse)>) -> Option<v1::Answers> {
        self.refusals.pace(self.opened.elapsed(), &mut answers);
        let missing = self.refusals.bytes().saturating_sub(self.refusal_bytes.amount());
        let has_room =
            missing == 0 || (!self.refusal_bytes.is_quota_half_full() && self.refusal_bytes.grow(missing));
        if !has_room {
            self.refusals.hurry();
        }
        if self.refusals.bytes() < self.refusal_bytes.amount() {
            self.refusal_bytes.split_off_all_but(self.refusals.bytes());
        }
        (!answers.is_empty()).then(|| v1::Answers::pack(answers))
    }
}
