//! The final answers to one planned payment and its rivals. Exactly one of them is accepted, unless all expire.

use std::time::Instant;

use tollgate_payment::{ClientResponse, PaymentId, RejectReason, Verdict};

pub(super) struct Answers {
    rivals: u32,
    heard: u32,
    winners: u32,
    expired: u32,
    /// Whether some answer was wrong whatever the others are.
    is_wrong: bool,
    /// The first wrong answer, or else the latest refusal.
    refusal: Option<ClientResponse>,
    pub accepted_at: Option<Instant>,
    pub latest_at: Instant,
}

impl Answers {
    pub fn new(rivals: usize, planned: Instant) -> Self {
        let (heard, winners, expired, is_wrong, refusal, accepted_at) = Default::default();
        Self {
            rivals: rivals as u32,
            heard,
            winners,
            expired,
            is_wrong,
            refusal,
            accepted_at,
            latest_at: planned,
        }
    }

    pub fn hear(&mut self, response: ClientResponse, at: Instant, may_have_expired: impl FnOnce() -> bool) {
        (self.heard, self.latest_at) = (self.heard + 1, self.latest_at.max(at));
        if response == ClientResponse::Submit(Verdict::Accepted) {
            self.winners += 1;
            self.accepted_at.get_or_insert(at);
        } else if !self.is_wrong {
            let has_expired = is_rejection(response, RejectReason::Expired) && may_have_expired();
            self.expired += u32::from(has_expired);
            self.is_wrong = !has_expired && !is_rejection(response, RejectReason::SpentOrMissing);
            self.refusal = Some(response);
        }
    }

    pub fn has_rivals(&self) -> bool {
        self.rivals > 0
    }

    pub fn are_complete(&self) -> bool {
        self.heard > self.rivals
    }

    pub fn have_all_expired(&self) -> bool {
        self.expired > self.rivals
    }

    /// What is wrong with complete answers that have not all expired.
    pub fn complaint(&self, id: PaymentId) -> Option<String> {
        let Self { rivals, winners, refusal, .. } = self;
        (self.is_wrong || *winners != 1).then(|| match (rivals, refusal) {
            (0, Some(refusal)) => format!("the honest payment {id} was answered {refusal:?}"),
            _ => format!("of {id} and its rivals, {winners} were accepted; a refusal was {refusal:?}"),
        })
    }
}

pub(super) fn is_rejection(response: ClientResponse, reason: RejectReason) -> bool {
    matches!(response, ClientResponse::Submit(Verdict::Rejected(rejection)) if rejection.reason == reason)
}
