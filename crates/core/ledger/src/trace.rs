//! A shard's part in traces: which call a write belongs to, and when the writes of sampled payments were synced.

use std::ops::Range;

use tollgate_payment::{CoinId, PaymentId};
use tollgate_topology::Now;
use tollgate_trace::{Sampling, SpanId, SpanKind};

use crate::step::Step;
use crate::{Grant, Op, Ticket, Write};

/// The most that one shard reports in one turn of its lane.
const MAX_SYNCS: usize = 4096;

/// A call on behalf of a sampled payment. Its span's ID follows from the write alone, so that a follower can name it.
#[derive(Debug, Clone, Copy)]
pub struct TracedCall {
    pub payment: PaymentId,
    pub kind: SpanKind,
    pub span: SpanId,
}

impl TracedCall {
    #[inline]
    pub fn of(op: &Op, sampling: Sampling) -> Option<Self> {
        match op {
            Op::Write(write) | Op::Offer(write) => Self::of_write(write, sampling),
            Op::DryRun(write) => Self::of_write(write, sampling).map(|call| Self {
                kind: SpanKind::OtherCall,
                span: SpanId::of([call.span.0]),
                ..call
            }),
            Op::Read(_) | Op::Grant(_) | Op::CommitOffer { .. } | Op::Renew { .. } | Op::Withdraw { .. } => {
                None
            }
        }
    }

    /// The Offer that a grant is for.
    #[inline]
    pub fn awaiting(&Grant { payment, ticket, .. }: &Grant, sampling: Sampling) -> Option<Self> {
        sampling.includes(&payment).then(|| Self::new(payment, &ticket, SpanKind::Commit, None))
    }

    #[inline]
    fn of_write(write: &Write, sampling: Sampling) -> Option<Self> {
        let (payment, ticket, kind, coin) = match write {
            Write::Claim { payment, ticket, input, .. } => {
                (*payment, ticket, SpanKind::Claim, Some(&input.coin))
            }
            Write::Commit { payment, ticket, .. } => (payment.id(), ticket, SpanKind::Commit, None),
            Write::Abort { payment, ticket, .. } => (*payment, ticket, SpanKind::OtherCall, None),
            _ => return None,
        };
        sampling.includes(&payment).then(|| Self::new(payment, ticket, kind, coin))
    }

    fn new(payment: PaymentId, ticket: &Ticket, kind: SpanKind, coin: Option<&CoinId>) -> Self {
        let attempt = [ticket.time_us, ticket.validator, u64::from(kind == SpanKind::Commit)];
        let parent = coin.into_iter().flat_map(|coin| coin.payment.0.as_chunks().0);
        let coin = parent.map(|part| u64::from_le_bytes(*part)).chain(coin.map(|coin| coin.index.into()));
        Self { payment, kind, span: SpanId::of(attempt.into_iter().chain(coin)) }
    }
}

/// The log entry of a traced call, at one replica.
#[derive(Debug, Clone)]
pub struct TracedSync {
    pub call: TracedCall,
    pub is_leader: bool,
    /// The time from when the entry was appended until it was synced.
    pub time: Range<Now>,
}

#[derive(Default)]
pub(crate) struct SyncTracer {
    /// The times of the entry that is being applied, if they are known.
    pub entry: Option<Range<Now>>,
    pub syncs: Vec<TracedSync>,
}

impl SyncTracer {
    #[inline]
    pub fn note(&mut self, step: Step, sampling: Sampling, is_leader: bool) {
        let (payment, ticket, kind, coin) = match step {
            Step::Claim(claim) => (&claim.payment, &claim.ticket, SpanKind::Claim, Some(&claim.coin)),
            Step::Commit(commit) => (commit.payment.id_in_place(), &commit.ticket, SpanKind::Commit, None),
            Step::Plain(Write::Abort { payment, ticket }) => (payment, ticket, SpanKind::OtherCall, None),
            _ => return,
        };
        if sampling.includes(payment)
            && let Some(time) = self.entry.clone().filter(|_| self.syncs.len() < MAX_SYNCS)
        {
            self.syncs.push(TracedSync {
                call: TracedCall::new(*payment, ticket, kind, coin),
                is_leader,
                time,
            });
        }
    }
}
