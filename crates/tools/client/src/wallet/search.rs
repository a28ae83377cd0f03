//! Bringing a wallet's record of its coins up to date. A wallet cannot tell that its folder is an old copy, so only the
//! feed can show that the record is complete.

use std::collections::HashSet;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::{Instant, timeout_at};
use tollgate_payment::{Input, SignedPayment};

use super::invoices::receipt_of;
use super::{Wallet, WalletError, WalletEvent};
use crate::CoinState;
use crate::feed::{FeedCursor, FeedError, FeedReader, OwnerFilter};

/// Whether a wallet knows all the coins of its key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Search {
    Complete,
    /// The key may own more, since the feed could not be read to its end.
    Incomplete(FeedError),
}

impl Wallet {
    /// Finds the key's coins in the feed, and forgets those that are spent. It goes on from where the last search
    /// ended, and stops at the client's deadline. The token needs the `feed` scope for the wallet's address.
    ///
    /// If the search is incomplete, and the record is empty or has proved to be out of date, this fails.
    pub async fn search(&mut self) -> Result<Search, WalletError> {
        let outcome = self.catch_up(self.client.timeouts.deadline).await?;
        self.check_coins().await?;
        self.holdings.is_stale &= outcome != Search::Complete;
        self.save()?;
        match outcome {
            Search::Incomplete(why) if self.holdings.is_stale || self.history().is_empty() => {
                Err(WalletError::UnknownBalance(why))
            }
            outcome => Ok(outcome),
        }
    }

    /// Forgets coins that were spent elsewhere, as by a copy of this wallet. Unlike [`Wallet::search`], it finds none.
    pub async fn refresh(&mut self) -> Result<(), WalletError> {
        self.check_coins().await?;
        self.save()
    }

    pub(super) async fn check_coins(&mut self) -> Result<(), WalletError> {
        let holdings = &mut self.holdings;
        let (counted, all) = (holdings.coins.len(), [&holdings.coins[..], &holdings.unconfirmed].concat());
        let states = try_join_all(all.iter().map(|coin| self.client.coin(*coin))).await?;
        let (known, mut unspent) = (HashSet::<Input>::from_iter(holdings.coins.iter().copied()), Vec::new());
        (holdings.coins, holdings.unconfirmed) = Default::default();
        for (position, (coin, state)) in all.into_iter().zip(states).enumerate() {
            match state {
                CoinState::Unspent(_) => {
                    holdings.found.extend((!known.contains(&coin)).then_some(coin.coin));
                    unspent.push(coin);
                }
                CoinState::SpentOrMissing => {
                    let is_our_doing = self
                        .in_doubt
                        .as_ref()
                        .is_some_and(|own| own.payment().inputs().any(|input| input == coin));
                    holdings.is_stale |= position < counted && !is_our_doing;
                }
                CoinState::MaybeLost { for_good: true } => holdings.is_stale = true,
                CoinState::MaybeLost { for_good: false } | CoinState::NotFound => {
                    holdings.unconfirmed.push(coin)
                }
            }
        }
        holdings.keep(unspent);
        Ok(())
    }

    pub(super) async fn catch_up(&mut self, limit: Duration) -> Result<Search, WalletError> {
        let outcome = self.read_feed(limit).await?;
        let Search::Incomplete(FeedError::RolledBack(_)) = outcome else { return Ok(outcome) };
        // A restore may have lost a payment of ours, and then its inputs are unspent again.
        self.holdings.cursor.clear();
        self.holdings.unconfirmed.extend(self.holdings.history.iter().filter_map(|event| match event {
            WalletEvent::Received { coin, .. } => Some(*coin),
            WalletEvent::Sent { .. } => None,
        }));
        self.read_feed(limit).await
    }

    /// Notes the key's coins that the feed shows made and not spent, and moves the cursor past them.
    async fn read_feed(&mut self, limit: Duration) -> Result<Search, WalletError> {
        let deadline = Instant::now() + limit;
        let present = match self.client.with_deadline(limit).present().await {
            Ok(present) => present,
            Err(error) => return Ok(Search::Incomplete(FeedError::Unavailable(error.to_string()))),
        };
        // A wallet that has never searched has no cursor.
        let cursor = FeedCursor::from_bytes(&self.holdings.cursor).unwrap_or_default();
        let (epoch, owner, mut spent) = (cursor.epoch(), self.owner(), HashSet::new());
        let mut feed = FeedReader::new(self.client.endpoints(), cursor, OwnerFilter::of([owner]))
            .expect("a client has an endpoint");
        let mut made = Vec::new();
        let outcome = loop {
            if epoch.is_some() && feed.cursor().epoch() != epoch {
                break Search::Incomplete(FeedError::RolledBack("the ledger has been restored".into()));
            }
            if present.is_reached_by(feed.cursor()) {
                break Search::Complete;
            }
            let payments = timeout_at(deadline, feed.next()).await.unwrap_or_else(|_| {
                let why = feed.trouble().unwrap_or("time ran out; the next search goes on from here");
                Err(FeedError::Unavailable(why.into()))
            });
            let payments = match payments {
                Ok(payments) => payments,
                Err(error) => break Search::Incomplete(error),
            };
            for payment in payments {
                let payment = SignedPayment::decode(payment.signed)?.into_payment();
                self.holdings.receipts.extend(receipt_of(owner, &payment));
                spent.extend(payment.inputs());
                made.extend(payment.coins().filter(|coin| coin.owner == owner));
            }
        };
        self.holdings.unconfirmed.extend(made.into_iter().filter(|coin| !spent.contains(coin)));
        self.holdings.cursor = feed.cursor().to_bytes();
        Ok(outcome)
    }
}
