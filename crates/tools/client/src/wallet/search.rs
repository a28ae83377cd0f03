//! Bringing a wallet's record of its coins up to date. A wallet cannot tell that its folder is an old copy, so only the
//! feed can show that the record is complete.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_payment::{Expiry, Input, PaymentId, SignedPayment};

use super::{LOOKUPS_AT_ONCE, Wallet, WalletError, WalletEvent};
use crate::feed::{FeedCursor, FeedError, FeedReader, OwnerFilter};
use crate::{Client, CoinState, Present};

/// The most that one call of the feed takes.
const OWNERS_AT_ONCE: usize = 1024;
const HURRY_EVERY: Duration = Duration::from_millis(50);

/// Whether a wallet knows all the coins of its key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Search {
    Complete,
    /// The key may own more, since the feed could not be read to its end.
    Incomplete(FeedError),
}

impl Search {
    /// For a step that cannot be undone, and that another copy of the wallet may have taken.
    pub(super) fn require(self) -> Result<(), WalletError> {
        match self {
            Self::Complete => Ok(()),
            Self::Incomplete(why) => Err(WalletError::NotKnown(why)),
        }
    }
}

impl Wallet {
    /// Finds the key's coins in the feed, and forgets those that are spent. It goes on from where the last search
    /// ended, and stops at the client's deadline. The token needs the `feed` scope for the wallet's address.
    ///
    /// A complete search leaves the coins that the key had at one moment of the call. If the search is incomplete, and the
    /// record is empty or has proved to be out of date, this fails.
    pub async fn search(&mut self) -> Result<Search, WalletError> {
        let outcome = self.catch_up(self.client.timeouts.deadline).await?;
        if outcome == Search::Complete {
            return Ok(outcome);
        }
        self.holdings.unconfirmed.extend(self.holdings.trail.coins());
        self.check_coins(|_| true).await?;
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
        self.check_coins(|_| true).await?;
        self.save()
    }

