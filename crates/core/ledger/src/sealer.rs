//! When a shard's leader seals expired IDs into the archive, and then raises the horizon over them.
//!
//! A step of the horizon may have more IDs than fit in memory, so it is sealed in parts of the shard's range, from the
//! lowest up. Sealing again does no harm, so a new leader simply begins the step anew.

use std::{ops::Range, time::Duration};

use tollgate_multiraft::disk::History;
use tollgate_payment::Expiry;
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{FineRange, Now};

use crate::ShardState;

#[derive(Debug, Clone, Copy)]
pub struct SealTuning {
    /// About the most IDs in one sealed file, and in a lane's memory.
    pub max_ids: usize,
    /// The pause after a part that failed, or while a raise of the horizon is in the log.
    pub retry_after: Duration,
}

impl Default for SealTuning {
    fn default() -> Self {
        Self { max_ids: 1 << 18, retry_after: Duration::from_secs(2) }
    }
}

/// The accepted IDs of a range that expire within a span of time.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SealPart {
    pub range: FineRange,
    pub expiries: Range<Expiry>,
}

#[derive(Default)]
pub(crate) struct Sealer {
    /// The part of the current step that is already sealed. Its range begins where the shard's does.
    sealed: Option<SealPart>,
    pause_until: Now,
}

impl Sealer {
    /// What to seal next on the way to `target`, if anything.
    pub fn poll<H: History>(&mut self, now: Now, state: &ShardState<H>, target: Expiry) -> Option<SealPart> {
        // Other shards may be far ahead of a deposed leader, whose history then lacks payments.
        if now < self.pause_until || target <= state.horizon() || target > state.first_open_expiry() {
            return None;
        }
        let (whole, from) = (FineRange::from(state.range()), state.horizon());
        self.sealed.take_if(|sealed| sealed.expiries.start != from || sealed.range.last >= whole.last);
        Some(match &self.sealed {
            Some(sealed) => {
                reached("horizon: sealed in parts");
                SealPart { range: FineRange { first: sealed.range.last + 1, ..whole }, ..sealed.clone() }
            }
            None => SealPart { range: whole, expiries: from..target },
        })
    }

    /// Returns the horizon to be logged, once the whole range is sealed. The part may have been requested by an earlier
    /// replica of this shard on this node.
    pub fn finish<H: History>(
        &mut self,
        now: Now,
        state: &ShardState<H>,
        (part, is_sealed): (SealPart, bool),
        tuning: &SealTuning,
    ) -> Option<Expiry> {
        let whole = FineRange::from(state.range());
        let continues = |sealed: &SealPart| {
            sealed.expiries == part.expiries && sealed.range.last.checked_add(1) == Some(part.range.first)
        };
        let is_next = part.range.first == whole.first || self.sealed.as_ref().is_some_and(continues);
        let is_due = part.expiries.start == state.horizon() && part.expiries.end <= state.first_open_expiry();
        let counts = is_next && is_due && (is_sealed || planted(Bug::HorizonUnsealed));
        if counts && part.range.last < whole.last && !planted(Bug::SealOnePart) {
            self.sealed = Some(SealPart { range: FineRange { first: whole.first, ..part.range }, ..part });
            return None;
        }
        self.pause_until = now + tuning.retry_after;
        counts.then_some(part.expiries.end)
    }
}
