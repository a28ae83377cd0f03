//! Makes the spans of sampled payments, by watching what enters and leaves a lane.
//!
//! It only observes, so a lane decides the same with any sampling. Every time is that of a turn's start.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tollgate_ledger::{Op, Requester, Requests, ShardReply, TracedCall, TracedSync};
use tollgate_payment::{ClientResponse, PaymentId, Verdict};
use tollgate_topology::{GroupId, Now};
use tollgate_trace::{Sampling, Span, SpanId, SpanKind};

use crate::LaneMessage;

/// Bounds the open submissions, the open calls and the spans not yet taken. A bound is needed because a client can
/// deliberately choose IDs that are sampled.
const MAX_SPANS: usize = 4096;
/// A call whose reply was lost is forgotten after this long.
const FORGET_AFTER: Duration = Duration::from_secs(30);

pub(crate) struct Tracer {
    me: Requester,
    sampling: Sampling,
    spans_made: u64,
    /// By the tag of the request.
    submissions: BTreeMap<u64, Span>,
    /// The newest open submission of each payment, which its calls are taken to belong to.
    roots: BTreeMap<PaymentId, SpanId>,
    calls: BTreeMap<CallKey, Span>,
    pub finished: Vec<Span>,
}

/// Identifies an open call. It says which end is meant, since one lane may be both the caller and the callee.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CallKey {
    is_served_here: bool,
    validator: u64,
    call: u64,
}

impl Tracer {
    pub fn new(me: Requester, sampling: Sampling) -> Self {
        let (submissions, roots, calls, finished) = Default::default();
        Self { me, sampling, spans_made: 0, submissions, roots, calls, finished }
    }

    pub fn submitted(&mut self, now: Now, tag: u64, payment: PaymentId) {
        if self.sampling.includes(&payment) && self.submissions.len() < MAX_SPANS {
            let root = self.span(payment, None, SpanKind::Submission { accepted: false }, now..now);
            self.submissions.insert(tag, root);
            self.roots.insert(payment, root.id);
        }
    }

    pub fn waited(&mut self, tag: u64, in_admission: Range<Now>) {
        let Some(root) = self.submissions.get_mut(&tag) else { return };
        let (payment, parent, asked) = (root.payment, Some(root.id), Duration::from_micros(root.start_us));
        root.start_us = micros(in_admission.start);
        let in_checks = in_admission.end..asked;
        for (kind, time) in [(SpanKind::Admission, in_admission), (SpanKind::Signatures, in_checks)] {
            let span = self.span(payment, parent, kind, time);
            self.finish(span);
        }
    }

    pub fn answered(&mut self, now: Now, responses: &[(u64, ClientResponse)]) {
        for (tag, response) in responses {
            if let Some(root) = self.submissions.remove(tag) {
                if self.roots.get(&root.payment) == Some(&root.id) {
                    self.roots.remove(&root.payment);
                }
                let accepted = *response == ClientResponse::Submit(Verdict::Accepted);
                self.finish(Span { kind: SpanKind::Submission { accepted }, end_us: micros(now), ..root });
            }
        }
    }

    pub fn sent(&mut self, now: Now, message: &LaneMessage) {
        match message {
            LaneMessage::Requests { group, from, requests, .. } if !self.roots.is_empty() => {
                self.open_calls(now, false, *group, from, requests)
            }
            LaneMessage::Replies { to, replies, .. } => self.close_calls(now, true, to, replies),
            _ => {}
        }
    }

    pub fn received(&mut self, now: Now, message: &LaneMessage) {
        match message {
            LaneMessage::Requests { group, from, requests, .. } => {
                self.open_calls(now, true, *group, from, requests)
            }
            LaneMessage::Replies { to, replies, .. } => self.close_calls(now, false, to, replies),
            _ => {}
        }
    }

    pub fn synced(&mut self, group: GroupId, TracedSync { call, is_leader, time }: TracedSync) {
        let kind = if is_leader { SpanKind::LeaderSync } else { SpanKind::FollowerSync };
        let span = self.span(call.payment, Some(call.span), kind, time);
        self.finish(Span { shard: Some(group), ..span });
    }

    pub fn tick(&mut self, now: Now) {
        self.calls.retain(|_, call| call.start_us + micros(FORGET_AFTER) > micros(now));
    }

    fn open_calls(
        &mut self,
        now: Now,
        is_served_here: bool,
        group: GroupId,
        from: &Requester,
        requests: &Requests,
    ) {
        let sampling = self.sampling;
        let sampled = requests.views().filter(|it| it.may_attempt(|payment| sampling.includes(payment)));
        for request in sampled.filter_map(|it| requests.decode(it)) {
            if let (Op::Grant(grant), true) = (&request.op, is_served_here)
                && let Some(offer) = TracedCall::awaiting(grant, self.sampling)
            {
                let span = self.span(offer.payment, Some(offer.span), SpanKind::Grant, now..now);
                self.finish(Span { shard: Some(group), ..span });
            }
            let Some(TracedCall { payment, kind, span }) = TracedCall::of(&request.op, self.sampling) else {
                continue;
            };
            let span = match self.roots.get(&payment) {
                _ if is_served_here => self.span(payment, Some(span), SpanKind::Serve, now..now),
                Some(&root) if from.validator == self.me.validator => {
                    Span { id: span, ..self.span(payment, Some(root), kind, now..now) }
                }
                _ => continue,
            };
            if self.calls.len() < MAX_SPANS {
                let key = CallKey { is_served_here, validator: from.validator, call: request.call };
                self.calls.entry(key).or_insert(Span { shard: Some(group), ..span });
            }
        }
    }

    fn close_calls(&mut self, now: Now, is_served_here: bool, to: &Requester, replies: &[(u64, ShardReply)]) {
        for &(call, ref reply) in replies {
            // After `Elsewhere` the caller goes on waiting, for the next leader.
            let goes_on = reply.is_parked()
                || *reply == ShardReply::NoOffer
                || !is_served_here && matches!(reply, ShardReply::Elsewhere);
            let key = CallKey { is_served_here, validator: to.validator, call };
            if !goes_on && let Some(span) = self.calls.remove(&key) {
                self.finish(Span { end_us: micros(now), ..span });
            }
        }
    }

    fn span(&mut self, payment: PaymentId, parent: Option<SpanId>, kind: SpanKind, time: Range<Now>) -> Span {
        self.spans_made += 1;
        let (id, node) = (SpanId::of([self.me.validator, self.spans_made]), self.me.node);
        let (start_us, end_us) = (micros(time.start), micros(time.end));
        Span { payment, id, parent, kind, node, shard: None, start_us, end_us }
    }

    fn finish(&mut self, span: Span) {
        if self.finished.len() < MAX_SPANS {
            self.finished.push(span);
        }
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
