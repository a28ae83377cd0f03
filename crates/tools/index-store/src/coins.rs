//! The unspent coins.
//!
//! A coin is made once and spent once, and the two cancel in either order. A spend comes first only if the ledger has lost
//! the coin's parent, which a restore covered or which may be sent again. So to undo a payment, swap the two.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use tollgate_payment::{Amount, Input, PaymentId};

use crate::account::{Account, COIN};
use crate::sql::{Row, Transaction, row};

#[derive(Default)]
pub(crate) struct CoinChanges {
    /// Whether each coin was made or spent.
    is_made: HashMap<Input, bool>,
    unbacked: HashSet<Input>,
}

impl CoinChanges {
    pub fn note(&mut self, spent: impl Iterator<Item = Input>, made: impl Iterator<Item = Input>) {
        for (coin, is_made) in spent.map(|it| (it, false)).chain(made.map(|it| (it, true))) {
            if self.is_made.insert(coin, is_made).is_some() {
                self.is_made.remove(&coin);
                self.unbacked.extend(is_made.then_some(coin));
            }
        }
    }

    /// Returns the coins that were spent before they were made. Those never count towards a balance.
    pub async fn write(mut self, transaction: &mut Transaction<'_>) -> Result<HashSet<Input>> {
        let keys = |wanted: bool| {
            let coins = self.is_made.iter().filter(|(_, is_made)| **is_made == wanted);
            let mut keys = Vec::from_iter(coins.map(|(coin, _)| key(coin)));
            keys.sort_unstable();
            Vec::from_iter(keys.into_iter().map(|key| row![key]))
        };
        let (spent, mut made): (Vec<Row>, Vec<Row>) = (keys(false), keys(true));
        if !transaction.run("SELECT key FROM unbacked LIMIT 1", row![]).await?.is_empty() {
            let backed = transaction.delete("unbacked", &made).await?;
            for late in made.iter().filter(|key| backed.binary_search(key).is_err()) {
                self.unbacked.insert(coin(late[0].bytes())?);
            }
            made = backed;
        }
        let absent = transaction.delete("coins", &spent).await?;
        transaction.insert("unbacked", &absent).await?;
        transaction.insert(COINS, &made).await?;
        for early in absent {
            self.unbacked.insert(coin(early[0].bytes())?);
        }
        Ok(self.unbacked)
    }
}

pub(crate) const COINS: &str = "coins (key)";

/// The keys of an account's coins begin with the first, and are below the second.
pub(crate) fn bounds(account: Account) -> [Vec<u8>; 2] {
    [COIN, COIN + 1].map(|kind| account.head(kind))
}

pub(crate) fn key(coin: &Input) -> Vec<u8> {
    let mut key = Account::of(coin).head(COIN);
    key.extend(coin.amount.get().to_be_bytes());
    key.extend(coin.coin.payment.0);
    key.extend(coin.coin.index.to_be_bytes());
    key
}

pub(crate) fn coin(key: &[u8]) -> Result<Input> {
    let (Account { owner, asset }, rest) = Account::of_key(key)?;
    let rest: &[u8; 42] = rest.try_into()?;
    Ok(Input {
        owner,
        asset,
        amount: Amount::new(u64::from_be_bytes(rest[..8].try_into()?)).context("a coin has no amount")?,
        coin: PaymentId(rest[8..40].try_into()?).coin(u16::from_be_bytes([rest[40], rest[41]])),
    })
}
