//! Doing a thing once, however many copies of a wallet try: a refund, a request's payment, or an invoice's receipt.
//!
//! A copy learns from the index that the thing is still to do, and makes a payment that spends an *anchor*. That is a coin
//! which all copies choose alike, and which stays the anchor for as long as it is unspent. So if another copy has done the
//! same since, the two payments are rivals, and the ledger accepts only one. The loser asks again. For a request, an old
//! answer of the index therefore does too.
//!
//! A restore may put an anchor back, and then payments from before and after it are no rivals. So copies wait until every lost
//! payment has expired. One that was only in doubt can expire at any time, so its own copy does not send it again.
//!
//! journal/decisions/once-in-the-wallet.md has the argument, and the other designs.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tollgate_payment::{Draft, Input, Output, Payment, PaymentId, RejectReason, SignedPayment};

use super::{Wallet, WalletError, WalletEvent, selection};
use crate::{CoinState, Error, FoundPayment, PaymentState};

/// The index gets this share of the deadline, before the wallet tries to go on without it.
const FIRST_TRY_ONE_IN: u32 = 5;
/// A long deadline could outlast a restore, so the wallet looks for one this often.
const SEND_FOR: Duration = Duration::from_secs(15);

/// While this coin is unspent in this epoch, no copy has paid a request that the folder does not know of.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Anchor {
    pub coin: Input,
    pub epoch: u32,
}

/// A payment that this wallet or a copy has made.
pub(super) struct Earlier {
    pub id: PaymentId,
    /// `None` if a restore has lost it, and it may yet be sent again or may be covered.
    pub outputs: Option<Vec<Output>>,
    pub may_be_covered: bool,
}

impl Wallet {
    /// Catches up until the wallet can decide on a request. The index is not needed if the anchor is unspent, and the
    /// wallet has the money that is `needed`.
    pub(super) async fn find_anchor(&mut self, needed: u64, deadline: Instant) -> Result<(), WalletError> {
        let share = self.client.timeouts.deadline / FIRST_TRY_ONE_IN;
        let extent = match self.catch_up(deadline.min(Instant::now() + share)).await {
            Err(WalletError::NotKnown(_) | WalletError::IndexBeganLater) => {
                if self.confirm_anchor().await && self.balance() >= needed.into() {
                    return Ok(());
                }
                if self.index.is_none() {
                    return Err(WalletError::RequestNeedsIndex);
                }
                self.catch_up(deadline).await?
            }
            outcome => outcome?,
        };
        // A restore may have lost a payment that this folder never saw, and its payee can send that again.
        if extent.may_lost_payments_return() { Err(WalletError::JustRestored) } else { Ok(()) }
    }

    async fn confirm_anchor(&mut self) -> bool {
        let client = self.client.with_deadline(self.client.timeouts.deadline / FIRST_TRY_ONE_IN);
        self.follow_accepted_receipts(&client).await;
        let Some(Anchor { coin, epoch }) = self.holdings.anchor else { return false };
        let answers = tokio::try_join!(client.coin(coin), client.watermark(coin.coin.payment));
        let is_unspent = matches!(answers, Ok((CoinState::Unspent(_), shard)) if shard.epoch == epoch);
        self.holdings.keep(is_unspent.then_some(coin));
        is_unspent
    }

    /// Moves the anchor as the [books](super::Books::head) will, for an accepted payment of this folder's.
    pub(super) fn follow(&mut self, accepted: &Payment) {
        if let Some(Anchor { epoch, .. }) =
            self.holdings.anchor.filter(|anchor| accepted.inputs().any(|it| it == anchor.coin))
        {
            let heir = accepted.coins().find(|it| it.owner == self.owner());
            self.holdings.anchor = heir.map(|coin| Anchor { coin, epoch });
        }
    }

