//! Paying back a payment. A refund's reference names the payment, so the ledger says how much has been refunded, whichever
//! copy of the wallet did it.
//!
//! Other programs refund by [`Transfers`], so the index must count a refund from before it is signed. The wallet therefore asks
//! it for a body, and submits a *stand-in*: the same refund without the key, which also spends the [anchor](super::once). It has
//! all the body's inputs and no later expiry, so the index counts the body for as long as the stand-in can be accepted.
//!
//! The index counts each key's refunds apart, and other programs may refund a sale at an invoice's key from that key. So the wallet
//! counts those too. Before it refunds such a sale, it moves its coin to the main key, after which the index allows that key none.

use std::collections::BTreeSet;

use tokio::time::Instant;
use tollgate_payment::{
    Address, Amount, Draft, Input, InvalidPayment, Output, Payment, PaymentId, PublicKey,
};

use super::invoices::Offer;
use super::once::{in_time, unless_beaten};
use super::updating::within;
use super::{Wallet, WalletError, WalletEvent, selection};
use crate::index::{Extent, IndexError, refund_reference};
use crate::transfers::{Body, Order, Step};
use crate::{Details, FoundPayment, Refund, TransferError, Transfers};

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
        let (reference, deadline, call) = (refund_reference(id), self.deadline(), rand::random::<u128>());
        let invoice_keys = self.keys().invoice_keys_paid_by(signed.payment(), self.asset);
        // The index bounds the refunds of the main key by what that was paid, so another key's cannot add up with them.
        let mut is_taken_over = first_coin.is_some();
        loop {
            in_time(deadline)?;
            let extent = self.catch_up_with_refunds(Some(timestamp_us), deadline).await?;
            for &key in &invoice_keys {
                self.note_refunds_from(key, id, timestamp_us, deadline).await?;
            }
            let left = self.left_of(id, paid, deadline).await?;
            let amount = amount.or(Amount::new(left)).filter(|it| it.get() <= left);
            let payee = self.output(owner, amount.ok_or(WalletError::RefundTooLarge { left })?);
            refuse_if_covered(timestamp_us, extent)?;
            if extent.may_lost_payments_return() {
                return Err(WalletError::JustRestored);
            }
            if !std::mem::replace(&mut is_taken_over, true) {
                self.take_over(signed.payment(), &invoice_keys, payee, call, deadline).await?;
                continue;
            }
            let anchor = self.holdings.books.refund_anchor(first_coin, self.owner());
            // The index refunds no sale that paid only invoices' keys.
            let made = match first_coin {
                Some(_) => self.refund_by_stand_in(id, payee, call, anchor, deadline).await?,
                None => self.pay_from_anchor(anchor, payee, &reference, deadline).await?,
            };
            if let Some(refund) = made {
                return Ok(refund);
            }
        }
    }

    /// A token that is only for the main key cannot see them.
    pub(super) async fn note_refunds_from(
        &mut self,
        key: PublicKey,
        sale: PaymentId,
        timestamp_us: u64,
        deadline: Instant,
    ) -> Result<(), WalletError> {
        let index = self.index(deadline).await?;
        let refunds = async {
            match index.refunds(Address(key), sale, timestamp_us).await {
                Err(IndexError::Refused { code, .. }) if code == "other_owner" => Ok(Vec::new()),
                refunds => refunds,
            }
        };
        for refund in within(deadline, refunds).await? {
            self.holdings.note_sent(&refund.reference, refund.id);
        }
        Ok(())
    }

    /// Returns once these keys can make no further refund of the sale. The index says so only when none is under way.
    async fn take_over(
        &mut self,
        sale: &Payment,
        keys: &BTreeSet<PublicKey>,
        payee: Output,
        call: u128,
        deadline: Instant,
    ) -> Result<(), WalletError> {
        let unspent = Vec::from_iter(sale.coins().filter(|it| self.coins().contains(it)));
        self.move_to_main_key(&unspent, deadline).await?;
        for &key in keys {
            match self.ask_for_refund(key, sale.id(), payee, call, deadline).await {
                Err(WalletError::Transfer(TransferError::Refused { code, .. })) if code == "sale_moved" => {}
                Ok(_) | Err(WalletError::Transfer(TransferError::Refused { .. })) => {
                    return Err(WalletError::SpentAtInvoiceKey);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// `None` means that it must catch up and decide again.
    async fn refund_by_stand_in(
        &mut self,
        sale: PaymentId,
        payee: Output,
        call: u128,
        anchor: Option<Input>,
        deadline: Instant,
    ) -> Result<Option<Payment>, WalletError> {
        let (coins, _) = selection::choose_with(anchor, self.coins(), payee.amount.get().into())?;
        if self.move_to_main_key(&coins, deadline).await? {
            return Ok(None);
        }
        let Some(body) = self.body_of_refund(sale, payee, call, deadline).await? else { return Ok(None) };
        let mut inputs = Vec::from_iter(body.inputs());
        inputs.extend(anchor.filter(|it| !inputs.contains(it)));
        let kept = u64::try_from(selection::total(&inputs)).map_err(|_| InvalidPayment::Overflow)?
            - payee.amount.get();
        let change = Amount::new(kept).map(|amount| self.output(self.owner(), amount));
        let draft = Draft::transfer(inputs, [payee].into_iter().chain(change).collect());
        let expiry = body.expiry().min(self.client.expiry().await?);
        match self.sign_and_send(Draft { reference: body.reference().into(), expiry, ..draft }, None).await {
            Err(WalletError::Expired(_) | WalletError::Lost(_)) => Ok(None),
            outcome => unless_beaten(outcome),
        }
    }

    /// One call gets one body for each amount, so that it does not wait for its own.
    async fn ask_for_refund(
        &self,
        from: PublicKey,
        sale: PaymentId,
        payee: Output,
        call: u128,
        deadline: Instant,
    ) -> Result<Vec<Body>, WalletError> {
        let refund = Refund { sale, amount: Some(payee.amount), to: Some(Address(payee.owner)) };
        let details = Details { asset: self.asset, ..format!("{call:x} {}", payee.amount).into() };
        let mut order = Order::refund(Address(from), refund, details)?;
        let transfers = Transfers::new(self.client.clone(), self.index(deadline).await?);
        match transfers.next_step(&mut order, deadline).await {
            Ok(Step::Sign(bodies)) => Ok(bodies),
            Ok(Step::Paid(_)) => Err(TransferError::WrongBody.into()),
            Err(TransferError::InDoubt(why)) => Err(WalletError::RefundWaits(why)),
            Err(error) => Err(error.into()),
        }
    }

    /// `None` if the ledger has changed.
    async fn body_of_refund(
        &mut self,
        sale: PaymentId,
        payee: Output,
        call: u128,
        deadline: Instant,
    ) -> Result<Option<Payment>, WalletError> {
        let bodies = match self.ask_for_refund(self.owner(), sale, payee, call, deadline).await {
            Err(WalletError::Transfer(TransferError::Refused { code, .. }))
                if code == "refund_exceeds_sale" =>
            {
                return Ok(None);
            }
            bodies => bodies?,
        };
        for Body { payment, payees } in bodies {
            // A coin that came after the search can still be received.
            let unseen =
                Vec::from_iter(payment.inputs().filter(|it| !self.coins().contains(it)).map(|it| it.coin));
            self.holdings.found.extend(unseen);
            if !payees.is_empty() {
                return Ok(Some(payment));
            }
            // It only merges the key's coins, and the next search shows whether it has.
            _ = self.client.submit(&payment.sign(&self.ledger, &[&self.key])?).await;
        }
        Ok(None)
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
        let keys = self.keys();
        for refund in self.earlier(&refund_reference(id), deadline).await? {
            let outputs = refund.outputs.as_ref().ok_or_else(|| refund.refusal())?.iter();
            left = left.saturating_sub(
                outputs
                    .filter(|it| !keys.has(it.owner) && it.asset == self.asset)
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
