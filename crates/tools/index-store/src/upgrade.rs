//! Bringing a database of an earlier format to the present one.
//!
//! Format 3 turned webhooks into [records](crate::records), and each keeps its queue. Format 4 only adds the tables of
//! transfers, since the founding asset's keys and postings are as they were. Format 5 adds those of the [earlier keys](crate::earlier),
//! which a database that began from an export then reads, and the owners of payouts.

use anyhow::Result;

use crate::database::FORMAT;
use crate::records::Records;
use crate::sql::{Access, Value, row};
use crate::{Database, Reach, Record, Start};

const HOOKS_AT_ONCE: u32 = 2_000;

/// Version 1.0.0 had neither table. Each of its hooks has had its deliveries queued, and is of unknown age.
const LATER_TABLES: &str = "CREATE TABLE changes (id {bytes} PRIMARY KEY, owner {bytes}, time bigint, hook {bytes});
    CREATE TABLE queues (id {bytes} PRIMARY KEY, first_failure bigint, last_failure bigint, rival_secrets {bytes});
    CREATE TABLE earlier_starts (id {bytes}, since bigint);
    INSERT INTO queues SELECT id, 0, 0, NULL FROM hooks";
/// A dump may have shown that a hook is older than its row.
const EARLIER_STARTS: &str = "CREATE INDEX earlier_starts_by_id ON earlier_starts (id);
    DELETE FROM queues WHERE id IN (SELECT id FROM earlier_starts);
    UPDATE hooks SET since = (SELECT min(since) FROM earlier_starts WHERE earlier_starts.id = hooks.id)
    WHERE id IN (SELECT id FROM earlier_starts WHERE earlier_starts.since < hooks.since)";
/// Earlier formats did not mark the parts of payouts. Those that a later restore keeps beyond its cut are read again.
const PAYOUT_OWNERS: &str = "INSERT INTO payout_owners SELECT DISTINCT substr(key, 1, 32) FROM paid_keys";

impl Database {
    /// It is one transaction, which takes as long as there are webhooks.
    pub async fn upgrade(&self) -> Result<()> {
        let mut look = self.pool.begin(Access::Read).await?;
        let is_current = look.has_table("earlier").await?;
        look.commit().await?;
        if is_current {
            return Ok(());
        }
        let (mut transaction, state) = self.begin(Access::Exclusive).await?;
        if transaction.has_table("earlier").await? {
            return transaction.commit().await;
        }
        if !transaction.has_table("bodies").await? {
            transaction.script(include_str!("transfers.sql")).await?;
        }
        crate::earlier::create(&mut transaction).await?;
        if state.epoch > 0 {
            transaction.script(PAYOUT_OWNERS).await?;
        }
        transaction.run("UPDATE state SET format = $1", row![FORMAT]).await?;
        if transaction.has_table("hook_log").await? {
            return transaction.commit().await;
        }
        if !transaction.has_table("queues").await? {
            transaction.script(LATER_TABLES).await?;
        }
        for script in ["{drop the old trigger}", EARLIER_STARTS, include_str!("hooks.sql")] {
            transaction.script(script).await?;
        }
        let mut records = Records { transaction, state, layout: self.layout };
        convert_removals(&mut records).await?;
        convert_hooks(&mut records).await?;
        records
            .transaction
            .script("DROP TABLE changes; DROP TABLE queues; DROP TABLE earlier_starts")
            .await?;
        records.transaction.commit().await
    }
}

async fn convert_removals(records: &mut Records<'_>) -> Result<()> {
    let sql = "SELECT id, owner, time FROM changes WHERE id > $1 AND hook IS NULL ORDER BY id LIMIT $2";
    let mut after = Value::from(Vec::new());
    while let rows @ [.., last] = &records.transaction.run(sql, row![after, HOOKS_AT_ONCE]).await?[..] {
        for row in rows {
            let removal = Record::removal(row[1].decode()?, row[0].decode()?, row[2].number());
            add_with_counts(records, removal).await?;
        }
        after = last[0].clone();
    }
    Ok(())
}

/// A row that differs from its recorded change has come from a dump. It yields to that change's copy, or is left to be
/// imported if that was a removal.
async fn convert_hooks(records: &mut Records<'_>) -> Result<()> {
    let sql =
        "SELECT hooks.id, hooks.hook, since, CASE WHEN changes.hook = hooks.hook THEN time ELSE time - 1 END,
        rival_secrets, first_failure, last_failure
        FROM hooks LEFT JOIN changes ON changes.id = hooks.id LEFT JOIN queues ON queues.id = hooks.id
        WHERE hooks.id > $1 AND (time IS NULL OR changes.hook IS NOT NULL) ORDER BY hooks.id LIMIT $2";
    let mut after = Value::from(Vec::new());
    while let rows @ [.., last] = &records.transaction.run(sql, row![after, HOOKS_AT_ONCE]).await?[..] {
        for row in rows {
            let Ok(hook) = row[1].decode() else { continue };
            let start = Start { epoch: records.state.epoch, since_us: row[2].number() };
            let rival_secrets = if row[4] == Value::Null { Vec::new() } else { row[4].decode()? };
            let record = Record { rival_secrets, ..Record::setting(hook, row[3].number(), start) };
            let record = add_with_counts(records, record).await?;
            let (id, owner, bytes) = (&record.hook.id[..], &record.hook.owner.0[..], Value::encode(&record));
            records
                .transaction
                .run("UPDATE hooks SET hook = $2 WHERE id = $1", row![id, bytes.clone()])
                .await?;
            let (has_gap, failures) = (u32::from(row[5] == Value::Null), [row[5].number(), row[6].number()]);
            let subscription =
                row![id, owner, bytes, start.epoch, start.since_us, has_gap, failures[0], failures[1]];
            records.transaction.insert("subscriptions", &[subscription]).await?;
        }
        after = last[0].clone();
    }
    Ok(())
}

async fn add_with_counts(records: &mut Records<'_>, record: Record) -> Result<Record> {
    let sql = "SELECT revision, unordered_removals FROM revisions WHERE owner = $1";
    let counts = records.transaction.run(sql, row![&record.hook.owner.0[..]]).await?;
    let counts = counts.first().map_or((0, 0), |it| (it[0].number(), it[1].number()));
    let record = Record { counts, ..record };
    records.add(&record, Reach::None).await.map(|_| record)
}
