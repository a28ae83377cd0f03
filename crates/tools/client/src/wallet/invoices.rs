//! Paying a request, and taking a payment once.
//!
//! A folder cannot tell that it is an old backup, so the ledger records each invoice that is taken. The record is a
//! *receipt*: a payment from the wallet to itself, which spends the invoice's coin, and whose reference stands for the invoice.

use tollgate_payment::{Amount, CoinId, Draft, Input, Output, Payment, PaymentRequest, PublicKey};

use super::{Search, Wallet, WalletError, WalletEvent};
use crate::{CoinState, FoundPayment, PaymentState};

/// A receipt's reference is the invoice's public key in hexadecimal, which only the wallet can derive.
const RECEIPT_REFERENCE_BYTES: usize = 64;

/// The reference, if the payment has the form of a receipt of this owner's.
pub(super) fn receipt_of(owner: PublicKey, payment: &Payment) -> Option<String> {
    let reference =
        str::from_utf8(payment.reference()).ok().filter(|it| it.len() == RECEIPT_REFERENCE_BYTES)?;
    let payer = payment.inputs().next()?.owner;
    let is_to_itself =
        (payer == owner || payer.to_string() == reference) && payment.outputs().all(|it| it.owner == owner);
    is_to_itself.then(|| reference.into())
}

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
    /// It succeeds at most once for a coin and once for an invoice, and never for the wallet's change. Taking an invoice
    /// spends the coin, and gives the wallet another of the same amount.
    pub async fn receive(
        &mut self,
        coin: CoinId,
        amount: Amount,
        invoice: Option<&str>,
        due: Option<Amount>,
    ) -> Result<(), WalletError> {
        // Its receipt has spent such a coin, so the ledger would say only that.
        let was_taken = |event: &WalletEvent| matches!(event, WalletEvent::Received { coin: taken, invoice: Some(_) } if taken.coin == coin);
        if self.history().iter().any(was_taken) {
            return Err(WalletError::NotNew);
        }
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
        match invoice.filter(|_| first.is_none()) {
            Some(invoice) => self.make_receipt(coin, invoice).await?,
            None if self.holdings.found.contains(&coin.coin) => {}
            None => self.holdings.keep([coin]),
        }
        self.holdings.found.remove(&coin.coin);
        self.holdings.history.push(WalletEvent::Received { coin, invoice: invoice.map(String::from) });
        self.save()?;
        first.map_or(Ok(()), |first| Err(WalletError::InvoiceTaken(first)))
    }

    /// A receipt stays in the history only until `receive` has ended, so one that is found there was interrupted.
    async fn make_receipt(&mut self, coin: Input, invoice: &str) -> Result<(), WalletError> {
        let invoice_key = self.key.for_invoice(invoice);
        let name = invoice_key.public().to_string();
        let is_receipt =
            |event: &WalletEvent| matches!(event, WalletEvent::Sent { reference, .. } if *reference == name);
        if self.in_doubt().is_some_and(|own| own.reference() == name.as_bytes()) {
            self.resume().await?;
        }
        self.refuse_if_in_doubt()?;
        if !self.history().iter().any(is_receipt) {
            let input = self.input_of_receipt(coin, &name).await?;
            let draft =
                Draft::transfer(vec![input], vec![Output { owner: self.owner(), amount: input.amount }]);
            // With the nonce, two copies of the wallet make rival payments, and not the same one.
            let draft = Draft { reference: name.as_bytes().into(), nonce: rand::random(), ..draft };
            self.holdings.keep([input]);
            self.holdings.found.insert(coin.coin);
            self.send(draft, Some(super::Cosigner::Key(&invoice_key))).await?;
        }
        self.holdings.history.retain(|event| !is_receipt(event));
        Ok(())
    }

    /// The coin itself, unless the wallet found it and spent it before it was told of it.
    async fn input_of_receipt(&mut self, coin: Input, reference: &str) -> Result<Input, WalletError> {
        let is_unspent = matches!(self.client.coin(coin).await?, CoinState::Unspent(_));
        // No copy has taken a coin that is unspent. The feed could only show it to be a second payment, so it gets little time.
        let search = match is_unspent {
            true => self.catch_up(self.client.timeouts.deadline / 10).await?,
            false => match self.search().await {
                Err(WalletError::UnknownBalance(why)) => Search::Incomplete(why),
                search => search?,
            },
        };
        match search {
            _ if self.holdings.receipts.contains(reference) => Err(WalletError::TakenByCopy),
            _ if is_unspent => Ok(coin),
            Search::Incomplete(why) => Err(WalletError::MaybeTaken(why)),
            Search::Complete => {
                let own = self.coins().iter().filter(|it| it.owner == self.owner());
                own.min_by_key(|it| it.coin).copied().ok_or(WalletError::NoCoinForReceipt)
            }
        }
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
