//! Catching up with hooks that a database has learnt of late, from the log or from a dump.
//!
//! Nothing says what such a hook was sent, so it is queued every payment since it was set: by the readers from then on, and
//! from its owner's entries for what they had passed.

use anyhow::Result;
use tollgate_payment::PublicKey;

use crate::account::ENTRY;
use crate::settle::settled;
use crate::snapshot::accounts_of;
use crate::sql::{Access, Transaction, row};
use crate::{Database, HookId, Position, Posting, queues, rewind};

const HOOKS_AT_ONCE: u32 = 2_000;
const REFILLS_AT_ONCE: u32 = 16;
const ENTRIES_AT_ONCE: u32 = 1_000;

impl Database {
    /// Looks at the next hooks after this one, and returns the last unless there are no more. It imports the rows that a
    /// dump has brought, writes those that were deleted again, and wakes the hooks that would sleep over their deliveries.
    /// No lease or pause ends after `latest_us`, unless the clock has gone back.
    pub async fn check_hooks(&self, after: Option<HookId>, latest_us: u64) -> Result<Option<HookId>> {
        let sql = "SELECT id, (SELECT count(*) FROM subscriptions WHERE subscriptions.id = hooks.id AND record = hook),
            (SELECT count(*) WHERE free > $3 OR due IS NULL AND EXISTS (SELECT 1 FROM deliveries WHERE deliveries.hook = id))
            FROM hooks WHERE id > $1 ORDER BY id LIMIT $2";
        let (mut look, after) =
            (self.pool.begin(Access::Read).await?, after.map(Vec::from).unwrap_or_default());
        let hooks = look.run(sql, row![&after[..], HOOKS_AT_ONCE, latest_us]).await?;
        let last = hooks.get(HOOKS_AT_ONCE as usize - 1).map(|it| it[0].decode::<HookId>()).transpose()?;
        let sql = "SELECT id FROM subscriptions WHERE id > $1 AND id <= $2
            AND NOT EXISTS (SELECT 1 FROM hooks WHERE hooks.id = subscriptions.id) LIMIT $3";
        let deleted = look.run(sql, row![after, &last.unwrap_or([u8::MAX; _])[..], HOOKS_AT_ONCE]).await?;
        look.commit().await?;
        let ids_where = |column: usize, number: u64| {
            Vec::from_iter(
                hooks.iter().filter(|it| it[column].number() == number).map(|it| row![it[0].clone()]),
            )
        };
        let (edited, asleep) = ([ids_where(1, 0), deleted].concat(), ids_where(2, 1));
        if !edited.is_empty() {
            let mut records = self.records(Access::Exclusive).await?;
            for id in edited {
                records.refresh(id[0].decode()?, false).await?;
            }
            records.transaction.commit().await?;
        }
        if !asleep.is_empty() {
            let mut transaction = self.pool.begin(Access::Write).await?;
            transaction.run_each("UPDATE hooks SET free = 0, due = 0 WHERE id = $1", &asleep).await?;
            transaction
                .run_each("UPDATE deliveries SET due = 0 WHERE hook = $1 AND due > time", &asleep)
                .await?;
            transaction.commit().await?;
        }
        Ok(last)
    }

