//! Reading one account's money. Each question is one range of an index, so its cost does not grow with its history.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result};
use tollgate_payment::{Input, PublicKey};

use crate::account::{ENTRY, OTHER_ASSET};
use crate::database::partition_key;
use crate::settle::{settled, totals_at};
use crate::sql::{Access, Transaction, Value, row};
use crate::{Account, Database, Entry, Position, State, Totals, coins};

/// A page's postings take at most this much as they are stored, and under twelve times as much in JSON.
const PAGE_BYTES: u64 = 512 << 10;
/// A larger posting is fetched only once it is known to fit in the page.
const NARROW_BYTES: u64 = 1 << 10;
const ENTRIES_AT_ONCE: u32 = 1_000;
/// An earlier list of coins is worked out from at most this many later changes.
const MOST_CHANGES: usize = 100_000;

/// An account's entries and coins, as of one time. [Close](Self::close) it, so that its connection is used again.
pub struct Snapshot<'a> {
    pub(crate) transaction: Transaction<'a>,
    /// It may be changed for another of the same partition.
    pub account: Account,
    pub state: State,
    /// It has every payment up to this time, and none later.
    pub complete_until_us: u64,
}

/// An account's totals at the time that was asked for, or at `complete_until_us` if that is earlier.
pub struct Standing {
    pub state: State,
    pub complete_until_us: u64,
    pub totals: Totals,
}

/// Which entries to read.
#[derive(Debug, Clone)]
pub struct Page {
    /// They lie after the first position, and not after the second.
    pub within: (Position, Position),
    pub reference: Option<Vec<u8>>,
    pub is_newest_first: bool,
    /// A page of large payments has fewer.
    pub limit: u32,
}

pub struct Listed {
    pub entries: Vec<Entry>,
    /// The last one's position, if more follow it.
    pub more_after: Option<Position>,
}

impl Database {
    pub async fn snapshot(&self, account: impl Into<Account>) -> Result<Snapshot<'_>> {
        let account = account.into();
        let (mut transaction, state) = self.begin(Access::Read).await?;
        let complete_until_us = settled(&mut transaction, state.partition_of(&account.owner)).await?;
        Ok(Snapshot { transaction, account, state, complete_until_us })
    }

    /// What a snapshot's [totals](Snapshot::totals) would be, in one round trip and not five.
    pub async fn standing(&self, account: impl Into<Account>, time_us: u64) -> Result<Standing> {
        let account = account.into();
        let sql =
            "SELECT (SELECT totals FROM keyed_entries WHERE key > $1 AND key <= $2 ORDER BY key DESC LIMIT 1),
            (SELECT settled FROM partitions WHERE number = $3 % state.partitions), state.* FROM state";
        let head = account.head(ENTRY);
        let given = row![&head[..], Position::end_of(time_us).key(&head), partition_key(&account.owner)];
        let mut transaction = self.pool.begin(Access::Glance).await?;
        let row = transaction.run(sql, given).await?.pop().context("it has no state")?;
        transaction.commit().await?;
        let totals = if row[0] == Value::Null { Totals::default() } else { row[0].decode()? };
        Ok(Standing { state: self.state_in(&row[2..])?, complete_until_us: row[1].number(), totals })
    }

    /// The state, and the time up to which every partition is settled.
    pub async fn progress(&self) -> Result<(State, u64)> {
        let (mut transaction, state) = self.begin(Access::Read).await?;
        let settled = transaction.run("SELECT min(settled) FROM partitions", row![]).await?[0][0].number();
        transaction.commit().await.map(|()| (state, settled))
    }
}

