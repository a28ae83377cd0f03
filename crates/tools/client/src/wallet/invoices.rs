//! Paying a request, and taking a payment once.

use tollgate_payment::{Amount, CoinId, Input, Output, Payment, PaymentRequest};

use super::{Wallet, WalletError, WalletEvent};
use crate::{CoinState, FoundPayment, PaymentState};

impl Wallet {
    /// `amount` is needed if the request names none. A request that names one is paid only once.
    pub async fn pay_request(
        &mut self,
        request: &PaymentRequest,
        amount: Option<Amount>,
    ) -> Result<Payment, WalletError> {
        if request.ledger() != self.ledger.id {
            return Err(WalletError::OtherLedger(request.ledger()));
        }
        let amount = match (request.amount(), amount) {
            (Some(due), Some(given)) if due != given => return Err(WalletError::OtherAmount(due)),
            (due, given) => due.or(given).ok_or(WalletError::NoAmount)?,
        };
        let payee = Output { owner: request.address().0, amount };
        for event in &self.holdings.history {
            if let WalletEvent::Sent { id, reference, coins } = event
                && reference == request.reference()
                && coins.iter().any(|coin| (coin.owner, Some(coin.amount)) == (payee.owner, request.amount()))
            {
                match self.client.status(*id).await? {
                    PaymentState::Accepted => return Err(WalletError::AlreadyPaid(*id)),
                    PaymentState::MaybeLost { for_good: false } | PaymentState::NotFound => {
                        return Err(WalletError::MayReturn(*id));
                    }
                    PaymentState::MaybeLost { for_good: true } | PaymentState::Expired => {}
                }
            }
        }
        self.pay(&[payee], request.reference().as_bytes()).await
    }

    /// Checks the coin with the ledger, and keeps it if it is new money, paid for `invoice`, and worth at least `due`.
    /// It succeeds at most once for a coin and once for an invoice, and never for the wallet's change.
    pub async fn receive(
        &mut self,
        coin: CoinId,
        amount: Amount,
        invoice: Option<&str>,
        due: Option<Amount>,
    ) -> Result<(), WalletError> {
        let (coin, parent) = self.look_up(coin, amount, invoice).await?;
        let is_known = |event: &WalletEvent| match event {
            WalletEvent::Sent { id, .. } => *id == coin.coin.payment,
            WalletEvent::Received { coin: received, .. } => *received == coin,
        };
        let is_change = parent.as_ref().is_some_and(|parent| parent.paid_to(self.owner()) == 0)
            || self.in_doubt().is_some_and(|own| own.id() == coin.coin.payment);
        if is_change || self.history().iter().any(is_known) {
            return Err(WalletError::NotNew);
        }
        if invoice.zip(parent).is_some_and(|(name, parent)| name.as_bytes() != parent.reference()) {
            return Err(WalletError::OtherInvoice);
        }
        if let Some(due) = due.filter(|due| amount < *due) {
            return Err(WalletError::Underpaid { paid: amount, due });
        }
        let first = self.history().iter().find_map(|event| match event {
            WalletEvent::Received { coin, invoice: Some(name) } if Some(&**name) == invoice => {
                Some(coin.coin)
            }
            _ => None,
        });
        if !self.holdings.found.remove(&coin.coin) {
            self.holdings.keep([coin]);
        }
        self.holdings.history.push(WalletEvent::Received { coin, invoice: invoice.map(String::from) });
        self.save()?;
        first.map_or(Ok(()), |first| Err(WalletError::InvoiceTaken(first)))
    }

    /// The coin, if it is this wallet's and of that amount, and was unspent when the wallet first saw it. Its parent comes
    /// with it, unless its key is from [`for_invoice`](tollgate_payment::SecretKey::for_invoice), and so names the invoice.
    async fn look_up(
        &self,
        id: CoinId,
        amount: Amount,
        invoice: Option<&str>,
    ) -> Result<(Input, Option<Payment>), WalletError> {
        let invoice_key = invoice.map(|invoice| self.key.for_invoice(invoice).public());
        for owner in [self.owner()].into_iter().chain(invoice_key) {
            let coin = Input { coin: id, owner, amount };
            match self.client.coin(coin).await? {
                CoinState::Unspent(_) if owner != self.owner() => return Ok((coin, None)),
                CoinState::Unspent(_) => {}
                CoinState::SpentOrMissing if self.holdings.found.contains(&id) => {}
                CoinState::SpentOrMissing => continue,
                CoinState::NotFound => return Err(WalletError::NoSuchCoin),
                CoinState::MaybeLost { .. } => return Err(WalletError::LostCoin),
            }
            if let FoundPayment::Accepted { signed, .. } = self.client.payment(id.payment).await?
                && signed.payment().coins().any(|made| made == coin)
            {
                return Ok((coin, Some(signed.into_payment())));
            }
        }
        Err(WalletError::SpentOrMissing)
    }
}
