//! The unspent coins.
//!
//! A coin is made once and spent once, and the two cancel in either order. A spend comes first only if the ledger has lost
//! the coin's parent, which a restore covered or which may be sent again. So to undo a payment, swap the two.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use tollgate_payment::{Amount, Input, PaymentId, PublicKey};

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
            Vec::from_iter(keys.iter().map(|key| row![&key[..]]))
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
const KEY_BYTES: usize = 75;
const TAG: u8 = 2;

/// The keys of an owner's coins begin with the first, and are below the second.
pub(crate) fn bounds(owner: &PublicKey) -> [Vec<u8>; 2] {
    [TAG, TAG + 1].map(|tag| [&owner.0[..], &[tag]].concat())
}

pub(crate) fn key(coin: &Input) -> [u8; KEY_BYTES] {
    let mut key = [0; KEY_BYTES];
    key[..32].copy_from_slice(&coin.owner.0);
    key[32] = TAG;
    key[33..41].copy_from_slice(&coin.amount.get().to_be_bytes());
    key[41..73].copy_from_slice(&coin.coin.payment.0);
    key[73..].copy_from_slice(&coin.coin.index.to_be_bytes());
    key
}

pub(crate) fn coin(key: &[u8]) -> Result<Input> {
    let key: &[u8; KEY_BYTES] = key.try_into()?;
    Ok(Input::new(
        PaymentId(key[41..73].try_into()?).coin(u16::from_be_bytes([key[73], key[74]])),
        PublicKey(key[..32].try_into()?),
        Amount::new(u64::from_be_bytes(key[33..41].try_into()?)).context("a coin has no amount")?,
    ))
}
