//! Paying a request, and taking a payment, each [once](super::once).

use tollgate_payment::{Amount, CoinId, Input, Payment, PaymentRequest};

use super::once::in_time;
use super::{Wallet, WalletError, WalletEvent};
use crate::{CoinState, Error, FoundPayment, PaymentState};

/// A coin that somebody says that they have paid, as the ledger knows it.
pub(super) struct Offer {
    pub coin: Input,
    is_unspent: bool,
    /// `None` if the token may not read it.
    parent: Option<Payment>,
    /// All that the parent pays to the main key. At an invoice's key only this coin counts, since no search finds others.
    pub paid: u64,
    /// The parent's first coin at the main key.
    pub first_coin: Option<CoinId>,
    /// The parent's.
    pub timestamp_us: Option<u64>,
}

impl Wallet {
    /// `amount` is needed if the request names none. A request that names one is paid only once, by all copies of the
    /// wallet together.
    pub async fn pay_request(
        &mut self,
        request: &PaymentRequest,
        amount: Option<Amount>,
    ) -> Result<Payment, WalletError> {
        if request.ledger() != self.ledger.id {
            return Err(WalletError::OtherLedger(request.ledger()));
        }
        self.refuse_other_asset(request.asset())?;
        let amount = match (request.amount(), amount) {
            (Some(due), Some(given)) if due != given => return Err(WalletError::OtherAmount(due)),
            (due, given) => due.or(given).ok_or(WalletError::NoAmount)?,
        };
        let payee = self.output(request.address().0, amount);
        if request.amount().is_none() {
            return self.pay(&[payee], request.reference().as_bytes()).await;
        }
        self.refuse_if_in_doubt()?;
        let deadline = self.deadline();
        loop {
            in_time(deadline)?;
            let found = self.find_anchor(amount.get(), deadline).await;
            let earlier = self.earlier(request.reference(), self.deadline()).await?;
            if let Some(paid) =
                earlier.iter().find(|it| it.outputs.as_ref().is_some_and(|it| it.contains(&payee)))
            {
                return Err(WalletError::AlreadyPaid(paid.id));
            }
            if let Some(lost) = earlier.iter().find(|it| it.outputs.is_none()) {
                return Err(lost.refusal());
            }
            let head = found.map(|()| self.holdings.anchor.map(|it| it.coin))?;
            if let Some(payment) = self.pay_from_anchor(head, payee, request.reference(), deadline).await? {
                return Ok(payment);
            }
        }
    }

