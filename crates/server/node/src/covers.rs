//! Answering `GetCover`.
//!
//! Of a covered parent the ledger keeps only the ID and the covered coins. Their money may have passed through any number of lost
//! payments, so nobody can tell whose it was, and every payment that may be older than a cover is in doubt.
//!
//! No answer depends on another owner's coins, except to confirm one that the caller states in full. So any token may ask.

use std::sync::Arc;

use tollgate_api::{Cover, CoverQuestion};
use tollgate_archive::Opening;
use tollgate_archiver::{Archiver, find_record};
use tollgate_payment::{Input, Output, PaymentId};
use tollgate_topology::ClientId;

/// `None` means "retry".
pub async fn answer(archiver: &Arc<Archiver>, client: ClientId, question: CoverQuestion) -> Option<Cover> {
    let CoverQuestion { payment, is_accepted, lost_output } = question;
    let openings = Vec::from_iter(archiver.epochs()?.iter().filter_map(|it| it.opening.as_ref()));
    if let Some(output) = lost_output {
        return Some(of_lost(&openings, payment, output));
    }
    let timestamp_us = match is_accepted {
        true => find_record(archiver.clone(), client, payment).await.ok()?.timestamp_us,
        false => u64::MAX,
    };
    // The newest comes first.
    let relevant = [openings.iter().copied().find(|it| !it.cover.is_empty()), last_with_losses(&openings)];
    let [may_predate_a_cover, may_predate_a_loss] =
        relevant.map(|it| it.is_some_and(|opening| may_predate(opening, payment, timestamp_us)));
    let predates_a_cover = relevant[0].is_some_and(|opening| timestamp_us <= opening.time);
    Some(Cover { is_covered: false, may_predate_a_loss, may_predate_a_cover, predates_a_cover })
}

fn of_lost(openings: &[&Opening], payment: PaymentId, Output { owner, amount }: Output) -> Cover {
    let is_meant = |it: &Input| (it.coin.payment, it.owner, it.amount) == (payment, owner, amount);
    Cover {
        is_covered: openings.iter().any(|it| it.cover.iter().any(is_meant)),
        may_predate_a_loss: false,
        predates_a_cover: false,
        may_predate_a_cover: openings
            .iter()
            .any(|it| !it.cover.is_empty() && it.losses.may_include(&payment)),
    }
}

/// The newest comes first, and each has the holes of those before it too.
fn last_with_losses<'a>(openings: &[&'a Opening]) -> Option<&'a Opening> {
    let holes = openings.first()?.losses.holes.len();
    openings.iter().copied().take_while(|it| holes > 0 && it.losses.holes.len() == holes).last()
}

/// A payment that was lost and sent again is older than its timestamp.
fn may_predate(opening: &Opening, payment: PaymentId, timestamp_us: u64) -> bool {
    timestamp_us <= opening.time || opening.losses.may_include(&payment)
}

#[cfg(test)]
mod tests {
    use tollgate_archive::{Hole, Losses};
    use tollgate_payment::{Amount, Expiry, PublicKey};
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

    fn id(byte: u8, expiry: u32) -> PaymentId {
        PaymentId([byte; 32]).with_expiry(Expiry(expiry))
    }

    fn opening(cover: Vec<Input>) -> Opening {
        let hole = Hole { range: IdRange::ALL, first_expiry: Expiry(10), last_expiry: Expiry(50) };
        let losses = Losses { holes: vec![hole], ..Losses::default() };
        Opening { time: 100, cover, losses, ..Opening::default() }
    }

    #[test]
    fn a_payment_is_new_only_if_both_its_timestamp_and_its_id_are() {
        let is_old = |expiry, timestamp_us| may_predate(&opening(Vec::new()), id(1, expiry), timestamp_us);
        assert_eq!([is_old(51, 100), is_old(50, 101), is_old(51, 101)], [true, true, false]);
    }

    #[test]
    fn a_covered_coin_is_confirmed_only_if_it_is_stated_in_full() {
        let output =
            |key, amount| Output { owner: PublicKey([key; 32]), amount: Amount::new(amount).unwrap() };
        let Output { owner, amount } = output(1, 250);
        let covered = opening(vec![Input { coin: id(1, 50).coin(0), owner, amount }]);
        let answer = |opening, id, output| {
            let cover = of_lost(&[opening], id, output);
            (cover.is_covered, cover.may_predate_a_cover)
        };
        assert_eq!(answer(&covered, id(1, 50), output(1, 250)), (true, true));
        for (byte, key, amount) in [(2, 1, 250), (1, 2, 250), (1, 1, 249), (1, 1, 251)] {
            assert_eq!(answer(&covered, id(byte, 50), output(key, amount)), (false, true));
        }
        assert_eq!(answer(&covered, id(1, 51), output(1, 250)), (false, false));
        assert_eq!(answer(&opening(Vec::new()), id(1, 50), output(1, 250)), (false, false));
    }
}
