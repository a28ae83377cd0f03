//! Look-ups whose rows are on their way from the disk. The lane goes on meanwhile.
//!
//! Such a read is judged from the start in a later turn, as if it had only then arrived. So the horizon may pass, or the shard split.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_multiraft::disk::History;
use tollgate_payment::RetryReason;
use tollgate_topology::Now;

use super::{Proposer, ReplyTo};
use crate::{Read, ShardReply, ShardState};

const MOST_IN_A_TURN: usize = 256;
/// A block may never come, if it cannot be read or the kernel keeps dropping it. Once the line has stood for this long, the lane waits.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct ColdReads {
    /// The oldest first, which is about the order in which the disk answers.
    line: VecDeque<(ReplyTo, Read)>,
    first_waits_since: Option<Now>,
}

impl ColdReads {
    pub fn into_callers(self) -> impl Iterator<Item = ReplyTo> {
        self.line.into_iter().map(|(caller, _)| caller)
    }
}

impl Proposer {
    pub(super) fn await_disk(&mut self, caller: ReplyTo, read: Read) {
        match self.cold_reads.line.len() < self.tuning.max_waiting_reads {
            true => self.cold_reads.line.push_back((caller, read)),
            false => caller.reply(&mut self.replies, ShardReply::Busy(RetryReason::Overloaded)),
        }
    }

    pub(super) fn resume_cold_reads<H: History>(&mut self, state: &ShardState<H>) {
        for _ in 0..MOST_IN_A_TURN {
            let first = self.cold_reads.line.front();
            let Some(Ok(reply)) = first.map(|(_, read)| state.read_at_once(read)) else { return };
            self.resume_first(reply);
        }
    }

    pub fn force_cold_reads<H: History>(&mut self, now: Now, state: &ShardState<H>) {
        let ColdReads { line, first_waits_since } = &mut self.cold_reads;
        if line.is_empty() || now < *first_waits_since.get_or_insert(now) + PATIENCE {
            return;
        }
        for _ in 0..line.len().min(MOST_IN_A_TURN) {
            self.resume_first(state.read(&self.cold_reads.line[0].1));
        }
    }

    fn resume_first(&mut self, present: ShardReply) {
        let (caller, read) = self.cold_reads.line.pop_front().expect("a read was just judged");
        self.cold_reads.first_waits_since = None;
        match self.has_diverged {
            true => caller.reply(&mut self.replies, ShardReply::Busy(RetryReason::ArchiveUnavailable)),
            false => self.take_read_with(caller, read, present),
        }
    }
}
