//! Traces of single payments: how long each spent in every queue, hop and sync.
//!
//! Whether a payment is traced follows from its ID, and the ID of a call's [`Span`] follows from the write that it
//! carries. So every node reaches the same choices alone, and nothing is added to any message or log entry.
//!
//! A span begins and ends on one node, by that node's monotonic clock. [`explain()`] never compares the clocks of two
//! nodes: it takes a hop to be what the caller waited, less what the callee spent.

mod explain;

pub use explain::{Breakdown, Stage, explain};
use serde::{Deserialize, Serialize};
use tollgate_payment::PaymentId;
use tollgate_topology::{GroupId, NodeId};

/// Which payments are traced. By default none is. A sparser sampling picks a subset of what a denser one picks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Sampling {
    below: u64,
}

impl Sampling {
    /// What nodes and the load generator use unless they are told otherwise.
    pub const USUAL_ONE_IN: u32 = 1024;

    /// Zero picks no payment.
    pub fn one_in(payments: u32) -> Self {
        Self { below: (1u64 << 32).checked_div(payments.into()).unwrap_or(0) }
    }

    /// Whether the payment is traced. This reads bytes of the digest that neither placement nor the expiry replaces.
    #[inline]
    pub fn includes(self, PaymentId(id): &PaymentId) -> bool {
        u64::from(u32::from_be_bytes([id[24], id[25], id[26], id[27]])) < self.below
    }
}

/// The OpenTelemetry trace that holds a payment's spans: the first half of its ID.
pub fn trace_id(payment: &PaymentId) -> [u8; 16] {
    *payment.0.first_chunk().expect("an ID is 32 bytes")
}

/// Unique within one payment's trace, and never zero.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanId(pub u64);

impl SpanId {
    /// The same parts give the same ID on every node.
    pub fn of(parts: impl IntoIterator<Item = u64>) -> Self {
        let mix = |hash: u64, part: u64| (hash ^ part).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        Self(parts.into_iter().fold(1, mix).max(1))
    }
}

/// One stretch of a payment's time on one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub payment: PaymentId,
    pub id: SpanId,
    pub parent: Option<SpanId>,
    pub kind: SpanKind,
    pub node: NodeId,
    pub shard: Option<GroupId>,
    /// Since the node's process started.
    pub start_us: u64,
    pub end_us: u64,
}

impl Span {
    pub fn duration_us(&self) -> u64 {
        self.end_us.saturating_sub(self.start_us)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpanKind {
    /// The root: from a submission's arrival at a node until its validator has the answer.
    Submission {
        accepted: bool,
    },
    /// In the admission queue.
    Admission,
    /// From leaving the admission queue until a lane has the payment.
    Signatures,
    /// A validator's call to a shard, from its first sending to the reply.
    Claim,
    Commit,
    /// A dry run or an Abort, which only a payment that meets an obstacle needs.
    OtherCall,
    /// A call at the shard's leader, from its receipt to the reply.
    Serve,
    /// The moment at which a grant for an offered Commit reached the home.
    Grant,
    /// The call's log entry at one replica, from when it was appended until the lane heard that it was synced.
    LeaderSync,
    FollowerSync,
}

impl SpanKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Submission { .. } => "submission",
            Self::Admission => "admission",
            Self::Signatures => "signatures",
            Self::Claim => "claim",
            Self::Commit => "commit",
            Self::OtherCall => "other_call",
            Self::Serve => "serve",
            Self::Grant => "grant",
            Self::LeaderSync => "leader_sync",
            Self::FollowerSync => "follower_sync",
        }
    }

    pub fn is_call(self) -> bool {
        matches!(self, Self::Claim | Self::Commit | Self::OtherCall)
    }
}
