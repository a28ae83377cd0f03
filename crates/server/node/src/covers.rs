//! Answering `GetCover`.
//!
//! Of a covered parent the ledger keeps only the ID and the covered coins. So nobody can tell what it was for, and a coin counts
//! as a refund of any payment that it could be a refund of.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_api::{Cover, CoverQuestion};
use tollgate_archive::Opening;
use tollgate_archiver::{Archiver, find_record};
use tollgate_payment::{Input, Payment, PublicKey, SignedPayment};
use tollgate_topology::ClientId;

/// `None` means "retry".
pub async fn answer(archiver: &Arc<Archiver>, client: ClientId, question: CoverQuestion) -> Option<Cover> {
    let CoverQuestion { payment, owners, refund_up_to } = question;
    let openings = Vec::from_iter(archiver.epochs()?.iter().filter_map(|it| it.opening.as_ref()));
    if refund_up_to == 0 {
        let is_meant = |coin: &Input| coin.coin.payment == payment && owners.contains(&coin.owner);
        let is_covered = openings.iter().any(|it| it.cover.iter().any(is_meant));
        return Some(Cover { is_covered, ..Cover::default() });
    }
    let record = find_record(archiver.clone(), client, payment).await.ok()?;
    let signed = SignedPayment::decode(record.signed).ok()?;
    let sale = Sale { payment: signed.payment(), timestamp_us: record.timestamp_us, paid: refund_up_to };
    Some(Cover {
        is_covered: openings.iter().any(|it| sale.may_be_refunded_by(it, &owners)),
        may_predate_a_loss: last_with_losses(&openings).is_some_and(|it| sale.may_predate(it)),
    })
}

/// The newest comes first, and each has the holes of those before it too.
fn last_with_losses<'a>(openings: &[&'a Opening]) -> Option<&'a Opening> {
    let holes = openings.first()?.losses.holes.len();
    openings.iter().copied().take_while(|it| holes > 0 && it.losses.holes.len() == holes).last()
}

struct Sale<'a> {
    payment: &'a Payment,
    timestamp_us: u64,
    paid: u64,
}

impl Sale<'_> {
    /// A payment that was lost and sent again is older than its timestamp.
    fn may_predate(&self, opening: &Opening) -> bool {
        self.timestamp_us <= opening.time || opening.losses.may_include(&self.payment.id())
    }

    /// A refund goes to a payer, or to one of the `others`.
    fn may_be_refunded_by(&self, opening: &Opening, others: &[PublicKey]) -> bool {
        if !self.may_predate(opening) {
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
    fn a_restore_that_adds_no_hole_has_lost_nothing() {
        let hole = Hole { range: IdRange::ALL, first_expiry: Expiry(0), last_expiry: Expiry(1) };
        let [first, second, third, fourth] = [(1, 0), (2, 1), (3, 2), (4, 2)].map(|(time, holes)| {
            let losses = Losses { holes: vec![hole; holes], ..Losses::default() };
            Opening { time, losses, ..Opening::default() }
        });
        assert_eq!(last_with_losses(&[&fourth, &third, &second, &first]), Some(&third));
        assert_eq!(last_with_losses(&[&second, &first]), Some(&second));
        assert_eq!(last_with_losses(&[&first]), None);
    }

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