    /// The wallet's known payments with this reference, but for those that are lost for good and cannot be covered.
    pub(super) async fn earlier(
        &self,
        reference: &str,
        deadline: Instant,
    ) -> Result<Vec<Earlier>, WalletError> {
        let mut all = BTreeMap::from_iter(self.holdings.sent_with(reference).map(|id| (id, None)));
        all.extend(self.history().iter().filter_map(|event| match event {
            WalletEvent::Sent { id, reference: own, coins } if own == reference => Some((*id, Some(coins))),
            _ => None,
        }));
        let mut earlier = Vec::new();
        for (id, coins) in all {
            in_time(deadline)?;
            let state = self.client.status(id).await?;
            let may_be_covered =
                state == PaymentState::MaybeLost { for_good: true } && self.holdings.may_be_covered(id);
            let outputs = match (state, coins) {
                (state, _) if state.is_gone() && !may_be_covered => continue,
                (PaymentState::Accepted, Some(coins)) => {
                    Some(Vec::from_iter(coins.iter().map(Input::output)))
                }
                // The index does not say how much each payee got.
                (PaymentState::Accepted, None) => match self.client.payment(id).await? {
                    FoundPayment::Accepted { signed, .. } if !self.keys().made(signed.payment()) => continue,
                    FoundPayment::Accepted { signed, .. } => Some(signed.payment().outputs().collect()),
                    _ => None,
                },
                _ => None,
            };
            earlier.push(Earlier { id, outputs, may_be_covered });
        }
        Ok(earlier)
    }

    /// Pays from the anchor, and other coins as needed. `None` means that it must catch up and decide again.
    pub(super) async fn pay_from_anchor(
        &mut self,
        anchor: Option<Input>,
        payee: Output,
        reference: &str,
        deadline: Instant,
    ) -> Result<Option<Payment>, WalletError> {
        let (inputs, change) = selection::choose_with(anchor, self.coins(), payee.amount.get().into())?;
        if self.move_to_main_key(&inputs, deadline).await? {
            return Ok(None);
        }
        let change = change.map(|amount| self.output(self.owner(), amount));
        let draft = Draft::transfer(inputs, [payee].into_iter().chain(change).collect()).mixed();
        self.send_decided(Draft { reference: reference.into(), ..draft }).await
    }

    /// Sends a payment that spends its anchor. `None` if a rival has done so first.
    pub(super) async fn send_decided(&mut self, draft: Draft) -> Result<Option<Payment>, WalletError> {
        self.holdings.decided_in = Some(self.holdings.epoch);
        let outcome = self.send(draft, None).await;
        self.forget_decision();
        unless_beaten(outcome)
    }

    pub(super) fn forget_decision(&mut self) {
        self.holdings.decided_in.take_if(|_| self.in_doubt.is_none());
    }

    /// Submits a payment that was decided on in this epoch. In a later one it does so only if the ledger has or has lost the
    /// payment, since copies then know of it or wait for it, or if it has expired.
    pub(super) async fn submit_decided(
        &self,
        signed: &SignedPayment,
        epoch: u32,
    ) -> Result<Result<(), Error>, WalletError> {
        let (id, deadline) = (signed.id(), self.deadline());
        let client = |at_most: Duration| self.client.with_deadline(at_most.min(deadline - Instant::now()));
        let in_doubt = |error| WalletError::InDoubt(id, Some(error));
        loop {
            if client(Duration::MAX).watermark(id).await.map_err(in_doubt)?.epoch != epoch
                && client(Duration::MAX).status(id).await.map_err(in_doubt)? == PaymentState::NotFound
            {
                return Err(WalletError::FromBeforeRestore(id));
            }
            let is_last = deadline <= Instant::now() + SEND_FOR;
            match client(SEND_FOR).submit(signed).await {
                Err(Error::InDoubt(_)) if !is_last => {}
                outcome => return Ok(outcome),
            }
        }
    }

    pub(super) fn deadline(&self) -> Instant {
        Instant::now() + self.client.timeouts.deadline
    }
}

impl Earlier {
    /// Why it is not to be made again, although the ledger lacks it.
    pub fn refusal(&self) -> WalletError {
        if self.may_be_covered { WalletError::MaybeCovered(self.id) } else { WalletError::MayReturn(self.id) }
    }
}

/// Every loop of the wallet asks this before it goes round.
pub(super) fn in_time(deadline: Instant) -> Result<(), WalletError> {
    if Instant::now() < deadline { Ok(()) } else { Err(WalletError::Busy) }
}

/// `None` if a rival has spent an input first.
pub(super) fn unless_beaten<T>(outcome: Result<T, WalletError>) -> Result<Option<T>, WalletError> {
    match outcome {
        Err(WalletError::Cluster(Error::Rejected(why))) if why.reason == RejectReason::SpentOrMissing => {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
