//! Paying back a payment. A refund's reference names the payment, so the ledger says how much has been refunded, whichever
//! copy of the wallet did it.

use std::collections::BTreeSet;

use tollgate_payment::{Address, Amount, Output, Payment, PaymentId};

use super::invoices::Offer;
use super::trail::FirstCoin;
use super::{Search, Wallet, WalletError, WalletEvent};
use crate::FoundPayment;
use crate::index::refund_reference;

impl Wallet {
    /// Pays back `amount`, or else all that has yet to be refunded. It goes to the payer, unless `to` is given. It begins
    /// with a [search](Wallet::search).
    pub async fn refund(
        &mut self,
        id: PaymentId,
        amount: Option<Amount>,
        to: Option<Address>,
    ) -> Result<Payment, WalletError> {
        self.refuse_if_in_doubt()?;
        let FoundPayment::Accepted { signed, timestamp_us } = self.client.payment(id).await? else {
            return Err(WalletError::NotIncome);
        };
        let paid = self.keys().income(signed.payment());
        if paid == 0 {
            return Err(WalletError::NotIncome);
        }
        let payers = BTreeSet::from_iter(signed.payment().inputs().map(|it| it.owner));
        let only_payer = payers.first().copied().filter(|_| payers.len() == 1);
        let owner = to.map(|it| it.0).or(only_payer).ok_or(WalletError::NoOnePayer)?;
        let first_coin = FirstCoin::of(self.owner(), signed.payment(), timestamp_us);
        let (reference, deadline) = (refund_reference(id), self.deadline());
        loop {
            self.search_for_refunds(Some(timestamp_us)).await?.require()?;
            let left = self.left_of(id, paid).await?;
            let amount = amount.or(Amount::new(left)).filter(|it| it.get() <= left);
            let payee = Output { owner, amount: amount.ok_or(WalletError::RefundTooLarge { left })? };
            self.rule_out_covered_refunds(id).await?;
            if self.rule_out_lost_payments().await? {
                continue;
            }
            let anchor = self.holdings.trail.refund_anchor(first_coin);
            if let Some(refund) = self.pay_from_anchor(anchor, payee, &reference, deadline).await? {
                return Ok(refund);
            }
        }
    }

    /// Finds the refunds of the payment with this timestamp. Another program's refund may spend any coin, even one that this
    /// folder has never heard of, so only a complete search shows that there is no other.
    pub(super) async fn search_for_refunds(
        &mut self,
        timestamp_us: Option<u64>,
    ) -> Result<Search, WalletError> {
        let search = self.catch_up(self.client.timeouts.deadline).await?;
        if let (Search::Complete, Some(timestamp_us)) = (&search, timestamp_us) {
            self.search_invoice_keys(timestamp_us).await?;
        }
        Ok(search)
    }

    /// By the last search. The payment's other coins that were received use up what its refunds leave.
    pub(super) async fn refuse_if_refunded(&self, offer: &Offer, due: Amount) -> Result<(), WalletError> {
        let parent = offer.coin.coin.payment;
        let received = self.history().iter().filter_map(|event| match event {
            WalletEvent::Received { coin, invoice: None }
                if (coin.coin.payment, coin.owner) == (parent, offer.coin.owner) =>
            {
                Some(coin.amount.get())
            }
            _ => None,
        });
        let left = self.left_of(parent, offer.paid).await?.saturating_sub(received.sum());
        if left < due.get() {
            return Err(WalletError::Refunded { left, due });
        }
        // Not every payment that may have been lost and sent again: for hours, that can be all new ones.
        match self.holdings.epoch > 0 && self.client.predates_a_cover(parent).await? {
            true => Err(WalletError::MaybeRefunded),
            false => Ok(()),
        }
    }

    /// The ledger lacks a refund whose money a restore has covered, and yet its payee has had that.
    async fn rule_out_covered_refunds(&self, id: PaymentId) -> Result<(), WalletError> {
        match self.holdings.epoch > 0 && self.client.may_have_covered_refund(id).await? {
            true => Err(WalletError::MaybeRefunded),
            false => Ok(()),
        }
    }

    async fn left_of(&self, id: PaymentId, paid: u64) -> Result<u64, WalletError> {
        let refunds = self.earlier(&refund_reference(id)).await?;
        if let Some(lost) = refunds.iter().find(|it| !it.is_on_ledger) {
            return Err(WalletError::MayReturn(lost.id));
        }
        let paid_back = refunds.iter().flat_map(|it| &it.outputs).filter(|it| it.owner != self.owner());
        Ok(paid_back.fold(paid, |left, output| left.saturating_sub(output.amount.get())))
    }
}
