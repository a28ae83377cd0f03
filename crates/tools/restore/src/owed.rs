//! What each owner has lost by the payments that a restore dropped, so that the issuer can repay it.
//!
//! An owner has lost the coins that dropped payments made for it and that none of them spent. Against that stand the coins which
//! it spent in dropped payments and now has again. So a payment's change, and money that was only passed on, count for nothing.
//!
//! Nobody knows what the missing payments spent. One may have taken a dropped payment's coin, and led to a later dropped payment,
//! whose coins are then the same money. So a coin is *sure* only if no later dropped payment has a lost parent. The sure coins
//! never hold the same money twice.
//!
//! Nor does the ledger say what a new payment is for. Whatever an owner has received since the restore may be its lost money, paid
//! anew, so that much of its loss is unsure too.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tollgate_client::feed::{FeedCursor, FeedReader, IdRange, MAX_OWNERS, OwnerFilter};
use tollgate_client::{Client, Endpoint, PaymentState};
use tollgate_export::show_time;
use tollgate_payment::{Asset, Input, Output, Payment, PaymentId, PublicKey, SignedPayment};

use crate::Plan;
use crate::closure::Survivor;

const STATUSES_AT_ONCE: usize = 64;
const FEED_PATIENCE: Duration = Duration::from_secs(60);

type Losses = BTreeMap<(Asset, PublicKey), Owed>;

/// What a dropped payment did. The plan keeps it, since the tails and followers that had the payment may be deleted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Undone {
    id: PaymentId,
    timestamp: u64,
    inputs: Vec<Input>,
    outputs: Vec<Output>,
}

impl From<&Survivor> for Undone {
    fn from(Survivor { timestamp, payment }: &Survivor) -> Self {
        let (inputs, outputs) = (payment.inputs().collect(), payment.outputs().collect());
        Self { id: payment.id(), timestamp: *timestamp, inputs, outputs }
    }
}

/// One owner's net loss or gain in one asset, in its minor units.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Owed {
    pub amount: u128,
    /// A further loss, of money that may be counted for another owner too, or may have been paid anew.
    pub unsure: u128,
    /// What the owner has more than before.
    pub regained: u128,
}

impl Plan {
    /// Leaves out what the restored cluster has accepted again. It fails while that can still happen.
    pub async fn owed(&self, client: &Client, endpoints: Vec<Endpoint>) -> Result<Losses> {
        ensure!(!self.is_drill(), "that plan is a drill's, which has lost nothing");
        ensure!(
            self.survivors - self.carried == self.undone.len() as u64,
            "that plan does not list what it drops, since it has --until or is of an earlier release"
        );
        ensure!(client.ledger().await?.id == self.ledger.id, "the plan is for another ledger");
        let ids = Vec::from_iter(self.lost_parents.iter().chain(&self.dropped).copied());
        let last_expiry = ids.iter().map(|it| u64::from(it.expiry().0)).max().unwrap_or(0);
        let if_gone = async |id| match client.status(id).await? {
            PaymentState::Accepted => Ok(None),
            PaymentState::MaybeLost { for_good: true } => Ok(Some(id)),
            PaymentState::MaybeLost { for_good: false } => bail!(
                "the lost payments can still be sent again, and would then be paid twice; repeat this after {}",
                show_time((last_expiry + 1) * 1_000_000)
            ),
            PaymentState::NotFound | PaymentState::Expired => {
                bail!("this cluster was not restored by that plan, since it has not lost payment {id}")
            }
        };
        let answers = stream::iter(ids).map(if_gone).buffer_unordered(STATUSES_AT_ONCE);
        let gone = answers.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        let mut losses = net_losses(&self.undone, &gone);
        self.doubt_repaid(&mut losses, client, endpoints).await?;
        Ok(losses)
    }

    /// Reads the feed from the restore to the present. The archive would lack the last seconds.
    async fn doubt_repaid(
        &self,
        losses: &mut Losses,
        client: &Client,
        endpoints: Vec<Endpoint>,
    ) -> Result<()> {
        let mut owners = BTreeSet::from_iter(losses.iter().filter(|it| it.1.amount > 0).map(|it| it.0.1));
        if owners.is_empty() {
            return Ok(());
        } else if owners.len() > MAX_OWNERS {
            owners.clear();
        }
        let (present, start) = (client.present().await?, FeedCursor::new(IdRange::ALL, self.time));
        let mut feed = FeedReader::new(endpoints, start, OwnerFilter::of(owners))?;
        let mut moved = (feed.complete_until(), Instant::now());
        while !present.is_reached_by(feed.cursor()) {
            let payments = feed.next().await?;
            if !payments.is_empty() || feed.complete_until() > moved.0 {
                moved = (feed.complete_until(), Instant::now());
            }
            if let Some(why) = feed.trouble().filter(|_| moved.1.elapsed() > FEED_PATIENCE) {
                bail!("cannot read who has been paid since the restore: {why}");
            }
            // Those that were sent again are no part of any loss.
            for new in payments
                .into_iter()
                .filter(|it| !self.dropped.contains(&it.id) && !self.lost_parents.contains(&it.id))
            {
                doubt_gains(losses, SignedPayment::decode(new.signed)?.payment());
            }
        }
        Ok(())
    }
}

