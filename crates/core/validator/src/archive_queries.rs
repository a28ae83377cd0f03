//! Queries about payments below the horizon, which the node looks up in the archive for the validator.

use std::collections::BTreeMap;

use tollgate_payment::{ClientResponse, PaymentId, PaymentStatus, RetryReason, Verdict};
use tollgate_probe::{Bug, planted};

use crate::attempt::retry_later;

/// The most queries that may be with the archive. Any more are refused at once, so that a slow archive cannot fill
/// the validator with waiting tasks.
const MAX_QUERIES: usize = 512;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ArchiveAnswer {
    Accepted,
    /// A sealed file covers the ID, and does not list it.
    NeverAccepted,
    /// No sealed file covers the ID, or the archive could not be read.
    Unknown,
}

impl ArchiveAnswer {
    pub(crate) fn response(self, is_submission: bool) -> ClientResponse {
        let retry = retry_later(RetryReason::ArchiveUnavailable);
        let (verdict, status) = match self {
            Self::Accepted => (Verdict::Accepted, PaymentStatus::Accepted),
            Self::Unknown if !planted(Bug::TrustUncovered) => {
                (Verdict::Retry(retry), PaymentStatus::Unavailable(retry))
            }
            Self::NeverAccepted | Self::Unknown => (Verdict::EXPIRED, PaymentStatus::Expired),
        };
        if is_submission { ClientResponse::Submit(verdict) } else { ClientResponse::Status(status) }
    }
}

/// The queries that are with the archive. A query's tag is the number of its task.
#[derive(Default)]
pub(crate) struct ArchiveQueries {
    /// The slab index of each task. An entry stays until the archive answers, even if its task has given up.
    places: BTreeMap<u64, usize>,
    pub unsent: Vec<(u64, PaymentId)>,
}

impl ArchiveQueries {
    /// Returns whether there was room.
    pub fn ask(&mut self, (place, number): (usize, u64), payment: PaymentId) -> bool {
        let has_room = self.places.len() < MAX_QUERIES;
        if has_room {
            self.places.insert(number, place);
            self.unsent.push((number, payment));
        }
        has_room
    }

    pub fn finish(&mut self, number: u64) -> Option<usize> {
        self.places.remove(&number)
    }
}
