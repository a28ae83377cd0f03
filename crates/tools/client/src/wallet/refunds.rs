//! Paying back a payment. A refund's reference names the payment, so the ledger says how much has been refunded, whichever
//! copy of the wallet did it.

use std::collections::BTreeSet;

use tollgate_payment::{Address, Amount, Output, Payment, PaymentId};

use super::{Wallet, WalletError};
use crate::FoundPayment;
use crate::index::{Index, refund_reference};

impl Wallet {
    /// Pays back `amount`, or else all that has yet to be refunded. It goes to the payer, unless `to` is given.
    pub async fn refund(
        &mut self,
        index: &Index,
        id: PaymentId,
        amount: Option<Amount>,
        to: Option<Address>,
    ) -> Result<Payment, WalletError> {
        self.refuse_if_in_doubt()?;
        let FoundPayment::Accepted { signed, timestamp_us } = self.client.payment(id).await? else {
            return Err(WalletError::NotIncome);
        };
        let paid = signed.payment().paid_to(self.owner());
        if paid == 0 {
            return Err(WalletError::NotIncome);
        }
        let payers = BTreeSet::from_iter(signed.payment().inputs().map(|it| it.owner));
        let only_payer = payers.first().copied().filter(|_| payers.len() == 1);
        let owner = to.map(|it| it.0).or(only_payer).ok_or(WalletError::NoOnePayer)?;
        index.check_ledger(self.ledger.id).await?;
        let refunded = index.refunded(Address(self.owner()), id, timestamp_us).await?;
        let left = paid.saturating_sub(refunded.try_into().unwrap_or(u64::MAX));
        let amount = amount.or(Amount::new(left)).filter(|it| it.get() <= left);
        let amount = amount.ok_or(WalletError::RefundTooLarge { left })?;
        self.pay(&[Output { owner, amount }], refund_reference(id).as_bytes()).await
    }
}
