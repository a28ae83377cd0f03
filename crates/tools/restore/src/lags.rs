//! Whether a clock's time can serve as a cut. After an outage, timestamps are early until ledger time has caught up.

use anyhow::{Result, bail};
use tollgate_archive::Reminder;
use tollgate_export::show_time;

use crate::OldEpoch;

impl OldEpoch {
    /// Fails if a payment may have been accepted after `time` by the clocks, and have no later timestamp.
    pub(crate) fn check_timely(&self, time: u64) -> Result<()> {
        let lag_around = |time: &u64| {
            self.reminders.iter().find_map(|it| match *it {
                Reminder::Lag { epoch, from_us, until_us } if epoch == self.number() => {
                    (from_us < *time && *time < until_us).then_some(from_us)
                }
                _ => None,
            })
        };
        let Some(before) = std::iter::successors(lag_around(&time), lag_around).last() else { return Ok(()) };
        bail!(
            "ledger time was behind the clocks at {}, so payments that were made later have earlier timestamps. To drop them all, \
             give --until {}. If your time is a timestamp of the feed, add --by-timestamp",
            show_time(time),
            show_time(before.max(self.opened_at()))
        )
    }
}
