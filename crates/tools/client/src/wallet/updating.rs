//! Bringing a wallet's record up to date. A wallet cannot tell that its folder is an old copy, so only the index can show
//! that the record is complete. It is asked for the key's own payments since the last time, whatever the ledger's size.

use std::collections::HashSet;
use std::pin::pin;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep_until, timeout_at};
use tollgate_payment::{Address, Input, PaymentId, PublicKey};

use super::once::in_time;
use super::{Anchor, Books, LOOKUPS_AT_ONCE, Wallet, WalletError, WalletEvent, selection};
use crate::CoinState;
use crate::index::{Entry, Extent, Index, IndexError};

/// Whether a wallet knows all the coins of its key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Search {
    Complete,
    /// The key may own more. It says why the index could not tell.
    Incomplete(String),
}

impl Wallet {
    /// Asks the index for the key's coins, and so leaves those that the key had at one moment of the call. Without the index
    /// it can only check the coins on record, and fails if that record is empty or has proved to be out of date.
    pub async fn search(&mut self) -> Result<Search, WalletError> {
        let deadline = self.deadline();
        let by = deadline - self.client.timeouts.deadline / 5;
        let outcome = match self.catch_up(by).await {
            Err(WalletError::IndexBeganLater) => self.list_coins(by).await,
            outcome => outcome.map(drop),
        };
        let Err(WalletError::NotKnown(why)) = outcome else { return outcome.map(|()| Search::Complete) };
        self.check_coins(|_| true, deadline).await?;
        match self.holdings.is_stale || self.history().is_empty() {
            true => Err(WalletError::UnknownBalance(why)),
            false => Ok(Search::Incomplete(why)),
        }
    }

    /// Forgets coins that were spent elsewhere, as by a copy of this wallet. Unlike [`Wallet::search`], it finds none.
    pub async fn refresh(&mut self) -> Result<(), WalletError> {
        self.check_coins(|_| true, self.deadline()).await
    }

    /// Asks the ledger about those of the coins on record that are `wanted`. It saves what it has learnt by the deadline.
    pub(super) async fn check_coins(
        &mut self,
        wanted: impl Fn(&Input) -> bool,
        deadline: Instant,
    ) -> Result<(), WalletError> {
        let (holdings, mut seen) = (&mut self.holdings, HashSet::new());
        let mut all = [&holdings.coins[..], &holdings.unconfirmed].concat();
        all.retain(|coin| wanted(coin) && seen.insert(*coin));
        let states = stream::iter(all.clone()).map(|coin| self.client.coin(coin)).buffered(LOOKUPS_AT_ONCE);
        let states: Vec<_> = states.take_until(sleep_until(deadline)).try_collect().await?;
        let unasked = all.split_off(states.len());
        let (known, mut unspent) = (HashSet::<Input>::from_iter(holdings.coins.iter().copied()), Vec::new());
        let asked = HashSet::<&Input>::from_iter(&all);
        holdings.coins.retain(|coin| !asked.contains(coin));
        holdings.unconfirmed.retain(|coin| !asked.contains(coin));
        let ours = HashSet::<Input>::from_iter(self.in_doubt.iter().flat_map(|it| it.payment().inputs()));
        for (coin, state) in all.into_iter().zip(states) {
            match state {
                CoinState::Unspent(_) => {
                    holdings.found.extend((!known.contains(&coin)).then_some(coin.coin));
                    unspent.push(coin);
                }
                CoinState::SpentOrMissing if known.contains(&coin) && !ours.contains(&coin) => {
                    holdings.is_stale = true;
                    holdings
                        .spent_unseen
                        .extend((coin.owner != self.key.public()).then_some((coin, u64::MAX)));
                }
                CoinState::SpentOrMissing => {}
                CoinState::MaybeLost { for_good: true } => holdings.is_stale = true,
                CoinState::MaybeLost { for_good: false } | CoinState::NotFound => {
                    holdings.unconfirmed.push(coin)
                }
            }
        }
        holdings.keep(unspent);
        self.save()?;
        if unasked.is_empty() { Ok(()) } else { Err(WalletError::Busy) }
    }

