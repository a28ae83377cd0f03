//! The records of which webhooks' settings are made.
//!
//! Each change is one immutable record, which is confirmed once [a log in the stores](crate::hook_log) has it. **A hook is a
//! function of the set of its records,** whatever their order of arrival and however often they come. So a database, a store
//! and a dump can only lack records, and never disagree. `journal/decisions/log-of-webhooks.md` has the argument.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::PublicKey;

use crate::sql::{Transaction, Value, row};
use crate::{Hook, HookId, Layout, Reach, State};

const MOST_RIVAL_SECRETS: usize = 8;
/// Only so many of a hook's latest records count.
const KEPT_RECORDS: usize = MOST_RIVAL_SECRETS + 2;

/// A hook is sent its epoch's payments after this time, and all those of later epochs, whose clocks may be behind.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Start {
    pub epoch: u32,
    pub since_us: u64,
}

/// Logs and dumps store it, so it must not change.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// A removal has only the ID and the owner. Rows of earlier releases end after this field.
    pub hook: Hook,
    pub is_removal: bool,
    /// It is above that of every record of the owner that was known, and otherwise the time. Zero if the age is unknown.
    pub version: u64,
    pub start: Start,
    /// The owner may hold one of these in place of the hook's own.
    pub rival_secrets: Vec<Vec<u8>>,
    /// The request named no revision. It may be a late copy whose answer nobody reads, so the secret before it is a rival.
    pub is_unordered: bool,
    /// The owner's counts in the table `revisions`.
    pub(crate) counts: (u64, u64),
}

impl Record {
    pub fn setting(hook: Hook, version: u64, start: Start) -> Self {
        Self {
            hook,
            is_removal: false,
            version,
            start,
            rival_secrets: Vec::new(),
            is_unordered: false,
            counts: (0, 0),
        }
    }

    pub fn removal(owner: PublicKey, id: HookId, version: u64) -> Self {
        let hook = Hook { id, owner, url: String::new(), secret: Vec::new(), token_sha256: None };
        Self { is_removal: true, ..Self::setting(hook, version, Start::default()) }
    }

    /// What this record comes to, after those before it.
    fn after(mut self, earlier: Self) -> Self {
        if self.is_removal || earlier.is_removal {
            return self;
        }
        self.start = self.start.min(earlier.start);
        if self.is_unordered {
            for secret in [earlier.hook.secret].into_iter().chain(earlier.rival_secrets) {
                if secret != self.hook.secret && !self.rival_secrets.contains(&secret) {
                    self.rival_secrets.push(secret);
                }
            }
            self.rival_secrets.truncate(MOST_RIVAL_SECRETS);
        }
        self
    }
}

/// A transaction that alone may change the records, and the tables that follow from them.
pub(crate) struct Records<'a> {
    pub transaction: Transaction<'a>,
    pub state: State,
    pub layout: Layout,
}