    /// Begins the refills of some hooks that have a gap, and returns whether there were any. No reader writes meanwhile,
    /// so each payment is either stored by now or will find the hook.
    async fn begin_refills(&self) -> Result<bool> {
        let gaps = "SELECT id, owner, since, epoch FROM subscriptions WHERE has_gap = 1 LIMIT $1";
        let mut look = self.pool.begin(Access::Glance).await?;
        let is_idle = look.run(gaps, row![1u32]).await?.is_empty();
        look.commit().await?;
        if is_idle {
            return Ok(false);
        }
        let (mut transaction, state) = self.begin(Access::Exclusive).await?;
        let sql = "SELECT (SELECT max(settled) FROM partitions), (SELECT max(latest) FROM inbox)";
        let stored_us =
            transaction.run(sql, row![]).await?[0].iter().map(|it| it.number()).max().unwrap_or(0);
        let hooks = transaction.run(gaps, row![HOOKS_AT_ONCE]).await?;
        transaction.run_on("UPDATE subscriptions SET has_gap = 0 FROM {given} WHERE id = c1", &hooks).await?;
        let refills =
            Vec::from_iter(hooks.iter().map(|it| [it[..3].into(), row![u32::MAX, stored_us]].concat()));
        transaction.run_on("DELETE FROM refills WHERE id IN (SELECT c1 FROM {given})", &hooks).await?;
        transaction.insert("refills", &refills).await?;
        for hook in hooks.chunks(1) {
            if let Some(cut_us) = state.cut_after(hook[0][3].number() as u32) {
                queues::tell_of_restore(&mut transaction, hook, cut_us).await?;
            }
        }
        transaction.run_on("UPDATE hooks SET due = free FROM {given} WHERE id = c1", &hooks).await?;
        if hooks.iter().any(|it| it[2].number() < state.start_us) {
            tracing::warn!(
                "a webhook is older than the export from which the index began, so the whole feed is read"
            );
            rewind::go_back(&mut transaction, state, 0, None).await?;
        }
        transaction.commit().await.map(|()| true)
    }

    /// Queues some more of what hooks have missed. Returns whether more could be queued at once.
    pub async fn refill(&self, now_us: u64) -> Result<bool> {
        let mut has_moved = self.begin_refills().await?;
        let (mut transaction, state) = self.begin(Access::Write).await?;
        let sql = "SELECT * FROM refills ORDER BY id LIMIT $1 {for update} {skip locked}";
        for refill in transaction.run(sql, row![REFILLS_AT_ONCE]).await? {
            let (id, owner, last_us) =
                (refill[0].bytes(), refill[1].decode::<PublicKey>()?, refill[4].number());
            let after = Position { timestamp_us: refill[2].number(), prefix: refill[3].number() as u32 };
            let until_us = settled(&mut transaction, state.partition_of(&owner)).await?.min(last_us);
            let postings = next_postings(&mut transaction, owner, after, Position::end_of(until_us)).await?;
            if let Some(Position { timestamp_us, prefix }) = postings.last().map(Posting::position) {
                queues::add_to(
                    &mut transaction,
                    vec![refill[..2].into()],
                    &queues::by_owner(&postings),
                    now_us,
                )
                .await?;
                let sql = "UPDATE refills SET time = $2, prefix = $3 WHERE id = $1";
                transaction.run(sql, row![id, timestamp_us, prefix]).await?;
                has_moved = true;
            } else if until_us == last_us {
                transaction.run("DELETE FROM refills WHERE id = $1", row![id]).await?;
                has_moved = true;
            }
        }
        transaction.commit().await.map(|()| has_moved)
    }
}

/// The owner's postings in every asset, in order, up to some position that is not after `until`.
async fn next_postings(
    transaction: &mut Transaction<'_>,
    owner: PublicKey,
    after: Position,
    mut until: Position,
) -> Result<Vec<Posting>> {
    let mut postings = Vec::<Posting>::new();
    for account in accounts_of(transaction, owner).await? {
        let [from, to] = [after, until].map(|it| it.key(&account.head(ENTRY)));
        let sql = "SELECT posting FROM keyed_entries WHERE key > $1 AND key <= $2 ORDER BY key LIMIT $3";
        for row in transaction.run(sql, row![from, to, ENTRIES_AT_ONCE]).await? {
            postings.push(row[0].decode()?);
        }
        postings.sort_by_key(Posting::position);
        until = postings.get(ENTRIES_AT_ONCE as usize - 1).map_or(until, Posting::position);
        postings.retain(|it| it.position() <= until);
    }
    Ok(postings)
}
