//! Doing a thing once, however many copies of a wallet try: a refund, a request's payment, or an invoice's receipt.
//!
//! A copy searches the feed to the present, sees that the thing is still to do, and makes a payment that spends the
//! *anchor*. That is a coin which all copies choose alike, and which stays the anchor for as long as it is unspent. So if
//! another copy does the same after that search, the two payments are rivals, and the ledger accepts only one. The loser
//! searches again. Python's `Index.refund` chooses the same anchor.
//!
//! journal/decisions/once-in-the-wallet.md has the argument, and the other designs.

use std::collections::BTreeMap;

use tokio::time::Instant;
use tollgate_payment::{CoinId, Draft, Output, Payment, PaymentId, RejectReason};

use super::{Wallet, WalletError, WalletEvent, selection};
use crate::{Error, PaymentState};

/// A payment that this wallet or a copy has made.
pub(super) struct Earlier {
    pub id: PaymentId,
    pub outputs: Vec<Output>,
    /// Otherwise a restore has lost it, and it may yet be sent again.
    pub is_on_ledger: bool,
}

impl Wallet {
    /// The wallet's payments with this reference, as of the last search, but for those that are lost for good.
    pub(super) async fn earlier(&self, reference: &str) -> Result<Vec<Earlier>, WalletError> {
        let fed = self.holdings.trail.sent(reference).map(|(id, outputs)| (*id, outputs.clone()));
        let recorded = self.history().iter().filter_map(|event| match event {
            WalletEvent::Sent { id, reference: own, coins } if own == reference => {
                Some((*id, coins.iter().map(|it| Output { owner: it.owner, amount: it.amount }).collect()))
            }
            _ => None,
        });
        let (known, mut earlier) = (BTreeMap::from_iter(fed.chain(recorded)), Vec::new());
        for (id, outputs) in known {
            let state = self.client.status(id).await?;
            if !is_gone(state) {
                earlier.push(Earlier { id, outputs, is_on_ledger: state == PaymentState::Accepted });
            }
        }
        Ok(earlier)
    }

    /// Pays from the last search's anchor, and other coins as needed. `None` means that it must search and decide again.
    pub(super) async fn pay_from_anchor(
        &mut self,
        preferred: Option<CoinId>,
        payee: Output,
        reference: &str,
        deadline: Instant,
    ) -> Result<Option<Payment>, WalletError> {
        let anchor = self.holdings.trail.anchor(preferred);
        let (inputs, change) = selection::choose_with(anchor, self.coins(), payee.amount.get().into())?;
        if self.move_to_main_key(&inputs).await? {
            return Ok(None);
        }
        let change = change.map(|amount| Output { owner: self.owner(), amount });
        let draft = Draft::transfer(inputs, [payee].into_iter().chain(change).collect());
        unless_beaten(self.send(Draft { reference: reference.into(), ..draft }, None).await, deadline)
    }

    pub(super) fn deadline(&self) -> Instant {
        Instant::now() + self.client.timeouts.deadline
    }
}

/// Whether the ledger lacks a payment for good.
pub(super) fn is_gone(state: PaymentState) -> bool {
    matches!(state, PaymentState::MaybeLost { for_good: true } | PaymentState::Expired)
}

/// `None` if a rival has spent an input first, and there is time to try again.
pub(super) fn unless_beaten<T>(
    outcome: Result<T, WalletError>,
    deadline: Instant,
) -> Result<Option<T>, WalletError> {
    match outcome {
        Err(WalletError::Cluster(Error::Rejected(why))) if why.reason == RejectReason::SpentOrMissing => {
            if Instant::now() < deadline {
                Ok(None)
            } else {
                Err(WalletError::Busy)
            }
        }
        outcome => outcome.map(Some),
    }
}
