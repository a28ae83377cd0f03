//! Which keys and payments are a wallet's own.
//!
//! Besides its main key, a wallet owns the [key of each invoice](tollgate_payment::SecretKey::for_invoice) at which it has
//! received a coin. The index and other copies know only the main key. So the wallet spends such a coin in just
//! one way: by a [receipt](super::receipts), which moves it to the main key, and which all of them can recognise.

use std::collections::{BTreeSet, HashMap};

use tollgate_payment::{Asset, Input, Payment, PublicKey};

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

    pub fn has(&self, key: PublicKey) -> bool {
        self.all.contains(&key)
    }

    pub fn invoice_keys_paid_by(&self, payment: &Payment, asset: Asset) -> BTreeSet<PublicKey> {
        let payees = payment.outputs().filter(|it| it.asset == asset).map(|it| it.owner);
        payees.filter(|it| *it != self.main && self.has(*it)).collect()
    }

    pub fn made(&self, payment: &Payment) -> bool {
        payment.inputs().any(|input| self.all.contains(&input.owner)) || payment.is_receipt_of(self.main)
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
