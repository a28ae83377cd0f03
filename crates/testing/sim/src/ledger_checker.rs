//! A reference ledger, kept outside the cluster by independent code, against which every response is checked.
//!
//! A payment enters the reference ledger at the instant when any replica first applies it. That is before any client
//! can hear of it, so this check is stricter than linearizability.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_multiraft::disk::HistoryRecord;
use tollgate_payment::{
    ClientRequest, ClientResponse, CoinId, CoinStatus, Expiry, Input, Output, Payment, PaymentId,
    PaymentStatus, RejectReason, Rejection, RetryReason, Verdict,
};
use tollgate_topology::IdRange;

/// An instant in the reference ledger's history, given as the number of payments accepted until then.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AcceptedCount(usize);

#[derive(Default)]
pub struct LedgerChecker {
    submitted: BTreeMap<PaymentId, Payment>,
    accepted: BTreeMap<PaymentId, (AcceptedCount, HistoryRecord)>,
    spenders: BTreeMap<CoinId, PaymentId>,
    /// The payments of which some client has been told `expired`.
    pub expired: BTreeSet<PaymentId>,
    /// The highest horizon that waited for all shards. Nothing below it may be accepted any more.
    horizon: Expiry,
    /// The highest horizon that a shard has had while it had this range.
    horizons: Vec<(IdRange, Expiry)>,
}

impl LedgerChecker {
    pub fn raise_horizon(&mut self, range: IdRange, to: Expiry, common: Expiry) {
        self.horizon = self.horizon.max(common);
        self.horizons.retain(|&(earlier, horizon)| earlier != range || horizon > to);
        self.horizons.push((range, to));
    }

    /// Whether the payment is below the horizon of its own home.
    pub fn is_forgotten(&self, id: &PaymentId) -> bool {
        self.horizons.iter().any(|(range, horizon)| range.contains(id) && id.expiry() < *horizon)
    }

    pub fn moment(&self) -> AcceptedCount {
        AcceptedCount(self.accepted.len())
    }

    pub fn note_submission(&mut self, payment: &Payment) {
        self.submitted.entry(payment.id()).or_insert_with(|| payment.clone());
    }

    pub fn payment(&self, id: PaymentId) -> &Payment {
        self.submitted.get(&id).unwrap_or_else(|| panic!("nobody submitted {id}"))
    }

    /// Records that a replica has applied the payment. The first time it must be valid, and later records must match.
    pub fn record(&mut self, id: PaymentId, record: HistoryRecord) {
        if let Some((_, first)) = self.accepted.get(&id) {
            return assert_eq!(*first, record, "{id} was accepted twice");
        }
        assert!(!self.expired.contains(&id), "{id} was accepted after a client was told that it had expired");
        assert!(id.expiry() >= self.horizon && !self.is_forgotten(&id), "{id} was accepted below a horizon");
        let payment = self.payment(id).clone();
        assert_eq!(record.outputs, payment.output_count(), "{id} is recorded wrongly");
        for Input { coin, owner, amount, asset } in payment.inputs() {
            let stated = Some(Output { owner, amount, asset });
            assert_eq!(self.output(coin, self.moment()), stated, "{id} spent {coin}, which is not as stated");
            if let Some(rival) = self.spenders.insert(coin, id) {
                panic!("{coin} was spent twice, by {rival} and by {id}");
            }
        }
        self.accepted.insert(id, (AcceptedCount(self.accepted.len() + 1), record));
    }

