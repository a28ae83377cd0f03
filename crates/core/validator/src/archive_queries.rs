//! Queries about payments below the horizon, which the node looks up in the archive for the validator.
//!
//! Such a query has no task and no deadline. It waits for its turn for as long as the archive answers, and the node
//! gives it up when the archive does not.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_flow::Holdings;
use tollgate_ledger::{Ticket, Write};
use tollgate_payment::{ClientResponse, CoinId, PaymentId, PaymentStatus, RetryReason, Verdict};
use tollgate_probe::{Bug, planted};
use tollgate_topology::ClientId;

use crate::attempt::retry_later;

/// The most queries that may be with the archive. A client may have only as many as are still free, which leaves room
/// for others. The node holds streams' look-ups back by the same rule at a quarter of this, so those are slowed and not refused.
const MAX_QUERIES: usize = 1 << 19;
/// With less room than this, queries are refused at random, and the more often the less there is. With a sharp limit,
/// each answer's place would go to the query that a client sends on getting that answer, and never to a retry.
const SHORT_OF_ROOM: u64 = 2048;
/// The most claims that may be with the archive. The others are reported again.
const MAX_CLAIMS: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ArchiveAnswer {
    Accepted,
    /// A sealed file covers the ID, and does not list it.
    NeverAccepted,
    /// No sealed file covers the ID, or the archive could not be read.
    Unknown,
    /// The archive was not asked, since the client has its share of queries waiting.
    TooMany,
}

impl ArchiveAnswer {
    fn response(self, is_submission: bool) -> ClientResponse {
        let is_excess = self == Self::TooMany;
        let retry =
            retry_later(if is_excess { RetryReason::RateLimited } else { RetryReason::ArchiveUnavailable });
        let (verdict, status) = match self {
            Self::Accepted => (Verdict::Accepted, PaymentStatus::Accepted),
            Self::NeverAccepted => (Verdict::EXPIRED, PaymentStatus::Expired),
            Self::Unknown if planted(Bug::TrustUncovered) => (Verdict::EXPIRED, PaymentStatus::Expired),
            Self::Unknown | Self::TooMany => (Verdict::Retry(retry), PaymentStatus::Unavailable(retry)),
        };
        if is_submission { ClientResponse::Submit(verdict) } else { ClientResponse::Status(status) }
    }
}

/// A client's request that waits for the archive.
#[derive(Clone, Copy)]
pub(crate) struct OldRequest {
    pub tag: u64,
    pub client: ClientId,
    pub is_submission: bool,
}

impl OldRequest {
    pub fn answer(self, answer: ArchiveAnswer) -> (u64, ClientResponse) {
        (self.tag, answer.response(self.is_submission))
    }
}

/// A ticket whose payment is below its home's horizon. Its claims have ended long ago, unless their shard was
/// stalled for so long that the home stopped waiting for it.
pub(crate) struct ForgottenTicket {
    pub payment: PaymentId,
    pub ticket: Ticket,
    pub coins: BTreeSet<CoinId>,
}

impl ForgottenTicket {
    pub fn resolve(self, answer: ArchiveAnswer) -> impl Iterator<Item = Write> {
        self.coins.into_iter().filter_map(move |coin| match answer {
            ArchiveAnswer::Accepted => Some(Write::Settle { coin }),
            ArchiveAnswer::TooMany => None,
            ArchiveAnswer::Unknown if !planted(Bug::ReleaseForgotten) => None,
            ArchiveAnswer::NeverAccepted | ArchiveAnswer::Unknown => {
                Some(Write::Release { coin, ticket: self.ticket })
            }
        })
    }
}

/// The queries that are with the archive. A query's tag is the number of the task that it was.
#[derive(Default)]
pub(crate) struct ArchiveQueries {
    open: BTreeMap<u64, OldRequest>,
    by_client: Holdings<ClientId>,
    pub claims: BTreeMap<u64, ForgottenTicket>,
    pub unsent: Vec<(u64, ClientId, PaymentId)>,
}

impl ArchiveQueries {
    /// Returns whether there was room.
    pub fn ask(&mut self, number: u64, request: OldRequest, payment: PaymentId) -> bool {
        let client = request.client;
        // Fibonacci hashing of the task's number stands in for a random draw.
        let margin = (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % SHORT_OF_ROOM;
        let has_room = self.by_client.fits(client, 1, MAX_QUERIES + 1 - margin as usize);
        if has_room {
            self.open.insert(number, request);
            self.by_client.add(client, 1);
            self.unsent.push((number, client, payment));
        }
        has_room
    }

    pub fn ask_about_claims(&mut self, number: u64, old: ForgottenTicket) {
        let is_asked = self.claims.values().any(|it| (it.payment, it.ticket) == (old.payment, old.ticket));
        if !is_asked && self.claims.len() < MAX_CLAIMS {
            self.unsent.push((number, ClientId(0), old.payment));
            self.claims.insert(number, old);
        }
    }

    pub fn finish(&mut self, number: u64) -> Option<OldRequest> {
        self.open.remove(&number).inspect(|request| self.by_client.remove(request.client, 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(client: u32) -> OldRequest {
        OldRequest { tag: 0, client: ClientId(client), is_submission: false }
    }

    #[test]
    fn a_client_that_asks_without_end_leaves_room_for_another() {
        let (mut queries, mut numbers) = (ArchiveQueries::default(), 0..);
        let mut fill = |client| {
            numbers
                .by_ref()
                .take(800_000)
                .filter(|&it| queries.ask(it, of(client), PaymentId([0; 32])))
                .count()
        };
        assert_eq!([fill(1), fill(2), fill(1)], [262_144, 131_072, 0]);
        (0..2_400_000).for_each(|number| _ = queries.finish(number));
        assert_eq!(queries.by_client.largest(), None);
    }

    /// Three streams of one client may have this many look-ups unanswered.
    #[test]
    fn a_client_with_three_full_streams_is_refused_no_old_status() {
        let mut queries = ArchiveQueries::default();
        let refused = (0..3 << 14).filter(|&it| !queries.ask(it, of(1), PaymentId([0; 32]))).count();
        assert_eq!(refused, 0, "old statuses were refused");
    }

    /// Nothing holds these back before they reach the lane.
    #[test]
    fn a_client_with_ten_http_batches_is_refused_no_old_status() {
        let mut queries = ArchiveQueries::default();
        let refused = (0..10 << 14).filter(|&it| !queries.ask(it, of(1), PaymentId([0; 32]))).count();
        assert_eq!(refused, 0, "old statuses were refused");
    }

    /// Four times as much is asked as the archive can answer, and new queries always come right after the answers.
    #[test]
    fn under_overload_a_retry_has_about_the_chance_of_a_new_query() {
        let (mut queries, mut numbers, mut admitted) = (ArchiveQueries::default(), 0.., [0; 2]);
        let mut with_archive = std::collections::VecDeque::new();
        for _ in 0..32 * 20_000 {
            with_archive.extend(queries.unsent.drain(..));
            for (number, ..) in with_archive.drain(..with_archive.len().min(8)) {
                queries.finish(number);
            }
            for (kind, count) in [8, 24].into_iter().enumerate() {
                let asked = numbers.by_ref().take(count);
                admitted[kind] += asked.filter(|&it| queries.ask(it, of(0), PaymentId([0; 32]))).count();
            }
        }
        let [new, retried] = admitted;
        assert!(retried > 2 * new, "{new} new queries and {retried} retries were admitted");
    }
}
