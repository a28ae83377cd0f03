//! Answering `GetCover`.
//!
//! Of a covered parent the ledger keeps only the ID and the covered coins. So nobody can tell what it was for, and a coin counts
//! as a refund of any payment that it could be a refund of.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_api::CoverQuestion;
use tollgate_archive::Opening;
use tollgate_archiver::{Archiver, find_record};
use tollgate_payment::{Input, Payment, PublicKey, SignedPayment};
use tollgate_topology::ClientId;

/// `None` means "retry".
pub async fn answer(archiver: &Arc<Archiver>, client: ClientId, question: CoverQuestion) -> Option<bool> {
    let CoverQuestion { payment, owners, refund_up_to } = question;
    let mut openings = archiver.epochs()?.iter().filter_map(|it| it.opening.as_ref());
    if refund_up_to == 0 {
        let is_meant = |coin: &Input| coin.coin.payment == payment && owners.contains(&coin.owner);
        return Some(openings.any(|it| it.cover.iter().any(is_meant)));
    }
    let record = find_record(archiver.clone(), client, payment).await.ok()?;
    let signed = SignedPayment::decode(record.signed).ok()?;
    let sale = Sale { payment: signed.payment(), timestamp_us: record.timestamp_us, paid: refund_up_to };
    Some(openings.any(|it| sale.may_be_refunded_by(it, &owners)))
}

struct Sale<'a> {
    payment: &'a Payment,
    timestamp_us: u64,
    paid: u64,
}

impl Sale<'_> {
    /// A refund goes to a payer, or to one of the `others`.
    fn may_be_refunded_by(&self, opening: &Opening, others: &[PublicKey]) -> bool {
        // A payment that was lost and sent again is older than its timestamp.
        if self.timestamp_us > opening.time && !opening.losses.may_include(&self.payment.id()) {
            return false;
        }
        let payees =
            BTreeSet::from_iter(self.payment.inputs().map(|it| it.owner).chain(others.iter().copied()));
        let parents = BTreeSet::from_iter(self.payment.inputs().map(|it| it.coin.payment));
        opening.cover.iter().any(|it| {
            it.amount.get() <= self.paid && payees.contains(&it.owner) && !parents.contains(&it.coin.payment)
        })
    }
}

#[cfg(test)]
mod tests {
    use tollgate_archive::{Hole, Losses};
    use tollgate_payment::{Amount, Draft, Expiry, Output, PaymentId};
    use tollgate_topology::IdRange;

    use super::*;

    #[test]
    fn only_a_coin_that_could_be_a_refund_counts_as_one() {
        let [payer, shop, friend] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        let coin = |parent, owner, amount| Input {
            coin: PaymentId([parent; 32]).coin(0),
            owner,
            amount: Amount::new(amount).unwrap(),
        };
        let spent = coin(1, payer, 250);
        let draft = Draft::transfer(vec![spent], vec![Output { owner: shop, amount: spent.amount }]);
        let payment = &draft.expiring(Expiry(50)).seal().unwrap();
        let counts = |covered, timestamp_us, last_expiry, others: &[PublicKey]| {
            let hole =
                Hole { range: IdRange::ALL, first_expiry: Expiry(0), last_expiry: Expiry(last_expiry) };
            let losses = Losses { holes: vec![hole], ..Losses::default() };
            let opening = Opening { time: 100, cover: vec![covered], losses, ..Opening::default() };
            Sale { payment, timestamp_us, paid: 250 }.may_be_refunded_by(&opening, others)
        };
        assert!(counts(coin(2, payer, 250), 100, 49, &[]));
        assert!(counts(coin(2, friend, 1), 100, 49, &[friend]));
        assert!(counts(coin(2, payer, 250), 101, 50, &[]), "the payment may have been sent again");
        assert!(!counts(coin(2, payer, 250), 101, 49, &[]), "the payment is new");
        assert!(!counts(coin(2, payer, 251), 100, 49, &[]));
        assert!(!counts(coin(2, friend, 250), 100, 49, &[]));
        assert!(!counts(spent, 100, 49, &[]), "the coin is older than the payment");
    }
}
