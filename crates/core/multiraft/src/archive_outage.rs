//! Whether the archive is *out* for this host. Only then may its leaders take the [shortcut](crate::replica).
//!
//! An answer that takes the shortcut has no mark yet and has met none, so voters that forget it together go unnoticed. The
//! verdict is therefore slow to be reached and quick to lapse. Only exchanges that go on failing or being late keep it up.
//!
//! A snapshot of the machine has the verdict too. So where exchanges fail quickly, each answer also waits for the failure of
//! one that began after it. Where they hang, that wait would be too long, and only a [sign of the revert](crate::revert_signs)
//! voids the verdict.
//!
//! Time is counted in the ticks that the host has taken. A process that was paused, or resumed from a snapshot, has not
//! given the archive a chance meanwhile, however far its clock has moved. Nor has one whose thread for the archive is not running.

use crate::timeouts::{
    FAILING_TICKS, FORGET_FAILURE_TICKS, LATE_ROUND_TICKS, LOG_OUTAGE_EVERY_TICKS, OUTAGE_LAPSES_TICKS,
    QUICK_FAILURE_TICKS,
};

#[derive(Default)]
pub(crate) struct ArchiveOutage {
    is_out: bool,
    /// The last exchange took too long for each answer to wait for one.
    was_slow: bool,
    /// The tick until which the verdict is not logged again.
    quiet_until: u64,
    /// The caller is making no progress with the exchange for reasons of its own.
    pub is_caller_stalled: bool,
    ticks: u64,
    /// The tick at which the last exchange began, or at which it ended if it is over.
    since: u64,
    /// Whether the exchange that is under way writes a mark.
    under_way: Option<bool>,
    /// The ticks of the first and the last of a run of failures.
    failures: Option<(u64, u64)>,
}

impl ArchiveOutage {
    pub fn is_out(&self) -> bool {
        self.is_out
    }

    /// Whether it is out, and answers cannot wait for exchanges of their own.
    pub fn is_unresponsive(&self) -> bool {
        self.is_out && (self.was_slow || (self.under_way.is_some() && self.is_late()))
    }

    pub fn tick(&mut self) {
        if self.is_caller_stalled && self.under_way.is_some() {
            return;
        }
        self.ticks += 1;
        match self.under_way {
            Some(_) => self.is_out |= self.is_late(),
            None => self.is_out &= self.ticks - self.since <= OUTAGE_LAPSES_TICKS,
        }
        self.failures.take_if(|(_, last)| self.ticks - *last > FORGET_FAILURE_TICKS);
        if self.is_out && self.ticks >= self.quiet_until {
            self.quiet_until = self.ticks + LOG_OUTAGE_EVERY_TICKS;
            let cause = if self.failures.is_some() { "fail" } else { "take over half a second" };
            tracing::warn!(
                "rounds in the archive {cause}, so answers that every voter has are given without a mark"
            );
        }
    }

    /// Forgets all that has been seen of the archive. An exchange that is under way is timed from now.
    pub fn judge_afresh(&mut self) {
        (self.is_out, self.was_slow, self.failures, self.since) = (false, false, None, self.ticks);
    }

    pub fn begin_exchange(&mut self, writes: bool) {
        (self.under_way, self.since) = (Some(writes), self.ticks);
    }

    /// Only the first call for an exchange counts.
    pub fn end_exchange(&mut self, has_failed: bool) {
        let Some(has_written) = self.under_way.take() else { return };
        if has_failed {
            let first = self.failures.map_or(self.ticks, |(first, _)| first);
            self.failures = Some((first, self.ticks));
            self.is_out |= self.ticks - first >= FAILING_TICKS;
        } else {
            // A full archive can still be read, and that must not keep its failures from adding up.
            self.failures.take_if(|_| has_written);
            self.is_out = self.is_late();
        }
        (self.was_slow, self.since) = (self.ticks - self.since > QUICK_FAILURE_TICKS, self.ticks);
    }

    fn is_late(&self) -> bool {
        self.ticks - self.since > LATE_ROUND_TICKS
    }
}
