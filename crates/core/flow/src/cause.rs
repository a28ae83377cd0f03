//! Why a request was told `overloaded`. A client does the same whatever the cause, but an operator does not.

use std::ops::AddAssign;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// The node held too many unanswered requests.
    Memory,
    /// It belonged to a flood, and was not served at once.
    Flood,
    /// It waited in the queue for as long as any request may.
    Expired,
    /// It waited too long in the line for a shard whose leader is busy, or would have.
    Pressure,
    /// It waited too long in the line for a shard whose writes are slow, or would have.
    SlowShard,
    /// A shard's leader had no room to queue or park it. This counts the leader's replies, of which a payment
    /// may get several.
    ShardQueue,
    /// Its shards were answering, but had not finished it by the deadline.
    Deadline,
}

impl Cause {
    pub const ALL: [Self; 7] = [
        Self::Memory,
        Self::Flood,
        Self::Expired,
        Self::Pressure,
        Self::SlowShard,
        Self::ShardQueue,
        Self::Deadline,
    ];

    pub fn label(self) -> &'static str {
        match self {
            Self::Memory => "memory",
            Self::Flood => "flood",
            Self::Expired => "expired",
            Self::Pressure => "pressure",
            Self::SlowShard => "slow_shard",
            Self::ShardQueue => "shard_queue",
            Self::Deadline => "deadline",
        }
    }
}

/// A count for each cause.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Refusals([u64; Cause::ALL.len()]);

impl Refusals {
    pub fn count(&mut self, cause: Cause, requests: usize) {
        self.0[cause as usize] += requests as u64;
    }

    pub fn of(&self, cause: Cause) -> u64 {
        self.0[cause as usize]
    }
}

impl AddAssign for Refusals {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, more)| *count += more);
    }
}