    /// Enters every payment that was accepted before the call. If time runs out, the next call goes on from there.
    pub(super) async fn catch_up(&mut self, deadline: Instant) -> Result<Extent, WalletError> {
        let (owner, client) = (self.owner(), self.client.with_deadline(deadline - Instant::now()));
        let shard = client.watermark(PaymentId([0; 32])).await;
        self.note_epoch(shard.map_err(|it| WalletError::NotKnown(it.to_string()))?.epoch);
        let index = self.index(deadline).await?;
        loop {
            let extent = match self.read(&index, owner, self.holdings.books.next_us, deadline).await {
                Err(WalletError::IndexBeganLater) if self.holdings.books.next_us == 0 => {
                    let start_us = self.start_of_new_key(&index, deadline).await?;
                    self.holdings.books.start_us = start_us;
                    self.read(&index, owner, start_us + 1, deadline).await
                }
                outcome => outcome,
            };
            let extent = extent.or_else(|error| self.save().and(Err(error)))?;
            let (coins, until_us) = (self.holdings.books.coins(owner), extent.complete_until_us.0 as u64);
            let told = within(deadline, index.balance_at(Address(owner), until_us)).await?;
            let holdings = &mut self.holdings;
            // A cluster that was started from a backup has lost payments with no new epoch.
            if (told.balance.0, told.coins) != (selection::total(&coins), coins.len() as u64) {
                holdings.books = Books::default();
                in_time(deadline)?;
                continue;
            }
            holdings.books.next_us = holdings.books.next_us.max(until_us + 1);
            holdings.spent_unseen.iter_mut().for_each(|(_, by_us)| *by_us = until_us.min(*by_us));
            let head = holdings.books.head(owner).filter(|_| !extent.may_lost_payments_return());
            holdings.anchor = head.map(|coin| Anchor { coin, epoch: extent.epoch });
            holdings.set_aside.clear();
            holdings.covered_until_us = extent.covered_until_us.0 as u64;
            if self.replace_coins(coins, deadline).await? {
                return Ok(extent);
            }
            in_time(deadline)?;
        }
    }

    /// Where an index began from an export, if the key was made after that. Its payments may still have timestamps from long
    /// before it was made, since ledger time lags after an outage.
    async fn start_of_new_key(&self, index: &Index, deadline: Instant) -> Result<u64, WalletError> {
        let owner = Address(self.owner());
        let start_us = within(deadline, index.start_before(owner, self.birth.earliest_us())).await?;
        let start_us = start_us.ok_or(WalletError::IndexBeganLater)?;
        let is_new = within(deadline, index.balance_at(owner, start_us)).await?.coins == 0;
        if is_new { Ok(start_us) } else { Err(WalletError::IndexBeganLater) }
    }

    /// An index that began from an export lacks the earlier payments, but has their coins.
    async fn list_coins(&mut self, deadline: Instant) -> Result<(), WalletError> {
        let (index, owner) = (self.index(deadline).await?, Address(self.owner()));
        while !self.replace_coins(within(deadline, index.coins(owner)).await?, deadline).await? {
            in_time(deadline)?;
        }
        Ok(())
    }

    /// Takes these for the main key's coins. It is false if those at invoices' keys have changed, and so may have moved there.
    async fn replace_coins(&mut self, coins: Vec<Input>, deadline: Instant) -> Result<bool, WalletError> {
        let owner = self.owner();
        let (holdings, is_elsewhere) = (&mut self.holdings, |coin: &Input| coin.owner != owner);
        let known = HashSet::<Input>::from_iter(holdings.coins.clone());
        holdings.found.extend(coins.iter().filter(|it| !known.contains(it)).map(|it| it.coin));
        holdings.unconfirmed.retain(is_elsewhere);
        holdings.coins.retain(is_elsewhere);
        holdings.coins.extend(coins);
        holdings.is_stale = false;
        let before = self.balance();
        self.check_coins(is_elsewhere, deadline).await.map(|()| self.balance() == before)
    }

