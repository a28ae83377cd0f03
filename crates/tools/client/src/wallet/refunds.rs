//! Paying back a payment. A refund's reference names the payment, so the ledger says how much has been refunded, whichever
//! copy of the wallet did it.

use tokio::time::Instant;
use tollgate_payment::{Address, Amount, Payment, PaymentId};

use super::invoices::Offer;
use super::once::in_time;
use super::{Wallet, WalletError, WalletEvent};
use crate::FoundPayment;
use crate::index::{Extent, refund_reference};

impl Wallet {
    /// Pays back `amount`, or else all that has yet to be refunded. It goes to `to`, or else to the
    /// [sole payer](tollgate_payment::SignedPayment::sole_payer). It needs the index.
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
        let paid = self.keys().income(signed.payment(), self.asset);
        if paid == 0 {
            return Err(WalletError::NotIncome);
        }
        let owner = to.map(|it| it.0).or(signed.sole_payer()).ok_or(WalletError::NoOnePayer)?;
        let first_coin = signed
            .payment()
            .coins()
            .find(|it| (it.owner, it.asset) == (self.owner(), self.asset))
            .map(|it| it.coin);
        let (reference, deadline) = (refund_reference(id), self.deadline());
        loop {
            in_time(deadline)?;
            let extent = self.catch_up_with_refunds(Some(timestamp_us), deadline).await?;
            let left = self.left_of(id, paid, deadline).await?;
            let amount = amount.or(Amount::new(left)).filter(|it| it.get() <= left);
            let payee = self.output(owner, amount.ok_or(WalletError::RefundTooLarge { left })?);
            refuse_if_covered(timestamp_us, extent)?;
            if extent.may_lost_payments_return() {
                return Err(WalletError::JustRestored);
            }
            let anchor = self.holdings.books.refund_anchor(first_coin, self.owner());
            if let Some(refund) = self.pay_from_anchor(anchor, payee, &reference, deadline).await? {
                return Ok(refund);
            }
        }
    }

    /// The payment's other coins that were received use up what its refunds leave.
    pub(super) async fn refuse_if_refunded(
        &self,
        offer: &Offer,
        due: Amount,
        extent: Extent,
        deadline: Instant,
    ) -> Result<(), WalletError> {
        let parent = offer.coin.coin.payment;
        let received = self.history().iter().filter_map(|event| match event {
            WalletEvent::Received { coin, invoice: None }
                if (coin.coin.payment, coin.owner) == (parent, offer.coin.owner) =>
            {
                Some(coin.amount.get())
            }
            _ => None,
        });
        let left = self.left_of(parent, offer.paid, deadline).await?.saturating_sub(received.sum());
        if left < due.get() {
            return Err(WalletError::Refunded { left, due });
        }
        refuse_if_covered(offer.timestamp_us.unwrap_or(1), extent)
    }

    async fn left_of(&self, id: PaymentId, mut left: u64, deadline: Instant) -> Result<u64, WalletError> {
        for refund in self.earlier(&refund_reference(id), deadline).await? {
            let outputs = refund.outputs.as_ref().ok_or_else(|| refund.refusal())?.iter();
            left = left.saturating_sub(
                outputs
                    .filter(|it| it.owner != self.owner() && it.asset == self.asset)
                    .map(|it| it.amount.get())
                    .sum(),
            );
        }
        Ok(left)
    }
}

/// The ledger lacks a refund whose coin an earlier release's restore has covered, and yet its payee has had the money.
fn refuse_if_covered(timestamp_us: u64, extent: Extent) -> Result<(), WalletError> {
    if extent.covered_until_us.0 < timestamp_us.into() { Ok(()) } else { Err(WalletError::MaybeRefunded) }
}
