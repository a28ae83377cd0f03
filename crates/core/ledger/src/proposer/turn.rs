//! Bounding the screening that a leader does in one turn of its lane.
//!
//! One small request can wake tens of megabytes of parked ones, while the lane has heartbeats to send. So a
//! turn has an allowance, counted in inputs, and what does not fit waits in the backlog for the next.

use tollgate_coins::CoinTag;
use tollgate_multiraft::disk::History;
use tollgate_payment::RetryReason;
use tollgate_probe::reached;

use super::parking::Awaited;
use super::{PendingWrite, Proposer, coin_at};
use crate::{Obstacle, ShardReply, ShardState, Write};

/// A turn screens about as many inputs as would fill one log entry, so the log is never kept waiting.
const ENTRY_BYTES_PER_INPUT: usize = 64;

/// How far a write has got with its screening.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ScreeningProgress {
    New,
    /// The write has been parked before.
    Waited,
    /// It waited for the parent of this input. The parents of those before it have been seen.
    WaitedForParent(u16),
    /// The write's wait timed out, and a quorum has since confirmed this leader, so a parent may now be
    /// reported as unseen.
    LastLook,
}

impl Proposer {
    /// Renews the allowance, and spends it on the backlog first.
    pub fn begin_turn<H: History>(&mut self, state: &ShardState<H>) {
        self.screened = 0;
        self.resume_cold_reads(state);
        self.screen_backlog(state);
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Screens a write that has just arrived, now or in a later turn. `tags` are those of its inputs here.
    #[inline]
    pub(super) fn admit<H: History>(
        &mut self,
        state: &ShardState<H>,
        pending: &PendingWrite,
        tags: &[CoinTag],
    ) {
        // Several replicas may resolve one claim, and one that is behind resolves claims that have ended.
        if let Write::Release { coin, ticket } = &pending.write
            && !self.busy.knows(state, coin, *ticket)
        {
            return;
        }
        // Writes that end a claim skip the backlog, since they are cheap and free the coins that others wait for.
        let ends_a_claim = !matches!(pending.write, Write::Claim { .. } | Write::Commit { .. });
        if ends_a_claim || self.has_allowance() {
            self.resume(state, pending, tags);
            self.screen_backlog(state);
        } else if self.backlog.is_over_share(pending.client, self.tuning.max_parked_bytes) {
            pending.caller.reply(&mut self.replies, ShardReply::Busy(RetryReason::Overloaded));
        } else {
            reached("proposer: a write waited for the next turn");
            self.backlog.push(pending.to_keep());
        }
    }

    /// Screens the backlog until it is empty or the allowance is spent. Each payment of a chain can add its
    /// child to the backlog.
    #[inline]
    pub(super) fn screen_backlog<H: History>(&mut self, state: &ShardState<H>) {
        if self.has_backlog() {
            self.work_on_backlog(state);
        }
    }

    #[inline(never)]
    fn work_on_backlog<H: History>(&mut self, state: &ShardState<H>) {
        while self.has_backlog()
            && self.has_allowance()
            && let Some(pending) = self.backlog.pop()
        {
            let before = self.screened;
            self.resume(state, &pending, &state.input_tags(&pending.write));
            self.backlog.charge(self.screened - before);
        }
    }

    #[inline]
    pub(super) fn has_allowance(&self) -> bool {
        self.screened <= self.tuning.max_entry_bytes / ENTRY_BYTES_PER_INPUT
    }

    /// Continues screening a write from where it stopped, and counts the inputs that it looks at.
    fn resume<H: History>(&mut self, state: &ShardState<H>, pending: &PendingWrite, tags: &[CoinTag]) {
        let progress = pending.progress;
        // Judging all of a child's inputs as each of its parents arrives would be quadratic.
        if let (ScreeningProgress::WaitedForParent(last), Write::Commit { payment, .. }) =
            (progress, &pending.write)
            && let Some(input) = state.unseen_parent(payment, last + 1, |it| self.expects(pending, it))
        {
            self.screened += usize::from(input - last);
            let parent = Awaited::Parent(coin_at(&pending.write, input).payment);
            let reply = ShardReply::Refused { input, obstacle: Obstacle::ParentUnseen };
            let patience = self.patience(pending);
            return self.park(pending, parent, patience, reply);
        }
        if pending.write.is_damaged() {
            reached("proposer: a damaged payment refused");
            return pending.caller.reply(&mut self.replies, ShardReply::Busy(RetryReason::Overloaded));
        }
        self.screened += match &pending.write {
            Write::Commit { payment, .. } => usize::from(payment.input_count().max(1)),
            _ => 1,
        };
        if progress == ScreeningProgress::LastLook
            && let Err(reply) = state.judge(&pending.write, |_| false)
        {
            return pending.caller.reply(&mut self.replies, reply);
        }
        self.screen(state, pending, tags, progress == ScreeningProgress::New);
    }
}
