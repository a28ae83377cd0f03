//! The bounds that a mark gives, from which a restore learns whether the archive has all of a shard's payments.
//!
//! A mark is made before its entries are applied, so every Commit in them counts as if it will be accepted.

use tollgate_multiraft::Bounds;
use tollgate_payment::Expiry;
use tollgate_topology::Timestamp;

use crate::Write;

/// The most by which one entry can raise the bounds.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Rise {
    commits: u64,
    time: Timestamp,
    expiry: Expiry,
}

impl Rise {
    pub fn with(self, write: &Write) -> Self {
        match write {
            Write::Commit { payment, after, .. } => Self {
                commits: self.commits + 1,
                time: self.time.max(*after),
                expiry: self.expiry.max(payment.expiry()),
            },
            Write::AdvanceTime(time) => Self { time: self.time.max(*time), ..self },
            _ => self,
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