    /// Asks the ledger about those of the coins on record that are `wanted`.
    pub(super) async fn check_coins(&mut self, wanted: impl Fn(&Input) -> bool) -> Result<(), WalletError> {
        let (holdings, mut seen) = (&mut self.holdings, HashSet::new());
        let mut all = [&holdings.coins[..], &holdings.unconfirmed].concat();
        all.retain(|coin| wanted(coin) && seen.insert(*coin));
        let states = stream::iter(all.clone()).map(|coin| self.client.coin(coin));
        let states: Vec<_> = states.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let (known, mut unspent) = (HashSet::<Input>::from_iter(holdings.coins.iter().copied()), Vec::new());
        holdings.coins.retain(|coin| !wanted(coin));
        holdings.unconfirmed.retain(|coin| !wanted(coin));
        for (coin, state) in all.into_iter().zip(states) {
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
                    if known.contains(&coin) && !is_our_doing {
                        holdings.is_stale = true;
                        holdings
                            .spent_unseen
                            .extend((coin.owner != self.key.public()).then_some((coin, u64::MAX)));
                    }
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

    /// Reads the feed to the present, and saves how far it came. If it gets there, the coins on record are the key's.
    pub(super) async fn catch_up(&mut self, time: Duration) -> Result<Search, WalletError> {
        let (owner, deadline) = (self.owner(), Instant::now() + time);
        match self.client.with_deadline(time).watermark(PaymentId([0; 32])).await {
            Ok(watermark) => self.note_epoch(watermark.epoch),
            Err(error) => return Ok(Search::Incomplete(FeedError::Unavailable(error.to_string()))),
        }
        // The feed does not show the coins at invoices' keys. They are checked first, since it does show where they go.
        self.check_coins(|coin| coin.owner != owner).await?;
        let mut outcome = self.read_feed(deadline).await?;
        if let Search::Incomplete(FeedError::RolledBack(_)) = outcome {
            self.holdings.trail.rewind();
            outcome = self.read_feed(deadline).await?;
        }
        if outcome == Search::Complete {
            let (holdings, is_elsewhere) = (&mut self.holdings, |coin: &Input| coin.owner != owner);
            let (known, coins) =
                (HashSet::<Input>::from_iter(holdings.coins.clone()), holdings.trail.coins());
            holdings.found.extend(coins.iter().filter(|it| !known.contains(it)).map(|it| it.coin));
            holdings.unconfirmed.retain(is_elsewhere);
            holdings.coins.retain(is_elsewhere);
            holdings.coins.extend(coins);
            holdings.is_stale = false;
            holdings.trail.note_complete();
            holdings.set_aside.clear();
        }
        self.save()?;
        Ok(outcome)
    }

    /// A restore may have lost a payment of ours, and then its inputs are unspent again.
    fn note_epoch(&mut self, epoch: u32) {
        let holdings = &mut self.holdings;
        if std::mem::replace(&mut holdings.epoch, epoch) != epoch {
            holdings.unconfirmed.extend(holdings.offered.iter().map(|(coin, _)| *coin));
            holdings.unconfirmed.extend(holdings.history.iter().filter_map(|event| match event {
                WalletEvent::Received { coin, .. } => Some(*coin),
                WalletEvent::Sent { .. } => None,
            }));
        }
    }

    /// Reads until the trail counts every payment that was accepted before the call.
    async fn read_feed(&mut self, deadline: Instant) -> Result<Search, WalletError> {
        let present = match self.client.with_deadline(deadline - Instant::now()).present().await {
            Ok(present) => present,
            Err(error) => return Ok(Search::Incomplete(FeedError::Unavailable(error.to_string()))),
        };
        self.holdings.spent_unseen.iter_mut().for_each(|(_, by_us)| *by_us = present.latest().1.min(*by_us));
        let (client, cursor) = (self.client.clone(), self.holdings.trail.cursor());
        let feed = &mut FeedReader::new(client.endpoints(), cursor, OwnerFilter::of([self.owner()]))
            .expect("a client has an endpoint");
        let outcome = self.read_until(feed, deadline, |cursor| present.is_reached_by(cursor)).await?;
        let Some(timestamp_us) = self.holdings.trail.waits_for().filter(|_| outcome == Search::Complete)
        else {
            return Ok(outcome);
        };
        tokio::select! {
            outcome = self.read_until(feed, deadline, |cursor| cursor.complete_until() >= timestamp_us) => outcome,
            never = hurry_past(&client, &present, timestamp_us) => match never {},
        }
    }

    async fn read_until(
        &mut self,
        feed: &mut FeedReader,
        deadline: Instant,
        is_far_enough: impl Fn(&FeedCursor) -> bool,
    ) -> Result<Search, WalletError> {
        let (keys, mut moved) = (self.keys(), HashSet::new());
        let outcome = loop {
            if is_far_enough(feed.cursor()) {
                break Search::Complete;
            }
            let payments = timeout_at(deadline, feed.next()).await.unwrap_or_else(|_| {
                let why = feed.trouble().unwrap_or("time ran out; the next search goes on from here");
                Err(FeedError::Unavailable(why.into()))
            });
            let spent = match payments {
                Ok(payments) => self.holdings.trail.advance(&keys, payments, feed.cursor())?,
                Err(error) => break Search::Incomplete(error),
            };
            moved.extend(spent.into_iter().filter(|coin| coin.owner != keys.main()));
        };
        self.holdings.coins.retain(|coin| !moved.contains(coin));
        self.holdings.spent_unseen.retain(|(coin, _)| !moved.contains(coin));
        Ok(outcome)
    }

    /// Finds what copies have paid straight from invoices' keys, as release 1.0.0 did, unless that was all before this time.
    pub(super) async fn search_invoice_keys(&mut self, timestamp_us: u64) -> Result<(), WalletError> {
        let unseen = self.holdings.spent_unseen.iter().filter(|(_, by_us)| *by_us >= timestamp_us);
        let (owners, keys, deadline) =
            (Vec::from_iter(unseen.map(|it| it.0.owner)), self.keys(), self.deadline());
        for owners in owners.chunks(OWNERS_AT_ONCE) {
            let (present, filter) = (self.client.present().await?, OwnerFilter::of(owners.iter().copied()));
            let mut feed = FeedReader::new(self.client.endpoints(), FeedCursor::default(), filter)
                .expect("a client has an endpoint");
            while !present.is_reached_by(feed.cursor()) {
                let late = || Err(FeedError::Unavailable("time ran out; give a longer deadline".into()));
                let payments = timeout_at(deadline, feed.next()).await.unwrap_or_else(|_| late());
                for it in payments.map_err(WalletError::NotKnown)? {
                    self.holdings.trail.note_if_sent(&keys, SignedPayment::decode(it.signed)?.payment());
                }
            }
            self.holdings.spent_unseen.retain(|(coin, _)| !owners.contains(&coin.owner));
            self.save()?;
        }
        Ok(())
    }
}

/// Keeps prompting idle shards to log a time beyond this one, which they would otherwise do only every 5 s.
async fn hurry_past(client: &Client, present: &Present, timestamp_us: u64) -> Infallible {
    let second = u32::try_from(timestamp_us / 1_000_000).unwrap_or(u32::MAX);
    // A shard whose time is in an earlier second need not wait for this one to end.
    present.hurry_past(client, Expiry(second.saturating_sub(1))).await;
    loop {
        present.hurry_past(client, Expiry(second)).await;
        sleep(HURRY_EVERY).await;
    }
}