    /// Checks the coin with the ledger, and keeps it if it is new money, paid for `invoice`, and worth at least `due` after
    /// any refunds. For an invoice, the other coins of its payment count too. It never succeeds for the wallet's change.
    ///
    /// It succeeds at most once for a coin in this folder, and once for an invoice in all copies of the wallet together.
    /// It needs the index. Taking an invoice pays the coin to the wallet itself.
    ///
    /// Once a restore has lost payments, an invoice needs `ordered_us`, the Unix microsecond at which its order was placed.
    pub async fn receive(
        &mut self,
        coin: CoinId,
        amount: Amount,
        invoice: Option<&str>,
        due: Option<Amount>,
        ordered_us: Option<u64>,
    ) -> Result<(), WalletError> {
        self.last_received = None;
        let deadline = self.deadline();
        let offer = self.look_up(coin, amount, invoice).await?;
        if invoice.is_none() && !self.was_seen(&offer) {
            // Another copy's receipt may have spent it as an anchor.
            self.catch_up(deadline).await?;
        }
        self.refuse_unless_new(&offer, invoice)?;
        // An invoice's own key names it, so a payment to that needs no reference.
        let reference =
            offer.parent.as_ref().filter(|_| offer.coin.owner == self.owner()).map(Payment::reference);
        if invoice.zip(reference).is_some_and(|(name, reference)| name.as_bytes() != reference) {
            return Err(WalletError::OtherInvoice);
        }
        let (paid, due) = (invoice.and(Amount::new(offer.paid)).unwrap_or(amount), due.unwrap_or(amount));
        if paid < due {
            return Err(WalletError::Underpaid { paid, due });
        }
        let Some(invoice) = invoice else {
            // The coin is the wallet's to spend, even without the index.
            if offer.is_unspent {
                self.holdings.keep([offer.coin]);
                self.holdings.found.insert(coin);
                self.save()?;
            }
            let extent = self.catch_up_with_refunds(offer.timestamp_us, deadline).await?;
            // Payments without a reference have nothing in common, even if an invoice with an empty name was taken.
            let is_plain = offer.is_unspent && reference.is_some_and(<[u8]>::is_empty);
            if !is_plain && self.has_receipt(&offer) {
                return Err(if offer.is_unspent {
                    WalletError::OfTakenInvoice
                } else {
                    WalletError::SpentOrMissing
                });
            }
            self.refuse_if_refunded(&offer, due, extent, deadline).await?;
            self.note_received(offer.coin, None)?;
            self.last_received = Some((offer.coin, None));
            return Ok(());
        };

        let mut lost = None;
        for Input { coin: first, .. } in Vec::from_iter(self.received_for(invoice)) {
            in_time(deadline)?;
            match self.client.status(first.payment).await? {
                PaymentState::Accepted => {
                    self.holdings.keep(offer.is_unspent.then_some(offer.coin));
                    self.note_received(offer.coin, Some(invoice))?;
                    return Err(WalletError::InvoiceTaken(first));
                }
                state if state.is_gone() => lost = Some(first),
                _ => return Err(WalletError::MayReturn(first.payment)),
            }
        }
        self.refuse_if_in_doubt()?;
        if offer.coin.owner != self.owner() && !self.was_offered(offer.coin) {
            self.holdings.offered.push((offer.coin, invoice.into()));
            self.holdings.keep([offer.coin]);
        }
        let receipt =
            self.take_invoice(invoice, &offer, due, ordered_us.or(lost.and(Some(0))), deadline).await?;
        self.note_received(offer.coin, Some(invoice))?;
        if let Some(lost) = lost {
            let may_be_covered = self.holdings.may_be_covered(lost.payment);
            return Err(if may_be_covered {
                WalletError::MayReplace(lost)
            } else {
                WalletError::Replaces(lost)
            });
        }
        self.last_received = Some((offer.coin, Some(receipt.ok_or(WalletError::ReceiptMayBeLost)?)));
        Ok(())
    }

    /// Call this if [`Wallet::receive`] has just succeeded, and that could not be reported. It can then succeed once more.
    pub fn retract_receive(&mut self) -> Result<(), WalletError> {
        let Some((coin, receipt)) = self.last_received.take() else { return Ok(()) };
        let holdings = &mut self.holdings;
        holdings
            .history
            .retain(|event| !matches!(event, WalletEvent::Received { coin: it, .. } if *it == coin));
        holdings.failed_receipts.extend(receipt);
        holdings.found.insert(coin.coin);
        self.save()
    }

    pub(super) fn received_for(&self, invoice: &str) -> impl Iterator<Item = Input> {
        self.history().iter().filter_map(move |event| match event {
            WalletEvent::Received { coin, invoice: Some(name) } if name == invoice => Some(*coin),
            _ => None,
        })
    }

    fn refuse_unless_new(&self, offer: &Offer, invoice: Option<&str>) -> Result<(), WalletError> {
        let (offered, parent) = (offer.coin, offer.coin.coin.payment);
        let is_part = |coin: &Input| {
            *coin == offered
                || (coin.coin.payment == parent && [coin.owner, offered.owner] == [self.owner(); 2])
        };
        let mut is_known = offer.parent.as_ref().is_some_and(|it| self.keys().made(it))
            || self.in_doubt().is_some_and(|own| own.id() == parent);
        for event in self.history() {
            match event {
                WalletEvent::Sent { id, .. } => is_known |= *id == parent,
                WalletEvent::Received { coin, .. } if !is_part(coin) => {}
                WalletEvent::Received { invoice: Some(name), .. } if Some(&**name) == invoice => {
                    return Err(WalletError::TakenBefore);
                }
                // An invoice counts all the coins of its payment.
                WalletEvent::Received { coin, invoice: name } => {
                    is_known |= *coin == offered || name.is_some() || invoice.is_some();
                }
            }
        }
        // Only the receipts of the main key can show that no copy has received a coin which was spent when first seen.
        let is_provable = invoice.is_some() && offered.owner == self.owner();
        if !is_provable && !self.was_seen(offer) && !self.was_only_an_anchor(offer) {
            return Err(WalletError::SpentOrMissing);
        }
        if is_known { Err(WalletError::NotNew) } else { Ok(()) }
    }

