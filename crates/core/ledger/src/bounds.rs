//! The bounds that a mark gives, from which a restore learns whether the archive has all of a shard's payments.
//!
//! A mark is made before its entries are applied, so every Commit in them counts as if it will be accepted.

use tollgate_multiraft::Bounds;
use tollgate_payment::{Expiry, Payment};
use tollgate_topology::Timestamp;

use crate::Write;
use crate::entry::{Batch, EntryReader};
use crate::step::Step;

/// The most by which one entry can raise the bounds.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Rise {
    pub steps: usize,
    commits: u64,
    time: Timestamp,
    expiry: Expiry,
}

impl Rise {
    pub fn of(entry: &[u8]) -> Self {
        Self::with_payments(entry, |_| {})
    }

    /// Shows `visit` the payment of each Commit as well.
    pub fn with_payments(entry: &[u8], mut visit: impl FnMut(&Payment<&[u8]>)) -> Self {
        let mut reader = EntryReader::new(entry);
        let mut rise = Self { time: reader.time, ..Self::default() };
        Batch::lend(|batch| {
            while reader.fill(batch) {
                batch.for_each(|step| rise.add(step, &mut visit));
            }
        });
        rise
    }

    fn add(&mut self, step: Step, mut visit: impl FnMut(&Payment<&[u8]>)) {
        self.steps += 1;
        match step {
            Step::Commit(commit) => {
                visit(&commit.payment);
                self.commits += 1;
                self.time = self.time.max(commit.after);
                self.expiry = self.expiry.max(commit.payment.expiry());
            }
            Step::Plain(&Write::AdvanceTime(time)) => self.time = self.time.max(time),
            _ => {}
        }
    }

    pub fn raise(bounds: Bounds, rise: Self) -> Bounds {
        Bounds {
            serial: bounds.serial + rise.commits,
            // Each payment's timestamp is one above all that came before it.
            time: Timestamp(bounds.time.max(rise.time).0.saturating_add(rise.commits)),
            expiry: bounds.expiry.max(rise.expiry),
        }
    }
}