/// Moves what each owner gains by a new payment from its sure loss to its unsure one.
fn doubt_gains(losses: &mut Losses, new: &Payment) {
    let mut gains = BTreeMap::<_, i128>::new();
    let spent = new.inputs().map(|it| (it.output(), -1));
    for (Output { asset, owner, amount }, sign) in new.outputs().map(|it| (it, 1)).chain(spent) {
        *gains.entry((asset, owner)).or_default() += sign * i128::from(amount.get());
    }
    for (account, gain) in gains {
        if let Some(owed) = losses.get_mut(&account) {
            let doubted = owed.amount.min(gain.try_into().unwrap_or(0));
            (owed.amount, owed.unsure) = (owed.amount - doubted, owed.unsure + doubted);
        }
    }
}

/// `gone` has those of the dropped payments and their lost parents that the ledger lacks.
pub(crate) fn net_losses(undone: &[Undone], gone: &BTreeSet<PaymentId>) -> Losses {
    let undone = Vec::from_iter(undone.iter().filter(|it| gone.contains(&it.id)));
    let known = HashSet::<_>::from_iter(undone.iter().map(|it| it.id));
    let spent = HashSet::<_>::from_iter(undone.iter().flat_map(|it| &it.inputs).map(|it| it.coin));
    let is_unbacked = |it: &Input| gone.contains(&it.coin.payment) && !known.contains(&it.coin.payment);
    let sure_from = undone.iter().filter(|it| it.inputs.iter().any(is_unbacked)).map(|it| it.timestamp).max();

    let mut gross = BTreeMap::<_, Owed>::new();
    for Undone { id, timestamp, inputs, outputs } in undone {
        for input in inputs.iter().filter(|it| !gone.contains(&it.coin.payment)) {
            gross.entry((input.asset, input.owner)).or_default().regained += u128::from(input.amount.get());
        }
        for (_, output) in (0..).zip(outputs).filter(|(index, _)| !spent.contains(&id.coin(*index))) {
            let Owed { amount, unsure, .. } = gross.entry((output.asset, output.owner)).or_default();
            *(if Some(*timestamp) >= sure_from { amount } else { unsure }) += u128::from(output.amount.get());
        }
    }
    let net = |Owed { amount, unsure, regained }| Owed {
        amount: amount.saturating_sub(regained),
        unsure: unsure.saturating_sub(regained.saturating_sub(amount)),
        regained: regained.saturating_sub(amount + unsure),
    };
    gross.into_iter().map(|(owner, it)| (owner, net(it))).filter(|(_, it)| *it != Owed::default()).collect()
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};
    use tollgate_payment::{Amount, Draft, Expiry};

    use super::*;
    use crate::closure::orphans;

    const OWNERS: u8 = 4;

    /// The first payment mints a coin for each owner. Each step spends some coins, and shares them out between two owners.
    fn history(steps: &[(Vec<Index>, [u8; 2], u64)]) -> Vec<Survivor> {
        let to = |key, amount| Some(Output::new(PublicKey([key + 1; 32]), Amount::new(amount)?));
        let seal = |draft: Draft| draft.expiring(Expiry(1)).seal().unwrap();
        let mint = seal(Draft::mint(0, (0..OWNERS).filter_map(|key| to(key, 1000)).collect()));
        let (mut coins, mut payments) = (Vec::from_iter(mint.coins()), vec![mint]);
        for (picks, [first, second], percent) in steps {
            let picks = picks.iter().take(coins.len());
            let inputs = Vec::from_iter(picks.map(|pick| coins.swap_remove(pick.index(coins.len()))));
            let sum = inputs.iter().map(|it| it.amount.get()).sum::<u64>();
            let outputs = [to(*first, sum * percent / 100), to(*second, sum - sum * percent / 100)];
            let payment = seal(Draft::repeatable_transfer(inputs, outputs.into_iter().flatten().collect()));
            coins.extend(payment.coins());
            payments.push(payment);
        }
        (1..).zip(payments).map(|(timestamp, payment)| Survivor { timestamp, payment }).collect()
    }

    fn unspent<'a>(ledger: impl IntoIterator<Item = &'a Survivor>) -> HashSet<Input> {
        let mut coins = HashSet::new();
        for Survivor { payment, .. } in ledger {
            payment.inputs().for_each(|it| assert!(coins.remove(&it)));
            coins.extend(payment.coins());
        }
        coins
    }

    fn sum<'a>(coins: impl IntoIterator<Item = &'a Input>) -> i128 {
        coins.into_iter().map(|it| i128::from(it.amount.get())).sum()
    }

    #[test]
    fn a_gain_in_one_asset_makes_up_for_no_loss_in_another() {
        let (euro, [ann, bob], ten) =
            ("EUR".parse().unwrap(), [1, 2].map(|it| PublicKey([it; 32])), Amount::new(10).unwrap());
        let [kept, lost] = [1, 2].map(|it| PaymentId([it; 32]));
        let inputs = vec![Input::new(kept.coin(0), ann, ten), Input::new(lost.coin(0), bob, ten).of(euro)];
        let outputs = vec![Output::new(bob, ten), Output::new(ann, ten).of(euro)];
        let exchange = Undone { id: PaymentId([3; 32]), timestamp: 1, inputs, outputs };
        let owed = net_losses(std::slice::from_ref(&exchange), &[lost, exchange.id].into());
        let of = |asset| (owed[&(asset, ann)].amount, owed[&(asset, ann)].regained);
        assert_eq!([euro, Asset::FOUNDING].map(of), [(10, 0), (0, 10)]);
    }

    #[test]
    fn only_a_gain_in_the_same_asset_may_be_a_repayment() {
        let (euro, [ann, bob]) = ("EUR".parse().unwrap(), [1, 2].map(|it| PublicKey([it; 32])));
        let of = |owner, amount| Output::new(owner, Amount::new(amount).unwrap());
        let mut losses = Losses::from(
            [ann, bob].map(|it| ((Asset::FOUNDING, it), Owed { amount: 50, ..Owed::default() })),
        );
        let mut pay = |from: Output, to: Vec<Output>| {
            doubt_gains(
                &mut losses,
                &Draft::transfer(vec![from.at(PaymentId([1; 32]).coin(0))], to).seal().unwrap(),
            );
            [ann, bob].map(|it| losses[&(Asset::FOUNDING, it)]).map(|it| (it.amount, it.unsure))
        };
        assert_eq!(pay(of(bob, 40).of(euro), vec![of(ann, 40).of(euro)]), [(50, 0), (50, 0)]);
        assert_eq!(pay(of(bob, 40), vec![of(ann, 30), of(bob, 10)]), [(20, 30), (50, 0)]);
        assert_eq!(pay(of(bob, 40), vec![of(ann, 40)]), [(0, 50), (50, 0)]);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]
        #[test]
        fn the_list_holds_no_money_twice_and_errs_only_by_the_missing_payments(
            steps in vec((vec(any::<Index>(), 1..3), [0..OWNERS, 0..OWNERS], 0..100u64), 1..12),
            is_missing in vec(prop::bool::weighted(0.3), 12),
            is_sent_again in vec(any::<bool>(), 12),
        ) {
            let all = history(&steps);
            let (missing, at_hand): (Vec<_>, Vec<_>) =
                all.iter().cloned().partition(|it| it.timestamp > 1 && is_missing[it.timestamp as usize - 1]);
            let mut gone = BTreeSet::from_iter(missing.iter().map(|it| it.payment.id()));
            let dropped = orphans(&at_hand, &gone);
            let undone = Vec::from_iter(at_hand.iter().filter(|it| dropped.contains(&it.payment.id())).map(Undone::from));
            gone.extend(dropped);
            for (Survivor { payment, .. }, is_sent) in all.iter().zip(is_sent_again) {
                if is_sent && payment.inputs().all(|it| !gone.contains(&it.coin.payment)) {
                    gone.remove(&payment.id());
                }
            }

            let owed = net_losses(&undone, &gone);
            let (before, after) = (unspent(&all), unspent(all.iter().filter(|it| !gone.contains(&it.payment.id()))));
            let vanished = sum(before.difference(&after));
            prop_assert!(owed.values().map(|it| it.amount as i128).sum::<i128>() <= vanished);

            let missing = Vec::from_iter(missing.iter().map(|it| &it.payment).filter(|it| gone.contains(&it.id())));
            let passed_on = HashSet::<_>::from_iter(undone.iter().flat_map(|it| it.inputs.clone()));
            let unseen_gains = Vec::from_iter(missing.iter().flat_map(|it| it.coins()).filter(|it| !passed_on.contains(it)));
            let unseen_spends = Vec::from_iter(missing.iter().flat_map(|it| it.inputs()));
            for owner in (1..=OWNERS).map(|key| PublicKey([key; 32])) {
                let own = |it: &&Input| it.owner == owner;
                let lost = sum(before.iter().filter(own)) - sum(after.iter().filter(own));
                let unseen = sum(unseen_gains.iter().filter(own)) - sum(unseen_spends.iter().filter(own));
                let Owed { amount, unsure, regained } = owed.get(&(Asset::FOUNDING, owner)).copied().unwrap_or_default();
                prop_assert_eq!((amount + unsure) as i128 - regained as i128, lost - unseen);
                prop_assert!(amount + unsure == 0 || regained == 0);
            }
        }
    }
}
