//! Turning the inbox into entries and coins, in the order of time.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use tollgate_payment::Input;

use crate::account::ENTRY;
use crate::coins::CoinChanges;
use crate::inbox::complete_until;
use crate::sql::{Access, Transaction, Value, row};
use crate::{Account, Database, Position, Posting, Totals, keys};

pub(crate) const ENTRIES: &str = "entries (key, label, time, totals, posting)";
const ROWS_AT_ONCE: u32 = 4_096;

impl Database {
    /// Settles the next part of a partition's inbox. Returns whether more could be settled at once.
    pub async fn settle(&self, partition: u32) -> Result<bool> {
        let (mut transaction, _) = self.begin(Access::Partition(partition)).await?;
        let settled = settled(&mut transaction, partition).await?;
        // This is read before the inbox, which then has everything up to it.
        let complete = complete_until(&mut transaction).await?;
        if complete <= settled {
            return transaction.commit().await.map(|()| false);
        }
        let until =
            choose_time(&mut transaction, partition, (settled, complete), self.pool.batch_rows()).await?;
        let window = || row![partition, until];
        let mut postings = Vec::new();
        for row in
            transaction.run("SELECT postings FROM inbox WHERE part = $1 AND earliest <= $2", window()).await?
        {
            let is_due = |it: &Posting| settled < it.timestamp_us && it.timestamp_us <= until;
            postings.extend(row[0].decode::<Vec<Posting>>()?.into_iter().filter(is_due));
        }
        postings.sort_by_cached_key(|it| (it.account(), it.position()));
        postings.dedup_by_key(|it| (it.account(), it.position()));
        post(&mut transaction, &postings).await?;
        transaction
            .run("DELETE FROM inbox WHERE part = $1 AND earliest <= $2 AND latest <= $2", window())
            .await?;
        transaction.run("UPDATE partitions SET settled = $2 WHERE number = $1", window()).await?;
        transaction.commit().await.map(|()| until < complete)
    }
}

pub(crate) async fn settled(transaction: &mut Transaction<'_>, partition: u32) -> Result<u64> {
    let rows = transaction.run("SELECT settled FROM partitions WHERE number = $1", row![partition]).await?;
    Ok(rows.first().context("there is no such partition")?[0].number())
}

/// A time above `settled`, up to which there are not many more than `most_postings`.
async fn choose_time(
    transaction: &mut Transaction<'_>,
    partition: u32,
    (settled, complete): (u64, u64),
    most_postings: u64,
) -> Result<u64> {
    let sql = "SELECT earliest, size FROM inbox WHERE part = $1 AND earliest > $2 AND earliest <= $3
        ORDER BY earliest LIMIT $4";
    let mut postings = 0;
    for (row, count) in
        transaction.run(sql, row![partition, settled, complete, ROWS_AT_ONCE]).await?.iter().zip(1..)
    {
        postings += row[1].number();
        if postings > most_postings || count == ROWS_AT_ONCE {
            return Ok(row[0].number());
        }
    }
    Ok(complete)
}

/// The postings are sorted by account, and then by position.
async fn post(transaction: &mut Transaction<'_>, postings: &[Posting]) -> Result<()> {
    let mut changes = CoinChanges::default();
    postings.iter().for_each(|it| changes.note(it.spent(), it.made()));
    let unbacked = changes.write(transaction).await?;
    let by_account = || postings.chunk_by(|a, b| a.account() == b.account());
    let accounts = Vec::from_iter(by_account().map(|it| it[0].account()));
    let before = totals_at(transaction, &accounts, u64::MAX).await?;
    let mut entries = Vec::with_capacity(postings.len());
    for postings in by_account() {
        let mut totals = before.get(&postings[0].account()).copied().unwrap_or_default();
        for it in postings {
            add(&mut totals, it, &unbacked).context("an owner's coins and entries disagree")?;
            let label = match &it.reference[..] {
                [] => Value::Null,
                reference => it.position().key(&it.account().label_head(reference)).into(),
            };
            let key = it.position().key(&it.account().head(ENTRY));
            entries.push(row![key, label, it.timestamp_us, Value::encode(&totals), Value::encode(it)]);
        }
    }
    keys::add(transaction, postings).await?;
    transaction.insert(ENTRIES, &entries).await
}

fn add(totals: &mut Totals, posting: &Posting, unbacked: &HashSet<Input>) -> Option<()> {
    for coin in posting.made().filter(|it| !unbacked.contains(it)) {
        totals.balance += u128::from(coin.amount.get());
        totals.coins += 1;
    }
    for coin in posting.spent().filter(|it| !unbacked.contains(it)) {
        totals.balance = totals.balance.checked_sub(coin.amount.get().into())?;
        totals.coins = totals.coins.checked_sub(1)?;
    }
    totals.received += u128::from(posting.received());
    totals.sent += u128::from(posting.sent());
    Some(())
}

/// Leaves out the accounts that had no entry by then.
pub(crate) async fn totals_at(
    transaction: &mut Transaction<'_>,
    accounts: &[Account],
    time_us: u64,
) -> Result<HashMap<Account, Totals>> {
    let sql =
        "SELECT c1, (SELECT totals FROM keyed_entries WHERE key > c1 AND key <= c2 ORDER BY key DESC LIMIT 1)
        FROM {given}";
    let ranges = Vec::from_iter(
        accounts.iter().map(|it| it.head(ENTRY)).map(|it| row![&it[..], Position::end_of(time_us).key(&it)]),
    );
    let found = transaction.run_on(sql, &ranges).await?.into_iter().filter(|row| row[1] != Value::Null);
    found.map(|row| Ok((Account::of_key(row[0].bytes())?.0, row[1].decode()?))).collect()
}