impl Records<'_> {
    pub fn is_own(&self, owner: &PublicKey) -> bool {
        Layout::database_of(owner, self.layout.databases as usize) == self.layout.number as usize
    }

    /// Returns whether it is new. Only undated records can share a version, and then the log's stands.
    pub async fn add(&mut self, record: &Record, reach: Reach) -> Result<bool> {
        let sql = "INSERT INTO records VALUES ($1, $2, $3, $4, $5) ON CONFLICT (id, version)
            DO UPDATE SET record = excluded.record WHERE excluded.reach > 0 AND records.record <> excluded.record RETURNING id";
        let (id, owner) = (&record.hook.id[..], &record.hook.owner.0[..]);
        let added = self
            .transaction
            .run(sql, row![id, record.version, owner, reach as u32, Value::encode(record)])
            .await?;
        let sql = "INSERT INTO revisions VALUES ($1, $2, $3) ON CONFLICT (owner)
            DO UPDATE SET revision = {greatest}(revisions.revision, $2), unordered_removals = {greatest}(revisions.unordered_removals, $3)";
        self.transaction.run(sql, row![owner, record.counts.0, record.counts.1]).await?;
        let sql = "DELETE FROM proposals WHERE owner = $1 AND version <= $2 AND id = $3";
        self.transaction.run(sql, row![owner, record.version, id]).await.map(|_| !added.is_empty())
    }

    /// Adds a record of an earlier release, which names no epoch. Unless the hook has that start already, it is the first.
    pub async fn add_old(&mut self, mut record: Record) -> Result<bool> {
        if let Some(known) =
            self.sum(record.hook.id).await?.filter(|it| it.start.since_us == record.start.since_us)
        {
            record.start = known.start;
        }
        self.add(&record, Reach::None).await
    }

    /// What the hook's records come to.
    async fn sum(&mut self, id: HookId) -> Result<Option<Record>> {
        let sql = "SELECT record, version FROM records WHERE id = $1 ORDER BY version DESC";
        let rows = self.transaction.run(sql, row![&id[..]]).await?;
        if let Some(old) = rows.get(KEPT_RECORDS) {
            let sql = "DELETE FROM records WHERE id = $1 AND version <= $2";
            self.transaction.run(sql, row![&id[..], old[1].clone()]).await?;
        }
        let records =
            rows.iter().take(KEPT_RECORDS).map(|it| it[0].decode()).collect::<Result<Vec<Record>>>()?;
        Ok(records.into_iter().rev().reduce(|sum, it| it.after(sum)))
    }

    /// Takes the record from a row of `hooks` that the index has not written, such as one from a dump.
    async fn import(&mut self, id: HookId, row: &[Value]) -> Result<()> {
        if let Ok(record) = row[0].decode() {
            return self.add(&record, Reach::None).await.map(drop);
        }
        let Ok(hook) = row[0].decode::<Hook>() else {
            tracing::warn!("a row of the table `hooks` is damaged, and is dropped");
            return Ok(());
        };
        // An earlier release wrote it. Its start is all that tells its age.
        let (start, mut version) = (Start { epoch: 0, since_us: row[1].number() }, 0);
        match self.sum(id).await?.filter(|it| it.is_removal) {
            Some(removal) if removal.version < start.since_us => version = removal.version + 1,
            Some(_) => {
                tracing::warn!("a dump's webhook of {} was removed after its start, and stays so", hook.owner)
            }
            None => {}
        }
        self.add_old(Record::setting(hook, version, start)).await.map(drop)
    }

    /// Makes the hook's rows what its records come to. If it is `fresh`, nobody has been told yet that it exists.
    pub async fn refresh(&mut self, id: HookId, is_fresh: bool) -> Result<()> {
        let key = || row![&id[..]];
        let row = self.transaction.run("SELECT hook, since FROM hooks WHERE id = $1", key()).await?.pop();
        let cached =
            self.transaction.run("SELECT record FROM subscriptions WHERE id = $1", key()).await?.pop();
        if let Some(row) = row.as_ref().filter(|row| cached.as_ref().is_none_or(|it| it[0] != row[0])) {
            self.import(id, row).await?;
        }
        let Some(sum) = self.sum(id).await?.filter(|it| !it.is_removal && self.is_own(&it.hook.owner)) else {
            for rows in
                ["hooks WHERE id", "deliveries WHERE hook", "subscriptions WHERE id", "refills WHERE id"]
            {
                self.transaction.run(&format!("DELETE FROM {rows} = $1"), key()).await?;
            }
            return Ok(());
        };
        let (bytes, owner, start) = (Value::encode(&sum), &sum.hook.owner.0[..], sum.start);
        if [&row, &cached].iter().all(|it| it.as_ref().is_some_and(|it| it[0] == bytes)) {
            return Ok(());
        }
        // A dump of an earlier release may have brought it.
        self.transaction.script("{drop the old trigger}").await?;
        let sql = if row.is_some() && cached.is_some() {
            "UPDATE hooks SET owner = $2, hook = $3, since = $4, due = free WHERE id = $1"
        } else {
            // A lease in a dump's row is nobody's.
            self.transaction.run("DELETE FROM hooks WHERE id = $1", key()).await?;
            "INSERT INTO hooks VALUES ($1, $2, $3, $4, 0, 0, 0, NULL)"
        };
        self.transaction.run(sql, row![&id[..], owner, bytes.clone(), start.since_us]).await?;
        self.transaction.run("UPDATE deliveries SET due = 0 WHERE hook = $1 AND attempts > 0", key()).await?;
        let before = cached.map(|it| it[0].decode::<Record>()).transpose()?.map(|it| it.start);
        if before == Some(start) {
            let sql = "UPDATE subscriptions SET record = $2 WHERE id = $1";
            return self.transaction.run(sql, row![&id[..], bytes]).await.map(drop);
        }
        let since_us = start.since_us.min(self.state.cut_after(start.epoch).unwrap_or(u64::MAX));
        let has_gap = before.map_or(!is_fresh, |it| start < it);
        let sql = "INSERT INTO subscriptions VALUES ($1, $2, $3, $4, $5, $6, 0, 0) ON CONFLICT (id)
            DO UPDATE SET record = $3, epoch = $4, since = $5, has_gap = {greatest}(subscriptions.has_gap, $6)";
        self.transaction
            .run(sql, row![&id[..], owner, bytes, start.epoch, since_us, u32::from(has_gap)])
            .await?;
        // These were queued before it was removed and set again.
        let sql = "DELETE FROM deliveries WHERE hook = $1 AND time BETWEEN 1 AND $2";
        self.transaction.run(sql, row![&id[..], since_us]).await.map(drop)
    }
}
