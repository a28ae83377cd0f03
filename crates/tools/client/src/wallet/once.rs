//! Doing a thing once, however many copies of a wallet try: a refund, a request's payment, or an invoice's receipt.
//!
//! A copy sees from its trail that the thing is still to do, and makes a payment that spends an *anchor*. That is a coin
//! which all copies choose alike, and which stays the anchor for as long as it is unspent. So if another copy has done the
//! same beyond that trail, the two payments are rivals, and the ledger accepts only one. The loser searches again. A request's
//! trail thus need not reach the present. Python's `Index.refund` chooses the same anchor as a wallet's refund.
//!
//! journal/decisions/once-in-the-wallet.md has the argument, and the other designs.

use std::collections::BTreeMap;

use tokio::time::Instant;
use tollgate_payment::{Draft, Expiry, Input, Output, Payment, PaymentId, RejectReason};

use super::{Search, Wallet, WalletError, WalletEvent, selection};
use crate::present::id_at;
use crate::{CoinState, Error, PaymentState};

/// The feed gets this share of the deadline, before the wallet tries to go on without it.
const FIRST_SEARCH_ONE_IN: u32 = 5;

/// A payment that this wallet or a copy has made.
pub(super) struct Earlier {
    pub id: PaymentId,
    pub outputs: Vec<Output>,
    /// Otherwise a restore has lost it, and it may yet be sent again.
    pub is_on_ledger: bool,
}

impl Wallet {
    /// Searches until the wallet can decide on a request. That counts as complete sooner, if it has the money that is
    /// `needed`, and the anchor is unspent.
    pub(super) async fn search_for(&mut self, needed: u64) -> Result<Search, WalletError> {
        let (all, mut search) = (self.client.timeouts.deadline, Search::Complete);
        for time in [all / FIRST_SEARCH_ONE_IN, all - all / FIRST_SEARCH_ONE_IN] {
            search = self.catch_up(time).await?;
            if search == Search::Complete || (self.confirm_head().await && self.balance() >= needed.into()) {
                return Ok(Search::Complete);
            }
        }
        Ok(search)
    }

    /// Whether it is known and unspent. That proves nothing after a restore, which makes spent coins unspent.
    async fn confirm_head(&mut self) -> bool {
        let client = self.client.with_deadline(self.client.timeouts.deadline / FIRST_SEARCH_ONE_IN);
        self.follow_accepted_receipts(&client).await;
        let trail = &self.holdings.trail;
        let Some((head, epoch)) = trail.head().zip(trail.complete_in) else { return false };
        let answers = tokio::try_join!(client.coin(head), client.watermark(head.coin.payment));
        let is_unspent = matches!(answers, Ok((CoinState::Unspent(_), shard)) if shard.epoch == epoch);
        self.holdings.keep(is_unspent.then_some(head));
        is_unspent
    }

    /// A restore may have lost a payment that this folder never saw, and its payee can send that again. So this fails while
    /// any lost payment can return. It says whether there was a restore to check, in which case the last search is too old.
    pub(super) async fn rule_out_lost_payments(&mut self) -> Result<bool, WalletError> {
        if self.holdings.trail.ended_shards.is_empty() {
            return Ok(false);
        }
        let last_expiry = self.client.lasting_access(None, self.owner()).await?.last_lost_expiry;
        if last_expiry > 0 && self.client.present().await?.earliest() / 1_000_000 <= last_expiry.into() {
            return Err(WalletError::JustRestored);
        }
        // A node of release 1.0.0 names no such expiry. This misses a shard that split off after the cut.
        for &shard in &self.holdings.trail.ended_shards {
            // The ledger says `maybe_lost` of every ID in the old shard's range, up to the latest expiry that it may have lost.
            let mut second = self.client.watermark(id_at(shard)).await?.timestamp_us / 1_000_000;
            loop {
                let expiry = Expiry(u32::try_from(second).map_err(|_| WalletError::JustRestored)?);
                match self.client.status(id_at(shard).with_expiry(expiry)).await? {
                    PaymentState::MaybeLost { for_good: false } => return Err(WalletError::JustRestored),
                    PaymentState::MaybeLost { for_good: true } => second += 1,
                    _ => break,
                }
            }
        }
        self.holdings.trail.ended_shards.clear();
        self.holdings.trail.complete_in = None;
        Ok(true)
    }

    /// The wallet's payments with this reference, as of the last search, but for those that are lost for good.
    pub(super) async fn earlier(&self, reference: &str) -> Result<Vec<Earlier>, WalletError> {
        let mut earlier = Vec::new();
        for (id, outputs) in self.ever_sent(reference) {
            let state = self.client.status(id).await?;
            if !state.is_gone() {
                earlier.push(Earlier { id, outputs, is_on_ledger: state == PaymentState::Accepted });
            }
        }
        Ok(earlier)
    }

    /// The same, with those that are lost for good.
    pub(super) fn ever_sent(&self, reference: &str) -> BTreeMap<PaymentId, Vec<Output>> {
        let fed = self.holdings.trail.sent(reference).map(|(id, outputs)| (*id, outputs.clone()));
        let recorded = self.history().iter().filter_map(|event| match event {
            WalletEvent::Sent { id, reference: own, coins } if own == reference => {
                Some((*id, coins.iter().map(|it| Output { owner: it.owner, amount: it.amount }).collect()))
            }
            _ => None,
        });
        fed.chain(recorded).collect()
    }

    /// Pays from the anchor, and other coins as needed. `None` means that it must search and decide again.
    pub(super) async fn pay_from_anchor(
        &mut self,
        anchor: Option<Input>,
        payee: Output,
        reference: &str,
        deadline: Instant,
    ) -> Result<Option<Payment>, WalletError> {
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
