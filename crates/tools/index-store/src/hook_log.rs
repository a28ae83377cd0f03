//! Following the stores' logs of [records](crate::records), and finding the records that a store lacks.
//!
//! A database's cursor moves in the transaction that takes the records. So one that comes back old or empty reads what it lacks.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::PublicKey;

use crate::records::Records;
use crate::sql::{Access, Value, row};
use crate::{Database, HookId, Record};

/// How many of the stores.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    None,
    Some,
    All,
}

/// The marks up to which the stores' logs have been read. Each store goes on from the furthest that it holds.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogCursor {
    /// From the last read that reached every store. They spare one that was down since from being read anew.
    of_all: BTreeSet<Vec<u8>>,
    latest: BTreeSet<Vec<u8>>,
}

impl LogCursor {
    /// Only the store that gave this mark, or a copy of it, knows it.
    pub fn at(mark: Vec<u8>) -> Self {
        Self { of_all: BTreeSet::new(), latest: [mark].into() }
    }

    pub fn marks(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.of_all.union(&self.latest)
    }

    /// Where the last read that reached every store has left it.
    pub fn of_all_stores(&self) -> Self {
        Self { of_all: self.of_all.clone(), latest: self.of_all.clone() }
    }

    pub fn after(&self, pages: &[LogPage], reach: Reach) -> Self {
        let latest = BTreeSet::from_iter(pages.iter().map(|it| it.end.clone()));
        Self { of_all: if reach == Reach::All { &latest } else { &self.of_all }.clone(), latest }
    }
}

/// What one store has given for a cursor.
pub struct LogPage {
    pub records: Vec<Record>,
    pub end: Vec<u8>,
    pub has_more: bool,
    /// It holds none of the marks. So it is new or has gone back, or the index has a new token.
    pub is_unknown: bool,
}

impl Database {
    /// Also says from how many stores the copies of the last release have been imported.
    pub async fn log_cursor(&self) -> Result<(LogCursor, Reach)> {
        let mut look = self.pool.begin(Access::Glance).await?;
        let row = look
            .run("SELECT place, old_copies FROM hook_log", row![])
            .await?
            .pop()
            .context("it has no cursor")?;
        look.commit().await?;
        Ok((cursor_in(&row[0])?, reach_in(&row[1])))
    }

    /// Takes the pages of the stores that have answered. If that was the end, returns the stamp for [`Self::lease`].
    pub async fn take_pages(
        &self,
        from: &LogCursor,
        pages: &[LogPage],
        reach: Reach,
        now_us: u64,
    ) -> Result<Option<u64>> {
        let mut records = self.records(Access::Write).await?;
        if cursor_in(&records.transaction.run("SELECT place FROM hook_log", row![]).await?[0][0])? != *from {
            return records.transaction.commit().await.map(|()| None);
        }
        add_pages(&mut records, pages, reach).await?;
        let to = from.after(pages, reach);
        let is_end = !pages.iter().any(|it| it.has_more);
        let sql = "UPDATE hook_log SET place = $1, stamp = {greatest}(stamp + $3, $2) RETURNING stamp";
        let stamp = records
            .transaction
            .run(sql, row![Value::encode(&to), now_us * u64::from(is_end), u32::from(is_end)])
            .await?;
        records.transaction.commit().await.map(|()| is_end.then(|| stamp[0][0].number()))
    }

    /// Takes only the removals of pages that lie ahead of the cursor, and leaves that where it is.
    pub async fn take_removals(&self, pages: &[LogPage]) -> Result<()> {
        let mut records = self.records(Access::Write).await?;
        for record in pages.iter().flat_map(|it| &it.records).filter(|it| it.is_removal) {
            if records.is_own(&record.hook.owner) && records.add(record, Reach::Some).await? {
                records.refresh(record.hook.id, false).await?;
            }
        }
        records.transaction.commit().await
    }

    /// Takes all that every store has after [`LogCursor::of_all_stores`], and says whether it did. Reads that have gone on
    /// meanwhile without some store are no obstacle.
    ///
    /// It is one transaction, since a part of a log may set a webhook that the rest removes.
    pub async fn take_whole_logs(&self, from: &LogCursor, reads: &[Vec<LogPage>]) -> Result<bool> {
        let mut records = self.records(Access::Write).await?;
        let mut cursor =
            cursor_in(&records.transaction.run("SELECT place FROM hook_log", row![]).await?[0][0])?;
        if cursor.of_all_stores() != *from {
            return records.transaction.commit().await.map(|()| false);
        }
        for pages in reads {
            add_pages(&mut records, pages, Reach::All).await?;
            cursor = cursor.after(pages, Reach::All);
        }
        records.transaction.run("UPDATE hook_log SET place = $1", row![Value::encode(&cursor)]).await?;
        records.transaction.commit().await.map(|()| true)
    }