    fn was_seen(&self, offer: &Offer) -> bool {
        offer.is_unspent || self.holdings.found.contains(&offer.coin.coin) || self.was_offered(offer.coin)
    }

    /// Such a coin counts as unspent, since the receipts that moved it are of other invoices than its own.
    fn was_only_an_anchor(&self, offer: &Offer) -> bool {
        offer.parent.is_some()
            && self.holdings.books.is_only_moved(offer.coin.coin)
            && !self.has_receipt(offer)
    }

    /// Whether some copy may have taken the invoice that the offer's reference names.
    fn has_receipt(&self, offer: &Offer) -> bool {
        let invoice = offer.parent.as_ref().and_then(|it| str::from_utf8(it.reference()).ok());
        invoice.map(|it| self.key.for_invoice(it).public().to_string()).is_some_and(|key| {
            self.holdings.sent_with(&key).any(|id| !self.holdings.failed_receipts.contains(&id))
        })
    }

    fn was_offered(&self, coin: Input) -> bool {
        self.holdings.offered.iter().any(|(it, _)| *it == coin)
    }

    fn note_received(&mut self, coin: Input, invoice: Option<&str>) -> Result<(), WalletError> {
        self.holdings.found.remove(&coin.coin);
        self.holdings.history.push(WalletEvent::Received { coin, invoice: invoice.map(String::from) });
        self.save()
    }

    /// The coin, if it is of that amount, and at the main key or the invoice's.
    async fn look_up(&self, id: CoinId, amount: Amount, invoice: Option<&str>) -> Result<Offer, WalletError> {
        let invoice_key = invoice.map(|invoice| self.key.for_invoice(invoice).public());
        let owners = [self.owner()].into_iter().chain(invoice_key);
        let (candidates, mut unspent) =
            (Vec::from_iter(owners.map(|owner| self.output(owner, amount).at(id))), None);
        for &coin in &candidates {
            match self.client.coin(coin).await? {
                CoinState::Unspent(_) => unspent = Some(coin),
                CoinState::SpentOrMissing => continue,
                CoinState::NotFound => return Err(WalletError::NoSuchCoin),
                CoinState::MaybeLost { .. } => return Err(WalletError::LostCoin),
            }
            break;
        }
        let (parent, timestamp_us) = match self.client.payment(id.payment).await {
            Ok(FoundPayment::Accepted { signed, timestamp_us }) => {
                (Some(signed.into_payment()), Some(timestamp_us))
            }
            Ok(_) => return Err(WalletError::SpentOrMissing),
            // A token for the main key does not cover a payment to an invoice's key.
            Err(Error::Denied(_)) if unspent.is_none_or(|coin| coin.owner != self.owner()) => (None, None),
            Err(error) => return Err(error.into()),
        };
        let made = || parent.iter().flat_map(Payment::coins);
        let is_real = |coin: &Input| made().any(|it| it == *coin) || self.was_offered(*coin);
        let coin = unspent.or(candidates.into_iter().find(is_real)).ok_or(WalletError::SpentOrMissing)?;
        let paid = match &parent {
            Some(parent) if coin.owner == self.owner() => parent.paid_to(coin.owner, self.asset),
            _ => amount.get(),
        };
        let first_coin =
            made().find(|it| (it.owner, it.asset) == (self.owner(), self.asset)).map(|it| it.coin);
        Ok(Offer { coin, is_unspent: unspent.is_some(), paid, first_coin, timestamp_us, parent })
    }
}
