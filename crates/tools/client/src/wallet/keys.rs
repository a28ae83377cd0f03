//! Which keys and payments are a wallet's own.
//!
//! Besides its main key, a wallet owns the [key of each invoice](tollgate_payment::SecretKey::for_invoice) at which it has
//! received a coin. The index and other copies know only the main key. So the wallet spends such a coin in just
//! one way: by a [receipt](super::receipts), which moves it to the main key, and which all of them can recognise.

use std::collections::{BTreeSet, HashMap};

use tollgate_payment::{Asset, Input, Payment, PublicKey, RANDOM_NONCES};

use super::{Wallet, WalletEvent};
use crate::index::Entry;

pub(super) struct OwnKeys {
    main: PublicKey,
    all: BTreeSet<PublicKey>,
}

impl OwnKeys {
    pub fn main(&self) -> PublicKey {
        self.main
    }

    pub fn made(&self, payment: &Payment) -> bool {
        payment.inputs().any(|input| self.all.contains(&input.owner)) || self.is_receipt(payment)
    }

    /// The same, as far as an entry shows. That lacks the nonce.
    pub fn may_have_made(&self, entry: &Entry) -> bool {
        let is_own = |key| self.all.contains(&key) || entry.named_key() == Some(key);
        !entry.spent.is_empty() || entry.counterparties.iter().any(|payer| is_own(payer.0))
    }

    /// What others pay to the wallet in this asset.
    pub fn income(&self, payment: &Payment, asset: Asset) -> u64 {
        let own = payment.outputs().filter(|it| it.asset == asset && self.all.contains(&it.owner));
        if self.made(payment) { 0 } else { own.map(|output| output.amount.get()).sum() }
    }

    /// A receipt's reference is an invoice's public key. It is paid to the main key, by that key or the invoice's.
    /// Only its nonce tells the latter from a customer's payment whose reference is her own key.
    pub fn is_receipt(&self, payment: &Payment) -> bool {
        let named = str::from_utf8(payment.reference()).ok().and_then(|it| it.parse::<PublicKey>().ok());
        let is_marked = payment.input_count() == 1 && !RANDOM_NONCES.contains(&payment.nonce());
        named
            .zip(payment.inputs().next())
            .is_some_and(|(named, first)| first.owner == self.main || (first.owner == named && is_marked))
            && payment.outputs().all(|output| output.owner == self.main)
    }
}

impl Wallet {
    pub(super) fn keys(&self) -> OwnKeys {
        let of_invoices = self.invoice_coins().into_keys().map(|it| it.owner);
        OwnKeys { main: self.owner(), all: of_invoices.chain([self.owner()]).collect() }
    }

    /// Every coin that the wallet has had at an invoice's key, with the invoice.
    pub(super) fn invoice_coins(&self) -> HashMap<Input, String> {
        let received = self.history().iter().filter_map(|event| match event {
            WalletEvent::Received { coin, invoice: Some(invoice) } => Some((coin, invoice)),
            _ => None,
        });
        let all = received.chain(self.holdings.offered.iter().map(|(coin, invoice)| (coin, invoice)));
        all.filter(|(coin, _)| coin.owner != self.owner()).map(|(coin, name)| (*coin, name.clone())).collect()
    }
}
