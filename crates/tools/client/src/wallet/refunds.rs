//! Paying back a payment. A refund's reference names the payment, so the ledger says how much has been refunded, whichever
//! copy of the wallet did it.
//!
//! Other programs refund by [`Transfers`], so the index must count a refund from before it is signed. The wallet therefore asks
//! it for a body, and submits a *stand-in*: the same refund without the key, which also spends the [anchor](super::once). It has
//! all the body's inputs and no later expiry, so the index counts the body for as long as the stand-in can be accepted.
//!
//! The index counts each key's refunds apart, and other programs may refund a sale at an invoice's key from that key. So the wallet
//! counts those too. Before it refunds such a sale, it moves its coin to the main key, after which the index allows that key none.
//! A sale may pay both kinds of key. A refund of more than is left at the main key then stands in for a body of all that is left there.

use std::collections::{BTreeSet, HashSet};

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

/// A customer can pay an invoice's key any number of equal coins.
const MOST_MOVED_COINS: usize = 16;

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
        let (at_main_key, mut is_beyond_main_key) =
            (signed.payment().paid_to(self.owner(), self.asset), false);
        let (mut taken_over_with, mut last_answer) = (None, None);
        loop {
            in_time(deadline)?;
            let extent = self.catch_up_with_refunds(Some(timestamp_us), deadline).await?;
            let mut unread = BTreeSet::new();
            for &key in &invoice_keys {
                match self.note_refunds_from(key, id, timestamp_us, deadline).await {
                    Err(WalletError::IndexBeganLater) => _ = unread.insert(key),
                    outcome => outcome?,
                }
            }
            let left = self.left_of(id, paid, deadline).await?;
            if left < paid {
                // Release 1.2.0 refunded without this, and so left the invoice's key free to refund again.
                self.move_coins_of(signed.payment(), deadline).await?;
            }
            let amount = amount.or(Amount::new(left)).filter(|it| it.get() <= left);
            let payee = self.output(owner, amount.ok_or(WalletError::RefundTooLarge { left })?);
            refuse_if_covered(timestamp_us, extent)?;
            if extent.may_lost_payments_return() {
                return Err(WalletError::JustRestored);
            }
            is_beyond_main_key |= payee.amount.get() > at_main_key;
            if is_beyond_main_key && taken_over_with.as_ref() != Some(&unread) {
                self.take_over(signed.payment(), &unread, owner, call, deadline).await?;
                (taken_over_with, last_answer) = (Some(unread), None);
                if first_coin.is_none() {
                    continue;
                }
            }
            let anchor = self.holdings.books.refund_anchor(first_coin, self.owner());
            let (mut coins, _) = selection::choose_with(anchor, self.coins(), payee.amount.get().into())?;
            if self.move_to_main_key(&coins, deadline).await? {
                continue;
            }
            let asked = Some(payee.amount).filter(|_| !is_beyond_main_key);
            let refund = Refund { sale: id, amount: asked, to: Some(Address(owner)) };
            let body = match first_coin {
                // The index refunds no sale that paid only invoices' keys.
                None => None,
                Some(_) => match self.body_of_refund(refund, call, deadline).await {
                    Ok(None) => continue,
                    Err(error) if is_refusal(&error, "refund_exceeds_sale") => None,
                    body => body?,
                },
            };
            if is_beyond_main_key {
                // Only the same answer twice shows that the main key has refunded nothing since `left` was counted.
                let answer = body.as_ref().map(Payment::id);
                if first_coin.is_some() && last_answer.replace(answer) != Some(answer) {
                    continue;
                }
                coins.extend(self.moved_coins_of(signed.payment()));
            } else if body.is_some() {
                coins = Vec::from_iter(anchor);
            } else {
                is_beyond_main_key = !invoice_keys.is_empty();
                continue;
            }
            if let Some(refund) = self.send_refund(coins, payee, &reference, body).await? {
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
                Err(IndexError::Refused { code, .. }) if code == "other_owner" => Ok(Some(Vec::new())),
                Err(IndexError::BeganLater) => Ok(None),
                refunds => refunds.map(Some),
            }
        };
        for refund in within(deadline, refunds).await?.ok_or(WalletError::IndexBeganLater)? {
            self.holdings.note_sent(&refund.reference, refund.id);
        }
        Ok(())
    }

    async fn move_coins_of(&mut self, sale: &Payment, deadline: Instant) -> Result<bool, WalletError> {
        let unspent = Vec::from_iter(sale.coins().filter(|it| self.coins().contains(it)));
        self.move_to_main_key(&unspent, deadline).await
    }

    /// What receipts have made of the sale's coins. A restore that loses such a receipt gives the sale back to the invoice's key,
    /// and it then also loses a refund that has spent the coin.
    fn moved_coins_of(&self, sale: &Payment) -> Vec<Input> {
        let keys = self.keys().invoice_keys_paid_by(sale, self.asset);
        let mut moved = Vec::new();
        for coin in sale.coins().filter(|it| keys.contains(&it.owner)) {
            let receipts = BTreeSet::from_iter(self.holdings.sent_with(&coin.owner.to_string()));
            let is_it = |it: &&Input| it.amount == coin.amount && receipts.contains(&it.coin.payment);
            moved.extend(self.coins().iter().filter(is_it).filter(|it| it.owner == self.owner()));
        }
        moved.truncate(MOST_MOVED_COINS);
        moved
    }

    /// Returns once the invoices' keys can make no further refund of the sale. The index says so only when none is under way.
    /// An index from an export cannot list the refunds of the `unread` keys, but it counts them. So those must have all left.
    async fn take_over(
        &mut self,
        sale: &Payment,
        unread: &BTreeSet<PublicKey>,
        payee: PublicKey,
        call: u128,
        deadline: Instant,
    ) -> Result<(), WalletError> {
        self.move_coins_of(sale, deadline).await?;
        for key in self.keys().invoice_keys_paid_by(sale, self.asset) {
            let amount = Amount::new(if unread.contains(&key) { sale.paid_to(key, self.asset) } else { 1 });
            let refund = Refund { sale: sale.id(), amount, to: Some(Address(payee)) };
            match self.ask_for_refund(key, refund, call, deadline).await {
                Err(error) if is_refusal(&error, "sale_moved") => {}
                Err(error) if is_refusal(&error, "refund_exceeds_sale") => {
                    if unread.contains(&key) {
                        return Err(WalletError::IndexBeganLater);
                    }
                }
                Ok(_) | Err(WalletError::Transfer(TransferError::Refused { .. })) => {
                    return Err(WalletError::SpentAtInvoiceKey);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// It spends these coins, and stands in for the body if there is one. `None` means that it must catch up and decide again.
    async fn send_refund(
        &mut self,
        coins: Vec<Input>,
        payee: Output,
        reference: &str,
        body: Option<Payment>,
    ) -> Result<Option<Payment>, WalletError> {
        let mut seen = HashSet::new();
        let inputs = body.iter().flat_map(|it| it.inputs()).chain(coins).filter(|it| seen.insert(*it));
        let inputs = Vec::from_iter(inputs);
        let kept = u64::try_from(selection::total(&inputs)).map_err(|_| InvalidPayment::Overflow)?
            - payee.amount.get();
        let change = Amount::new(kept).map(|amount| self.output(self.owner(), amount));
        let draft = Draft::transfer(inputs, [payee].into_iter().chain(change).collect());
        let draft = Draft { reference: reference.into(), ..draft };
        let Some(body) = body else { return self.send_decided(draft.mixed()).await };
        let expiry = body.expiry().min(self.client.expiry().await?);
        match self.sign_and_send(Draft { expiry, ..draft }, None).await {
            Err(WalletError::Expired(_) | WalletError::Lost(_)) => Ok(None),
            outcome => unless_beaten(outcome),
        }
    }

    /// One call gets one body for each amount, so that it does not wait for its own.
    async fn ask_for_refund(
        &self,
        from: PublicKey,
        refund: Refund,
        call: u128,
        deadline: Instant,
    ) -> Result<Vec<Body>, WalletError> {
        let key = format!("{call:x} {}", refund.amount.map_or(0, Amount::get));
        let mut order = Order::refund(Address(from), refund, Details { asset: self.asset, ..key.into() })?;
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
        refund: Refund,
        call: u128,
        deadline: Instant,
    ) -> Result<Option<Payment>, WalletError> {
        for Body { payment, payees } in self.ask_for_refund(self.owner(), refund, call, deadline).await? {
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

fn is_refusal(error: &WalletError, wanted: &str) -> bool {
    matches!(error, WalletError::Transfer(TransferError::Refused { code, .. }) if code == wanted)
}

/// The ledger lacks a refund whose coin an earlier release's restore has covered, and yet its payee has had the money.
fn refuse_if_covered(timestamp_us: u64, extent: Extent) -> Result<(), WalletError> {
    if extent.covered_until_us.0 < timestamp_us.into() { Ok(()) } else { Err(WalletError::MaybeRefunded) }
}
