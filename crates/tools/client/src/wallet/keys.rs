//! Which keys and payments are a wallet's own.
//!
//! Besides its main key, a wallet owns the [key of each invoice](tollgate_payment::SecretKey::for_invoice) at which it has
//! received a coin. The feed, the index and other copies know only the main key. So the wallet spends such a coin in just
//! one way: by a [receipt](super::receipts), which moves it to the main key, and which all of them can recognise.

use std::collections::BTreeSet;

use tollgate_payment::{Payment, PublicKey, RANDOM_NONCES};

use super::{Wallet, WalletEvent};

pub(super) struct OwnKeys {
    main: PublicKey,
    all: BTreeSet<PublicKey>,
}

impl OwnKeys {
    pub fn new(main: PublicKey, of_invoices: impl IntoIterator<Item = PublicKey>) -> Self {
        Self { main, all: of_invoices.into_iter().chain([main]).collect() }
    }

    pub fn main(&self) -> PublicKey {
        self.main
    }

    pub fn made(&self, payment: &Payment) -> bool {
        payment.inputs().any(|input| self.all.contains(&input.owner)) || self.is_receipt(payment)
    }

    /// What others pay to the wallet.
    pub fn income(&self, payment: &Payment) -> u64 {
        let own = payment.outputs().filter(|output| self.all.contains(&output.owner));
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
        let received = self.history().iter().filter_map(|event| match event {
            WalletEvent::Received { coin, .. } => Some(coin.owner),
            WalletEvent::Sent { .. } => None,
        });
        let offered = self.holdings.offered.iter().map(|(coin, _)| coin.owner);
        OwnKeys::new(self.owner(), received.chain(offered))
    }
}
