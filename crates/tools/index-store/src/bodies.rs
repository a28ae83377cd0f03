//! Each partition's log of the bodies that transfers have been given, and the reads that making a batch of them needs.
//!
//! The log may lose its end at any time. Whoever writes it notices that by asking the ledger, so nothing here is durable.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use tollgate_payment::{CoinId, Input, PaymentId, PublicKey};

use crate::account::ENTRY;
use crate::database::partition_key;
use crate::settle::totals_at;
use crate::sql::{Access, Value, row};
use crate::{Account, Database, Position, Posting, Snapshot, Totals, coins};

/// Where a batch lies in its partition's log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    pub epoch: u32,
    /// Of its bodies.
    pub expiry: u32,
    /// Among the batches with that expiry, from zero.
    pub number: u32,
}

/// What a wallet has moved from an invoice's key. Any other account has no moves.
pub struct Moves {
    /// Where the first went. The invoice's key has signed that, so no stranger can pose as its wallet.
    pub main_key: Option<PublicKey>,
    pub is_sale_moved: bool,
}

impl Place {
    pub fn key(self, partition: u32) -> Vec<u8> {
        [partition, self.epoch, self.expiry, self.number].map(u32::to_be_bytes).concat()
    }

    fn of_key(key: &[u8]) -> Result<Self> {
        let ([_, epoch, expiry, number], []) = key.as_chunks() else { anyhow::bail!("a batch has no place") };
        let [epoch, expiry, number] = [*epoch, *expiry, *number].map(u32::from_be_bytes);
        Ok(Self { epoch, expiry, number })
    }
}

impl Database {
    pub fn partition_of(&self, owner: &PublicKey) -> u32 {
        partition_key(owner) % self.partitions()
    }

    /// Each batch is named by its place and its hash. Returns false if the place is taken, or the log lacks the batch `before`.
    /// It drops those whose expiry is below `first_live`.
    pub async fn log_batch(
        &self,
        partition: u32,
        before: Option<(Place, [u8; 32])>,
        (place, hash): (Place, [u8; 32]),
        batch: Vec<u8>,
        first_live: u32,
    ) -> Result<bool> {
        let mut transaction = self.pool.begin(Access::Write).await?;
        let sql = "INSERT INTO bodies SELECT $1, $2, $3 WHERE $4 IS NULL OR EXISTS (SELECT 1 FROM bodies WHERE key = $4 AND hash = $5)
            ON CONFLICT DO NOTHING RETURNING key";
        let before =
            before.map_or(vec![Value::Null; 2], |(place, hash)| row![place.key(partition), &hash[..]]);
        let mut given = row![place.key(partition), &hash[..], batch];
        given.extend(before);
        let is_added = !transaction.run(sql, given).await?.is_empty();
        if is_added && place.number == 0 {
            let first_needed = Place { expiry: first_live, ..place };
            let range = row![Place::default().key(partition), first_needed.key(partition)];
            transaction.run("DELETE FROM bodies WHERE key >= $1 AND key < $2", range).await?;
        }
        transaction.commit().await.map(|()| is_added)
    }
}

/// All the accounts must be of the snapshot's partition.
impl Snapshot<'_> {
    /// The partition's batches, from this place on.
    pub async fn batches_from(&mut self, place: Place) -> Result<Vec<(Place, Vec<u8>)>> {
        let partition = self.state.partition_of(&self.account.owner);
        let sql = "SELECT key, batch FROM bodies WHERE key >= $1 AND key < $2 ORDER BY key";
        let rows = self
            .transaction
            .run(sql, row![place.key(partition), Place::default().key(partition + 1)])
            .await?;
        rows.iter().map(|it| Ok((Place::of_key(it[0].bytes())?, it[1].bytes().into()))).collect()
    }

    /// The coins that each account has spent after its time.
    pub async fn spent_since(&mut self, accounts: &[(Account, u64)]) -> Result<HashSet<CoinId>> {
        let ranges = Vec::from_iter(accounts.iter().map(|(account, time_us)| {
            let [from, to] = [*time_us, u64::MAX].map(|it| Position::end_of(it).key(&account.head(ENTRY)));
            row![from, to]
        }));
        let (sql, mut spent) =
            ("SELECT posting FROM keyed_entries WHERE key > $1 AND key <= $2", HashSet::new());
        for row in self.transaction.query_each(sql, &ranges).await? {
            spent.extend(row[0].decode::<Posting>()?.spent().map(|it| it.coin));
        }
        Ok(spent)
    }

    /// So many of each account's largest coins, or of its smallest, beginning with the most extreme.
    pub async fn coins_of(
        &mut self,
        counts: &[(Account, u32)],
        are_largest: bool,
    ) -> Result<HashMap<Account, Vec<Input>>> {
        let ranges = Vec::from_iter(counts.iter().map(|&(account, count)| {
            let [head, end] = coins::bounds(account);
            row![head, end, count]
        }));
        let order = if are_largest { "DESC" } else { "ASC" };
        let sql = format!("SELECT key FROM coins WHERE key > $1 AND key < $2 ORDER BY key {order} LIMIT $3");
        let mut found = HashMap::<_, Vec<_>>::new();
        for row in self.transaction.query_each(&sql, &ranges).await? {
            let coin = coins::coin(row[0].bytes())?;
            found.entry(Account::of(&coin)).or_default().push(coin);
        }
        Ok(found)
    }

    /// Leaves out the accounts that were never used.
    pub async fn totals_of(&mut self, accounts: &[Account]) -> Result<HashMap<Account, Totals>> {
        totals_at(&mut self.transaction, accounts, u64::MAX).await
    }

    /// How much an account has sent in payments with this reference, which is a refund's.
    pub async fn sent_with(&mut self, account: Account, reference: &[u8]) -> Result<u64> {
        Ok(self.labelled(account, reference).await?.iter().map(Posting::sent).fold(0, u64::saturating_add))
    }

    pub async fn moves(&mut self, account: Account, sale: PaymentId) -> Result<Moves> {
        let mut moves = self.labelled(account, account.owner.to_string().as_bytes()).await?;
        moves.retain(Posting::is_move);
        moves.sort_by_key(Posting::position);
        Ok(Moves {
            main_key: moves.iter().find_map(|it| it.counterparties.first().copied()),
            is_sale_moved: moves.iter().flat_map(Posting::spent).any(|it| it.coin.payment == sale),
        })
    }
}