    /// Some of the records that not every store is known to have. Those that none may have come first.
    pub async fn unpublished(&self, most: u32) -> Result<Vec<(Record, Reach)>> {
        let mut look = self.pool.begin(Access::Glance).await?;
        let sql = "SELECT record, reach FROM records WHERE reach < 2 ORDER BY reach, id, version LIMIT $1";
        let rows = look.run(sql, row![most]).await?;
        look.commit().await?;
        rows.iter().map(|it| Ok((it[0].decode()?, reach_in(&it[1])))).collect()
    }

    /// Every store has taken these. One that a store has since been seen to lose is left to be appended again.
    pub async fn note_in_all_stores(&self, appended: &[Record]) -> Result<()> {
        let mut records = self.records(Access::Write).await?;
        let keys = Vec::from_iter(appended.iter().map(|it| row![&it.hook.id[..], it.version]));
        let sql = "UPDATE records SET reach = 2 WHERE id = $1 AND version = $2 AND reach = 1";
        records.transaction.run_each(sql, &keys).await?;
        records.transaction.commit().await
    }

    /// Whether the owner has no such hook, and every store is known to have whatever record removed it.
    pub async fn is_gone_from_all_stores(&self, owner: PublicKey, id: HookId) -> Result<bool> {
        let mut look = self.pool.begin(Access::Glance).await?;
        let sql = "SELECT record, reach, owner FROM records WHERE id = $1 ORDER BY version DESC LIMIT 1";
        let latest = look.run(sql, row![&id[..]]).await?.pop();
        look.commit().await?;
        let Some(row) = latest.filter(|it| it[2].bytes() == owner.0) else { return Ok(true) };
        Ok(row[0].decode::<Record>()?.is_removal && reach_in(&row[1]) == Reach::All)
    }

    /// Takes its own owners' records among some of the last release's copies. With the last ones, `read` is not `None`.
    pub async fn take_old_copies(&self, copies: Vec<Record>, read: Reach) -> Result<()> {
        let mut records = self.records(Access::Write).await?;
        for record in copies {
            let id = record.hook.id;
            if records.is_own(&record.hook.owner) && records.add_old(record).await? {
                records.refresh(id, false).await?;
            }
        }
        let sql = "UPDATE hook_log SET old_copies = {greatest}(old_copies, $1)";
        records.transaction.run(sql, row![read as u32]).await?;
        records.transaction.commit().await
    }

    pub(crate) async fn records(&self, access: Access) -> Result<Records<'_>> {
        let (mut transaction, state) = self.begin(access).await?;
        transaction.run("SELECT stamp FROM hook_log {for update}", row![]).await?;
        Ok(Records { transaction, state, layout: self.layout })
    }
}

async fn add_pages(records: &mut Records<'_>, pages: &[LogPage], reach: Reach) -> Result<()> {
    if pages.iter().any(|it| it.is_unknown) {
        records.transaction.script("UPDATE records SET reach = 0 WHERE reach > 0").await?;
    }
    let mut seen = BTreeMap::<_, (&Record, BTreeSet<usize>)>::new();
    for (store, record) in
        pages.iter().enumerate().flat_map(|(n, it)| it.records.iter().map(move |it| (n, it)))
    {
        seen.entry((record.hook.id, record.version)).or_insert((record, BTreeSet::new())).1.insert(store);
    }
    let (mut changed, mut reaches) = (BTreeSet::new(), Vec::new());
    for ((id, version), (record, stores)) in seen {
        let reach = if stores.len() == pages.len() { reach } else { Reach::Some };
        if records.is_own(&record.hook.owner) && records.add(record, reach).await? {
            changed.insert(id);
        }
        reaches.push(row![&id[..], version, reach as u32]);
    }
    let sql = "UPDATE records SET reach = $3 WHERE id = $1 AND version = $2 AND reach < $3";
    records.transaction.run_each(sql, &reaches).await?;
    for id in changed {
        records.refresh(id, false).await?;
    }
    Ok(())
}

fn cursor_in(column: &Value) -> Result<LogCursor> {
    if *column == Value::Null { Ok(LogCursor::default()) } else { column.decode() }
}

fn reach_in(column: &Value) -> Reach {
    [Reach::None, Reach::Some, Reach::All][column.number().min(2) as usize]
}