    /// A restore may have lost a payment of ours, and then its inputs are unspent again.
    fn note_epoch(&mut self, epoch: u32) {
        let holdings = &mut self.holdings;
        if std::mem::replace(&mut holdings.epoch, epoch) != epoch {
            holdings.books = Books::default();
            holdings.unconfirmed.extend(holdings.offered.iter().map(|(coin, _)| *coin));
            holdings.unconfirmed.extend(holdings.history.iter().filter_map(|event| match event {
                WalletEvent::Received { coin, .. } => Some(*coin),
                WalletEvent::Sent { .. } => None,
            }));
        }
    }

    pub(super) async fn index(&self, deadline: Instant) -> Result<Index, WalletError> {
        let index = self.index.clone().ok_or_else(|| WalletError::NotKnown("it has no index".into()))?;
        let index = index.with_deadline(deadline - Instant::now());
        within(deadline, index.check_ledger(self.ledger.id)).await.map(|()| index)
    }

    /// Notes the payments of one of the wallet's keys, from this timestamp to the present.
    async fn read(
        &mut self,
        index: &Index,
        owner: PublicKey,
        from_us: u64,
        deadline: Instant,
    ) -> Result<Extent, WalletError> {
        let (keys, mut pages) = (self.keys(), pin!(index.pages_with_spent(Address(owner), from_us)));
        let mut extent = Extent::default();
        while let Some(page) = within(deadline, pages.try_next()).await? {
            extent = page.extent;
            if extent.epoch != self.holdings.epoch {
                return Err(WalletError::NotKnown("the index and the nodes are in different epochs".into()));
            }
            for entry @ Entry { id, reference, .. } in &page.payments {
                if keys.may_have_made(entry) {
                    self.holdings.note_sent(reference, *id);
                }
                if owner == keys.main() {
                    self.holdings.books.enter(entry);
                }
            }
        }
        Ok(extent)
    }

    /// Catches up, and finds all refunds of the payment with this timestamp. Release 1.0.0 paid some straight from invoices'
    /// keys, and the main key's payments lack those.
    pub(super) async fn catch_up_with_refunds(
        &mut self,
        timestamp_us: Option<u64>,
        deadline: Instant,
    ) -> Result<Extent, WalletError> {
        let extent = self.catch_up(deadline).await?;
        if timestamp_us.is_some_and(|it| it <= self.holdings.books.start_us) {
            // The next index may have the whole feed.
            self.holdings.books = Books::default();
            return self.save().and(Err(WalletError::IndexBeganLater));
        }
        let is_later = |by_us: u64| timestamp_us.is_some_and(|it| it <= by_us);
        while let Some(&(Input { owner, .. }, _)) =
            self.holdings.spent_unseen.iter().find(|it| is_later(it.1))
        {
            let is_only_coin = self.invoice_coins().keys().filter(|it| it.owner == owner).count() == 1;
            if !(is_only_coin && self.holdings.sent.contains_key(&owner.to_string())) {
                self.read(&self.index(deadline).await?, owner, 0, deadline).await?;
            }
            self.holdings.spent_unseen.retain(|(coin, _)| coin.owner != owner);
            self.save()?;
        }
        Ok(extent)
    }
}

pub(super) async fn within<T>(
    deadline: Instant,
    answer: impl Future<Output = Result<T, IndexError>>,
) -> Result<T, WalletError> {
    match timeout_at(deadline, answer).await {
        Ok(Err(IndexError::Refused { code, .. })) if code == "before_start" => {
            Err(WalletError::IndexBeganLater)
        }
        Ok(answer) => answer.map_err(|it| WalletError::NotKnown(it.to_string())),
        Err(_) => Err(WalletError::NotKnown("time ran out, and a repeat goes on from here".into())),
    }
}
