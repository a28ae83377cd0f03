//! Which of the archived payments beyond the cut can be kept: the largest set in which every payment has its parents.
//!
//! A payment is later than its parents, and no later than its own expiry. So a parent is in the archive if its child, or its
//! expiry, is at or below its stream's watermark. Only the other parents are *suspects*, and have to be looked for.

use std::collections::BTreeSet;

use tollgate_payment::{Input, Payment, PaymentId};
use tollgate_topology::Timestamp;

/// An archived payment beyond the cut.
#[derive(Debug, Clone)]
pub(crate) struct Survivor {
    pub timestamp: u64,
    pub payment: Payment,
}

/// The parents that are lost, unless the archive has them at or below the cut.
pub(crate) fn suspects(survivors: &[Survivor], watermark: impl Fn(&PaymentId) -> u64) -> BTreeSet<PaymentId> {
    let mut suspects = BTreeSet::new();
    for child in survivors {
        suspects.extend(child.payment.inputs().map(|input| input.coin.payment).filter(|parent| {
            let watermark = watermark(parent);
            child.timestamp > watermark && u64::from(parent.expiry().0) >= Timestamp(watermark).seconds()
        }));
    }
    survivors.iter().for_each(|it| _ = suspects.remove(&it.payment.id()));
    suspects
}

/// The survivors that descend from a lost parent. They must be in the order of their timestamps.
pub(crate) fn orphans(survivors: &[Survivor], lost: &BTreeSet<PaymentId>) -> BTreeSet<PaymentId> {
    let mut orphans = BTreeSet::new();
    for Survivor { payment, .. } in survivors {
        if payment.inputs().any(|it| lost.contains(&it.coin.payment) || orphans.contains(&it.coin.payment)) {
            orphans.insert(payment.id());
        }
    }
    orphans
}

/// The coins of lost parents that survivors spend.
pub(crate) fn unbacked(survivors: &[Survivor], lost: &BTreeSet<PaymentId>) -> Vec<Input> {
    survivors.iter().flat_map(|it| it.payment.inputs()).filter(|it| lost.contains(&it.coin.payment)).collect()
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};
    use tollgate_payment::{Amount, Draft, Expiry, Output, Placement, PublicKey};

    use super::*;

    /// Several payments fall in one second, and some expire in the second of their timestamp.
    const STEP_US: u64 = 400_000;

    /// Each payment spends some unspent coins, or else mints, and has a lifetime in seconds.
    fn history(steps: Vec<(Vec<Index>, u64)>) -> Vec<Survivor> {
        let mut coins: Vec<Input> = Vec::new();
        let pay = |(serial, (picks, lifetime)): (u64, (Vec<Index>, u64))| {
            let picks = picks.iter().take(coins.len());
            let inputs = Vec::from_iter(picks.map(|pick| coins.swap_remove(pick.index(coins.len()))));
            let outputs = |count| vec![Output::new(PublicKey([1; 32]), Amount::new(1).unwrap()); count];
            let draft = match inputs.len() {
                0 => Draft::mint(serial, outputs(2)),
                count => Draft {
                    placement: Placement::Scatter,
                    ..Draft::repeatable_transfer(inputs, outputs(count))
                },
            };
            let timestamp = serial * STEP_US;
            let payment =
                draft.expiring(Expiry((Timestamp(timestamp).seconds() + lifetime) as u32)).seal().unwrap();
            coins.extend(payment.coins());
            Survivor { timestamp, payment }
        };
        (1..).zip(steps).map(pay).collect()
    }

    /// Knows nothing of watermarks. Accepts each payment whose coins exist, and returns the others.
    fn refused(payments: &[Survivor], given: Vec<Input>) -> BTreeSet<PaymentId> {
        let (mut coins, mut refused) = (BTreeSet::from_iter(given.iter().map(|it| it.coin)), BTreeSet::new());
        for Survivor { payment, .. } in payments {
            if payment.inputs().all(|input| coins.contains(&input.coin)) {
                payment.inputs().for_each(|input| _ = coins.remove(&input.coin));
                coins.extend(payment.coins().map(|it| it.coin));
            } else {
                refused.insert(payment.id());
            }
        }
        assert!(given.iter().all(|it| !coins.contains(&it.coin)), "a coin was given in vain");
        refused
    }

    proptest! {
        #[test]
        fn just_the_payments_that_lack_a_coin_are_dropped_and_the_unbacked_coins_are_all_they_lack(
            steps in vec((vec(any::<Index>(), 0..3), 0..6u64), 1..60),
            archived_until in vec(0..60u64, 4),
        ) {
            let watermark = |id: &PaymentId| archived_until[id.prefix() as usize >> 30] * STEP_US;
            let mut archived = history(steps);
            archived.retain(|it| it.timestamp <= watermark(&it.payment.id()));
            let cut = archived_until.iter().min().unwrap() * STEP_US;
            let (earlier, survivors) = archived.split_at(archived.partition_point(|it| it.timestamp <= cut));

            let mut lost = suspects(survivors, watermark);
            // A restore reads no more than these.
            let unexpired = earlier.iter().filter(|it| u64::from(it.payment.expiry().0) >= Timestamp(cut).seconds());
            unexpired.for_each(|it| _ = lost.remove(&it.payment.id()));

            prop_assert_eq!(orphans(survivors, &lost), refused(&archived, Vec::new()));
            prop_assert_eq!(refused(&archived, unbacked(survivors, &lost)), BTreeSet::new());
            prop_assert!(archived.iter().all(|it| !lost.contains(&it.payment.id())));
        }
    }
}