impl Snapshot<'_> {
    /// After every payment at or below this time.
    pub async fn totals(&mut self, time_us: u64) -> Result<Totals> {
        Ok(totals_at(&mut self.transaction, &[self.account], time_us)
            .await?
            .remove(&self.account)
            .unwrap_or_default())
    }

    /// The latest totals of each account that the owner has ever used, in the order of their assets.
    pub async fn totals_by_asset(&mut self) -> Result<Vec<(Account, Totals)>> {
        let accounts = accounts_of(&mut self.transaction, self.account.owner).await?;
        let totals = totals_at(&mut self.transaction, &accounts, u64::MAX).await?;
        Ok(accounts.into_iter().filter_map(|it| Some((it, *totals.get(&it)?))).collect())
    }

    /// It gives at least one entry, if there is any.
    pub async fn entries(&mut self, page: &Page) -> Result<Listed> {
        let (column, head) = match &page.reference {
            Some(reference) => ("label", self.account.label_head(reference)),
            None => ("key", self.account.head(ENTRY)),
        };
        let order = if page.is_newest_first { "DESC" } else { "ASC" };
        let sql = format!(
            "SELECT CASE WHEN length(posting) <= $4 THEN posting END, totals, CAST(length(posting) AS bigint)
            FROM keyed_entries WHERE {column} > $1 AND {column} <= $2 ORDER BY {column} {order} LIMIT $3"
        );
        let after = page.within.0.max(Position::end_of(self.state.start_us));
        let given =
            |count: u64, most_bytes: u64| row![after.key(&head), page.within.1.key(&head), count, most_bytes];
        let mut rows = self.transaction.run(&sql, given(u64::from(page.limit) + 1, NARROW_BYTES)).await?;
        let mut bytes = 0;
        let fitting = rows.iter().take(page.limit as usize).take_while(|row| {
            let is_first = bytes == 0;
            bytes += row[2].number();
            is_first || bytes <= PAGE_BYTES
        });
        let count = fitting.count();
        let has_more = count < rows.len();
        rows.truncate(count);
        if rows.iter().any(|row| row[0] == Value::Null) {
            rows = self.transaction.run(&sql, given(count as u64, u64::MAX)).await?;
        }
        let entries = rows.iter().map(|row| Ok(Entry { posting: row[0].decode()?, after: row[1].decode()? }));
        let entries = entries.collect::<Result<Vec<_>>>()?;
        Ok(Listed {
            more_after: entries.last().filter(|_| has_more).map(|it| it.posting.position()),
            entries,
        })
    }

    /// The unspent coins, largest first, that come after `last`.
    pub async fn coins(&mut self, last: Option<Input>, limit: u32) -> Result<Vec<Input>> {
        let [head, end] = coins::bounds(self.account);
        let below = last.map_or(end, |coin| coins::key(&coin));
        let sql = "SELECT key FROM coins WHERE key > $1 AND key < $2 ORDER BY key DESC LIMIT $3";
        let rows = self.transaction.run(sql, row![head, below, limit]).await?;
        rows.iter().map(|row| coins::coin(row[0].bytes())).collect()
    }

    /// The same, as they were at an earlier time. `None` if too many coins have been made or spent since.
    pub async fn coins_at(
        &mut self,
        time_us: u64,
        last: Option<Input>,
        limit: u32,
    ) -> Result<Option<Vec<Input>>> {
        let within = (Position::end_of(time_us), Position::end_of(self.complete_until_us));
        let mut page = Page { within, reference: None, is_newest_first: false, limit: ENTRIES_AT_ONCE };
        let (mut made, mut spent) = (HashSet::new(), HashSet::new());
        while let entries @ [.., latest] = &self.entries(&page).await?.entries[..] {
            for Entry { posting, .. } in entries {
                made.extend(posting.made());
                spent.extend(posting.spent());
                if made.len() + spent.len() > MOST_CHANGES {
                    return Ok(None);
                }
            }
            page.within.0 = latest.posting.position();
        }
        let is_to_come = |coin: &&Input| last.is_none_or(|last| coins::key(coin) < coins::key(&last));
        let gone = spent.difference(&made).filter(is_to_come).map(|coin| row![coins::key(coin)]);
        let sql = "SELECT c1 FROM {given} WHERE NOT EXISTS (SELECT 1 FROM unbacked WHERE key = c1)";
        let gone = Vec::from_iter(gone);
        let gone = self.transaction.run_on(sql, &gone).await?;
        let too_new = made.difference(&spent).filter(is_to_come).count() as u32;
        let present = self.coins(last, limit + too_new).await?;
        let kept = present.iter().filter(|coin| !made.contains(coin)).map(coins::key);
        let keys = BTreeSet::from_iter(kept.chain(gone.iter().map(|row| row[0].bytes().to_vec())));
        keys.iter().rev().take(limit as usize).map(|key| coins::coin(key)).collect::<Result<_>>().map(Some)
    }

    pub async fn smallest_coin_of_at_least(&mut self, amount: u64) -> Result<Option<Input>> {
        let [head, end] = coins::bounds(self.account);
        let range = row![[&head[..], &amount.to_be_bytes()].concat(), end];
        let sql = "SELECT key FROM coins WHERE key > $1 AND key < $2 ORDER BY key LIMIT 1";
        self.transaction.run(sql, range).await?.first().map(|row| coins::coin(row[0].bytes())).transpose()
    }

    pub async fn close(self) -> Result<()> {
        self.transaction.commit().await
    }
}

/// The founding asset's account, and each other that has an entry.
pub(crate) async fn accounts_of(transaction: &mut Transaction<'_>, owner: PublicKey) -> Result<Vec<Account>> {
    let mut accounts = vec![Account::from(owner)];
    let [mut after, end] = [OTHER_ASSET, OTHER_ASSET + 1].map(|it| accounts[0].head(it));
    let sql = "SELECT key FROM keyed_entries WHERE key > $1 AND key < $2 ORDER BY key LIMIT 1";
    while let Some(row) = transaction.run(sql, row![after, &end[..]]).await?.pop() {
        let (account, _) = Account::of_key(row[0].bytes())?;
        after = account.head(u8::MAX);
        accounts.push(account);
    }
    Ok(accounts)
}
