//! Recording on the ledger that an invoice is taken, since a folder cannot tell that it is a copy or an old backup.
//!
//! The record is a *receipt*: a payment from the wallet to itself, whose reference is the invoice's public key, which only
//! the wallet can derive. A call takes an invoice only if a receipt that it has itself signed is accepted, and every earlier
//! one is known to be of a call that failed. So each success leaves a receipt that no folder knows to have failed, and
//! there is no second. A restore may lose a receipt, so no call succeeds for an order that may be older than such a restore.

use futures::future::join_all;
use tokio::time::Instant;
use tollgate_payment::{Amount, Draft, Input, PaymentId, PublicKey, RANDOM_NONCES, SecretKey, SignedPayment};

use super::invoices::Offer;
use super::once::{in_time, unless_beaten};
use super::{Cosigner, Wallet, WalletError, WalletEvent};
use crate::Client;

impl Wallet {
    /// Takes the invoice, if the offer's refunds leave at least `due`. Returns the receipt's ID, or `None` if a restore may have
    /// lost an earlier one.
    pub(super) async fn take_invoice(
        &mut self,
        invoice: &str,
        offer: &Offer,
        due: Amount,
        ordered_us: Option<u64>,
        deadline: Instant,
    ) -> Result<Option<PaymentId>, WalletError> {
        let (key, owner) = (self.key.for_invoice(invoice), self.owner());
        loop {
            in_time(deadline)?;
            let extent = self.catch_up_with_refunds(offer.timestamp_us, deadline).await;
            self.refuse_if_taken(invoice, &key.public().to_string()).await?;
            let extent = extent?;
            if let Some(paid_us) = offer.timestamp_us.filter(|_| offer.coin.owner != owner) {
                self.note_refunds_from(offer.coin.owner, offer.coin.coin.payment, paid_us, deadline).await?;
            }
            self.refuse_if_refunded(offer, due, extent, deadline).await?;
            let loss_us = extent.last_loss_us.0 as u64;
            let may_be_second = match ordered_us {
                _ if loss_us == 0 => false,
                _ if offer.timestamp_us.is_some_and(|paid_us| paid_us <= loss_us) => true,
                Some(ordered_us) => ordered_us <= loss_us,
                None => return Err(WalletError::NoOrderTime),
            };

            // They make the receipt a rival of every other, and of the offer's refunds.
            let books = &self.holdings.books;
            let mut inputs = Vec::from_iter(
                books.head(owner).into_iter().chain(books.refund_anchor(offer.first_coin, owner)),
            );
            if inputs.is_empty() {
                let any = *self.coins().first().ok_or(WalletError::NoCoinForReceipt)?;
                self.move_to_main_key(&[any], deadline).await?;
                continue;
            }
            inputs.dedup();
            inputs.extend(Some(offer.coin).filter(|it| self.coins().contains(it) && !inputs.contains(it)));
            if let Some(receipt) = unless_beaten(self.send_receipt(&key, inputs).await)? {
                return Ok(Some(receipt).filter(|_| !may_be_second));
            }
        }
    }

    /// A receipt that a restore has lost still shows that the invoice was taken.
    async fn refuse_if_taken(&self, invoice: &str, reference: &str) -> Result<(), WalletError> {
        let holdings = &self.holdings;
        let mut receipts = Vec::from_iter(holdings.sent_with(reference));
        // The history says so already, and this receipt only stands in for the lost ones.
        let is_replacement = self.received_for(invoice).next().is_some();
        if is_replacement {
            let earlier = self.earlier(reference, self.deadline()).await?;
            receipts = earlier.iter().filter(|it| it.outputs.is_some()).map(|it| it.id).collect();
        }
        receipts.retain(|id| !holdings.failed_receipts.contains(id));
        if !receipts.is_empty() && receipts.iter().all(|id| holdings.interrupted_receipts.contains(id)) {
            return Err(WalletError::Interrupted);
        }
        if !receipts.is_empty() || (holdings.receipts.contains(reference) && !is_replacement) {
            return Err(WalletError::TakenByCopy);
        }
        Ok(())
    }

    /// Moves those of the coins that are at invoices' keys, and says whether there were any.
    pub(super) async fn move_to_main_key(
        &mut self,
        coins: &[Input],
        deadline: Instant,
    ) -> Result<bool, WalletError> {
        let mut elsewhere = self.invoice_coins();
        elsewhere.retain(|it, _| coins.contains(it));
        for (coin, invoice) in &elsewhere {
            in_time(deadline)?;
            match self.send_receipt(&self.key.for_invoice(invoice), vec![*coin]).await {
                // This is no call of `receive`, so it must not take an invoice that is still open.
                Ok(receipt) => _ = self.holdings.failed_receipts.insert(receipt),
                Err(WalletError::Cluster(_)) if !self.coins().contains(coin) => {}
                Err(error) => return Err(error),
            }
            self.save()?;
        }
        Ok(!elsewhere.is_empty())
    }

    /// A receipt moves no money, so it is left out of the history, and does not hold up the wallet while it is in doubt.
    async fn send_receipt(&mut self, key: &SecretKey, inputs: Vec<Input>) -> Result<PaymentId, WalletError> {
        let outputs = inputs.iter().map(|it| self.output(self.owner(), it.amount)).collect();
        let (reference, nonce) =
            (key.public().to_string().into(), rand::random_range(RANDOM_NONCES.end..=u64::MAX));
        let draft = Draft { reference, nonce, ..Draft::transfer(inputs, outputs) };
        match self.send(draft, Some(Cosigner::Key(key))).await {
            Err(WalletError::InDoubt(id, why)) => {
                self.holdings.failed_receipts.insert(id);
                self.set_aside_doubt();
                self.save()?;
                Err(WalletError::ReceiptInDoubt(why))
            }
            outcome => outcome.map(|receipt| receipt.id()),
        }
    }

    /// Call it when the wallet is opened. A receipt that is then in doubt is of a call that was killed, or that was still
    /// running when the folder was copied.
    pub(super) fn note_interrupted_receipts(&mut self) {
        // Release 1.0.0 kept a receipt in the history until its call had ended.
        for event in &self.holdings.history {
            if let WalletEvent::Sent { id, reference, coins } = event
                && coins.iter().all(|it| it.owner == self.key.public())
                && reference.parse::<PublicKey>().is_ok()
            {
                self.holdings.interrupted_receipts.insert(*id);
            }
        }
        if let Some(receipt) = self.in_doubt().filter(|it| it.is_receipt_of(self.owner())).map(|it| it.id()) {
            self.holdings.interrupted_receipts.insert(receipt);
            self.set_aside_doubt();
        }
    }

    fn set_aside_doubt(&mut self) {
        if let Some(signed) = self.in_doubt.take() {
            self.holdings.unconfirmed.extend(signed.payment().coins());
            self.holdings.set_aside.push(hex::encode(signed.bytes()));
        }
    }

    /// Without the index, only the ledger can say that a receipt which was set aside has moved the anchor.
    pub(super) async fn follow_accepted_receipts(&mut self, client: &Client) {
        let decode = |text| SignedPayment::decode(hex::decode(text).ok()?.into()).ok();
        let receipts = Vec::from_iter(self.holdings.set_aside.iter().filter_map(decode));
        let answers = join_all(receipts.iter().map(|it| client.is_accepted(it.id()))).await;
        for (signed, _) in receipts.iter().zip(answers).filter(|(_, answer)| *answer == Ok(true)) {
            self.follow(signed.payment());
            self.holdings.note_sent(signed.payment().reference(), signed.id());
        }
    }
}