    /// Whether `answer` was true at some instant since the request was sent, which was at `asked`.
    ///
    /// Every reason for a rejection is permanent and prevents the payment from being accepted, so final responses that
    /// pass this check cannot contradict each other.
    pub fn allow(
        &self,
        client_request: &ClientRequest<Payment>,
        asked: AcceptedCount,
        answer: ClientResponse,
    ) -> bool {
        let now = self.moment();
        match (client_request, answer) {
            (ClientRequest::Submit(payment), ClientResponse::Submit(verdict)) => match verdict {
                Verdict::Accepted => self.was_accepted(payment.id(), now),
                Verdict::EXPIRED => !self.was_accepted(payment.id(), now),
                Verdict::Rejected(rejection) => self.has_cause(payment, rejection),
                Verdict::Retry(retry) if retry.reason == RetryReason::ParentUnseen => {
                    payment.inputs().any(|input| !self.was_accepted(input.coin.payment, asked))
                }
                Verdict::Retry(_) => true,
            },
            (&ClientRequest::Status(id), ClientResponse::Status(status)) => match status {
                PaymentStatus::Accepted => self.was_accepted(id, now),
                PaymentStatus::NotFound => !self.was_accepted(id, asked),
                PaymentStatus::Expired => !self.was_accepted(id, now),
                PaymentStatus::Unavailable(_) => true,
                // This ledger is never restored.
                PaymentStatus::MaybeLost { .. } => false,
            },
            (&ClientRequest::Coin(Input { coin, owner, amount, asset }), ClientResponse::Coin(status)) => {
                match status {
                    CoinStatus::Unspent(output) => {
                        output == Output { owner, amount, asset }
                            && self.output(coin, now) == Some(output)
                            && !self.was_spent(coin, asked)
                    }
                    CoinStatus::SpentOrMissing => {
                        let is_false = self.output(coin, now) != Some(Output { owner, amount, asset });
                        let is_final =
                            self.was_accepted(coin.payment, now) || self.is_forgotten(&coin.payment);
                        self.was_spent(coin, now) || (is_false && is_final)
                    }
                    CoinStatus::NotFound => !self.was_accepted(coin.payment, asked),
                    CoinStatus::Unavailable(_) => true,
                    CoinStatus::MaybeLost { .. } => false,
                }
            }
            _ => false,
        }
    }

    /// Whether some parent has not been accepted so far.
    pub fn is_orphan(&self, payment: &Payment) -> bool {
        payment.inputs().any(|input| !self.was_accepted(input.coin.payment, self.moment()))
    }

    pub fn submitted(&self) -> impl Iterator<Item = &Payment> {
        self.submitted.values()
    }

    pub fn accepted(&self) -> impl ExactSizeIterator<Item = &Payment> {
        self.accepted.keys().map(|id| &self.submitted[id])
    }

    /// Every coin that was ever created, with whether it is spent.
    pub fn coins(&self) -> impl Iterator<Item = (Input, bool)> {
        let coins = self.accepted().flat_map(|payment| (0..payment.output_count()).map(|n| payment.spend(n)));
        coins.map(|input| (input, self.spenders.contains_key(&input.coin)))
    }

    fn has_cause(&self, payment: &Payment, rejection: Rejection) -> bool {
        let Some(input) = rejection.input.map(|position| payment.input(position)) else { return false };
        let output = self.output(input.coin, self.moment());
        match rejection.reason {
            RejectReason::SpentOrMissing => {
                self.spenders.get(&input.coin).is_some_and(|id| *id != payment.id())
                    || output.is_some_and(|output| (output.owner, output.asset) != (input.owner, input.asset))
                    || (output.is_none() && self.is_forgotten(&input.coin.payment))
            }
            RejectReason::WrongAmount => output.is_some_and(|output| output.amount != input.amount),
            RejectReason::NoSuchOutput => output.is_none() && self.accepted.contains_key(&input.coin.payment),
            _ => false,
        }
    }

    pub fn serial(&self, id: PaymentId) -> Option<u64> {
        self.accepted.get(&id).map(|(_, record)| record.serial)
    }

    pub fn was_accepted(&self, id: PaymentId, by: AcceptedCount) -> bool {
        self.accepted.get(&id).is_some_and(|(moment, _)| *moment <= by)
    }

    pub fn was_spent(&self, coin: CoinId, by: AcceptedCount) -> bool {
        self.spenders.get(&coin).is_some_and(|spender| self.was_accepted(*spender, by))
    }

    fn output(&self, coin: CoinId, by: AcceptedCount) -> Option<Output> {
        let parent = self.submitted.get(&coin.payment).filter(|_| self.was_accepted(coin.payment, by))?;
        (coin.index < parent.output_count()).then(|| parent.output(coin.index))
    }
}
